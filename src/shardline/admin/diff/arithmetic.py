"""Measures how far two runs of items are apart. Pure, and NumPy lets other threads run meanwhile."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardline.native.measure import FORMAT_NUMBERS, ITEM_BYTES
from shardline.worker.restore.fitting import numpy_dtype

Bytes = NDArray[np.uint8]
Numbers = NDArray[Any]

_PIECE_ITEMS = 1 << 16
"""The temporary arrays then stay in the processor's cache."""
_SAFE_SQUARES = 1e-25, 1e35
"""A sum of squares in this range has neither overflowed as a float32, nor lost much to underflow."""


class ItemType(NamedTuple):
    name: str
    size: int
    numbers: Callable[[Bytes], Numbers] | None
    """Gives the items in a type that holds them exactly. Without it, they are only equal or not."""


@dataclass
class Distance:
    changed: int = 0
    not_finite: int = 0
    """The changed items that are NaN or infinite on either side. The figures below leave them out."""
    largest: float = 0
    norm: float = 0
    first_norm: float = 0

    def add(self, other: "Distance") -> None:
        self.changed += other.changed
        self.not_finite += other.not_finite
        self.largest = max(self.largest, other.largest)
        self.norm, self.first_norm = math.hypot(self.norm, other.norm), math.hypot(self.first_norm, other.first_norm)


@cache
def item_type(name: str) -> ItemType:
    """The size is 0 if only the library that saved it knows the type."""
    if name == "bfloat16":  # ml_dtypes is slow to load and to convert, and holds the GIL
        return ItemType(name, 2, lambda data: np.left_shift(data.view(np.uint16), 16, dtype=np.uint32).view(np.float32))
    if isinstance(dtype := numpy_dtype(name), str):
        return ItemType(name, int(ITEM_BYTES[FORMAT_NUMBERS[name]]) if name in FORMAT_NUMBERS else 0, None)
    if dtype.itemsize == 1 and name in FORMAT_NUMBERS:
        table = np.arange(256, dtype=np.uint8).view(dtype).astype(np.float32)
        return ItemType(name, 1, table.take)
    if dtype.kind not in "biufc" or (name in FORMAT_NUMBERS and dtype.isbuiltin == 2):
        return ItemType(name, dtype.itemsize, None)
    wide = np.dtype("g") if dtype.kind in "iu" and dtype.itemsize == 8 else np.promote_types(dtype, np.float32)
    return ItemType(name, dtype.itemsize, lambda data: data.view(dtype).astype(wide, copy=False))


def distance(first: Bytes, second: Bytes, first_type: ItemType, second_type: ItemType) -> Distance:
    """Items of one type have changed if their bytes have. Items of two types must both be numbers."""
    total = Distance()
    with np.errstate(all="ignore"):
        for start in range(0, len(first) // first_type.size, _PIECE_ITEMS):
            ours = first[start * first_type.size : (start + _PIECE_ITEMS) * first_type.size]
            theirs = second[start * second_type.size : (start + _PIECE_ITEMS) * second_type.size]
            total.add(_of_piece(ours, theirs, first_type, second_type))
    return total


def _of_piece(first: Bytes, second: Bytes, first_type: ItemType, second_type: ItemType) -> Distance:
    is_alike = first_type.name == second_type.name
    if not (first_type.numbers and second_type.numbers):
        return Distance(int(np.count_nonzero(_unequal(first, second, first_type.size))))
    ours = first_type.numbers(first)
    if is_alike and not (unequal := _unequal(first, second, first_type.size)).any():
        return Distance(first_norm=_norm(ours))
    theirs = second_type.numbers(second)
    if not is_alike:
        unequal = (ours != theirs) & ~(np.isnan(ours) & np.isnan(theirs))
    change, not_finite = theirs - ours, 0
    if not math.isfinite(largest := _largest(change)):
        are_finite = np.isfinite(ours) & np.isfinite(theirs)
        not_finite = int(np.count_nonzero(unequal & ~are_finite))
        change = theirs[are_finite].astype(np.result_type(change, "d")) - ours[are_finite]
        largest = _largest(change)
    norm = _norm(change) if math.isfinite(largest) else largest
    return Distance(int(np.count_nonzero(unequal)), not_finite, largest, norm, _norm(ours))


def _unequal(first: Bytes, second: Bytes, size: int) -> NDArray[np.bool_]:
    word = math.gcd(size, 8)
    words: NDArray[np.bool_] = first.view(f"u{word}") != second.view(f"u{word}")
    return words if word == size else np.logical_or.reduce(words.reshape(-1, size // word), axis=1)


def _largest(numbers: Numbers) -> float:
    """It is NaN if any is."""
    if numbers.dtype.kind == "c":
        return float(np.abs(numbers).max(initial=0))
    return float(max(numbers.max(initial=0), -numbers.min(initial=0)))


def _norm(numbers: Numbers) -> float:
    """Of the finite ones."""
    if _SAFE_SQUARES[0] < (squares := float(np.vdot(numbers, numbers).real)) < _SAFE_SQUARES[1]:
        return math.sqrt(squares)
    if not math.isfinite(scale := _largest(numbers)):
        scale = _largest(numbers := numbers[np.isfinite(numbers)])
    return scale and scale * float(np.linalg.norm(numbers / scale))
