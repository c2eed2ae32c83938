"""Tensors, and tables of boxes in their global coordinates."""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Sequence
from dataclasses import dataclass, replace
from itertools import chain, count
from operator import attrgetter
from typing import Annotated, ClassVar, Self, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from shardline.limits import DIMENSIONS_MAX

N = TypeVar("N", np.int64, np.float64)
H = TypeVar("H", bound=Hashable)

Ints = NDArray[np.int64]
Mask = NDArray[np.bool_]

BOXES_AT_ONCE = 1 << 15
"""This many boxes fit in the CPU's cache, and need no fresh memory however large the job is."""

OUTLINE = "shardline_outline-"
"""Begins the key of an entry that Shardline saves for itself."""
OWN_COPIES = f"{OUTLINE}own-copies"
"""An entry of this name says that each rank also saves its own copy of the plain values, so that those may differ."""

# Plain values travel as tensors too. One item holds a whole encoded value, so item sizes vary by box.
VALUE = "a plain value"
PER_RANK = "a PerRank value"
EMPTY_LIST = "an empty list"
"""Either a plain value or no boxes of a tensor: only the other ranks can tell which."""


class Tensor(msgspec.Struct, frozen=True, array_like=True, gc=False, cache_hash=True):
    name: str
    dtype: str
    shape: Annotated[
        tuple[Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)], ...], msgspec.Meta(max_length=DIMENSIONS_MAX)
    ]

    @property
    def is_array(self) -> bool:
        return self.dtype not in (VALUE, PER_RANK, EMPTY_LIST)

    def describe(self) -> str:
        return f"{self.dtype} of shape {self.shape}" if self.is_array else self.dtype


@dataclass(frozen=True)
class Table:
    """Columns of equal length. Subclasses name them."""

    BY_AXIS: ClassVar[tuple[str, ...]] = ("lo", "hi", "counts", "strides")
    """The columns with a number for each axis."""

    def columns(self) -> list[Ints]:
        return list(vars(self).values())

    def __len__(self) -> int:
        return len(next(iter(self.__dict__.values())))

    def __getitem__(self, rows: Ints | Mask | slice) -> Self:
        if isinstance(rows, slice):
            return type(self)(*(column[rows] for column in self.columns()))
        # `take` is several times faster than indexing on two-dimensional columns.
        numbers = np.flatnonzero(rows) if rows.dtype == np.bool_ else rows
        return type(self)(*(column.take(numbers, axis=0) for column in self.columns()))

    @classmethod
    def concatenate(cls, tables: Sequence[Self]) -> Self:
        return cls(*map(np.concatenate, zip(*(table.columns() for table in tables), strict=True)))

    def narrowed(self) -> Self:
        """Takes a fraction of the memory, but is unfit for arithmetic until `as_int64`. Nothing may be negative."""
        return type(self)(*(each.astype(np.min_scalar_type(-1 - each.max(initial=0))) for each in self.columns()))

    def as_int64(self) -> Self:
        return type(self)(*(column.astype(np.int64) for column in self.columns()))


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
    table = np.full((len(rows), dimensions), filler, np.int64)
    lengths = np.fromiter(map(len, rows), np.int64, len(rows))
    table[np.arange(dimensions) < lengths[:, None]] = np.fromiter(chain.from_iterable(rows), np.int64)
    return table


def shapes_of(tensors: Sequence[Tensor], dimensions: int) -> Ints:
    shapes, numbers = distinct(map(attrgetter("shape"), tensors))
    return padded(shapes, dimensions, 1).take(numbers, axis=0)


def distinct(items: Iterable[H]) -> tuple[list[H], Ints]:
    """Return the different items in the order in which they first come, and each item's position among those."""
    positions: defaultdict[H, int] = defaultdict(count().__next__)
    numbers = np.fromiter(map(positions.__getitem__, items), np.int64)
    return list(positions), numbers


def product(rows: NDArray[N]) -> NDArray[N]:
    result: NDArray[N] = rows[:, 0].copy()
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
    return np.repeat(np.arange(len(first)), counts), members_of(first, counts)


def members_of(first: Ints, counts: Ints) -> Ints:
    members: Ints = np.repeat(first - starts_of(counts), counts)
    members += np.arange(len(members))
    return members


def run_starts(*sorted_columns: Ints) -> Mask:
    """Mark the rows that differ from the row before."""
    starts = np.zeros(len(sorted_columns[0]), np.bool_)
    starts[:1] = True
    for column in sorted_columns:
        starts[1:] |= column[1:] != column[:-1]
    return starts
