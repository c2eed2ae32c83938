"""Copies of many strided boxes at once. Addresses are raw: the caller keeps their memory alive."""

import contextlib
import math
from collections.abc import Iterator
from ctypes import c_double, c_int, c_int64, c_void_p
from typing import Self

import numpy as np
from numpy.typing import NDArray

from shardline.limits import BLOCK_BYTES
from shardline.native.library import kernels

Ints = NDArray[np.int64]

_TABLE = (c_void_p, c_int64, c_int)
kernels.copy_boxes.argtypes = [*_TABLE, c_double]
kernels.copy_range.argtypes, kernels.copy_range.restype = [*_TABLE, *[c_int64] * 3], None
kernels.hash_boxes.argtypes = [*_TABLE, c_double, c_void_p]
kernels.copy_lent.argtypes = [c_void_p, c_int, c_void_p, c_void_p, c_int64, c_int, c_void_p, c_void_p]


@contextlib.contextmanager
def catching_faults() -> Iterator[None]:
    """Within this, `Copies.run` and `Copies.hashes` raise BufferError for memory that is no longer mapped."""
    kernels.catch_faults(1)
    try:
        yield
    finally:
        kernels.catch_faults(-1)


class Copies:
    """A row for each box: source, target, item size, then counts, source strides and target strides."""

    def __init__(self, table: Ints) -> None:
        self._table = np.ascontiguousarray(table, np.int64)
        self._arguments = (self._table.ctypes.data, len(table), table.shape[1] // 3 - 1)

    @classmethod
    def of(
        cls, source: Ints, target: Ints, itemsize: Ints, counts: Ints, source_strides: Ints, target_strides: Ints
    ) -> Self:
        return cls(np.column_stack([source, target, itemsize, counts, source_strides, target_strides]))

    def __getitem__(self, rows: slice | NDArray[np.bool_] | Ints) -> Self:
        return type(self)(self._table[rows])

    def moved(self, sources_by: Ints, targets_by: int) -> Self:
        """The same copies at other addresses."""
        table = self._table.copy()
        table[:, 0] += sources_by
        table[:, 1] += targets_by
        return type(self)(table)

    def divided(self, starts: Ints, stops: Ints) -> tuple[Self, Self]:
        """Return copies that read only within each box's range of addresses, and copies of the rest.

        Targets must be in C order, and no source stride negative. A box is cut between items if its source is in C
        order too, and otherwise between the slices that lie furthest apart.
        """
        table, rows = self._table.copy(), np.arange(len(self._table))
        sources, itemsizes, (counts, strides, target_strides) = table[:, 0], table[:, 2], np.hsplit(table[:, 3:], 3)
        is_run = ((strides == target_strides) | (counts == 1)).all(axis=1)
        counts[is_run, 0], counts[is_run, 1:] = counts[is_run].prod(axis=1), 1
        strides[is_run, 0] = target_strides[is_run, 0] = itemsizes[is_run]
        axes = np.argmax(strides * (counts > 1), axis=1)
        count, stride, target_stride = counts[rows, axes], strides[rows, axes], target_strides[rows, axes]
        slice_bytes = ((counts - 1) * strides).sum(axis=1) - (count - 1) * stride + itemsizes
        first = np.clip(-((sources - starts) // np.maximum(stride, 1)), 0, count)
        stop = np.clip(((stops - slice_bytes - sources) // np.maximum(stride, 1) + 1) * (stride > 0), first, count)

        def slices(lo: Ints, hi: Ints) -> Ints:
            part = table.copy()
            part[:, 0] += lo * stride
            part[:, 1] += lo * target_stride
            part[rows, 3 + axes] = hi - lo
            return np.compress(hi > lo, part, axis=0)

        return type(self)(slices(first, stop)), type(self)(np.vstack([slices(0 * first, first), slices(stop, count)]))

    def run(self, deadline: float) -> bool:
        """Copy every box. Give up and return False once `time.monotonic()` passes the deadline."""
        return _is_done(kernels.copy_boxes(*self._arguments, deadline))

    def run_from(self, start: int, stop: int, memory: int) -> None:
        """Copy only the bytes whose sources lie in [start, stop), a range that is now at `memory`."""
        kernels.copy_range(*self._arguments, start, stop, memory)

    def run_from_records(self, segment: bytes, blocks: Ints) -> bool:
        """native/loans.c has the columns."""
        table, _, dimensions = self._arguments
        return bool(kernels.copy_records(c_void_p(table), dimensions, segment, blocks.tobytes(), c_int64(len(blocks))))

    def run_from_file(self, segment: bytes, blocks: Ints, descriptor: int, places: Ints) -> bool:
        """native/loans.c has the columns."""
        scratch, (table, _, dimensions) = np.empty(BLOCK_BYTES, np.uint8), self._arguments
        source = blocks.tobytes(), len(blocks), descriptor, places.tobytes()
        return bool(kernels.copy_lent(table, dimensions, segment, *source, scratch.ctypes.data))

    def hashes(self, deadline: float) -> NDArray[np.uint64] | None:
        """Hash each source as if it lay at its target, which is a position as hashing.py has it. Nothing is written.

        Return None once `time.monotonic()` passes the deadline.
        """
        found = np.zeros(len(self._table), np.uint64)
        return found if _is_done(kernels.hash_boxes(*self._arguments, deadline, found.ctypes.data)) else None


class IntoWindow(Copies):
    """One range of addresses, into memory that nobody uses unless all blocks are intact. So a file is read in place."""

    def __init__(self, start: int, size: int, window: int) -> None:
        super().__init__(np.array([[start, window, 1, size, 1, 1]]))
        self._start, self._size, self._window = start, size, window

    def run_from_file(self, segment: bytes, blocks: Ints, descriptor: int, places: Ints) -> bool:
        (blocks := blocks.copy())[:, 1] -= self._start
        if (blocks[:, 1] < 0).any() or (blocks[:, 1] + blocks[:, 2] > self._size).any():
            return False
        source = blocks.tobytes(), len(blocks), descriptor, places.tobytes()
        return bool(kernels.copy_lent(None, 0, segment, *source, self._window))


def copy_bytes(source: int, target: int, size: int) -> None:
    """For large runs this is a quarter quicker than NumPy or torch, whose stores go through the cache."""
    kernels.copy_boxes((c_int64 * 6)(source, target, 1, size, 1, 1), 1, 1, math.inf)


def _is_done(result: int) -> bool:
    if result < 0:
        raise BufferError("an array's memory was freed while it was being copied")
    return bool(result)
