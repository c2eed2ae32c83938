"""Decides how many copies of its share a host keeps, and where. What does not fit in memory lies on its disk."""

import msgspec

from shardline.limits import ARENAS

_KEPT_MIN = 2
"""A held snapshot stays until the next is held, so whatever holds one needs room for two."""


class Footing(msgspec.Struct, frozen=True):
    arenas: int = ARENAS
    """How many each rank has. With none, the host cannot stage at all."""
    mirrors: int = ARENAS
    """Of how many snapshots the host keeps mirrors in memory. With none, they go to the disk if it has one."""
    has_disk: bool = False
    """Whether the spill folder has room for two snapshots and their mirrors."""
    is_in_memory: bool = True
    """Whether the arenas are. Otherwise they are files in the spill folder."""


def choose_footing(share: int, memory: float, disk: float, is_mirrored: bool) -> Footing:
    """`memory` and `disk` are the bytes that the launch may take on this host, with those that it has already."""
    share, copies = max(share, 1), 2 if is_mirrored else 1
    has_disk = disk >= _KEPT_MIN * copies * share
    if (kept := _count(memory, copies * share)) >= _KEPT_MIN:
        return Footing(kept, kept if is_mirrored else 0, has_disk)
    if arenas := min(_count(memory, share), _KEPT_MIN):
        return Footing(arenas, 0, has_disk)
    return Footing(_count(disk, copies * share) or min(_count(disk, share), 1), 0, has_disk, is_in_memory=False)


def _count(room: float, size: int) -> int:
    return int(min(max(room, 0) / size, ARENAS))
