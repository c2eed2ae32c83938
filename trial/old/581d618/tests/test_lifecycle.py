"""Launches, skips, deadlines, pins and retention on a running store."""

from pathlib import Path

import numpy as np
import pytest
from harness import PATIENCE, Cluster, eventually, split, tensor_of

from shardline import Outcome, Shard


def test_retention_keeps_the_last_few_and_frees_the_rest(healthy: Cluster) -> None:
    with healthy.launch("kept", 2, keep_last=2) as job:
        assert job.ranks[0].steps() == []
        for step in (10, 20, 30, 40):
            job.commit(step)
        assert job.ranks[0].steps() == [30, 40]
    eventually(lambda: len(healthy.stored_serials("kept")) == 2)
    healthy.assert_restores("kept", 30, named=True)
    healthy.assert_restores("kept", 40)


def test_a_step_committed_again_replaces_the_older_one(healthy: Cluster) -> None:
    with healthy.launch("again", 2) as job:
        job.commit(1)
        job.commit(2)
        job.commit(1, tensor_of(99))
        assert job.ranks[0].steps() == [2, 1]
    healthy.assert_restores("again", 1, tensor_of(99))


def test_no_checkpoint_yet_is_also_one_answer_for_all_ranks(healthy: Cluster) -> None:
    with healthy.launch("none", 2, read_only=True) as readers, healthy.launch("none", 1) as writer:
        assert readers.ranks[0].restore({}) is None
        writer.commit(1)
        assert readers.ranks[1].restore({}) is None
        assert readers.each(lambda ckpt: ckpt.restore({})) == [1, 1]


def test_a_new_launch_fences_the_old_and_a_reader_fences_nobody(healthy: Cluster) -> None:
    with healthy.launch("fenced", 2) as old:
        with healthy.launch("fenced", 3, read_only=True):
            old.commit(1)
        with healthy.launch("fenced", 3) as new:
            outcome = old.save_tensor(2)
            assert outcome.status == "failed"
            assert "newer launch" in outcome.reason
            assert new.ranks[0].steps() == [1]


def test_a_skip_on_one_rank_aborts_the_step_everywhere(healthy: Cluster) -> None:
    with healthy.launch("skips", 2) as job:
        first, second = ({"w": split(tensor_of(1), rank, 2)} for rank in range(2))
        in_flight = job.ranks[0].save(1, first)
        assert job.ranks[0].save(2, first).wait(0).status == "skipped"
        assert job.ranks[1].save(1, second).wait(PATIENCE) == in_flight.wait(PATIENCE) == Outcome("committed")
        outcome = job.ranks[1].save(2, second).wait(PATIENCE)
        assert outcome.status == "skipped"
        assert "rank 0" in outcome.reason
        job.commit(3)
        assert job.ranks[0].steps() == [1, 3]


def test_the_deadline_names_the_rank_that_never_called(healthy: Cluster) -> None:
    with healthy.launch("late", 3, save_deadline=5) as job:
        saves = [job.ranks[rank].save(1, {"w": split(tensor_of(1), rank, 3)}) for rank in (0, 2)]
        with pytest.raises(TimeoutError):
            saves[0].wait(0)
        for save in saves:
            assert save.wait(PATIENCE).status == "failed"
            assert "deadline without a word from rank 1" in save.wait().reason
        job.commit(2)


def test_a_copy_that_overruns_the_stall_limit_fails_the_save(healthy: Cluster) -> None:
    with healthy.launch("stalled", 2, stall_limit=1e-6) as job:
        outcome = job.save_tensor(1)
        assert outcome.status == "failed"
        assert "stall_limit" in outcome.reason
        assert job.ranks[0].steps() == []


def test_the_bytes_of_an_aborted_save_are_removed(healthy: Cluster) -> None:
    shape = (1024, 1024)  # copies are compared after the upload, so this one is aborted with its bytes stored
    with healthy.launch("aborted", 2) as job:
        job.commit(1)
        assert job.save(2, lambda rank: {"w": Shard(tensor_of(rank, shape), shape, (0, 0), rank, 2)}).status == "failed"
    eventually(lambda: healthy.stored_serials("aborted") == {1})


def test_close_waits_for_the_save_in_flight(healthy: Cluster) -> None:
    with healthy.launch("closing", 2) as job:
        saves = job.each(lambda ckpt: ckpt.save(1, {"w": split(tensor_of(1), ckpt.rank, 2)}))
    assert [save.wait(0) for save in saves] == [Outcome("committed")] * 2


@pytest.mark.parametrize("lost", [["node-0"], ["node-3"], ["node-1", "node-2"]])
def test_restores_decode_around_dead_nodes(cluster: Cluster, lost: list[str]) -> None:
    whole = tensor_of(1, (4096, 5000))
    with cluster.launch("run", 4) as job:
        job.commit(1, whole)
    eventually(lambda: cluster.listing("run")[0].tolerates == 2)
    for name in lost:
        cluster.local.kill(name)
    cluster.assert_restores("run", 1, whole)
    eventually(lambda: cluster.listing("run")[0].tolerates == 2 - len(lost))


@pytest.mark.parametrize("etcd", [0, 3])
def test_a_store_that_is_stopped_and_started_serves_the_same(tmp_path: Path, etcd: int) -> None:
    with Cluster(tmp_path, etcd=etcd) as cluster:
        with cluster.launch("run", 2) as job:
            job.commit(1)
        names = [process.name for process in cluster.local.processes]
        for name in names:
            cluster.local.kill(name)
        for name in names:
            cluster.local.start(name)
        with cluster.launch("run", 3) as job:
            step, restored = job.restore_tensor(tensor_of(1))
            assert step == 1
            assert np.array_equal(restored, tensor_of(1))
            job.commit(2)
