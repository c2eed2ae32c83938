"""With `overlap`, the local copy is made while the caller goes on."""

import contextlib
import math
import queue
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import wait
from unittest import mock

import numpy as np
import pytest
from harness import PATIENCE, Cluster, in_background, outcome_of, split, tensor_of

from shardline.worker.copy_thread import CopyThread
from shardline.worker.logs import log
from shardline.worker.save.staging import Copy

ENDINGS = {
    "at-exit": "atexit.register(finish)",
    "after-main": "threading.Thread(target=lambda: (threading.main_thread().join(), finish())).start()",
    "in-a-signal-handler": "signal.signal(15, lambda *_: (close_unsaved(), sys.exit())); "
    "Copy.make = lambda *_: signal.raise_signal(15); ckpt.save(1, state)",
}


@contextlib.contextmanager
def copies_held_up() -> Iterator[None]:
    go, make = threading.Event(), Copy.make

    def make_later(copy: Copy, deadline: float) -> bytes | None:
        assert go.wait(PATIENCE)
        return make(copy, deadline)

    with mock.patch.object(Copy, "make", make_later):
        try:
            yield
        finally:
            go.set()


def test_save_returns_before_the_copy_and_the_state_may_change_once_it_is_staged(healthy: Cluster) -> None:
    shards = [split(tensor_of(1), rank, 2) for rank in range(2)]
    with healthy.launch("overlapped", 2) as job:
        with copies_held_up():
            saves = [ckpt.save(1, {"w": shards[ckpt.rank]}, overlap=True) for ckpt in job.ranks]
            staged = in_background(saves[0].wait_staged)
            assert not wait([staged], 0.2).done
        for save, shard in zip(saves, shards, strict=True):
            save.wait_staged()
            shard.data[...] = 0
        assert outcome_of(saves).status == "committed"
    healthy.assert_restores("overlapped", 1)


def test_a_skipped_save_and_a_restore_both_wait_for_the_copy_under_way(healthy: Cluster) -> None:
    state = {"w": tensor_of(2)}
    with healthy.launch("in-the-way", 1) as job:
        job.commit(1)
        (ckpt,) = job.ranks
        with copies_held_up():
            save, skipped = ckpt.save(2, state, overlap=True), ckpt.save(3, state, overlap=True)
            assert skipped.wait(0).status == "skipped"
            staged, restored = in_background(skipped.wait_staged), in_background(lambda: ckpt.restore(state, 1))
            assert not wait([staged], 1).done
            assert np.array_equal(state["w"], tensor_of(2))
        assert restored.result(PATIENCE) == 1
        assert save.wait(PATIENCE).status == "committed"
    healthy.assert_restores("in-the-way", 2)


def test_a_save_that_is_aborted_during_its_copy_stays_in_flight_until_the_copy_ends(healthy: Cluster) -> None:
    with healthy.launch("aborted-early", 2, hosts=1, save_deadline=5) as job:
        first = job.begin(1, ranks=[0])
        with copies_held_up():
            slow = job.ranks[1].save(1, {"w": split(tensor_of(1), 1, 2)}, overlap=True)
            assert outcome_of(first).status == "failed"
            assert job.ranks[1].steps() == []  # this answer comes behind the news of the abort
            assert job.begin(2, ranks=[1])[0].wait(0).status == "skipped"
        assert slow.wait(PATIENCE).status == "failed"
        job.commit(3)


def test_an_overlapped_copy_is_given_up_at_the_stall_limit(healthy: Cluster) -> None:
    with healthy.launch("overlap-stalled", 1, stall_limit=1e-6) as job:
        save = job.ranks[0].save(1, {"w": tensor_of(1)}, overlap=True)
        save.wait_staged()
        assert save.wait(0).status == "failed" and "stall_limit" in save.wait(0).reason


def test_a_slow_log_does_not_hold_the_trainer_past_the_stall_limit(healthy: Cluster) -> None:
    is_released, lines = threading.Event(), queue.SimpleQueue[tuple[str, bool]]()

    def overrun(copy: Copy, deadline: float) -> None:
        time.sleep(max(deadline - time.monotonic(), 0) + 0.01)

    def write_slowly(line: str, *values: object) -> None:
        lines.put((line % values, is_released.wait(PATIENCE)))

    with (
        healthy.launch("slow-log", 1, stall_limit=2) as job,
        mock.patch.object(Copy, "make", overrun),
        mock.patch.object(log, "warning", write_slowly),
    ):
        save = job.ranks[0].save(1, {"w": tensor_of(1)})
        assert save.wait(0).status == "failed"
        is_released.set()
        line, came_after_the_release = lines.get(timeout=PATIENCE)
    assert "overran the stall_limit" in line and came_after_the_release


def test_a_save_from_a_signal_handler_in_the_middle_of_a_copy_is_skipped(healthy: Cluster) -> None:
    make, inner = Copy.make, list[None]()

    def make_and_be_interrupted(copy: Copy, deadline: float) -> bytes | None:
        samples = make(copy, deadline)
        if not inner:
            inner.append(None)
            (save,) = job.begin(2)
            save.wait_staged()
            assert save.wait(0).status == "skipped"
        return samples

    with healthy.launch("interrupted", 1) as job, mock.patch.object(Copy, "make", make_and_be_interrupted):
        job.commit(1)
    healthy.assert_restores("interrupted", 1)


def test_a_copy_that_was_queued_by_a_save_that_raised_is_called_off(healthy: Cluster) -> None:
    queued: list[Callable[[], None]] = []

    def queue_and_raise(_: CopyThread, job: Callable[[], None]) -> None:
        queued.append(job)
        raise KeyboardInterrupt

    with healthy.launch("called-off", 1) as job:
        with mock.patch.object(CopyThread, "run", queue_and_raise), pytest.raises(KeyboardInterrupt):
            job.ranks[0].save(1, {"w": tensor_of(1)}, overlap=True)
        saves = job.begin(2)
        queued[0]()
        assert outcome_of(saves).status == "committed"
        assert job.ranks[0].steps() == [2]
    healthy.assert_restores("called-off", 2)


@pytest.mark.parametrize("overlap", [False, True])
def test_a_save_that_is_interrupted_during_its_copy_raises_only_when_that_is_over(
    healthy: Cluster, overlap: bool
) -> None:
    begun, make, submit, state = threading.Event(), Copy.make, CopyThread.run, {"w": tensor_of(1)}

    def make_slowly(copy: Copy, deadline: float) -> bytes | None:
        begun.set()
        time.sleep(0.5)
        return make(copy, deadline)

    def submit_and_raise(copy_thread: CopyThread, job: Callable[[], None]) -> None:
        submit(copy_thread, job)
        assert begun.wait(PATIENCE)
        raise KeyboardInterrupt

    with healthy.launch(f"ctrl-c-{overlap}", 1) as job, mock.patch.object(Copy, "make", make_slowly):
        with mock.patch.object(CopyThread, "run", submit_and_raise), pytest.raises(KeyboardInterrupt):
            job.ranks[0].save(1, state, overlap=overlap)
        state["w"][...] = 0
    healthy.assert_restores(f"ctrl-c-{overlap}", 1)


def test_closing_at_once_still_commits(healthy: Cluster) -> None:
    with healthy.launch("overlap-closed", 1) as job:
        save = job.ranks[0].save(1, {"w": tensor_of(1)}, overlap=True)
    assert save.wait(0).status == "committed"
    healthy.assert_restores("overlap-closed", 1)


def test_a_signal_handler_may_close_in_the_middle_of_a_message_to_the_agent(healthy: Cluster) -> None:
    (ckpt,) = healthy.launch("closed-in-a-send", 1).ranks

    def be_interrupted() -> None:
        with ckpt._link.lock:
            ckpt.close()

    (thread := threading.Thread(target=be_interrupted, daemon=True)).start()
    thread.join(PATIENCE)
    assert not thread.is_alive()


def test_a_wait_may_be_endless(healthy: Cluster) -> None:
    with healthy.launch("endless", 2) as job:
        (first,) = job.begin(1, ranks=[0])
        threading.Timer(0.5, job.begin, [1], {"ranks": [1]}).start()
        assert first.wait(math.inf).status == "committed"


@pytest.mark.parametrize("when", ENDINGS)
def test_a_program_may_end_at_any_moment(healthy: Cluster, when: str) -> None:
    host = healthy.host("host-0")
    program = f"""if True:
        import atexit, signal, sys, threading, numpy as np
        from shardline import Checkpointer, NotSavedError
        from shardline.worker.save.staging import Copy
        ckpt = Checkpointer("{healthy.store}", "{when}", rank=0, world_size=1, launch="1", host="{host}")
        state = {{"w": np.ones(9)}}
        def finish():
            with ckpt:
                ckpt.restore(state)
                print(ckpt.save(1, state, overlap=True).wait().status)
        def close_unsaved():
            try:
                ckpt.close()
            except NotSavedError:
                print("not saved")
        {ENDINGS[when]}
    """
    said = subprocess.check_output([sys.executable, "-c", program], timeout=PATIENCE, text=True).strip()
    assert said == ("not saved" if when == "in-a-signal-handler" else "committed")


_COMMIT_IN_A_HANDLER = """
import faulthandler, os, signal, sys, time, shardline
from shardline.worker.save.flights import Flights
ckpt = shardline.Checkpointer(*sys.argv[1:3], rank=0, world_size=1, launch="a", host=sys.argv[3])
signal.signal(signal.SIGTERM, lambda *_: (ckpt.commit(2, {"step": 2}), sys.exit(0)))
add = Flights.add

def add_after_a_signal(*args):
    Flights.add = add
    os.kill(os.getpid(), signal.SIGTERM)
    time.sleep(0.2)
    return add(*args)

Flights.add = add_after_a_signal
faulthandler.dump_traceback_later(float(sys.argv[4]), exit=True)
with ckpt:
    getattr(ckpt, sys.argv[5])(1, {"step": 1})
"""


@pytest.mark.parametrize("verb", ["snapshot", "save"])
def test_a_signal_handler_may_commit_while_another_call_is_choosing_its_arena(healthy: Cluster, verb: str) -> None:
    arguments = healthy.store, f"handler-in-a-{verb}", healthy.host("host-0"), str(PATIENCE / 4), verb
    subprocess.run([sys.executable, "-c", _COMMIT_IN_A_HANDLER, *arguments], check=True)
    assert healthy.steps(f"handler-in-a-{verb}") == [2]


def test_other_faults_reach_the_program_s_handlers_and_leave_the_copy_guarded() -> None:
    program = """
import ctypes, faulthandler, resource, signal, numpy
from shardline.native.copy import Copies, catching_faults
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
signal.signal(signal.SIGSEGV, lambda *_: print("handled", flush=True))
with catching_faults():
    signal.raise_signal(signal.SIGSEGV)
    signal.raise_signal(signal.SIGSEGV)
    try:
        Copies(numpy.array([[8, 16, 1, 8, 1, 1]])).run(1e18)
    except BufferError:
        print("caught", flush=True)
    faulthandler.enable()  # It passes a fault back to the handler that it has found.
with catching_faults():
    ctypes.string_at(0)
"""
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, timeout=PATIENCE)
    assert done.stdout.split() == ["handled", "handled", "caught"]
    assert (done.returncode, done.stderr.count("Segmentation fault")) == (-11, 1)
