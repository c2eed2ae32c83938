"""A copy into a run does not end a later snapshot that silent hosts may bring back."""

import pytest
from run_record import Writer

from shardline.coordinator.records import arrivals, rules
from shardline.errors import RefusedError
from shardline.format.records import Checkpoint, Run, Unsaved
from shardline.protocol.copy_api import History, Offer, Terms


def left_with(unsaved: Unsaved) -> Run:
    writer = Writer(run := Run("run")).commit(1)
    rules.set_ended(run, writer.launch.token, True, unsaved)
    return run


def open_copy(run: Run, step: int) -> None:
    checkpoint = Checkpoint(7, step, 1, 1, 1, (), 0, original=5)
    arrivals.open_copy(run, Offer(checkpoint, History.of(Run("run", checkpoints=[checkpoint])), Terms()), ())
    assert [each.step for each in run.arrivals] == [step]


def test_an_earlier_step_is_refused_until_an_operator_rewinds() -> None:
    run = left_with(Unsaved(50, 2))
    with pytest.raises(RefusedError, match="snapshot of step 50"):
        open_copy(run, 9)
    rules.rewind(run, step=1, overwrite=False)
    open_copy(run, 9)


@pytest.mark.parametrize("unsaved", [Unsaved(8, 2), Unsaved(50, 2, "A part of it has been lost.")])
def test_an_earlier_or_a_lost_snapshot_is_not_in_the_way(unsaved: Unsaved) -> None:
    open_copy(left_with(unsaved), 9)
