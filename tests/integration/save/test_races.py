"""Launches, saves, restores and retention, each forced into its worst order against another."""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
from harness import (
    COMMITTED,
    PATIENCE,
    Cluster,
    Job,
    eventually,
    in_background,
    on_every_rank,
    outcome_of,
    split,
    tensor_of,
)
from proxy import GET, PUT, before_nodes, holding
from trainer import Trainer

from shardline import LaunchError, PinExpiredError, UnavailableError

LARGER_THAN_THE_WINDOW = (4096, 5000)


@pytest.fixture
def short_pins(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path, coordinator_args=["--pin-seconds", "10"]) as cluster:
        yield cluster


def test_an_old_launch_that_wakes_cannot_write_a_step_that_the_new_one_has_reused(cluster: Cluster) -> None:
    with cluster.launch("run", 2, site="old") as old:
        old.commit(1)
        with cluster.frozen(cluster.agent("old-0"), cluster.agent("old-1")):
            stale = old.begin(2, tensor_of(666))
            with cluster.launch("run", 2, site="new") as new:
                new.commit(2)
        assert outcome_of(stale).status == "failed"
        assert "newer launch" in outcome_of(stale).reason
        old.assert_is_fenced()
    cluster.assert_restores("run", 2)


def test_an_old_launch_that_wakes_in_mid_upload_leaves_no_bytes_in_the_reused_step(cluster: Cluster) -> None:
    nodes = before_nodes(cluster)
    with cluster.launch("run", 1, site="old") as old:
        with holding(nodes, PUT) as puts:
            stale = old.begin(1, tensor_of(666))
            puts.wait(len(nodes))
            with holding(nodes, PUT, let_pass=100), cluster.frozen(cluster.agent("old-0")):
                with cluster.launch("run", 1, site="new") as new:
                    new.commit(1)
                puts.release()
        assert "newer launch" in outcome_of(stale).reason
    cluster.assert_restores("run", 1)
    eventually(lambda: cluster.stored_serials("run") == {2})


@pytest.mark.parametrize("new_is_complete", [True, False])
def test_an_old_launch_whose_last_rank_joins_after_the_new_has_started_cannot_take_the_run(
    cluster: Cluster, new_is_complete: bool
) -> None:
    def has_started(launch: str) -> bool:
        return any(launch.encode() in note.read_bytes() for note in cluster.folder("node-0").glob("notes/run.*"))

    old_first = in_background(lambda: cluster.join("run", 0, 2, "launch-old", "old-0"))
    eventually(lambda: has_started("launch-old"))
    new_first = in_background(lambda: cluster.join("run", 0, 2, "launch-new", "new-0"))
    eventually(lambda: has_started("launch-new"))
    old = None if new_is_complete else Job([cluster.join("run", 1, 2, "launch-old", "old-1"), old_first.result()])
    with Job([cluster.join("run", 1, 2, "launch-new", "new-1"), new_first.result()][::-1]) as new:
        new.commit(1)
        if old:
            with Job(old.ranks[::-1]) as fenced:
                fenced.assert_is_fenced()
        else:
            with pytest.raises(LaunchError, match="newer launch"):
                cluster.join("run", 1, 2, "launch-old", "old-1")
            assert isinstance(old_first.exception(PATIENCE), LaunchError)
        new.commit(2)
        assert new.ranks[0].steps() == [1, 2]


def test_an_old_launch_that_joins_last_and_saves_first_cannot_take_the_run(cluster: Cluster) -> None:
    first = in_background(lambda: cluster.join("run", 0, 2, "launch-old", "old-0"))
    eventually(lambda: any(b"launch-old" in note.read_bytes() for note in cluster.folder("node-0").glob("notes/run.*")))
    with cluster.launch("run", 2) as new:
        with Job([cluster.join("run", 1, 2, "launch-old", "old-1"), first.result()][::-1]) as old:
            old.commit(1)
            new.commit(2)
            old.assert_is_fenced()
        new.commit(3)


def test_commits_and_retention_between_two_ranks_restore_calls_do_not_split_them(healthy: Cluster) -> None:
    early, late = np.zeros_like(tensor_of(1)), np.zeros_like(tensor_of(1))
    with healthy.launch("between", 1, keep_last=1) as writer, healthy.launch("between", 2, read_only=True) as readers:
        writer.commit(1)
        assert readers.ranks[0].restore({"w": early}) == 1
        writer.commit(2)
        writer.commit(3)
        assert healthy.steps("between") == [3]
        eventually(lambda: healthy.stored_serials("between") == {1, 3})
        assert readers.ranks[1].restore({"w": late}) == 1
        assert np.array_equal(early, tensor_of(1))
        assert np.array_equal(late, tensor_of(1))
        eventually(lambda: healthy.stored_serials("between") == {3})
        assert readers.restore_tensor(tensor_of(3))[0] == 3


def test_a_reader_paused_past_its_pin_gets_a_clear_error_and_never_other_bytes(short_pins: Cluster) -> None:
    cluster, shape = short_pins, LARGER_THAN_THE_WINDOW
    nodes = before_nodes(cluster)
    with cluster.launch("run", 1, keep_last=1) as writer:
        writer.commit(1, tensor_of(1, shape))
        reader = Trainer(cluster, "run", 0, 1, "reader", read_only=True)
        with holding(nodes, GET) as gets:
            restoring = reader.restore(shape)
            gets.wait()
            with cluster.frozen(reader.pid):
                gets.release()
                writer.commit(1, tensor_of(666, shape))  # the same step, names and shape
                eventually(lambda: cluster.stored_serials("run") == {2})
    with pytest.raises(PinExpiredError, match="pin"):
        restoring.result(PATIENCE)


def test_a_rank_that_comes_after_the_pin_has_expired_does_not_resolve_again(short_pins: Cluster) -> None:
    cluster = short_pins
    with cluster.launch("run", 1, keep_last=1) as writer, cluster.launch("run", 2, site="r", read_only=True) as readers:
        writer.commit(1)
        assert readers.ranks[0].restore({}) == 1
        with cluster.frozen(cluster.agent("r-0"), cluster.agent("r-1")):
            writer.commit(2)
            eventually(lambda: cluster.stored_serials("run") == {2})
        with pytest.raises(PinExpiredError, match="pin"):
            readers.ranks[1].restore({"w": np.zeros_like(tensor_of(1))})


def test_a_restore_that_one_rank_gave_up_unheard_is_still_answered_for_another(cluster: Cluster) -> None:
    with cluster.launch("run", 2) as job:
        job.commit(1)
        impatience = mock.patch.object(job.ranks[0]._chooser, "_timeout", 0.5)
        with cluster.frozen(cluster.agent("host-0")), impatience, pytest.raises(UnavailableError):
            job.ranks[0].restore({})
        retry = in_background(lambda: job.ranks[0].restore({}))
        assert [job.ranks[1].restore({}), job.ranks[1].restore({}), retry.result(PATIENCE)] == [1, 1, 1]


def test_a_reader_that_is_slow_but_alive_keeps_its_pin(tmp_path: Path) -> None:
    with (
        Cluster(tmp_path, coordinator_args=["--pin-seconds", "6"]) as cluster,
        cluster.launch("run", 1, keep_last=1) as writer,
        cluster.launch("run", 2, read_only=True) as readers,
    ):
        writer.commit(1)
        assert readers.ranks[0].restore({}) == 1
        writer.commit(2)
        time.sleep(12)
        assert readers.ranks[1].restore({"w": np.zeros_like(tensor_of(1))}) == 1


def test_ranks_that_skip_alternate_steps_fall_back_into_step(cluster: Cluster) -> None:
    with cluster.launch("run", 2) as job:
        first, second = job.begin(1, ranks=[0]), job.begin(2, ranks=[0])
        assert outcome_of(first + job.begin(1, ranks=[1])) == COMMITTED
        with cluster.frozen("coordinator-0"):
            # Each now waits for the other in a step that the other has skipped.
            second += job.begin(2, ranks=[1])
            third, fourth = job.begin(3), job.begin(4)
        assert [outcome_of(saves).status for saves in (second, third, fourth)] == ["skipped"] * 3
        job.commit(5)
        assert cluster.steps("run") == [1, 5]


def test_a_step_that_one_rank_missed_commits_when_all_try_it_again(healthy: Cluster) -> None:
    with healthy.launch("missed", 2, hosts=1, save_deadline=10) as job:
        assert "rank 1" in outcome_of(job.begin(1, tensor_of(666), ranks=[0])).reason
        assert job.ranks[1].steps() == []  # this answer comes behind the news of the abort
        job.commit(1)
    healthy.assert_restores("missed", 1)


def test_a_late_rank_s_first_try_is_not_mixed_with_the_others_second(cluster: Cluster) -> None:
    with cluster.launch("run", 2, save_deadline=10) as job:
        with cluster.frozen(cluster.agent("host-1")):
            early, late = job.begin(1, tensor_of(666))
            assert "rank 1" in early.wait(PATIENCE).reason
            again = job.begin(1, ranks=[0])
        assert late.wait(PATIENCE).status == "failed"
        assert outcome_of(again + job.begin(1, ranks=[1])) == COMMITTED
    cluster.assert_restores("run", 1)


def test_a_late_rank_s_state_is_not_mixed_with_one_that_the_others_reached_after_a_rollback(healthy: Cluster) -> None:
    with healthy.launch("rolled-back", 2, hosts=1, save_deadline=10) as job:
        job.commit(1)
        assert "rank 1" in outcome_of(job.begin(2, tensor_of(666), ranks=[0])).reason
        assert job.ranks[1].steps() == [1]  # this answer comes behind the news of the abort
        assert job.ranks[0].restore({}) == 1
        retrained, late = job.begin(2, ranks=[0]), job.begin(2, tensor_of(666), ranks=[1])
        assert "lacked rank 0 when the launch restored" in outcome_of(late).reason
        assert job.ranks[1].restore({}) == 1
        assert outcome_of(retrained + job.begin(2, ranks=[1])) == COMMITTED
    healthy.assert_restores("rolled-back", 2)


def test_a_late_rank_is_not_stopped_for_being_one_rollback_behind_the_others(healthy: Cluster) -> None:
    with healthy.launch("a-rollback-behind", 2, hosts=1, save_deadline=10) as job:
        job.commit(1)
        assert "rank 1" in outcome_of(job.begin(2, ranks=[0])).reason
        assert job.ranks[1].steps() == [1]  # this answer comes behind the news of the abort
        assert job.ranks[0].restore({}) == 1
        assert outcome_of(job.begin(2, ranks=[1])).status == "failed"
        assert outcome_of(job.begin(3, ranks=[1])).status == "failed"
        assert job.ranks[1].restore({}) == 1
        job.commit(2)


def test_after_a_rollback_from_200_to_100_a_commit_of_120_is_the_latest(healthy: Cluster) -> None:
    with healthy.launch("rollback", 2, keep_last=2) as job:
        job.commit(100)
        job.commit(200)
    with healthy.launch("rollback", 3, keep_last=2) as job:
        step, restored = job.restore_tensor(tensor_of(100), 100)
        assert step == 100
        assert np.array_equal(restored, tensor_of(100))
        job.commit(120)
        assert healthy.steps("rollback") == [200, 120]
        healthy.assert_restores("rollback", 120)
        job.commit(140)
        assert healthy.steps("rollback") == [200, 120, 140]  # the highest stays until the run has passed it


def test_the_first_save_returns_with_everything_but_the_workers_frozen(cluster: Cluster) -> None:
    servers = [process.name for process in cluster.local.processes]
    shards = [split(tensor_of(1), rank, 4) for rank in range(4)]
    with cluster.launch("run", 4) as job:
        with cluster.frozen(*servers, cluster.agent("host-0"), cluster.agent("host-1")):
            saves = job.each(lambda ckpt: ckpt.save(1, {"w": shards[ckpt.rank]}))
            for shard in shards:
                shard.data[:] = 0
            assert [save.wait(0).status for save in job.begin(2)] == ["skipped"] * 4
            with pytest.raises(TimeoutError):
                saves[0].wait(0)
        assert outcome_of(saves) == COMMITTED
    cluster.assert_restores("run", 1)


def test_a_sweep_takes_nothing_from_a_slow_save(cluster: Cluster) -> None:
    nodes = before_nodes(cluster)
    with cluster.launch("run", 2, keep_last=1) as job, contextlib.ExitStack() as reading:
        job.commit(1)
        reader = reading.enter_context(cluster.launch("run", 1, site="reader", read_only=True))
        reading.enter_context(reader.ranks[0].pin())
        job.commit(2)
        with holding(nodes, PUT, let_pass=1) as puts:  # each host has one fragment for each node
            saves = job.begin(3)
            puts.wait(len(nodes))
            eventually(lambda: sum(path.parent.name == "3" for path in cluster.fragments("run")) == len(nodes))
            assert 1 in cluster.stored_serials("run")
            reading.close()  # the nodes now hear that step 1 is dead
            eventually(lambda: 1 not in cluster.stored_serials("run"))
            assert sum(path.parent.name == "3" for path in cluster.fragments("run")) >= len(nodes)
        assert outcome_of(saves) == COMMITTED
    cluster.assert_restores("run", 3)


def test_two_runs_with_equal_steps_names_and_launches_do_not_meet(healthy: Cluster) -> None:
    def launch(run: str) -> Job:
        return Job(
            on_every_rank(range(2), lambda rank: healthy.join(run, rank, 2, "same", f"host-{rank}", keep_last=1))
        )

    with launch("twin") as one, launch("twin.1") as other:
        saves = one.begin(1, tensor_of(10), [0]) + other.begin(1, tensor_of(20)) + one.begin(1, tensor_of(10), [1])
        assert outcome_of(saves) == COMMITTED
        healthy.assert_restores("twin", 1, tensor_of(10))
        one.commit(2)
        eventually(lambda: healthy.stored_serials("twin") == {2})
        healthy.assert_restores("twin.1", 1, tensor_of(20))
        other.commit(2)


def test_a_rank_that_makes_a_try_after_its_deadline_does_not_blend_into_the_next(healthy: Cluster) -> None:
    def state_of(rank: int, attempt: int) -> dict[str, object]:
        return {"w": split(tensor_of(attempt), rank, 2), "tokens seen": attempt}

    with healthy.launch("blend", 2, hosts=1, save_deadline=5) as job:
        assert job.ranks[0].save(1, state_of(0, 1)).wait(PATIENCE).status == "failed"
        job.ranks[1].steps()  # its answer comes after the news of the abort
        outcome = job.save(1, lambda rank: state_of(rank, 1 if rank else 2))
        assert outcome.status == "failed"
        assert "'tokens seen' differs" in outcome.reason
        assert job.ranks[0].steps() == []
