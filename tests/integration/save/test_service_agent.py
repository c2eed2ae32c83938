"""How workers find an agent: the host's service agent if there is one, and with a clear word if there is none."""

import contextlib
import itertools
import os
import select
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NoReturn

import pytest
from commands import serving
from harness import COMMITTED, PATIENCE, Cluster, eventually, outcome_of

from shardline import Checkpointer, InvalidInputError, UnavailableError, linux
from shardline.rpc.host_channel import agent_pid, stop_agent

REQUIRE = "SHARDLINE_REQUIRE_SERVICE"
SAVE_AND_DIE = """
import os, sys, numpy, shardline
ckpt = shardline.Checkpointer(sys.argv[1], "run", rank=0, world_size=1, launch="a", host="gpu-0")
print(flush=True), input()
ckpt.save(1, {"w": numpy.ones(9)})
os._exit(0)
"""


@contextlib.contextmanager
def service(cluster: Cluster, host: str = "gpu-0") -> Iterator[subprocess.Popen[bytes]]:
    with serving(cluster, "agent", "--stay", "--host", cluster.host(host)) as process:
        yield process


def until_it_has_the_host(cluster: Cluster, process: subprocess.Popen[bytes], host: str = "gpu-0") -> None:
    eventually(lambda: process.poll() is not None or agent_pid(cluster.store, host) == process.pid)
    assert process.poll() is None


def has_exited(pid: int) -> bool:
    with contextlib.suppress(ProcessLookupError), open(linux.pidfd_open(pid)) as process:
        return bool(select.select([process], [], [], 0)[0])
    return True


def test_the_service_gets_its_host_back_from_a_job_that_saves_back_to_back(
    cluster: Cluster, caplog: pytest.LogCaptureFixture
) -> None:
    steps = itertools.count(1)
    with service(cluster) as first:
        until_it_has_the_host(cluster, first)
        job = cluster.closing(cluster.launch("run", 4, site="gpu"))
        job.commit(next(steps))
        assert "has gone" not in caplog.text
    job.commit(next(steps))
    assert "service agent has gone" in caplog.text
    own = cluster.agent("gpu-0")
    with service(cluster) as second:
        deadline = time.monotonic() + PATIENCE
        while not has_exited(own):
            assert second.poll() is None and time.monotonic() < deadline
            job.commit(next(steps))
        until_it_has_the_host(cluster, second)
        job.commit(last := next(steps))
        cluster.assert_restores("run", last)
        job.close()


def test_the_service_waits_for_the_upload_of_workers_that_are_gone(cluster: Cluster) -> None:
    nodes = [each.name for each in cluster.processes("node")]
    command = [sys.executable, "-c", SAVE_AND_DIE, cluster.store]
    with contextlib.ExitStack() as stack:
        worker = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert worker.stdout and worker.stdout.readline()
        own = cluster.agent(cluster.host("gpu-0"))
        with cluster.frozen(*nodes):
            worker.communicate(b"\n", PATIENCE)
            process = stack.enter_context(service(cluster))
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(4)
            assert not has_exited(own)
        eventually(lambda: cluster.steps("run") == [1])
        until_it_has_the_host(cluster, process)


def test_a_worker_that_was_handed_over_may_die_as_soon_as_it_has_saved(cluster: Cluster) -> None:
    command = [sys.executable, "-c", SAVE_AND_DIE, cluster.store]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as worker:
        assert worker.stdout and worker.stdout.readline()
        # Paused, the worker cannot connect again. So only its old socket can carry the save to the service.
        with contextlib.ExitStack() as stack:
            with cluster.frozen(worker.pid):
                process = stack.enter_context(service(cluster))
                until_it_has_the_host(cluster, process)
            with cluster.frozen(process.pid):
                worker.communicate(b"\n", PATIENCE)
            eventually(lambda: cluster.steps("run") == [1])


def test_the_order_of_the_coordinators_does_not_matter(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    address = cluster.store.removeprefix("shardline://")
    one, other = f"shardline://{address},127.0.0.1:1", f"shardline://127.0.0.1:1,{address}/"
    monkeypatch.setattr(cluster, "store", one)
    with service(cluster) as process:
        until_it_has_the_host(cluster, process)
        with Checkpointer(other, "run", rank=0, world_size=1, launch="a", host="gpu-0"):
            pid = agent_pid(other, "gpu-0")
        stop_agent(other, "gpu-0")
        assert pid == process.pid


def test_a_worker_says_why_it_does_not_use_the_service(
    cluster: Cluster, caplog: pytest.LogCaptureFixture, monkeypatch: pytest.MonkeyPatch
) -> None:
    with service(cluster, "gpu-0.example.com") as process:
        until_it_has_the_host(cluster, process, "gpu-0.example.com")
        cluster.launch("run", 1, site="gpu").close()
        assert "but with another host name. So this worker starts an agent of its own" in caplog.text
        monkeypatch.setenv(REQUIRE, "1")  # the agent that the first launch has left behind will not do
        with pytest.raises(UnavailableError, match=r"no service agent answers .* another host name"):
            cluster.launch("run", 1, site="gpu", timeout=5)


def test_a_worker_that_requires_the_service_waits_for_it(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv(REQUIRE, "1")
    monkeypatch.setattr("shardline.worker.link.spawn._SERVICE_SECONDS", PATIENCE, raising=False)
    with service(cluster):
        job = cluster.closing(cluster.launch("run", 2, hosts=1, site="gpu"))
        job.commit(1)
    saves = job.begin(2)
    with pytest.raises(TimeoutError):
        saves[0].wait(3)
    assert agent_pid(cluster.store, "gpu-0") is None
    with service(cluster):
        assert outcome_of(saves) == COMMITTED
    monkeypatch.setattr("shardline.worker.link.spawn._SERVICE_SECONDS", 0)
    with pytest.raises(UnavailableError, match=f"{REQUIRE} is set"):
        job.ranks[0].steps()
    with pytest.raises(UnavailableError, match=f"{REQUIRE} is set"):
        job.ranks[1].steps()
    outcome = job.save_tensor(3)
    assert outcome.status == "failed" and f"{REQUIRE} is set" in outcome.reason
    with service(cluster):
        eventually(lambda: all(answers(each) for each in job.ranks))
        job.commit(4)
    assert cluster.steps("run") == [1, 2, 4]


def answers(ckpt: Checkpointer) -> bool:
    with contextlib.suppress(UnavailableError):
        return bool(ckpt.steps())
    return False


def test_a_mistyped_requirement_is_not_taken_for_none(healthy: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv(REQUIRE, "ture")
    with pytest.raises(InvalidInputError, match=REQUIRE):
        healthy.launch("mistyped", 1)


def test_an_agent_that_dies_as_it_starts_is_reported_with_the_cause(
    healthy: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "pyeclib").mkdir()
    (tmp_path / "pyeclib" / "__init__.py").touch()  # with no ISA-L beside it
    (tmp_path / "sitecustomize.py").write_text("import ctypes.util\nctypes.util.find_library = lambda name: None\n")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with pytest.raises(UnavailableError, match=r"fails as it starts.*ISA-L is missing"):
        healthy.launch("no-isal", 2, hosts=1, site="no-isal")


@pytest.mark.parametrize("has_agent", [False, True])
def test_a_worker_needs_no_temporary_folder(cluster: Cluster, monkeypatch: pytest.MonkeyPatch, has_agent: bool) -> None:
    def find_none() -> NoReturn:
        raise FileNotFoundError("No usable temporary directory found")

    if has_agent:
        cluster.launch("run", 1).close()
    monkeypatch.delenv("SHARDLINE_LOG_DIR")
    monkeypatch.setattr(tempfile, "gettempdir", find_none)
    with cluster.launch("run", 1) as job:
        job.commit(1)
