"""The little that is done over the trainer's own process group. No save needs any of it."""

import contextlib
import os
import secrets
from collections.abc import Iterator
from typing import Any

import torch
import torch.distributed as dist

from shardline.errors import InvalidInputError, ShardlineError


def identity(group: dist.ProcessGroup | None) -> dict[str, Any]:
    """Return `rank`, `world_size` and a new `launch`. All ranks of the group must call this."""
    if not dist.is_initialized():
        if os.environ.get("WORLD_SIZE", "1") != "1":
            raise InvalidInputError("Call `torch.distributed.init_process_group` first, or give rank and launch.")
        return {"rank": 0, "world_size": 1, "launch": secrets.token_hex(8)}
    # No variable of torchrun's will do: restart counts differ between hosts.
    launch = torch.tensor([secrets.randbits(63)], device=_device_of(group))
    dist.broadcast(launch, group_src=0, group=group)
    return {"rank": dist.get_rank(group), "world_size": dist.get_world_size(group), "launch": f"{int(launch):016x}"}


@contextlib.contextmanager
def failing_together(group: dist.ProcessGroup | None) -> Iterator[None]:
    """If the block raises on any rank, raise on all, or they would wait for that one in the next collective."""
    try:
        yield
    except Exception:
        _is_true_everywhere(group, False)
        raise
    if not _is_true_everywhere(group, True):
        raise ShardlineError("The restore has failed on another rank.")


def _is_true_everywhere(group: dist.ProcessGroup | None, is_true: bool) -> bool:
    if not dist.is_initialized():
        return is_true
    flag = torch.tensor([int(is_true)], device=_device_of(group))
    dist.all_reduce(flag, dist.ReduceOp.MIN, group)
    return bool(flag)


def _device_of(group: dist.ProcessGroup | None) -> str:
    """A backend's configuration reads like "cpu:gloo,cuda:nccl"."""
    devices = [pair.split(":")[0] for pair in dist.get_backend_config(group).split(",")]
    return "cpu" if "cpu" in devices else devices[0]
