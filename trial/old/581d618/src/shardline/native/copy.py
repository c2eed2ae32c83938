"""Copies of many strided boxes at once. Addresses are raw: the caller keeps their memory alive."""

from ctypes import c_double, c_int, c_int64, c_void_p
from typing import Self

import numpy as np
from numpy.typing import NDArray

from shardline.native.library import kernels

Ints = NDArray[np.int64]

_TABLE = (c_void_p, c_int64, c_int)
kernels.copy_boxes.argtypes = [*_TABLE, c_double]
kernels.copy_from_range.argtypes = [*_TABLE, c_int64, c_int64, c_int64]
kernels.sample_boxes.argtypes = [*_TABLE, c_void_p]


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
        kernels.copy_from_range(*self._arguments, start, stop, memory)

    def sample(self) -> NDArray[np.uint64]:
        """Hash a few evenly spread items of each source box."""
        hashes = np.empty(len(self._table), np.uint64)
        kernels.sample_boxes(*self._arguments, hashes.ctypes.data)
        return hashes
