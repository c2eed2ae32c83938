"""A node tells the leader of its saves in pages, and the leader's picture follows the disk."""

import os
import shutil
from collections import Counter
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any
from unittest import mock

import pytest
from hypothesis import given
from hypothesis import strategies as st
from leading import TERM, keep

from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.nodes.registry import NodeRegistry
from shardline.format.records import SaveId
from shardline.format.segments import Segment
from shardline.format.store import RecordCopy
from shardline.node import index
from shardline.node.disk import Disk
from shardline.node.filesystem import FileSystem
from shardline.protocol.listing import pack_holding

SEGMENT = Segment(7, 100, 1, 1)
WHOLE, CUT_SHORT = (pack_holding([(SEGMENT.id, 0, is_intact)]) for is_intact in (True, False))


class Files(FileSystem):
    """Counts some calls. Several nodes may start on a folder in turn, and folders' times are exact."""

    def __init__(self) -> None:
        self.calls = Counter[str]()

    def claim(self, folder: Path) -> None:
        pass

    def entries(self, folder: Path) -> list[str]:
        self.calls["entries"] += 1 + len(names := super().entries(folder))
        return names

    def changed_at(self, folder: Path | str) -> int:
        self.calls["changed_at"] += 1
        return hash((super().changed_at(folder), *sorted(os.listdir(folder))))

    def sync_folder(self, folder: Path) -> None:
        self.calls["sync_folder"] += 1


def add_save(root: Path, save: SaveId) -> Path:
    (folder := root / f"saves/{save.run}/{save.serial}").mkdir(parents=True, exist_ok=True)
    (path := folder / f"{SEGMENT.id:016x}-100-1+1.0").write_bytes(bytes(SEGMENT.fragment_size))
    return path


def disk_with(root: Path, saves: list[SaveId], files: Files, page_saves: int = index.PAGE_SAVES) -> Disk:
    Disk(root, files)
    for save in saves:
        add_save(root, save)
    files.calls.clear()
    return Disk(root, files, page_saves)


class Picture:
    """One leader's, of one node."""

    def __init__(self) -> None:
        self.registry, self.node = NodeRegistry(mock.Mock(), mock.Mock()), NodeState("node", "node", up=True)
        self.registry.nodes["node"] = self.node

    def poll(self, disk: Disk, *wanted: SaveId) -> bool:
        page = disk.page(self.node.cursor, (), wanted)
        self.registry._take_page(self.node, page, wanted)
        return page.is_last

    def catch_up(self, disk: Disk) -> None:
        assert any(self.poll(disk) for _ in range(1000))


def test_neither_a_poll_nor_a_sweep_nor_a_start_s_syncs_grow_with_the_saves_kept(tmp_path: Path) -> None:
    def costs(kept: int) -> tuple[object, ...]:
        files, picture = Files(), Picture()
        disk = disk_with(tmp_path / str(kept), [SaveId("run", serial) for serial in range(kept)], files)
        syncs = files.calls["sync_folder"]
        picture.catch_up(disk)
        files.calls.clear()
        with mock.patch.object(index, "_AUDIT_SECONDS", float("inf")):
            pages = [disk.page(picture.node.cursor) for _ in range(12)]
        assert len(picture.node.holdings) == kept and not any(page.save_listings for page in pages)
        return syncs // 2, dict(files.calls)  # the newest save may or may not be among those changed last

    assert costs(2 * index.PAGE_SAVES) == costs(6 * index.PAGE_SAVES)


def test_files_that_a_node_has_not_written_wait_for_a_leader_s_word(tmp_path: Path) -> None:
    """They may be a backup's. After a crash, that word comes as the node joins."""
    saves = [SaveId(f"run{number}", 1) for number in range(10)]
    records = [RecordCopy("store", f"run.{save.run}", 1, b"", next_serial=2) for save in saves]
    disk = disk_with(tmp_path, [], Files())
    for each in records:
        keep(disk, each)
    paths = [add_save(tmp_path, save) for save in saves]
    for _ in saves:
        disk.sweep()
    assert all(path.exists() for path in paths)
    Disk(tmp_path, Files()).delete_dead(TERM, {each.run: each.serials for each in records})
    assert not any(path.exists() for path in paths)


def test_a_save_is_unknown_until_its_page_comes_or_it_is_asked_for(tmp_path: Path) -> None:
    saves = [SaveId(run, serial) for serial in (3, 2, 1) for run in "ab"]
    disk, picture = disk_with(tmp_path, saves, Files(), page_saves=2), Picture()
    assert not picture.poll(disk)
    assert [picture.registry.is_listed(save) for save in saves] == [True] * 2 + [False] * 4
    assert not picture.registry.is_complete(saves[-1])
    picture.poll(disk, saves[-1], absent := SaveId("a", 0))
    assert picture.node.holdings[saves[-1]] == WHOLE and picture.registry.is_complete(saves[-1])
    assert absent not in picture.node.holdings and picture.registry.is_complete(absent)


def test_a_slow_disk_is_listed_over_several_polls(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(index, "_LISTING_SECONDS", -1)
    disk, picture = disk_with(tmp_path, [SaveId("run", serial) for serial in range(3)], Files()), Picture()
    assert [picture.poll(disk) for _ in range(3)] == [False, False, True]
    assert len(picture.node.holdings) == 3


def test_a_file_that_is_cut_short_is_found_without_being_read(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    saves = [SaveId("run", serial) for serial in range(3)]
    disk, picture = disk_with(tmp_path, saves, Files()), Picture()
    picture.catch_up(disk)
    os.truncate(add_save(tmp_path, saves[1]), 1)
    monkeypatch.setattr(index, "_AUDIT_SECONDS", -1)
    for _ in saves:
        picture.poll(disk)
    assert picture.node.holdings[saves[1]] == CUT_SHORT


_SAVES = st.builds(SaveId, st.sampled_from("ab"), st.integers(0, 2))
_EVENTS = st.sampled_from(["add", "add", "remove", "delete file", "empty", "restart", "lost reply", 0, 0, 1, "want"])


@given(st.lists(st.tuples(_EVENTS, _SAVES), max_size=40))
def test_two_leaders_come_to_agree_with_the_disk_whatever_has_happened(events: list[tuple[Any, SaveId]]) -> None:
    with TemporaryDirectory() as name:
        root, files, pictures, truth = Path(name), Files(), [Picture(), Picture()], dict[SaveId, bytes]()
        disk = Disk(root, files, page_saves=2)
        for event, save in events:
            if event == "add":
                add_save(root, save)
                truth[save] = WHOLE
            elif event == "delete file":
                add_save(root, save).unlink()
                truth[save] = b""
            elif event == "remove" and truth.pop(save, None) is not None:
                shutil.rmtree(root / f"saves/{save.run}/{save.serial}")
            elif event == "empty":
                shutil.rmtree(root / "saves", ignore_errors=True)
                truth.clear()
            elif event == "restart":
                disk = Disk(root, files, page_saves=2)
            elif event == "lost reply":
                disk.page(pictures[0].node.cursor)
            elif event == "want":
                pictures[0].poll(disk, save)
                assert pictures[0].node.holdings.get(save) == truth.get(save)
            elif event in (0, 1):
                pictures[event].poll(disk)
        for picture in pictures:
            for _ in range(10):
                picture.poll(disk)
            assert picture.node.holdings == truth and picture.node.listed_so_far is None
