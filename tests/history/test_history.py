"""The history checker: its judgement of histories made by hand, a short run, and the bugs that it must catch."""

import os
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace
from typing import Any, Self

import numpy as np
import pytest

from history import record
from history.check import check, idleness
from history.content import State
from history.meddling import Meddler
from history.planted import BUGS, LOW_LIMITS, copy_with, plant
from history.ranks import Rank
from history.record import DRILL, PIN_SECONDS, SLIPS, STALL_LIMIT, WARM, Copying, Entry, Launch

pytestmark = pytest.mark.timeout(3600)  # A run bounds its own waits and faults, and most take about five minutes.

RANKS = (0, 1)


class Story:
    """A history of launches with two ranks, a second between entries. Launch 0 has committed steps 1 and 2."""

    def __init__(self) -> None:
        self.history: list[Entry] = []
        self.launches: list[Launch] = []
        self.launch().save(0, 1).save(0, 2)

    def add(self, *events: Entry, after: float = 1) -> Self:
        for event in events:
            event.at = self.history[-1].at + after if self.history else 0
            self.history.append(event)
        return self

    def launch(self, writes: bool = True, asks: int | None = None, run: str = "run", **options: Any) -> Self:
        number = len(self.launches)
        self.launches.append(Launch(number, run, ["a", "b"], 2, [asks], [*range(9)] if writes else [], **options))
        return self.add(self.launches[-1], *(record.Joined(number, rank) for rank in RANKS))

    def save(
        self,
        launch: int,
        step: int,
        statuses: tuple[str, ...] = ("committed",) * 2,
        ranks: int = 2,
        copying: Copying = "plain",
        reason: str = "",
        rollbacks: int = 0,
        differs: bool = False,
    ) -> Self:
        for rank in range(ranks):
            self.add(record.Saving(launch, rank, step, False, copying, differs, rollbacks=rollbacks))
        for rank, status in enumerate(statuses):
            self.add(record.Decided(launch, rank, step, status, reason, rollbacks=rollbacks))
        return self

    def refuse(self, launch: int, step: int, error: str, unread: bool = False) -> Self:
        return self.add(record.Saving(launch, 0, step, unread, unread=unread), record.Refused(launch, 0, step, error))

    def resume(self, step: int | None = None, overwrite: bool = False, **options: Any) -> Self:
        """A new writer, without `overwrite` unless it is given, begins its restore."""
        self.launch(asks=step, overwrite=overwrite, **options)
        return self.add(*(record.Restoring(len(self.launches) - 1, rank, 0) for rank in RANKS))

    def rewind(self, step: int, **options: Any) -> Self:
        return self.resume(step, rewind=0, **options).get(step)

    def ask(self, step: int | None = None) -> Self:
        self.launch(writes=False, asks=step)
        return self.add(*(record.Restoring(len(self.launches) - 1, rank, 0) for rank in RANKS))

    def get(self, step: int | None, launch: int = 0, ranks: tuple[int, ...] = RANKS, also: int | None = None) -> Self:
        stamps = [] if step is None else [self.launches[launch].stamp(step), *([] if also is None else [also])]
        return self.add(*(record.Restored(len(self.launches) - 1, rank, 0, step, stamps) for rank in ranks))

    def miss_on_one_rank(self, is_full: bool, commits: int) -> Self:
        """Rank 0 reads step 1, and rank 1 finds it absent after some more commits."""
        spell = record.Fault("full disk", "storage"), record.Lifted("full disk", "storage")
        self.add(*spell[:is_full]).ask(1).add(*spell[1 : 2 * is_full]).get(1, ranks=(0,))
        for step in range(3, 3 + commits):
            self.save(0, step)
        return self.get(None, ranks=(1,))

    def outlive(self, kind: str) -> Self:
        """A fault comes and goes, and the store commits again."""
        return self.add(record.Fault(kind, "catalog"), record.Lifted(kind, "catalog")).save(0, 3)

    def fail(self, error: str, after: float = 1) -> Self:
        return self.add(record.Raised(len(self.launches) - 1, 0, 0, error), after=after)


STORIES = {
    "the latest": ("", Story().ask().get(2)),
    "a named step": ("", Story().ask(1).get(1)),
    "a commit during the restore": ("", Story().ask().save(0, 3).get(2)),
    "a save whose outcome nobody heard": ("", Story().save(0, 3, ()).ask().get(2).ask().get(3)),
    "a rollback": ("", Story().launch().save(1, 1).ask().get(1, launch=1)),
    "a retired step": ("", Story().save(0, 3).ask(1).get(None)),
    "a reader that fences nobody": ("", Story().ask().get(2).save(0, 3)),
    "a silent store": ("", Story().add(record.Fault("pause", "node-0")).ask().fail("UnavailableError")),
    "a silent store with no fault": ("errors", Story().ask().fail("UnavailableError")),
    "a silent store after it has healed": ("errors", Story().outlive("pause").ask().fail("UnavailableError")),
    "a call that began before the store had healed": ("", Story().ask().outlive("pause").fail("UnavailableError")),
    "a false alarm after a recovery": ("errors", Story().outlive("old catalog").ask().fail("CatalogLostError")),
    "a false alarm in a later fault": (
        "errors",
        Story().outlive("old catalog").add(record.Fault("pause", "node-0")).ask().fail("CatalogLostError"),
    ),
    "a pin that ran out": ("", Story().ask().fail("PinExpiredError", after=PIN_SECONDS)),
    "a lost catalog": ("", Story().add(record.Fault("old catalog", "catalog")).ask().fail("CatalogLostError")),
    "garbage": ("bytes", Story().ask().get(2, also=-1)),
    "a mix": ("bytes", Story().ask().get(2, also=1)),
    "another step than was named": ("bytes", Story().ask(1).get(2)),
    "another run's bytes": ("bytes", Story().launch(run="other").save(1, 2).ask().get(2, launch=1)),
    "a rank that reads by itself and is too late": ("", Story().miss_on_one_rank(True, 2)),
    "one that misses a step which is kept": ("kept", Story().miss_on_one_rank(True, 0)),
    "one that misses the step of a shared pin": ("one step", Story().miss_on_one_rank(False, 2)),
    "ranks that differ": ("one step", Story().ask().get(2, ranks=(0,)).save(0, 3).get(3, ranks=(1,))),
    "a stale step": ("latest", Story().ask().get(1)),
    "a step that is seen and then unseen": ("latest", Story().save(0, 3, ()).ask().get(3).ask().get(2)),
    "the highest step after a rollback": ("latest", Story().launch().save(1, 1).ask().get(2)),
    "a replaced step": ("latest", Story().launch().save(1, 2).ask(2).get(2)),
    "nothing at all": ("kept", Story().ask().get(None)),
    "a step retired early": ("kept", Story().save(0, 3, ("failed",)).ask(1).get(None)),
    "a partial save": ("final", Story().save(0, 3, (), ranks=1).ask().get(3)),
    "a partial commit": ("final", Story().save(0, 3, ("committed",), ranks=1)),
    "a failed save that shows": ("final", Story().save(0, 3, ("failed",)).ask().get(3)),
    "two outcomes": ("final", Story().save(0, 3, ("committed", "failed"))),
    "an old launch that commits": ("fence", Story().launch().save(1, 3).save(0, 4)),
    "an old launch that commits until the new one saves": ("", Story().launch().save(0, 3).save(1, 3)),
    "an old launch that commits after a save that nobody heard of": (
        "fence",
        Story().launch().save(1, 3, ()).ask().get(3, launch=1).save(0, 4),
    ),
    "an old save that lands on top of the new launch's": (
        "latest",
        Story().launch().save(0, 4, ()).save(1, 3).ask().get(4),
    ),
    "a long stall": ("stall", Story().add(record.Returned(0, 0, 2, STALL_LIMIT + 1, False, None))),
    "a copy given up in time": (
        "",
        Story().save(0, 3, ("failed",), copying="overruns").add(record.Staged(0, 0, 3, 2, "failed")),
    ),
    "a late copy that is handed on": (
        "stall",
        Story().save(0, 3, (), copying="overruns").add(record.Staged(0, 0, 3, 2)),
    ),
    "a copy that is waited for too long": ("stall", Story().add(record.Staged(0, 0, 2, STALL_LIMIT + 1))),
    "a copy that is not given up": ("stall", Story().save(0, 3, copying="overruns")),
    "an overlapped call that blocks": (
        "stall",
        Story().save(0, 3, copying="overlapped").add(record.Returned(0, 0, 3, STALL_LIMIT, False, None)),
    ),
    "half a copy that shows": ("final", Story().save(0, 3, (), copying="dies").ask().get(3)),
    "a queued save": ("skip", Story().add(record.Returned(0, 0, 2, 0, True, None))),
    "a skip with no cause": ("skip", Story().save(0, 3, ("skipped",))),
    "a pin that went early": ("pin", Story().ask().fail("PinExpiredError")),
    "lost data": ("survives", Story().ask().fail("DataLossError")),
    "a false alarm": ("errors", Story().ask().fail("CatalogLostError")),
    "a crash": ("errors", Story().ask().fail("KeyError")),
    "a hang": ("heals", Story().add(record.Stuck("nothing commits"))),
}

FAILED = ("failed",) * 2
FENCED, UNRESTORED, UNLIKE = "It is fenced.", "Pass `overwrite=True`.", "'bias' differs between ranks 0-1."


def rolled_back() -> Story:
    """Rank 1 leaves step 3 out, and both save it after a rollback."""
    return Story().save(0, 3, ("failed",), ranks=1).save(0, 3, rollbacks=1)


def fresh() -> Story:
    return Story().launch(overwrite=False)


def overtaken(commits: int) -> Story:
    """Launch 1 restores step 2, and launch 0 goes on."""
    story = Story().resume().get(2)
    for step in range(3, 3 + commits):
        story.save(0, step)
    return story


def found_nothing() -> Story:
    return Story().launch(run="new").resume(run="new").get(None)


def unlike(statuses: tuple[str, ...]) -> Story:
    return Story().launch(program="saves copies that differ").save(1, 3, statuses, reason=UNLIKE, differs=True)


def unlike_twice() -> Story:
    return unlike(()).add(*(record.Saving(1, rank, 4, True, differs=True, unread=True) for rank in RANKS))


def unread(status: str | None, failures: int = 2) -> Story:
    """The save after those whose copies differ returns, and the program reads the failures only then."""
    story, step = unlike_twice() if failures == 2 else unlike(()), 3 + failures
    story.add(record.Saving(1, 0, step, True, unread=True), record.Returned(1, 0, step, 0, False, status))
    return story.add(*(record.Decided(1, 0, each, "failed", UNLIKE) for each in range(3, step)))


def outside(exit_code: int = 0, story: Story | None = None, overwrite: bool = False) -> Story:
    return (story or Story()).add(record.Rewinding("run", 1, overwrite), record.Rewound(exit_code))


def outgrown() -> Story:
    return Story().rewind(1).save(1, 3)


def got(story: Story, step: int, *rollbacks: int) -> Story:
    stamps = [story.launches[0].stamp(step, each) for each in rollbacks]
    return story.ask().add(record.Restored(len(story.launches) - 1, 0, 0, step, stamps))


STORIES |= {
    "a step that is saved again after a rollback": ("", got(rolled_back(), 3, 1)),
    "a blend of two tries": ("bytes", got(rolled_back(), 3, 0, 1)),
    "a try that is completed by the next": (
        "final",
        Story().save(0, 3, ("committed",), ranks=1).save(0, 3, (), rollbacks=1),
    ),
    "a first try that outlives the second": ("latest", got(Story().save(0, 3).save(0, 3, rollbacks=1), 3, 0)),
    "a partial save that outlives a restore": (
        "rollback",
        Story().save(0, 3, (), ranks=1).add(record.Saving(0, 0, 3, True, rollbacks=1)),
    ),
    "a launch that is told of its successor": ("", Story().launch().save(1, 3, ()).refuse(0, 3, "LaunchError")),
    "an evaluator that fences": ("bystander", Story().resume().get(2).refuse(0, 3, "LaunchError")),
    "an evaluator that fails a save": ("bystander", Story().resume().get(2).save(0, 3, FAILED, reason=FENCED)),
    "an older launch that fences": ("bystander", Story().launch().save(0, 3).refuse(1, 3, "LaunchError")),
    "a refused save that fences": (
        "bystander",
        fresh().save(1, 1, FAILED, reason=UNRESTORED).refuse(0, 3, "LaunchError"),
    ),
    "a launch that a lost catalog forgot": (
        "",
        Story().add(record.Fault("old catalog", "catalog")).refuse(0, 3, "LaunchError"),
    ),
    "a launch that is fenced long after a catalog was lost": (
        "bystander",
        Story()
        .add(record.Fault("old catalog", "catalog"), record.Lifted("old catalog", "catalog"))
        .save(0, 3)
        .launch()
        .refuse(1, 4, "LaunchError"),
    ),
    "a fenced launch that saves on": (
        "fence",
        Story()
        .launch()
        .save(1, 3)
        .save(0, 3, FAILED, reason=FENCED)
        .save(0, 4, ())
        .add(record.Returned(0, 0, 4, 0, False, None)),
    ),
    "a save that raises and shows": (
        "final",
        Story().launch().save(1, 3, ()).save(0, 3, ()).add(record.Refused(0, 0, 3, "LaunchError")).ask().get(3),
    ),
    "an outage that raises from a save": ("errors", Story().refuse(0, 3, "UnavailableError")),
    "a restore that raises for the fence": ("errors", Story().resume().fail("LaunchError")),
    "a fresh start that is refused": ("", fresh().save(1, 2, FAILED, reason=UNRESTORED).save(0, 3)),
    "a fresh start at the last step": ("fresh", fresh().save(1, 2)),
    "a fresh start after a restore that raised": (
        "fresh",
        Story().add(record.Fault("pause", "node-0")).resume().fail("UnavailableError").save(1, 1),
    ),
    "a fresh start above the others": ("fresh", fresh().save(1, 3)),
    "a lower step after a restore": ("fresh", Story().resume().get(2).save(1, 1)),
    "a lower step that is refused": ("", Story().resume().get(2).save(1, 1, FAILED, reason=UNRESTORED)),
    "a lower step once a save is accepted": ("", Story().resume().get(2).save(1, 3, FAILED).save(1, 1, rollbacks=1)),
    "a refusal after a restore": ("fresh", Story().resume().get(2).save(1, 2, FAILED, reason=UNRESTORED)),
    "a restore from two commits ago": ("", overtaken(2).save(1, 3)),
    "a refusal after two commits": ("fresh", overtaken(2).save(1, 3, FAILED, reason=UNRESTORED)),
    "a restore from three commits ago": ("fresh", overtaken(3).save(1, 9)),
    "a refusal after three commits": ("", overtaken(3).save(1, 9, FAILED, reason=UNRESTORED)),
    "a restore of a step that was abandoned": ("fresh", Story().rewind(1).resume(2).get(2).save(2, 3)),
    "a restore of a step that was rewound to": ("", outside(0, Story().save(0, 0)).resume().get(1).save(1, 2)),
    "a restore that found nothing in time": ("", found_nothing().save(1, 1).save(2, 1)),
    "a refusal of a restore that found nothing": (
        "fresh",
        found_nothing().save(1, 1).save(2, 1, FAILED, reason=UNRESTORED),
    ),
    "a refused job that saves on": (
        "fresh",
        fresh().save(1, 1, FAILED, reason=UNRESTORED).save(1, 2, ()).add(record.Returned(1, 0, 2, 0, False, None)),
    ),
    "a refusal despite overwrite": ("fresh", Story().launch().save(1, 1, FAILED, reason=UNRESTORED)),
    "an abandoned step that is among the highest": ("kept", Story().rewind(1).save(1, 3).ask(2).get(None)),
    "an abandoned step that the run has passed": ("", Story().rewind(1).save(1, 3).save(1, 4).ask(2).get(None)),
    "a step that goes for a rewind alone": ("kept", Story().save(0, 3).rewind(2).ask(3).get(None)),
    "a rewind": ("", Story().rewind(1).ask().get(1).ask(2).get(2)),
    "a rewind that a crash undoes": ("rewind", Story().rewind(1).ask().get(2)),
    "a restore that rewinds unasked": ("latest", Story().resume(1).get(1).ask().get(1)),
    "a rewind that hides later steps": ("kept", Story().rewind(1).ask(2).get(None)),
    "a rewind that outlives a commit": ("latest", Story().rewind(1).save(1, 3).ask().get(1)),
    "a rewind that fences nobody": ("fence", Story().rewind(1).save(0, 3)),
    "a save that lands on top of a rewind": ("rewind", Story().save(0, 3, ()).rewind(1).ask().get(3)),
    "a rewind by a fenced launch": (
        "fence",
        Story()
        .launch(asks=1, rewind=0)
        .launch()
        .save(2, 1)
        .add(record.Restoring(1, 0, 0), record.Restored(1, 0, 0, 1, [2 * record.STEPS + 1])),
    ),
    "a rewind by a read-only launch": ("rewind", Story().rewind(1, writes=False)),
    "a second rewind with no commit between": ("", Story().rewind(1).rewind(1)),
    "a second rewind that discards commits": ("rewind", Story().rewind(1).save(1, 3).rewind(1)),
    "a second rewind with overwrite": ("", Story().rewind(1).save(1, 3).rewind(1, overwrite=True)),
    "a second rewind that is refused": ("", Story().rewind(1).save(1, 3).resume(1, rewind=0).fail("RefusedError")),
    "a second rewind that is refused with no commit between": (
        "rewind",
        Story().rewind(1).resume(1, rewind=0).fail("RefusedError"),
    ),
    "a first rewind that is refused": ("rewind", Story().resume(1, rewind=0).fail("RefusedError")),
    "an operator's rewind": ("", outside().refuse(0, 3, "LaunchError").ask().get(1)),
    "an operator's rewind that is lost": ("rewind", outside().ask().get(2)),
    "an operator's rewind that fences nobody": ("fence", outside().save(0, 3)),
    "an operator's rewind that nobody heard of": (
        "",
        outside(3, Story().add(record.Fault("pause", "node-0"))).ask().get(2).ask().get(1),
    ),
    "an operator's second rewind that discards commits": ("rewind", outside(0, outgrown())),
    "an operator's second rewind with overwrite": ("", outside(0, outgrown(), overwrite=True)),
    "an operator's second rewind that is refused": ("", outside(6, outgrown())),
    "an operator's first rewind that is refused": ("rewind", outside(6)),
    "an operator's refused rewind that fences later": (
        "bystander",
        outside(6, outgrown()).launch().refuse(2, 4, "LaunchError"),
    ),
    "an operator's refused rewind that shows later": (
        "latest",
        outside(6, outgrown()).launch().save(2, 4).ask().get(1),
    ),
    "an operator's rewind that misses its step": ("kept", outside(5)),
    "an operator's rewind that crashes": ("errors", outside(1)),
    "copies that differ and fail": ("", unlike(FAILED)),
    "copies that differ and commit": ("copies", unlike(("committed",) * 2)),
    "copies that are alike and fail": ("copies", Story().save(0, 3, FAILED, reason=UNLIKE)),
    "two unread failures that raise": ("", unlike_twice().refuse(1, 5, "InvalidInputError", unread=True)),
    "two unread saves that lack a rank which has ended, and raise": (
        "",
        Story()
        .add(record.Left(0, 1))
        .save(0, 3, (), ranks=1)
        .save(0, 4, (), ranks=1)
        .refuse(0, 5, "InvalidInputError", unread=True),
    ),
    "two that lack a rank which still has time, and raise": (
        "errors",
        Story().save(0, 3, (), ranks=1).save(0, 4, (), ranks=1).refuse(0, 5, "InvalidInputError", unread=True),
    ),
    "two unread saves with no fault that raise": (
        "errors",
        Story().save(0, 3, ()).save(0, 4, ()).refuse(0, 5, "InvalidInputError", unread=True),
    ),
    "two unread failures that pass": ("told", unread(None)),
    "one unread failure that raises": ("errors", unlike(()).refuse(1, 4, "InvalidInputError", unread=True)),
    "one unread failure that passes": ("", unread(None, failures=1)),
    "a failure that is not yet known": ("", unread("skipped")),
    "a failure that was read and raises": ("errors", unlike(FAILED).refuse(1, 4, "InvalidInputError")),
    "a close that tells of a skip": ("", Story().add(record.Closed(0, 0, True, True, "skipped"))),
    "a close that hides a skip": ("told", Story().add(record.Closed(0, 0, False, True, "skipped"))),
    "a close that hides an unknown outcome": ("told", Story().add(record.Closed(0, 0, False, True, None))),
    "a close that raises after a commit": ("told", Story().add(record.Closed(0, 0, True, True, "committed"))),
    "a close that raises for what was read": ("told", Story().add(record.Closed(0, 0, True))),
    "a wait": ("", Story().add(record.Waited(0, 0, "committed"), record.LastCommit(0, 0, 2))),
    "a wait that hides a failure": ("told", Story().save(0, 3, FAILED).add(record.Waited(0, 0, "committed"))),
    "a wait that returns early": ("told", Story().add(record.Waited(0, 0, "committed", busy=True))),
    "a last commit that failed": ("told", Story().save(0, 3, FAILED).add(record.LastCommit(0, 0, 3))),
}


@pytest.mark.parametrize("name", STORIES)
def test_a_history_made_by_hand_is_judged_rightly(name: str) -> None:
    broken, story = STORIES[name]
    assert {violation.promise for violation in check(story.history)} == ({broken} if broken else set())


def test_a_store_that_does_too_little_fails() -> None:
    story = Story().launch(run=f"run{WARM}")
    for step in range(12):  # none of this may count for the cold runs
        story.save(1, step, copying="overlapped").add(record.Passed(f"a{WARM}", 10**6))
    story.add(record.Recalled(f"a{WARM}", 10**6))
    for step in range(3, 13):
        assert len(idleness(story.history)) > 1
        story.save(0, step).ask().get(step)
    assert [each.detail for each in idleness(story.history)] == ["only 0 kB from peers"]
    assert not idleness(story.add(record.Passed("a", 10**6)).history)
    assert len(idleness(story.add(*(record.Fault("kill", "node-0") for _ in range(10))).history)) == 4


def test_a_store_that_overlaps_nothing_or_is_warm_in_the_wrong_run_fails() -> None:
    story = Story().save(0, 3, copying="overlapped").add(record.Recalled("a", 10**6))
    details = {each.detail.split(",")[0] for each in idleness(story.history)}
    assert details >= {
        "only 0 warm: saves committed",
        "only 0 warm: kB from memory",
        "a cold run was served from memory",
    }


def test_the_calm_warm_run_cannot_make_up_for_the_swift_one() -> None:
    story = Story().launch(run=f"calm{WARM}").add(record.Recalled(f"a{WARM}", 10**7, f"calm{WARM}"))
    assert "only 0 swift-warm: kB from memory" in {each.detail for each in idleness(story.history)}


def test_the_runs_with_slips_have_floors_of_their_own_and_make_up_for_no_other() -> None:
    story = Story().launch(run=f"run{SLIPS}")
    for step in range(12):
        story.save(1, step)
    details = {each.detail for each in idleness(story.history)}
    assert details >= {
        "only 2 saves committed",
        "only 0 slips: closes that raised",
        "only 0 slips: fresh starts refused",
    }
    story.launch(run=f"run{SLIPS}", overwrite=False).save(2, 1, FAILED, reason=UNRESTORED)
    assert details - {each.detail for each in idleness(story.history)} == {"only 0 slips: fresh starts refused"}


def test_the_drills_cannot_make_up_for_the_commits_of_the_runs_with_slips() -> None:
    story = Story().launch(run=f"run{DRILL}").save(1, 1).add(*(record.Fault("kill", "node-0") for _ in range(2)))
    assert "only 0 slips: saves committed" in {each.detail for each in idleness(story.history)}


def test_words_give_away_their_save_and_their_place() -> None:
    state = State(seed=0, rows=8, rank=0, world_size=1)
    data = state.tree["tensor0"].data
    state.write(7)
    word = data[3, 3]
    state.write(8)
    assert state.stamps() == [8]
    data[3, 3] = word
    assert state.stamps() == [7, 8]
    state.write(8)
    data[...] = np.roll(data, 1, axis=0)
    assert state.stamps() == [-1, 8]


@pytest.mark.parametrize(
    ("halt", "returned", "counted"),
    [((0.5, 2.5), 2.75, 2.25), ((0, 2), 3, 3), ((3, 5), 5, 3), ((-9, -7), 3, 3)],
    ids=["halted past the limit", "given up late", "begun late", "an earlier call was halted"],
)
def test_only_the_checker_s_own_halt_is_left_out_of_a_wait(halt, returned, counted):
    rank, meddler = Rank.__new__(Rank), Meddler.__new__(Meddler)
    rank._stopwatch, meddler._last_halt = SimpleNamespace(seconds=0), halt
    save = SimpleNamespace(wait_staged=lambda: setattr(rank._stopwatch, "seconds", returned))
    assert rank._time_staging(save, 0, 0, meddler) == counted


def run_checker(folder: Path, *options: str) -> subprocess.CompletedProcess[str]:
    argv = [sys.executable, "-m", "history", "run", "--out", str(folder / "run"), *options]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join([str(Path(__file__).parents[1]), *sys.path])}
    result = subprocess.run(argv, env=environment, stdout=subprocess.PIPE, text=True)
    # A report of a failure may be cut short, and the figures take hundreds of lines.
    result.stdout = "\n".join(sorted(result.stdout.splitlines(), key=lambda line: not line.startswith("VIOLATED")))
    return result


@pytest.mark.parametrize("catalog", ["sqlite", "etcd"])
def test_the_promises_hold_under_random_faults(tmp_path: Path, catalog: str) -> None:
    result = run_checker(tmp_path, "--catalogs", catalog, "--faults", "75")
    assert result.returncode == 0, result.stdout


@pytest.mark.parametrize("place", ["folder", "bucket"])
def test_the_promises_hold_without_servers(tmp_path: Path, place: str) -> None:
    result = run_checker(tmp_path, "--catalogs", place, "--faults", "40")
    assert result.returncode == 0, result.stdout


def test_the_promises_hold_when_whole_domains_fail(tmp_path: Path) -> None:
    kinds = "kill,pause,partition,empty disk,old disk"
    result = run_checker(tmp_path, "--catalogs", "domains-sqlite", "--faults", "75", "--kinds", kinds)
    assert result.returncode == 0, result.stdout
    assert "domains that lost all their disks" in result.stdout


@pytest.mark.parametrize(
    "bug",
    [
        *("no-fencing", "no-pin", "no-checksum", "latest-alone", "staged-early", "overwritten-memory"),
        *("blend-after-rollback", "fence-at-joining", "no-fresh-start-guard", "rewind-not-durable"),
        *("snapshot-overwrites-the-last", "no-rescue"),
    ],
)
def test_a_planted_bug_is_caught(tmp_path: Path, bug: str) -> None:
    kinds = "flipped bits" if bug == "no-checksum" else "kill,pause"
    result = run_checker(tmp_path, "--catalogs", "sqlite", "--faults", "150", "--kinds", kinds, "--plant", bug)
    assert result.returncode == 1, result.stdout
    assert f"VIOLATED {BUGS[bug].breaks}:" in result.stdout, result.stdout


@pytest.mark.parametrize(
    "bug",
    [
        *("skip-staged-early", "no-overlap", "no-stall-limit", "rotten-memory"),
        *("rewind-at-every-start", "silent-close", "unread-failure", "no-domains"),
        *("restore-leaves-partial-save", "copies-only-warn"),
        *("any-restore-will-do", "stale-job-takes-over", "retention-of-each-launch"),
        *("restart-does-not-wait", "held-without-a-mirror", "restore-discards-snapshots"),
        *("save-skipped-for-a-snapshot", "held-is-saved"),
        *("restore-ignores-describe", "describe-discards-snapshots", "missing-step-discards-snapshots"),
        *("bundle-out-of-order", "cast-not-copied", "two-steps-from-memory", "sound-step-retired"),
    ],
)
def test_a_bug_that_takes_long_to_catch_can_still_be_planted(tmp_path: Path, bug: str) -> None:
    plant(bug, tmp_path)
    compile((tmp_path / "shardline" / BUGS[bug].file).read_text(), bug, "exec")


def test_the_limits_can_still_be_lowered(tmp_path: Path) -> None:
    copy_with(LOW_LIMITS, tmp_path)
    script = "from shardline.plan.restore import overlaps; print(overlaps.PIECES_AT_ONCE)"
    assert subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path, text=True) == "4\n"


def test_the_bug_that_needs_a_power_cut_can_still_be_planted(tmp_path: Path) -> None:
    plant("no-fsync", tmp_path)
    assert "fsync(" not in (tmp_path / "shardline" / BUGS["no-fsync"].file).read_text()
