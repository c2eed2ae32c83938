"""In every state in which the store does not serve, `shardline status` answers, and says why and what to do."""

import contextlib
import json
import os
import socket
import struct
import subprocess
import sys
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any, get_args

import msgspec
import pytest
from harness import PATIENCE, Cluster, eventually, tensor_of
from proxy import TRANSACTION, before_etcd, holding

from shardline.catalog import SqliteCatalog
from shardline.format.checksums import with_crc, without_crc
from shardline.format.records import RecordCopy
from shardline.protocol.operator_api import ProblemCode
from shardline.rpc.auth.tokens import job_token

_STATES = {0: "serving", 7: "unreadable", 9: "no_saves"}
_KEYS = {"state", "problems", "coordinators", "leader", "nodes", "saves", "pins", "repair"}


def run_status(store: str, *options: str) -> subprocess.CompletedProcess[str]:
    argv = [sys.executable, "-m", "shardline", "status", "--store", store, "--timeout", "0", *options]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE)
    assert "Traceback" not in done.stderr, done.stderr
    return done


def assert_says(store: str, code: ProblemCode, exits: int, *words: str) -> Any:
    """Wait until the state shows, in JSON and then as text. If it is the reason for the exit code, it comes first."""
    found: dict[str, Any] = {}

    def shows_in_json() -> bool:
        done = run_status(store, "--json")
        found.update(json.loads(done.stdout))
        assert found.keys() >= _KEYS and found["state"] == _STATES.get(done.returncode, "down")
        assert all(each["cause"] and each["remedy"] for each in found["problems"])
        assert found["problems"] or not done.returncode
        problems = found["problems"][:1] if exits else found["problems"]
        said = " ".join(f"{each['cause']} {each['remedy']}" for each in problems if each["code"] == code)
        print(done.returncode, found["problems"])
        return done.returncode == exits and bool(said) and all(word in said for word in words)

    def shows_as_text() -> bool:
        done = run_status(store)
        return done.returncode == exits and all(
            word in " ".join(done.stdout.split()) for word in (*words, "What to do")
        )

    eventually(shows_in_json)
    eventually(shows_as_text)
    return found


def address_of(cluster: Cluster, name: str) -> str:
    return f"127.0.0.1:{cluster.local.process(name).port}"


def kill_nodes(cluster: Cluster, *numbers: int) -> None:
    for number in numbers:
        cluster.local.kill(f"node-{number}")


@contextlib.contextmanager
def edited_catalog(cluster: Cluster) -> Iterator[SqliteCatalog]:
    cluster.local.kill("coordinator-0")
    with contextlib.closing(SqliteCatalog(cluster.folder("coordinator-0") / "catalog.sqlite")) as catalog:
        yield catalog
    cluster.local.start("coordinator-0")


@pytest.fixture
def replicated(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path, nodes=2, etcd=1) as cluster:
        yield cluster


def test_every_problem_is_in_the_manual() -> None:
    manual = (Path(__file__).parents[3] / "docs" / "operations.md").read_text()
    assert [code for code in get_args(ProblemCode) if f"| `{code}` |" not in manual] == []


def test_a_healthy_store_has_no_problem(replicated: Cluster) -> None:
    def is_all_well() -> bool:
        done = run_status(replicated.store, "--json")
        found = json.loads(done.stdout)
        roles = sorted(each["role"] for each in found["coordinators"])
        return (done.returncode, found["state"], found["problems"], roles) == (0, "serving", [], ["leader", "standby"])

    eventually(is_all_well)


def test_no_coordinator_runs(cluster: Cluster) -> None:
    cluster.local.kill("coordinator-0")
    assert_says(
        cluster.store, "coordinator_silent", 3, "Nothing listens", address_of(cluster, "coordinator-0"), "Start"
    )


def test_the_only_coordinator_is_paused(cluster: Cluster) -> None:
    with cluster.frozen("coordinator-0"):
        assert_says(cluster.store, "coordinator_silent", 3, "paused", "Resume")


def test_the_address_is_a_nodes(healthy: Cluster) -> None:
    assert_says(f"shardline://{address_of(healthy, 'node-0')}", "coordinator_silent", 3, "names a coordinator")


@pytest.mark.parametrize("token", ["wrong", "missing", "job"])
def test_the_token_will_not_do(healthy: Cluster, monkeypatch: pytest.MonkeyPatch, token: str) -> None:
    monkeypatch.setenv("SHARDLINE_TOKEN", {"wrong": "wrong", "missing": "", "job": job_token(healthy.token)}[token])
    assert_says(healthy.store, "wrong_token", 4, "SHARDLINE_TOKEN", "operator's token")


def test_the_coordinator_is_of_another_release(monkeypatch: pytest.MonkeyPatch) -> None:
    def greet_as_protocol_1() -> None:
        with contextlib.suppress(OSError):
            while True:
                with listener.accept()[0] as client:
                    client.sendall(b"shardline" + struct.pack("<H", 1) + bytes(16))

    monkeypatch.setenv("SHARDLINE_TOKEN", "any")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=greet_as_protocol_1, daemon=True).start()
        assert_says(f"shardline://127.0.0.1:{listener.getsockname()[1]}", "wrong_version", 1, "protocol 1", "release")
        listener.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("fate", ["killed", "paused"])
def test_etcd_has_no_majority(tmp_path: Path, fate: str) -> None:
    with Cluster(tmp_path, nodes=2, etcd=3) as cluster, cluster.frozen("etcd-0", "etcd-1"):
        if fate == "killed":
            cluster.local.kill("etcd-0")
            cluster.local.kill("etcd-1")
        assert_says(cluster.store, "catalog_unavailable", 3, "etcd at", "majority")


def test_etcd_answers_reads_and_no_write(replicated: Cluster) -> None:
    catalog, (leader, standby) = before_etcd(replicated), replicated.leader_and_standby()
    replicated.local.kill(standby)
    with holding([catalog], TRANSACTION):
        replicated.restart(leader)
        assert_says(replicated.store, "catalog_refuses_writes", 3, "last write failed", "busy")


def test_etcd_is_slow(replicated: Cluster) -> None:
    catalog = before_etcd(replicated)
    catalog.delay_seconds = 0.6  # each call makes two requests
    eventually(lambda: "catalog_slow" in run_status(replicated.store, "--json").stdout)
    eventually(lambda: "waiting for" in (said := run_status(replicated.store).stdout) and "disks that nothing" in said)


def test_the_leader_is_paused_and_its_standby_cannot_take_over(replicated: Cluster) -> None:
    catalog, (standby, leader) = before_etcd(replicated), replicated.leader_and_standby()
    replicated.local.kill(standby)
    eventually(lambda: replicated.status().leader == address_of(replicated, leader))
    with holding([catalog], TRANSACTION), replicated.frozen(leader):
        replicated.local.start(standby)
        found = assert_says(replicated.store, "catalog_refuses_writes", 3, address_of(replicated, standby))
    causes = {each["code"]: each["cause"] for each in found["problems"]}
    assert address_of(replicated, leader) in causes["leader_silent"]
    assert "says nothing" in causes["coordinator_silent"]


def test_a_paused_leader_is_only_a_warning_once_the_standby_leads(replicated: Cluster) -> None:
    leader, standby = replicated.leader_and_standby()
    with replicated.frozen(leader):
        found = assert_says(replicated.store, "coordinator_silent", 0, address_of(replicated, leader), "paused")
    assert found["leader"] == address_of(replicated, standby)


def test_only_the_standby_is_asked(replicated: Cluster) -> None:
    leader, standby = (address_of(replicated, name) for name in replicated.leader_and_standby())
    assert_says(f"shardline://{standby}", "standby_only", 0, leader, "--store")
    kill_nodes(replicated, 0, 1)
    assert_says(f"shardline://{standby}", "standby_only", 3, leader, "waiting for storage nodes")


def test_the_leader_is_still_reading_the_catalog(replicated: Cluster) -> None:
    catalog, (leader, standby) = before_etcd(replicated), replicated.leader_and_standby()
    replicated.local.kill(standby)

    def is_caught_starting() -> bool:
        return "reads the catalog" in run_status(replicated.store, "--json").stdout

    with holding([catalog], b"range_end"):
        replicated.restart(leader)
        eventually(is_caught_starting)


def test_an_empty_catalog_waits_for_its_nodes(cluster: Cluster) -> None:
    kill_nodes(cluster, *range(6))
    cluster.restart("coordinator-0", emptied=True)
    assert_says(cluster.store, "waiting_for_nodes", 3, "catalog is empty", "6 storage nodes", "from 0", "--nodes")


def test_a_new_leader_waits_for_nodes(cluster: Cluster) -> None:
    kill_nodes(cluster, 1, 2, 3, 4, 5)
    cluster.restart("coordinator-0")
    assert_says(cluster.store, "waiting_for_nodes", 3, "5 of 6 nodes are down", "node-1", "node-5", "Start the nodes")


def test_the_leader_has_lost_all_nodes(cluster: Cluster) -> None:
    kill_nodes(cluster, *range(6))
    assert_says(cluster.store, "waiting_for_nodes", 3, "6 of 6 nodes are down", "network")


@pytest.mark.parametrize("fate", ["emptied", "behind"])
def test_the_catalog_needs_recovery(cluster: Cluster, fate: str) -> None:
    with cluster.launch("run", 1) as job:
        job.commit(1)
    with edited_catalog(cluster) as catalog:
        keys = catalog.scan("records/" if fate == "emptied" else "records/run")
        catalog.transact({}, dict.fromkeys(keys))
    assert_says(cluster.store, "catalog_lost", 8, "lost or rolled back", "shardline recover")


def test_the_catalog_is_of_a_later_format(cluster: Cluster) -> None:
    with edited_catalog(cluster) as catalog:
        for key, entry in catalog.scan("records/").items():
            note = msgspec.structs.replace(
                msgspec.msgpack.decode(without_crc(entry.value) or b"", type=RecordCopy), format=99
            )
            catalog.transact({}, {key: with_crc(msgspec.msgpack.encode(note))})
    assert_says(cluster.store, "term_failed", 3, "format 99", "log")


def test_all_nodes_are_in_one_domain(tmp_path: Path) -> None:
    with Cluster(tmp_path, nodes=2, domains=1) as cluster:
        assert_says(cluster.store, "too_few_domains", 9, "one failure domain", "--domain")


def test_too_few_domains_are_up(cluster: Cluster) -> None:
    kill_nodes(cluster, 1, 2, 3, 4, 5)
    found = assert_says(cluster.store, "too_few_domains", 9, "5 of 6 nodes are down", "Start the nodes")
    assert [node["up"] for node in found["nodes"]] == [True] + 5 * [False]


def test_a_checkpoint_has_lost_too_many_nodes(cluster: Cluster) -> None:
    with cluster.launch("run", 1) as job:
        job.commit(1)
    kill_nodes(cluster, 1, 2, 3)
    assert_says(cluster.store, "unreadable", 7, "checkpoints of run", "node-3", "shardline ls")


def test_the_disks_are_full(small_disks: Cluster) -> None:
    for node in small_disks.processes("node")[1:]:
        with pytest.raises(OSError, match="No space"):
            (node.dir / "filler").write_bytes(bytes(64 << 20))
    assert_says(small_disks.store, "disks_full", 9, "are full: node-1, node-2", "shardline rm")


def test_the_disks_have_no_room_for_another_checkpoint(small_disks: Cluster) -> None:
    whole = tensor_of(1, (4096, 1024))
    with small_disks.launch("run", 1) as job:
        job.commit(1, whole)
        small_disks.until_full_width("run")
        for node in small_disks.processes("node"):
            free = os.statvfs(node.dir).f_bavail * os.statvfs(node.dir).f_frsize
            (node.dir / "filler").write_bytes(bytes(free - (6 << 20)))
        assert_says(small_disks.store, "disks_full", 9, "last checkpoint of run 'run' has 16 MiB", "shardline rm")
        assert job.save_tensor(2, whole).status == "failed"
