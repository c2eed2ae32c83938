"""The PyTorch checkpointer and the backend for DCP, on real process groups."""

import os
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from harness import eventually
from hosted import Hosted
from s3_proxy import S3Proxy
from torch.distributed.tensor import Shard
from torch_ranks import mesh_of, on_ranks, random_tensor, spread

from shardline import InvalidInputError, PerRank
from shardline.torch import Checkpointer, StorageReader, StorageWriter


def state_of(seed, axis):
    return {"w": spread(random_tensor(seed, (12, 30)), mesh_of(dist.get_world_size()), [Shard(axis)])}


def save(store):
    if store.startswith("/"):
        os.chdir(Path(store).parent)
        store = Path(Path(store).name)
    with Checkpointer(store, "run") as ckpt:
        ckpt.commit(1, state_of(1, 0) | {"own": PerRank(dist.get_rank())})
    dcp.async_save(state_of(2, 0), storage_writer=StorageWriter(store, "run", 2)).result()
    with Checkpointer(store, "branch", start_from=("run", 1)) as ckpt:
        assert ckpt.restore(state := state_of(0, 1) | {"own": PerRank(None)}) == 1
    assert torch.equal(state["w"].full_tensor(), random_tensor(1, (12, 30))) and state["own"].value == dist.get_rank()


def load(store):
    dcp.load(latest := state_of(0, 1), storage_reader=StorageReader(store, "run"))
    assert torch.equal(latest["w"].full_tensor(), random_tensor(2, (12, 30)))
    with Checkpointer(store, "run", read_only=True) as ckpt:
        assert ckpt.restore(state_of(0, 1)) == 2
        assert next(ckpt.follow(followed := state_of(0, 1))) == 2
        assert torch.equal(followed["w"].full_tensor(), random_tensor(2, (12, 30)))
        first = state_of(0, 1) | {"own": PerRank(None, merge=tuple)}
        assert ckpt.restore(first, 1) == 1
    assert torch.equal(first["w"].full_tensor(), random_tensor(1, (12, 30)))
    return first["own"].value


def test_both_ways_of_saving_share_a_folder_that_is_named_by_a_relative_path(folder):
    on_ranks(folder, 2, save)
    assert on_ranks(folder, 3, load) == [(0, 1)] * 3
    assert folder.steps("run") == [1, 2]


def test_a_reader_for_dcp_refuses_to_begin_a_branch(tmp_path):
    with pytest.raises(InvalidInputError, match="start_from"):
        StorageReader(tmp_path, "branch", start_from=("run", 1))


def test_ranks_with_a_key_that_only_reads_agree_through_their_group(bucket, s3_server, tmp_path, monkeypatch):
    with Hosted(bucket, tmp_path) as store, S3Proxy(s3_server.port) as proxy:
        on_ranks(store, 2, save)
        eventually(lambda: all(each.has_ended for each in store.entry("run").run.launches))  # DCP closes no writer
        before = store.entry("run").number
        proxy.meddle = lambda method, _: None if method == "GET" else (403, "AccessDenied")
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint)
        assert on_ranks(store, 2, load) == [0, 1]
        assert store.entry("run").number == before
