"""A job's first save must continue the run."""

import numpy as np
import pytest
from harness import PATIENCE, Cluster, as_in_a_new_process, in_background, tensor_of
from run_record import Writer, steps_of

from shardline import InvalidInputError, NotFoundError, NotSavedError
from shardline.coordinator.records import rules
from shardline.coordinator.records.store import copy_of
from shardline.format.records import Run


def assert_is_refused(run: Run, job: Writer, step: int, words: str) -> None:
    before = copy_of(run).checkpoints, run.writer_epoch, run.next_serial
    with pytest.raises(InvalidInputError, match=f"{words}.*restore.*rewind.*another run name.*overwrite=True"):
        job.open(step)
    assert (run.checkpoints, run.writer_epoch, run.next_serial) == before


def test_a_job_must_have_restored_and_may_not_count_from_below_that_step() -> None:
    Writer(run := Run("run")).commit(100)
    assert_is_refused(run, Writer(run), 101, "without having restored")
    assert_is_refused(run, tuner := Writer(run).restore(), 99, "resumed from step 100")
    tuner.commit(100, 1)  # only the first must continue the run
    Writer(run, overwrite=True).commit(0)


@pytest.mark.parametrize("is_rescue", [False, True])
@pytest.mark.parametrize("found", [[], [100]])
def test_a_restore_goes_stale_at_the_third_commit_even_if_its_checkpoint_is_gone(
    found: list[int], is_rescue: bool
) -> None:
    real = Writer(run := Run("run"), keep_last=1).commit(*found)
    late = Writer(run).restore()
    real.commit(200, 300, is_rescue=is_rescue)
    rules.require_continuation(run, late.launch, 101, rules.Intent([late.points]))
    real.commit(400, is_rescue=is_rescue)
    assert_is_refused(run, late, 500, "3 or more commits")
    late.restore().commit(500)


def test_a_restore_goes_stale_at_somebody_else_s_rewind_but_not_at_the_job_s_own() -> None:
    older = Writer(run := Run("run"), keep_last=9).commit(1, 2, 3, 4, 5)
    job = Writer(run).restore()
    older.restore(1, rewind=True)
    assert_is_refused(run, job, 6, "somebody else's rewind")
    job = Writer(run).restore().restore(5, rewind=True)
    job.commit(2)  # which is below the second restore, and continues the first


def test_one_restore_must_pass_both_tests_and_one_is_enough() -> None:
    Writer(run := Run("run"), keep_last=9).commit(1, 2, 3, 4)
    job = Writer(run).restore().restore(1)
    assert_is_refused(run, job, 3, "resumed from step 4")
    job.commit(5)


def test_a_launch_that_takes_over_a_step_is_as_old_as_the_job_that_restored_it() -> None:
    Writer(run := Run("run")).commit(1)
    loader, successor = Writer(run).restore(), Writer(run).restore()
    first, second = Writer(run), Writer(run)
    first.points = second.points = loader.points
    first.commit(2)
    successor.commit(2)
    (third := Writer(run)).points = loader.points
    assert third.open(3) is None
    assert [each.is_fenced for each in (first, third, successor)] == [True, True, False]


def test_a_newer_job_s_first_save_closes_the_open_save_of_an_older_one() -> None:
    old, new = Writer(run := Run("run")), Writer(run)
    old.open(1)
    serial = new.open(1)
    assert old.is_fenced and rules.open_serials(run) == [serial]


def test_an_import_must_be_above_the_highest_step_even_if_a_job_commits_after_the_command_has_looked() -> None:
    job, late = Writer(run := Run("run")), Writer(run, is_import=True)
    job.commit(5)
    with pytest.raises(InvalidInputError, match="has reached step 5"):
        late.open(5)
    late.commit(6)
    assert steps_of(run) == [5, 6]


def test_a_save_raises_at_once_if_its_worker_can_know_that_it_would_be_refused(healthy: Cluster) -> None:
    with healthy.launch("known", 2, keep_last=4) as main:
        for step in (97, 98, 99, 100):
            main.commit(step)
        for asked, step, words in [((), 101, "without having"), ((None,), 1, "higher"), ((97,), 101, "3 or more")]:
            as_in_a_new_process()
            with healthy.launch("known", 1) as stray:
                for each in asked:
                    stray.restore_tensor(tensor_of(0), each)
                with pytest.raises(InvalidInputError, match=words):
                    stray.begin(step)
        main.commit(101)  # a refused save fences nobody
    assert healthy.steps("known") == [98, 99, 100, 101]


def test_the_store_s_refusal_stops_the_job_at_its_next_save_until_it_restores(healthy: Cluster) -> None:
    with healthy.launch("idled", 2) as real, healthy.launch("idled", 2) as debugger:
        real.commit(1)
        debugger.restore_tensor(tensor_of(0))
        for step in (2, 3, 4):
            real.commit(step)
        outcome = debugger.save_tensor(5)
        assert outcome.status == "failed"
        for rank in range(2):
            with pytest.raises(InvalidInputError, match="3 or more commits"):
                debugger.begin(6, ranks=[rank])
        real.commit(5)
        debugger.restore_tensor(tensor_of(0))
        debugger.commit(6)


@pytest.mark.parametrize("verb", ["commit", "save"])
def test_a_job_with_only_one_save_is_stopped_by_commit_or_by_close(healthy: Cluster, verb: str) -> None:
    with healthy.launch(run := f"only-one-{verb}", 1) as other:
        as_in_a_new_process()
        (stray,) = healthy.launch(run, 1).ranks
        other.commit(5)
    with pytest.raises(InvalidInputError, match="without having restored") as raised, stray:
        getattr(stray, verb)(6, {"w": np.zeros(1)})
    assert isinstance(raised.value, NotSavedError)


def test_a_restart_that_found_nothing_just_before_the_first_commit_goes_on(healthy: Cluster) -> None:
    with healthy.launch("found-nothing", 1) as old, healthy.launch("found-nothing", 2) as new:
        assert new.restore_tensor(tensor_of(0))[0] is None
        old.commit(100)
        new.commit(50)


def test_a_restore_that_raised_on_one_rank_does_not_count(healthy: Cluster) -> None:
    with healthy.launch("half-refused", 1) as earlier:
        earlier.commit(5)
    with healthy.launch("half-refused", 2) as job:
        failing = in_background(lambda: job.ranks[1].restore({"of another model": np.zeros(1)}))
        assert job.ranks[0].restore({}) == 5
        assert isinstance(failing.exception(PATIENCE), NotFoundError)
        (save,) = job.begin(6, ranks=[0])
        with pytest.raises(InvalidInputError, match="without having restored"):
            job.begin(6, ranks=[1])
        assert save.wait(PATIENCE).status == "failed"


def test_a_program_may_load_with_one_object_and_open_another_for_each_save(healthy: Cluster) -> None:
    def save(step: int) -> str:
        with healthy.launch("each-save", 2, keep_last=2) as job:
            return job.save_tensor(step).reason

    for first in (1, 5):
        as_in_a_new_process()
        with healthy.launch("each-save", 2, read_only=True) as loader:
            loader.restore_tensor(tensor_of(0))
        assert not any(map(save, range(first, first + 4)))
    assert healthy.steps("each-save") == [7, 8]
    with pytest.raises(InvalidInputError, match="resumed from step 8"):
        save(1)
