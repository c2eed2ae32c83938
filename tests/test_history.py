"""The history checker: its judgement of histories made by hand, a short run, and the bugs that it must catch."""

import os
import subprocess
import sys
from pathlib import Path
from typing import Self

import numpy as np
import pytest
from history import record
from history.check import check, idleness
from history.content import State
from history.planted import BUGS, plant
from history.record import PIN_SECONDS, STALL_LIMIT, WARM, Copying, Entry, Launch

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

    def launch(self, writes: bool = True, asks: int | None = None, run: str = "run") -> Self:
        number = len(self.launches)
        self.launches.append(Launch(number, run, ["a", "b"], 2, [asks], [*range(9)] if writes else []))
        return self.add(self.launches[-1], *(record.Joined(number, rank) for rank in RANKS))

    def save(
        self,
        launch: int,
        step: int,
        statuses: tuple[str, ...] = ("committed",) * 2,
        ranks: int = 2,
        copying: Copying = "plain",
    ) -> Self:
        self.add(*(record.Saving(launch, rank, step, False, copying) for rank in range(ranks)))
        return self.add(*(record.Decided(launch, rank, step, status) for rank, status in enumerate(statuses)))

    def ask(self, step: int | None = None) -> Self:
        self.launch(writes=False, asks=step)
        return self.add(*(record.Restoring(len(self.launches) - 1, rank, 0) for rank in RANKS))

    def get(self, step: int | None, launch: int = 0, ranks: tuple[int, ...] = RANKS, also: int | None = None) -> Self:
        stamps = [] if step is None else [self.launches[launch].stamp(step), *([] if also is None else [also])]
        return self.add(*(record.Restored(len(self.launches) - 1, rank, 0, step, stamps) for rank in ranks))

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
    "a silent store": ("", Story().ask().fail("UnavailableError")),
    "a pin that ran out": ("", Story().ask().fail("PinExpiredError", after=PIN_SECONDS)),
    "a lost catalog": ("", Story().add(record.Fault("old catalog", "catalog")).ask().fail("CatalogLostError")),
    "garbage": ("bytes", Story().ask().get(2, also=-1)),
    "a mix": ("bytes", Story().ask().get(2, also=1)),
    "another step than was named": ("bytes", Story().ask(1).get(2)),
    "another run's bytes": ("bytes", Story().launch(run="other").save(1, 2).ask().get(2, launch=1)),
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
    "an old launch that commits": ("fence", Story().launch().save(0, 3)),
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


def run_checker(folder: Path, *options: str) -> subprocess.CompletedProcess[str]:
    argv = [sys.executable, "-m", "history", "run", "--out", str(folder / "run"), *options]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join([str(Path(__file__).parent), *sys.path])}
    return subprocess.run(argv, env=environment, stdout=subprocess.PIPE, text=True)


@pytest.mark.parametrize("catalog", ["sqlite", "etcd"])
def test_the_promises_hold_under_random_faults(tmp_path: Path, catalog: str) -> None:
    result = run_checker(tmp_path, "--catalogs", catalog, "--faults", "75")
    assert result.returncode == 0, result.stdout


@pytest.mark.parametrize(
    "bug", ["no-fencing", "no-pin", "no-checksum", "latest-alone", "staged-early", "overwritten-memory"]
)
def test_a_planted_bug_is_caught(tmp_path: Path, bug: str) -> None:
    kinds = "flipped bits" if bug == "no-checksum" else "kill,pause"
    result = run_checker(tmp_path, "--catalogs", "sqlite", "--faults", "150", "--kinds", kinds, "--plant", bug)
    assert result.returncode == 1
    assert f"VIOLATED {BUGS[bug].breaks}:" in result.stdout, result.stdout


@pytest.mark.parametrize("bug", ["skip-staged-early", "no-overlap", "no-stall-limit", "rotten-memory"])
def test_a_bug_that_takes_long_to_catch_can_still_be_planted(tmp_path: Path, bug: str) -> None:
    plant(bug, tmp_path)
    compile((tmp_path / "shardline" / BUGS[bug].file).read_text(), bug, "exec")


def test_the_bug_that_needs_a_power_cut_can_still_be_planted(tmp_path: Path) -> None:
    plant("no-fsync", tmp_path)
    assert "fsync(" not in (tmp_path / "shardline" / BUGS["no-fsync"].file).read_text()
