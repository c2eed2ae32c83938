"""A member that restarts beside a majority has no vote and no directory until it has caught up."""

import shutil
from pathlib import Path

import pytest
from etcd_cluster import TOKEN, EtcdCluster, etcd_cluster, patiently, wait_for
from open_bugs import demand, open_bug

from integration.etcd.test_etcd_member import EVERYONE, A, B, C, read, swap_disk, write
from shardline.catalog.gateway import Gateway
from shardline.errors import UnavailableError
from shardline.local.etcd import survivor
from shardline.local.etcd.member import is_serving
from shardline.local.etcd.rules import RunningMember, Sighting, StartDecision, WaitingMember, decide
from shardline.local.etcd.wal import EMPTY, Position


def kill_as_it_rejoins(members: EtcdCluster, name: str) -> None:
    folder = members.members[name].dir / "member"
    members.kill(name)
    while folder.exists():  # again, if it had caught up before we could kill it
        members.start(name)
        wait_for(lambda: not folder.exists() or is_serving(members.urls[name], TOKEN))
        members.kill(name)


@pytest.mark.parametrize(("fillers", "restarts"), [(0, True), (110, False)], ids=["all restart", "a long log"])
def test_etcd_outlasts_the_loss_of_one_disk_while_another_member_rejoins(
    tmp_path: Path, fillers: int, restarts: bool
) -> None:
    """The long log has a snapshot and two files."""
    with etcd_cluster(tmp_path, 3) as members:
        for _ in range(fillers):
            patiently(lambda: members.catalog().transact({}, {"filler": b"x" * 600_000}))
        kill_as_it_rejoins(members, B)
        latest = write(members, b"latest")
        members.kill(C)
        shutil.rmtree(members.members[C].dir)
        before = {name: len(members.log(name)) for name in (B, C)}
        if restarts:
            members.kill(A)
            members.start(A)
        members.start(B, C)

        def is_stuck() -> bool:
            return all(StartDecision.AWAIT_DATA.value in members.log(name)[size:] for name, size in before.items())

        wait_for(lambda: is_stuck() or all(is_serving(url, TOKEN) for url in members.urls.values()))
        assert not is_stuck(), "Two members wait for an operator, though only one disk was lost."
        assert [read(members, name) for name in EVERYONE] == [latest] * 3


def test_etcd_outlasts_damage_to_one_directory_while_another_member_rejoins(tmp_path: Path) -> None:
    with etcd_cluster(tmp_path, 3) as members:
        kill_as_it_rejoins(members, B)
        latest = write(members, b"latest")
        members.kill(C)
        database = members.members[C].dir / "member/snap/db"
        database.write_bytes(b"\xff" * database.stat().st_size)
        members.start(B, C)
        wait_for(lambda: all(is_serving(url, TOKEN) for url in members.urls.values()))
        assert [read(members, name) for name in EVERYONE] == [latest] * 3


@open_bug("The old directory starts well, but under an ID that the survivor has removed.")
def test_etcd_outlasts_an_old_directory_while_another_member_rejoins(tmp_path: Path) -> None:
    with etcd_cluster(tmp_path, 3) as members:
        members.kill(C)
        members.members[C].dir.rename(members.dir / "backup")
        members.start(C)
        members.await_serving(C)
        kill_as_it_rejoins(members, B)
        latest = write(members, b"latest")
        members.kill(C)
        swap_disk(members, C, "old")
        members.start(B, C)
        exited = set[str]()

        def is_decided() -> bool:
            exited.update(members.children.reap())
            return C in exited or all(is_serving(url, TOKEN) for url in members.urls.values())

        wait_for(is_decided)
        demand(C not in exited, "the member with the old directory has exited, so there is no majority")
        assert [read(members, name) for name in EVERYONE] == [latest] * 3


def test_after_the_loss_of_two_disks_nobody_copies_the_survivor_which_may_lack_writes(tmp_path: Path) -> None:
    with etcd_cluster(tmp_path, 3) as members:
        members.kill(B)
        members.start(B)  # a rejoin that has ended must leave no trace
        members.await_serving(B)
        members.kill(B, C)
        for name in B, C:
            swap_disk(members, name, "empty")
        members.start(B, C)
        wait_for(lambda: all(StartDecision.AWAIT_DATA.value in members.log(name) for name in (B, C)))
        assert not any(StartDecision.COPY.value in members.log(name) for name in (B, C))


def test_a_member_gives_only_etcd_s_files_and_only_for_the_token(tmp_path: Path) -> None:
    with etcd_cluster(tmp_path, 1) as members:
        (members.members[A].dir / "notes").write_text("private")
        with Gateway(members.urls[A], TOKEN, timeout=30) as gateway:
            assert gateway.call(survivor.METHOD, {"name": "snap/db", "offset": 0})
            with pytest.raises(UnavailableError, match="Cannot read"):
                gateway.call(survivor.METHOD, {"name": "../notes", "offset": 0})
        with Gateway(members.urls[A], "another", timeout=30) as gateway, pytest.raises(UnavailableError, match="token"):
            gateway.call(survivor.METHOD, {})


LOST, RESIGNED, RUNS = WaitingMember(EMPTY), WaitingMember(EMPTY, has_resigned=True), RunningMember(True, leads=False)


@pytest.mark.parametrize(
    ("me", "others", "verdict"),
    [
        (LOST, [RUNS, RESIGNED], StartDecision.COPY),
        (RESIGNED, [RUNS, LOST], StartDecision.AWAIT_FRESHER),
        (LOST, [RunningMember(True, leads=True), RESIGNED], StartDecision.AWAIT_ABDICATION),
        (LOST, [WaitingMember(Position(2, 9)), RESIGNED], StartDecision.AWAIT_FRESHER),
        (LOST, [RUNS, None], StartDecision.AWAIT_SILENT),
        (LOST, [RUNS, LOST], StartDecision.AWAIT_DATA),
        (LOST, [RUNS, WaitingMember(Position(2, 9), is_damaged=True)], StartDecision.AWAIT_DATA),
        (LOST, [RUNS, RESIGNED, RESIGNED, LOST], StartDecision.AWAIT_DATA),
    ],
)
def test_who_copies_the_survivor(me: WaitingMember, others: list[Sighting], verdict: StartDecision) -> None:
    assert decide("a", me, dict(zip("bcde", others, strict=False))) is verdict
