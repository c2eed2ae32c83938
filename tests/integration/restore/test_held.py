"""Restores from the hosts' memory on real processes. The simulator has the cases with faults and slow commits."""

import contextlib
import os
import signal
import threading

import numpy as np
import pytest
from harness import Cluster, as_in_a_new_process, eventually, in_background, split, tensor_of
from proxy import PUT, before_nodes, holding

from integration.save.test_snapshots import crashing, snapshot
from shardline import Checkpointer, InvalidInputError, RefusedError, UnavailableError


def assert_gets(job, step, asked="held"):
    found, restored = job.restore_tensor(tensor_of(step), asked)
    assert found == step and np.array_equal(restored, tensor_of(step))


def test_a_reader_gets_a_live_job_s_newest_snapshot_with_no_disk_between(healthy: Cluster):
    with healthy.launch("live", 4) as job, healthy.launch("live", 3, site="reader", read_only=True) as readers:
        assert readers.restore_tensor(tensor_of(1), "held")[0] is None
        job.commit(1)
        assert_gets(readers, 1)
        for step in (2, 3, 4):
            assert snapshot(job, step) == {"held"}
            assert_gets(readers, step)
        assert_gets(readers, 1, asked=None)
        assert healthy.steps("live") == [1] and len(healthy.stored_serials("live")) == 1


def test_a_restore_reads_the_snapshot_that_was_described(healthy: Cluster):
    with (
        healthy.launch("described", 2) as job,
        healthy.launch("described", 2, site="reader", read_only=True) as readers,
    ):
        assert snapshot(job, 1) == {"held"}
        for described in readers.each(lambda ckpt: ckpt.describe("held")):
            assert (described.step, described.world_size, described.tensors["w"].shape) == (1, 2, tensor_of(1).shape)
        assert snapshot(job, 2, 3, 4, 5) == {"held"}
        assert_gets(readers, 1)
        assert_gets(readers, 5)
        assert [each.step for each in job.each(lambda ckpt: ckpt.describe("held"))] == [5, 5]
        assert_gets(job, 5)


def test_a_snapshot_does_not_wait_for_the_launch_that_has_described_to_close(healthy: Cluster, monkeypatch):
    may_close, closed, close = threading.Event(), [], Checkpointer.close

    def close_slowly(ckpt):
        if ckpt not in job.ranks:
            closed.append(may_close.wait(60))
        close(ckpt)

    monkeypatch.setattr(Checkpointer, "close", close_slowly)
    with healthy.launch("describing", 1) as job:
        job.commit(1)
        assert snapshot(job, 2) == {"held"} and job.ranks[0].describe().step == 1
        assert snapshot(job, 3) == {"held"}
        may_close.set()
    assert closed == [True]


def test_a_held_snapshot_ends_those_of_the_fenced_job_that_nobody_has_restored(healthy: Cluster):
    with crashing(healthy.launch("adopted", 2)) as old:
        assert snapshot(old, 1, 2) == {"held"}
        as_in_a_new_process()
        with healthy.launch("adopted", 3, site="spare") as new:
            assert_gets(new, 2)
            eventually(lambda: all(each.run != "adopted" for each in healthy.status().pins))
            assert snapshot(old, 3, 4) == {"held"} and healthy.steps("adopted") == []
            assert snapshot(new, 7) == {"held"}
            old.assert_is_fenced()
            assert healthy.steps("adopted") in ([], [7])
    assert [(each.step, each.rescued) for each in healthy.listing("adopted")] == [(7, False)]
    healthy.assert_restores("adopted", 7, named=True)


@pytest.mark.parametrize("asked", ["held", None])
def test_a_spare_reads_from_the_partner_of_a_lost_host(cluster: Cluster, asked):
    """The rescue is held up until the ranks have their bytes, since what it has committed is read from the nodes."""
    nodes, shards = before_nodes(cluster), [split(0 * tensor_of(3), rank, 4, axis=1) for rank in range(4)]
    with contextlib.ExitStack() as stack:
        with crashing(cluster.launch("run", 6, hosts=3)) as job:
            job.commit(1)
            assert snapshot(job, 2, 3) == {"held"}
            rescue = stack.enter_context(holding(nodes, PUT))
            os.kill(cluster.agent("host-1"), signal.SIGSTOP)
        before = cluster.bytes_out_of_nodes()
        restart = stack.enter_context(cluster.launch("run", 4, site="spare"))
        steps = in_background(lambda: restart.each(lambda ckpt: ckpt.restore({"w": shards[ckpt.rank]}, asked)))
        eventually(lambda: steps.done() or (not asked and all(each.data.all() for each in shards)))
        rescue.release()
        assert steps.result() == [3] * 4 and np.array_equal(np.hstack([each.data for each in shards]), tensor_of(3))
        assert asked or cluster.steps("run") == [1, 3]
    assert cluster.bytes_out_of_nodes() == before
    eventually(lambda: cluster.steps("run") == [1, 3])


@pytest.mark.parametrize("how", ["restore_with", "pin", "with an entry that the older step lacks"])
def test_all_ranks_fall_back_or_raise_if_the_snapshot_goes_in_the_middle(healthy: Cluster, how):
    run = f"taken-{how[:3]}"
    shards = [split(np.zeros_like(tensor_of(1)), rank, 2, axis=1) for rank in range(2)]

    def restore(ckpt):
        def fill(pinned):
            if (pinned.step, ckpt.rank) == (2, 1):  # rank 0 gets its bytes, and waits for this one
                eventually(lambda: shards[0].data.all())
                job.each(lambda each: each.restore({"w": split(tensor_of(1), each.rank, 2)}, 1, rewind=True))
            pinned.fill({"w": shards[ckpt.rank], "late": np.zeros(3)}, missing="skip" if "lacks" in how else "raise")

        try:
            if how != "pin":
                return ckpt.restore_with(fill, "held")
            with ckpt.pin("held") as pinned:
                return fill(pinned)
        except (RefusedError, UnavailableError) as error:
            return error

    def state_of(step, rank):
        return {"w": split(tensor_of(step), rank, 2)} | ({} if "lacks" in how and step == 1 else {"late": np.ones(3)})

    with healthy.launch(run, 2) as job, healthy.launch(run, 2, site="reader", read_only=True) as readers:
        job.each(lambda ckpt: ckpt.commit(1, state_of(1, ckpt.rank)))
        assert job.each(lambda ckpt: ckpt.snapshot(2, state_of(2, ckpt.rank)).wait().status) == ["held"] * 2
        results = readers.each(restore)
    if how == "restore_with":
        assert results == [1, 1] and np.array_equal(np.hstack([each.data for each in shards]), tensor_of(1))
    elif how == "pin":
        assert all("lost or taken back" in str(each) for each in results)
    else:
        assert "'late' was filled from a snapshot that was then lost" in str(results[0])


@pytest.mark.parametrize("how", ["describe", "pin"])
def test_a_late_rank_gets_no_other_step_where_the_ranks_cannot_fall_back(healthy: Cluster, how):
    run = f"late-{how}"
    with healthy.launch(run, 2) as job, healthy.launch(run, 2, site="reader", read_only=True) as readers:
        job.commit(1)
        assert snapshot(job, 2) == {"held"}
        early, late = readers.ranks
        assert early.describe("held").step == 2
        job.each(lambda each: each.restore({"w": split(tensor_of(1), each.rank, 2)}, 1, rewind=True))
        with pytest.raises(UnavailableError, match="lost or taken back"):
            early.restore({"w": split(tensor_of(1), 0, 2)})
        with pytest.raises(UnavailableError, match="lost or taken back"), contextlib.ExitStack() as stack:
            late.describe("held") if how == "describe" else stack.enter_context(late.pin("held"))
        assert_gets(readers, 1)


def test_wrong_ways_to_ask_are_refused(healthy: Cluster):
    with healthy.launch("asking", 1) as job:
        (ckpt,) = job.ranks
        with pytest.raises(InvalidInputError, match='an integer, None, "held" or "sound"'):
            ckpt.restore({}, "latest")
        with pytest.raises(InvalidInputError, match="A rewind needs a committed step"):
            ckpt.restore({}, "held", rewind=True)
    with healthy.launch("asking", 2) as job:
        assert job.ranks[0].restore({}, "held") is None
        with pytest.raises(InvalidInputError, match=r"asks to restore step=None.*step='held'"):
            job.ranks[1].restore({})


def test_a_job_with_no_servers_is_read_and_resumed_from_memory(hosted_folder):
    with crashing(hosted_folder.launch("run", 3, hosts=3)) as job:
        assert snapshot(job, 1, 2) == {"held"}
        with hosted_folder.launch("run", 2, site="reader", read_only=True) as readers:
            assert_gets(readers, 2)
        assert hosted_folder.steps("run") == []
        assert snapshot(job, 3) == {"held"}
    as_in_a_new_process()
    with hosted_folder.launch("run", 2, site="spare") as restart:
        assert_gets(restart, 3)
        assert snapshot(restart, 4) == {"held"}
    assert hosted_folder.steps("run")[-1] == 4
