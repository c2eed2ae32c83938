"""Tensors, and tables of boxes in their global coordinates."""

from collections.abc import Sequence
from dataclasses import dataclass, fields, replace
from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray

Ints = NDArray[np.int64]
Mask = NDArray[np.bool_]

# Plain values travel as tensors too. One item holds a whole encoded value, so item sizes vary by box.
VALUE = "a plain value"
PER_RANK = "a PerRank value"
EMPTY_LIST = "an empty list"
"""Either a plain value or no boxes of a tensor: only the other ranks can tell which."""


class Tensor(msgspec.Struct, frozen=True, array_like=True, gc=False):
    name: str
    dtype: str
    shape: tuple[int, ...]

    @property
    def is_array(self) -> bool:
        return self.dtype not in (VALUE, PER_RANK, EMPTY_LIST)

    def describe(self) -> str:
        return f"{self.dtype} of shape {self.shape}" if self.is_array else self.dtype


@dataclass(frozen=True)
class Table:
    """Columns of equal length. Subclasses name them."""

    def columns(self) -> list[Ints]:
        return [getattr(self, field.name) for field in fields(self)]

    def __len__(self) -> int:
        return len(self.columns()[0])

    def __getitem__(self, rows: Ints | Mask | slice) -> Self:
        if isinstance(rows, slice):
            return type(self)(*(column[rows] for column in self.columns()))
        # `take` is several times faster than indexing on two-dimensional columns.
        numbers = np.flatnonzero(rows) if rows.dtype == np.bool_ else rows
        return type(self)(*(column.take(numbers, axis=0) for column in self.columns()))

    @classmethod
    def concatenate(cls, tables: Sequence[Self]) -> Self:
        return cls(*map(np.concatenate, zip(*(table.columns() for table in tables), strict=True)))


@dataclass(frozen=True)
class Boxes(Table):
    """Box i is [lo[i], hi[i]) of a tensor. Tensors of fewer dimensions get trailing axes of length one."""

    tensor: Ints
    lo: Ints
    hi: Ints

    @property
    def dimensions(self) -> int:
        return int(self.lo.shape[1])

    def volumes(self) -> Ints:
        return product(self.hi - self.lo)

    def widened(self, dimensions: int) -> Self:
        if dimensions == self.dimensions:
            return self
        padding = ((0, 0), (0, dimensions - self.dimensions))
        return replace(self, lo=np.pad(self.lo, padding), hi=np.pad(self.hi, padding, constant_values=1))

    @classmethod
    def concatenate(cls, tables: Sequence[Self]) -> Self:
        dimensions = max(table.dimensions for table in tables)
        return super().concatenate([table.widened(dimensions) for table in tables])


def padded(rows: Sequence[Sequence[int]], dimensions: int, filler: int) -> Ints:
    fillers = (filler,) * dimensions
    return np.array([(*row, *fillers[len(row) :]) for row in rows], np.int64).reshape(-1, dimensions)


def shapes_of(tensors: Sequence[Tensor], dimensions: int) -> Ints:
    return padded([tensor.shape for tensor in tensors], dimensions, 1)


def product(rows: Ints) -> Ints:
    result: Ints = rows[:, 0].copy()
    for axis in range(1, rows.shape[1]):  # NumPy is slow to reduce a short last axis
        result *= rows[:, axis]
    return result


def dot(left: Ints, right: Ints) -> Ints:
    result: Ints = np.einsum("ij,ij->i", left, right)
    return result


def c_strides(extents: Ints, itemsize: Ints | int = 1) -> Ints:
    strides = np.empty_like(extents)
    strides[:, -1] = itemsize
    for axis in range(extents.shape[1] - 1, 0, -1):
        strides[:, axis - 1] = strides[:, axis] * extents[:, axis]
    return strides


def starts_of(sizes: Ints) -> Ints:
    """Where each of `sizes` begins when they are laid end to end."""
    return np.cumsum(sizes) - sizes


def expand(first: Ints, counts: Ints) -> tuple[Ints, Ints]:
    """List every member of the ranges [first, first + counts): the range it is in, and its value."""
    owner = np.repeat(np.arange(len(first)), counts)
    return owner, np.arange(len(owner)) + (first - starts_of(counts))[owner]


def run_starts(*sorted_columns: Ints) -> Mask:
    """Mark the rows that differ from the row before."""
    starts = np.zeros(len(sorted_columns[0]), np.bool_)
    starts[:1] = True
    for column in sorted_columns:
        starts[1:] |= column[1:] != column[:-1]
    return starts
