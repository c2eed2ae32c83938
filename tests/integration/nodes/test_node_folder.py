"""A node takes over only a folder that is unused or a node's, and deletes only what a node has written."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from harness import PATIENCE
from leading import keep, lead

from integration.nodes.test_node import fragment_of, held, put
from shardline import InvalidInputError
from shardline.errors import DiskError, RefusedError
from shardline.format.store import RecordCopy
from shardline.node.disk import Disk
from shardline.node.filesystem import FileSystem

IDENTITY = "shardline-disk"
NOTE = RecordCopy("ours", "run.run", 1, b"")


class Unlocked(FileSystem):
    """Lets one test start several nodes on a folder, one after another."""

    def claim(self, folder: Path) -> None:
        pass


def start(folder: Path) -> Disk:
    return Disk(folder, Unlocked())


def fill(folder: Path, *names: str) -> None:
    for name in names:
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).mkdir() if name.endswith("/") else (folder / name).write_text("precious")


def contents(folder: Path) -> dict[Path, bytes | None]:
    return {path: path.read_bytes() if path.is_file() else None for path in folder.rglob("*")}


def test_the_command_exits_on_somebody_else_s_folder_and_leaves_it_alone(tmp_path: Path) -> None:
    fill(tmp_path, "incoming/crawl/part-0.jsonl", "trash/old-model/weights.bin", "datasets/a")
    before = contents(tmp_path)
    words = [
        "node",
        "--domain",
        "here",
        "--dir",
        str(tmp_path),
        "--listen",
        "127.0.0.1:0",
        "--store",
        "shardline://127.0.0.1:1",
    ]
    env = os.environ | {"SHARDLINE_TOKEN": "token"}
    done = subprocess.run([sys.executable, "-m", "shardline", *words], env=env, capture_output=True, timeout=PATIENCE)
    assert done.returncode == 2
    assert f"{tmp_path} is not a storage node's folder: it holds 'datasets'" in done.stderr.decode()
    assert contents(tmp_path) == before


@pytest.mark.parametrize(
    "names",
    [
        ["datasets/"],
        ["incoming/upload.part"],
        ["trash/old-model/"],
        ["notes/todo.txt"],
        ["notes/store"],
        ["saves"],
        ["saves/game/1/slot"],
        ["saves/run/1/0123456789abcdef-4-4+2.0"],
        ["saves/run/1/0123456789abcdef-99999999999-1+1.0"],
        [IDENTITY, "thesis.tex"],
    ],
    ids=" ".join,
)
def test_a_folder_that_only_looks_like_a_node_s_is_refused(tmp_path: Path, names: list[str]) -> None:
    fill(tmp_path, *names)
    before = contents(tmp_path)
    with pytest.raises(InvalidInputError, match="not a storage node's folder"):
        start(tmp_path)
    assert contents(tmp_path) == before


@pytest.mark.parametrize(
    "names",
    [
        ["lost+found/#1234"],
        [f"{IDENTITY}.new"],  # a crash while the identity was written
        [IDENTITY],  # a rotten one
        ["incoming/0123456789abcdef", "notes/", "saves/run/1/"],  # a crash during the first write of an older release
    ],
    ids=" ".join,
)
def test_an_unused_folder_is_taken_and_marked(tmp_path: Path, names: list[str]) -> None:
    fill(tmp_path, *names)
    start(tmp_path)
    fill(tmp_path, "README")
    start(tmp_path)  # only the identity speaks for the folder now


@pytest.mark.parametrize("evidence", ["notes", "saves"])
@pytest.mark.parametrize("identity", ["absent", "rotten"])
def test_a_note_or_a_fragment_proves_a_folder_to_be_a_node_s(tmp_path: Path, evidence: str, identity: str) -> None:
    disk = start(tmp_path)
    keep(disk, NOTE) if evidence == "notes" else put(disk, *fragment_of(1))
    (tmp_path / IDENTITY).unlink() if identity == "absent" else fill(tmp_path, IDENTITY)
    fill(tmp_path, *(others := ["README", "incoming/upload.part", "trash/old-model/weights.bin"]))

    (disk := start(tmp_path)).sweep()
    assert (list(disk.records.copies.values()), held(disk)) == (([NOTE], set()) if evidence == "notes" else ([], {1}))
    assert all((tmp_path / name).exists() for name in others)
    shutil.rmtree(tmp_path / evidence)
    start(tmp_path)


def test_a_disk_whose_notes_have_rotted_still_knows_its_store(tmp_path: Path) -> None:
    keep(start(tmp_path), NOTE)
    fill(tmp_path, "notes/run.run")
    with pytest.raises(RefusedError, match="another store"):
        keep(start(tmp_path), RecordCopy("theirs", "run.run", 2, b"", next_serial=9))


def test_a_folder_that_is_emptied_under_its_node_is_marked_again(tmp_path: Path) -> None:
    disk = start(folder := tmp_path / "node")
    shutil.rmtree(folder)
    disk.sweep()
    put(disk, *fragment_of(1))
    shutil.rmtree(folder / "saves")
    fill(folder, "README")
    start(folder)


class ReplacedInSync(Unlocked):
    """Somebody replaces the node's folder while notes/ is being synced. The sync still succeeds, on the old folder."""

    def __init__(self, replacements: list[Path]) -> None:
        self._replacements = replacements

    def sync_folder(self, folder: Path) -> None:
        super().sync_folder(folder)
        if folder.name == "notes" and self._replacements:
            shutil.rmtree(folder.parent)
            shutil.copytree(self._replacements.pop(), folder.parent)


@pytest.mark.parametrize("replacement", ["empty", "old"])
def test_a_record_copy_that_is_lost_during_its_sync_is_refused_and_can_be_sent_again(
    tmp_path: Path, replacement: str
) -> None:
    replacements: list[Path] = []
    disk = Disk(folder := tmp_path / "node", ReplacedInSync(replacements))
    keep(disk, NOTE)
    (tmp_path / "empty").mkdir()
    shutil.copytree(folder, tmp_path / "old")
    taken = lead(disk, store_id="ours")
    replacements.append(tmp_path / replacement)
    with pytest.raises(DiskError):
        disk.records.keep(taken, newer := RecordCopy("ours", "run.run", 2, b""))
    assert not replacements
    keep(disk, newer)
    assert start(folder).records.copies == {"run.run": newer}


def test_a_record_copy_that_is_lost_during_every_sync_is_refused(tmp_path: Path) -> None:
    (empty := tmp_path / "empty").mkdir()
    disk = Disk(tmp_path / "node", ReplacedInSync([empty] * 9))
    with pytest.raises(DiskError):
        keep(disk, NOTE)
    assert not disk.records.copies


@pytest.mark.parametrize("other", ["another node's", "somebody else's"])
def test_a_node_stops_when_another_folder_is_mounted_in_the_place_of_its_own(tmp_path: Path, other: str) -> None:
    disk = start(folder := tmp_path / "node")
    keep(disk, RecordCopy("ours", "run.run", 1, b"", next_serial=9))
    shutil.rmtree(folder)
    put(start(folder), *fragment_of(1)) if other == "another node's" else fill(folder, "saves/run/1/slot", "game.exe")
    before = contents(folder)
    for action in (disk.sweep, disk.discard_all, disk.records.check_files, lambda: put(disk, *fragment_of(9))):
        with pytest.raises(InvalidInputError, match="no longer the folder"):
            action()
    assert contents(folder) == before


def test_an_older_release_s_folder_is_served_though_its_disk_is_too_full_for_an_identity(tmp_path: Path) -> None:
    class Full(Unlocked):
        def write(self, path: Path, data: memoryview, sync: bool) -> None:
            raise OSError(28, "No space left on device")

    put(start(tmp_path), *fragment_of(1))
    (tmp_path / IDENTITY).unlink()
    assert held(Disk(tmp_path, Full())) == {1}


def test_a_folder_that_is_refused_keeps_its_mode(tmp_path: Path) -> None:
    fill(tmp_path, "datasets/a")
    tmp_path.chmod(0o755)
    with pytest.raises(InvalidInputError, match="Nothing in it was changed"):
        Disk(tmp_path)
    assert tmp_path.stat().st_mode & 0o777 == 0o755


def test_a_fragment_that_is_finished_just_as_its_save_dies_is_swept(tmp_path: Path) -> None:
    class Overtaken(Unlocked):
        def rename(self, source: Path, target: Path) -> None:
            if "saves" in target.parts and not disk.records.copies:
                keep(disk, RecordCopy("ours", "run.run", 1, b"", next_serial=9))
                target.parent.mkdir(exist_ok=True)
            super().rename(source, target)

    put(disk := Disk(tmp_path, Overtaken()), *fragment_of(1))
    assert held(disk) == {1}
    disk.sweep()
    assert not held(disk)
