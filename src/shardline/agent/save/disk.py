"""Writes parts to the host's disk, past the page cache and off the event loop, and counts what that wears the drive.

A disk may hang. So a call is left behind once none has ended for `DISK_HUNG_SECONDS`, and can then harm only the copy
that it was for.
"""

import asyncio
import contextlib
import errno
import fcntl
import os
import shutil
from collections.abc import Callable
from functools import partial
from typing import TypeVar

import msgspec
import numpy as np

from shardline import linux
from shardline.agent.save import files, memory
from shardline.agent.save.folder import HostFolder, PartFolder
from shardline.agent.save.hanging import Calls
from shardline.agent.save.sealed import TAKEN, CopyLostError, InMemory, OnDisk, SealedPart, unsealed_checksums
from shardline.agent.save.wear import Wear
from shardline.limits import BLOCK_BYTES, DISK_HUNG_SECONDS, MIB
from shardline.native.direct_io import round_up, write_all
from shardline.rpc.host_channel import SharedMemory
from shardline.runtime import clock
from shardline.runtime.buffers import Buffers, for_a_disk
from shardline.runtime.files import sync_directory
from shardline.runtime.memory import lanes
from shardline.runtime.tasks import run_all
from shardline.runtime.threads import ThreadPool

T = TypeVar("T")

DISK_PIECE_BYTES = 4 * MIB
_WRITES_AT_ONCE = 8

_threads = ThreadPool(_WRITES_AT_ONCE)


class Disk:
    def __init__(self, folder: HostFolder | None, is_local: bool) -> None:
        """`folder` takes the parts of running jobs. If it `is_local`, it also takes those that fit in memory."""
        self.folder, self.is_local = folder, is_local
        self.wear = Wear(folder)
        self.drive_bytes = 0
        """The size of the drive on which a nameless file was last made."""
        self.buffers = Buffers(_WRITES_AT_ONCE // 2, DISK_PIECE_BYTES, is_beside_workers=True)
        """For mirrors, on their way from a link to the disk."""
        self._unawaited: set[asyncio.Future[None]] = set()
        self._calls = Calls()

    @property
    def is_hung(self) -> bool:
        return self._calls.is_hung

    async def call(self, job: Callable[..., T], *arguments: object) -> T:
        """While an earlier call hangs, this fails at once, so that snapshots go on without the disk."""
        begin = partial(asyncio.get_running_loop().run_in_executor, _threads, job, *arguments)
        return await self._calls.make(begin, DISK_HUNG_SECONDS)

    def begin(self, job: Callable[[], None]) -> None:
        """Only `close` waits for it."""
        self._unawaited.add(future := asyncio.get_running_loop().run_in_executor(_threads, job))
        future.add_done_callback(self._unawaited.discard)

    async def nameless_file(self, folder: HostFolder | None) -> tuple[SharedMemory | None, int]:
        """Return one for an arena, and the room that the folder has. One that fails or is in memory has none."""

        def create(folder: HostFolder) -> tuple[SharedMemory | None, int]:
            path, file = folder.new_file("arena-")
            path.unlink()
            self.drive_bytes = shutil.disk_usage(folder.path).total
            return (None, 0) if _is_in_memory(file.fd) else (file, folder.free_bytes())

        with contextlib.suppress(OSError):
            if folder:
                return await self.call(create, folder)
        return None, 0

    async def close(self) -> None:
        if self._unawaited:
            await asyncio.wait(self._unawaited, timeout=DISK_HUNG_SECONDS)


class DiskCopy:
    """A part's bytes in a file. Once it has a description, it outlasts a power cut."""

    content: OnDisk

    def __init__(self, disk: Disk) -> None:
        self.home: PartFolder | None = None
        self.standing = b""
        """What its description says besides the seal."""
        self._disk = disk
        self._file: SharedMemory | None = None
        self._changing, self._is_removed = clock.lock(), False

    @classmethod
    def found(cls, disk: Disk, home: PartFolder, content: OnDisk) -> "DiskCopy":
        copy = cls(disk)
        copy.home, copy.content = home, content
        return copy

    async def create(self, folder: HostFolder, size: int, is_budgeted: bool = True) -> None:
        def create() -> int:
            if size > folder.free_bytes():  # other programs need that disk too, so do not fill it in vain
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            self.home = home = folder.new_part()
            self._file = file = SharedMemory(os.open(home.path / files.BYTES, os.O_WRONLY | os.O_CREAT, 0o600))
            if _is_in_memory(file.fd) and size > memory.room(None):
                raise OSError(errno.ENOMEM, "That folder is in memory too")
            linux.try_to_allocate(file.fd, round_up(size))
            self.content = OnDisk(files.open_file(home.path / files.BYTES), np.array([[0, 0, size]], np.int64))
            return shutil.disk_usage(home.path).total

        self._is_removed |= self._disk.is_hung  # Nothing is made then, so no removal need queue behind that call.
        drive_bytes = await self._change(create)
        if is_budgeted:
            self._disk.wear.add(size, drive_bytes)
            self._disk.begin(self._disk.wear.store)

    async def write(self, address: int, size: int, buffer: memoryview) -> None:
        """The buffer is aligned, and has room for whole pages."""
        await self._disk.call(self._write, address, buffer[: round_up(size)])

    async def fill(self, source: InMemory, is_sealed: bool = True) -> None:
        """Bytes that no seal has checksums for get their own."""

        def write(address: int, buffer: memoryview) -> None:
            source.copy_to(buffer, address, size := min(DISK_PIECE_BYTES, source.size - address))
            if not is_sealed:
                found = unsealed_checksums(address, buffer[:size])
                checksums[address // BLOCK_BYTES :][: len(found)] = found
            self._write(address, buffer[: round_up(size)])

        async def lane() -> None:
            buffer = for_a_disk(min(DISK_PIECE_BYTES, round_up(source.size + 1)))
            for address in addresses:
                await self._disk.call(write, address, buffer)

        checksums = np.zeros(-(-source.size // BLOCK_BYTES), np.uint64)
        addresses, count = iter(range(0, source.size, DISK_PIECE_BYTES)), lanes(_WRITES_AT_ONCE, DISK_PIECE_BYTES)
        await run_all((lane() for _ in range(count)), count)
        if source.is_overwritten:
            raise CopyLostError(TAKEN)
        if not is_sealed:
            self.content = self.content.with_checksums(checksums)

    async def describe(self, part: SealedPart, standing: files.Standing) -> None:
        """`part` has this copy as its content."""

        def describe() -> None:
            assert self.home
            if self._file:
                os.fdatasync(self._file.fd)
            files.write_description(self.home, part, standing, is_durable=True)
            for each in self.home.path.parents[:2] if self._file else ():
                sync_directory(each)
            self._file = None

        packed = msgspec.msgpack.encode(standing)
        await self._change(describe)
        self.standing = packed

    def remove(self) -> None:
        def remove() -> None:
            with self._changing:
                if self.home:
                    self.home.remove()
                # Closing a large file that has no name takes long.
                self.home = self._file = None
                vars(self).pop("content", None)

        if not self._is_removed:
            self._is_removed = True
            self._disk.begin(remove)

    def _write(self, address: int, pages: memoryview) -> None:
        if (file := self._file) and not self._is_removed:
            write_all(file.fd, pages, address)
            if not fcntl.fcntl(file.fd, fcntl.F_GETFL) & os.O_DIRECT:
                os.fdatasync(file.fd)  # pages that wait to be written would take the memory that is short

    async def _change(self, job: Callable[[], T]) -> T:
        def change() -> T:
            with self._changing:
                if self._is_removed:
                    raise OSError(errno.ENOENT, "The part has been dropped")
                return job()

        return await self._disk.call(change)


def _is_in_memory(fd: int) -> bool:
    """Only the files of tmpfs and its like can have the kernel's seals."""
    with contextlib.suppress(OSError):
        fcntl.fcntl(fd, linux.F_GET_SEALS)
        return True
    return False
