"""Checks for free memory before snapshots allocate it. The kernel would grant any size, and kill a process later."""

import contextlib
import math
from collections.abc import Callable

from shardline.agent.save import freeing
from shardline.agent.save.folder import HostFolder
from shardline.errors import StagingError
from shardline.limits import MIB
from shardline.runtime.memory import RESERVE_BYTES, available_bytes, private_bytes

_SLACK = 1 / 16
"""Of the memory that is free, this much is left for the trainer to grow into, and for the agent's buffers."""


class Headroom:
    """What a launch's workers leave for the agent's buffers. See journal/buffers-beside-a-restart.md.

    A rescue begins when they are dead and all their memory is free. But a restart takes that again within seconds.
    """

    def __init__(self, mirror_bytes: Callable[[], int]) -> None:
        self._mirror_bytes = mirror_bytes
        self._found: dict[int, tuple[float, float]] = {}
        """By nonce, the last two figures. A worker that dies just after its call may be gone before the last."""

    def measure(self, nonce: int, dips: float) -> None:
        """Call this when that worker has staged. `dips` is what the host's next step takes again."""
        with contextlib.suppress(OSError):  # There is no descriptor to look with.
            found = available_bytes() + freeing.pending_bytes() + self._agents_bytes() - dips
            self._found[nonce] = self._found.get(nonce, (found, found))[1], found

    def left(self) -> float:
        return min(map(min, self._found.values())) - self._agents_bytes() if self._found else math.inf

    def _agents_bytes(self) -> int:
        return private_bytes() + self._mirror_bytes()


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
