"""Judges a history. Pure, and it knows nothing of how the store works.

A save whose outcome nobody heard may have committed at any time, or never. Only what no such choice can
explain is a violation.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

from history import record
from history.record import PIN_SECONDS, STALL_LIMIT, WARM, Entry, Launch

CATALOG_FAULTS = ("empty catalog", "old catalog")
_OVERRAN = "On rank {}, the local copy failed: overran"
_SCHEDULING_SECONDS = 0.5


class Violation(NamedTuple):
    promise: str
    detail: str


@dataclass
class Save:
    launch: Launch
    step: int
    calls: dict[int, record.Saving] = field(default_factory=dict)
    statuses: set[str] = field(default_factory=set)
    known: float = inf
    """When a client first knew it to be committed, by being told so or by restoring it."""

    @property
    def possible(self) -> float:
        """The earliest that it can have committed."""
        if len(self.calls) < len(self.launch.hosts) or self.statuses - {"committed"}:
            return inf
        return inf if self.had("dies") else max(call.at for call in self.calls.values())

    def had(self, copying: record.Copying) -> bool:
        return any(call.copying == copying for call in self.calls.values())

    def __str__(self) -> str:
        return f"step {self.step} of launch {self.launch.number}"


@dataclass
class Restore:
    """The n-th restore of a launch, on all its ranks."""

    launch: Launch
    number: int
    began: float
    answers: list[record.Restored] = field(default_factory=list)

    def __str__(self) -> str:
        return f"restore {self.number} of launch {self.launch.number}"


def check(history: Sequence[Entry]) -> list[Violation]:
    return list(_Judge(history).violations())


def idleness(history: Sequence[Entry]) -> list[Violation]:
    """Doing nothing violates nothing, so too little is a violation of its own."""
    counts = figures(history)
    least = dict.fromkeys(["saves committed", "restores"], max(10, counts["faults"] // 2))
    least |= dict.fromkeys(["saves committed during a fault", "restores during a fault"], counts["faults"] // 10)
    least |= {"kB from peers": 1000, "kB from peers during a fault": 100 * counts["faults"]}
    least |= {"warm: saves committed, overlapped": max(3, counts["faults"] // 10)}
    least |= {"warm: copies that overran": counts["faults"] // 50}
    least |= {"warm: kB from memory": 1000, "warm: kB from memory during a fault": 100 * counts["faults"]}
    if counts["calm-warm: launches"]:  # it must not make up for the other
        least |= {"swift-warm: saves committed, overlapped": least["warm: saves committed, overlapped"]}
        least |= {"swift-warm: copies that overran": least["warm: copies that overran"]}
        least |= {"swift-warm: kB from memory": least["warm: kB from memory"]}
        least |= {"swift-warm: kB from memory during a fault": least["warm: kB from memory during a fault"]}
    lacks = [f"only {counts[name]} {name}" for name in least if counts[name] < least[name]]
    if counts["kB from memory"]:
        lacks.append("a cold run was served from memory, and so says too little about the nodes")
    return [Violation("works", each) for each in lacks]


def figures(history: Sequence[Entry]) -> Counter[str]:
    """The warm runs are counted apart, so that they cannot make up for what the others fail to do."""
    counts: Counter[str] = Counter()
    decided, overlapped, restored, in_force = set(), set(), Counter[tuple[int, int]](), 0
    launches = {each.number: each for each in history if isinstance(each, Launch)}
    being_written: set[str] = set()

    def add(name: str, amount: int = 1) -> None:
        counts[name] += amount
        counts[f"{name} during a fault"] += amount if in_force else 0

    for event in history:
        is_warm = isinstance(event, record.OfRank) and launches[event.launch].is_warm
        sort = "warm: " if is_warm or (isinstance(event, record.Passed) and event.host.endswith(WARM)) else ""
        if is_warm and isinstance(event, record.Decided) and _OVERRAN.format(event.rank) in event.reason:
            counts.update(f"{whose}: copies that overran" for whose in ("warm", launches[event.launch].run))
        match event:
            case record.Fault():
                in_force += 1
                counts.update(["faults", f"faults: {event.kind}", f"faults against: {event.target.split('-')[0]}"])
            case record.Lifted():
                in_force -= 1
            case Launch():
                counts.update(["launches", f"{event.run}: launches"])
            case record.Saving() if is_warm:
                counts.update(
                    f"{whose}: calls to save: {event.copying}" for whose in ("warm", launches[event.launch].run)
                )
                being_written.add(launches[event.launch].run)
                if event.copying != "plain":
                    overlapped.add((event.launch, event.step))
            case record.Left() if is_warm and launches[event.launch].saves:
                being_written.discard(launches[event.launch].run)
            case record.Rotted():
                counts["warm: arenas with flipped bits"] += 1
            case record.Decided() if (event.launch, event.step) not in decided:
                decided.add((event.launch, event.step))
                add(f"{sort}saves {event.status}")
                for whose in (sort, f"{launches[event.launch].run}: "):
                    counts[f"{whose}saves {event.status}, overlapped"] += (event.launch, event.step) in overlapped
            case record.Restored() if event.stamps:
                restored[event.launch, event.number] += 1
                add(f"{sort}restores", restored[event.launch, event.number] == len(launches[event.launch].hosts))
            case record.Recalled():
                add(f"{sort}kB from memory", event.size // 1000)
                add(f"{event.run}: kB from memory", event.size // 1000)
                counts[f"{sort}kB from memory after the writers left"] += 0 if being_written else event.size // 1000
            case record.Passed():
                add(f"{sort}kB from peers", event.size // 1000)
            case record.Raised():
                counts[f"ranks that raised: {event.error}"] += 1
    return +counts


class _Judge:
    def __init__(self, history: Sequence[Entry]) -> None:
        self.history = history
        self.launches = {each.number: each for each in history if isinstance(each, Launch)}
        self.joined: dict[int, float] = {}
        self.saves: dict[int, Save] = {}
        self.restores: dict[tuple[int, int], Restore] = {}
        self.catalog_lost = inf
        for event in history:
            self._take(event)
        self.saves_of: dict[str, list[Save]] = defaultdict(list)
        for save in self.saves.values():
            self.saves_of[save.launch.run].append(save)

    def _take(self, event: Entry) -> None:
        match event:
            case record.Fault() if event.kind in CATALOG_FAULTS:
                self.catalog_lost = min(self.catalog_lost, event.at)
            case record.Joined():
                self.joined.setdefault(event.launch, event.at)
            case record.Saving():
                launch = self.launches[event.launch]
                self.saves.setdefault(launch.stamp(event.step), Save(launch, event.step)).calls[event.rank] = event
            case record.Decided():
                save = self.saves[self.launches[event.launch].stamp(event.step)]
                save.statuses.add(event.status)
                if event.status == "committed":
                    save.known = min(save.known, event.at)
            case record.Restoring():
                restore = Restore(self.launches[event.launch], event.number, event.at)
                self.restores.setdefault((event.launch, event.number), restore)
            case record.Restored():
                self.restores[event.launch, event.number].answers.append(event)
                for stamp in self.saves.keys() & event.stamps:
                    self.saves[stamp].known = min(self.saves[stamp].known, event.at)

    def violations(self) -> Iterator[Violation]:
        for save in self.saves.values():
            yield from self._of_save(save)
        for restore in self.restores.values():
            yield from self._of_restore(restore)
        for event in self.history:
            match event:
                case record.Returned():
                    yield from self._of_return(event)
                case record.Staged():
                    yield from self._of_staging(event)
                case record.Raised():
                    yield from self._of_error(event)
                case record.Stuck():
                    yield Violation("heals", event.what)

    def _of_save(self, save: Save) -> Iterator[Violation]:
        if "committed" in save.statuses and save.possible > save.known:
            yield Violation("final", f"{save} was {sorted(save.statuses)}, and ranks {sorted(save.calls)} saved it")
        if "skipped" in save.statuses and not any(call.busy for call in save.calls.values()):
            yield Violation("skip", f"{save} was skipped with no save in flight")
        if save.known < inf:
            if save.had("overruns"):
                yield Violation("stall", f"{save} committed, though a copy went on past the limit")
            for number, joined in self.joined.items():
                if joined < save.possible < inf and self._replaces(self.launches[number], save.launch):
                    yield Violation("fence", f"{save} committed, though it began after launch {number} had joined")
                    break

    def _of_return(self, event: record.Returned) -> Iterator[Violation]:
        call = f"step {event.step} of launch {event.launch}, rank {event.rank},"
        # An overlapped call must not wait for its copy, which shows when that is held up for the whole limit.
        if event.seconds > (STALL_LIMIT if self._copying(event) == "plain" else STALL_LIMIT / 2) + _SCHEDULING_SECONDS:
            yield Violation("stall", f"{call} blocked for {event.seconds:.1f} s")
        if event.busy and event.status != "skipped":
            yield Violation("skip", f"{call} was not skipped, with a save in flight")

    def _of_staging(self, event: record.Staged) -> Iterator[Violation]:
        copy = f"the copy of step {event.step} of launch {event.launch}, rank {event.rank},"
        if event.seconds > STALL_LIMIT + _SCHEDULING_SECONDS:
            yield Violation("stall", f"{copy} was waited for until {event.seconds:.1f} s")
        if event.status is None and self._copying(event) == "overruns":
            yield Violation("stall", f"{copy} was not given up at the limit")

    def _copying(self, event: record.Returned | record.Staged) -> record.Copying:
        return self.saves[self.launches[event.launch].stamp(event.step)].calls[event.rank].copying

    def _of_restore(self, restore: Restore) -> Iterator[Violation]:
        firsts = {(each.step, *each.stamps): each for each in reversed(restore.answers)}
        if len(firsts) > 1:
            yield Violation("one step", f"the ranks of {restore} got different steps and stamps: {list(firsts)}")
        asked = restore.launch.restores[restore.number]
        candidates = [each for each in self.saves_of[restore.launch.run] if asked in (None, each.step)]
        earlier = [each for each in candidates if each.known < restore.began]
        for answer in firsts.values():
            if answer.step is None:
                for save in reversed(earlier):
                    if asked is None or not self._may_be_retired(save, answer.at):
                        yield Violation("kept", f"{restore} found nothing, though {save} was committed")
                        break
                continue
            got = self.saves.get(answer.stamps[0]) if len(answer.stamps) == 1 else None
            if got is None or got.step != answer.step or not any(got is each for each in candidates):
                yield Violation("bytes", f"{restore} asked for {asked}, got step {answer.step} as {answer.stamps}")
            elif got.possible > answer.at:
                yield Violation("final", f"{restore} got {got}, which was partial or {sorted(got.statuses)}")
            elif newer := next((each for each in reversed(earlier) if self._precedes(got, each)), None):
                yield Violation("latest", f"{restore} got {got}, though {newer} was committed since")

    def _of_error(self, event: record.Raised) -> Iterator[Violation]:
        promise = "errors"
        match event.error:
            case "UnavailableError":
                return
            case "LaunchError" if event.restore is None:  # ranks are missing, or a newer launch was quicker
                return
            case "CatalogLostError" if self.catalog_lost < event.at:
                return
            case "PinExpiredError" if event.restore is not None:
                if event.at - self.restores[event.launch, event.restore].began > PIN_SECONDS:
                    return
                promise = "pin"
            case "DataLossError":
                promise = "survives"
        yield Violation(promise, f"rank {event.rank} of launch {event.launch} raised {event.error}: {event.text}")

    def _replaces(self, new: Launch, old: Launch) -> bool:
        return new.run == old.run and bool(new.saves) and self.joined.get(old.number, inf) < new.at

    def _precedes(self, first: Save, second: Save) -> bool:
        """Whether, if both committed, it can only have been in this order."""
        if first.launch is second.launch:
            return first.step < second.step
        return first.known < second.possible or self._replaces(second.launch, first.launch)

    def _may_be_retired(self, save: Save, at: float) -> bool:
        others = (each for each in self.saves_of[save.launch.run] if each.step != save.step)
        later_steps = {each.step for each in others if each.possible < at and not self._precedes(each, save)}
        return len(later_steps) >= save.launch.keep_last
