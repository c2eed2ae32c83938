"""An etcd member's one command is safe on any directory: intact, emptied or rolled back."""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import Literal

import pytest
from etcd_cluster import EtcdCluster, etcd_cluster, patiently, wait_for

from shardline.catalog import Entry
from shardline.catalog.gateway import Gateway
from shardline.local.etcd_member import find_etcd, is_serving
from shardline.local.etcd_rules import Running, Sighting, Verdict, decide
from shardline.local.etcd_wal import EMPTY, Position, read_position

Disk = Literal["intact", "empty", "old"]
A, B, C = EVERYONE = ("etcd-0", "etcd-1", "etcd-2")


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[EtcdCluster]:
    with etcd_cluster(tmp_path, 3) as cluster:
        yield cluster


def write(cluster: EtcdCluster, value: bytes) -> Entry:
    catalog = cluster.catalog()
    revision = patiently(lambda: catalog.transact({}, {"key": value}))
    assert revision
    return Entry(value, revision)


def read(cluster: EtcdCluster, name: str) -> Entry | None:
    return patiently(lambda: cluster.catalog(name).get("key"))


def back_up(cluster: EtcdCluster, name: str) -> None:
    """Copy the member's directory as a snapshot of its disk would."""
    member = cluster.members[name]
    cluster.children.signal(name, signal.SIGSTOP)
    os.waitid(os.P_PID, member.pid, os.WSTOPPED)
    subprocess.run(["cp", "-a", "--sparse=always", member.dir, cluster.dir / "backup"], check=True)
    cluster.children.signal(name, signal.SIGCONT)


def swap_disk(cluster: EtcdCluster, name: str, disk: Disk) -> None:
    if disk != "intact":
        shutil.rmtree(cluster.members[name].dir)
    if disk == "old":
        (cluster.dir / "backup").rename(cluster.members[name].dir)


def running_argv(cluster: EtcdCluster, name: str) -> list[str]:
    return Path(f"/proc/{cluster.members[name].pid}/cmdline").read_text().split("\0")[:-1]


def runs_etcd(cluster: EtcdCluster, name: str) -> bool:
    return running_argv(cluster, name)[:1] == [str(find_etcd())]


def list_members(peer_url: str) -> object:
    with Gateway(peer_url) as gateway:
        return gateway.get("/members")


def leave_a_write_on_a_alone(cluster: EtcdCluster, disk: Disk) -> Entry:
    """Commit through A and B with C dead, then kill B and take the write from B's disk."""
    write(cluster, b"old")
    assert read(cluster, B) == read(cluster, C)
    back_up(cluster, B)
    cluster.kill(C)
    acknowledged = write(cluster, b"acknowledged")
    cluster.kill(B)
    swap_disk(cluster, B, disk)
    return acknowledged


@pytest.mark.parametrize("disk", ["intact", "empty", "old"])
def test_a_member_rejoins_under_a_new_id_and_then_votes(cluster: EtcdCluster, disk: Disk) -> None:
    back_up(cluster, B)
    old_id = cluster.status(B)["header"]["member_id"]
    latest = write(cluster, b"latest")
    cluster.kill(B)
    swap_disk(cluster, B, disk)

    cluster.start(B)
    cluster.await_serving(B)
    assert runs_etcd(cluster, B)
    assert cluster.status(B)["header"]["member_id"] != old_id
    assert read(cluster, B) == latest
    cluster.kill(A)
    assert write(cluster, b"needs the vote of B").revision > latest.revision


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_bare_etcd_loses_the_write_that_only_a_dead_member_holds(cluster: EtcdCluster, disk: Disk) -> None:
    """The control for the next test: the same faults, with etcd restarted directly."""
    bare = {name: running_argv(cluster, name) for name in (B, C)}
    leave_a_write_on_a_alone(cluster, disk)
    cluster.kill(A)
    # etcd's own advice for a member with no data. It fetches the member list from C, so C goes first.
    bare[B].append("--initial-cluster-state=existing")
    cluster.children.start(replace(cluster.members[C], argv=bare[C]))
    peer_url = next(arg for arg in bare[C] if arg.startswith("--listen-peer-urls")).partition("=")[2]
    patiently(lambda: list_members(peer_url))
    cluster.children.start(replace(cluster.members[B], argv=bare[B]))
    cluster.await_serving(B, C)
    entry = read(cluster, C)
    assert entry
    assert entry.value == b"old"


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_members_wait_for_the_one_that_may_hold_the_last_write(cluster: EtcdCluster, disk: Disk) -> None:
    acknowledged = leave_a_write_on_a_alone(cluster, disk)
    cluster.kill(A)
    earlier = {name: len(cluster.log(name)) for name in (B, C)}
    cluster.start(B, C)
    wait_for(lambda: all(Verdict.AWAIT_SILENT.value in cluster.log(n)[earlier[n] :] for n in (B, C)))
    time.sleep(3)  # time enough for an election
    assert not any(runs_etcd(cluster, name) or is_serving(cluster.urls[name]) for name in (B, C))

    cluster.start(A)
    cluster.await_serving(*EVERYONE)
    assert [read(cluster, name) for name in EVERYONE] == [acknowledged] * 3


def test_the_cluster_survives_full_stops(cluster: EtcdCluster) -> None:
    for round in range(2):
        latest = write(cluster, bytes([round]))
        cluster.kill(*EVERYONE)
        cluster.start(*EVERYONE)
        cluster.await_serving(*EVERYONE)
        assert [read(cluster, name) for name in EVERYONE] == [latest] * 3


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_two_stale_members_do_not_outvote_a_lone_survivor(cluster: EtcdCluster, disk: Disk) -> None:
    acknowledged = leave_a_write_on_a_alone(cluster, disk)
    cluster.start(B, C)
    cluster.await_serving(*EVERYONE)
    assert [read(cluster, name) for name in EVERYONE] == [acknowledged] * 3


def test_a_full_stop_in_the_middle_of_a_rejoin_is_survived(cluster: EtcdCluster) -> None:
    latest = write(cluster, b"latest")
    cluster.kill(B)
    cluster.start(B)
    wait_for(lambda: (cluster.members[B].dir / "learner/member/wal").exists() or runs_etcd(cluster, B))
    cluster.kill(B, A, C)
    cluster.start(*EVERYONE)
    cluster.await_serving(*EVERYONE)
    assert [read(cluster, name) for name in EVERYONE] == [latest] * 3


def test_a_second_copy_of_a_running_member_touches_nothing(cluster: EtcdCluster) -> None:
    latest = write(cluster, b"latest")
    second = subprocess.run(cluster.members[A].argv, capture_output=True, text=True)
    assert second.returncode != 0
    assert "Cannot listen" in second.stderr
    assert read(cluster, A) == latest


def test_the_position_is_that_of_the_last_entry_written(tmp_path: Path) -> None:
    assert read_position(tmp_path) == EMPTY
    with etcd_cluster(tmp_path, 1) as cluster:
        for size in range(200):  # every padding, and indexes of two bytes
            write(cluster, bytes(size))
        status = cluster.status(A)
        cluster.kill(A)
    assert read_position(cluster.members[A].dir) == (int(status["raftTerm"]), int(status["raftIndex"]))


def running(*, has_served: bool = True, leads: bool = False) -> Running:
    return Running(has_served, leads)


OLD, NEW = Position(term=2, entry=90), Position(term=3, entry=50)


@pytest.mark.parametrize(
    ("a", "b", "c", "verdict"),
    [
        (EMPTY, EMPTY, EMPTY, Verdict.FOUND),
        (EMPTY, running(has_served=False), EMPTY, Verdict.FOUND),
        (EMPTY, EMPTY, None, Verdict.AWAIT_SILENT),
        (EMPTY, running(), EMPTY, Verdict.AWAIT_DATA),
        (EMPTY, running(), running(), Verdict.REJOIN),
        (NEW, running(), running(), Verdict.REJOIN),
        (NEW, running(), None, Verdict.AWAIT_SILENT),
        (NEW, OLD, EMPTY, Verdict.RESUME),
        (OLD, NEW, EMPTY, Verdict.AWAIT_FRESHER),
        (OLD, running(), EMPTY, Verdict.RESUME),
        (OLD, running(), OLD, Verdict.AWAIT_FRESHER),
        (OLD, running(leads=True), EMPTY, Verdict.AWAIT_ABDICATION),
        (OLD, running(), running(has_served=False), Verdict.REJOIN),
    ],
)
def test_what_member_a_does(a: Position, b: Sighting, c: Sighting, verdict: Verdict) -> None:
    assert decide("a", a, {"b": b, "c": c}) is verdict
