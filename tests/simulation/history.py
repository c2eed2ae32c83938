"""What the clients sent and got, and the promises checked against that alone.

Every item of a state says which `Version` it belongs to and where in the tensor it lies. So a restore shows by its
bytes which save it has read, and whether all of them come from that one.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardline import Shard
from shardline.format.records import Attempt, Status

_POSITION_BITS = 24
SOUND = -2
"""Stands for the step of a restore or a rewind that has asked for "sound", until the store has chosen one."""


@dataclass(eq=False)
class Launch:
    """One start of a program."""

    run: str
    name: str
    world_size: int
    overwrite: bool
    keep_last: int | None
    """None if it follows the run."""
    started: float
    admitted: float = math.inf
    fenced: float = math.inf
    """When one of its ranks first heard so."""
    keep_every: int | None = 0
    save_deadline: float = math.inf
    elder: "Launch | None" = None
    """An earlier launch of the same processes, whose step and age this one takes over."""
    read_only: bool = False
    mirror: bool = field(default=True, kw_only=True)
    commit_every: float = field(default=math.inf, kw_only=True)
    epoch: int = 0
    """As the catalog has it. A launch that is slow to join may have started before one with a lower epoch."""
    hosts: set[str] = field(default_factory=set)
    leaving: float = math.inf
    """When a rank first began to close, or hung up on its agent, which looks like its death."""
    failed: float = math.inf
    """When the first of its workers exited, died or began to hang for good."""

    @property
    def job(self) -> "Launch":
        return self.elder.job if self.elder else self

    @property
    def seniority(self) -> tuple[int, int]:
        return self.job.epoch, self.epoch

    def __str__(self) -> str:
        return self.name

    def may_be_newer_than(self, other: "Launch") -> bool:
        return self.run == other.run and self.admitted > other.job.started


@dataclass
class SaveCall:
    rank: int
    began: float
    status: Status | None = None
    heard: float = math.inf
    is_snapshot: bool = False
    attempt: Attempt | None = None
    confirmed: float = math.inf
    """For a snapshot, when this rank heard that the store had committed it."""
    host: str = ""


@dataclass(eq=False)
class Version:
    """The state of one launch at one step, after some number of restores."""

    launch: Launch
    restores: int
    step: int
    number: int
    calls: list[SaveCall] = field(default_factory=list)
    has_nan: bool = False

    def __str__(self) -> str:
        return f"step {self.step} of {self.launch} after {self.restores} restores"

    @property
    def confirmed(self) -> float:
        """When a rank first heard that it was committed."""
        times = (call.heard if call.status == "committed" else call.confirmed for call in self.calls)
        return min(times, default=math.inf)

    @property
    def earliest_commit(self) -> float:
        """When the last rank made its first call that may have committed. Infinite if some rank has made none."""
        hopeful = [call for call in self.calls if call.status not in ("failed", "skipped")]
        ranks = range(self.launch.world_size)
        return max(min((call.began for call in hopeful if call.rank == rank), default=math.inf) for rank in ranks)


@dataclass
class Restore:
    """The n-th of a launch, on one rank."""

    launch: Launch
    number: int
    asked_step: int | None
    began: float
    ended: float = math.inf
    """Infinite unless it has returned."""
    stopped: float = field(default=math.inf, kw_only=True)
    """When it returned or raised, or its rank died."""
    version: Version | None = None
    has_found_nothing: bool = False
    """Whether it has raised because its step is not there."""
    has_raised: bool = False
    is_held: bool = False
    """Whether it has asked for "held", and so may return a snapshot that is not committed."""


@dataclass
class Rewind:
    """A launch's rewind happens once for all its ranks, after the first has asked and before any has returned."""

    run: str
    step: int
    launch: Launch | None
    """None for an operator's."""
    began: float
    ended: float = math.inf
    number: int = 0
    """Which of the launch's restores it is."""


class Listing(NamedTuple):
    """A line that `shardline ls` has printed."""

    run: str
    step: int
    time: float


class Commit(NamedTuple):
    """As the auditor has seen it in the catalog."""

    launch: Launch
    attempt: Attempt
    time: float
    is_rescue: bool


class _Write(NamedTuple):
    """Something that made a step the latest, at some moment between two times."""

    what: Version | Rewind
    step: int
    earliest: float
    latest: float


def box_of(shape: tuple[int, int], axis: int, rank: int, world_size: int, version: int) -> Shard:
    first, stop = (shape[axis] * each // world_size for each in (rank, rank + 1))
    whole = np.arange(math.prod(shape), dtype=np.int64).reshape(shape) + (version << _POSITION_BITS)
    return Shard(whole.take(range(first, stop), axis), shape, (0, first) if axis else (first, 0))


class History:
    def __init__(self) -> None:
        self.launches: list[Launch] = []
        self.versions: dict[tuple[Launch, int, int], Version] = {}
        self.restores: list[Restore] = []
        self.rewinds: list[Rewind] = []
        self.listings: list[Listing] = []
        self.commits: list[Commit] = []
        self.pinned_until: dict[tuple[Launch, int], float] = {}
        """By the launch and number of a restore. The store cannot tell a lost host from one that still reads."""
        self.decided_at: dict[tuple[Launch, int], float] = {}
        """When the catalog got the final pin of each of those restores."""
        self.storing_plans: set[str] = set()
        """The runs whose plan has begun to be stored, and is not yet."""
        self.last_election = 0.0

    def version(self, launch: Launch, restores: int, step: int) -> Version:
        return self.versions.setdefault(
            (launch, restores, step), Version(launch, restores, step, len(self.versions) + 1)
        )

    def note_rewind(self, launch: Launch, number: int, step: int, now: float) -> Rewind:
        """Record that a rank asks for a rewind, unless another rank has asked for the same one."""
        for rewind in self.rewinds:
            if (rewind.launch, rewind.number) == (launch, number) and step in (rewind.step, SOUND):
                return rewind
        self.rewinds.append(Rewind(launch.run, step, launch, now, number=number))
        return self.rewinds[-1]

    def identify(self, restored: NDArray[np.int64], blank: NDArray[np.int64]) -> list[Version | None]:
        """The versions that the items come from. `blank` is the same box of version 0. None stands for garbage."""
        known = {each.number << _POSITION_BITS: each for each in self.versions.values()}
        return [known.get(mark) for mark in np.unique(restored - blank).tolist()]

    def committed(self, run: str | None = None) -> list[Version]:
        versions = (each for each in self.versions.values() if run in (None, each.launch.run))
        return [each for each in versions if each.confirmed < math.inf]

    def check(self) -> Iterator[tuple[str, str]]:
        """Yield the name and the details of each violation."""
        returned = [each for each in self.restores if each.ended < math.inf]
        by_call = defaultdict(list)
        for restore in self.restores:
            by_call[restore.launch, restore.number].append(restore)
        for (launch, number), calls in by_call.items():
            if len(got := dict.fromkeys(call.version for call in calls if call.ended < math.inf)) > 1:
                yield "one step", f"the ranks of {launch} got {' and '.join(map(str, got))} from restore {number}"

        # A version is known to be committed once a rank has heard so, or a restore has read it.
        known = {version: version.confirmed for version in self.committed()}
        for restore in returned:
            if restore.version and not (restore.is_held and any(call.is_snapshot for call in restore.version.calls)):
                known[restore.version] = min(restore.ended, known.get(restore.version, math.inf))
        for version, since in [*known.items(), *((each.version, each.ended) for each in returned if each.version)]:
            if version.earliest_commit > since:
                yield "final outcome", f"{version} is visible, though a rank left it out or heard that it was not saved"

        for run, step, time in self.listings:
            versions = (each for each in self.versions.values() if (each.launch.run, each.step) == (run, step))
            if all(each.earliest_commit > time for each in versions):
                yield "final outcome", f"step {step} of {run} is listed, though no save of it can have committed"
        for version in self.versions.values():
            # A rank may learn of a skip from the store, but some rank must have made it, at once.
            skipped = [call for call in version.calls if call.status == "skipped" and not call.is_snapshot]
            if skipped and not any(call.heard == call.began for call in skipped):
                yield "never queued", f"{version} was skipped, though no rank had a save in flight"

        for launch in (each for each in self.launches if each.fenced < math.inf):
            saves = ((each.launch, call.began) for each in self.versions.values() for call in each.calls)
            causes = [began for other, began in saves if other is not launch and other.may_be_newer_than(launch)]
            causes += [each.began for each in self.rewinds if each.run == launch.run and each.launch is not launch]
            if not any(began < launch.fenced for began in causes):
                yield "bystander", f"{launch} is fenced, though no newer launch has saved and nobody has rewound"

        for run in dict.fromkeys(launch.run for launch in self.launches):
            writes = [
                *(_Write(each, each.step, each.earliest_commit, since) for each, since in known.items()),
                *(_Write(each, each.step, each.began, each.ended) for each in self.rewinds if each.run == run),
            ]
            writes = [each for each in writes if isinstance(each.what, Rewind) or each.what.launch.run == run]
            yield from _check_fencing(writes)
            for restore in (each for each in returned if each.launch.run == run):
                asked = min(call.began for call in by_call[restore.launch, restore.number])
                yield from _check_freshness(restore, asked, writes)


def _check_fencing(writes: list[_Write]) -> Iterator[tuple[str, str]]:
    for save in writes:
        if isinstance(save.what, Version):
            for other in writes:
                newer = other.what.launch
                began = newer.job.started if newer else other.earliest
                if save.what.launch.job.admitted < began and other.latest < save.earliest:
                    yield "fence", f"{save.what} has committed after {other.what} had taken the run over"


def _check_freshness(restore: Restore, asked: float, writes: list[_Write]) -> Iterator[tuple[str, str]]:
    """A restore must not return what something else had certainly replaced before the first rank asked."""
    version, step = restore.version, restore.asked_step
    if step is not None:
        writes = [each for each in writes if each.step == step and isinstance(each.what, Version)]
    causes = [
        _last_possible(each)
        for each in writes
        if each.what is version or (isinstance(each.what, Rewind) and version and each.step == version.step)
        if each.earliest < restore.ended
    ]
    if restore.is_held and version:  # a snapshot is the newest from when it is whole, which is before any rank hears so
        causes += [restore.ended for call in version.calls if not call.is_snapshot]
        causes += [
            call.heard for call in version.calls if call.is_snapshot and call.status not in ("failed", "skipped")
        ]
    for later in (each for each in writes if each.step != SOUND):  # such a rewind has found the run empty
        if later.what is not version and later.latest < asked and all(cause < later.earliest for cause in causes):
            yield "stale restore", f"restore {restore.number} of {restore.launch} got {version}, not {later.what}"


def _last_possible(write: _Write) -> float:
    """A step that was saved twice from the same state may have committed both times."""
    if isinstance(write.what, Version) and len(calls := write.what.calls) > write.what.launch.world_size:
        return max(math.inf if call.is_snapshot else call.heard for call in calls)
    return write.latest
