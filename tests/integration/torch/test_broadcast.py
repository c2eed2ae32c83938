"""With `broadcast=True`, one rank fetches each replicated byte, and all get what a plain restore gives them."""

import math
import os
import random
import secrets
import signal
from unittest import mock

import numpy as np
import pytest
import torch
import torch.distributed as dist
from harness import PATIENCE
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import Replicate
from torch.distributed.tensor import Shard as Split
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from torch.nn.parallel import DistributedDataParallel
from torch.utils._pytree import tree_map_only
from torch_ranks import Remote, mesh_of, on_ranks, random_tensor, spread

from integration.torch.oracle import portrait
from shardline import DataLossError, InvalidInputError, NotFoundError, PerRank, Shard, UnavailableError
from shardline.torch import Checkpointer
from shardline.torch.broadcast import ring, shares
from shardline.torch.broadcast.reading import Broadcast
from shardline.torch.broadcast.votes import Votes
from shardline.torch.insides import store_of
from shardline.worker.restore.blocks import RestoreTarget


def on_hosts(cluster, numbers, work):
    hosts = [cluster.host(f"host-{number}") for number in numbers]
    return on_ranks(cluster, len(hosts), _with_checkpointer, secrets.token_hex(8), hosts, work)


def _with_checkpointer(store, run, hosts, work):
    """Small states are cut as often as large ones would be."""
    shares.GRAIN_BYTES, ring._HOST_BATCH_BYTES = 16, 1024
    with Checkpointer(store, run, host=hosts[dist.get_rank()], timeout=PATIENCE) as ckpt:
        return work(ckpt, store)


def bytes_fetched(ckpt, state, **options):
    """Restore, and count the bytes of tensors that this rank has asked its agent for."""
    finish, counts = RestoreTarget.finish, []

    def count(target):
        boxes = target.layout.boxes
        counts.append(int((boxes.volumes() * boxes.itemsize).sum()))
        finish(target)

    with mock.patch.object(RestoreTarget, "finish", count):
        ckpt.restore(state, broadcast=True, **options)
    return sum(counts)


def resume_each_kind_of_job(ckpt, _):
    mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("dp", "tp"))
    wrappers = [
        DistributedDataParallel,
        lambda model: fully_shard(model, mesh=mesh),
        lambda model: parallelize_module(model, mesh["tp"], {"0": ColwiseParallel(), "1": RowwiseParallel()}),
    ]

    def job(wrap, seed):
        torch.manual_seed(seed)
        model = wrap(nn.Sequential(nn.Linear(7, 34), nn.Linear(34, 29), nn.Linear(29, 1)))
        return {"model": model, "optimizer": torch.optim.Adam(model.parameters(), foreach=False)}

    def step(state):
        state["optimizer"].zero_grad()
        state["model"](torch.ones(2, 7)).square().sum().backward()
        state["optimizer"].step()
        return portrait({name: each.state_dict() for name, each in state.items()})

    for number, wrap in enumerate(wrappers):
        step(old := job(wrap, 0))
        ckpt.commit(number, old)
        saved = sum(math.prod(each.shape) * each.dtype.itemsize for each in ckpt.describe().tensors.values())
        dist.all_reduce(fetched := torch.tensor(bytes_fetched(ckpt, new := job(wrap, 1))))
        assert (fetched.item(), step(new)) == (saved, step(old))


def test_ddp_hsdp_and_tensor_parallel_jobs_fetch_each_byte_once(healthy):
    on_hosts(healthy, [0, 0, 1, 1], resume_each_kind_of_job)


def fetch_tied_weights(ckpt, _):
    ckpt.commit(1, {"embed": (right := random_tensor(0, (96, 100))), "head": right})
    with torch.inference_mode():
        weight = torch.zeros(96, 100)
    fetched = bytes_fetched(ckpt, {"embed": weight, "head": weight})
    assert torch.equal(weight, right)
    return fetched


def test_hosts_fetch_equal_shares_however_many_ranks_they_have(healthy):
    assert on_hosts(healthy, [0, 0, 1], fetch_tied_weights) == [19200, 19200, 38400]  # of two names


def random_state(seed, meshes, is_saved):
    """The one to restore has other layouts, dtypes, shapes and names, and values that differ by rank."""
    kinds, own, rank = random.Random(seed), random.Random(seed + is_saved / 2), dist.get_rank()
    state = {"count": seed * is_saved, "own": PerRank(rank * is_saved)}
    for number in range(12):
        shape = [kinds.choice([1, 2, 7, 13]) for _ in range(kinds.randrange(4))]
        dtype = kinds.choice([torch.float32, torch.bfloat16, torch.int8, torch.bool, torch.complex128])
        dtype = own.choice([dtype, torch.float64]) if dtype.is_floating_point else dtype
        shape = [length + own.randrange(3) for length in shape] if number < 3 else shape
        whole, mesh = random_tensor(number if is_saved else 99 + rank, tuple(shape), dtype), own.choice(meshes)
        placements = [own.choice([Replicate(), *map(Split, range(whole.ndim))]) for _ in range(mesh.ndim)]
        forms = [whole, Remote(whole), spread(whole, mesh, placements), torch.stack([whole] * 2, -1)[..., 1]]
        forms += [whole.numpy()] if dtype != torch.bfloat16 else []
        if whole.ndim and not is_saved:
            forms.append([Shard(whole[n : n + 1], shape, (n, *[0] * len(shape[1:]))) for n in range(shape[0])][rank:])
            forms.append(whole if rank % 2 else Remote(whole.transpose(0, -1).contiguous().transpose(0, -1)))
        state[f"{'old' if is_saved and number == 5 else 't'}{number}"] = own.choice(forms)
    if not is_saved:
        del state[f"t{6 + rank}"]
        state["new"] = torch.full((40,), rank)
    return state


def restore_random_states_both_ways(ckpt, _):
    meshes, found = [mesh_of(4), mesh_of(2, 2)], {}
    options = {"cast": True, "resize": ["t[012]"], "rename": {"old5": "t5"}, "missing": "skip", "unexpected": "report"}
    for seed in range(8):
        ckpt.commit(seed, random_state(seed, meshes, True))
        for broadcast in (False, True):
            ckpt.restore(state := random_state(seed, meshes, False), broadcast=broadcast, **options)
            state = tree_map_only(Shard, lambda each: each.data, tree_map_only(Remote, lambda each: each.hidden, state))
            found[broadcast] = portrait(state), ckpt.last_restore
        assert found[True] == found[False], seed


def test_it_gives_what_a_plain_restore_gives(healthy):
    on_hosts(healthy, [0, 0, 1, 1], restore_random_states_both_ways)


class Failing(nn.Linear):
    def load_state_dict(self, state):
        raise ZeroDivisionError("It cannot load.")


def fail_in_each_way(ckpt, _):
    right, is_odd = random_tensor(0, (50, 40)), ckpt.rank == 1
    assert ckpt.restore({"w": right}, broadcast=True) is None
    ckpt.commit(1, {"w": right, "other": -right, "model": {"weight": right}})

    def all_raise(kind, words, odd_state=None, **odd_options):
        state = {"w": torch.zeros(50, 40)} | (odd_state if is_odd and odd_state else {})
        with pytest.raises(kind, match=words):
            ckpt.restore(state, **{"broadcast": True} | (odd_options if is_odd else {}))

    def on_the_odd_rank(owner, name, replacement):
        return mock.patch.object(owner, name, replacement if is_odd else getattr(owner, name))

    def pack_and_flip(batch, pack=ring._Batch.pack):
        pack(batch)
        batch.message[0] ^= 1

    all_raise(NotFoundError, "'absent'", {"absent": torch.zeros(1)})
    all_raise(InvalidInputError, "float64", {"w": torch.zeros(50, 40).double()})
    all_raise(InvalidInputError, "no dense bytes", {"w": torch.zeros(50, 40, device="meta")})
    all_raise(InvalidInputError, "saved with different values", dict.fromkeys(["w", "other"], torch.zeros(50, 40)))
    all_raise(ZeroDivisionError if is_odd else UnavailableError, "cannot load", {"model": Failing(40, 50, bias=False)})
    with on_the_odd_rank(ring._Batch, "pack", pack_and_flip):
        all_raise(DataLossError, "other bytes than were sent")
    for name in ("pack", "unpack"):
        with on_the_odd_rank(ring._Batch, name, mock.Mock(side_effect=MemoryError("It is full."))):
            all_raise(MemoryError if is_odd else UnavailableError, "is full")
    if is_odd:
        assert ckpt.restore({"w": torch.zeros(50, 40)}) == 1
    else:
        all_raise(InvalidInputError, "Rank 1 restores without `broadcast=True`")
    step = next(ckpt.follow({"w": (found := torch.zeros(50, 40))}, broadcast=True))
    assert step == 1 and torch.equal(found, right)
    all_raise(InvalidInputError, "must be True or False", broadcast="no")
    assert ckpt.restore({"w": found.zero_()}, broadcast=True) == 1 and torch.equal(found, right)
    if not is_odd:
        with pytest.raises(UnavailableError, match="has not kept up"):
            Votes(dist.group.WORLD, "late", 0.01).agree()
    dist.barrier()
    with pytest.raises(UnavailableError, match="has not kept up"):  # The late rank cannot overturn that.
        Votes(dist.group.WORLD, "late", PATIENCE).agree()


def test_one_rank_s_error_is_raised_on_all_and_they_can_try_again(healthy):
    on_hosts(healthy, [0, 0, 1], fail_in_each_way)


def read_a_snapshot_and_lose_it(store, run, hosts, holder):
    """Rank 1 learns of the loss while rank 0 waits for it in a vote."""
    marks, agree, meet = store_of(dist.group.WORLD), Votes.agree, Broadcast._meet

    def mark_and_agree(votes):
        marks.set("has planned", "")
        agree(votes)

    def lose_the_holder(broadcast, pinned, tensors):
        if dist.get_rank() == 1 and pinned.step == 2:
            marks.wait(["has planned"])
            os.kill(holder, signal.SIGSTOP)
            pinned.settle()
        return meet(broadcast, pinned, tensors)

    def restored():
        step = reader.restore(state := {"w": torch.zeros(500)}, "held", broadcast=True)
        return step, state["w"].unique().tolist()

    with Checkpointer(store, run, host=hosts[dist.get_rank()], read_only=True, timeout=PATIENCE) as reader:
        first = restored()
        with mock.patch.object(Votes, "agree", mark_and_agree), mock.patch.object(Broadcast, "_meet", lose_the_holder):
            return first, restored()


def test_all_get_a_held_snapshot_or_all_fall_back(healthy):
    hosts = [healthy.host(f"host-{number}") for number in range(2)]
    with healthy.launch(run := secrets.token_hex(8), 1, site="lost") as job:
        job.ranks[0].commit(1, {"w": np.full(500, 1, np.float32)})
        assert job.ranks[0].snapshot(2, {"w": np.full(500, 2, np.float32)}).wait(PATIENCE).status == "held"
        holder = healthy.agent("lost-0")
        try:
            found = on_ranks(healthy, 2, read_a_snapshot_and_lose_it, run, hosts, holder)
        finally:
            os.kill(holder, signal.SIGCONT)
    assert found == [((2, [2]), (1, [1]))] * 2
