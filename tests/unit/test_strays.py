"""What other agents have left on the disk goes once nobody can need it, and no sooner."""

import time
from pathlib import Path

import pytest

from shardline.agent.save import files
from shardline.agent.save import strays as module
from shardline.agent.save.folder import HostFolder
from shardline.agent.save.strays import Commit, Strays
from shardline.format.records import Attempt
from shardline.objects.mounts import Mount
from shardline.protocol.coordinator_api import LaunchId, LaunchMember, SnapshotStatus, Stage
from shardline.rpc.host_address import folder_name, folder_test
from shardline.runtime import clock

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
        (STORE, {"run": Commit(epoch=3, step=11, store_id="another at this address")}, True),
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


def test_an_unfinished_part_stays_where_another_host_s_lock_may_not_show(tmp_path, monkeypatch, strays):
    monkeypatch.setattr(module, "mount_of", lambda _: Mount("nfs4"))
    unfinished = new_part(tmp_path).path
    strays.sweep({"run": Commit(3, 10)})
    assert unfinished.exists()


@pytest.mark.parametrize("whose", ["a stranger's", "its own", "held"])
def test_a_week_is_counted_in_the_host_s_uptime(tmp_path, monkeypatch, strays, whose):
    def sweep_after(days):
        monkeypatch.setattr(clock, "now", lambda: days * 86_400.0)
        strays.sweep({})
        strays.sweep_own([part.name] if whose == "held" else [])
        return part.exists()

    own = HostFolder(tmp_path / folder_name(STORE, "new", TOKEN))
    part = (new_part(tmp_path, "shardline://127.0.0.1:2") if whose == "a stranger's" else own.new_part()).path
    monkeypatch.setattr(clock, "calendar_time", lambda: time.time() + 800 * 86_400)
    assert sweep_after(100) and sweep_after(104)
    monkeypatch.setattr(module, "_BOOT", boot := Path(tmp_path / "boot"))
    boot.write_text("another")
    assert sweep_after(200) and sweep_after(202)
    assert sweep_after(204) == (whose == "held")


def test_an_unfinished_part_goes_and_one_that_this_release_cannot_read_stays(tmp_path, monkeypatch, strays):
    monkeypatch.setattr(module, "mount_of", lambda _: Mount("ext4"))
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
