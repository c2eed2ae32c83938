"""A member that waits comes back by itself once nothing is in its way."""

import errno
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from etcd_cluster import TOKEN, etcd_cluster, patiently, wait_for

from integration.etcd.test_etcd_member import EVERYONE, read, write
from shardline.catalog.gateway import Gateway
from shardline.errors import InvalidInputError
from shardline.local.etcd import gate
from shardline.local.etcd.directory import fails_to_start, is_fault_of_the_disk, is_full, require_ours
from shardline.local.etcd.member import is_serving
from shardline.local.etcd.rules import RunningMember, Sighting, StartDecision, WaitingMember, decide
from shardline.local.etcd.wal import EMPTY, Position, read_position


def test_members_whose_etcd_could_not_start_for_a_while_try_again(tmp_path: Path) -> None:
    """A database that is unreadable for a while stands in for a full disk, which takes root to make."""
    with etcd_cluster(tmp_path, 3) as members:
        latest = write(members, b"latest")
        members.kill(*EVERYONE)
        databases = {name: members.members[name].dir / "member/snap/db" for name in EVERYONE}
        for name, database in databases.items():
            database.rename(tmp_path / f"{name}.db")
            database.write_bytes(b"\xff" * 65536)
        members.start(*EVERYONE)
        wait_for(lambda: all(StartDecision.AWAIT_MAJORITY.value in members.log(name) for name in EVERYONE))
        for name, database in databases.items():
            (tmp_path / f"{name}.db").rename(database)
        wait_for(lambda: all(is_serving(url, TOKEN) for url in members.urls.values()), 60)
        assert [read(members, name) for name in EVERYONE] == [latest] * 3


def test_three_of_five_rejoin_a_leader_that_has_a_majority_of_the_voters_that_are_left(tmp_path: Path) -> None:
    with etcd_cluster(tmp_path, 5) as members:
        statuses = {name: members.status(name) for name in members.members}
        followers = [name for name, status in statuses.items() if status["leader"] != status["header"]["member_id"]]
        first, second, third, last = followers[:4]

        def resign(name: str) -> None:
            with Gateway(members.urls[last], TOKEN) as gateway:
                member_id = statuses[name]["header"]["member_id"]
                if any(each["ID"] == member_id for each in gateway.call("cluster/member/list", {})["members"]):
                    gateway.call("cluster/member/remove", {"ID": member_id})

        for name in first, second:  # as if each were killed while it rejoins
            members.kill(name)
            patiently(lambda: resign(name))  # noqa: B023
            shutil.rmtree(members.members[name].dir)
        members.kill(third)
        latest = write(members, b"on two of three voters")
        members.start(first, second, third)
        wait_for(lambda: all(is_serving(url, TOKEN) for url in members.urls.values()), 60)
        assert [read(members, name) for name in members.members] == [latest] * 5


@pytest.mark.parametrize(
    ("voters", "leads", "verdict"),
    [
        (3, True, StartDecision.REJOIN),
        (4, True, StartDecision.AWAIT_ABDICATION),
        (5, True, StartDecision.AWAIT_ABDICATION),
        (3, False, StartDecision.RESUME),
    ],
)
def test_only_a_leader_with_a_majority_of_its_voters_is_joined(
    voters: int, leads: bool, verdict: StartDecision
) -> None:
    others: dict[str, Sighting] = {"b": WaitingMember(EMPTY), "c": WaitingMember(EMPTY)}
    others |= {"d": RunningMember(True, leads, voters), "e": RunningMember(True, False, voters)}
    assert decide("a", WaitingMember(Position(2, 9)), others) is verdict


def test_the_refusal_of_one_directory_advises_emptying_only_that_one(tmp_path: Path) -> None:
    with etcd_cluster(tmp_path, 1) as members:
        write(members, b"any")
    with pytest.raises(InvalidInputError, match="empty only this one"):
        require_ours(members.members["etcd-0"].dir, ["https://127.0.0.1:1"])


def test_a_member_knows_its_directory_by_its_snapshot_files_alone(tmp_path: Path) -> None:
    """A log that began with a snapshot, or has been trimmed, names no member, and the database may be damaged."""
    with etcd_cluster(tmp_path, 3) as members:
        folder = members.members[EVERYONE[0]].dir
        with Gateway(members.urls[EVERYONE[0]], TOKEN, timeout=30) as gateway:
            listed = patiently(lambda: gateway.call("cluster/member/list", {})["members"])
        wait_for(lambda: write(members, b"any") and any(folder.glob("member/snap/*.snap")))
    (folder / "member/snap/db").write_bytes(b"")
    for log in folder.glob("member/wal/*.wal"):
        log.write_bytes(log.read_bytes().replace(b"127.0.0.1", b"x" * 9))
    assert read_position(folder) != EMPTY
    require_ours(folder, [each["peerURLs"][0] for each in listed])


def test_a_learner_that_has_died_does_not_keep_the_other_members_from_rejoining(tmp_path: Path) -> None:
    with etcd_cluster(tmp_path, 5) as members:
        dead, restarted, other = EVERYONE
        member_id = members.status(dead)["header"]["member_id"]
        members.kill(dead)

        def make_a_learner() -> None:
            with Gateway(members.urls[other], TOKEN) as gateway:
                listed = gateway.call("cluster/member/list", {})["members"]
                if any(each["ID"] == member_id for each in listed):
                    gateway.call("cluster/member/remove", {"ID": member_id})
                if not any(each.get("isLearner") for each in listed):
                    gateway.call("cluster/member/add", {"peerURLs": peer_urls, "isLearner": True})

        with Gateway(members.urls[other], TOKEN, timeout=30) as gateway:
            listed = patiently(lambda: gateway.call("cluster/member/list", {})["members"])
        peer_urls = next(each["peerURLs"] for each in listed if each["ID"] == member_id)
        patiently(make_a_learner)
        latest = write(members, b"latest")
        members.kill(restarted)
        members.start(restarted)
        wait_for(lambda: is_serving(members.urls[restarted], TOKEN), 60)
        members.start(dead)
        members.await_serving(*members.members)
        assert [read(members, name) for name in EVERYONE] == [latest] * 3


def test_a_member_on_a_read_only_disk_holds_nobody_up_and_rejoins_once_it_can_write(tmp_path: Path) -> None:
    with etcd_cluster(tmp_path, 3) as members:
        latest = write(members, b"latest")
        members.kill(*EVERYONE)
        folder = members.members[EVERYONE[2]].dir
        if subprocess.run(["mount", "--bind", "-o", "ro", folder, folder], capture_output=True, check=False).returncode:
            pytest.skip("This takes the right to mount.")
        try:
            members.start(*EVERYONE)
            wait_for(lambda: all(is_serving(members.urls[name], TOKEN) for name in EVERYONE[:2]), 60)
            assert read(members, EVERYONE[0]) == latest
        finally:
            subprocess.run(["umount", "--lazy", folder], check=True)
        members.await_serving(*EVERYONE)
        assert read(members, EVERYONE[2]) == latest


def test_a_member_needs_no_usable_temporary_folder(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(tempfile, "tempdir", "/proc")
    folder = gate._make_folder()
    assert folder.stat().st_mode & 0o777 == 0o700
    folder.rmdir()


@pytest.mark.parametrize(("full", "starts"), [("", "a"), ("a", "b"), ("b", "a"), ("ab", "a"), ("abc", "a")], ids=str)
def test_a_member_with_a_full_disk_leaves_the_line_if_the_rest_are_a_majority(full: str, starts: str) -> None:
    members = {name: WaitingMember(Position(1, 9 - place), is_full=name in full) for place, name in enumerate("abc")}
    others = {name: {other: seen for other, seen in members.items() if other != name} for name in members}
    assert [name for name, me in members.items() if decide(name, me, others[name]) is StartDecision.RESUME] == [starts]


def test_a_member_with_a_full_disk_does_not_leave_the_line_for_one_that_has_no_data() -> None:
    others = {"b": WaitingMember(Position(1, 8)), "c": WaitingMember(EMPTY)}
    assert decide("a", WaitingMember(Position(1, 9), is_full=True), others) is StartDecision.RESUME


def test_a_disk_is_full_if_etcd_s_next_log_file_would_fill_it(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def allocate(_: int, __: int, size: int) -> None:
        if size > 20_000_000:
            raise OSError(errno.ENOSPC, "No space left on device")

    (wal := tmp_path / "member/wal").mkdir(parents=True)
    with open(wal / "0.tmp", "wb") as left_behind:
        os.posix_fallocate(left_behind.fileno(), 0, 64_000_000)
    monkeypatch.setattr(os, "posix_fallocate", allocate)
    assert not is_full(tmp_path)
    (wal / "0.tmp").unlink()
    assert is_full(tmp_path)


def test_a_fault_of_the_temporary_folder_is_not_blamed_on_the_member_s_disk(tmp_path: Path) -> None:
    workdir = tmp_path / "gone"
    with subprocess.Popen(["false"]) as trial, pytest.raises(OSError) as raised:
        fails_to_start(trial, workdir)
    assert not is_fault_of_the_disk(OSError(errno.EROFS, "read-only", raised.value.filename), workdir)
    assert is_fault_of_the_disk(OSError(errno.EROFS, "read-only", str(tmp_path / "member")), workdir)


def test_a_member_knows_its_directory_though_one_file_cannot_be_read(tmp_path: Path) -> None:
    with etcd_cluster(tmp_path, 1) as members, Gateway(members.urls["etcd-0"], TOKEN, timeout=30) as gateway:
        (listed,) = patiently(lambda: gateway.call("cluster/member/list", {})["members"])
    (members.members["etcd-0"].dir / "member/snap/unreadable.snap").mkdir()
    require_ours(members.members["etcd-0"].dir, listed["peerURLs"])
