"""A worker raises, and does not return, if any message of a restore has not reached it."""

from typing import Any

import numpy as np
import pytest

from shardline import PerRank, ShardlineError
from shardline.format.tables import dump_columns
from shardline.plan.restore.pieces import Pieces
from shardline.protocol.agent_api import BlocksCopied, BlocksReady, Placed, PlanId, RestorePlan
from shardline.rpc.host_channel import SharedMemory
from shardline.worker.restore import RestoreTarget

SAVED = np.arange(1, 97, dtype=np.uint8)
THIRDS = [(0, 32), (32, 64), (64, 96)]


def plan(series: int, number: int, third: int, is_spared: bool = False) -> RestorePlan:
    """As with strips, every plan uses the same addresses, so blocks fit a plan that is not theirs."""
    pieces = Pieces(*(np.array([each]) for each in (0, [32 * third], [32], 1000, [1], 1)))
    spared = ([(1000, 1032)], [THIRDS[third]]) if is_spared else ([], [])
    return RestorePlan(1, dump_columns(pieces), PlanId(series, number), *spared)


def blocks(series: int, number: int, third: int) -> BlocksReady:
    return BlocksReady([Placed(1000, 1032, 32 * third)], [THIRDS[third]], PlanId(series, number))


def series_of(series: int, spared: int = 0) -> list[Any]:
    rounds = (
        [plan(series, n, n, True)] if n < spared else [plan(series, n, n), blocks(series, n, n)] for n in range(3)
    )
    return [*(message for messages in rounds for message in messages), BlocksCopied(PlanId(series, 2))]


def restore(messages: list[Any], has_window: bool = True) -> None:
    window, array = SharedMemory.create("test", len(SAVED)), np.zeros_like(SAVED)
    window.view[:] = SAVED.data
    target = RestoreTarget({"w": array}, 0, 1, 1)
    for message in messages:
        if isinstance(message, RestorePlan):
            target.begin(message, window if has_window and not message.id.number else None)
        elif isinstance(message, BlocksReady):
            target.copy(message)
        else:
            target.end(message)
    target.finish()
    assert np.array_equal(array, SAVED)


@pytest.mark.parametrize(("first", "spared"), [(0, 0), (1, 0), (2, 0), (2, 1), (4, 1), (4, 2), (6, 3)])
def test_a_second_agent_may_repeat_or_spare_what_the_first_delivered_but_may_lose_no_message(
    first: int, spared: int
) -> None:
    before, after = series_of(7)[:first], series_of(8, spared)
    restore(before + after)
    for lost in range(len(after) - 1):
        with pytest.raises(ShardlineError):
            restore(before + after[:lost] + after[lost + 1 :])


def test_blocks_that_come_twice_do_not_make_up_for_blocks_that_never_came() -> None:
    messages = series_of(7)
    messages[2:4] = messages[1], messages[2]
    with pytest.raises(ShardlineError, match="64 of the 96 bytes of 'w'"):
        restore(messages)


def test_an_agent_cannot_spare_blocks_that_the_worker_never_copied() -> None:
    with pytest.raises(ShardlineError, match="has not copied"):
        restore(series_of(7)[:2] + series_of(8, spared=2))


def test_a_plan_whose_window_the_kernel_has_dropped_is_an_error() -> None:
    with pytest.raises(ShardlineError, match="too many open files"):
        restore(series_of(7), has_window=False)


def test_a_lost_plan_is_not_taken_for_values_that_no_rank_saved() -> None:
    target = RestoreTarget({"seen": PerRank(0, merge=sum)}, 0, 1, 2)
    with pytest.raises(ShardlineError, match="has not reached"):
        target.end(BlocksCopied(PlanId(7, 0)))
