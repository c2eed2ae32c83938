"""A node's files. Every method blocks, and may be called from any thread.

notes/<key>                    the newest note of each catalog record
saves/<run>/<serial>/<file>    fragments; a name says all that is needed to check one
incoming/, trash/              files not yet durable, and saves on their way out
"""

import contextlib
import errno
import fcntl
import logging
import os
import re
import secrets
import shutil
import threading
from collections.abc import Collection, Iterator
from pathlib import Path

import msgspec

from shardline.errors import DataLossError, DiskError, InvalidInputError, NotFoundError
from shardline.format.records import RUN_KEY_PREFIX, Note, SaveId
from shardline.format.seals import seal, unseal
from shardline.format.segments import Segment, check
from shardline.limits import MIB
from shardline.wire.connection import FileRange
from shardline.wire.node_api import Fragment, Shelf

log = logging.getLogger(__name__)

_FILE_NAME = re.compile(r"([0-9a-f]{16})-(\d+)-([1-8])\+([12])\.(\d)")
_RESERVED_BYTES = 4 * MIB
"""Kept free of fragments, so that a full disk can still take the notes that free it."""


class Disk:
    def __init__(self, root: Path) -> None:
        self._root = root
        self._make_folders(root)
        self._owner = os.open(root, os.O_RDONLY)
        try:
            fcntl.flock(self._owner, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InvalidInputError(f"Another node is using {root}.") from None
        shutil.rmtree(root / "incoming", ignore_errors=True)
        # What a killed node had renamed but not yet synced is about to be listed as held.
        for folder, _, _ in os.walk(root):
            _sync_folder(Path(folder))
        self.notes = {note.key: note for note in self._read_notes()}
        self._notes_lock = threading.Lock()
        self._folders_lock = threading.Lock()
        self._damaged: set[Fragment] = set()
        self._unsynced: set[Fragment] = set()
        self._changes: dict[SaveId, str] = {}
        self._boot = secrets.token_hex(4)

    @property
    def store_id(self) -> str | None:
        return next((note.store_id for note in list(self.notes.values())), None)

    def free_bytes(self) -> int:
        return shutil.disk_usage(self._root).free

    def put(self, fragment: Fragment, data: memoryview) -> None:
        if not check(fragment.segment, fragment.index, fragment.segment.blocks, data).all():
            raise DataLossError("A fragment was damaged on its way to the node.")
        self._refuse_if_dead(fragment.save)
        with _disk_errors():
            if self.free_bytes() < len(data) + _RESERVED_BYTES:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            self._unsynced.add(fragment)
            try:
                self._write_durably(self._path(fragment), data)
                self._damaged.discard(fragment)
            except OSError:
                self._damaged.add(fragment)  # in case the file is there: it may not be after a power cut
                raise
            finally:
                self._unsynced.discard(fragment)
                self._mark_changed(fragment.save)

    def open_records(self, fragment: Fragment, blocks: range) -> FileRange:
        """The caller closes the descriptor."""
        segment = fragment.segment
        try:
            fd = os.open(self._path(fragment), os.O_RDONLY)
        except OSError as error:
            raise NotFoundError(f"A node cannot open its fragment: {error.strerror}") from error
        if os.fstat(fd).st_size < segment.record_offset(blocks.stop):
            os.close(fd)
            self._mark_damaged(fragment)
            raise DataLossError("A node's fragment is cut short")
        return FileRange(fd, segment.record_offset(blocks.start), segment.records_size(blocks))

    def inspect(self, fragment: Fragment, buffer: memoryview) -> None:
        """Check a fragment as it is on the disk itself, and list it as damaged if it is."""
        segment, size = fragment.segment, fragment.segment.fragment_size
        try:
            with self._path(fragment).open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                is_whole = file.readinto(buffer[:size]) == size
        except FileNotFoundError:
            return
        except OSError:
            is_whole = False
        if not is_whole or not check(segment, fragment.index, segment.blocks, buffer[:size]).all():
            self._mark_damaged(fragment)

    def saves(self) -> Iterator[SaveId]:
        for run in _entries(self._root / "saves"):
            for serial in _entries(self._root / "saves" / run):
                with contextlib.suppress(ValueError):
                    yield SaveId(run, int(serial))

    def fragments(self, save: SaveId) -> Iterator[Fragment]:
        for name in _entries(self._folder(save)):
            if match := _FILE_NAME.fullmatch(name):
                size, k, m, index = map(int, match.groups()[1:])
                yield Fragment(save, Segment(int(match[1], 16), size, k, m), index)

    def shelves(self, known_stamps: Collection[str]) -> list[Shelf]:
        """List what is really on the disk, which need not be what was put there."""
        shelves = []
        for save in self.saves():
            with contextlib.suppress(FileNotFoundError):
                changed = self._folder(save).stat().st_mtime_ns
                stamp = f"{save.run}/{save.serial}/{self._changes.get(save, self._boot)}/{changed}"
                shelves.append(Shelf(save, stamp, None, []) if stamp in known_stamps else self._list(save, stamp))
        return shelves

    def keep(self, note: Note) -> None:
        with self._notes_lock, _disk_errors():
            if self.store_id not in (None, note.store_id):
                raise InvalidInputError("This node belongs to another store.")
            if note.key in self.notes and self.notes[note.key].version >= note.version:
                return
            path, data = self._root / "notes" / note.key, memoryview(seal(msgspec.msgpack.encode(note)))
            try:
                self._write_durably(path, data)
            except OSError:  # on a full disk, deleting has to come first
                self._discard_dead(note)
                self.empty_trash()
                self._write_durably(path, data)
            self.notes[note.key] = note
            self._discard_dead(note)

    def sweep(self) -> None:
        """Catch what a put that was under way added to a save after it had died."""
        with self._notes_lock:
            for note in self.notes.values():
                self._discard_dead(note)
        self.empty_trash()

    def empty_trash(self) -> None:
        for name in _entries(self._root / "trash"):
            shutil.rmtree(self._root / "trash" / name, ignore_errors=True)

    def _list(self, save: SaveId, stamp: str) -> Shelf:
        intact: list[tuple[int, int]] = []
        damaged: list[tuple[int, int]] = []
        for fragment in self.fragments(save):
            if fragment not in self._unsynced:
                is_whole = self._path(fragment).stat().st_size == fragment.segment.fragment_size
                listing = intact if is_whole and fragment not in self._damaged else damaged
                listing.append((fragment.segment.id, fragment.index))
        return Shelf(save, stamp, intact, damaged)

    def _refuse_if_dead(self, save: SaveId) -> None:
        note = self.notes.get(RUN_KEY_PREFIX + save.run)
        if note and note.declares_dead(save.serial):
            raise NotFoundError("The save has been aborted or retired.")

    def _discard_dead(self, note: Note) -> None:
        run = note.key.removeprefix(RUN_KEY_PREFIX)
        for serial in _entries(self._root / "saves" / run):
            if serial.isdecimal() and note.declares_dead(int(serial)):
                save = SaveId(run, int(serial))
                try:
                    (self._root / "trash").mkdir(exist_ok=True)
                    self._folder(save).rename(self._root / "trash" / secrets.token_hex(8))
                except OSError:  # even a rename can need space
                    shutil.rmtree(self._folder(save), ignore_errors=True)
                self._changes.pop(save, None)
                self._damaged -= {fragment for fragment in set(self._damaged) if fragment.save == save}

    def _mark_damaged(self, fragment: Fragment) -> None:
        if fragment not in self._damaged:
            log.warning("%s is damaged", self._path(fragment))
            self._damaged.add(fragment)
            self._mark_changed(fragment.save)

    def _mark_changed(self, save: SaveId) -> None:
        self._changes[save] = secrets.token_hex(4)

    def _read_notes(self) -> list[Note]:
        folder = self._root / "notes"
        bodies = [unseal((folder / name).read_bytes()) for name in _entries(folder)]
        notes = [msgspec.msgpack.decode(body, type=Note) for body in bodies if body is not None]
        # Without the store's note, this node counts as emptied until a leader has brought it up to date.
        return notes if len(notes) == len(bodies) else [note for note in notes if note.key.startswith(RUN_KEY_PREFIX)]

    def _write_durably(self, path: Path, data: memoryview) -> None:
        draft = self._root / "incoming" / secrets.token_hex(8)
        with self._folders_lock:  # whoever finds a folder there must be able to count on it
            self._make_folders(draft.parent)
            self._make_folders(path.parent)
        try:
            with draft.open("wb") as file:
                file.write(data)
                file.flush()
                os.fsync(file.fileno())
            draft.rename(path)
        except OSError:
            draft.unlink(missing_ok=True)
            raise
        _sync_folder(path.parent)

    def _make_folders(self, folder: Path) -> None:
        if not folder.is_dir():
            self._make_folders(folder.parent)
            folder.mkdir(mode=0o700, exist_ok=True)
            try:
                _sync_folder(folder.parent)
            except OSError:
                folder.rmdir()
                raise

    def _folder(self, save: SaveId) -> Path:
        return self._root / f"saves/{save.run}/{save.serial}"

    def _path(self, fragment: Fragment) -> Path:
        segment = fragment.segment
        name = f"{segment.id:016x}-{segment.size}-{segment.k}+{segment.m}.{fragment.index}"
        return self._folder(fragment.save) / name


def _entries(folder: Path) -> list[str]:
    try:
        return os.listdir(folder)
    except (FileNotFoundError, NotADirectoryError):
        return []


def _sync_folder(folder: Path) -> None:
    fd = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(fd)
    finally:
        os.close(fd)


@contextlib.contextmanager
def _disk_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise DiskError(f"A node cannot write to its disk: {error.strerror}") from error
