"""Notices entries of a state that are one and the same object now, but were saved with different values.

A program may begin with `best = weights`, and make a real copy only later. A restore fills arrays and dicts in place,
so it would write both the best weights and the latest ones into one array, and keep whichever came last.
"""

import math
from collections import defaultdict

import numpy as np

from shardline.errors import InvalidInputError
from shardline.limits import MIB
from shardline.worker.state import Array, FlatState

_COMPARED_BYTES = MIB
"""Only the first rows of an array are compared, since tied weights can be too large to hold twice."""


class Aliases:
    """Make it before the state is filled. It adds a box to `flat` for each array that it will compare."""

    def __init__(self, flat: FlatState) -> None:
        by_memory = defaultdict(list)
        for box, array in zip(flat.boxes, flat.arrays, strict=True):
            if all(box.shape):
                memory = (array.ctypes.data, array.strides) if isinstance(array, np.ndarray) else array.identity()
                by_memory[memory, box.shape, box.dtype].append(box)
        self._groups: list[list[tuple[str, Array]]] = []
        for boxes in by_memory.values():
            if len({box.name for box in boxes}) > 1:
                shape = _first_rows(boxes[0].shape, boxes[0].itemsize)
                self._groups.append([(box.name, np.zeros(shape, f"V{box.itemsize}")) for box in boxes])
                flat.boxes += [box._replace(shape=shape) for box in boxes]
                flat.arrays += [rows for _, rows in self._groups[-1]]

    def refuse_different(self) -> None:
        """Call this when the arrays are filled."""
        for (first, first_rows), *others in self._groups:
            for other, other_rows in others:
                if first_rows.tobytes() != other_rows.tobytes():
                    raise one_object_error(first, other)


def one_object_error(first: str, other: str) -> InvalidInputError:
    first, other = sorted((first, other))
    return InvalidInputError(
        f"{first!r} and {other!r} are one object in this state, but were saved with different values. "
        "Give each its own, as `copy.deepcopy` does, before the restore."
    )


def _first_rows(whole: tuple[int, ...], itemsize: int) -> tuple[int, ...]:
    shape = list(whole)
    for axis in range(len(shape)):
        shape[axis] = min(shape[axis], max(1, _COMPARED_BYTES // max(1, itemsize * math.prod(shape[axis + 1 :]))))
    return tuple(shape)
