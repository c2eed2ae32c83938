"""Copies of many strided boxes at once. Addresses are raw: the caller keeps their memory alive."""

from ctypes import c_double, c_int, c_int64, c_void_p
from typing import Self

import numpy as np
from numpy.typing import NDArray

from shardline.native.library import kernels

Ints = NDArray[np.int64]

_TO_TARGETS, _MEASURE, _PACK, _UNPACK = range(4)
_SAMPLED_ITEMS = 32  # as in copy.c
_TABLE = (c_void_p, c_int64, c_int)
kernels.copy_boxes.argtypes = [*_TABLE, c_double]
kernels.visit_range.argtypes, kernels.visit_range.restype = [*_TABLE, *[c_int64] * 5], c_int64
kernels.sample_boxes.argtypes = [*_TABLE, c_void_p]


def sampled_positions(volume: int) -> list[int]:
    """Which items of a box `Copies.sample` takes, counting in C order."""
    taken = min(volume, _SAMPLED_ITEMS)
    return [number * (volume - 1) // max(taken - 1, 1) for number in range(taken)]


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

    def run(self, deadline: float) -> bool:
        """Copy every box. Give up and return False once `time.monotonic()` passes the deadline."""
        return bool(kernels.copy_boxes(*self._arguments, deadline))

    def run_from(self, start: int, stop: int, memory: int) -> None:
        """Copy only the bytes whose sources lie in [start, stop), a range that is now at `memory`."""
        kernels.visit_range(*self._arguments, start, stop, memory, _TO_TARGETS, 0)

    def size_within(self, start: int, stop: int) -> int:
        return int(kernels.visit_range(*self._arguments, start, stop, 0, _MEASURE, 0))

    def pack(self, start: int, stop: int, memory: int, packed: int) -> None:
        """Like `run_from`, but lay the bytes end to end at `packed`."""
        kernels.visit_range(*self._arguments, start, stop, memory, _PACK, packed)

    def unpack(self, start: int, stop: int, memory: int, packed: int) -> None:
        kernels.visit_range(*self._arguments, start, stop, memory, _UNPACK, packed)

    def sample(self) -> NDArray[np.uint64]:
        """Hash a few evenly spread items of each source box."""
        hashes = np.empty(len(self._table), np.uint64)
        kernels.sample_boxes(*self._arguments, hashes.ctypes.data)
        return hashes
