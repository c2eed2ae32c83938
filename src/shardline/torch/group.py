"""Gets a worker's rank, world size and launch from the trainer's process group."""

import os
import secrets
from collections.abc import Sequence
from typing import Any

import torch
import torch.distributed as dist

from shardline import InvalidInputError


def identity(group: dist.ProcessGroup | None) -> dict[str, Any]:
    """Return `rank`, `world_size` and a new `launch`. All ranks of the group must call this."""
    if not dist.is_initialized():
        if os.environ.get("WORLD_SIZE", "1") != "1":
            raise InvalidInputError("Call `torch.distributed.init_process_group` first, or give rank and launch.")
        return {"rank": 0, "world_size": 1, "launch": secrets.token_hex(8)}
    # Rank 0 draws the name. Torchrun's restart count would not do, since it differs between hosts.
    (launch,) = from_rank_0([secrets.randbits(63)], group)
    return {"rank": dist.get_rank(group), "world_size": dist.get_world_size(group), "launch": f"{launch:016x}"}


def from_rank_0(numbers: Sequence[int], group: dist.ProcessGroup | None) -> list[int]:
    tensor = torch.tensor(numbers, device=_device_of(group))
    dist.broadcast(tensor, group_src=0, group=group)
    return tensor.tolist()


def _device_of(group: dist.ProcessGroup | None) -> str:
    return "cpu" if "cpu" in (backends := _backends(group)) else next(iter(backends))


def fastest_device(group: dist.ProcessGroup) -> str:
    """Gloo takes an accelerator's tensors only for collectives, and moves them through the host."""
    return next((device for device, backend in _backends(group).items() if backend != "gloo"), "cpu")


def _backends(group: dist.ProcessGroup | None) -> dict[str, str]:
    """The configuration reads like "cpu:gloo,cuda:nccl"."""
    return dict(pair.split(":") for pair in dist.get_backend_config(group).split(","))


def has_ranks(group: dist.ProcessGroup | None, count: int) -> bool:
    return dist.is_initialized() and dist.get_world_size(group) == count
