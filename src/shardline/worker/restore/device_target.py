"""The part of a restore that writes to devices, where the C loop cannot."""

import weakref
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

import numpy as np
from numpy.typing import NDArray

from shardline.limits import EXTENT_BYTES
from shardline.plan.restore.pieces import PieceFinder, Pieces, boxes_within
from shardline.protocol.agent_api import Placed
from shardline.rpc.host_channel import SharedMemory
from shardline.worker.devices import DeviceArray, Index

STRETCH_BYTES = EXTENT_BYTES
"""The window is page-locked in such stretches, since the agent mostly fills the same few. No copy may span two."""

_Write = tuple[DeviceArray, Index, NDArray[np.uint8]]


class WindowLocks:
    """Page-locks a stretch once as many bytes have come through it as it holds. A small restore would lose by that."""

    def __init__(self, window: SharedMemory) -> None:
        self.view = window.view
        self._passed = Counter[tuple[int, type]]()

    def count(self, stretch: int, array: DeviceArray, size: int) -> None:
        self._passed[key := (stretch, type(array))] += size
        is_due = self._passed[key] - size < STRETCH_BYTES <= self._passed[key]
        if is_due and (unlock := array.page_locker()(self.view[stretch * STRETCH_BYTES :][:STRETCH_BYTES])):
            weakref.finalize(self, unlock).atexit = False


class DeviceTarget:
    """A piece's `box` indexes `arrays`."""

    def __init__(self, pieces: Pieces, arrays: list[DeviceArray], window: WindowLocks) -> None:
        self._pieces, self._arrays, self._window = pieces, arrays, window
        self._finder = PieceFinder(pieces)

    def copy(self, ranges: Iterable[Placed]) -> None:
        batches = defaultdict[type[DeviceArray], list[_Write]](list)
        for placed in ranges:
            start, shift = placed.start, placed.offset - placed.start
            while start < placed.stop:
                stretch = (start + shift) // STRETCH_BYTES
                stop = min(placed.stop, (stretch + 1) * STRETCH_BYTES - shift)
                for array, part, host in self._writes(start, stop, shift):
                    self._window.count(stretch, array, host.size)
                    batches[type(array)].append((array, part, host))
                start = stop
        for kind, writes in batches.items():
            kind.write_all(writes)

    def _writes(self, start: int, stop: int, shift: int) -> Iterator[_Write]:
        """The addresses [start, stop) lie `shift` further on in the window."""
        columns = (column.tolist() for column in self._pieces[self._finder.within(start, stop)].columns())
        for box, offset, counts, address, strides, itemsize in zip(*columns, strict=True):
            array = self._arrays[box]
            axes = slice(len(array.shape))
            offset, counts, strides = [*offset[axes], 0], [*counts[axes], itemsize], [*strides[axes], 1]
            for first, sides in boxes_within(address, counts, strides, start, stop):
                host = np.ndarray(tuple(map(len, sides)), np.uint8, self._window.view, first + shift, strides)
                yield array, tuple(slice(at + s.start, at + s.stop) for at, s in zip(offset, sides, strict=True)), host
