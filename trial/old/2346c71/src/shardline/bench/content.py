"""The bytes of every tensor: a hash of (seed, save, tensor, global position).

Any box can be made or checked alone, so nobody keeps a second copy of the state to compare with.
"""

from collections.abc import Iterator
from hashlib import blake2b
from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardline.bench.workload import WeightPiece

Array = NDArray[np.unsignedinteger[Any]]

BAND_ITEMS = 1 << 16  # keeps the hash's temporaries in the CPU's cache
GOLDEN_RATIO = 0x9E3779B1


def allocate(piece: WeightPiece) -> Array:
    return np.empty(piece.shape, f"u{piece.item_bytes}")


def fill(array: Array, piece: WeightPiece, seed: int, save: int) -> None:
    for _, band, expected in _bands(array, piece, seed, save):
        band[...] = expected


def spoil(array: Array, piece: WeightPiece, seed: int, save: int) -> None:
    """Make every byte wrong, so that not one that a restore leaves alone can pass by luck."""
    for _, band, expected in _bands(array, piece, seed, save):
        np.invert(expected, out=band)


def first_wrong(array: Array, piece: WeightPiece, seed: int, save: int) -> tuple[int, ...] | None:
    """Return the global position of the first item that differs from that save's, if there is one."""
    for items_before, band, expected in _bands(array, piece, seed, save):
        wrong = band != expected
        if wrong.any():
            index = np.unravel_index(items_before + int(wrong.argmax()), piece.shape)
            return tuple(int(i) + start for i, start in zip(index, piece.offset, strict=True))
    return None


def _bands(array: Array, piece: WeightPiece, seed: int, save: int) -> Iterator[tuple[int, Array, Array]]:
    """Walk a vector or matrix a few rows at a time: (items before them, the rows, what belongs there)."""
    if array.size == 0:
        return
    key = blake2b(f"{seed}/{save}/{piece.name}".encode(), digest_size=8).digest()
    addend, multiplier = int.from_bytes(key[:4]), int.from_bytes(key[4:]) | 1
    matrix = np.atleast_2d(array)
    height, width = matrix.shape
    top, left = (0, *piece.offset)[-2:]
    # The hash starts from position * GOLDEN_RATIO + addend: a term for the row plus one for the column.
    row_step = piece.global_shape[-1] * GOLDEN_RATIO % 2**32
    rows = np.arange(top, top + height, dtype=np.uint32) * row_step + addend
    columns = np.arange(left, left + width, dtype=np.uint32) * GOLDEN_RATIO
    band_rows = max(1, BAND_ITEMS // width)
    for row in range(0, height, band_rows):
        mixed = rows[row : row + band_rows, None] + columns
        mixed ^= mixed >> 15
        mixed *= multiplier
        mixed ^= mixed >> 16
        yield row * width, matrix[row : row + band_rows], mixed.astype(array.dtype, copy=False)
