"""A file system in memory that knows what has been synced, and so what a power cut may take."""

import contextlib
import errno
import os
from collections.abc import Callable, Iterator, Sequence
from copy import copy
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

from shardline.node.filesystem import FileSystem, NewFile, Usage
from simulation.loop import Process

_SIZE = 1 << 40


@dataclass(eq=False)
class File:
    data: bytes
    is_synced: bool = False
    is_rotten: bool = False
    bad_sector: tuple[int, int] | None = None
    """Where a read fails, and with which error number. Such a file counts as rotten."""
    allocated: int = 0

    def size(self) -> int:
        return max(len(self.data), self.allocated)

    def read(self, offset: int, size: int) -> bytes:
        if self.bad_sector and offset <= self.bad_sector[0] < offset + size:
            raise _error(self.bad_sector[1])
        return self.data[offset : offset + size]


@dataclass(eq=False)
class Folder:
    entries: dict[str, "File | Folder"] = field(default_factory=dict)
    synced: dict[str, "File | Folder"] = field(default_factory=dict)
    """The entries as they were at the last sync."""
    changed_at: int = 0

    def after_power_cut(self, random: Random | None = None) -> "Folder":
        """A copy. Each change since the last sync is kept by chance, and with no `random` none is."""
        kept: dict[str, File | Folder] = {}
        for name in self.synced | self.entries:
            entry = (self.entries if random and random.random() < 0.3 else self.synced).get(name)
            if isinstance(entry, Folder):
                kept[name] = entry.after_power_cut(random)
            elif entry and (entry.is_synced or entry.allocated):
                kept[name] = File(entry.data, True, entry.is_rotten, entry.bad_sector, entry.allocated)
            elif entry:
                kept[name] = File(bytes(random.choice([0, len(entry.data)]) if random else 0), True, True)
        return Folder(kept, dict(kept), self.changed_at)

    def sync_all(self) -> None:
        self.synced = dict(self.entries)
        for entry in self.entries.values():
            if isinstance(entry, Folder):
                entry.sync_all()
            else:
                entry.is_synced = True

    def size(self) -> int:
        return sum(each.size() if isinstance(each, Folder) else len(each.data) for each in self.entries.values())

    def room_taken(self) -> int:
        """Unlike `size`, this counts what is only set aside."""
        return sum(each.room_taken() if isinstance(each, Folder) else each.size() for each in self.entries.values())

    def durable_file(self, path: str) -> File | None:
        return found if isinstance(found := self._durable(path), File) and found.is_synced else None

    def durable_folder(self, path: str) -> "Folder | None":
        return found if isinstance(found := self._durable(path), Folder) else None

    def _durable(self, path: str) -> "File | Folder | None":
        found: File | Folder | None = self
        for name in path.strip("/").split("/"):
            if not isinstance(found, Folder) or found.synced.get(name) is not found.entries.get(name):
                return None
            found = found.entries.get(name)
        return found

    def durable_files(self, prefix: str = "") -> Iterator[tuple[str, File]]:
        """The files that are there now and would be after any power cut, by path."""
        for name, entry in self.entries.items():
            if self.synced.get(name) is entry:
                if isinstance(entry, Folder):
                    yield from entry.durable_files(f"{prefix}/{name}")
                elif entry.is_synced:
                    yield f"{prefix}/{name}", entry


class Drive:
    """What outlasts a node's process: the files, and the faults of the hardware."""

    def __init__(self) -> None:
        self.root = Folder()
        self.sync_seconds = 0.0
        self.read_seconds = 0.0
        self.is_hung = False
        """Writes and syncs wait, as under `fsfreeze`. Listings and reads still work."""
        self.hangs_reads = False
        """Reads of fragments wait. Listings and writes still work."""
        self.is_read_only = self.fails_syncs = False
        self.is_full = False
        """Somebody else has taken every free byte. What the node frees from then on, it can use again."""
        self._size_when_filled: int | None = None
        self.capacity: int | None = None
        """In bytes. Without one, the files take up no room."""
        self.holder: object = None
        self.changes = 0
        self.watchers: list[Callable[[str, str], None]] = []
        """Each is called before every change, with "write", "sync", "create" or "remove", and the path."""

    def lose(self, path: str) -> None:
        """Take a file away behind the node's back, whatever else ails the drive."""
        Mount(self)._link(Path(path), None)

    def usage(self) -> Usage:
        total = self.capacity or _SIZE
        self.note_fullness()
        room = min(total, total if self._size_when_filled is None else self._size_when_filled)
        free = max(room - self.root.room_taken(), 0) if self.is_full or self.capacity else total
        return Usage(total, total - free, free)

    def note_fullness(self) -> None:
        """Call this before each change, since anybody may have set `is_full` meanwhile."""
        if self.is_full != (self._size_when_filled is not None):
            self._size_when_filled = self.root.room_taken() if self.is_full else None


class Mount(FileSystem):
    """One process's access to a drive. Without a process, calls take no time."""

    def __init__(self, drive: Drive, process: Process | None = None) -> None:
        self._drive, self._process = drive, process

    def claim(self, folder: Path) -> None:
        holder = self._drive.holder
        if isinstance(holder, Mount) and (holder._process is None or holder._process.is_alive):
            raise _error(errno.EWOULDBLOCK)
        self._drive.holder = self

    def make_private(self, folder: Path) -> None:
        """A drive has no other users."""

    def usage(self, folder: Path) -> Usage:
        self._find(folder)
        return self._drive.usage()

    def exists(self, path: Path) -> bool:
        return self._look_up(path) is not None

    def is_folder(self, path: Path) -> bool:
        return isinstance(self._look_up(path), Folder)

    def entries(self, folder: Path) -> list[str]:
        return list(found.entries) if isinstance(found := self._look_up(folder), Folder) else []

    def folders_under(self, root: Path) -> list[Path]:
        below = (folder for name in self.entries(root) for folder in self.folders_under(root / name))
        return [root, *below] if self.is_folder(root) else []

    def size(self, path: Path | str) -> int:
        return self._file(path).size()

    def changed_at(self, folder: Path | str) -> int:
        return self._folder(folder).changed_at

    def read(self, path: Path) -> bytes:
        file = self._file(path)
        return file.read(0, len(file.data))

    def read_ranges(self, path: Path, ranges: Sequence[tuple[int, int]], buffer: memoryview) -> list[memoryview]:
        file = copy(self._file(path))
        self._wait(self._drive.read_seconds)
        while self._drive.hangs_reads:
            self._wait(1)
        return [memoryview(bytearray(file.read(offset, size))) for offset, size in ranges]

    def create(self, path: Path) -> NewFile:
        self._begin_change("write", path)
        if not self.exists(path):
            self._link(path, File(b""))
        file = self._file(path)
        file.data, file.is_synced, file.is_rotten, file.bad_sector = b"", False, False, None
        return _OpenFile(self, path, file)

    write = FileSystem.write  # it only calls `create`

    def overwrite(self, path: Path, data: bytes) -> None:
        self._begin_change("write", path)
        if not self.exists(path):
            self._link(path, File(b""))
        if len(data) - (file := self._file(path)).size() > self._drive.usage().free:
            raise _error(errno.ENOSPC)
        file.data, file.is_synced, file.is_rotten, file.bad_sector = data + file.data[len(data) :], False, False, None
        _OpenFile(self, path, file).sync()

    def link(self, old: Path, new: Path) -> None:
        self._begin_change("create", new)
        file = self._file(old)
        if self.exists(new):
            raise _error(errno.EEXIST)
        self._link(new, file)

    def allocate(self, path: Path, size: int) -> None:
        self._begin_change("write", path)
        if not self.exists(path):
            self._link(path, File(b""))
        if size - (file := self._file(path)).size() > self._drive.usage().free:
            raise _error(errno.ENOSPC)
        file.data, file.allocated = file.data[:size], size

    def sync_folder(self, folder: Path) -> None:
        if isinstance(found := self._find(folder), File):
            return
        entries = dict(found.entries)  # what is added while the sync is under way is not covered by it
        if entries != found.synced:
            self._sync(folder)
            now = found.entries
            found.synced = entries | {name: now[name] for name in now if found.synced.get(name) is now[name]}

    def make_folder(self, folder: Path) -> None:
        if not self.is_folder(folder):
            self._begin_change("create", folder)
            if self._drive.is_full and not self._drive.usage().free:
                raise _error(errno.ENOSPC)
            if isinstance(found := self._look_up(folder), File):
                raise _error(errno.EEXIST)
            self._link(folder, found or Folder())

    def rename(self, old: Path, new: Path) -> None:
        self._begin_change("remove", old)
        self._folder(old.parent), self._folder(new.parent)
        moved, replaced = self._find(old), self._look_up(new)
        if moved is replaced:
            return
        if new.is_relative_to(old) or old.is_relative_to(new):
            raise _error(errno.EINVAL if new.is_relative_to(old) else errno.ENOTEMPTY)
        if replaced and type(replaced) is not type(moved):
            raise _error(errno.EISDIR if isinstance(moved, File) else errno.ENOTDIR)
        if isinstance(replaced, Folder) and replaced.entries:
            raise _error(errno.ENOTEMPTY)
        self._link(new, moved)
        self._link(old, None)

    def remove_file(self, path: Path) -> None:
        with contextlib.suppress(FileNotFoundError):
            self._file(path)
            self._begin_change("remove", path)
            self._link(path, None)

    def remove_tree(self, folder: Path) -> None:
        with contextlib.suppress(OSError):
            if self.is_folder(folder):
                self._begin_change("remove", folder)
                self._link(folder, None)

    def _begin_change(self, verb: str, path: Path) -> None:
        self._wait(0)
        while self._drive.is_hung:
            self._wait(1)
        if self._drive.is_read_only:
            raise _error(errno.EROFS)
        for watcher in list(self._drive.watchers):
            watcher(verb, str(path))
        self._wait(0)  # the process may just have been killed
        self._drive.note_fullness()

    def _sync(self, path: Path) -> None:
        self._wait(self._drive.sync_seconds)
        self._begin_change("sync", path)
        if self._drive.fails_syncs:
            raise _error(errno.EIO)

    def _wait(self, seconds: float) -> None:
        if (process := self._process) and (seconds or not process.is_running):
            process.sleep(seconds * process.loop.random.uniform(0.2, 1.8))

    def _link(self, path: Path, entry: File | Folder | None) -> None:
        above, _, name = str(path).rpartition("/")
        folder = self._folder(above)
        folder.changed_at = self._drive.changes = self._drive.changes + 1
        if entry:
            folder.entries[name] = entry
        else:
            folder.entries.pop(name, None)

    def _look_up(self, path: Path | str) -> File | Folder | None:
        found: File | Folder | None = self._drive.root
        for name in str(path).split("/"):
            if name:
                found = found.entries.get(name) if isinstance(found, Folder) else None
        return found

    def _find(self, path: Path | str) -> File | Folder:
        if (found := self._look_up(path)) is None:
            self._folder(str(path).rpartition("/")[0])
            raise _error(errno.ENOENT)
        return found

    def _file(self, path: Path | str) -> File:
        if not isinstance(found := self._find(path), File):
            raise _error(errno.EISDIR)
        return found

    def _folder(self, path: Path | str) -> Folder:
        if not isinstance(found := self._find(path), Folder):
            raise _error(errno.ENOTDIR)
        return found


class _OpenFile(NewFile):
    def __init__(self, mount: Mount, path: Path, file: File) -> None:
        self._mount, self._path, self._contents = mount, path, file

    def append(self, data: memoryview) -> None:
        if self._contents.data:  # the first write is one step with the creation, which keeps seeds quick
            self._mount._begin_change("write", self._path)
        if self._mount._drive.usage().free < max(len(data), 1):
            raise _error(errno.ENOSPC)
        self._contents.data += bytes(data)
        self._contents.is_synced = False

    def sync(self) -> None:
        self._mount._sync(self._path)
        self._contents.is_synced = True

    def close(self) -> None:
        pass


def _error(number: int) -> OSError:
    return OSError(number, os.strerror(number))
