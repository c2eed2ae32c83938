"""Runs a function on every rank of a real process group, and tensors to try it with."""

import multiprocessing
import os
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from datetime import timedelta
from pathlib import Path
from typing import Any, TypeVar

import old_fsdp_on_cpu  # noqa: F401
import pytest
import torch
import torch.distributed as dist
from harness import PATIENCE, Cluster
from one_gloo_thread import use_one_gloo_thread
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.tensor import DTensor, distribute_tensor
from torch.utils._pytree import tree_map_only

from shardline.local.ports import Ports
from shardline.torch.insides import release

T = TypeVar("T")


def has_torch(*oldest: int) -> bool:
    return release() >= oldest


def needs_torch(*oldest: int, reason: str) -> pytest.MarkDecorator:
    """Only for a test that uses something of PyTorch's which older releases lack."""
    return pytest.mark.skipif(not has_torch(*oldest), reason=f"This torch lacks {reason}.")


def on_ranks(cluster: Cluster, count: int, work: Callable[..., T], *arguments: object) -> list[T]:
    """`work` is given the store and the arguments."""
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["shardline.torch", "torch.distributed.fsdp", "torch._dynamo"])
    with tempfile.TemporaryDirectory() as folder, ProcessPoolExecutor(count, context) as pool:
        common: Any = count, Path(folder), dict(os.environ), work, (cluster.store, *arguments)
        return [each.result() for each in [pool.submit(_rank, rank, *common) for rank in range(count)]]


_never_freed = []
"""Torch 2.6 frees a group with the GIL, and hangs if gloo's thread still needs that to drop its last tensors."""


def _rank(rank: int, count: int, folder: Path, env: dict[str, str], work: Callable[..., T], arguments: Any) -> T:
    os.environ.update(env, GLOO_SOCKET_IFNAME="lo", MASTER_ADDR="127.0.0.1")
    torch.set_num_threads(1)
    use_one_gloo_thread()
    # DCP would free an ephemeral port, which another test can take in the seconds before DCP's process listens on it.
    if executor := sys.modules.get("torch.distributed.checkpoint._async_process_executor"):
        executor.get_free_port = Ports().claim_any
    dist.init_process_group("gloo", f"file://{folder}/group", timedelta(seconds=PATIENCE), count, rank)
    try:
        result = work(*arguments)
        dist.barrier()
        if not has_torch(2, 13):
            _never_freed.append(dist.group.WORLD)
        return result
    finally:
        dist.destroy_process_group()


def random_tensor(seed: int, shape: tuple[int, ...], dtype: torch.dtype = torch.float32) -> torch.Tensor:
    generator = torch.Generator().manual_seed(seed)
    return (100 * torch.rand(shape, generator=generator) + 1).to(dtype)


def mesh_of(*shape: int) -> DeviceMesh:
    return DeviceMesh("cpu", torch.arange(dist.get_world_size()).view(shape))


def spread(whole: torch.Tensor, mesh: DeviceMesh, placements: Any) -> DTensor:
    """Each rank cuts its own copy. Torch 2.6 would send rank 0's, which gloo cannot do for every dtype."""
    if has_torch(2, 7):
        return distribute_tensor(whole.clone(), mesh, placements, src_data_rank=None)
    local, coordinate = whole.clone(), mesh.get_coordinate()
    for placement, ranks, position in zip(placements, mesh.shape, coordinate or (), strict=False):
        if placement.is_shard():
            local = placement._split_tensor(local, ranks, with_padding=False)[0][position].clone()
    return DTensor.from_local(local, mesh, placements, shape=whole.shape, stride=whole.stride())


def is_identical(left: torch.Tensor, right: torch.Tensor) -> bool:
    def bits(tensor: torch.Tensor) -> torch.Tensor:
        return tensor.detach().unsqueeze(-1).view(torch.uint8)

    return (left.dtype, left.shape) == (right.dtype, right.shape) and torch.equal(bits(left), bits(right))


# Torch makes an operator's object at its first use, and remembers it by a bare pointer. If two ranks' threads are first
# together, one object replaces the other, and a later call crashes on the one that was freed. So all are kept here.
_OPERATORS = {0: torch.ops.aten._foreach_copy_.default}


class Remote(torch.Tensor):
    """Stands in for a tensor on an accelerator: it has no memory of its own, and only torch can copy it."""

    hidden: torch.Tensor
    __torch_function__ = torch._C._disabled_torch_function_impl  # type: ignore[assignment]

    def __new__(cls, hidden: torch.Tensor) -> "Remote":
        tensor = torch.Tensor._make_wrapper_subclass(cls, hidden.shape, hidden.stride(), dtype=hidden.dtype)
        tensor.hidden = hidden
        return tensor

    @classmethod
    def __torch_dispatch__(cls, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:  # type: ignore[override]
        _OPERATORS[id(function)] = function
        args, kwargs = tree_map_only(Remote, lambda tensor: tensor.hidden, (args, kwargs or {}))
        return tree_map_only(torch.Tensor, Remote, function(*args, **kwargs))
