"""How long a request of an upload may take. obstore cannot tell whether it still moves, so this goes by the others."""

from shardline.limits import MIB

BOUNDS_SECONDS = (20.0, 40.0, 80.0, 160.0, 240.0)
"""There are few, since each needs a client of its own."""
_SLACK = 4
_TELLING_BYTES = MIB
"""The time of a smaller request says little of the link."""


class Pace:
    def __init__(self) -> None:
        self._seconds_per_byte: float | None = None

    @property
    def is_known(self) -> bool:
        return self._seconds_per_byte is not None

    def bound(self, size: int) -> float:
        """Before anything is known, a stream of 0.15 MB/s is given time."""
        usual = 1 / (150_000 * _SLACK) if self._seconds_per_byte is None else self._seconds_per_byte
        return next((each for each in BOUNDS_SECONDS if each >= _SLACK * usual * size), BOUNDS_SECONDS[-1])

    def note(self, size: int, seconds: float) -> None:
        """It follows a slower request at once, and quicker ones by halves."""
        if size >= _TELLING_BYTES:
            self._seconds_per_byte = max(seconds / size, (self._seconds_per_byte or 0) / 2)

    def note_too_short(self, size: int, bound: float) -> None:
        self._seconds_per_byte = max(1.5 * bound / (_SLACK * size), self._seconds_per_byte or 0)
