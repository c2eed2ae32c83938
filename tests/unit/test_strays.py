"""What other agents have left on the disk goes once nobody can need it, and no sooner."""

import time

import pytest

from shardline.agent.save import files
from shardline.agent.save.folder import HostFolder
from shardline.agent.save.strays import Commit, Strays
from shardline.format.records import Attempt
from shardline.protocol.coordinator_api import LaunchId, LaunchMember, SnapshotStatus, Stage
from shardline.rpc.host_address import folder_name, folder_test

STORE, TOKEN = "shardline://127.0.0.1:1", "a token"


@pytest.fixture
def strays(tmp_path):
    return Strays([HostFolder(tmp_path / folder_name(STORE, "new", TOKEN))], folder_test(STORE, TOKEN))


def new_part(root, store=STORE):
    home = HostFolder(root / folder_name(store, "pod-7/a", TOKEN)).new_part()
    (home.path / files.BYTES).touch()
    return home


@pytest.mark.parametrize(
    ("store", "commits", "stays"),
    [
        (STORE, {"run": Commit(epoch=3, step=10)}, False),
        (STORE, {"run": Commit(epoch=3, step=9)}, True),
        (STORE, {"run": Commit(epoch=2, step=11)}, True),
        (STORE, {"run": Commit(epoch=1, step=11)}, True),
        (STORE, {"other": Commit(epoch=3, step=11)}, True),
        ("shardline://127.0.0.1:2", {"run": Commit(epoch=3, step=11)}, True),
    ],
)
def test_a_part_goes_once_a_later_launch_has_committed_as_far(tmp_path, monkeypatch, strays, store, commits, stays):
    status = SnapshotStatus(Attempt(10, 0, is_snapshot=True), 1, Stage.HELD)
    standing = files.Standing(LaunchId("run", "old"), 1, [LaunchMember(1, 0, 1, False, epoch=2)], status, False)
    monkeypatch.setattr(files, "standing_in", lambda _: standing)
    path, lock = new_part(tmp_path, store)
    strays.sweep(commits)
    assert path.exists()
    del lock
    strays.sweep(commits)
    assert path.exists() == stays


def test_an_unfinished_part_goes_and_one_that_this_release_cannot_read_stays(tmp_path, strays):
    unfinished, unreadable, in_writing = new_part(tmp_path).path, new_part(tmp_path).path, new_part(tmp_path)
    (unreadable / "description").write_bytes(b"of a later release")
    strays.sweep({"run": Commit(3, 10)})
    assert not unfinished.exists() and unreadable.exists() and in_writing.path.exists()


def test_a_record_of_writes_goes_once_they_are_paid_for(tmp_path, strays):
    paid, owed = (tmp_path / f"{folder_name(STORE, host, TOKEN)}.writes" for host in "ab")
    for path, seconds in (paid, -60), (owed, 3600), (users := tmp_path / "notes.writes", -60):
        path.write_text(str(int(time.time()) + seconds))
    strays.sweep({})
    assert not paid.exists() and owed.exists() and users.exists()
