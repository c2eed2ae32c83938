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
SLIPS = "-slips"
"""Likewise for the runs whose programs and operators make mistakes."""
DRILL = f"-drill{SLIPS}"
"""Ends the names of those among them that only repeat, in the fewest calls, a mistake that faults often cut short."""
SNAP = "-snap"
"""Ends the name of the run that takes a snapshot after every step, and those of its agents and workers."""
SELDOM = 1200.0
"""A `commit_every` that never comes due in a launch of ours."""
WHOLE = ("held", "staged")

Program = Literal[
    "",
    "resumes",
    "rolls back",
    "saves copies that differ",
    "reads no outcome",
    "forgets read_only",
    "starts afresh",
    "counts from zero",
    "resumes an old step",
    "rewinds",
    "rewinds itself",
    "crashes",
    "loses a host",
    "is reclaimed",
    "flushes",
    "closes",
]
"""What a launch of those runs does. Other launches, and plain readers, have none.

`snapshots.py` has the last five and its own way to roll back. `programs.py` has the others.
"""

Copying = Literal["plain", "overlapped", "overruns", "dies"]
"""The last two are overlapped too. Half way through, the copy is held up past the stall limit, or the rank killed."""


def sort_of(run: str) -> str:
    """Each sort of run has agents of its own, whose names end in this."""
    return next((suffix for suffix in (WARM, SLIPS, SNAP) if run.endswith(suffix)), "")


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
    """Rising, and below `STEPS`. A launch with none, and no program, is read-only."""
    seed: int = 0
    timeout: float = 15
    overwrite: bool = True
    program: Program = ""
    """A program may restore between its saves, and then save a step again."""
    rewind: int | None = None
    """The number of the restore that passes `rewind=True`."""
    names_retention: bool = True
    """If not, `keep_last` is what earlier launches have given the run."""
    commit_every: float = SELDOM
    mirror: bool = True
    racks: dict[str, str] = {}
    """By host, if the launch names them. A program that loses a host then loses all of its rack."""
    aim: str = ""
    """The name of a floor that the store has yet to meet, if this launch was chosen to bring about its case."""
    held: list[int] = msgspec.field(default_factory=list)
    """The numbers of the restores that ask for "held". Their entries in `restores` are None."""
    sound: list[int] = msgspec.field(default_factory=list)
    """Likewise, those that ask for "sound"."""
    memory_budget: int = 0
    """In bytes, for an agent that it starts. If one launch with snapshots has it, all of that store's do."""
    nan_steps: list[int] = msgspec.field(default_factory=list)
    """The saves in which the last rank has a NaN."""

    @property
    def is_read_only(self) -> bool:
        return not (self.saves or self.program)

    @property
    def is_warm(self) -> bool:
        return self.run.endswith(WARM)

    def rack_of(self, host: str) -> str:
        return self.racks.get(host, host)

    def stamp(self, step: int, rollbacks: int = 0) -> int:
        """Names a save, and is written into every word of it."""
        return (rollbacks << 24) + self.number * STEPS + step


class OfRank(Event):
    launch: int
    rank: int


class Joined(OfRank):
    pass


class OfSave(OfRank, kw_only=True):
    rollbacks: int = 0
    """How often the rank had restored since its first save. With the step, it tells which save is meant."""


class Saving(OfSave):
    step: int
    busy: bool
    """Whether the save before still had no outcome."""
    copying: Copying = "plain"
    differs: bool = False
    """Whether this rank's copy of a tensor is unlike the others'."""
    unread: bool = False
    """Whether the program has not looked at the save before. It then cannot know `busy`, and says yes."""
    is_snapshot: bool = False
    may_lack_an_arena: bool = False
    """The rank has begun three snapshots. Two had no outcome yet, or the mirror of its last whole one had failed."""
    is_behind_others: bool = False
    """Whether any save or snapshot of the rank still had no outcome. For a save, `busy` leaves snapshots out."""


class Refused(OfSave):
    """`save` has raised."""

    step: int
    error: str
    text: str = ""


class Returned(OfSave):
    step: int
    seconds: float
    busy: bool
    """Whether the save before had no outcome even now."""
    status: str | None
    """None while it has no outcome, and "unread" if the program did not look."""


class Staged(OfSave):
    """`wait_staged` has returned."""

    step: int
    seconds: float
    """Since `save` was called."""
    status: str | None = None


class Rotted(OfRank):
    """Bits were flipped in the memory where the rank had staged a save that has committed."""


class Decided(OfSave):
    step: int
    status: str
    reason: str = ""


class Waited(OfRank):
    """`Checkpointer.wait` has returned. The outcomes of all the rank's saves are written down before this."""

    status: str | None
    reason: str = ""
    busy: bool = False
    """Whether a save still had no outcome."""


class LastCommit(OfRank):
    """What `last_commit` said, with the outcomes of all the rank's saves written down."""

    step: int | None


class Closed(OfRank):
    """`close` has ended, with no exception leaving the `with` block."""

    not_saved: bool
    """Whether it raised `NotSavedError`."""
    unread: bool = False
    """Whether the program had not looked at its last save."""
    status: str | None = None
    """Of that save, read afterwards."""


class Committed(OfRank):
    """`last_commit` has changed, on a rank that takes snapshots."""

    step: int


class Finished(OfRank):
    """`close` has ended on a rank that takes snapshots."""

    error: str = ""
    """The text of its `NotSavedError`."""


class Ending(OfRank):
    """The rank has made its last whole snapshot, and now ends as its program says."""


class Flushing(OfRank):
    """The rank calls `shardline flush`."""


class Flushed(OfRank):
    exit_code: int = 0
    step: int | None = None
    text: str = ""


class AgentStopped(OfRank):
    """The rank is about to send its agent SIGTERM."""

    host: str


class HostLost(OfRank):
    """The rank is about to kill its agent, and its launch's workers on that host."""

    host: str


class Gone(OfRank):
    """The process of a rank that takes snapshots has ended. The conductor notes this itself."""


class Restoring(OfRank):
    number: int
    describes: bool = False


class Described(OfRank):
    """`describe` has returned. The restore of that number follows, and its `Restoring` was written down before both."""

    number: int | None
    """None if no restore follows."""
    step: int | None
    world_size: int = 0


class Looking(OfRank):
    """After its last snapshot, the rank tries to restore a step that nobody saves, and then calls `describe`."""


class Looked(OfRank):
    """Both calls are over, or one has raised an error that it should not."""

    error: str = ""
    text: str = ""


class Restored(OfRank):
    number: int
    step: int | None
    stamps: list[int]
    """Of the saves whose bytes came, with -1 for bytes that no save has in that place."""
    options: list[str] = msgspec.field(default_factory=list)
    """Which of `cast`, `rename` and `resize` the restore had."""
    warning: str = ""
    """What it has logged of a snapshot that it went on without."""


class Raised(OfRank):
    restore: int | None
    error: str
    text: str = ""


class Left(OfRank):
    pass


class Rewinding(Event):
    """An operator calls `shardline rewind`. There is one such call at a time."""

    run: str
    step: int
    overwrite: bool = False


class Rewound(Event):
    """That command has ended."""

    exit_code: int = 0
    text: str = ""


class Passed(Event):
    """What a host's agent has served to other hosts since it was last asked."""

    host: str
    size: int


class Recalled(Passed):
    """What it has read from a save kept in memory."""

    run: str = ""


class OnDisks(Event):
    """All hosts' processes are dead, and every part of this snapshot has its description on their local disks."""

    launch: int
    step: int


class Fault(Event):
    kind: str
    target: str
    victims: tuple[str, ...] = ()
    """The hosts, servers or domain that it strikes. For a partition, they are those of the smaller side."""
    others: tuple[str, ...] = ()
    """The other side of a partition."""


class Lifted(Event):
    kind: str
    target: str


class Recovered(Event):
    """`shardline recover` has succeeded."""


class Leading(Event):
    """A coordinator has just logged that it leads, or that it stands by."""

    name: str
    leads: bool = True


class Serverless(Event):
    """The store is a folder or a bucket. This is the first entry."""


class Starved(Event):
    """The conductor has had to wait for a processor. It looks once a second."""


class Stuck(Event):
    """The store did not heal, although no fault was in the way."""

    what: str


class Poll(Event):
    """A host asks for new launches. Not recorded."""

    host: str
    after: int | None


_Saves = Saving | Refused | Returned | Staged | Rotted | Decided | Waited | LastCommit
_Snapshots = Committed | Ending | Finished | Flushing | Flushed | AgentStopped | HostLost | Gone | Looking | Looked
_Calls = Joined | _Saves | _Snapshots | Restoring | Described | Restored | Raised | Closed | Left
_Causes = Fault | Lifted | Recovered | Leading | Serverless | Starved | OnDisks
Entry = Launch | _Calls | Rewinding | Rewound | Passed | Recalled | _Causes | Stuck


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
