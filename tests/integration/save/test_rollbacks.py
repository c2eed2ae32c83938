"""What a restore in the middle of a job does to its saves and snapshots."""

import secrets
from unittest import mock

import pytest
from harness import PATIENCE, Cluster, Job, eventually, tensor_of

from integration.save.test_snapshots import crash, crashing, snapshot
from shardline import Admin, Checkpointer, NotFoundError, NotSavedError


def ask_for_a_wrong_name(ckpt: Checkpointer) -> None:
    with pytest.raises(NotFoundError):
        ckpt.restore({"no such name": None})


@pytest.mark.parametrize("tries", [1, 2])
def test_a_restore_that_raises_on_every_rank_discards_no_snapshot(healthy: Cluster, tries: int) -> None:
    with crashing(healthy.launch(run := secrets.token_hex(8), 2)) as job:
        job.commit(1)
        assert snapshot(job, 50) == {"held"}
        for _ in range(tries):
            job.each(ask_for_a_wrong_name)
    healthy.assert_restores(run, 50)


def test_a_restart_gets_the_snapshot_though_only_the_rank_whose_restore_raised_has_died(healthy: Cluster) -> None:
    with crashing(healthy.launch(run := secrets.token_hex(8), 2)) as job:
        job.commit(1)
        assert snapshot(job, 50) == {"held"}
        ask_for_a_wrong_name(job.ranks[0])
        crash(Job(job.ranks[:1]))
        healthy.assert_restores(run, 50)


def test_a_restore_that_returns_at_the_second_try_keeps_the_snapshot(healthy: Cluster) -> None:
    with crashing(healthy.launch(run := secrets.token_hex(8), 2)) as job:
        job.commit(1)
        assert snapshot(job, 50) == {"held"}
        job.each(ask_for_a_wrong_name)
        assert job.restore_tensor(tensor_of(1))[0] == 1
    healthy.assert_restores(run, 50)


def test_a_flush_commits_the_snapshot_while_its_launch_restores(healthy: Cluster) -> None:
    with healthy.launch(run := secrets.token_hex(8), 1, keep_last=1) as job:
        job.commit(1)
        assert snapshot(job, 50) == {"held"}
        with job.ranks[0].pin() as pinned:
            assert Admin(healthy.store, healthy.token, PATIENCE).flush(run).step == 50
            pinned.fill(state := {"w": tensor_of(0)})
        assert (state["w"] == tensor_of(1)).all()
    assert healthy.steps(run) == [1, 50]


@pytest.mark.parametrize("rewind", [False, True])
def test_a_rollback_outlasts_close_only_with_a_rewind(healthy: Cluster, rewind: bool) -> None:
    with healthy.launch(run := secrets.token_hex(8), 2) as job:
        job.commit(1)
        assert snapshot(job, 50) == {"held"}
        assert job.each(lambda ckpt: ckpt.restore({}, rewind=rewind)) == [1, 1]
    assert healthy.steps(run) == ([1] if rewind else [1, 50])
    with healthy.launch(run, 2) as next_object:  # The process has the state of step 1 either way.
        next_object.commit(2)


def test_a_restore_reads_the_described_step_though_a_commit_has_retired_it(healthy: Cluster) -> None:
    with healthy.launch(run := secrets.token_hex(8), 2, keep_last=1) as job:
        job.commit(1)
        assert snapshot(job, 2) == {"held"}
        assert [each and each.step for each in job.each(Checkpointer.describe)] == [1, 1]
        assert Admin(healthy.store, healthy.token, PATIENCE).flush(run).step == 2
        assert healthy.steps(run) == [2]
        step, restored = job.restore_tensor(tensor_of(0))
        assert step == 1 and (restored == tensor_of(1)).all()
        eventually(lambda: len(healthy.stored_serials(run)) == 1)


def test_close_raises_for_a_lost_second_try_at_a_step_whose_first_try_is_committed(healthy: Cluster) -> None:
    (ckpt,) = healthy.launch(secrets.token_hex(8), 1).ranks
    ckpt.commit(100, {"try": 1})
    with mock.patch.object(ckpt._protocol.flights, "add", return_value="another save is in flight."):
        ckpt.save(100, {"try": 2}, generation=1)
    with pytest.raises(NotSavedError, match="The last save, of step 100"):
        ckpt.close()
