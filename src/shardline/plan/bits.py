"""Counts the bits that are set in each of an array's integers, which must not be negative."""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

_IN_BYTE = np.array([byte.bit_count() for byte in range(256)], np.uint8)


def by_table(numbers: NDArray[Any]) -> NDArray[np.uint8]:
    counts: NDArray[np.uint8] = _IN_BYTE[numbers[..., None].view(np.uint8)].sum(axis=-1, dtype=np.uint8)
    return counts


bit_counts: Callable[[NDArray[Any]], NDArray[np.uint8]] = getattr(np, "bitwise_count", by_table)
"""NumPy 1 lacks its own, which is many times quicker, and which the planning of a large restore calls in a loop."""
