"""An exception that nobody expected reaches whoever waits, with its cause. No deadline here passes within the test."""

import contextlib
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from commands import argv
from harness import COMMITTED, PATIENCE, Cluster, eventually, in_background, outcome_of, tensor_of

from shardline import InternalError
from shardline.rpc.host_channel import agent_pid, stop_agent

BUGGY = Path(__file__).parents[2].joinpath("support", "buggy.py")
CAUSE = "RuntimeError: a planted bug"
NEVER: dict[str, Any] = {"save_deadline": 2 * PATIENCE, "timeout": 2 * PATIENCE}


@contextlib.contextmanager
def running(command: list[str], function: str, switch: Path) -> Iterator[subprocess.Popen[bytes]]:
    """`command` begins with `python -m shardline`. The function raises while `switch` exists."""
    words = command[command.index("shardline") + 1 :]
    with subprocess.Popen([sys.executable, BUGGY, function, switch, *words]) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def buggy_agent(cluster: Cluster, function: str, switch: Path) -> Iterator[None]:
    host = cluster.host("buggy-0")
    stop_agent(cluster.store, host)
    with running(argv(cluster, "agent", "--host", host), function, switch) as agent:
        eventually(lambda: agent_pid(cluster.store, host) == agent.pid)
        yield


@contextlib.contextmanager
def buggy_coordinator(cluster: Cluster, function: str, switch: Path) -> Iterator[None]:
    cluster.local.kill("coordinator-0")
    with running(cluster.local.process("coordinator-0").argv, function, switch):
        cluster.until_nodes_are_up()
        yield


def fails_and_then_commits(cluster: Cluster, run: str, switch: Path) -> None:
    with cluster.launch(run, 2, site="buggy", **NEVER) as job:
        switch.touch()
        saves = job.begin(1)
        try:
            outcome = outcome_of(saves)
        finally:
            switch.unlink()
        assert outcome.status == "failed" and CAUSE in outcome.reason
        steps = iter(range(2, 1 << 30))
        eventually(lambda: job.save_tensor(next(steps)) == COMMITTED)
    assert 1 not in cluster.steps(run)


@pytest.mark.parametrize(
    "function",
    [
        "rpc.host_channel:Arena.of",
        "agent.save.host_layout:HostLayout.__init__",
        "agent.save.host_layout:HostLayout.segments",
        "agent.save.state:HostSaveState.describe",
        "agent.save.saves:HostSaves._begin_upload",
        "storage.writer:SegmentWriter.write",
    ],
)
def test_in_an_agent_it_fails_the_save(healthy: Cluster, tmp_path: Path, function: str) -> None:
    with buggy_agent(healthy, function, tmp_path / "on"):
        fails_and_then_commits(healthy, "bug-" + function.partition(":")[2].lower(), tmp_path / "on")


@pytest.mark.parametrize(
    "function",
    [
        "coordinator.launch.saves:Saves.hear",
        "coordinator.launch.saves:Saves.advance",
        "coordinator.nodes.manifests:ManifestStore.store",
    ],
)
def test_in_the_leader_it_fails_the_save(cluster: Cluster, tmp_path: Path, function: str) -> None:
    with buggy_coordinator(cluster, function, tmp_path / "on"):
        fails_and_then_commits(cluster, "run", tmp_path / "on")


def test_after_the_catalog_has_the_commit_it_does_not_fail_the_save(cluster: Cluster, tmp_path: Path) -> None:
    switch = tmp_path / "on"
    with (
        buggy_coordinator(cluster, "coordinator.nodes.registry:NodeRegistry.until_all_hold", switch),
        cluster.launch("run", 2) as job,
    ):
        switch.touch()
        assert job.save_tensor(1) == COMMITTED
        cluster.assert_restores("run", 1)


@pytest.mark.parametrize(
    "function", ["agent.restore.sources:BlockFetcher.fetch", "agent.restore.host_restore:Reader.__init__"]
)
def test_in_an_agent_it_fails_the_restore(healthy: Cluster, tmp_path: Path, function: str) -> None:
    run, switch = "bug-" + function.partition(":")[2].lower(), tmp_path / "on"
    with buggy_agent(healthy, function, switch), healthy.launch(run, 1, site="buggy", **NEVER) as job:
        job.commit(1)
        switch.touch()
        error = in_background(lambda: job.restore_tensor(tensor_of(1))).exception(PATIENCE)
        assert isinstance(error, InternalError) and CAUSE in str(error)
        switch.unlink()
        assert job.restore_tensor(tensor_of(1))[0] == 1


def test_in_a_handler_it_reaches_the_client(cluster: Cluster, tmp_path: Path) -> None:
    with buggy_coordinator(cluster, "coordinator.handlers:Handlers._list", tmp_path / "on"):
        (tmp_path / "on").touch()
        with pytest.raises(InternalError, match=CAUSE):
            cluster.steps("run")
