"""What a follower reads and is told, against a list of all commits."""

import random

import pytest
from run_record import Writer, steps_of

from shardline.coordinator.records import rules
from shardline.coordinator.records.rules.following import follow
from shardline.errors import RefusedError
from shardline.format.following import FOLLOWED_MAX, Cursor
from shardline.format.records import Launch, Run


@pytest.mark.parametrize("may_write", [True, False])
def test_no_step_is_skipped_in_silence_and_few_are_spared(may_write):
    for draw in map(random.Random, range(60)):
        writer = Writer(run := Run("run"), keep_last=2).commit(step := 1)
        launch, every, pace = Launch("follower", 99, 1, True), draw.randint(1, 3), draw.choice([0.1, 0.5, 0.9])
        run.launches += [launch] * may_write
        follow(run, launch, Cursor(every))
        due, read, warnings = [], [], []
        for turn in range(200):
            if turn < 150 and draw.random() > pace:
                writer.commit(step := step + draw.randint(1, 3))
                due += [step] * (step % every == 0)
                assert len(run.checkpoints) <= 2 + (FOLLOWED_MAX + 1) * may_write
            elif not rules.awaited_by(run, launch):
                found, warning = follow(run, launch, launch.follower.cursor)
                read += [found.step] if found else []
                warnings += filter(None, [warning])
                assert warnings or read == due[: len(read)]
        assert read == [each for each in due if each in read] and (warnings or read == due)
        if may_write:
            assert sum(int(each.split()[5]) for each in warnings) == len(due) - len(read)


def test_a_parent_cannot_be_removed_under_a_branch_but_a_lost_step_can():
    Writer(run := Run("run")).commit(1, 2)
    rules.add_branch(run, 1, "branch", 7)
    with pytest.raises(RefusedError, match="'branch' starts from step 1"):
        rules.remove_run(run, [1, 2])
    rules.remove_checkpoints(run, [1], gives_up=True)
    assert (steps_of(run), list(rules.readable(run))) == ([2], [2])
