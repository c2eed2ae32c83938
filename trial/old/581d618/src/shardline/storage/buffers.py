"""A bounded pool of large buffers. Reusing them also spares the page faults of fresh memory."""

import asyncio
import contextlib
import mmap
from collections.abc import AsyncIterator


class Buffers:
    def __init__(self, count: int, size: int) -> None:
        self._size = size
        self._slots = asyncio.Semaphore(count)
        self._free: list[memoryview] = []

    @contextlib.asynccontextmanager
    async def borrow(self) -> AsyncIterator[memoryview]:
        """Only the pages that are written take memory."""
        async with self._slots:
            buffer = self._free.pop() if self._free else self._allocate()
            try:
                yield buffer
            finally:
                self._free.append(buffer)

    def _allocate(self) -> memoryview:
        memory = mmap.mmap(-1, self._size, mmap.MAP_PRIVATE)
        with contextlib.suppress(OSError):
            memory.madvise(mmap.MADV_HUGEPAGE)
        return memoryview(memory)


def carve(buffer: memoryview, count: int, size: int) -> list[memoryview]:
    return [buffer[number * size : (number + 1) * size] for number in range(count)]
