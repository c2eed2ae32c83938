"""`FileSystem` and the simulator's `Mount`. What a real power cut keeps is taken from POSIX, and tested on the fake."""

import errno
import inspect
import mmap
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from simulation.disk import Drive, Mount

from shardline.node.filesystem import FileSystem

DATA = memoryview(b"0123456789")

Disk = tuple[Callable[[], FileSystem], Path]
"""Gives one process's view of the disk, and an empty folder on it."""


@pytest.fixture(params=["real", "fake"])
def disk(request: pytest.FixtureRequest, tmp_path: Path) -> Disk:
    return (FileSystem, tmp_path) if request.param == "real" else (partial(Mount, Drive()), Path("/"))


def test_the_fake_has_every_method_and_so_never_touches_the_real_disk() -> None:
    for name, method in inspect.getmembers(FileSystem, inspect.isfunction):
        assert inspect.signature(vars(Mount)[name]) == inspect.signature(method)


def test_a_folder_is_claimed_once(disk: Disk) -> None:
    mount, root = disk
    mount().claim(root)
    with pytest.raises(BlockingIOError):
        mount().claim(root)


def test_usage_adds_up(disk: Disk) -> None:
    mount, root = disk
    total, used, free = mount().usage(root)
    assert total == used + free > 0
    with pytest.raises(FileNotFoundError):
        mount().usage(root / "missing")


def test_a_folder_says_when_a_name_has_come_or_gone(disk: Disk) -> None:
    """A real clock for files ticks only every few milliseconds, so it may take more than one change."""
    files, root = disk[0](), disk[1]
    files.make_folder(root / "a")
    before = files.changed_at(root / "a")
    files.write(root / "other", DATA, sync=True)
    assert files.changed_at(root / "a") == before
    while files.changed_at(root / "a") == before:
        files.write(root / "a/file", DATA, sync=False)
        files.remove_file(root / "a/file")


_PATHS = st.sampled_from(["a", "b", "a/a", "a/b", "b/a", "a/a/a"]).map(Path)
_RANGES = st.sampled_from([[(0, 10)], [(1, 2), (5, 3)], [(8, 5)], [(20, 5)]])
_READS = ["exists", "is_folder", "entries", "folders_under", "read", "sync_folder"]
_CALLS = st.one_of(
    st.tuples(st.just("make_folder"), _PATHS),
    st.tuples(st.just("write"), _PATHS, st.sampled_from([DATA, DATA[:0]]), st.booleans()),
    st.tuples(st.just("rename"), _PATHS, _PATHS),
    st.tuples(st.sampled_from(["remove_file", "remove_tree"]), _PATHS),
    st.tuples(st.sampled_from(_READS), _PATHS),
    st.tuples(st.just("read_ranges"), _PATHS, _RANGES),
)


def outcome(files: FileSystem, root: Path, name: str, *arguments: Any) -> object:
    arguments = tuple(root / each if isinstance(each, Path) else each for each in arguments)
    try:
        if name == "read_ranges":
            return list(map(bytes, files.read_ranges(arguments[0], arguments[1], memoryview(mmap.mmap(-1, 1 << 16)))))
        result = getattr(files, name)(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno or 0]
    if name == "folders_under":
        return sorted(each.relative_to(root) for each in result)
    return sorted(result) if name == "entries" else result


def contents(files: FileSystem, root: Path) -> dict[Path, tuple[bytes, int] | None]:
    paths = (folder / name for folder in files.folders_under(root) for name in files.entries(folder))
    return {
        path.relative_to(root): None if files.is_folder(path) else (files.read(path), files.size(path))
        for path in paths
    }


@settings(max_examples=1000)
@given(st.lists(_CALLS, min_size=10, max_size=30))
def test_any_calls_give_the_same_results_and_errors_and_leave_the_same_files(calls: list[tuple[Any, ...]]) -> None:
    real, fake = FileSystem(), Mount(Drive())
    with tempfile.TemporaryDirectory() as folder:
        for call in calls:
            assert outcome(fake, Path("/"), *call) == outcome(real, Path(folder), *call), call
        assert contents(fake, Path("/")) == contents(real, Path(folder))


def test_a_power_cut_is_sure_to_keep_only_what_was_synced_along_with_every_name_above_it() -> None:
    files, root = Mount(drive := Drive()), Path("/")
    for folder in ("synced", "unsynced"):
        files.make_folder(root / folder)
        files.write(root / folder / "whole", DATA, sync=True)
        files.write(root / folder / "only-its-name", DATA, sync=False)
        files.sync_folder(root / folder)
        if folder == "synced":
            files.sync_folder(root)
    files.write(root / "synced/only-its-bytes", DATA, sync=True)
    assert [path for path, _ in drive.root.durable_files()] == ["/synced/whole"]

    before, endings = drive.root, list[set[str]]()
    for seed in range(100):
        drive.root = before.after_power_cut(Random(seed))
        endings.append(
            {str(path) for path, found in contents(files, root).items() if found == (bytes(DATA), len(DATA))}
        )
    assert set.intersection(*endings) == {"synced/whole"}
    assert set.union(*endings) == {"synced/whole", "synced/only-its-bytes", "unsynced/whole"}


def test_a_file_that_has_been_replaced_is_written_over_under_its_second_name(disk: Disk) -> None:
    files, root = disk[0](), disk[1]
    files.overwrite(root / "record", b"first")
    files.overwrite(root / "new", b"second")
    files.link(root / "record", root / "spare")
    with pytest.raises(FileExistsError):
        files.link(root / "new", root / "spare")
    with pytest.raises(FileNotFoundError):
        files.link(root / "missing", root / "other")
    files.rename(root / "new", root / "record")
    assert files.read(root / "spare") == b"first"
    files.overwrite(root / "spare", b"the third")
    assert (files.read(root / "record"), files.read(root / "spare")) == (b"second", b"the third")


def test_room_is_set_aside_and_given_back(disk: Disk) -> None:
    files, path = disk[0](), disk[1] / "reserve"
    for size in (8192, 65536, 100, 0):
        files.allocate(path, size)
        assert files.size(path) == size


def test_a_full_drive_has_room_only_for_what_is_freed_on_it() -> None:
    files = Mount(drive := Drive())
    files.allocate(Path("/reserve"), 100)
    drive.is_full = True
    files.allocate(Path("/reserve"), 100 - len(DATA))
    files.write(Path("/first"), DATA, sync=True)
    for fill in (partial(files.write, Path("/second"), DATA, sync=True), partial(files.allocate, Path("/reserve"), 91)):
        with pytest.raises(OSError, match="No space"):
            fill()
