"""The ranks of a host together stay within its memory, whatever one of them does meanwhile."""

import contextlib
import multiprocessing
import os
import secrets
import signal
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import pytest
from harness import COMMITTED, PATIENCE, Cluster, eventually

from shardline import Checkpointer, StagingError
from shardline.limits import MIB
from shardline.runtime.memory import available_bytes
from shardline.worker import arenas, staging
from shardline.worker.copy_thread import CopyThread

LIMIT = 400 * MIB


def state_of(mebibytes: int) -> dict[str, Any]:
    return {"w": np.broadcast_to(np.ones(MIB, np.uint8), (mebibytes, MIB))}


def arenas_of(*pids: int) -> dict[int, int]:
    """The bytes that have been touched, by inode."""
    found = {}
    for pid in pids:
        with contextlib.suppress(OSError):
            for path in Path(f"/proc/{pid}/fd").iterdir():
                with contextlib.suppress(OSError):
                    if "shardline-arena" in os.readlink(path):
                        status = path.stat()
                        found[status.st_ino] = 512 * status.st_blocks
    return found


class Host:
    """A limit on this process's new arenas. Every rank has had its first answer before any can touch a page."""

    def __init__(self, ranks: int) -> None:
        self._old = arenas_of(os.getpid())
        self._first_looks = threading.Barrier(ranks, timeout=PATIENCE)
        self._tickets = iter(range(ranks))
        self.peak = 0

    def used(self) -> int:
        used = sum(size for inode, size in arenas_of(os.getpid()).items() if inode not in self._old)
        self.peak = max(self.peak, used)
        return used

    def available_bytes(self) -> int:
        available = LIMIT - self.used()
        if next(self._tickets, None) is not None:
            self._first_looks.wait()
        return available


CALLS: dict[str, Callable[[Checkpointer, Any], object]] = {
    "prepare": Checkpointer.prepare,
    "save": lambda ckpt, state: ckpt.save(1, state),
    "overlap": lambda ckpt, state: ckpt.save(1, state, overlap=True).wait_staged(),
}


@pytest.mark.parametrize("call", CALLS)
def test_ranks_that_ask_at_once_do_not_overrun_the_limit(healthy: Cluster, call: str) -> None:
    def refusal(ckpt: Checkpointer) -> StagingError | None:
        try:
            CALLS[call](ckpt, state_of(120))
        except StagingError as error:
            return error
        return None

    host = Host(8)
    with healthy.launch(secrets.token_hex(8), 8, 1) as job, contextlib.ExitStack() as stack:
        stack.callback(job.each, lambda ckpt: (outcome := ckpt.wait(PATIENCE)) and outcome.status)
        stack.enter_context(mock.patch.object(arenas, "available_bytes", host.available_bytes))
        errors = [error for error in job.each(refusal) if error]
        assert host.used() <= (8 - len(errors)) * 121 * MIB, "a rank that was refused has kept its pages"
        assert host.peak <= LIMIT
        assert all("needs 120 MiB of shared memory" in str(error) for error in errors)


def test_ranks_that_just_fit_are_not_refused(healthy: Cluster) -> None:
    host = Host(4)
    with (
        healthy.launch(secrets.token_hex(8), 4, 1) as job,
        mock.patch.object(arenas, "available_bytes", host.available_bytes),
    ):
        assert job.save(1, lambda rank: state_of(82)) == COMMITTED


def test_taking_memory_ends_at_the_stall_limit(healthy: Cluster) -> None:
    def slow_look() -> int:
        looks.append(None)
        time.sleep(0.1)
        return LIMIT

    looks: list[None] = []
    with healthy.launch(secrets.token_hex(8), 1, stall_limit=0.5) as job:
        with mock.patch.object(arenas, "available_bytes", slow_look):
            assert "stall_limit" in job.save(1, lambda rank: state_of(300)).reason
        assert len(looks) <= 6


def prepare_in_process(pids: Any, rank: int, pauses: bool, results: Any) -> None:
    """A rank that `pauses` does so between a look and the touching that follows it, when it has taken 40 MiB."""

    def available() -> int:
        nonlocal pauses
        free = LIMIT - sum(arenas_of(*filter(None, pids)).values())
        if pauses and free < LIMIT - 40 * MIB:
            pauses = False
            os.kill(os.getpid(), signal.SIGSTOP)
        return free

    pids[rank], stager = os.getpid(), staging.Stager(rank, 2, CopyThread())
    with mock.patch.object(arenas, "available_bytes", available):
        try:
            stager.prepare(state_of(250))
            results.send("prepared")
        except StagingError:
            results.send("refused")
    time.sleep(PATIENCE)


@pytest.mark.parametrize("fate", [signal.SIGCONT, signal.SIGKILL], ids=["resumed", "killed"])
def test_a_rank_that_is_paused_halfway_holds_nobody_up(fate: signal.Signals) -> None:
    context = multiprocessing.get_context("spawn")
    pids, (results, sender) = context.Array("q", 2, lock=False), context.Pipe()
    first, second = (context.Process(target=prepare_in_process, args=(pids, n, n == 0, sender)) for n in range(2))
    with contextlib.ExitStack() as stack:
        first.start()
        stack.callback(first.kill)
        eventually(lambda: results.poll() or "T (stopped)" in Path(f"/proc/{first.pid}/status").read_text())
        assert not results.poll(), "it took all its memory on the strength of one look"
        if fate == signal.SIGKILL:
            first.kill()
        second.start()
        stack.callback(second.kill)
        assert results.poll(PATIENCE) and results.recv() == "prepared"
        if fate == signal.SIGCONT:
            os.kill(pids[0], fate)
            assert results.poll(PATIENCE) and results.recv() == "refused"
        assert sum(arenas_of(*pids).values()) <= 251 * MIB


V1 = {"memory.limit_in_bytes": 900 * MIB, "memory.usage_in_bytes": 500 * MIB}
V1_STAT = {"memory.stat": f"inactive_file 1\nactive_file 1\ntotal_inactive_file {MIB}\ntotal_active_file {2 * MIB}"}
V2 = {
    "memory.max": 900 * MIB,
    "memory.current": 500 * MIB,
    "memory.stat": f"inactive_file {MIB}\nactive_file {2 * MIB}",
}
UNLIMITED = V1 | V1_STAT | {"memory.limit_in_bytes": 9223372036854771712}
MACHINES: dict[str, tuple[str, dict[str, dict[str, Any]], int]] = {
    "v1": ("5:cpu,cpuacct:/\n4:memory:/job/task", {"memory/job/task": V1 | V1_STAT}, 403),
    "v1, limited above": ("4:memory:/job/task\n0::/", {"memory/job": V1 | V1_STAT, "memory/job/task": UNLIMITED}, 403),
    "v1 in a container": ("4:memory:/docker/abc", {"memory": V1 | V1_STAT}, 403),
    "v1, unlimited": ("4:memory:/job", {"memory/job": UNLIMITED}, 1024),
    "v2": ("0::/job/task", {"job": V2, "job/task": V2 | {"memory.max": "max"}}, 403),
    "none": ("", {}, 1024),
}


@pytest.mark.parametrize("machine", MACHINES)
def test_the_limits_of_both_versions_of_cgroups_count(tmp_path: Path, machine: str) -> None:
    groups, folders, mebibytes = MACHINES[machine]
    files = {f"sys/fs/cgroup/{folder}/{name}": text for folder in folders for name, text in folders[folder].items()}
    for name, text in (files | {"proc/self/cgroup": groups, "proc/meminfo": "MemAvailable: 1048576 kB"}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    assert available_bytes(tmp_path) == mebibytes * MIB
