"""Open bugs by which a program loses steps or gets wrong values, and no error. A refusal would also mend them."""

import contextlib
import secrets

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from harness import PATIENCE
from open_bugs import beside_a_control, demand, open_bug
from torch_ranks import on_ranks

from integration.torch.test_torch_oracle import Holder
from shardline import ShardlineError
from shardline.torch import Checkpointer, StorageReader, StorageWriter

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")

REFUSALS = ShardlineError, dcp.CheckpointException


@pytest.mark.parametrize("overwrite", [False, True])
def test_a_dcp_script_that_overwrites_its_own_steps_leaves_the_later_ones(healthy, overwrite):
    with healthy.launch(run := secrets.token_hex(8), 1) as job:
        job.commit(100)
    on_ranks(healthy, 1, save_the_first_steps, run, overwrite)
    assert 100 in healthy.steps(run)


def save_the_first_steps(store, run, overwrite):
    with contextlib.suppress(*REFUSALS):
        for step in 1, 2, 3:
            dcp.save({"w": torch.ones(2)}, storage_writer=StorageWriter(store, run, step, overwrite=overwrite))


def come_back_through_dcp(store, run, kind):
    """Return whether the rank has its own number again, or has been refused."""
    make = {"value": int, "tensor": torch.tensor}[kind]
    with contextlib.suppress(*REFUSALS):
        dcp.save({"own": make(dist.get_rank())}, storage_writer=StorageWriter(store, run, 1))
        dcp.load(state := {"own": make(-1)}, storage_reader=StorageReader(store, run))
        assert int(state["own"]) in (0, 1)
        return int(state["own"]) == dist.get_rank()
    return True


@open_bug("DCP's planner drops all copies but one, and nothing compares them.")
@pytest.mark.parametrize("kind", ["value", "tensor"])
def test_dcp_drops_no_copy_that_differs(healthy, kind):
    demand(all(on_ranks(healthy, 2, come_back_through_dcp, secrets.token_hex(8), kind)), "a rank has another's number")


def read_eight_rows(store, run):
    rank, size, count = dist.get_rank(), dist.get_world_size(), Holder({"rows": 0})
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        step = ckpt.restore({"data": count}) or 0
        rows = range(rank, 99, size)[count.state["rows"] :][: 8 // size]
        count.state["rows"] += len(rows)
        ckpt.commit(step + 1, {"data": count})
    return rows


@beside_a_control("ranks", 2, 1, reason="Nothing says that a number which all ranks have counts the rows of one.")
def test_a_count_of_a_rank_s_rows_repeats_none_on_another_world_size(healthy, ranks):
    on_ranks(healthy, 2, read_eight_rows, run := secrets.token_hex(8))
    rows = sorted(row for share in on_ranks(healthy, ranks, read_eight_rows, run) for row in share)
    demand(rows == list(range(8, 16)), f"the job went on with rows {rows}")
