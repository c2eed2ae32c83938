"""With one etcd member down, another that restarts waits for it, since its own disk may be an old one."""

import itertools
import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from etcd_cluster import TOKEN, EtcdCluster, etcd_cluster, patiently, wait_for
from harness import Cluster, eventually

from integration.etcd.test_etcd_member import EVERYONE, A, B, C, back_up, read, runs_etcd, swap_disk, write
from shardline import Admin
from shardline.catalog import EtcdCatalog
from shardline.local.etcd.member import is_serving
from shardline.local.etcd.rules import RunningMember, Sighting, StartDecision, WaitingMember, decide
from shardline.local.etcd.wal import EMPTY, Position, read_position


@pytest.fixture
def members(tmp_path: Path) -> Iterator[EtcdCluster]:
    with etcd_cluster(tmp_path, 3) as cluster:
        yield cluster


def assert_b_waits(members: EtcdCluster) -> None:
    earlier = len(members.log(B))
    members.start(B)
    wait_for(lambda: StartDecision.AWAIT_SILENT.value in members.log(B)[earlier:] or runs_etcd(members, B))
    with pytest.raises(AssertionError, match="in vain"):
        wait_for(lambda: runs_etcd(members, B) or is_serving(members.urls[A], TOKEN), 8)


def fill_the_way_to_a(catalog: EtcdCatalog) -> None:
    """A paused member reads what waits in its sockets when it wakes. Once they are full, it misses later writes."""
    for _ in range(20):
        patiently(lambda: catalog.transact({}, {"filler": bytes(1_000_000)}))


def assert_all_wait_for(members: EtcdCluster, silent: str, *names: str) -> None:
    earlier = {name: len(members.log(name)) for name in names}
    members.start(*names)
    wait_for(lambda: all(f"no word from {silent}, " in members.log(name)[earlier[name] :] for name in names), 30)
    assert not any(runs_etcd(members, name) for name in names)


def test_with_one_member_down_the_others_restart_in_turn_and_together_once_it_is_back(members: EtcdCluster) -> None:
    for names in ([B], [A], [A, B]):
        members.kill(C)
        latest = write(members, repr(names).encode())
        members.kill(*names)
        assert_all_wait_for(members, C, *names)
        members.start(C)
        members.await_serving(*EVERYONE)
        assert [read(members, name) for name in EVERYONE] == [latest] * 3


def test_a_member_that_is_gone_for_good_is_started_on_an_empty_directory(members: EtcdCluster) -> None:
    """The one that returns has missed the last write, and the one that is gone had it."""
    members.kill(B)
    latest = write(members, b"without B")
    members.kill(C)
    assert_all_wait_for(members, C, B)
    with pytest.raises(AssertionError, match="in vain"):  # no length of silence may let it vote
        wait_for(lambda: runs_etcd(members, B), 8)
    swap_disk(members, C, "empty")
    members.start(C)
    members.await_serving(*EVERYONE)
    assert [read(members, name) for name in EVERYONE] == [latest] * 3


def test_a_member_brings_back_a_write_that_the_running_one_missed(members: EtcdCluster) -> None:
    members.children.signal(A, signal.SIGSTOP)
    fill_the_way_to_a(members.catalog(B))
    acknowledged = write(members, b"acknowledged")
    members.kill(B, C)
    members.children.signal(A, signal.SIGCONT)
    swap_disk(members, C, "empty")
    members.start(B, C)
    members.await_serving(*EVERYONE)
    assert [read(members, name) for name in EVERYONE] == [acknowledged] * 3


def test_a_member_that_cannot_start_on_the_freshest_log_blocks_nobody_and_rejoins(members: EtcdCluster) -> None:
    latest = write(members, b"latest")
    members.kill(*EVERYONE)
    first = max(EVERYONE, key=lambda name: (read_position(members.members[name].dir), name))
    with (members.members[first].dir / "member/snap/db").open("r+b") as database:
        database.write(bytes(8192))
    members.start(*EVERYONE)
    members.await_serving(*EVERYONE)
    assert [read(members, name) for name in EVERYONE] == [latest] * 3
    assert "is_damaged=True" in members.log(first)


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


def test_all_members_start_on_directories_that_were_moved(members: EtcdCluster) -> None:
    latest = write(members, b"before")
    members.kill(*EVERYONE)
    for member in members.members.values():
        shutil.copytree(member.dir, members.dir / "moved")
        shutil.rmtree(member.dir)
        (members.dir / "moved").rename(member.dir)
    members.start(*EVERYONE)
    wait_for(lambda: any(runs_etcd(members, name) for name in EVERYONE))
    first = next(name for name in EVERYONE if runs_etcd(members, name))
    members.kill(first)
    members.start(first)
    members.await_serving(*EVERYONE)
    assert [read(members, name) for name in EVERYONE] == [latest] * 3


def test_status_names_the_member_that_is_waited_for_and_no_recovery_is_needed(tmp_path: Path) -> None:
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
        assert read_position(disk) < read_position(cluster.folder(C))
        cluster.local.start(B)
        admin = Admin(cluster.store, cluster.token, timeout=2)
        eventually(lambda: any(f"{B} has no word from {C}" in each.cause for each in admin.diagnose().problems))
        cluster.local.start(C)
        cluster.assert_restores("run", 2)


RUNS, DAMAGED = RunningMember(True, leads=False), WaitingMember(Position(3, 1), is_damaged=True)


@pytest.mark.parametrize(
    ("others", "verdict"),
    [
        ([RUNS, None], StartDecision.AWAIT_SILENT),
        ([RunningMember(True, leads=True), None], StartDecision.AWAIT_SILENT),
        ([WaitingMember(Position(1, 1)), None], StartDecision.AWAIT_SILENT),
        ([WaitingMember(Position(3, 1)), None], StartDecision.AWAIT_SILENT),
        ([DAMAGED, None], StartDecision.AWAIT_SILENT),
        ([None, None], StartDecision.AWAIT_SILENT),
        ([RUNS, RUNS], StartDecision.REJOIN),
        ([RUNS, RUNS, None, None], StartDecision.AWAIT_SILENT),
        ([RUNS, RUNS, RUNS, None], StartDecision.REJOIN),
        ([RUNS, None, None, None], StartDecision.AWAIT_SILENT),
        ([RUNS, DAMAGED], StartDecision.RESUME),
        ([RunningMember(True, leads=True), DAMAGED], StartDecision.AWAIT_ABDICATION),
        ([WaitingMember(Position(1, 1)), DAMAGED], StartDecision.RESUME),
        ([WaitingMember(Position(3, 1)), DAMAGED], StartDecision.AWAIT_FRESHER),
    ],
)
def test_what_a_member_with_a_sound_log_does(others: list[Sighting], verdict: StartDecision) -> None:
    assert decide("a", WaitingMember(Position(2, 9)), dict(zip("bcde", others, strict=False))) is verdict


def test_a_damaged_member_only_rejoins_and_nobody_founds_a_new_cluster_beside_it() -> None:
    assert decide("a", DAMAGED, {"b": RUNS, "c": WaitingMember(EMPTY)}) is StartDecision.AWAIT_MAJORITY
    assert decide("a", DAMAGED, {"b": RUNS, "c": RUNS}) is StartDecision.REJOIN
    assert decide("a", WaitingMember(EMPTY), {"b": WaitingMember(EMPTY), "c": DAMAGED}) is StartDecision.AWAIT_DATA


def test_whoever_hears_whom_no_two_that_start_lack_a_committed_write() -> None:
    """The write is entry 3, and two members acknowledged it. One disk may be from before that, or else damaged."""
    views = list(itertools.product([True, False], repeat=2))
    for holders, bad, is_damaged, running, ends in itertools.product(
        ["ab", "ac", "bc"], "abc-", [False, True], "abc-", itertools.permutations([1, 2, 2])
    ):
        copied = "-" if is_damaged else bad
        logs = {n: 3 if n in holders and n != copied else end for n, end in zip("abc", ends, strict=True)}
        if running == bad and running != "-" and (is_damaged or logs[running] < 3):
            continue  # a copy runs only if it was the freshest, or has caught up
        states = {name: WaitingMember(Position(1, logs[name]), is_damaged and name == bad) for name in "abc"}
        seen: dict[str, Sighting] = {**states, running: RUNS}
        may_run = {running} - {"-"}
        for name, hears in itertools.product("abc".replace(running, ""), views):
            others = {n: seen[n] if heard else None for n, heard in zip("abc".replace(name, ""), hears, strict=True)}
            if decide(name, states[name], others) is StartDecision.RESUME:
                may_run.add(name)
        assert sum(logs[name] < 3 for name in may_run) < 2, (logs, bad, is_damaged, running)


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


def test_a_member_exits_on_the_directory_of_another_etcd(members: EtcdCluster, tmp_path: Path) -> None:
    with etcd_cluster(tmp_path / "other", 1) as other:
        write(other, b"irreplaceable")
    members.kill(B)
    shutil.rmtree(disk := members.members[B].dir)
    other.members[A].dir.rename(disk)
    before = read_position(disk), (disk / "member/snap/db").read_bytes()
    members.start(B)
    wait_for(lambda: B in members.children.reap() or runs_etcd(members, B))
    assert (read_position(disk), (disk / "member/snap/db").read_bytes()) == before
    assert "Choose another --dir" in members.log(B)
