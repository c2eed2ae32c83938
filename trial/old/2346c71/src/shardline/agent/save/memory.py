"""Checks for free memory before snapshots allocate it. The kernel would grant any size, and kill a process later."""

from shardline.agent.save import freeing
from shardline.errors import StagingError
from shardline.limits import ARENAS, MIB
from shardline.runtime.memory import available_bytes

_RESERVE_BYTES = 64 * MIB


def is_short(size: int) -> bool:
    """Whether `size` more bytes would not fit. An agent that cannot find out must not give a snapshot up for that."""
    try:
        return size > freeing.pending_bytes() + available_bytes() - _RESERVE_BYTES
    except OSError:
        return False


async def until_room(size: int) -> None:
    """Wait for memory that is being freed, if `size` more bytes do not fit without it."""
    if freeing.pending_bytes() and size > available_bytes() - _RESERVE_BYTES:
        await freeing.until_freed()


def require_room(size: int, purpose: str) -> None:
    if size > (room := available_bytes() - _RESERVE_BYTES):
        raise StagingError(
            f"{purpose} needs {size / MIB:,.0f} MiB more memory on this host, and {max(room, 0) / MIB:,.0f} MiB are "
            "available. Give the job more memory, or turn the mirror off with `mirror=False`."
        )


def require_room_for_snapshots(share: int, taken: int, is_mirrored: bool) -> None:
    """`share` is the size of this host's part of one snapshot, and `taken` is what its snapshots have so far."""
    copies = 2 * ARENAS if is_mirrored else ARENAS
    # Memory that is being freed counts, since each arena and mirror is checked again as it is made.
    if copies * share - taken > (room := freeing.pending_bytes() + available_bytes() - _RESERVE_BYTES):
        remedy = ", or turn the mirror off with `mirror=False`, which halves that" if is_mirrored else ""
        raise StagingError(
            f"Snapshots need {copies * share / MIB:,.0f} MiB of memory on this host, which is {copies} times what its "
            f"ranks stage, and only {max(room + taken, 0) / MIB:,.0f} MiB are available. Give the job more memory"
            f"{remedy}{'' if is_mirrored else ', or use `save`. The mirror is off already'}."
        )
