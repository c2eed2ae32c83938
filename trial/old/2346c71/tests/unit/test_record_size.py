"""Restarts do not fill a run's record, of which every node gets each version whole."""

import msgspec

from shardline.coordinator.records import rules
from shardline.format.records import Attempt, Checkpoint, Launch, RetentionChange, Run, SaveOutcome
from shardline.format.segments import Segment

RECORD_BYTES_MAX = 768 << 10
WARNINGS = ("w" * 1000,) * 8
INTENT = rules.Intent(overwrite=True, retention=RetentionChange(keep_every=10))


def join(run: Run, number: int) -> str:
    rules.begin_launch(run, token := f"{number:036}", 2048, False, ())
    rules.complete_launch(run, token, 1 << 62)
    return token


def restart(run: Run, number: int) -> None:
    """Restore, commit a save that is kept and a snapshot, each with as many warnings as there can be, and end."""
    token = join(run, number)
    rules.pin_restore(run, token, 0, None)
    rules.release_pins(run, token, [0])
    for sequence, attempt in enumerate([Attempt(10 * number, 0, 1), Attempt(10 * number + 1, 0, 1, True)], 1):
        serial = rules.open_save(run, token, attempt, 60, INTENT, sequence) or 0
        manifest = (Segment(1 << 62, 1 << 24, 8, 2),)
        checkpoint = Checkpoint(serial, attempt.step, run.writer_epoch, 2048, 5 << 40, manifest, 1.8e9, 1 << 20)
        rules.commit_save(run, token, checkpoint, WARNINGS, INTENT)
    rules.set_ended(run, token, True)


def size_of(record: Run | Launch) -> int:
    return len(msgspec.msgpack.encode(record))


def test_a_thousand_restarts_that_each_keep_a_step_fit() -> None:
    run, sizes = Run("run"), {}
    for number in range(1, 201):
        restart(run, number)
        sizes[number] = size_of(run)
    assert sizes[200] + 8 * (sizes[200] - sizes[100]) < 0.8 * RECORD_BYTES_MAX
    assert [each.status for each in rules.outcomes(run.launches[0])] == ["committed"]
    assert run.launches[-1].last_commit and run.launches[-1].last_commit.warnings == WARNINGS


def test_restarts_whose_saves_all_fail_take_little_room() -> None:
    run = Run("run")
    for number in range(100):
        token = join(run, number)
        for step in range(8):
            rules.abort_save(run, token, SaveOutcome(Attempt(step, 0), "failed", "r" * 1000))
    assert size_of(run) < RECORD_BYTES_MAX / 4
    assert len(rules.outcomes(run.launches[0])) == 8
