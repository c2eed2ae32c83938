"""With one etcd member down, the others may restart. A directory that is not intact still gets no vote."""

import itertools
import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from commands import shardline
from etcd_cluster import TOKEN, EtcdCluster, etcd_cluster, patiently, wait_for
from harness import Cluster, eventually, tensor_of

from integration.etcd.test_etcd_member import EVERYONE, A, B, C, back_up, read, runs_etcd, swap_disk, write
from shardline import CatalogLostError
from shardline.catalog import EtcdCatalog
from shardline.local.etcd.member import is_serving
from shardline.local.etcd.origin import is_intact, mark_intact
from shardline.local.etcd.rules import GRACE_SECONDS, RunningMember, Sighting, StartDecision, WaitingMember, decide
from shardline.local.etcd.wal import Position, read_position


@pytest.fixture
def members(tmp_path: Path) -> Iterator[EtcdCluster]:
    with etcd_cluster(tmp_path, 3) as cluster:
        yield cluster


def assert_b_waits(members: EtcdCluster) -> None:
    earlier = len(members.log(B))
    members.start(B)
    wait_for(lambda: StartDecision.AWAIT_SILENT.value in members.log(B)[earlier:] or runs_etcd(members, B))
    with pytest.raises(AssertionError, match="in vain"):
        wait_for(lambda: runs_etcd(members, B) or is_serving(members.urls[A], TOKEN), GRACE_SECONDS + 3)


def fill_the_way_to_a(catalog: EtcdCatalog) -> None:
    """A paused member reads what waits in its sockets when it wakes. Once they are full, it misses later writes."""
    for _ in range(20):
        patiently(lambda: catalog.transact({}, {"filler": bytes(1_000_000)}))


def test_with_one_member_down_the_others_restart_in_turn_and_together(members: EtcdCluster) -> None:
    members.kill(B)
    members.start(B)  # so that one directory comes from a rejoin, and one from the founding
    members.await_serving(B)
    members.kill(C)
    for names in ([B], [A], [A, B]):
        latest = write(members, repr(names).encode())
        members.kill(*names)
        members.start(*names)
        members.await_serving(A, B)
        assert read(members, names[0]) == latest
    members.start(C)
    members.await_serving(C)
    assert read(members, C) == latest


def test_a_member_that_started_and_has_no_quorum_yet_still_counts(members: EtcdCluster) -> None:
    members.kill(*EVERYONE)
    members.start(A, B)
    wait_for(lambda: runs_etcd(members, A) or runs_etcd(members, B))
    second = B if runs_etcd(members, A) else A
    members.kill(second)
    members.start(second)
    members.await_serving(A, B)


def test_the_member_that_died_first_may_be_the_one_that_returns(members: EtcdCluster) -> None:
    members.kill(B)
    latest = write(members, b"without B")
    members.kill(C)
    members.start(B)
    members.await_serving(A, B)
    assert read(members, B) == latest


def test_an_intact_member_brings_back_a_write_that_the_running_one_missed(members: EtcdCluster) -> None:
    members.children.signal(A, signal.SIGSTOP)
    fill_the_way_to_a(members.catalog(B))
    acknowledged = write(members, b"acknowledged")
    members.kill(B, C)
    members.children.signal(A, signal.SIGCONT)
    members.start(B)
    members.await_serving(A, B)
    assert read(members, A) == acknowledged


@pytest.mark.parametrize("restored", ["the directory", "only the log", "nothing", "an earlier disk"])
def test_an_old_disk_makes_no_majority_with_a_member_that_missed_a_write(members: EtcdCluster, restored: str) -> None:
    write(members, b"old")
    disk, backup = Path(members.members[B].dir), members.dir / "backup"
    if restored == "an earlier disk":
        members.kill(B)
        disk.rename(backup)
        members.start(B)
        members.await_serving(B)
    else:
        back_up(members, B)
    members.children.signal(A, signal.SIGSTOP)
    fill_the_way_to_a(members.catalog(B))
    acknowledged = write(members, b"acknowledged")
    members.kill(B, C)
    members.children.signal(A, signal.SIGCONT)
    if restored == "only the log":  # as rsync would, which skips the files that have not changed
        subprocess.run(["cp", "-aT", backup / "member/wal", disk / "member/wal"], check=True)
    else:
        swap_disk(members, B, "empty" if restored == "nothing" else "old")
    assert_b_waits(members)
    members.start(C)
    members.await_serving(*EVERYONE)
    assert [read(members, name) for name in EVERYONE] == [acknowledged] * 3


def test_a_copy_is_intact_only_once_it_has_caught_up(members: EtcdCluster) -> None:
    write(members, b"before")
    members.kill(*EVERYONE)
    for member in members.members.values():
        shutil.copytree(member.dir, members.dir / "moved")
        shutil.rmtree(member.dir)
        (members.dir / "moved").rename(member.dir)
    earlier = {name: len(members.log(name)) for name in EVERYONE}
    members.start(*EVERYONE)
    wait_for(lambda: any(runs_etcd(members, name) for name in EVERYONE))
    first = next(name for name in EVERYONE if runs_etcd(members, name))
    members.kill(first)
    had_quorum = "elected leader" in members.log(first)[earlier[first] :]  # only if this test was held up
    assert had_quorum or not is_intact(members.members[first].dir)

    members.start(first)
    members.await_serving(*EVERYONE)
    wait_for(lambda: all(is_intact(member.dir) for member in members.members.values()))


def test_a_snapshot_that_passes_for_intact_loses_no_checkpoint(tmp_path: Path) -> None:
    """The worst case: the one member that runs has missed a commit, and the one that returns has forgotten it."""
    with Cluster(tmp_path, nodes=3, etcd=3) as cluster:
        disk, snapshot = cluster.folder(B), tmp_path / "snapshot"
        url = f"http://127.0.0.1:{cluster.local.process(B).port}"
        with cluster.launch("run", 1, keep_last=1) as job:
            job.commit(1)
            with cluster.frozen(B):
                subprocess.run(["cp", "-r", "--sparse=always", disk, snapshot], check=True)
            with cluster.frozen(A):
                fill_the_way_to_a(EtcdCatalog([url], cluster.token))
                job.commit(2)
                cluster.local.kill(B)
                cluster.local.kill(C)
        shutil.rmtree(disk)
        snapshot.rename(disk)
        mark_intact(disk)
        assert read_position(disk) < read_position(cluster.folder(C))
        cluster.local.start(B)
        eventually(lambda: is_serving(url, cluster.token))
        with pytest.raises(CatalogLostError):
            cluster.launch("run", 1, read_only=True).restore_tensor(tensor_of(1))
        shardline(cluster, "recover")
        cluster.assert_restores("run", 2)


RUNS, RUNS_IN_DOUBT = RunningMember(True, leads=False, is_intact=True), RunningMember(True, leads=False)


@pytest.mark.parametrize(
    ("others", "verdict"),
    [
        ([RUNS, None], StartDecision.RESUME),
        ([RunningMember(True, leads=True, is_intact=True), None], StartDecision.AWAIT_ABDICATION),
        ([RUNS_IN_DOUBT, None], StartDecision.AWAIT_SILENT),
        ([WaitingMember(Position(1, 1)), None], StartDecision.AWAIT_SILENT),
        ([WaitingMember(Position(1, 1), is_intact=True), None], StartDecision.RESUME),
        ([WaitingMember(Position(3, 1), is_intact=True), None], StartDecision.AWAIT_FRESHER),
        ([None, None], StartDecision.AWAIT_SILENT),
        ([RUNS, RUNS], StartDecision.REJOIN),
        ([RUNS, RUNS, None, None], StartDecision.RESUME),
        ([RUNS, None, None, None], StartDecision.AWAIT_SILENT),
    ],
)
def test_what_an_intact_member_does(others: list[Sighting], verdict: StartDecision) -> None:
    me = WaitingMember(Position(2, 9), is_intact=True)
    assert decide("a", me, dict(zip("bcde", others, strict=False)), GRACE_SECONDS) is verdict


def test_a_member_that_has_only_just_fallen_silent_is_waited_for() -> None:
    assert (
        decide("a", WaitingMember(Position(2, 9), is_intact=True), {"b": RUNS, "c": None}, 0.5)
        is StartDecision.AWAIT_GRACE
    )


def test_whoever_hears_whom_no_two_that_start_lack_a_committed_write() -> None:
    """The write is entry 3, and two members acknowledged it. One directory may be a copy from before that."""
    views = list(itertools.product([True, False], repeat=2))
    for holders, copied, running, ends in itertools.product(
        ["ab", "ac", "bc"], "abc-", "abc-", itertools.permutations([1, 2, 2])
    ):
        logs = {n: 3 if n in holders and n != copied else end for n, end in zip("abc", ends, strict=True)}
        if running == copied and running != "-" and logs[running] < 3:
            continue  # a copy runs only if it was the freshest, or has caught up
        states = {name: WaitingMember(Position(1, logs[name]), is_intact=name != copied) for name in "abc"}
        seen: dict[str, Sighting] = {**states, running: RunningMember(True, False, is_intact=running != copied)}
        may_run = {running} - {"-"}
        for name, hears in itertools.product("abc".replace(running, ""), views):
            others = {n: seen[n] if heard else None for n, heard in zip("abc".replace(name, ""), hears, strict=True)}
            if decide(name, states[name], others, GRACE_SECONDS) is StartDecision.RESUME:
                may_run.add(name)
        assert sum(logs[name] < 3 for name in may_run) < 2, (logs, copied, running)


@pytest.mark.parametrize("folder", ["member", "learner"])
def test_a_member_exits_on_a_folder_that_is_somebody_else_s(tmp_path: Path, folder: str) -> None:
    (theirs := tmp_path / folder / "notes.txt").parent.mkdir()
    theirs.write_text("irreplaceable")
    words = [
        "etcd-member",
        "--dir",
        str(tmp_path),
        "--name",
        "a",
        "--member",
        "a,http://127.0.0.1:1,http://127.0.0.1:2",
    ]
    environment = os.environ | {"SHARDLINE_TOKEN": TOKEN}
    done = subprocess.run([sys.executable, "-m", "shardline", *words], env=environment, capture_output=True, timeout=60)
    assert (done.returncode, b"Choose another --dir" in done.stderr, theirs.exists()) == (2, True, True)
