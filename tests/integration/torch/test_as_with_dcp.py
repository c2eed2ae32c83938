"""Where a program gets other values than it may expect, it gets those that DCP's own files give."""

import secrets

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from harness import PATIENCE
from torch_ranks import on_ranks

from integration.torch.test_torch_oracle import Holder
from shardline.torch import Checkpointer, StorageReader, StorageWriter


def own_numbers(number):
    return {"value": number, "tensor": torch.tensor(number), "object": Holder({"place": number})}


def loaded(**source):
    dcp.load(state := own_numbers(-1), **source)
    return state["value"], state["tensor"].item(), state["object"].state


def through_both(store, run, folder):
    dcp.save(own_numbers(dist.get_rank()), storage_writer=StorageWriter(store, run, 1))
    dcp.save(own_numbers(dist.get_rank()), checkpoint_id=folder)
    return loaded(storage_reader=StorageReader(store, run)), loaded(checkpoint_id=folder)


def test_of_copies_that_differ_the_backend_keeps_the_one_that_dcp_s_planner_has_chosen(healthy, tmp_path):
    first, second = on_ranks(healthy, 2, through_both, secrets.token_hex(8), tmp_path)
    assert first[0] == first[1] == second[0] == second[1]


def save_counts(store, run, folder):
    state = {"data": Holder({"rows": 4}), "own": Holder({"place": 10 + dist.get_rank()})}
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, state)
    dcp.save(state, checkpoint_id=folder)


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
def test_on_another_world_size_a_count_comes_back_unchanged_and_dcp_load_gives_one_rank_s_value(healthy, tmp_path):
    on_ranks(healthy, 2, save_counts, run := secrets.token_hex(8), tmp_path)
    ours, theirs = ({"data": Holder({"rows": 0}), "own": Holder({"place": 0})} for _ in range(2))
    with Checkpointer(healthy.store, run, host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        ckpt.restore({"data": ours["data"]})
    dcp.load({"own": ours["own"]}, storage_reader=StorageReader(healthy.store, run, host=healthy.host("host-0")))
    dcp.load(theirs, checkpoint_id=tmp_path)
    assert ours["data"].state == theirs["data"].state == {"rows": 4}
    assert {ours["own"].state["place"], theirs["own"].state["place"]} <= {10, 11}  # DCP's planner may keep either.
