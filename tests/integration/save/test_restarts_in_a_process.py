"""A process opens its run again, and has not closed the Checkpointer that an exception has left behind."""

import contextlib
import gc
import itertools
import os
import secrets
import threading
from pathlib import Path

import numpy as np
import pytest
from harness import PATIENCE, eventually, in_background, split, tensor_of

from integration.save.test_snapshots import snapshot
from shardline.limits import MIB

LARGE = np.ones((64, MIB // 8), np.int32)


@pytest.fixture(params=["healthy", "hosted_folder"])
def store(request):
    return request.getfixturevalue(request.param)


def restore(job, step=None):
    parts = [split(np.zeros_like(tensor_of(0)), rank, job.size, axis=1) for rank in range(job.size)]
    (found,) = set(job.each(lambda ckpt: ckpt.restore({"w": parts[ckpt.rank]}, step)))
    assert np.array_equal(np.hstack([each.data for each in parts]), tensor_of(found))
    return found


def copies_in(*pids):
    """Count the arenas of those processes that have a rank's share of `LARGE` in memory."""
    sizes = {}
    for descriptor in (each for pid in pids for each in Path(f"/proc/{pid}/fd").iterdir()):
        with contextlib.suppress(OSError):
            if "memfd" in os.readlink(descriptor):
                sizes[descriptor.stat().st_ino] = descriptor.stat().st_blocks * 512
    return {inode for inode, size in sizes.items() if size >= LARGE.nbytes // 2}


@pytest.mark.parametrize("asked", [None, "held"])
@pytest.mark.parametrize("ranks", [1, 2])
def test_each_restart_gets_the_last_held_step_and_fences_the_launch_before(store, ranks, asked):
    run = secrets.token_hex(8)
    with contextlib.ExitStack() as stack:
        (earlier := stack.enter_context(store.launch(run, ranks))).commit(1)
        assert snapshot(earlier, 2) == {"held"}
        for step in 2, 3:
            stack.enter_context(store.launch(run, 2))  # This start fails before it has restored.
            later = stack.enter_context(store.launch(run, 2))
            assert restore(later, asked) == step
            assert snapshot(later, step + 1) == {"held"}
            earlier.assert_is_fenced()
            earlier = later
    store.assert_restores(run, 4)


def test_the_memory_is_freed_though_the_earlier_checkpointers_are_still_referred_to(store):
    def take_snapshots(job, steps):
        for step in steps:
            assert job.save(step, lambda rank: {"w": split(LARGE, rank, 2)}).status == "committed"
            saves = job.each(lambda ckpt, step=step: ckpt.snapshot(step + 1, {"w": split(LARGE, ckpt.rank, 2)}))
            assert {each.wait(PATIENCE).status for each in saves} == {"held"}

    before = copies_in(os.getpid())
    with store.launch(run := secrets.token_hex(8), 2) as earlier:
        take_snapshots(earlier, [1, 3])
        pids = os.getpid(), store.agent("host-0"), store.agent("host-1")
        eventually(lambda: len(copies_in(os.getpid()) - before) == 6)
        taken = copies_in(*pids) - before
        assert len(taken) > 6, "the mirrors count too"
        with store.launch(run, 2) as later:
            assert later.each(lambda ckpt: ckpt.restore({})) == [4, 4]
            assert snapshot(later, 5) == {"held"}
            eventually(lambda: not copies_in(*pids) & taken)
            state = {"w": np.zeros_like(LARGE)}
            assert earlier.each(lambda ckpt: ckpt.restore(state, 4)) == [4, 4] and state["w"].all()
            assert not copies_in(os.getpid()) - before


def test_one_that_is_dropped_leaves_no_thread_behind(store):
    run, before = secrets.token_hex(8), set(threading.enumerate())
    assert snapshot(store.launch(run, 1), 1) == {"held"}
    gc.collect()
    dropped = [each for each in threading.enumerate() if each not in before and each.name.startswith("shardline")]
    dropped = [each for each in dropped if "log" not in each.name]
    with store.launch(run, 1) as later:
        assert restore(later) == 1 and dropped
        later.commit(2)
        eventually(lambda: not any(each.is_alive() for each in dropped))


def test_a_reader_and_a_launch_that_never_saves_leave_the_job_running(store):
    with store.launch(run := secrets.token_hex(8), 2) as job:
        job.commit(1)
        assert snapshot(job, 2) == {"held"}
        store.assert_restores(run, 1)
        with store.launch(run, 2) as other:
            assert restore(other) == 2
        assert snapshot(job, 3) == {"held"}
    store.assert_restores(run, 3)


def test_a_restore_ends_while_a_thread_goes_on_with_the_earlier_launch(store):
    with store.launch(run := secrets.token_hex(8), 1) as job:
        assert snapshot(job, 1) == {"held"}
        with store.launch(run, 1) as other:
            restoring, steps = in_background(lambda: restore(other)), itertools.count(2)
            eventually(lambda: snapshot(job, next(steps)) and restoring.done())
            assert restoring.result() >= 1


def test_a_restart_can_save_on_a_host_that_has_room_for_one_copy(healthy, monkeypatch):
    def available_bytes():
        return room - LARGE.nbytes * len(copies_in(os.getpid()) - before)

    before, room = copies_in(os.getpid()), 64 * MIB + LARGE.nbytes * 19 // 10
    with healthy.launch(run := secrets.token_hex(8), 1) as earlier:
        earlier.commit(1, LARGE)
        monkeypatch.setattr("shardline.worker.save.arenas.available_bytes", available_bytes)
        with healthy.launch(run, 1) as later:
            assert later.restore_tensor(LARGE)[0] == 1
            later.commit(2, LARGE)
