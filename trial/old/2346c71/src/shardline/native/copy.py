"""Copies of many strided boxes at once. Addresses are raw: the caller keeps their memory alive."""

from ctypes import c_double, c_int, c_int64, c_uint64, c_void_p
from typing import Self

import numpy as np
from numpy.typing import NDArray

from shardline.native.library import kernels

Ints = NDArray[np.int64]

HASH_SAMPLE, HASH_WHOLE, HASH_GATHERED_SAMPLE = 1, 2, 4
"""What `Copies.fingerprints` hashes of a box. The last is for a source that holds only the items of a sample."""
_TABLE = (c_void_p, c_int64, c_int)
kernels.copy_boxes.argtypes = [*_TABLE, c_double]
kernels.copy_range.argtypes, kernels.copy_range.restype = [*_TABLE, *[c_int64] * 3], None
kernels.fingerprint_boxes.argtypes = [*_TABLE, c_void_p, c_uint64, c_double, c_void_p]
kernels.sample_size.argtypes, kernels.sample_size.restype = [c_int64, c_int64], c_int64
kernels.sampled_positions.argtypes = [c_int64, c_int64, c_uint64, c_void_p]


def sampled_positions(volume: int, itemsize: int, seed: int) -> Ints:
    """Which items of a box are in its sample, counting in C order."""
    positions = np.empty(kernels.sample_size(volume, itemsize), np.int64)
    kernels.sampled_positions(len(positions), volume, seed, positions.ctypes.data)
    return positions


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

    def __getitem__(self, rows: slice) -> Self:
        return type(self)(self._table[rows])

    def moved(self, sources_by: Ints, targets_by: int) -> Self:
        """The same copies at other addresses."""
        table = self._table.copy()
        table[:, 0] += sources_by
        table[:, 1] += targets_by
        return type(self)(table)

    def run(self, deadline: float) -> bool:
        """Copy every box. Give up and return False once `time.monotonic()` passes the deadline."""
        return bool(kernels.copy_boxes(*self._arguments, deadline))

    def run_from(self, start: int, stop: int, memory: int) -> None:
        """Copy only the bytes whose sources lie in [start, stop), a range that is now at `memory`."""
        kernels.copy_range(*self._arguments, start, stop, memory)

    def fingerprints(self, modes: Ints, seed: int, deadline: float) -> NDArray[np.uint64] | None:
        """Return a fingerprint of each source box, or None once `time.monotonic()` passes the deadline.

        A fingerprint is two 32-bit hashes, of the box's sample and of the whole. One that `modes` leaves out is 0.
        """
        modes, found = np.ascontiguousarray(modes, np.int64), np.zeros(len(self._table), np.uint64)
        is_done = kernels.fingerprint_boxes(*self._arguments, modes.ctypes.data, seed, deadline, found.ctypes.data)
        return found if is_done else None
