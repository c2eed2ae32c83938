"""Judges a host's upload by the pace of the others. Nothing here does I/O, and the time is passed in.

Any holder of a part can upload it, and the first to finish counts. But if all holders began at once, every commit
would take twice the links' time. So the others begin only when the part is late.
"""

from dataclasses import dataclass

from shardline.limits import FALLBACK_SECONDS, RESCUE_PATIENCE_SECONDS

_BEHIND_SECONDS_MAX = RESCUE_PATIENCE_SECONDS / 3
"""The other holders must get their turn well before a restart would give the snapshot up."""


@dataclass(frozen=True)
class Pace:
    """What the first half of an upload's parts have shown."""

    seconds: float
    """How long they took."""
    size: int
    """That of the largest."""

    def seconds_allowed(self, size: int, sent: int) -> float:
        """After how long a part of this size is late, if its host has sent so many bytes.

        It gets the time that the others needed, and earns up to as much again by its progress. So it is late only if
        it goes at less than half their speed, and the slower it goes the sooner.
        """
        expected = self.seconds * max(1, size / max(self.size, 1))
        progress = min(1, sent / max(size, 1))
        return FALLBACK_SECONDS + min(expected * (1 + progress), self.seconds + _BEHIND_SECONDS_MAX)
