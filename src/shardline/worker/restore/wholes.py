"""Fills arrays from those that were saved as plain values, as `StorageWriter` and `import` save NumPy's."""

from collections.abc import Container, Mapping
from typing import Any

import numpy as np

from shardline.errors import InvalidInputError
from shardline.worker.restore.aliases import Filled
from shardline.worker.restore.fitting import Fitting
from shardline.worker.state import Array, Box, FlatState, layout_of


class WholeArrays:
    """Takes the arrays with these names out of a state. Call `fit` with their values, and then `fill`."""

    def __init__(self, flat: FlatState, names: Container[str], rank: int) -> None:
        self._targets: list[tuple[Box, Array]] = []
        pairs, flat.boxes, flat.arrays = zip(flat.boxes, flat.arrays, strict=True), [], []
        for box, array in pairs:
            if box.name in names and isinstance(array, np.ndarray) and _can_take(array, box):
                self._targets.append((box, array))
            else:
                flat.boxes.append(box)
                flat.arrays.append(array)
        self.arrays = [array for _, array in self._targets]
        if self._targets:
            layout_of([box for box, _ in self._targets], rank)  # This refuses a box that is out of bounds.
        self._filled = Filled(flat.arrays.copy())
        self.names = {box.name for box, _ in self._targets}
        self._items: list[Array] = []

    def fit(self, values: Mapping[str, Any], fitting: Fitting) -> None:
        for box, array in self._targets:
            if not isinstance(saved := values[box.name], np.ndarray):
                raise InvalidInputError(f"{box.name!r} was saved as a plain value, and cannot be restored as an array.")
            part: Any = (*(slice(at, at + size) for at, size in zip(box.offset, box.shape, strict=True)), ...)
            (whole := np.zeros(box.global_shape, array.dtype))[part] = array
            self._items.append(fitting.fitted(box.name, saved, whole)[part])

    def fill(self) -> None:
        for (box, array), items in zip(self._targets, self._items, strict=True):
            if self._filled.claim(array):
                array[...] = items
            elif array.tobytes() != items.tobytes():
                raise InvalidInputError(
                    f"{box.name!r} shares memory with what was saved with other values. Give it memory of its own."
                )


def _can_take(array: Array, box: Box) -> bool:
    return array.flags.writeable and str(array.dtype) == box.dtype
