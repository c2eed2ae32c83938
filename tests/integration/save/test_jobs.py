"""What one job's mistakes may cost a run: rollbacks, fresh starts under an old name, rewinds and restarts."""

import time
from concurrent.futures import wait
from unittest import mock

import pytest
from commands import shardline
from harness import COMMITTED, PATIENCE, Cluster, Job, eventually, in_background, outcome_of, tensor_of
from proxy import PUT, before_nodes, holding
from trainer import Trainer

from integration.admin.test_monitoring import scrape
from shardline import InvalidInputError, LaunchError, NotFoundError


def commit_all(cluster: Cluster, run: str, *steps: int) -> None:
    with cluster.launch(run, 2) as job:
        job.restore_tensor(tensor_of(0))
        for step in steps:
            job.commit(step)


def rewind(job: Job, step: int) -> None:
    assert job.each(lambda ckpt: ckpt.restore({}, step, rewind=True)) == [step] * job.size


def test_a_save_that_one_rank_left_out_does_not_blend_into_the_try_after_a_rollback(healthy: Cluster) -> None:
    with healthy.launch("left-out", 4, save_deadline=10 * PATIENCE) as job:
        job.commit(100)
        first = job.begin(200, tensor_of(666), ranks=[0, 1, 2])
        assert job.restore_tensor(tensor_of(100))[0] == 100
        assert outcome_of(job.begin(200)) == COMMITTED
        assert "lacked rank 3 when the launch restored" in outcome_of(first).reason
    healthy.assert_restores("left-out", 200)


def test_a_restore_does_not_fail_a_save_that_every_rank_has_made(cluster: Cluster) -> None:
    nodes = before_nodes(cluster)
    with cluster.launch("run", 2) as job:
        with holding(nodes, PUT) as upload:
            saves = job.begin(1)
            upload.wait()
            restored = in_background(lambda: job.restore_tensor(tensor_of(1)))
            time.sleep(2)
        assert outcome_of(saves) == COMMITTED and restored.result(PATIENCE)[0] == 1


def test_overwrite_begins_a_run_again(healthy: Cluster) -> None:
    commit_all(healthy, "begun-again", 98, 99)
    with healthy.launch("begun-again", 2, overwrite=True) as job:
        for step in (1, 2, 3):
            job.commit(step)
    assert healthy.steps("begun-again") == [98, 99, 1, 2, 3]


def test_a_job_that_joins_restores_and_leaves_costs_the_running_one_nothing(cluster: Cluster) -> None:
    with cluster.launch("run", 2) as main:
        main.commit(1)
        with cluster.launch("run", 3, site="evaluator") as evaluator:
            assert evaluator.restore_tensor(tensor_of(1))[0] == 1
            main.commit(2)
        nodes = before_nodes(cluster)
        with holding(nodes, PUT) as upload:
            saves = main.begin(3)
            upload.wait()
            with cluster.frozen(cluster.agent("host-0")), cluster.launch("run", 1, site="evaluator") as evaluator:
                assert evaluator.restore_tensor(tensor_of(2))[0] == 2
        assert outcome_of(saves) == COMMITTED
        main.commit(4)


@pytest.mark.parametrize("read_only", [False, True])
def test_a_restart_waits_for_the_upload_of_the_job_that_died(cluster: Cluster, read_only: bool) -> None:
    nodes, trainer = before_nodes(cluster), Trainer(cluster, "run", 0, 1, "old")
    trainer.joined.result(PATIENCE)
    with holding(nodes, PUT) as upload:
        trainer.save_and_die(1)
        upload.wait()
        job = cluster.closing(cluster.launch("run", 2, read_only=read_only, timeout=10))
        restored = in_background(lambda: job.restore_tensor(tensor_of(1)))
        assert not wait([restored], 15).done  # longer than `timeout`, since the save's progress is the restore's
    assert restored.result(PATIENCE)[0] == 1


def test_a_restart_gives_up_a_save_whose_host_is_silent_and_says_so(cluster: Cluster) -> None:
    nodes, trainer = before_nodes(cluster), Trainer(cluster, "run", 0, 1, "old", save_deadline=10 * PATIENCE)
    trainer.joined.result(PATIENCE)
    (leader,) = cluster.processes("coordinator")
    with holding(nodes, PUT) as upload:
        trainer.save_and_die(1)
        upload.wait()
        eventually(lambda: scrape(leader.metrics_port)["writers run"] == 0)
        with cluster.frozen(cluster.agent("old")), cluster.launch("run", 2) as job:
            assert job.restore_tensor(tensor_of(1))[0] is None
    eventually(lambda: scrape(leader.metrics_port)["saves_total run failed"] == 1)
    assert "aborted step 1: A restore did not wait for step 1: the host of rank 0" in cluster.log(leader.name)


def test_a_save_that_a_newer_launch_cuts_off_is_logged_and_counted(cluster: Cluster) -> None:
    (leader,) = cluster.processes("coordinator")
    with cluster.launch("run", 2) as old:
        partial = old.begin(1, ranks=[0])
        eventually(lambda: cluster.status().saves)
        with cluster.launch("run", 2) as new:
            new.commit(2)
        assert "fenced" in outcome_of(partial).reason
    assert scrape(leader.metrics_port)["saves_total run failed"] == 1
    assert "aborted step 1" in cluster.log(leader.name)


def test_a_rewind_outlasts_the_job_and_the_catalog(cluster: Cluster) -> None:
    with cluster.launch("run", 2) as job:
        job.commit(100)
        job.commit(200)
        rewind(job, 100)
        assert job.ranks[0].steps() == [200, 100]
    cluster.restart("coordinator-0", emptied=True)
    shardline(cluster, "recover")
    cluster.assert_restores("run", 100)
    cluster.assert_restores("run", 200, named=True)
    shardline(cluster, "rm", "run", 200)


def test_a_rewind_aborts_its_own_upload_and_fences_older_launches(cluster: Cluster) -> None:
    nodes = before_nodes(cluster)
    with cluster.launch("run", 2) as job:
        job.commit(1)
        with holding(nodes, PUT) as upload:
            doomed = job.begin(2)
            upload.wait()
            rewind(job, 1)
        assert "rewound" in outcome_of(doomed).reason
        with holding(nodes, PUT) as upload, cluster.launch("run", 1, site="new") as new:
            doomed = job.begin(2)
            upload.wait()
            rewind(new, 1)
        assert "fenced" in outcome_of(doomed).reason
        with pytest.raises(LaunchError, match="fenced"):
            rewind(job, 1)
    assert cluster.steps("run") == [1]
    eventually(lambda: cluster.stored_serials("run") == {1})


def test_a_script_that_rewinds_at_every_start_is_stopped_before_it_discards_progress(healthy: Cluster) -> None:
    commit_all(healthy, "left-in", 1, 2)
    for _ in range(2):  # it crashed before its first commit, so nothing is lost by rewinding again
        with healthy.launch("left-in", 2) as job:
            rewind(job, 1)
    with healthy.launch("left-in", 2) as running:
        running.restore_tensor(tensor_of(1))
        running.commit(3)
        with healthy.launch("left-in", 2) as job, pytest.raises(InvalidInputError, match="since committed step 3"):
            rewind(job, 1)
        running.commit(4)
    with healthy.launch("left-in", 2, overwrite=True) as job:
        rewind(job, 1)
    healthy.assert_restores("left-in", 1)


def test_a_rewind_needs_a_writer_a_step_that_exists_and_ranks_that_agree(healthy: Cluster) -> None:
    with healthy.launch("bad-rewinds", 1) as running:
        running.commit(1)
        with (
            healthy.launch("bad-rewinds", 1, read_only=True) as job,
            pytest.raises(InvalidInputError, match="read-only"),
        ):
            rewind(job, 1)
        with healthy.launch("bad-rewinds", 2) as job:
            with pytest.raises(NotFoundError):
                rewind(job, 7)
            assert job.ranks[0].restore({}, 1) == 1
            with pytest.raises(InvalidInputError, match="another rank asked for step=1, rewind=False"):
                job.ranks[1].restore({}, 1, rewind=True)
        running.commit(2)


def test_an_operator_s_rewind_fences_even_a_job_that_has_not_saved_yet(healthy: Cluster) -> None:
    commit_all(healthy, "from-outside", 1, 2)
    with healthy.launch("from-outside", 2) as job:
        assert job.restore_tensor(tensor_of(2))[0] == 2
        shardline(healthy, "rewind", "from-outside", 7, exits=5)
        shardline(healthy, "rewind", "from-outside", 1)
        job.assert_is_fenced()
    healthy.assert_restores("from-outside", 1)
    commit_all(healthy, "from-outside", 3)
    assert "--overwrite" in shardline(healthy, "rewind", "from-outside", 1, exits=6)
    shardline(healthy, "rewind", "from-outside", 1, "--overwrite")
    assert healthy.steps("from-outside") == [2, 3, 1]


def test_a_save_in_the_middle_of_a_restore_is_refused(healthy: Cluster) -> None:
    """A signal handler could otherwise commit arrays that are partly of the restored step."""
    with healthy.launch("half-restored", 1) as job:
        job.commit(1)
        interrupt = mock.patch("shardline.worker.restore.pinned.Pinned.fill_flat", lambda *_, **__: job.begin(2))
        with interrupt, pytest.raises(InvalidInputError, match="mix two steps"):
            job.restore_tensor(tensor_of(1))
    assert healthy.steps("half-restored") == [1]
