"""One rank restores alone, so none of its launch's pins is ever released."""

import pytest

from shardline.coordinator.records import rules
from shardline.format.records import Checkpoint, Run


def restore_alone(count: int, keep_last: int) -> Run:
    """Each restore follows a commit."""
    rules.begin_launch(run := Run("run"), "reader", 2, True, ())
    for number in range(count):
        run.checkpoints = [*run.checkpoints, Checkpoint(number + 1, number, 0, 1, 0, ())][-keep_last:]
        rules.pin_restore(run, "reader", number, None)
    return run


def test_it_keeps_only_64_retired_checkpoints_on_the_disks() -> None:
    assert len(rules.readable(restore_alone(200, keep_last=3))) == 64 + 3


@pytest.mark.xfail(strict=True, raises=LookupError, reason="A launch keeps only its last 1,024 different answers.")
def test_a_slower_rank_finds_its_pin_however_far_behind_it_is() -> None:
    pins = restore_alone(1025, keep_last=2000).launches[0].pins
    assert [each.number for each in pins[-1024:]] == list(range(1, 1025))
    if not pins[0].answers(0):
        raise LookupError("The first restore's pin is gone.")
