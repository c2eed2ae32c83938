"""Checks for free memory before snapshots allocate it. The kernel would grant any size, and kill a process later."""

from shardline.agent.save import freeing
from shardline.agent.save.folder import HostFolder
from shardline.errors import StagingError
from shardline.limits import ARENAS, MIB
from shardline.runtime.memory import RESERVE_BYTES, available_bytes


def room(folder: HostFolder | None) -> float:
    """How many more bytes of arenas fit. `folder` is the one in memory, whose file system may have its own limit."""
    return _room_and_remedy(folder)[0]


def require_room_for_mirror(size: int, folder: HostFolder | None) -> None:
    free, remedy = _room_and_remedy(folder)
    if size > free:
        raise StagingError(
            f"Holding another host's part of a snapshot needs {size / MIB:,.0f} MiB more memory on this host, and "
            f"{max(free, 0) / MIB:,.0f} MiB are available. {remedy}, or turn the mirror off with `mirror=False`."
        )


def require_room_for_snapshots(share: int, taken: int, is_mirrored: bool, folder: HostFolder | None) -> None:
    """`share` is the size of this host's part of one snapshot, and `taken` is what its snapshots have so far."""
    copies, (free, remedy) = 2 * ARENAS if is_mirrored else ARENAS, _room_and_remedy(folder)
    # Memory that is being freed counts, since each arena and mirror is checked again as it is made.
    if copies * share - taken > (free := free + freeing.pending_bytes()):
        other = "turn the mirror off with `mirror=False`, which halves that"
        raise StagingError(
            f"Snapshots need {copies * share / MIB:,.0f} MiB of memory on this host, which is {copies} times what its "
            f"ranks stage, and only {max(free + taken, 0) / MIB:,.0f} MiB are available. {remedy}, or "
            f"{other if is_mirrored else 'use `save`. The mirror is off already'}."
        )


def _room_and_remedy(folder: HostFolder | None) -> tuple[float, str]:
    limits = [(available_bytes() - RESERVE_BYTES, "Give the job more memory")]
    if folder and not folder.is_optional:
        limits.append((folder.free_bytes(), f"Enlarge the file system of SHARDLINE_MEMORY_DIR ({folder.path.parent})"))
    return min(limits)
