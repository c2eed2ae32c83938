"""A folder as `Objects`, on a local or a shared file system. It takes no locks.

An object is written and synced under a temporary name, and then linked to its own, which fails if that exists.
"""

import contextlib
import errno
import os
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

from shardline import linux
from shardline.errors import AuthenticationError, ShardlineError, StorageError, UnavailableError
from shardline.native import direct_io
from shardline.objects import layout
from shardline.objects.interface import PIECE_BYTES_MAX, Fill, Listing
from shardline.objects.mounts import Mount, mount_of
from shardline.runtime import clock
from shardline.runtime.buffers import Buffers
from shardline.runtime.files import make_durable_directory, sync_directory
from shardline.runtime.tasks import in_thread
from shardline.runtime.threads import ThreadPool

T = TypeVar("T")

_PIECES_AT_ONCE = 10
_STATS_IN_TURN = 1024
_stat_threads = ThreadPool(8)
_TEMPORARY = ".shardline-unfinished-"
_NO_ROOM = "Free some space, or raise the quota."
_UNFIT = "Its file system must have hard links and fsync. Name a mounted bucket by its URL."
_REMEDIES = {
    errno.ENOSPC: _NO_ROOM,
    errno.EDQUOT: _NO_ROOM,
    errno.EFBIG: "Raise the limit on a file's size.",
    errno.EROFS: "Mount it for writing.",
    errno.ENOTDIR: "A file is in the place of a folder.",
    errno.EEXIST: "A file is in the place of a folder.",
    errno.EISDIR: "A folder is in the place of a file.",
    errno.ENAMETOOLONG: "Choose a shorter path.",
    errno.ELOOP: "Mend the symbolic links in its path.",
    errno.EOPNOTSUPP: _UNFIT,
    errno.ENOSYS: _UNFIT,
}


class Folder:
    def __init__(self, address: str) -> None:
        self.address = address
        self._root = Path(address)
        self._buffers = Buffers(_PIECES_AT_ONCE, PIECE_BYTES_MAX + direct_io.PAGE_BYTES)
        self._was_a_store = False
        self._runs_seen: set[str] = set()

    async def make(self) -> None:
        await self._do("make", self._make)

    async def mount(self) -> Mount:
        return await self._do("read", mount_of, self.address)

    async def create(self, name: str, data: bytes) -> bool:
        return await self._do("write to", self._create, name, data)

    async def put(self, name: str, sizes: Sequence[int], fill: Fill) -> None:
        file = _Unfinished(self._root, self._root / name)
        try:
            await self._do("write to", self._open, file, name)
            for number, size in enumerate(sizes):
                async with self._buffers.borrow(size) as buffer:
                    await fill(number, piece := buffer[file.size % direct_io.PAGE_BYTES :][:size])
                    await self._do("write to", file.append, piece)
            await self._do("write to", file.finish)
        finally:
            await in_thread(file.discard)

    async def get(self, name: str) -> bytes | None:
        data = await self._do("read", self._look, name, Path.read_bytes)
        self._was_a_store |= name == layout.MARKER and data is not None
        if data is not None and name.startswith(f"{layout.records(run := name.partition('/')[0])}/"):
            self._runs_seen.add(run)
        return data

    async def read(self, name: str, ranges: Sequence[tuple[int, int]], buffer: memoryview) -> list[memoryview] | None:
        def read(path: Path) -> list[memoryview]:
            return direct_io.read_ranges(path, ranges, buffer, direct_io.PAGE_BYTES)

        def look() -> list[memoryview] | None:
            with contextlib.suppress(FileNotFoundError):  # A large object never changes, so only a miss can be stale.
                return read(self._root / name)
            return self._look(name, read)

        parts = await self._do("read", look)
        return parts if parts and sum(map(len, parts)) == sum(size for _, size in ranges) else None

    async def list(self, folder: str = "") -> Listing:
        return await self._do("read", self._look, folder, _list) or Listing({}, [])

    async def delete(self, names: Collection[str]) -> None:
        await self._do("delete from", self._delete, names)

    async def delete_listed(self, folder: str, names: Collection[str]) -> None:
        await self._do("delete from", self._look, folder, lambda path: _remove_listed(path, names))

    async def delete_folder(self, folder: str) -> None:
        await self._do("delete from", self._look, folder, _remove)

    async def abort_uploads(self, folder: str, is_dead: Callable[[str], bool]) -> None:
        """It looks no deeper than `folder`, since an unfinished file also goes with its own."""

        def remove(path: Path) -> None:
            for entry in filter(_is_temporary, os.listdir(path)):
                if is_dead(f"{folder}/{_finished_name(entry)}"):
                    (path / entry).unlink(missing_ok=True)

        await self._do("delete from", self._look, folder, remove)

    async def _do(self, verb: str, function: Callable[..., T], *arguments: object) -> T:
        def run() -> T:
            try:
                return function(*arguments)
            except OSError as error:
                raise self._explain(verb, error) from error

        return await in_thread(run)

    def _explain(self, verb: str, error: OSError) -> ShardlineError:
        text = f"Cannot {verb} the folder {self.address}: {error.strerror or error}."
        if error.errno == errno.EPERM and error.filename2:  # only `link` has two names
            return StorageError(f"{text} {_UNFIT}")
        if isinstance(error, PermissionError):
            return AuthenticationError(f"{text} Check the owner and the mode of {error.filename or self.address}.")
        if error.errno in _REMEDIES:
            remedy, is_read_only = _REMEDIES[error.errno], error.errno == errno.EROFS
            return StorageError(f"{text} {remedy}", is_of_the_mount=is_read_only, is_full=remedy == _NO_ROOM)
        if isinstance(error, FileNotFoundError) and not os.path.isdir(self._root):
            text = f"The folder {self.address} does not exist. Check its path, and that it is mounted."
            return StorageError(text, is_absent=True)
        return UnavailableError(text)

    def _make(self) -> None:
        if not self._root.is_dir():
            make_durable_directory(self._root)

    def _require_mounted(self, name: str) -> None:
        """A lost mount leaves an empty folder, which must neither take a run's files nor deny that they exist."""
        if self._was_a_store and "/" in name and self._look(layout.MARKER, os.stat) is None:
            text = f"The folder {self.address} no longer holds a store. Check that it is mounted."
            raise StorageError(text, is_absent=True)

    def _require_run(self, name: str) -> None:
        """A file must not make the folder of a run that is away anew, or the run could not be moved back."""
        run = name.partition("/")[0]
        is_a_card = name.startswith(f"{layout.hosts(run)}/")
        is_in_a_run = is_a_card or (run in self._runs_seen and name.startswith(f"{layout.saves(run)}/"))
        if is_in_a_run and self._look(layout.records(run), os.stat) is None:
            text = f"The folder {self.address} no longer has run {run!r}. Check that it was not moved or deleted."
            raise StorageError(text, is_absent=True)

    def _open(self, file: "_Unfinished", name: str) -> None:
        self._require_mounted(name)
        self._require_run(name)
        file.open()

    def _create(self, name: str, data: bytes) -> bool:
        file = _Unfinished(self._root, path := self._root / name)
        try:
            self._open(file, name)
            file.append(memoryview(data))
            return file.finish() or _afresh(self._root, path).read_bytes() == data
        finally:
            file.discard()

    def _look(self, name: str, action: Callable[[Path], T]) -> T | None:
        """All work begins with the marker, so the look for that also finds a store that was made or replaced."""
        with contextlib.suppress(FileNotFoundError):
            return action(_afresh(Path("/") if name == layout.MARKER else self._root, self._root / name))
        linux.stat_afresh(self._root)
        self._require_mounted(name)
        return None

    def _delete(self, names: Collection[str]) -> None:
        by_folder = defaultdict[str, set[str]](set)
        for name in names:
            by_folder[os.path.dirname(name)].add(os.path.basename(name))
        for folder, doomed in by_folder.items():
            for entry in self._look(folder, os.listdir) or []:
                if _finished_name(entry) in doomed:
                    (self._root / folder / entry).unlink(missing_ok=True)


class _Unfinished:
    def __init__(self, root: Path, path: Path) -> None:
        self._root, self._path = root, path
        self._temporary = path.with_name(f"{_TEMPORARY}{clock.new_name(8)}-{path.name}")
        self._descriptor: int | None = None
        self.size = 0

    def open(self) -> None:
        for folder in _folders_down_to(self._root, self._path):
            with contextlib.suppress(FileExistsError):
                folder.mkdir()
                self._leave_to_the_owner(folder)
        self._descriptor = os.open(self._temporary, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666)
        self._leave_to_the_owner(self._temporary)

    def _leave_to_the_owner(self, path: Path) -> None:
        """What root makes in a user's run is that user's, or one command as root would lock the run's jobs out."""
        if os.geteuid() or path.parent == self._root:
            return
        with contextlib.suppress(OSError), contextlib.ExitStack() as opened:  # some mounts let nobody give files away
            if (parent := os.stat(path.parent)).st_uid:
                if (descriptor := self._descriptor) is None:  # by now, the user may have put a link in its place
                    opened.callback(os.close, descriptor := os.open(path, os.O_DIRECTORY | os.O_NOFOLLOW))
                os.fchown(descriptor, parent.st_uid, parent.st_gid)

    def append(self, data: memoryview) -> None:
        assert self._descriptor is not None
        direct_io.write_all(self._descriptor, data, self.size, direct_io.PAGE_BYTES)
        self.size += len(data)

    def finish(self) -> bool:
        """Return False if the name was taken. NFS says so too when it has repeated a `link` that had succeeded."""
        assert self._descriptor is not None
        os.fsync(self._descriptor)
        is_linked = False
        with contextlib.suppress(FileExistsError):
            os.link(self._temporary, self._path)
            is_linked = True
        # Whoever made these folders, or the file that was there first, may have died before syncing them.
        for folder in (self._root, *_folders_down_to(self._root, self._path)):
            sync_directory(folder)
        return is_linked

    def discard(self) -> None:
        if self._descriptor is not None:
            with contextlib.suppress(OSError):
                os.close(self._descriptor)
            with contextlib.suppress(OSError):
                self._temporary.unlink()


def _folders_down_to(root: Path, path: Path) -> Iterator[Path]:
    """Those between the two."""
    return (root / each for each in reversed(path.relative_to(root).parents[:-1]))


def _afresh(top: Path, path: Path) -> Path:
    """NFS trusts what it has cached of a folder's names until it sees the folder change, which can take minutes."""
    for each in dict.fromkeys([top, *_folders_down_to(top, path), path]):
        linux.stat_afresh(each)
    return path


def _is_temporary(entry: str) -> bool:
    return entry.startswith(_TEMPORARY)


def _finished_name(entry: str) -> str:
    return entry.removeprefix(_TEMPORARY).partition("-")[2] if _is_temporary(entry) else entry


def _remove(folder: Path) -> None:
    for entry in list(os.scandir(folder)):
        with contextlib.suppress(FileNotFoundError):  # another host is removing it too
            (_remove if entry.is_dir(follow_symlinks=False) else os.unlink)(Path(entry))
    folder.rmdir()


def _remove_listed(folder: Path, names: Collection[str]) -> None:
    entries, doomed = os.listdir(folder), set(names)
    is_emptied = all(entry in doomed or _is_temporary(entry) for entry in entries)
    for entry in entries:
        if is_emptied or _finished_name(entry) in doomed:
            (folder / entry).unlink(missing_ok=True)
    if is_emptied:
        folder.rmdir()


def _list(folder: Path) -> Listing:
    """Each size is a round trip on a shared file system. Lustre reads ahead only for stats in the folder's order."""
    with os.scandir(folder) as found:
        entries = list(found)
        files = [each for each in entries if not (each.is_dir() or _is_temporary(each.name))]
        first, *rest = (files[start:][:_STATS_IN_TURN] for start in range(0, len(files) or 1, _STATS_IN_TURN))
        others = [_stat_threads.submit(_sizes, each) for each in rest]
        sizes = _sizes(first) + [pair for each in others for pair in each.result()]
    return Listing(dict(sorted(sizes)), sorted(each.name for each in entries if each.is_dir()))


def _sizes(files: Sequence[os.DirEntry[str]]) -> list[tuple[str, int]]:
    sizes = dict.fromkeys((each.name for each in files), 0)
    for each in files:
        with contextlib.suppress(FileNotFoundError):  # The names are of one moment, even if it has gone since.
            sizes[each.name] = each.stat(follow_symlinks=False).st_size
    return list(sizes.items())
