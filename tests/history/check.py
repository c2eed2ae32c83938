"""Judges a history. Pure, and it knows nothing of how the store works.

A save whose outcome nobody heard may have committed at any time, or never. Only what no such choice can
explain is a violation. The rules about programs' and operators' mistakes are in `check_slips.py`,
and those that only snapshots have are in `check_snapshots.py`.
"""

import re
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import takewhile
from math import inf, sqrt

from history import check_describe, check_slips, check_snapshots, check_sound, record
from history.excuses import CATALOG_FAULTS, Excuses
from history.model import FENCED, REFUSALS, Change, Model, Restore, Save, Violation
from history.record import DRILL, PIN_SECONDS, SLIPS, SNAP, STALL_LIMIT, WARM, Entry, Launch

__all__ = [
    "CATALOG_FAULTS",
    "Violation",
    "check",
    "check_and_count_excuses",
    "figures",
    "idleness",
    "narrow_rates",
    "unmet_cases",
]

_ARENAS = 3
_OVERRAN = "On rank {}, the local copy failed: overran"
_SCHEDULING_SECONDS = 0.5
_TOTALS = {"saves committed", "restores", "slips: saves committed", "slips: restores"}
_RESTORE_KB = 1500
"""Bytes come a restore at a time, in lumps of about this size."""
_RATES = re.compile(r"(\S+: )?(saves committed(, overlapped)?|restores|kB from \w+)( during a fault)?")


def check(history: Sequence[Entry]) -> list[Violation]:
    return check_and_count_excuses(history)[0]


def check_and_count_excuses(history: Sequence[Entry]) -> tuple[list[Violation], Excuses]:
    judge = _Judge(history)
    others = (
        each
        for rules in (check_slips, check_snapshots, check_describe, check_sound)
        for each in rules.violations(judge)
    )
    return [*judge.violations(), *others], judge.excuses


def idleness(history: Sequence[Entry]) -> list[Violation]:
    """Doing nothing violates nothing, so too little is a violation of its own."""
    counts = figures(history)
    lacks = [f"only {counts[name]} {name}" for name, least in _floors(counts).items() if counts[name] < least]
    if counts["kB from memory"]:
        lacks.append("a cold run was served from memory, and so says too little about the nodes")
    return [Violation("works", each) for each in lacks]


def unmet_cases(counts: Counter[str], stores: int) -> list[str]:
    """Return the floors that a store should go on for: its own, and its share of those that all stores meet together.

    The floors on commits, restores and bytes are left out. They catch a slow store, so no launch may aim at them.
    """
    least = {name: count for name, count in _floors(counts).items() if not _RATES.fullmatch(name)}
    together = check_snapshots.floors(Counter({name: count * stores for name, count in counts.items()}))
    least |= {name: max(least.get(name, 0), -(-count // stores)) for name, count in together.items()}
    return [name for name, count in least.items() if counts[name] < count]


def narrow_rates(counts: Counter[str], deviations: float) -> list[str]:
    """Return the floors on commits, restores and bytes that are not exceeded by that many standard deviations.

    The totals are left out. They are large enough to be judged once, and still grow after the last fault.
    """
    rates = {name: least for name, least in _floors(counts).items() if _RATES.fullmatch(name) and name not in _TOTALS}
    margins = {name: deviations * sqrt(least * (_RESTORE_KB if "kB" in name else 1)) for name, least in rates.items()}
    return [name for name, least in rates.items() if counts[name] < least + margins[name]]


def _floors(counts: Counter[str]) -> dict[str, int]:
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
    if counts["faults against: domain"]:
        least |= {"domains that lost all their disks": counts["faults"] // 150}
    return least | check_slips.floors(counts) | check_snapshots.floors(counts) | check_describe.floors(counts)


def figures(history: Sequence[Entry]) -> Counter[str]:
    """The warm runs, slips, drills and snapshots are counted apart, so that they cannot make up for the others."""
    model = Model(history)
    counts = check_slips.figures(model) + check_snapshots.figures(model) + check_describe.figures(model)
    counts += check_sound.figures(model)
    decided, overlapped, restored, in_force = set(), set(), Counter[tuple[int, int]](), 0
    launches = {each.number: each for each in history if isinstance(each, Launch)}
    being_written: set[str] = set()

    def add(name: str, amount: int = 1) -> None:
        counts[name] += amount
        counts[f"{name} during a fault"] += amount if in_force else 0

    for event in history:
        is_warm = isinstance(event, record.OfRank) and launches[event.launch].is_warm
        sort = "warm: " if is_warm or (isinstance(event, record.Passed) and event.host.endswith(WARM)) else ""
        if isinstance(event, record.OfRank) and launches[event.launch].run.endswith(SLIPS):
            sort = "drills: " if launches[event.launch].run.endswith(DRILL) else "slips: "
        if isinstance(event, record.OfRank) and launches[event.launch].run.endswith(SNAP):
            sort = "snapshots: "
        if is_warm and isinstance(event, record.Decided) and _OVERRAN.format(event.rank) in event.reason:
            counts.update(f"{whose}: copies that overran" for whose in ("warm", launches[event.launch].run))
        match event:
            case record.Fault():
                in_force += 1
                counts.update(["faults", f"faults: {event.kind}", f"faults against: {event.target.split('-')[0]}"])
                is_lost = event.kind in ("empty disk", "old disk") and event.target.startswith("domain")
                counts["domains that lost all their disks"] += is_lost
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
            case record.Decided() if (event.launch, event.step, event.rollbacks) not in decided:
                decided.add((event.launch, event.step, event.rollbacks))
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
            case record.Raised() | record.Refused():
                counts[f"ranks that raised: {event.error}"] += 1
    return +counts


WAITS_FOR_ALL_RANKS = "so this one waits for all ranks"
_TELLING_SECONDS = 1.0
"""How long an agent may take to tell the leader that a rank has begun a restore."""


class _Judge(Model):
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
        if "skipped" in save.statuses and not save.is_snapshot and not self._may_be_skipped(save):
            yield Violation("skip", f"{save} was skipped with no save in flight")
        if save.known < inf and save.had("overruns"):
            yield Violation("stall", f"{save} committed, though a copy went on past the limit")
        if save.known < inf and (began := save.possible) < inf:
            for change in self.changes_of(save.launch.run):
                took_over = min(change.known, change.whole) if isinstance(change, Save) else change.known
                if took_over < began and self.fences(change, save.launch):
                    yield Violation("fence", f"{save} committed, though it began after {change} was confirmed")
                    break

    def _may_be_skipped(self, save: Save) -> bool:
        """One snapshot with no outcome fills the arenas if the leader keeps a replaced one, as for an upload."""
        calls = save.calls.values()
        if any(call.busy or call.may_lack_an_arena for call in calls):
            return True
        if self.lacked_one_of_few_arenas(save):
            return self.excuses.allow("skip while a host's few arenas are busy", True)
        is_crowded = any(call.is_behind_others and self._count_snapshots_before(call) >= _ARENAS for call in calls)
        return is_crowded and save.failed_for("arenas were still in use")

    def _count_snapshots_before(self, call: record.Saving) -> int:
        """Those of the rank that may have an arena. One that it has heard to be skipped or failed has none."""
        snapshots = set[Save]()
        for event in takewhile(lambda each: each is not call, self.history):
            match event:
                case record.Saving(launch=call.launch, rank=call.rank, is_snapshot=True):
                    snapshots.add(self.save_of(event))
                case record.Decided(launch=call.launch, rank=call.rank, status="skipped" | "failed"):
                    snapshots.discard(self.save_of(event))
        return len(snapshots)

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
        return self.save_of(event).calls[event.rank].copying

    def _of_restore(self, restore: Restore) -> Iterator[Violation]:
        firsts = {(each.step, *each.stamps): each for each in reversed(restore.answers)}
        launch, asked = restore.launch, restore.launch.restores[restore.number]
        # Ranks that have joined on full storage share no pin, so one that comes after the step has gone raises.
        is_one_too_late = len(firsts) == 2 and (None,) in firsts and asked is not None and launch.is_read_only
        if len(firsts) > 1 and not (is_one_too_late and self.excuses.full_storage(launch.at, restore.began)):
            yield Violation("one step", f"the ranks of {restore} got different steps and stamps: {list(firsts)}")
        candidates = [each for each in self.saves_of[restore.launch.run] if asked in (None, each.step)]
        earlier = [each for each in candidates if each.known < restore.began]
        for answer in firsts.values():
            if answer.step is None:
                for save in () if restore.is_sound else reversed(earlier):
                    if asked is None or not self.may_be_retired(save, answer.at):
                        yield Violation("kept", f"{restore} found nothing, though {save} was committed")
                        break
                continue
            got = self.saves.get(answer.stamps[0]) if len(answer.stamps) == 1 else None
            if got is None or got.step != answer.step or not any(got is each for each in candidates):
                yield Violation("bytes", f"{restore} asked for {asked}, got step {answer.step} as {answer.stamps}")
            elif got.possible > answer.at:
                yield Violation("final", f"{restore} got {got}, which was partial or {sorted(got.statuses)}")
            elif newer := self._supplanter(got, restore, answer.at):
                promise = "latest" if isinstance(newer, Save) else "rewind"
                yield Violation(promise, f"{restore} got {got}, though {newer} was confirmed since")

    def _of_error(self, event: record.Raised) -> Iterator[Violation]:
        promise, launch = "errors", self.launches[event.launch]
        began = launch.at if event.restore is None else self.restores[event.launch, event.restore].began
        match event.error:
            case "UnavailableError" if self.excuses.outage(began, event.at, launch, is_patient=True, text=event.text):
                return
            case "UnavailableError" if WAITS_FOR_ALL_RANKS in event.text and self._is_early_retry(event):
                return
            case "LaunchError" if (event.launch, event.rank) not in self.members:
                if FENCED in event.text and check_slips.may_be_fenced(self, launch, event.at):
                    return  # a newer launch was quicker
                if FENCED not in event.text and self.excuses.outage(began, event.at, launch, is_patient=True):
                    return  # ranks are missing
            case error if error in (*REFUSALS, "LaunchError") and self.is_of_rewind(event):
                return  # `check_slips` asks whether it had cause
            case "TimeoutError" if "cannot be known" in event.text and check_snapshots.may_be_in_doubt(self, event):
                return
            case "StorageError" if self.excuses.full_storage(began, event.at):
                return
            case "InvalidInputError" if "read-only or full" in event.text and launch.is_read_only:
                if self.excuses.full_storage(launch.at, event.at):
                    return
            case "CatalogLostError" if self.excuses.lost_catalog(began, event.at):
                return
            case "InternalError" if self.excuses.shortage(event.text, began, event.at):
                return
            case "PinExpiredError" if event.restore is not None:
                if self.excuses.allow("restore outlasted its pin", event.at - began > PIN_SECONDS):
                    return
                promise = "pin"
            case "RefusedError" | "FallBackError" if event.restore is not None:
                if check_snapshots.may_raise_on_all_ranks(self, self.restores[event.launch, event.restore], event):
                    return
            case "DataLossError":
                promise = "survives"
        yield Violation(promise, f"rank {event.rank} of launch {event.launch} raised {event.error}: {event.text}")

    def _is_early_retry(self, event: record.Raised) -> bool:
        """Whether the restore before had raised on some rank, and some rank had yet to begin this one."""
        launch, number = self.launches[event.launch], event.restore or 0
        events = [each for each in self.history if isinstance(each, record.OfRank) and each.launch == event.launch]

        def is_error_before(each: record.OfRank) -> bool:
            if isinstance(each, record.Restored):  # a named step that is missing
                return each.number == number - 1 and each.step is None and launch.restores[each.number] is not None
            return isinstance(each, record.Raised) and each.restore == number - 1

        begun = (each for each in events if isinstance(each, record.Restoring) and each.number == number)
        on_time = {each.rank for each in begun if each.at < event.at - _TELLING_SECONDS}
        has_raised = any(is_error_before(each) for each in events if each.at < event.at)
        return self.excuses.allow("retry ahead of a rank", has_raised and len(on_time) < len(launch.hosts))

    def _supplanter(self, got: Save, restore: Restore, at: float) -> Change | None:
        """Return a change that the restore should have seen instead of the save that it got, if there is one."""
        run = restore.launch.run
        earlier = [each for each in reversed(self.changes_of(run)) if each.known < restore.began]
        again = (each for each in earlier if isinstance(each, Save) and each.step == got.step)
        replacing = (each for each in again if not (restore.is_sound and _may_have_made_way_for(each)))
        replacement = next((each for each in replacing if self.precedes(got, each)), None)
        if replacement or restore.is_sound or restore.launch.restores[restore.number] is not None:
            return replacement
        rewinds = (each for each in self.rewinds_of[run] if each.step == got.step and each.possible < at)
        causes: list[Change] = [got, *(each for each in rewinds if not self.precedes(each, got))]
        newer = [next((each for each in earlier if self.precedes(cause, each)), None) for cause in causes]
        return newer[-1] if all(newer) else None


def _may_have_made_way_for(save: Save) -> bool:
    """The run's last sound step makes way for a commit with NaNs that cannot be refused. Only "sound" still gets it."""
    return save.has_nan and (save.is_snapshot or save.launch.overwrite)
