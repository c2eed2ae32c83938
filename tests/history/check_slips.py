"""The rules that keep a program's or an operator's mistake from losing anything in silence. Pure.

They apply to every run. Most come in pairs: the store must refuse when it has cause, and only then.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from math import inf

from history import check_first_save, record
from history.model import (
    COPIES_DIFFER,
    EXIT_CATALOG_LOST,
    EXIT_NOT_FOUND,
    EXIT_REFUSED,
    EXIT_UNANSWERED,
    FENCED,
    NEEDS_OVERWRITE,
    REFUSALS,
    Model,
    Rewind,
    Save,
    Violation,
)
from history.record import SLIPS, Launch

_LAUNCHES_REMEMBERED = 64
"""The store fences a launch that it has forgotten, which takes this many newer ones."""

_REPORTING_SECONDS = 20.0
"""A rank whose join fails leaves the store before it tells the record, and may be paused between the two."""

_SEEN_IN_EVERY_RUN = [
    "commits after an evaluator had joined",
    "commits after another job was refused",
    "commits of a step that a rank had left out",
    "saves that failed for copies that differ",
    "saves that raised for an unread failure",
    "saves that raised for the fence",
    "saves that failed for the fence",
    "closes that raised",
    "answers of wait",
    "steps from last_commit",
    "fresh starts refused",
    "fresh starts that overwrote",
    "saves refused to a job that counts from zero",
    "saves refused to a job that resumes an old step",
    "rewinds by a launch",
    "rewinds by an operator",
    "second rewinds refused",
    "restores that only a rewind explains",
]


def violations(model: Model) -> Iterator[Violation]:
    for save in model.saves.values():
        yield from _of_save(model, save)
    for rewind in (each for rewinds in model.rewinds_of.values() for each in rewinds):
        if rewind.known < inf:
            yield from _of_rewind(model, rewind)
        elif rewind.ended:
            yield from _of_failed_command(model, rewind, rewind.ended)
    ranks: defaultdict[tuple[int, int], _Rank] = defaultdict(lambda: _Rank(model))
    for event in model.history:
        if isinstance(event, record.OfRank):
            for promise, detail in ranks[event.launch, event.rank].judge(event):
                yield Violation(promise, f"rank {event.rank} of launch {event.launch}: {detail}")


def _of_save(model: Model, save: Save) -> Iterator[Violation]:
    if save.known < inf and save.differs:
        yield Violation("copies", f"{save} committed, though its ranks' copies of a tensor differ")
    if save.failed_for(COPIES_DIFFER) and save.launch.program != "saves copies that differ":
        yield Violation("copies", f"{save} failed, though its copies were alike: {sorted(save.reasons)}")
    yield from check_first_save.violations(model, save)


def _of_rewind(model: Model, rewind: Rewind) -> Iterator[Violation]:
    if rewind.is_refused:
        yield Violation("rewind", f"{rewind} succeeded, though the launch is read-only or another rank was refused")
    changes = [each for each in model.changes_of(rewind.run) if each is not rewind]
    earlier = (each for each in changes if each.known < rewind.began)
    if fence := next((each for each in earlier if rewind.launch and model.fences(each, rewind.launch)), None):
        yield Violation("fence", f"{rewind} succeeded, though it began after {fence} was confirmed")
    if rewind.overwrite:
        return
    for first in (each for each in changes if isinstance(each, Rewind) and each.step == rewind.step):
        since = [each for each in changes if each is not first and each.possible < rewind.known]
        since = [each for each in since if not model.precedes(each, first) and not model.precedes(rewind, each)]
        # Nothing is promised once the run has been rewound elsewhere, or that step has been committed anew.
        if first.known == inf or any(isinstance(each, Rewind) or each.step == rewind.step for each in since):
            continue
        if any(each.known < inf and model.precedes(first, each) and model.precedes(each, rewind) for each in since):
            yield Violation("rewind", f"{rewind} discarded the commits since {first}, with no `overwrite`")


def _of_failed_command(model: Model, rewind: Rewind, end: record.Rewound) -> Iterator[Violation]:
    saves = model.saves_of[rewind.run]
    excuses = {EXIT_UNANSWERED: model.excuses.outage, EXIT_CATALOG_LOST: model.excuses.lost_catalog}
    if end.exit_code == EXIT_NOT_FOUND:
        confirmed = (each for each in saves if each.step == rewind.step and each.known < rewind.began)
        if save := next((each for each in confirmed if not model.may_be_retired(each, end.at)), None):
            yield Violation("kept", f"{rewind} found nothing, though {save} was committed")
    elif end.exit_code == EXIT_REFUSED:
        if not _may_be_refused(model, rewind, end.at, end.text):
            yield Violation("rewind", f"{rewind} was refused for no cause: {end.text}")
    elif not (end.exit_code in excuses and excuses[end.exit_code](rewind.began, end.at)):
        yield Violation("errors", f"{rewind} exited with {end.exit_code}: {end.text}")


def _may_be_refused(model: Model, rewind: Rewind, at: float, text: str) -> bool:
    """That takes an earlier rewind to the same step, and a commit since. A command may meet its own first try.

    If both are an operator's, a launch that has joined since is enough.
    """
    firsts = [each for each in model.rewinds_of[rewind.run] if each.step == rewind.step and each.possible < at]
    if "has started since" in text and not (rewind.launch or rewind.overwrite):
        since = min((each.began for each in firsts if each is not rewind and not each.launch), default=inf)
        joined = (each for each in model.history if isinstance(each, record.Joined) and each.at > since)
        launches = (model.launches[each.launch] for each in joined)
        return any(each.run == rewind.run and each.at < at and not each.is_read_only for each in launches)
    return not rewind.overwrite and any(
        save.possible < at and not model.precedes(save, first)
        for first in firsts
        if first is not rewind or rewind.launch is None
        for save in model.saves_of[rewind.run]
    )


def may_be_fenced(model: Model, launch: Launch, at: float) -> bool:
    """Joining and restoring are no cause, and neither is a save or a rewind that was refused."""
    for change in model.changes_of(launch.run):
        if change.launch is None:
            is_newer = launch.at < change.over
        else:
            is_newer = change.launch is not launch and not model.is_older(change.launch, launch)
        is_refused = change.failed_for(NEEDS_OVERWRITE) if isinstance(change, Save) else change.is_refused
        if is_newer and change.began < at and not is_refused:
            return True
    # A recovered catalog may lack a launch that joined before the store had shown itself to work again.
    for loss in (each for each in model.catalog_losses if each < at):
        lifts = (e.at for e in model.history if isinstance(e, record.Lifted) and e.target == "catalog" and e.at > loss)
        lifted = next(lifts, inf)
        if not any(lifted < save.began and save.known < launch.at for save in model.saves.values()):
            return model.excuses.allow("launch that a lost catalog forgot", True)
    newer = [each for each in model.launches.values() if each.run == launch.run and launch.at < each.at < at]
    return model.excuses.allow("launch too old to be remembered", len(newer) >= _LAUNCHES_REMEMBERED)


def _is_left_out(model: Model, save: Save, at: float) -> bool:
    """Whether by then a rank that it lacks had ended, gone on, or missed the deadline while its host was in touch."""
    launch, due = save.launch, save.began + record.SAVE_DEADLINE
    events = [each for each in model.history if isinstance(each, record.OfRank) and each.launch == launch.number]

    def goes_on(event: record.OfRank) -> bool:
        if isinstance(event, record.Restoring):
            return event.number > save.rollbacks
        return isinstance(event, record.Saving) and model.save_of(event).order > save.order

    def shows_life(event: record.OfRank) -> bool:
        if isinstance(event, record.Raised):
            return event.at > at + _REPORTING_SECONDS * (event.restore is None)
        return event.at > at and isinstance(event, record.Joined | record.Restored | record.Saving)

    for rank in set(range(len(launch.hosts))) - save.calls.keys():
        own, host = [each for each in events if each.rank == rank], launch.hosts[rank]
        ends = any(isinstance(each, record.Left | record.Gone) for each in own)
        is_lost = any(isinstance(each, record.HostLost) and each.host == host and each.at < at for each in events)
        has_ended = (ends or is_lost or model.excuses.may_be_killed(launch, host, at)) and not any(map(shows_life, own))
        is_late = due < at and not model.excuses.is_cut_off(host, save.began, at)
        if has_ended or is_late or any(each.at < at and goes_on(each) for each in own):
            return True
    return False


class _Rank:
    """Follows one rank's calls in order, and yields a promise and a detail for each answer that is wrong."""

    def __init__(self, model: Model) -> None:
        self._model = model
        self._calls: list[record.Saving] = []
        self._outcomes: list[record.Decided] = []
        self._knows_of_fence = self._knows_of_refusal = False
        self._must_have_raised: list[Save] = []
        """Two saves in a row that the program did not read, and that the next call found over and let pass."""

    def judge(self, event: record.OfRank) -> Iterator[tuple[str, str]]:
        match event:
            case record.Saving():
                before = self._model.save_of(self._calls[-1]) if self._calls else None
                self._calls.append(event)
                if before and before.lacks_a_rank and before.rollbacks < event.rollbacks and event.busy:
                    yield "rollback", f"{before} lacks a rank, and was still in flight after a restore"
            case record.Restored():
                self._knows_of_refusal = False
            case record.Returned():
                if self._knows_of_refusal:
                    yield "fresh", f"step {event.step} did not raise, though the store had refused the save before"
                if self._knows_of_fence:
                    yield "fence", f"step {event.step} did not raise, though an outcome had told of the fence"
                if [each.unread for each in self._calls[-2:]] == [True] * 2 and event.status not in (
                    "skipped",
                    "unread",
                ):
                    self._must_have_raised = [self._model.save_of(each) for each in self._calls[-3:-1]]
            case record.Refused():
                yield from self._of_refusal(event)
            case record.Decided():
                yield from self._of_outcome(event)
            case record.Raised() if self._model.is_of_rewind(event):
                yield from self._of_refused_rewind(event)
            case record.Waited():
                made = [(each.status, each.reason) for each in self._outcomes if each.status != "skipped"]
                if event.busy or (event.status, event.reason) != (made[-1] if made else (None, "")):
                    yield "told", f"`wait` gave {event.status} with {int(event.busy)} in flight, after {made[-1:]}"
            case record.LastCommit():
                steps = [each.step for each in self._outcomes if each.status == "committed"]
                if event.step != (steps[-1] if steps else None):
                    yield "told", f"`last_commit` gave {event.step} after commits of {steps}"
            case record.Closed() if event.not_saved != (event.unread and event.status != "committed"):
                how = "raised" if event.not_saved else "was silent"
                yield "told", f"`close` {how}, with the last save {event.status} and {'un' * event.unread}read"

    def _of_outcome(self, event: record.Decided) -> Iterator[tuple[str, str]]:
        self._outcomes.append(event)
        save = self._model.save_of(event)
        self._knows_of_refusal |= NEEDS_OVERWRITE in event.reason and not event.reason.startswith("On rank")
        if FENCED in event.reason:
            self._knows_of_fence = True
            yield from self._of_fence(event, event.reason)
        unlike = [self._model.save_of(each) for each in self._outcomes if COPIES_DIFFER in each.reason]
        if save in self._must_have_raised and all(each in unlike for each in self._must_have_raised):
            yield "told", f"{save} and the save before failed for their state, unread, but the next did not raise"

    def _of_refusal(self, event: record.Refused) -> Iterator[tuple[str, str]]:
        if event.error == "LaunchError":
            yield from self._of_fence(event, event.text)
            return
        if event.error == "InvalidInputError" and NEEDS_OVERWRITE in event.text:
            return  # `check_first_save` asks whether it had cause
        heard = {self._model.save_of(each) for each in self._outcomes}
        *earlier, call = self._calls
        lacks_outcomes = call.busy or call.is_behind_others
        unheard = {self._model.save_of(each) for each in earlier} - heard if lacks_outcomes else ()
        has_cause = sum(each.differs or _is_left_out(self._model, each, event.at) for each in unheard) >= 2
        if not (event.error == "InvalidInputError" and has_cause):
            yield "errors", f"step {event.step} raised {event.error}: {event.text}"

    def _of_refused_rewind(self, event: record.Raised) -> Iterator[tuple[str, str]]:
        launch, rewind = self._model.launches[event.launch], self._model.rewind_by[event.launch]
        if launch.is_read_only:
            return
        if event.error == "LaunchError":
            yield from self._of_fence(event, event.text)
        elif event.error in REFUSALS and not _may_be_refused(self._model, rewind, event.at, event.text):
            yield "rewind", f"{rewind} was refused for no cause: {event.text}"

    def _of_fence(self, event: record.OfRank, text: str) -> Iterator[tuple[str, str]]:
        if not may_be_fenced(self._model, self._model.launches[event.launch], event.at):
            yield "bystander", f"no newer launch had saved or rewound, but it was told: {text}"


def floors(counts: Counter[str]) -> dict[str, int]:
    """A rule that no launch put to the test has proved nothing."""
    if not any(name.endswith(f"{SLIPS}: launches") for name in counts):
        return {}
    least = {f"slips: {name}": 1 + (counts["faults"] >= 150) for name in _SEEN_IN_EVERY_RUN}
    for name in ("slips: saves committed", "slips: restores"):
        least |= {name: counts["faults"] // 2, f"{name} during a fault": counts["faults"] // 10}
    return least


def figures(model: Model) -> Counter[str]:
    found: set[tuple[str, object]] = set()
    for run in {launch.run for launch in model.launches.values() if launch.run.endswith(SLIPS)}:
        found.update(_cases_among_changes(model, run))
    for event in model.history:
        match event:
            case record.Refused(error="LaunchError"):
                found.add(("saves that raised for the fence", model.save_of(event)))
            case record.Refused(error="InvalidInputError") if NEEDS_OVERWRITE not in event.text:
                found.add(("saves that raised for an unread failure", model.save_of(event)))
            case record.Decided() if FENCED in event.reason:
                found.add(("saves that failed for the fence", model.save_of(event)))
            case record.Closed(not_saved=True):
                found.add(("closes that raised", event.launch))
            case record.Waited() if event.status:
                found.add(("answers of wait", event.at))
            case record.LastCommit() if event.step is not None:
                found.add(("steps from last_commit", event.at))
            case record.Raised() if event.error in REFUSALS and not model.launches[event.launch].is_read_only:
                found.add(("second rewinds refused", event.launch))
            case record.Restored() if event.stamps and model.launches[event.launch].run.endswith(SLIPS):
                found.update((name, (event.launch, event.number)) for name in _cases_of_answer(model, event))
    return Counter(f"slips: {name}" for name, _ in found)


def _cases_among_changes(model: Model, run: str) -> Iterator[tuple[str, object]]:
    saves = model.saves_of[run]
    evaluators = [each for each in model.launches.values() if each.run == run and each.program == "forgets read_only"]
    refused = [each for each in saves if each.failed_for(NEEDS_OVERWRITE)]
    for launch in (each.launch for each in refused):
        has_restored = launch.program in ("counts from zero", "resumes an old step")
        yield f"saves refused to a job that {launch.program}" if has_restored else "fresh starts refused", launch.number
    yield from (("saves that failed for copies that differ", each) for each in saves if each.failed_for(COPIES_DIFFER))
    for save in (each for each in saves if each.known < inf):
        launch = save.launch
        if any(model.is_older(launch, each) and model.joined.get(each.number, inf) < save.began for each in evaluators):
            yield "commits after an evaluator had joined", save
        if any(model.is_older(launch, each.launch) and each.began < save.began for each in refused):
            yield "commits after another job was refused", save
        before = model.saves.get(launch.stamp(save.step, save.rollbacks - 1)) if save.rollbacks else None
        if before and before.lacks_a_rank:
            yield "commits of a step that a rank had left out", save
        if launch.program == "starts afresh" and launch.overwrite:
            yield "fresh starts that overwrote", launch.number
    for rewind in (each for each in model.rewinds_of[run] if each.known < inf):
        yield f"rewinds by {'a launch' if rewind.launch else 'an operator'}", rewind


def _cases_of_answer(model: Model, answer: record.Restored) -> Iterator[str]:
    restore = model.restores[answer.launch, answer.number]
    if (got := model.saves.get(answer.stamps[0])) is None:
        return
    earlier = (each for each in model.saves_of[restore.launch.run] if each.known < restore.began)
    later_steps = {each.step for each in earlier if model.precedes(got, each)}
    if restore.launch.restores[restore.number] is None and later_steps:
        yield "restores that only a rewind explains"
