"""What handles a failure, and how a program ends: `Outcome`, `commit` and `close`."""

import contextlib
import secrets
import subprocess
import sys
import time
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
from harness import PATIENCE, Cluster, eventually, in_background

import shardline.torch
from shardline import Checkpointer, InvalidInputError, NotSavedError, Shard

SOUND = {"w": np.ones(4)}
WITH_A_GAP = {"w": Shard(np.ones(2), (4,), (0,))}


@pytest.fixture
def ckpt(healthy: Cluster, request: pytest.FixtureRequest) -> Checkpointer:
    """The only rank of a run of its own."""
    return healthy.launch(request.node.name[:150], 1).ranks[0]


def test_waiting_for_a_failure_or_printing_it_does_not_handle_it(ckpt: Checkpointer) -> None:
    outcome = ckpt.save(1, WITH_A_GAP).wait(PATIENCE)
    assert outcome.step == 1 and "gap" in outcome.reason and "failed" in repr(outcome)
    ckpt.save(2, WITH_A_GAP)
    ckpt.wait(PATIENCE)
    with pytest.raises(InvalidInputError, match=r"steps 1 and 2 both failed.*gap"):
        ckpt.save(3, SOUND)
    ckpt.save(4, WITH_A_GAP).wait(PATIENCE)
    with pytest.raises(NotSavedError, match=r"step 4, did not commit.*gap"):
        ckpt.close()


@pytest.mark.parametrize("between", ["a commit", "a restore", "a look"])
def test_failures_that_are_not_in_a_row_stop_nobody(ckpt: Checkpointer, between: str) -> None:
    with ckpt:
        first = ckpt.save(1, WITH_A_GAP).wait(PATIENCE)
        if between == "a commit":
            ckpt.save(2, SOUND).wait(PATIENCE)
        elif between == "a restore":
            ckpt.restore({})
        else:
            assert first.status == "failed"
        assert ckpt.save(3, WITH_A_GAP)._until_over(PATIENCE)
        ckpt.save(4, SOUND)
    assert ckpt.last_commit and ckpt.last_commit.step == 4


def test_a_skip_between_two_failures_does_not_start_the_count_again(cluster: Cluster) -> None:
    with cluster.launch("run", 1).ranks[0] as ckpt:
        ckpt.save(1, WITH_A_GAP).wait(PATIENCE)
        with cluster.frozen("coordinator-0"):
            ckpt.save(2, WITH_A_GAP)
            assert ckpt.save(3, WITH_A_GAP).wait(0).status == "skipped"
        ckpt.wait(PATIENCE)
        with pytest.raises(InvalidInputError, match="steps 1 and 2"):
            ckpt.save(4, SOUND)


def test_copies_that_keep_overrunning_stop_the_job(healthy: Cluster) -> None:
    with healthy.launch("always-overruns", 1, stall_limit=1e-6).ranks[0] as ckpt:
        ckpt.save(1, SOUND)
        ckpt.save(2, SOUND)
        with pytest.raises(InvalidInputError, match="stall_limit"):
            ckpt.save(3, SOUND)


def test_a_restore_that_is_refused_for_its_arguments_counts_too(healthy: Cluster) -> None:
    bad_step: Any = "latest"
    with healthy.launch("restored-unequally", 2) as job:
        with pytest.raises(InvalidInputError):
            job.ranks[1].restore({}, bad_step)
        saves = [ckpt.save(1, SOUND) for ckpt in job.ranks]
        for ckpt, save in zip(job.ranks, saves, strict=True):
            save.wait(PATIENCE)
            with pytest.raises(InvalidInputError, match="0 on rank 0; 1 on rank 1"):
                ckpt.save(2, SOUND)


def test_a_rank_that_is_slow_to_follow_a_rollback_joins_the_second_try(healthy: Cluster) -> None:
    def state(ckpt: Checkpointer, value: float) -> dict[str, Shard]:
        return {"w": Shard(np.full(1, value), (2,), (ckpt.rank,))}

    with healthy.launch("slow-to-roll-back", 2) as job:
        quick, slow = job.ranks
        job.each(lambda ckpt: ckpt.commit(1, state(ckpt, 1.0)))
        quick.restore(state(quick, 0.0))
        second_try = quick.save(2, state(quick, 2.0))
        assert slow.save(2, state(slow, -1.0)).wait(PATIENCE).status == "failed"
        time.sleep(3)
        slow.restore(state(slow, 0.0))
        slow.save(2, state(slow, 2.0))
        assert second_try.wait(PATIENCE).status == "committed"
        for ckpt in job.ranks:
            ckpt.restore(whole := {"w": np.zeros(2)})
            assert whole["w"].tolist() == [2.0, 2.0]


@pytest.mark.parametrize("kind", [Checkpointer, shardline.torch.Checkpointer])
def test_commit_waits_for_the_save_in_flight_and_returns_with_its_step_committed(cluster: Cluster, kind: Any) -> None:
    with kind(cluster.store, "run", rank=0, world_size=1, launch="only", host=cluster.host("host")) as ckpt:
        with cluster.frozen("coordinator-0"):
            ckpt.save(1, SOUND)
            committing = in_background(lambda: ckpt.commit(2, SOUND))
            time.sleep(0.3)
        committing.result(PATIENCE)
        assert cluster.steps("run") == [1, 2]


def test_commit_raises_for_its_own_failure_and_for_no_earlier_one(ckpt: Checkpointer) -> None:
    with ckpt:
        for step in (1, 2):
            ckpt.save(step, WITH_A_GAP).wait(PATIENCE)
        ckpt.commit(3, SOUND)
        with pytest.raises(NotSavedError, match="Step 4 did not commit"):
            ckpt.commit(4, {"w": object()})
        with pytest.raises(NotSavedError, match=r"Step 5 did not commit.*gap"):
            ckpt.commit(5, WITH_A_GAP)


def test_commit_does_not_wait_for_ever_for_an_agent_that_hangs(cluster: Cluster) -> None:
    (ckpt,) = cluster.launch("run", 1, save_deadline=1).ranks
    with ckpt, cluster.frozen(cluster.agent("host-0")), pytest.raises(NotSavedError, match="may or may not"):
        ckpt.commit(1, SOUND)


def exit_with_zero(ckpt: Checkpointer, save: Callable[[], object]) -> None:
    with ckpt:
        save()
        sys.exit(0)


def save_in_the_handler(ckpt: Checkpointer, save: Callable[[], object]) -> None:
    with ckpt:
        try:
            raise KeyboardInterrupt
        except KeyboardInterrupt:
            save()
            raise


def save_in_the_finally(ckpt: Checkpointer, save: Callable[[], object]) -> None:
    try:
        raise KeyboardInterrupt
    finally:
        save()
        ckpt.close()


def exit_with_one(ckpt: Checkpointer, save: Callable[[], object]) -> None:
    with ckpt:
        save()
        sys.exit(1)


def crash_before_the_finally(ckpt: Checkpointer, save: Callable[[], object]) -> None:
    try:
        save()
        raise KeyboardInterrupt
    finally:
        ckpt.close()


@pytest.mark.parametrize("is_sound", [True, False])
@pytest.mark.parametrize("program", [exit_with_zero, save_in_the_handler, save_in_the_finally])
def test_a_program_that_ends_on_purpose_waits_for_its_last_save(
    ckpt: Checkpointer, program: Any, is_sound: bool
) -> None:
    with pytest.raises((SystemExit, KeyboardInterrupt) if is_sound else NotSavedError):
        program(ckpt, lambda: ckpt.save(1, SOUND if is_sound else WITH_A_GAP))
    assert bool(ckpt.last_commit) == is_sound


@pytest.mark.parametrize("program", [exit_with_one, crash_before_the_finally])
def test_a_program_that_crashes_neither_waits_nor_hides_its_exception(healthy: Cluster, program: Any) -> None:
    job = healthy.launch(program.__name__, 2, save_deadline=10 * PATIENCE)
    with contextlib.closing(job.ranks[1]):
        ending = in_background(lambda: program(job.ranks[0], lambda: job.begin(1, ranks=[0])))
        assert isinstance(ending.exception(PATIENCE / 4), SystemExit | KeyboardInterrupt)


_CRASH_WITH_ATEXIT = """
import atexit, sys, numpy, shardline
ckpt = shardline.Checkpointer(sys.argv[1], sys.argv[2], rank=0, world_size=1, launch="a", host=sys.argv[3])
atexit.register(ckpt.close)
save = lambda: ckpt.save(1, {"w": shardline.Shard(numpy.ones(2), (9,), (0,))})
atexit.register(save) if sys.argv[2] == "saves-at-exit" else save()
raise ZeroDivisionError
"""


@pytest.mark.parametrize(("run", "waits"), [("crashes-at-exit", False), ("saves-at-exit", True)])
def test_close_under_atexit_knows_of_the_exception_that_ended_the_program(
    healthy: Cluster, run: str, waits: bool
) -> None:
    argv = [sys.executable, "-c", _CRASH_WITH_ATEXIT, healthy.store, run, healthy.host("host-0")]
    said = subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE, check=False).stderr
    assert "ZeroDivisionError" in said and ("NotSavedError" in said) == waits


_CLOSE_AT_EXIT = """
import atexit, sys, numpy, shardline
ckpt = shardline.Checkpointer(sys.argv[1], sys.argv[2], rank=0, world_size=1, launch="a", host=sys.argv[3])
atexit.register(print, "tidied up")
atexit.register(ckpt.close)
ckpt.save(1, {"w": shardline.Shard(numpy.ones(2), (int(sys.argv[4]),), (0,))})
"""


@pytest.mark.parametrize(("length", "code"), [(2, 0), (9, 1)])
def test_a_job_that_closes_under_atexit_exits_with_0_only_if_its_last_save_commits(
    healthy: Cluster, length: int, code: int
) -> None:
    argv = [sys.executable, "-c", _CLOSE_AT_EXIT, healthy.store, f"atexit-{code}", healthy.host("host-0"), str(length)]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE, check=False)
    assert (done.returncode, done.stdout) == (code, "tidied up\n")


_CLOSE_IN_AN_EXIT_FUNCTION = """
import atexit, contextlib, sys, numpy
def tidy_up():
    with contextlib.suppress(Exception if sys.argv[4] == "caught" else ()):
        ckpt.close()
if sys.argv[4] != "registered early":
    import shardline
atexit.register(tidy_up)
import shardline
ckpt = shardline.Checkpointer(sys.argv[1], sys.argv[2], rank=0, world_size=1, launch="a", host=sys.argv[3])
ckpt.save(1, {"w": shardline.Shard(numpy.ones(2), (9,), (0,))})
"""


@pytest.mark.parametrize(("how", "code"), [("uncaught", 1), ("registered early", 1), ("caught", 0)])
def test_a_failed_close_in_the_program_s_own_exit_function_sets_the_exit_code(
    healthy: Cluster, how: str, code: int
) -> None:
    arguments = healthy.store, secrets.token_hex(8), healthy.host("host-0"), how
    argv = [sys.executable, "-c", _CLOSE_IN_AN_EXIT_FUNCTION, *arguments]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE, check=False)
    assert (done.returncode, "NotSavedError" in done.stderr) == (code, bool(code))


_CLOSE_IN_A_FINALIZER = """
import sys, numpy, shardline
class Manager:
    def __del__(self):
        self.ckpt.close()
manager = Manager()
manager.ckpt = shardline.Checkpointer(sys.argv[1], "finalized", rank=0, world_size=1, launch="a", host=sys.argv[2])
manager.ckpt.snapshot(1, {"w": numpy.ones(2)}).wait()
sys.exit(7)
"""


def test_close_in_a_finalizer_lets_the_program_end(healthy: Cluster) -> None:
    """torchtitan closes its manager in `__del__`, which after Ctrl-C runs when Python has stopped all other threads."""
    argv = [sys.executable, "-c", _CLOSE_IN_A_FINALIZER, healthy.store, healthy.host("host-0")]
    assert subprocess.run(argv, timeout=PATIENCE / 4, check=False).returncode == 7
    eventually(lambda: healthy.steps("finalized") == [1])


@pytest.mark.parametrize("restores", [False, True])
def test_close_accepts_an_earlier_commit_of_the_last_step_unless_a_restore_followed(
    cluster: Cluster, restores: bool
) -> None:
    (ckpt,) = cluster.launch("run", 1).ranks
    with cluster.frozen("coordinator-0"):
        ckpt.save(100, SOUND)
        ckpt.save(100, SOUND)
    if restores:
        ckpt.wait(PATIENCE)
        ckpt.restore({})
    with pytest.raises(NotSavedError) if restores else contextlib.nullcontext():
        ckpt.close()
