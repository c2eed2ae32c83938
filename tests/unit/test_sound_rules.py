"""Which step is the sound one, and what retention and rewinds make of it."""

import pytest

from shardline.coordinator.records import retention, rules
from shardline.errors import RefusedError
from shardline.format.records import Attempt, Branch, Checkpoint, NaNs, RetentionChange, Run, SaveOutcome
from shardline.format.segments import Segment
from shardline.format.soundness import newest_sound
from shardline.worker.soundness import FirstNaN


class Job:
    """A negative number stands for that step with a NaN."""

    def __init__(self, keep_last=2):
        self.run, self.sequence = Run("run"), 0
        self.intent = rules.Intent(retention=RetentionChange(keep_last))
        rules.begin_launch(self.run, "job", 1, False, ())
        rules.complete_launch(self.run, "job", 0)
        self.launch = self.run.launches[0]

    def commit(self, *steps, is_rescue=False):
        for step in steps:
            self.sequence += 1
            attempt = Attempt(abs(step), self.sequence, self.launch.restores)
            serial = rules.open_save(self.run, "job", attempt, 60, self.intent, self.sequence)
            manifest, nans = (Segment(serial, 1, 1, 0),), NaNs.among(["w"] * (step < 0))
            checkpoint = Checkpoint(
                serial, abs(step), self.launch.epoch, 1, 1, manifest, is_rescue=is_rescue, nans=nans
            )
            rules.commit_save(self.run, "job", checkpoint, (), self.intent)
        return [each.step * (-1 if each.nans else 1) for each in self.run.checkpoints]

    def restore_sound(self, rewinds=False):
        rules.pin_restore(self.run, "job", self.launch.restores, None, rewinds, want="sound")
        pin = self.launch.pins.pop()
        assert not pin.refusal
        return pin.checkpoint and pin.checkpoint.step, pin.passed_step


@pytest.mark.parametrize("is_rescue", [False, True])
def test_the_newest_sound_step_stays_until_there_is_a_newer_one(is_rescue):
    job = Job()
    assert job.commit(1, 2, -3, -4, -5, -6, is_rescue=is_rescue) == [2, -5, -6]
    assert retention.reasons(job.run)[2] == ["sound"]
    assert job.restore_sound() == (2, 6)
    assert job.commit(7, is_rescue=is_rescue) == [-6, 7]
    assert job.restore_sound() == (7, None)


def test_a_trainers_release_leaves_the_sound_step():
    job = Job(keep_last=1)
    job.commit(1)
    rules.set_spared(job.run, "job", 1, True)
    job.commit(-2)
    rules.set_spared(job.run, "job", 1, False)
    assert job.commit() == [1, -2]


def test_a_step_that_the_job_is_about_to_replace_is_not_the_one_that_stays():
    job = Job(keep_last=3)
    job.commit(10, 20, 30)
    assert job.commit(-11, -12, -13, -20, -30) == [10, -13, -20, -30]


def test_a_step_that_a_rewind_has_left_counts_only_if_there_is_no_other():
    job = Job(keep_last=5)
    job.commit(-1, 2, -3, 4)
    rules.rewind(job.run, 3, False)
    assert newest_sound(job.run).step == 2
    rules.rewind(job.run, 1, False)
    assert newest_sound(job.run).step == 4


def test_a_run_may_go_back_to_its_sound_step_each_time_it_diverges():
    job = Job()
    job.commit(1)
    for _ in range(3):
        job.commit(-2, -3, -4)
        assert job.restore_sound(rewinds=True) == (1, 4)
        assert job.commit()[-1] == 1
    job.commit(-2)
    with pytest.raises(RefusedError, match="rewound to step 1 before"):
        rules.rewind(job.run, 1, False)
    rules.rewind(job.run, 1, False, is_sound=True)


@pytest.mark.parametrize("by_an_operator", [False, True])
def test_a_rewind_that_finds_the_latest_step_sound_bars_no_later_one(by_an_operator):
    job = Job()
    job.commit(1)
    if by_an_operator:
        rules.rewind(job.run, 1, False, is_sound=True)
        assert not job.run.rewinds
    else:
        assert job.restore_sound(rewinds=True) == (1, None)
        job.commit(2)
    rules.rewind(job.run, 1, False)
    assert 1 in job.run.rewinds


def test_a_rewind_that_finds_no_sound_step_changes_nothing():
    job = Job()
    job.commit(-1, -2)
    assert job.restore_sound(rewinds=True) == (None, 2)
    assert (job.commit(), job.run.rewinds, job.launch.rewound) == ([-1, -2], {}, 0)


def test_a_save_with_a_nan_does_not_replace_the_only_sound_step():
    job = Job()
    assert job.commit(1, 2, -2) == [1, -2]
    with pytest.raises(RefusedError, match="the only sound step"):
        job.commit(-1)


def test_the_only_sound_step_makes_way_for_a_commit_that_cannot_be_refused():
    job = Job(keep_last=1)
    job.intent = job.intent._replace(overwrite=True)
    job.commit(1, -1, -2, -3)
    assert (newest_sound(job.run).step, newest_sound(job.run).saved_step) == (-1, 1)


def test_a_run_that_is_begun_again_with_nans_keeps_the_last_sound_step_of_the_experiment_before():
    job = Job(keep_last=1)
    job.commit(1)
    rules.begin_launch(job.run, "again", 1, False, ())
    job.launch.token, job.run.launches[1].token, job.launch = "old", "job", job.run.launches[1]
    job.intent = job.intent._replace(overwrite=True)
    assert job.commit(-2, -3) == [1, -3]


def test_a_rank_warns_once_for_each_divergence_even_if_it_hears_a_commit_again(caplog):
    job, first, heard = Job(), FirstNaN(), list[SaveOutcome]()
    for step in (1, -2, -3, 4, -5, -6):
        job.commit(step)
        for outcome in (job.launch.last_commit, *heard):
            first.hear(outcome)
        heard.append(job.launch.last_commit)
    assert [each.split(",")[0] for each in caplog.messages] == ["Step 2 is committed", "Step 5 is committed"]


@pytest.mark.parametrize("is_same_process", [False, True])
def test_a_run_that_is_begun_again_does_not_go_back_to_the_experiment_before(is_same_process):
    job = Job(keep_last=3)
    job.commit(1, 200)
    rules.begin_launch(job.run, "again", 1, False, ())
    job.launch.token, job.run.launches[1].token, job.launch = "old", "job", job.run.launches[1]
    job.intent = job.intent._replace(
        overwrite=True, resumed=[(job.run.launches[0].last_commit.point,) * is_same_process]
    )
    job.commit(-5)
    assert newest_sound(job.run) is None


def test_a_parent_keeps_its_step_until_the_branch_has_a_sound_one():
    job = Job()
    branch = Branch("run", 0, Checkpoint(1, 1, 1, 1, 1, ()))
    job.commit(-2)
    assert rules.is_needed(branch, job.run)
    job.commit(3)
    assert not rules.is_needed(branch, job.run)
