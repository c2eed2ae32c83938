"""A job whose saves do not commit must find out, and one that is ending must not hang."""

import multiprocessing
import time
from typing import Any

import numpy as np
import pytest
from harness import COMMITTED, PATIENCE, Cluster, as_in_a_new_process, eventually, in_background, outcome_of, tensor_of

from shardline import InvalidInputError, NotSavedError, Shard


def with_a_gap(rank: int) -> dict[str, Any]:
    return {"w": Shard(np.ones(2), (6,), (2 * rank,))}


def test_once_every_rank_has_waited_the_last_save_is_not_skipped(cluster: Cluster) -> None:
    with cluster.launch("run", 2) as job:
        assert [(ckpt.wait(0), ckpt.last_commit) for ckpt in job.ranks] == [(None, None)] * 2
        began = time.time()
        with cluster.frozen("coordinator-0"):
            job.begin(1)
            job.begin(2, ranks=[0])
            with pytest.raises(TimeoutError):
                job.ranks[0].wait(0.1)
        assert job.ranks[1].wait(PATIENCE) == COMMITTED
        job.begin(2, ranks=[1])  # in flight here, until this rank hears that the other has skipped it
        assert job.each(lambda ckpt: ckpt.wait(PATIENCE)) == [COMMITTED] * 2
        assert (commit := job.ranks[0].last_commit) and commit.step == 1 and began <= commit.time <= time.time()
        job.begin(3)
    assert cluster.steps("run") == [1, 3]
    assert [ckpt.last_commit and ckpt.last_commit.step for ckpt in job.ranks] == [3, 3]


@pytest.mark.parametrize("read", ["nothing", "the save before", "the last save"])
def test_close_raises_if_the_last_save_was_skipped_unnoticed(cluster: Cluster, read: str) -> None:
    job = cluster.launch("run", 1)
    with cluster.frozen("coordinator-0"):
        job.begin(1)
        (last,) = job.begin(2)
    if read == "the last save":
        assert last.wait().status == "skipped"
    else:
        assert read == "nothing" or job.ranks[0].wait(PATIENCE) == COMMITTED
        with pytest.raises(NotSavedError, match=r"step 2, did not commit \(skipped\)"):
            job.ranks[0].close()
    job.ranks[0].close()
    assert cluster.steps("run") == [1]


def test_an_outage_raises_from_no_save_but_does_from_close(cluster: Cluster) -> None:
    (ckpt,) = cluster.launch("run", 1, save_deadline=1).ranks
    cluster.local.kill("coordinator-0")
    for step in range(3):
        save = ckpt.save(step, {"w": tensor_of(step)})
        assert save._until_over(PATIENCE)  # which does not count as reading the outcome
    assert ckpt.last_commit is None
    with pytest.raises(NotSavedError, match=r"step 2, did not commit \(failed\)"):
        ckpt.close()


def test_close_raises_if_the_last_outcome_is_unknown(cluster: Cluster) -> None:
    (ckpt,) = cluster.launch("run", 1, save_deadline=1).ranks
    with cluster.frozen(cluster.agent("host-0")), pytest.raises(NotSavedError, match="may or may not"), ckpt:
        ckpt.save(1, {"w": tensor_of(1)})


def test_a_state_that_failed_twice_raises_from_the_next_save_unless_a_status_was_looked_at(healthy: Cluster) -> None:
    with healthy.launch("never-saves", 2) as job:
        job.each(lambda ckpt: ckpt.save(0, with_a_gap(ckpt.rank)).wait(PATIENCE))
        outcomes = job.each(lambda ckpt: ckpt.save(1, with_a_gap(ckpt.rank)).wait(PATIENCE))
        assert outcomes[0].status == "failed"
        informed = job.begin(2, ranks=[0])
        with pytest.raises(InvalidInputError, match=r"steps 0 and 1 both failed.*gap"):
            job.begin(2, ranks=[1])
        assert informed[0]._until_over(PATIENCE)
        job.commit(3)  # the error is raised once, and does not go back and forth between the ranks
        assert "rank 1" in outcome_of(informed).reason


def test_a_job_that_is_refused_for_not_restoring_is_stopped_at_its_next_save(healthy: Cluster) -> None:
    with healthy.launch("refused", 1) as other:
        as_in_a_new_process()
        job = healthy.launch("refused", 1)  # the run is still empty, so only the store can know
        other.commit(100)
    with job, pytest.raises(InvalidInputError, match="without having restored"):
        assert job.begin(1)[0]._until_over(PATIENCE)
        job.begin(2)


def test_an_exception_leaves_the_block_without_waiting_and_the_save_still_commits(healthy: Cluster) -> None:
    job = healthy.launch("crashed", 2, save_deadline=10 * PATIENCE)

    def crash() -> None:
        with job.ranks[0]:
            job.begin(1, ranks=[0])
            raise ZeroDivisionError

    assert isinstance(in_background(crash).exception(PATIENCE), ZeroDivisionError)
    with job.ranks[1]:
        assert outcome_of(job.begin(1, ranks=[1])) == COMMITTED


@pytest.mark.filterwarnings("ignore:.*multi-threaded")
def test_a_forked_child_is_refused_at_once_and_does_the_parent_no_harm(healthy: Cluster) -> None:
    with healthy.launch("forked", 2) as job:
        (ckpt, _), (save,) = job.ranks, job.begin(1, ranks=[0])

        def in_child() -> None:
            for call in (lambda: ckpt.save(2, {}), lambda: ckpt.restore({}), ckpt.steps, ckpt.wait, save.wait):
                with pytest.raises(InvalidInputError, match="forked child"):
                    call()
            ckpt.wait_staged()
            ckpt.close()

        (child := multiprocessing.get_context("fork").Process(target=in_child)).start()
        try:
            eventually(lambda: child.exitcode is not None)
        finally:
            child.kill()
        assert child.exitcode == 0
        assert outcome_of([save, *job.begin(1, ranks=[1])]) == COMMITTED
