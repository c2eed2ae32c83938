"""On another world size, a loader goes on at the row that the job had reached."""

import secrets
from copy import copy
from itertools import islice
from unittest import mock

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch_ranks import on_ranks
from torchdata.stateful_dataloader import StatefulDataLoader
from torchdata.stateful_dataloader.sampler import StatefulDistributedSampler

from shardline import InvalidInputError, Keyed
from shardline.torch import Checkpointer

ROWS, GLOBAL_BATCH = range(48), 4


def read(store, run, batches, kind=StatefulDistributedSampler, workers=0):
    torch.manual_seed(dist.get_rank())
    sampler, context = kind(ROWS, shuffle=bool(workers)), "fork" if workers else None
    size = GLOBAL_BATCH // dist.get_world_size()
    loader = StatefulDataLoader(ROWS, size, sampler=sampler, num_workers=workers, multiprocessing_context=context)
    with Checkpointer(store, run) as ckpt:
        step = ckpt.restore({"loader": loader}) or 0
        rows = [row for batch in islice(loader, batches) for row in batch.tolist()]
        ckpt.commit(step + 1, {"loader": loader})
    return rows


@pytest.mark.parametrize(
    ("ranks", "how"),
    [(2, ()), (1, ()), (4, (StatefulDistributedSampler, 2)), (1, (torch.utils.data.DistributedSampler, 2))],
)
def test_a_resumed_job_reads_each_row_of_its_epoch_once(healthy, ranks, how):
    run = secrets.token_hex(8)
    shares = [*on_ranks(healthy, 2, read, run, 4, *how), *on_ranks(healthy, ranks, read, run, None, *how)]
    rows = sorted(row for share in shares for row in share)
    assert rows == list(ROWS)


def test_rows_that_the_ranks_cannot_share_are_refused_only_within_a_pass(healthy):
    on_ranks(healthy, 2, read, run := secrets.token_hex(8), 4, kind := torch.utils.data.DistributedSampler)
    with pytest.raises(InvalidInputError, match="within a pass of 2 ranks, and 3 cannot go on"):
        on_ranks(healthy, 3, read, run, None, kind)
    on_ranks(healthy, 2, read, run, None, kind)
    assert sorted(row for share in on_ranks(healthy, 3, read, run, None, kind) for row in share) == list(ROWS)


def read_as_replicas(store, run, batches, replicas, is_noted=True, folder=None):
    """The other ranks share a replica, as under tensor parallelism."""
    sampler = StatefulDistributedSampler(ROWS, replicas, dist.get_rank() % replicas, shuffle=False)
    loader = StatefulDataLoader(ROWS, GLOBAL_BATCH // replicas, sampler=sampler)
    if not is_noted:
        mock.patch("shardline.torch.tree.shares_of", return_value=()).start()
    if folder:
        if folder.exists():  # Asking the loader itself for its state would begin its pass.
            state = {"loader": StatefulDataLoader(ROWS, loader.batch_size, sampler=copy(sampler)).state_dict()}
            dcp.load(state, checkpoint_id=folder)
            loader.load_state_dict(state["loader"])
        rows = [row for batch in islice(loader, batches) for row in batch.tolist()]
        dist.barrier()
        dcp.save({"loader": loader}, checkpoint_id=folder)
        return rows
    with Checkpointer(store, run) as ckpt:
        step = ckpt.restore({"loader": loader}) or 0
        rows = [row for batch in islice(loader, batches) for row in batch.tolist()]
        ckpt.commit(step + 1, {"loader": loader})
    return rows


def test_a_loader_goes_on_at_its_row_when_replicas_become_tensor_parallel(healthy):
    shares = on_ranks(healthy, 2, read_as_replicas, run := secrets.token_hex(8), 4, 2)
    shares += on_ranks(healthy, 2, read_as_replicas, run, None, 1)[:1]
    assert sorted(row for share in shares for row in share) == list(ROWS)


def test_a_loader_that_was_saved_without_its_number_of_replicas_goes_on_as_with_dcp(healthy, tmp_path):
    def rows_after_a_change(folder):
        on_ranks(healthy, 2, read_as_replicas, run := secrets.token_hex(8), 4, 2, False, folder)
        return on_ranks(healthy, 2, read_as_replicas, run, None, 1, True, folder)

    assert rows_after_a_change(None) == rows_after_a_change(tmp_path / "files") == [list(ROWS[8:])] * 2


def read_by_batches(store, run, batches, size, workers=0):
    sampler = torch.utils.data.BatchSampler(torch.utils.data.DistributedSampler(ROWS), size, False)
    context = "fork" if workers else None
    loader = StatefulDataLoader(ROWS, batch_sampler=sampler, num_workers=workers, multiprocessing_context=context)
    with Checkpointer(store, run) as ckpt:
        step = ckpt.restore({"loader": loader}) or 0
        rows = [row for batch in islice(loader, batches) for row in batch.tolist()]
        ckpt.commit(step + 1, {"loader": loader})
    return rows


@pytest.mark.parametrize("workers", [0, 2])
def test_a_loader_that_counts_batches_goes_on_with_the_same_global_batch(healthy, workers):
    shares = on_ranks(healthy, 2, read_by_batches, run := secrets.token_hex(8), 4, 2, workers)
    shares += on_ranks(healthy, 1, read_by_batches, run, None, 4, workers)
    assert sorted(row for share in shares for row in share) == list(ROWS)


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="A count of batches is not converted.")
def test_a_loader_that_counts_batches_goes_on_with_another_global_batch(healthy):
    shares = on_ranks(healthy, 2, read_by_batches, run := secrets.token_hex(8), 4, 2)
    shares += on_ranks(healthy, 1, read_by_batches, run, None, 2)
    assert sorted(row for share in shares for row in share) == list(ROWS)


def save_one_share_on_two_ranks(store, run):
    torch.manual_seed(dist.get_rank())
    batches = iter(loader := StatefulDataLoader(ROWS, num_workers=1, multiprocessing_context="fork"))
    with Checkpointer(store, run) as ckpt:
        next(batches)
        ckpt.commit(1, state := {"loader": Keyed(0, loader)})
        list(islice(batches, dist.get_rank()))
        return ckpt.save(2, state).wait().status


def test_loaders_under_one_key_may_differ_in_their_seeds_but_not_in_their_places(healthy):
    assert on_ranks(healthy, 2, save_one_share_on_two_ranks, secrets.token_hex(8)) == ["failed"] * 2
