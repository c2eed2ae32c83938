"""Checks for free memory before snapshots allocate it. The kernel would grant any size, and kill a process later."""

from shardline.agent.save import freeing
from shardline.agent.save.folder import HostFolder
from shardline.errors import StagingError
from shardline.limits import MIB
from shardline.runtime.memory import RESERVE_BYTES, available_bytes, private_bytes

_SLACK = 1 / 16
"""Of the memory that is free, this much is left for the trainer to grow into, and for the agent's buffers."""


def room(folder: HostFolder | None) -> float:
    """How many more bytes of arenas fit. `folder` is the one in memory, whose file system may have its own limit."""
    return _room_and_remedy(folder)[0]


def room_with_slack(taken: int, folder: HostFolder | None, buffer_bytes: float, dips: int) -> float:
    """What a launch may take in all that has so much. Memory that is being freed counts, since arenas check again."""
    ours = taken + freeing.pending_bytes()
    free = room(None) + ours - dips
    return min(free - max(free * _SLACK, buffer_bytes), room(folder) + ours)


def margin(taken: int, private_before: int) -> float:
    """What is free beyond half of the slack that a launch with so much has left.

    What the agent has taken since counts as free, as long as anything is. Its buffers are what the slack is for.
    """
    free, buffers = available_bytes() + freeing.pending_bytes(), max(private_bytes() - private_before, 0)
    return min(free + buffers - (RESERVE_BYTES + taken * _SLACK) / 2, free - RESERVE_BYTES / 4)


def require_room_for_mirror(size: int, folder: HostFolder | None) -> None:
    free, remedy = _room_and_remedy(folder)
    if size > free:
        raise StagingError(
            f"Holding another host's part of a snapshot needs {size / MIB:,.0f} MiB more memory on this host, and "
            f"{max(free, 0) / MIB:,.0f} MiB are available. {remedy}, or turn the mirror off with `mirror=False`."
        )


def _room_and_remedy(folder: HostFolder | None) -> tuple[float, str]:
    limits = [(available_bytes() - RESERVE_BYTES, "Give the job more memory")]
    if folder and not folder.is_optional:
        limits.append((folder.free_bytes(), f"Enlarge the file system of SHARDLINE_MEMORY_DIR ({folder.path.parent})"))
    return min(limits)
