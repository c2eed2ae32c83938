"""The history checker's judgement of `describe` and of changed states, and how it aims at floors that are unmet."""

from collections import Counter

import pytest

from history import record
from history.check import check, unmet_cases
from history.check_snapshots import floors
from history.content import State
from history.record import SLIPS, SNAP
from history.test_history import RANKS, Story, outside
from history.test_history_snapshots import Snapshots
from history.workload import RUNS, take_aim


def described(story: Story, *steps: int | None, world_size: int = 2) -> Story:
    """The last launch's ranks are told of these steps."""
    launch = len(story.launches) - 1
    return story.add(*(record.Described(launch, rank, 0, step, world_size) for rank, step in enumerate(steps)))


def looked(error: str = "") -> Snapshots:
    return Snapshots().add(record.Looking(1, 0), *(record.Looked(1, rank, error) for rank in RANKS))


STORIES = {
    "a described step that is restored after a commit": ("", described(Story().ask(), 2, 2).save(0, 3).get(2)),
    "a restore that reads a newer step": ("describe", described(Story().ask(), 2, 2).save(0, 3).get(3)),
    "ranks that are told of two steps": ("describe", described(Story().ask().save(0, 3), 2, 3)),
    "a description of another world size": ("describe", described(Story().ask(), 2, 2, world_size=3).get(2)),
    "a description of a failed save": ("describe", described(Story().save(0, 3, ("failed",)).ask(), 3, 3)),
    "a description of a stale step": ("latest", described(Story().ask(), 1, 1).get(1)),
    "a described step that is retired": ("describe", described(Story().ask(1), 1, 1).save(0, 3).get(None)),
    "a rescue after a look": ("", looked().die().restart(2)),
    "a look that discards the snapshot": ("rescue", looked().die().restart(1)),
    "a look that raises for no cause": ("errors", looked("UnavailableError")),
    "a rewind that is refused for nodes that are down": (
        "rewind",
        outside(6, Story().add(record.Fault("kill all", "all"))),
    ),
}


@pytest.mark.parametrize("name", STORIES)
def test_a_history_with_describe_is_judged_rightly(name: str) -> None:
    broken, story = STORIES[name]
    assert {violation.promise for violation in check(story.history)} == ({broken} if broken else set())


def test_tiny_keyed_and_flat_entries_give_away_their_save_and_their_place() -> None:
    def written(stamp: int) -> State:
        state = State(seed=0, rows=40, rank=0, world_size=1)
        state.write(stamp)
        assert state.stamps() == [stamp]
        return state

    old, tiny, flat, value, keyed = written(7).tree, *(written(8) for _ in range(4))
    tiny.tree["tiny"]["array3"][1] = old["tiny"]["array3"][1]
    flat.tree["flat"][0].data[2, 2] = old["flat"][0].data[2, 2]
    value.tree["values"]["value1"] = value.tree["values"]["value0"]
    keyed.tree["keyed"][1].value = keyed.tree["keyed"][0].value
    assert [each.stamps() for each in (tiny, flat, value, keyed)] == [[7, 8], [7, 8], [-1, 8], [-1, 8]]


def test_short_stores_go_on_for_the_floors_that_they_must_meet_together() -> None:
    counts = Counter({"faults": 60, f"steps{SNAP}: launches": 1})
    counts.update(floors(counts))
    assert "snapshots: flushes" not in unmet_cases(counts, stores=2)
    assert "snapshots: flushes" in unmet_cases(counts, stores=3)


def test_no_store_goes_on_for_want_of_commits_restores_or_bytes_and_launches_aim_at_the_other_floors() -> None:
    runs = [f"steps{SNAP}", f"fresh{SLIPS}", "calm-warm"]
    unmet = unmet_cases(Counter({"faults": 170} | {f"{run}: launches": 1 for run in runs}), stores=6)
    lanes = [(run, writes) for run in RUNS for writes in (True, False)]
    assert {name for name in unmet if not any(take_aim(*lane, [name], 0, 0)[0] for lane in lanes)} == {
        # Nearly every launch of some run brings these about already.
        *(f"restores with {option}" for option in ("cast", "rename", "resize")),
        *("slips: answers of wait", "slips: steps from last_commit"),
        *("slips: saves that raised for the fence", "slips: saves that failed for the fence"),
        "slips: commits of a step that a rank had left out",
    }
