"""No rewind lets a job replace a kept step."""

import pytest

from shardline.coordinator.records import rules
from shardline.errors import RefusedError
from shardline.format.records import Attempt, Checkpoint, ResumePoint, Run
from unit.test_removal_rules import join, train


def rewound() -> Run:
    train(run := Run("run"), "first", 1, 2, 3)
    rules.rewind(run, 1, overwrite=False)
    return run


def save_step_3(run: Run) -> None:
    join(run, "second")
    intent = rules.Intent([(ResumePoint(1, 1),)])
    serial = rules.open_save(run, "second", Attempt(3, 0), 60, intent)
    assert serial
    rules.commit_save(run, "second", Checkpoint(serial, 3, run.writer_epoch, 1, 1, ()), (), intent)


@pytest.mark.parametrize("is_rewind_repeated", [False, True])
def test_a_step_that_is_kept_after_the_rewind_stays_until_it_is_released(is_rewind_repeated: bool) -> None:
    rules.set_kept(run := rewound(), 3, True)
    if is_rewind_repeated:
        rules.rewind(run, 1, overwrite=False)
    with pytest.raises(RefusedError, match=r"keep --undo`\.$"):
        save_step_3(run)
    assert 3 in rules.live_serials(run)
    rules.set_kept(run, 3, False)
    save_step_3(run)
    assert 3 not in rules.live_serials(run)


def test_a_step_that_has_been_the_latest_again_is_not_released_by_the_next_rewind_past_it() -> None:
    rules.set_kept(run := rewound(), 3, True)
    rules.rewind(run, 3, overwrite=False)
    rules.rewind(run, 1, overwrite=False)
    with pytest.raises(RefusedError, match="keep --undo"):
        save_step_3(run)
    assert run.kept_steps == [3] and 3 in rules.live_serials(run)
