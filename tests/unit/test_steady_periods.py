"""What `keep_daily` keeps over weeks of commits, if some of the calendar's time counts as a jump."""

from collections.abc import Callable, Iterator

import pytest

from shardline.coordinator.records import retention
from shardline.format.records import Checkpoint, Retention, Run

DAY, COMMITS_A_DAY, COUNT = 86400, 12, 4


def kept_after_each(days: int, jump: Callable[[int], int], error: Callable[[int], int]) -> Iterator[list[int]]:
    """`error` says how far the calendar is off at a step, and `jump` what the leaders have noted."""
    run = Run("main", retention=Retention(keep_last=1, keep_daily=COUNT))
    for step in range(days * COMMITS_A_DAY):
        at = 20_000 * DAY + step * DAY / COMMITS_A_DAY + error(step)
        run.checkpoints.append(Checkpoint(step + 1, step, 1, 1, 0, (), at, clock_jump=jump(step)))
        run.checkpoints = retention.survivors(run)
        yield [each.step for each in run.checkpoints]


@pytest.mark.parametrize("unseen", [5, 1200, 7000])
@pytest.mark.parametrize("change", [71, 72, 77])
def test_a_change_of_leader_with_a_right_calendar_keeps_at_most_one_more_and_only_for_a_while(
    unseen: int, change: int
) -> None:
    plain = list(kept_after_each(14, lambda _: 0, lambda _: 0))
    changed = list(kept_after_each(14, lambda step: unseen * (step >= change), lambda _: 0))
    assert all(set(few) <= set(more) and len(more) <= COUNT + 1 for few, more in zip(plain, changed, strict=True))
    assert plain[-2 * COMMITS_A_DAY :] == changed[-2 * COMMITS_A_DAY :]


@pytest.mark.parametrize(
    "error",
    [
        lambda step: step * DAY,
        lambda step: -step * DAY,
        lambda step: step % 2 * 3 * DAY,
        lambda step: step * 5000,
        lambda step: -step * DAY // COMMITS_A_DAY,
    ],
    ids=["races", "runs backwards", "flaps", "is fast", "stands still"],
)
def test_a_wrong_calendar_leaves_steps_that_reach_days_back_and_at_most_twice_as_many(
    error: Callable[[int], int],
) -> None:
    for steps in list(kept_after_each(14, error, error))[6 * COMMITS_A_DAY :]:
        assert len(steps) <= 2 * COUNT and steps[-1] - steps[0] >= (COUNT - 2) * COMMITS_A_DAY


def test_hosts_with_two_dates_that_take_turns_cost_no_earlier_day():
    """The run trains only briefly each day, so no leader has seen the days pass."""
    run = Run("main", retention=Retention(keep_last=1, keep_daily=7))
    for step, day in enumerate([1, 2, 3, 4, 5, *[5, 6] * 4], 1):
        run.checkpoints.append(Checkpoint(step, step, step, 1, 0, (), day * DAY + step, clock_jump=day * DAY))
        run.checkpoints = retention.survivors(run)
    assert [each.step for each in run.checkpoints] == [1, 2, 3, 4, 12, 13]
