"""`StorageWriter` and `StorageReader` keep two tries at a step apart, as a Checkpointer does."""

import secrets
from unittest import mock

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from harness import Cluster
from torch_ranks import on_ranks

from shardline.torch import Checkpointer, StorageReader, StorageWriter


def roll_back(store: str, run: str) -> None:
    state, rank = {"w": torch.ones(4)}, dist.get_rank()
    with Checkpointer(store, run) as ckpt, mock.patch("shardline.worker.restore.tries._SLOW_RANK_SECONDS", 0.3):
        ckpt.commit(1, state)
        first_try = ckpt.save(2, {"w": torch.zeros(4)}) if rank == 0 else None
        dcp.load(state, storage_reader=StorageReader(store, run))
        assert rank or first_try.wait(1).status == "failed"
        ckpt.commit(2, state, generation=1)
    with pytest.raises(dcp.CheckpointException, match="`generation` must be an integer"):
        dcp.save(state, storage_writer=StorageWriter(store, run, 3, generation=-1, save_deadline=5))
    with pytest.raises(dcp.CheckpointException, match="All ranks must pass the same"):
        dcp.save(state, storage_writer=StorageWriter(store, run, 3, generation=rank, save_deadline=5))
    dcp.save(state, storage_writer=StorageWriter(store, f"{run}-alike", 3, generation=2))


def test_dcp_obeys_the_order_of_tries(healthy: Cluster) -> None:
    on_ranks(healthy, 2, roll_back, run := secrets.token_hex(8))
    assert (healthy.steps(run), healthy.steps(f"{run}-alike")) == ([1, 2], [3])
