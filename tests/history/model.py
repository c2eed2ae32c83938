"""Sorts a history into saves, rewinds and restores, and says what the record proves about their order. Pure.

A save or a rewind whose outcome nobody heard may have taken effect at any time, or never.
"""

import re
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

from history import record
from history.excuses import CATALOG_FAULTS, Excuses
from history.record import Entry, Launch

REFUSALS = ("InvalidInputError", "RefusedError")
"""The errors with which the store may turn down what a program asks."""

# An outcome gives its cause only in words. Floors count each of these, so that no rewording can blind a rule.
FENCED, NEEDS_OVERWRITE, COPIES_DIFFER = "fenced", "overwrite=True", "differs between"

EXIT_UNANSWERED, EXIT_NOT_FOUND, EXIT_REFUSED, EXIT_CATALOG_LOST = 3, 5, 6, 8
"""As docs/commands.md lists them."""
_FEW_ARENAS = re.compile(
    r"On rank (\d+), (?:the one arena that fits was still in use, for step (\d+)"
    r"|all 2 arenas were still in use, for steps (\d+), (\d+))"
)
_WRITE_SECONDS = 10.0


class Violation(NamedTuple):
    promise: str
    detail: str


@dataclass(eq=False)
class Save:
    launch: Launch
    step: int
    rollbacks: int = 0
    calls: dict[int, record.Saving] = field(default_factory=dict)
    statuses: set[str] = field(default_factory=set)
    reasons: set[str] = field(default_factory=set)
    has_raised: bool = False
    skipped_on: set[int] = field(default_factory=set)
    """The ranks that have skipped it themselves, and so have copied nothing."""
    answered: float = 0
    """When a rank last raised for it or heard its outcome."""
    known: float = inf
    """When a client first knew it to be committed, by being told so or by restoring it."""
    whole: float = inf
    """When a rank first heard that this snapshot is held or staged."""
    promised: float = inf
    """When a rank first heard that it is held, or staged in a launch that has no mirror."""

    @property
    def is_snapshot(self) -> bool:
        return any(call.is_snapshot for call in self.calls.values())

    @property
    def has_nan(self) -> bool:
        return self.step in self.launch.nan_steps

    @property
    def over(self) -> float:
        """The latest that it can have committed."""
        return self.known

    @property
    def began(self) -> float:
        return min(call.at for call in self.calls.values())

    @property
    def possible(self) -> float:
        """The earliest that it can have committed."""
        if self.lacks_a_rank or self.has_raised or self.statuses - {"committed", *record.WHOLE}:
            return inf
        return inf if self.had("dies") else max(call.at for call in self.calls.values())

    @property
    def lacks_a_rank(self) -> bool:
        return len(self.calls) < len(self.launch.hosts)

    @property
    def differs(self) -> bool:
        return any(call.differs for call in self.calls.values())

    @property
    def order(self) -> tuple[int, int]:
        return self.rollbacks, self.step

    def had(self, copying: record.Copying) -> bool:
        return any(call.copying == copying for call in self.calls.values())

    @property
    def has_copied(self) -> bool:
        return bool(self.calls.keys() - self.skipped_on)

    def failed_for(self, words: str) -> bool:
        return any(words in reason for reason in self.reasons)

    def __str__(self) -> str:
        when = f" after rollback {self.rollbacks}" if self.rollbacks else ""
        return f"step {self.step} of launch {self.launch.number}{when}"


@dataclass(eq=False)
class Rewind:
    run: str
    launch: Launch | None
    """None for an operator's."""
    step: int
    overwrite: bool
    began: float
    order: tuple[int, int] = (0, -1)
    is_refused: bool = False
    known: float = inf
    ended: record.Rewound | None = None
    """How the operator's command did."""

    @property
    def over(self) -> float:
        """The latest that it can have taken effect.

        A command asks again when a reply is lost, so one that ends with a refusal may have succeeded at first.
        """
        return self.ended.at if self.ended and self.ended.exit_code != EXIT_UNANSWERED else self.known

    @property
    def possible(self) -> float:
        return inf if self.is_refused else self.began

    def __str__(self) -> str:
        who = f"launch {self.launch.number}" if self.launch else f"an operator at {self.began:.1f}"
        return f"the rewind to step {self.step} by {who}"


Change = Save | Rewind
"""What makes a step the latest, and fences older launches."""


@dataclass
class Restore:
    """The n-th restore of a launch, on all its ranks."""

    launch: Launch
    number: int
    began: float
    describes: bool
    answers: list[record.Restored] = field(default_factory=list)
    described: float = inf
    """When `describe` first told a rank which step this restore would read."""

    @property
    def is_held(self) -> bool:
        """Whether it has asked for "held", so that what it gets need not be committed."""
        return self.number in self.launch.held

    @property
    def is_sound(self) -> bool:
        return self.number in self.launch.sound

    def __str__(self) -> str:
        return f"restore {self.number} of launch {self.launch.number}"


class Model:
    def __init__(self, history: Sequence[Entry]) -> None:
        self.history = history
        self.excuses = Excuses(history)
        self.launches = {each.number: each for each in history if isinstance(each, Launch)}
        self.joined: dict[int, float] = {}
        self.members: set[tuple[int, int]] = set()
        self.saves: dict[int, Save] = {}
        self.restores: dict[tuple[int, int], Restore] = {}
        self.rewind_by: dict[int, Rewind] = {}
        self.saves_of: dict[str, list[Save]] = defaultdict(list)
        self.rewinds_of: dict[str, list[Rewind]] = defaultdict(list)
        self.catalog_losses: list[float] = []
        self._operators: list[Rewind] = []
        for event in history:
            self._take(event)
        for save in self.saves.values():
            self.saves_of[save.launch.run].append(save)

    def _take(self, event: Entry) -> None:
        match event:
            case record.Fault() if event.kind in CATALOG_FAULTS:
                self.catalog_losses.append(event.at)
            case record.Joined():
                self.joined.setdefault(event.launch, event.at)
                self.members.add((event.launch, event.rank))
            case record.Saving():
                launch = self.launches[event.launch]
                save = Save(launch, event.step, event.rollbacks)
                self.saves.setdefault(launch.stamp(event.step, event.rollbacks), save).calls[event.rank] = event
            case record.Refused():
                self.save_of(event).has_raised = True
                self.save_of(event).answered = event.at
                self.save_of(event).reasons.add(event.text)
            case record.Decided():
                save = self.save_of(event)
                save.statuses.add(event.status)
                save.reasons.add(event.reason)
                if event.status == "skipped" and event.reason.startswith(f"On rank {event.rank}, "):
                    save.skipped_on.add(event.rank)
                save.answered = event.at
                if event.status == "committed":
                    save.known = min(save.known, event.at)
                if event.status in record.WHOLE:
                    save.whole = min(save.whole, event.at)
                if event.status == ("held" if save.launch.mirror else "staged"):
                    save.promised = min(save.promised, event.at)
            case record.Committed():
                launch = self.launches[event.launch]
                for stamp in self.saves.keys() & {launch.stamp(event.step, n) for n in range(len(launch.restores))}:
                    self.saves[stamp].known = min(self.saves[stamp].known, event.at)
            case record.Restoring() if (event.launch, event.number) not in self.restores:
                launch = self.launches[event.launch]
                self.restores[event.launch, event.number] = Restore(launch, event.number, event.at, event.describes)
                if event.number == launch.rewind and (step := launch.restores[event.number]) is not None:
                    order = event.number, -1
                    rewind = Rewind(launch.run, launch, step, launch.overwrite, event.at, order, launch.is_read_only)
                    self.rewind_by[launch.number] = rewind
                    self.rewinds_of[launch.run].append(rewind)
            case record.Described() if event.number is not None:
                restore = self.restores[event.launch, event.number]
                restore.described = min(restore.described, event.at)
            case record.Restored():
                (restore := self.restores[event.launch, event.number]).answers.append(event)
                for save in (self.saves[stamp] for stamp in self.saves.keys() & event.stamps):
                    if not (restore.is_held and save.is_snapshot):
                        save.known = min(save.known, event.at)
                if event.number == self.launches[event.launch].rewind:
                    rewind = self.rewind_by[event.launch]
                    rewind.is_refused |= event.step is None
                    rewind.known = min(rewind.known, inf if event.step is None else event.at)
            case record.Raised() if event.error in REFUSALS and self.is_of_rewind(event):
                self.rewind_by[event.launch].is_refused = True
            case record.Rewinding():
                self._operators.append(Rewind(event.run, None, event.step, event.overwrite, event.at))
                self.rewinds_of[event.run].append(self._operators[-1])
            case record.Rewound():
                self._operators[-1].ended = event
                self._operators[-1].known = inf if event.exit_code else event.at

    def save_of(self, event: record.Saving | record.Refused | record.Returned | record.Staged | record.Decided) -> Save:
        return self.saves[self.launches[event.launch].stamp(event.step, event.rollbacks)]

    def lacked_one_of_few_arenas(self, save: Save) -> bool:
        """Whether a rank has named a call for each arena, and the last of those may still have needed its own.

        After its outcome that takes a write to the disk or a commit, which only a fault makes slow.
        """
        earlier = [each for each in self.saves.values() if each.launch is save.launch and each.order < save.order]

        def may_be_busy(rank: int, steps: set[int]) -> bool:
            named = [each for each in earlier if each.step in steps and rank in each.calls.keys() - each.skipped_on]
            if {each.step for each in named} != steps:
                return False
            since = max(each.answered or inf for each in named)
            return save.began < since + _WRITE_SECONDS or self.excuses.may_be_slow(since, save.began)

        matches = filter(None, map(_FEW_ARENAS.search, save.reasons if save.launch.memory_budget else ()))
        return any(may_be_busy(int(each[1]), {*map(int, filter(None, each.groups()[1:]))}) for each in matches)

    def runs_with_a_commit(self) -> set[str]:
        return {save.launch.run for save in self.saves.values() if save.known < inf}

    def changes_of(self, run: str) -> list[Change]:
        return [*self.saves_of[run], *self.rewinds_of[run]]

    def is_of_rewind(self, event: record.Raised) -> bool:
        return event.restore is not None and event.restore == self.launches[event.launch].rewind

    def is_older(self, old: Launch, new: Launch) -> bool:
        """Whether that is certain. Launches that start together may be taken in either order."""
        return self.joined.get(old.number, inf) < new.at

    def fences(self, change: Change, old: Launch) -> bool:
        """Whether the change, once it has taken effect, must have fenced that launch of its run."""
        return self.joined.get(old.number, inf) < (change.launch.at if change.launch else change.began)

    def precedes(self, first: Change, second: Change) -> bool:
        """Whether, if both took effect, it can only have been in this order."""
        if first.launch and first.launch is second.launch:
            return first.order < second.order
        return first.over < second.possible or bool(first.launch and self.fences(second, first.launch))

    def _may_go_past(self, rewind: Rewind, save: Save) -> bool:
        """A lower step that was committed before the rewind's own step led up to it, and is not abandoned."""
        targets = (each for each in self.saves_of[rewind.run] if each.step == rewind.step and each.possible < inf)
        return save.step > rewind.step or any(not self.precedes(save, each) for each in targets)

    def may_be_retired(self, save: Save, at: float) -> bool:
        """A step goes only once the run has as many higher ones as it keeps, and as many that count as newer."""
        run, keep_last = save.launch.run, save.launch.keep_last
        others = [each for each in self.changes_of(run) if each.step != save.step and each.possible < at]
        if len({each.step for each in others if each.step > save.step}) < keep_last:
            return False
        later = [each for each in others if not self.precedes(each, save)]
        commits = [each for each in later if isinstance(each, Save)]
        rewinds = (each for each in later if isinstance(each, Rewind) and self._may_go_past(each, save))
        is_abandoned = any(not self.precedes(commit, rewind) for rewind in rewinds for commit in commits)
        return len({each.step for each in (others if is_abandoned else commits)}) >= keep_last
