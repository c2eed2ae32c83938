"""`shardline up`, seen from outside: the command, its signals and cluster.json."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import pytest
from etcd_cluster import patiently, wait_for

from shardline.admin.client import Admin
from shardline.errors import UnavailableError
from shardline.local import LocalStore
from shardline.local.ports import Ports, ports_below


def up_command(dir: Path, *options: str) -> list[str]:
    return [sys.executable, "-m", "shardline", "up", "--dir", str(dir), *options]


@contextmanager
def running(argv: list[str], env: dict[str, str]) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(argv, env=os.environ | env) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextmanager
def up(dir: Path, *options: str) -> Iterator[tuple[subprocess.Popen[bytes], Any]]:
    with running(up_command(dir, *options), {}) as launcher:
        wait_for(lambda: (dir / "cluster.json").exists() or launcher.poll() is not None)
        yield launcher, json.loads((dir / "cluster.json").read_text())


def exists(pid: int) -> bool:
    """A zombie exists too."""
    return Path(f"/proc/{pid}").exists()


def listens(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def nodes_up(cluster: Any) -> int:
    status = patiently(lambda: Admin(cluster["store"], cluster["env"]["SHARDLINE_TOKEN"], 5).status())
    return sum(node.up for node in status.nodes)


@pytest.mark.parametrize(
    ("options", "roles", "stop"),
    [
        ([], ["coordinator"] + ["node"] * 6, signal.SIGINT),
        (["--nodes", "2", "--etcd", "3"], ["coordinator"] * 2 + ["etcd"] * 3 + ["node"] * 2, signal.SIGTERM),
    ],
    ids=["sqlite", "etcd"],
)
def test_up_describes_a_ready_store_and_a_signal_ends_it(
    tmp_path: Path, options: list[str], roles: list[str], stop: int
) -> None:
    with up(tmp_path, *options) as (launcher, cluster):
        processes = cluster["processes"]
        assert sorted(process["role"] for process in processes) == roles
        assert (tmp_path / "cluster.json").stat().st_mode & 0o777 == 0o600
        assert nodes_up(cluster) == roles.count("node")
        for process in processes:
            assert process.keys() >= {"role", "name", "pid", "argv", "port", "dir"}
            assert Path(process["dir"]).is_dir()
            wait_for(partial(listens, process["port"]))

        os.kill(processes[0]["pid"], signal.SIGSTOP)
        launcher.send_signal(stop)
        assert launcher.wait() == 0
    assert not any(exists(process["pid"]) for process in processes)
    assert not (tmp_path / "cluster.json").exists()


def test_a_dead_process_stays_dead_until_its_argv_is_run(tmp_path: Path) -> None:
    with up(tmp_path, "--nodes", "3") as (launcher, cluster):
        victim, *others = cluster["processes"]
        assert victim["role"] == "node"
        os.kill(victim["pid"], signal.SIGKILL)
        wait_for(lambda: not exists(victim["pid"]) and nodes_up(cluster) == 2)
        assert not listens(victim["port"])
        assert launcher.poll() is None
        assert all(exists(process["pid"]) for process in others)

        shutil.rmtree(victim["dir"])
        with running(victim["argv"], cluster["env"]):
            wait_for(lambda: nodes_up(cluster) == 3)


@pytest.mark.parametrize("etcd", ["0", "3"])
def test_a_second_run_has_the_same_address_token_and_nodes(tmp_path: Path, etcd: str) -> None:
    with up(tmp_path, "--nodes", "3", "--etcd", etcd) as (_, first):
        pass
    with up(tmp_path, "--nodes", "3", "--etcd", etcd) as (_, second):
        assert (second["store"], second["env"]) == (first["store"], first["env"])
        assert [p["argv"] for p in second["processes"]] == [p["argv"] for p in first["processes"]]
        assert nodes_up(second) == 3


def test_a_directory_in_use_or_of_another_shape_is_refused(tmp_path: Path) -> None:
    def refusal(*options: str) -> str:
        result = subprocess.run(up_command(tmp_path, *options), capture_output=True, text=True)
        assert result.returncode != 0
        assert "Traceback" not in result.stderr
        return " ".join(result.stderr.split())

    with up(tmp_path, "--nodes", "2") as (_, cluster):
        assert "in use by a running store" in refusal("--nodes", "2")
        assert json.loads((tmp_path / "cluster.json").read_text()) == cluster
    assert "--nodes 2 (or more) and --etcd 0" in refusal("--nodes", "2", "--etcd", "3")


def test_a_server_that_cannot_start_is_quoted(tmp_path: Path) -> None:
    store = LocalStore(tmp_path, nodes=2, node_args=["--no-such-flag"])
    with pytest.raises(UnavailableError, match=r"(?s)node-\d ended.*No such option"), store:
        pass
    assert not any(exists(process.pid) for process in store.processes)


@pytest.mark.parametrize("first_ephemeral", [15000, 16384, 32768, 49152])
def test_no_outgoing_connection_can_take_a_servers_port(first_ephemeral: int) -> None:
    assert max(ports_below(first_ephemeral)) < first_ephemeral


def test_there_are_ports_even_where_all_are_ephemeral() -> None:
    assert ports_below(1024)


def test_stores_that_start_together_get_different_ports() -> None:
    stores = [Ports() for _ in range(12)]
    with ThreadPoolExecutor(len(stores)) as pool:
        claimed = list(pool.map(lambda ports: [ports.claim_any() for _ in range(10)], stores))
    assert len({port for ports in claimed for port in ports}) == 120
    assert not stores[1].claim(claimed[0][0])  # though nothing listens on it
    for ports in stores:
        ports.close()


def test_a_store_serves_though_there_is_no_room_for_what_up_prints(tmp_path: Path) -> None:
    with (
        open("/dev/full", "wb") as full,
        subprocess.Popen(up_command(tmp_path, "--nodes", "3"), stdout=full) as launcher,
    ):
        try:
            wait_for(lambda: (tmp_path / "cluster.json").exists() or launcher.poll() is not None)
            with pytest.raises(subprocess.TimeoutExpired):
                launcher.wait(5)
            assert nodes_up(json.loads((tmp_path / "cluster.json").read_text())) == 3
        finally:
            launcher.terminate()
