"""Gets a worker's rank, world size and launch from the trainer's process group, and lets its ranks compare notes."""

import hashlib
import os
import secrets
import time
from typing import Any

import torch
import torch.distributed as dist

from shardline import InvalidInputError

_LOOK_SECONDS = 0.2


def identity(group: dist.ProcessGroup | None) -> dict[str, Any]:
    """Return `rank`, `world_size` and a new `launch`. All ranks of the group must call this."""
    if not dist.is_initialized():
        if os.environ.get("WORLD_SIZE", "1") != "1":
            raise InvalidInputError("Call `torch.distributed.init_process_group` first, or give rank and launch.")
        return {"rank": 0, "world_size": 1, "launch": secrets.token_hex(8)}
    # Rank 0 draws the name. Torchrun's restart count would not do, since it differs between hosts.
    launch = torch.tensor([secrets.randbits(63)], device=_device_of(group))
    dist.broadcast(launch, group_src=0, group=group)
    return {"rank": dist.get_rank(group), "world_size": dist.get_world_size(group), "launch": f"{int(launch):016x}"}


def _device_of(group: dist.ProcessGroup | None) -> str:
    """A backend's configuration reads like "cpu:gloo,cuda:nccl"."""
    devices = [pair.split(":")[0] for pair in dist.get_backend_config(group).split(",")]
    return "cpu" if "cpu" in devices else devices[0]


def has_ranks(group: dist.ProcessGroup | None, count: int) -> bool:
    return dist.is_initialized() and dist.get_world_size(group) == count


def exchange(group: dist.ProcessGroup | None, key: str, message: str, seconds: float) -> tuple[list[str], bool]:
    """Return the ranks' different messages, and whether all have given one in time. An empty one gets no others.

    They go through the group's key-value store. A collective would have no bound, and could cross the trainer's own.
    """
    deadline, count = time.monotonic() + seconds, dist.get_world_size(group)
    try:
        store: Any = dist.distributed_c10d._get_process_group_store(group or dist.distributed_c10d._get_default_group())
        if message and store.add(f"{key}/{hashlib.sha256(message.encode()).hexdigest()}", 1) == 1:
            store.append(f"{key}/messages", f"{message}\n")
        arrived = store.add(key, 1)
        while message and arrived < count and time.monotonic() < deadline:
            time.sleep(_LOOK_SECONDS)
            arrived = store.add(key, 0)
        if message and store.check([f"{key}/messages"]):  # A rank that was to add this one may be stuck.
            return str(store.get(f"{key}/messages"), "utf-8").splitlines(), arrived >= count
    except RuntimeError:  # The rank that serves the store has gone.
        pass
    return [], not message
