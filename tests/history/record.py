"""What a history is made of.

One conductor keeps the record. A worker has a call written down before it makes it, and the answer after it
has come. So if one entry precedes another, it truly did, whatever the clocks of the machines say.
"""

import socket
from typing import Any, Literal

import msgspec

STALL_LIMIT = 2.0
SAVE_DEADLINE = 6.0
PIN_SECONDS = 30.0
STEPS = 256
WARM = "-warm"
"""Ends the names of the runs whose saves are kept in memory, and those of their agents and workers."""

Copying = Literal["plain", "overlapped", "overruns", "dies"]
"""The last two are overlapped too. Half way through, the copy is held up past the stall limit, or the rank killed."""


class Event(msgspec.Struct, tag=True, kw_only=True):
    at: float = 0
    """By the conductor's monotonic clock."""


class Launch(Event):
    """All that the ranks of a launch will do: these restores, and then these saves."""

    number: int
    run: str
    hosts: list[str]
    """By rank."""
    keep_last: int
    restores: list[int | None]
    saves: list[int]
    """Rising, and below `STEPS`. A launch with none is read-only."""
    seed: int = 0
    timeout: float = 15

    @property
    def is_warm(self) -> bool:
        return self.run.endswith(WARM)

    def stamp(self, step: int) -> int:
        """Names a save, and is written into every word of it."""
        return self.number * STEPS + step


class OfRank(Event):
    launch: int
    rank: int


class Joined(OfRank):
    pass


class Saving(OfRank):
    step: int
    busy: bool
    """Whether the save before still had no outcome."""
    copying: Copying = "plain"


class Returned(OfRank):
    step: int
    seconds: float
    busy: bool
    """Whether the save before had no outcome even now."""
    status: str | None


class Staged(OfRank):
    """`wait_staged` has returned."""

    step: int
    seconds: float
    """Since `save` was called."""
    status: str | None = None


class Rotted(OfRank):
    """Bits were flipped in the memory where the rank had staged a save that has committed."""


class Decided(OfRank):
    step: int
    status: str
    reason: str = ""


class Restoring(OfRank):
    number: int


class Restored(OfRank):
    number: int
    step: int | None
    stamps: list[int]
    """Of the saves whose bytes came, with -1 for bytes that no save has in that place."""


class Raised(OfRank):
    restore: int | None
    error: str
    text: str = ""


class Left(OfRank):
    pass


class Passed(Event):
    """What a host's agent has served to other hosts since it was last asked."""

    host: str
    size: int


class Recalled(Passed):
    """What it has read from a save kept in memory."""

    run: str = ""


class Fault(Event):
    kind: str
    target: str


class Lifted(Event):
    kind: str
    target: str


class Stuck(Event):
    """The store did not heal, although no fault was in the way."""

    what: str


class Poll(Event):
    """A host asks for new launches. Not recorded."""

    host: str
    after: int | None


_Calls = Joined | Saving | Returned | Staged | Rotted | Decided | Restoring | Restored | Raised | Left
Entry = Launch | _Calls | Passed | Recalled | Fault | Lifted | Stuck


class Line:
    """A connection to the conductor."""

    def __init__(self, address: tuple[str, int]) -> None:
        self.socket = socket.create_connection(address)
        self._replies = self.socket.makefile("rb")

    def send(self, event: Event, reply: Any = None) -> Any:
        self.socket.sendall(msgspec.json.encode(event) + b"\n")
        if not (line := self._replies.readline()):
            raise SystemExit("The conductor has gone.")
        return msgspec.json.decode(line, type=reply)
