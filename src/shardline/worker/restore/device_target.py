"""The part of a restore that writes to devices, where the C loop cannot."""

import contextlib
import weakref
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator

import numpy as np
from numpy.typing import NDArray

from shardline.limits import BLOCK_BYTES, EXTENT_BYTES
from shardline.native.copy import Copies, IntoWindow
from shardline.plan.boxes import Ints
from shardline.plan.restore.pieces import PieceFinder, Pieces, boxes_within
from shardline.protocol.agent_api import BlocksReady, Placed
from shardline.rpc.host_channel import SharedMemory
from shardline.runtime.memory import available_bytes
from shardline.worker.devices import DeviceArray, Index

STRETCH_BYTES = EXTENT_BYTES
"""The window is page-locked in such stretches, since the agent mostly fills the same few. No copy may span two."""
_SHARES = 64
"""A worker takes a window of its own only from so many times as much free memory, since other ranks do the same."""

Borrow = Callable[[Copies, PieceFinder], bool]
_Write = tuple[DeviceArray, Index, NDArray[np.uint8]]


class WindowLocks:
    """Page-locks a stretch once as many bytes have come through it as it holds. A small restore would lose by that."""

    def __init__(self, window: SharedMemory) -> None:
        self._memory, self.view, self.pointer = window, window.view, window.pointer
        self._passed = Counter[tuple[int, type]]()

    def count(self, stretch: int, array: DeviceArray, size: int) -> None:
        self._passed[key := (stretch, type(array))] += size
        is_due = self._passed[key] - size < STRETCH_BYTES <= self._passed[key]
        if is_due and (unlock := array.page_locker()(self.view[stretch * STRETCH_BYTES :][:STRETCH_BYTES])):
            weakref.finalize(self, unlock).atexit = False


class OwnWindow:
    """Takes the checked blocks of a loan on their way to a device, which can copy quickly only from locked pages."""

    def __init__(self) -> None:
        self._is_open = False

    def fill(self, fill: BlocksReady, borrow: Borrow, wanted: PieceFinder) -> list[Placed] | None:
        """Return where the ranges now are, or None to decline the loan."""
        assert fill.loan
        first = fill.loan.address + min(fill.loan.blocks, default=0) * BLOCK_BYTES
        if not (
            all(first <= each.start and each.stop <= first + EXTENT_BYTES for each in fill.ranges) and self._open()
        ):
            return None
        if not borrow(IntoWindow(first, EXTENT_BYTES, self.locks.pointer), _AllInOne(wanted)):
            return None
        return [Placed(each.start, each.stop, each.start - first) for each in fill.ranges]

    def _open(self) -> bool:
        if not self._is_open and available_bytes() > _SHARES * EXTENT_BYTES:
            with contextlib.suppress(OSError):
                self.locks, self._is_open = WindowLocks(SharedMemory.create("loans", EXTENT_BYTES)), True
        return self._is_open


class _AllInOne(PieceFinder):
    """Finds the only row of a table for each range in which another finder has a piece."""

    def __init__(self, wanted: PieceFinder) -> None:
        self._wanted = wanted

    def within_each(self, starts: Ints, stops: Ints) -> tuple[Ints, Ints]:
        first, stop = self._wanted.within_each(starts, stops)
        return np.zeros_like(first), (first < stop).astype(np.int64)


class DeviceTarget:
    """A piece's `box` indexes `arrays`."""

    def __init__(self, pieces: Pieces, arrays: list[DeviceArray]) -> None:
        self._pieces, self._arrays = pieces, arrays
        self._finder = PieceFinder(pieces)

    def copy(self, ranges: Iterable[Placed], window: WindowLocks) -> None:
        batches = defaultdict[type[DeviceArray], list[_Write]](list)
        for placed in ranges:
            start, shift = placed.start, placed.offset - placed.start
            while start < placed.stop:
                stretch = (start + shift) // STRETCH_BYTES
                stop = min(placed.stop, (stretch + 1) * STRETCH_BYTES - shift)
                for array, part, host in self._writes(start, stop, shift, window.view):
                    window.count(stretch, array, host.size)
                    batches[type(array)].append((array, part, host))
                start = stop
        for kind, writes in batches.items():
            kind.write_all(writes)

    def _writes(self, start: int, stop: int, shift: int, window: memoryview) -> Iterator[_Write]:
        """The addresses [start, stop) lie `shift` further on in the window."""
        columns = (column.tolist() for column in self._pieces[self._finder.within(start, stop)].columns())
        for box, offset, counts, address, strides, itemsize in zip(*columns, strict=True):
            array = self._arrays[box]
            axes = slice(len(array.shape))
            offset, counts, strides = [*offset[axes], 0], [*counts[axes], itemsize], [*strides[axes], 1]
            for first, sides in boxes_within(address, counts, strides, start, stop):
                host = np.ndarray(tuple(map(len, sides)), np.uint8, window, first + shift, strides)
                yield array, tuple(slice(at + s.start, at + s.stop) for at, s in zip(offset, sides, strict=True)), host
