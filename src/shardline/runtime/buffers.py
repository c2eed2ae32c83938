"""A bounded pool of large buffers. Reusing them also spares the page faults of fresh memory."""

import asyncio
import contextlib
import ctypes
import math
import mmap
import weakref
from collections.abc import AsyncIterator
from typing import cast

from shardline import linux
from shardline.limits import BULK_BYTES
from shardline.runtime import clock
from shardline.runtime.memory import lanes

_HUGE_PAGE_BYTES = 2 << 20
IDLE_SECONDS = 15.0
"""After this a buffer goes back to the system, so that one burst does not set a server's size for good."""


class Buffers:
    def __init__(
        self, count: int, size: int, idle_seconds: float = IDLE_SECONDS, is_beside_workers: bool = False
    ) -> None:
        """A pool that `is_beside_workers` has only as many buffers as the memory allows when it begins to fill."""
        self._count, self._is_beside_workers, self._borrowers = count, is_beside_workers, 0
        self._idle_seconds = idle_seconds
        self._size = size
        self._slots = asyncio.Semaphore(count)
        self._free: list[tuple[memoryview, float]] = []
        self._trimming: asyncio.TimerHandle | None = None
        _pools.add(self)

    @property
    def are_all_lent(self) -> bool:
        return self._slots.locked()

    @contextlib.asynccontextmanager
    async def borrow(self, disk_bytes: int = 0) -> AsyncIterator[memoryview]:
        """Only the pages that are written take memory, and the first ones are small, so that small uses stay small.

        `disk_bytes` is about how much a disk will move. If that is much, the buffer has huge pages from its first byte,
        since each small page takes a place of its own in the disk's queue (journal/disks-at-their-speed.md).
        """
        async with self._turn():
            buffer = self._free.pop()[0] if self._free else _allocate(self._size)
            try:
                yield (_huge_part(buffer) if disk_bytes >= BULK_BYTES else buffer)[: self._size]
            finally:
                self._free.append((buffer, clock.now()))
                if self._trimming is None:
                    self._trim()

    def free_idle(self, seconds: float) -> None:
        while self._free and clock.now() - self._free[0][1] >= seconds:
            # Dropping it is not enough: the traceback of a request that failed may still refer to it.
            cast(mmap.mmap, self._free.pop(0)[0].obj).madvise(mmap.MADV_DONTNEED)

    @contextlib.asynccontextmanager
    async def _turn(self) -> AsyncIterator[None]:
        if self._is_beside_workers and not (self._borrowers or self._free):
            with contextlib.suppress(OSError):  # There is no descriptor to look with.
                self._slots = asyncio.Semaphore(lanes(self._count, self._size))
        self._borrowers += 1
        try:
            async with self._slots:
                yield
        finally:
            self._borrowers -= 1

    def _trim(self) -> None:
        self.free_idle(self._idle_seconds)
        self._trimming = (
            asyncio.get_running_loop().call_later(self._idle_seconds / 3, self._trim) if self._free else None
        )


def _allocate(size: int) -> memoryview:
    memory = mmap.mmap(-1, 2 * _HUGE_PAGE_BYTES + size, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):  # no huge pages
        memory.madvise(linux.MADV_HUGEPAGE, _HUGE_PAGE_BYTES)
    return memoryview(memory)


_pools: weakref.WeakSet[Buffers] = weakref.WeakSet()


def free_idle_buffers() -> None:
    for pool in _pools:
        pool.free_idle(-math.inf)


def _huge_part(buffer: memoryview) -> memoryview:
    return buffer[_HUGE_PAGE_BYTES + -ctypes.addressof(ctypes.c_char.from_buffer(buffer)) % _HUGE_PAGE_BYTES :]


def for_a_disk(size: int) -> memoryview:
    """A fresh buffer that is aligned for direct transfers, in huge pages if it is large."""
    if size < _HUGE_PAGE_BYTES:
        return memoryview(mmap.mmap(-1, size, mmap.MAP_PRIVATE))
    return _huge_part(_allocate(size))[:size]


def carve(buffer: memoryview, count: int, size: int) -> list[memoryview]:
    return [buffer[number * size : (number + 1) * size] for number in range(count)]
