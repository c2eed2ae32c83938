"""Every call that a node makes to its file system. Each blocks, and raises OSError as the system call does.

`Disk` uses nothing else, so that the simulator (tests/simulation) can give it a disk that hangs, fills up, or forgets
what was not synced. A new method needs a counterpart there, and a test in tests/contract.
"""

import contextlib
import errno
import fcntl
import os
import shutil
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec

from shardline.format.checksums import without_crc
from shardline.native.direct_io import read_ranges, write_all
from shardline.runtime.files import close_to_others, sync_directory

T = TypeVar("T")

SHORTAGES = errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ENOBUFS, errno.EAGAIN
"""These errors say nothing about a file. After any other failed read, the fragment counts as damaged and is rebuilt.

Linux has many names for a bad sector: EIO through the page cache, ENODATA or EILSEQ with direct I/O, and EBADMSG or
EUCLEAN if the file system's own blocks are hit. A needless repair costs little, and a missed one can lose a checkpoint.
"""


@contextlib.contextmanager
def skipping_damage() -> Iterator[None]:
    """One bad inode must not fail the work on all other files."""
    try:
        yield
    except OSError as error:
        if error.errno in SHORTAGES:
            raise


class Usage(NamedTuple):
    total: int
    used: int
    free: int


class NewFile:
    """It stays open from the first write to the sync, since a later descriptor might not be told of a failed write."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("wb", buffering=0)
        self._size = 0

    def append(self, data: memoryview) -> None:
        write_all(self._file.fileno(), data, self._size)
        self._size += len(data)

    def sync(self) -> None:
        """This makes the contents survive a power cut. The file's name does so only after `sync_folder`."""
        os.fsync(self._file.fileno())

    def close(self) -> None:
        self._file.close()


class FileSystem:
    def claim(self, folder: Path) -> None:
        """Lock the folder until this process ends. Raise BlockingIOError if it is locked already."""
        descriptor = os.open(folder, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError:
            os.close(descriptor)
            raise

    def make_private(self, folder: Path) -> None:
        close_to_others(folder)

    def usage(self, folder: Path) -> Usage:
        """As with `df`, blocks that are reserved for root count as neither used nor there."""
        usage = shutil.disk_usage(folder)
        return Usage(usage.used + usage.free, usage.used, usage.free)

    def exists(self, path: Path) -> bool:
        return os.path.exists(path)

    def is_folder(self, path: Path) -> bool:
        return path.is_dir()

    def entries(self, folder: Path) -> list[str]:
        """The names in the folder, in no particular order. A folder that is not there has none."""
        try:
            return os.listdir(folder)
        except (FileNotFoundError, NotADirectoryError):
            return []

    def folders_under(self, root: Path) -> list[Path]:
        """At any depth, with `root` itself."""
        return [Path(folder) for folder, _, _ in os.walk(root)]

    def size(self, path: Path | str) -> int:
        return os.stat(path).st_size

    def changed_at(self, folder: Path | str) -> int:
        """A number that changes when a name in the folder comes or goes."""
        return os.stat(folder).st_mtime_ns

    def read(self, path: Path) -> bytes:
        return path.read_bytes()

    def read_ranges(self, path: Path, ranges: Sequence[tuple[int, int]], buffer: memoryview) -> list[memoryview]:
        return read_ranges(path, ranges, buffer)

    def create(self, path: Path) -> NewFile:
        return NewFile(path)

    def write(self, path: Path, data: memoryview, sync: bool) -> None:
        with contextlib.closing(self.create(path)) as file:
            file.append(data)
            if sync:
                file.sync()

    def overwrite(self, path: Path, data: bytes) -> None:
        """Write and sync, in the blocks that the file has. It need not exist, and must not be longer than `data`."""
        with open(os.open(path, os.O_RDWR | os.O_CREAT, 0o666), "r+b") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())

    def link(self, old: Path, new: Path) -> None:
        os.link(old, new)

    def allocate(self, path: Path, size: int) -> None:
        """Make the file take exactly so much room. It need not exist. Shrinking it works on a full disk too."""
        with open(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+b", buffering=0) as file:
            if size > file.seek(0, os.SEEK_END):
                os.posix_fallocate(file.fileno(), 0, size)
            file.truncate(size)

    def sync_folder(self, folder: Path) -> None:
        sync_directory(folder)

    def make_folder(self, folder: Path) -> None:
        """Its parent must exist. It may exist itself."""
        folder.mkdir(mode=0o700, exist_ok=True)

    def rename(self, old: Path, new: Path) -> None:
        old.rename(new)

    def remove_file(self, path: Path) -> None:
        path.unlink(missing_ok=True)

    def remove_tree(self, folder: Path) -> None:
        """Remove as much as can be removed, and raise nothing."""
        shutil.rmtree(folder, ignore_errors=True)


def read_checked(files: FileSystem, path: Path, kind: type[T]) -> T | None:
    """Decode a small file that ends with a checksum. Return None if it is missing or damaged."""
    with contextlib.suppress(OSError, msgspec.DecodeError):
        return msgspec.msgpack.decode(without_crc(files.read(path)) or b"", type=kind)
    return None
