"""What a commit records of the values in each floating-point tensor."""

import sys
from collections.abc import Iterator, Mapping, Sequence
from functools import cached_property

import msgspec
import numpy as np
from numpy.typing import NDArray

from shardline.format.parsing import inflate, require
from shardline.native.deflate import deflate
from shardline.native.measure import FORMAT_NUMBERS
from shardline.plan.boxes import Tensor

Rows = NDArray[np.float64]
"""A row for each tensor, with the four numbers of `Figures`. They are all zero for one that is not floating-point."""
FLOAT_MAX = sys.float_info.max
_ROW_BYTES, _ROWS_IN_CACHE = 32, 1024


class Figures(msgspec.Struct, frozen=True):
    """A tensor's values, in brief. A figure that is too large for a float is given as the largest float."""

    nans: int
    infinities: int
    largest: float
    """The largest finite magnitude."""
    norm: float
    """The Euclidean norm of the finite values."""


def pack_figures(rows: Rows) -> bytes:
    """The same bytes of all rows are put together. Most are zero or alike, so about a third remains."""
    planes = np.empty((_ROW_BYTES, len(rows)), np.uint8)
    for few in (slice(at, at + _ROWS_IN_CACHE) for at in range(0, len(rows), _ROWS_IN_CACHE)):
        planes[:, few] = np.minimum(rows[few], FLOAT_MAX).astype("<f8").view(np.uint8).T
    return deflate(planes.ravel().data)


def unpack_figures(data: bytes, count: int) -> Rows:
    require(len(plain := inflate(data, count * _ROW_BYTES)) == count * _ROW_BYTES, "figures are cut short")
    rows = np.frombuffer(plain, np.uint8).reshape(_ROW_BYTES, count).T.copy().view("<f8")
    require(bool(((rows >= 0) & (rows <= FLOAT_MAX)).all()), "a figure is out of range")
    return rows


class FiguresByName(Mapping[str, Figures]):
    """Those of a checkpoint's floating-point tensors. They are unpacked on first use, since most readers want none."""

    def __init__(self, tensors: Sequence[Tensor], packed: bytes) -> None:
        """`tensors` are all that the manifest lists. `packed` is empty if it has no figures."""
        self._tensors, self._packed = tensors if packed else (), packed

    def __getitem__(self, name: str) -> Figures:
        number = self._numbers[name]
        nans, infinities, largest, norm = self._rows[number].tolist()
        return Figures(int(nans), int(infinities), largest, norm)

    def __iter__(self) -> Iterator[str]:
        return iter(self._numbers)

    def __len__(self) -> int:
        return len(self._numbers)

    def __repr__(self) -> str:
        return repr(dict(self))

    @cached_property
    def _numbers(self) -> dict[str, int]:
        return {each.name: number for number, each in enumerate(self._tensors) if each.dtype in FORMAT_NUMBERS}

    @cached_property
    def _rows(self) -> Rows:
        return unpack_figures(self._packed, len(self._tensors))
