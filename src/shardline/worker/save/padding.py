"""Keeps the padding within items out of the comparison of copies. `np.empty` leaves any bytes there.

The padding is still saved. A worker only takes its hash off the fingerprint, which is then as if it were zero.
"""

import math
from functools import cache
from types import SimpleNamespace
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardline.limits import MIB
from shardline.native.hashing import hash_of
from shardline.worker.state import Array, Box

_BYTES_MAX = 64 * MIB
"""Training waits for this, and a larger part of a tensor is seldom a copy unless it says so."""
_EXTENDED_MANTISSA_BITS, _EXTENDED_BYTES = 63, 10
"""Those of x86's long double, which takes up 16 bytes."""


def padded_dtypes(boxes: list[Box], arrays: list[Any], first: int) -> dict[int, np.dtype[Any]]:
    """Return the dtypes of the arrays to compare without their padding, by their positions counted from `first`."""
    if not (names := set(filter(_may_have_padding, {box.dtype for box in boxes}))):
        return {}
    return {
        position: array.dtype
        for position, (box, array) in enumerate(zip(boxes, arrays, strict=True), first)
        if box.dtype in names and isinstance(array, np.ndarray)
        if array.nbytes <= _BYTES_MAX or box.replicas > 1 or box.shape == box.global_shape
        if array.nbytes and not _is_view_of_some_fields(array)
    }


class PaddedBox(NamedTuple):
    """A box whose items have padding, where the program has it."""

    row: int
    address: int
    shape: tuple[int, ...]
    strides: tuple[int, ...]
    dtype: np.dtype[Any]

    def hash_of_padding(self) -> int:
        layout = {"data": (self.address, True), "shape": (*self.shape, self.dtype.itemsize), "typestr": "|u1"}
        memory: Any = SimpleNamespace(__array_interface__=layout | {"strides": (*self.strides, 1), "version": 3})
        items, used = np.asarray(memory), _used_bytes(self.dtype)
        edges = np.flatnonzero(np.diff(used, prepend=True, append=True)).reshape(-1, 2)
        return hash_of(items * ~used) if any(items[..., start:stop].any() for start, stop in edges) else 0


@cache
def _may_have_padding(dtype: str) -> bool:
    return any(word in dtype for word in ("'aligned'", "float128", "complex256", "f16'", "c32'"))


def _is_view_of_some_fields(array: Array) -> bool:
    """Its gaps are other fields, which a restore would give one rank's values."""
    base, names = array.base, array.dtype.names
    return bool(names) and isinstance(base, np.ndarray) and set(names or ()) < set(base.dtype.names or ())


@cache
def _used_bytes(dtype: np.dtype[Any]) -> NDArray[np.bool_]:
    used = np.ones(dtype.itemsize, np.bool_)
    if dtype.subdtype:
        return np.tile(_used_bytes(dtype.base), math.prod(dtype.shape))
    if (fields := dtype.fields) and dtype.names:
        # Only the gaps that alignment makes are padding.
        members = [(name, dtype[name]) for name in dtype.names]
        if dtype in (np.dtype(members), np.dtype(members, align=True)):
            used[:] = False
            for kind, offset, *_ in fields.values():
                used[offset : offset + kind.itemsize] = _used_bytes(kind)
    elif dtype.char in "gG" and dtype.isnative and np.finfo(dtype).nmant == _EXTENDED_MANTISSA_BITS:
        used.reshape(-1, np.dtype(np.longdouble).itemsize)[:, _EXTENDED_BYTES:] = False
    return used
