"""Trouble with one part of a disk leaves the rest in use."""

import errno
import os
from pathlib import Path
from typing import Any

import pytest

from shardline.errors import AuthenticationError, DiskError, UnavailableError
from shardline.format.records import RecordCopy, SaveId
from shardline.format.segments import encode, spans_of
from shardline.node import index
from shardline.node.disk import Disk, PartialFragment
from shardline.protocol.node_api import Fragment
from unit.test_index import CUT_SHORT, SEGMENT, WHOLE, Files, Picture, add_save, disk_with

BAD, GOOD = SaveId("bad", 1), SaveId("good", 1)
DAMAGED = CUT_SHORT
PLACES = "saves/bad", "saves/bad/1", f"saves/bad/1/{SEGMENT.id:016x}-100-1+1.0"


def spoil(monkeypatch: pytest.MonkeyPatch, files: Files, inode: Path, number: int = errno.EBADMSG) -> None:
    """Fail every call that has to pass through the inode."""

    def fail_in(name: str) -> None:
        def call(*arguments: Any) -> Any:
            if any(Path(each).is_relative_to(inode) for each in arguments):
                raise OSError(number, os.strerror(number))
            return original(*arguments)

        original = getattr(files, name)
        monkeypatch.setattr(files, name, call)

    for name in ("size", "entries", "changed_at", "is_folder", "rename"):
        fail_in(name)


def records() -> memoryview:
    fragments = [memoryview(bytearray(SEGMENT.fragment_size)) for _ in range(SEGMENT.width)]
    encode(SEGMENT, spans_of(bytes(SEGMENT.size)), fragments)
    return fragments[0]


def committed(save: SaveId) -> RecordCopy:
    return RecordCopy("store", f"run.{save.run}", 1, b"", 2, live_serials=(1,), committed_serials=(1,))


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("restarts", [False, True])
def test_a_bad_inode_costs_only_what_lies_behind_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, place: str, restarts: bool
) -> None:
    disk, picture = disk_with(tmp_path, [BAD, GOOD], files := Files()), Picture()
    picture.catch_up(disk)
    monkeypatch.setattr(index, "_AUDIT_SECONDS", -1)
    with monkeypatch.context() as damage:
        spoil(damage, files, tmp_path / place)
        disk = Disk(tmp_path, files) if restarts else disk
        disk.keep(committed(BAD))
        assert all(picture.poll(disk) for _ in range(3))
        assert picture.node.holdings[GOOD] == WHOLE and picture.node.holdings.get(BAD) in (DAMAGED, b"", None)
        assert GOOD in disk.saves()
    assert all(picture.poll(disk) for _ in range(3))
    assert picture.node.holdings == {BAD: WHOLE, GOOD: WHOLE}


def test_a_lack_of_descriptors_is_not_taken_for_a_bad_inode(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    disk = disk_with(tmp_path, [BAD], files := Files())
    spoil(monkeypatch, files, tmp_path / "saves/bad/1", errno.EMFILE)
    with pytest.raises(OSError, match="Too many open files"):
        disk.page(None)


def test_a_bad_inode_that_cannot_be_replaced_is_no_fault_of_the_disk(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    disk = disk_with(tmp_path, [BAD], files := Files())
    spoil(monkeypatch, files, tmp_path / PLACES[-1])
    with pytest.raises(DiskError) as raised:
        disk.append(PartialFragment(Fragment(BAD, SEGMENT, 0)), records())
    assert raised.value.__cause__ is None  # the monitor goes by the cause


@pytest.mark.parametrize("number", [errno.EROFS, errno.EIO])
def test_a_node_starts_on_a_disk_that_fails_every_sync(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, number: int
) -> None:
    """It does not offer a save that may still be open, since a power cut could take that."""

    def refuse(folder: Path) -> None:
        raise OSError(number, os.strerror(number))

    disk_with(tmp_path, [BAD, GOOD], files := Files()).keep(committed(GOOD))
    monkeypatch.setattr(files, "sync_folder", refuse)
    disk, picture, synced = Disk(tmp_path, files), Picture(), list[Path]()
    picture.catch_up(disk)
    assert picture.node.holdings == {BAD: DAMAGED, GOOD: WHOLE}
    monkeypatch.setattr(files, "sync_folder", synced.append)
    disk.append(PartialFragment(Fragment(BAD, SEGMENT, 0)), records())
    assert {tmp_path / each for each in ("", "saves", "saves/bad", "saves/bad/1")} <= set(synced)


def test_a_fragment_that_outlasts_its_commit_is_no_fault_of_the_disk(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def commit_and_finish(partial: PartialFragment) -> None:
        disk.keep(committed(GOOD))
        Disk.finish(disk, partial)

    disk = disk_with(tmp_path, [], Files())
    monkeypatch.setattr(disk, "finish", commit_and_finish)
    with pytest.raises(AuthenticationError):
        disk.append(PartialFragment(Fragment(GOOD, SEGMENT, 0), is_from_job=True), records())


def test_an_audit_s_work_grows_only_in_step_with_the_runs(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    class Counted(dict[SaveId, int]):
        walks = 0

        def __iter__(self) -> Any:
            self.walks += 1
            return super().__iter__()

    disk = disk_with(tmp_path, [], Files())
    for number in range(50):
        add_save(tmp_path, SaveId(f"run{number}", 1))
    (picture := Picture()).catch_up(disk)
    disk._index._save_times = saves = Counted(disk._index._save_times)
    monkeypatch.setattr(index, "_AUDIT_SECONDS", -1)
    picture.poll(disk)
    assert saves.walks <= 3


def test_a_lack_of_descriptors_is_no_verdict_on_a_fragment(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def refuse(*_: object) -> None:
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

    disk = disk_with(tmp_path, [GOOD], files := Files())
    monkeypatch.setattr(files, "read_ranges", refuse)
    with pytest.raises(UnavailableError, match="Too many open files"):
        disk.inspect(Fragment(GOOD, SEGMENT, 0), 0, memoryview(b""))


def test_a_record_copy_that_could_not_be_synced_at_the_start_makes_no_witness(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A node that was killed before it synced the copy's name would lose it in a power cut."""

    def refuse(folder: Path) -> None:
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    disk_with(tmp_path, [GOOD], files := Files()).keep(record_copy := committed(GOOD))
    monkeypatch.setattr(files, "sync_folder", refuse)
    disk, synced = Disk(tmp_path, files), list[Path]()
    assert disk.record_versions() == {}
    with pytest.raises(DiskError):
        disk.keep(record_copy)
    monkeypatch.setattr(files, "sync_folder", synced.append)
    disk.keep(record_copy)
    assert disk.record_versions() == {record_copy.key: record_copy.version} and tmp_path / "notes" in synced


@pytest.mark.parametrize("is_mount_point", [False, True])
def test_a_folder_whose_name_could_not_be_synced_at_the_start_is_synced_before_a_write_counts(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_mount_point: bool
) -> None:
    """The parent of a mount point may be read-only for good, and the node must then work all the same."""
    files, is_read_only, synced = Files(), True, list[Path]()

    def sync(folder: Path) -> None:
        if is_read_only or (is_mount_point and folder == tmp_path.parent):
            raise OSError(errno.EROFS, os.strerror(errno.EROFS))
        synced.append(folder)

    monkeypatch.setattr(files, "sync_folder", sync)
    disk, is_read_only = Disk(tmp_path, files), False
    disk.keep(record_copy := committed(GOOD))
    assert disk.record_versions() == {record_copy.key: record_copy.version}
    assert is_mount_point or tmp_path.parent in synced
