"""What removing a run, or giving up its latest step, does to the run's record."""

import pytest

from shardline.coordinator.records import rules
from shardline.errors import LaunchError, RefusedError
from shardline.format.records import Attempt, Checkpoint, Held, Run
from shardline.format.segments import Segment

INTENT = rules.Intent(overwrite=True)


def join(run: Run, token: str, read_only: bool = False) -> None:
    rules.begin_launch(run, token, 1, read_only, ())
    rules.complete_launch(run, token, 0)


def train(run: Run, token: str, *steps: int) -> None:
    join(run, token)
    for sequence, step in enumerate(steps, 1):
        serial = rules.open_save(run, token, Attempt(step, 0), 60, INTENT, sequence)
        assert serial
        rules.commit_save(
            run, token, Checkpoint(serial, step, run.writer_epoch, 1, 1, (Segment(serial, 1, 1, 0),)), (), INTENT
        )
    rules.set_ended(run, token, True)


def test_a_job_that_only_seemed_to_have_ended_cannot_save_into_the_removed_run() -> None:
    train(run := Run("run"), "old", 1)
    rules.remove_run(run, [1])
    assert rules.is_removed(run) and not rules.live_serials(run)
    with pytest.raises(LaunchError, match="fenced"):
        rules.open_save(run, "old", Attempt(2, 0), 60, INTENT, 2)


def test_a_repeated_request_does_not_touch_the_new_run_of_that_name() -> None:
    train(run := Run("run"), "old", 1)
    rules.remove_run(run, [1])
    join(run, "new")
    rules.remove_run(run, [1])
    train(run, "new", 1)
    with pytest.raises(RefusedError):
        rules.remove_run(run, [1])
    rules.remove_checkpoints(run, [1], gives_up=True)
    assert rules.live_serials(run) == (2,) and not rules.is_removed(run)


def test_a_run_stays_while_a_step_that_retention_has_retired_is_read() -> None:
    train(run := Run("run"), "first", 1)
    join(run, "reader", read_only=True)
    rules.pin_restore(run, "reader", 0, None)
    train(run, "second", 2, 3, 4)
    with pytest.raises(RefusedError, match="being read"):
        rules.remove_run(run, [2, 3, 4])


@pytest.mark.parametrize("steps", [[], [1]])
def test_a_run_stays_while_a_dead_job_s_snapshot_is_read(steps: list[int]) -> None:
    train(run := Run("run"), "first", *steps)
    join(run, "dead")
    serial = rules.open_save(run, "dead", Attempt(2, 0), 60, INTENT, 1)
    assert serial
    join(run, "reader", read_only=True)
    rules.pin_restore(run, "reader", 0, None, want="held", held=Held(serial, 2, 1, run.writer_epoch, 1, b""))
    with pytest.raises(RefusedError, match="being read by launch 'reader'"):
        rules.remove_run(run, steps, {"dead"})
    rules.remove_run(run, steps, {"dead", "reader"})
    assert rules.is_removed(run)


def test_giving_up_the_latest_does_not_bring_back_a_step_that_a_rewind_went_past() -> None:
    train(run := Run("run"), "job", 1, 2, 3)
    rules.rewind(run, 2, overwrite=False)
    with pytest.raises(RefusedError, match=r"gone past step 3 .* First `shardline rewind`"):
        rules.remove_checkpoints(run, [2], gives_up=True)
    rules.rewind(run, 1, overwrite=False)
    rules.remove_checkpoints(run, [2], gives_up=True)
    assert [each.step for each in run.checkpoints] == [3, 1]


def test_nor_does_it_go_back_to_the_step_of_a_rewind_that_was_undone() -> None:
    train(run := Run("run"), "job", 1, 2, 3)
    rules.rewind(run, 1, overwrite=False)
    rules.rewind(run, 3, overwrite=False)
    rules.set_kept(run, 2, True)
    rules.remove_checkpoints(run, [3], gives_up=True)
    assert run.checkpoints[-1].step == 2 and rules.is_protected(run, 2)
    assert not any(each.serial in run.abandoned for each in run.checkpoints)


def test_the_latest_is_not_given_up_under_a_running_job_but_an_older_step_is() -> None:
    train(run := Run("run"), "first", 1, 2)
    join(run, "second")
    with pytest.raises(RefusedError, match="being written"):
        rules.remove_checkpoints(run, [2], gives_up=True)
    rules.remove_checkpoints(run, [1], gives_up=True)
    assert not rules.why_fenced(run, rules.find_launch(run, "second"))
