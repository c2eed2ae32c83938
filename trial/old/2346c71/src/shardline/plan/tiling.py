"""The exact check that boxes cover their tensors with no gap and no overlap."""

from typing import NamedTuple

import numpy as np

from shardline.errors import InvalidInputError
from shardline.plan.boxes import Boxes, Ints, c_strides, dot, product, starts_of

_CORNERS_PER_BOX_MAX, _SPARE_CORNERS = 32, 1 << 22
"""Each axis that is cut doubles the corners, and a single box could otherwise have four billion."""


class Flaw(NamedTuple):
    """An item that is not in exactly one box."""

    tensor: int
    position: tuple[int, ...]


class ItemNumbers:
    """Numbers all items of all tensors consecutively, so that a corner of a box is one integer."""

    def __init__(self, shapes: Ints) -> None:
        self.volumes = product(shapes)
        self.origins = starts_of(self.volumes)
        self.strides = c_strides(shapes)

    def of(self, tensor: Ints, index: Ints) -> Ints:
        return self.origins[tensor] + dot(index, self.strides.take(tensor, axis=0))


def find_flaw(boxes: Boxes, shapes: Ints) -> Flaw | None:
    """Return the first item that the boxes do not cover exactly once. They must be in bounds and not empty.

    How many boxes cover an item is the sum of the signed corners at or before it. So the cover is one
    everywhere just when all corners cancel but for one at the origin. Corners on a tensor's far faces
    are before no item and are left out, which makes an axis that nobody cut cost nothing.
    """
    items = ItemNumbers(shapes)
    row = np.arange(len(boxes))
    corner = items.of(boxes.tensor, boxes.lo)
    positive = np.ones(len(boxes), np.bool_)
    for axis in range(boxes.dimensions):
        ends_inside = boxes.hi[:, axis] < shapes[:, axis][boxes.tensor]
        across = (boxes.hi[:, axis] - boxes.lo[:, axis]) * items.strides[:, axis][boxes.tensor]
        mirrored = np.flatnonzero(ends_inside[row])
        if len(row) + len(mirrored) > _CORNERS_PER_BOX_MAX * len(boxes) + _SPARE_CORNERS:
            raise InvalidInputError("A tensor is cut along too many axes.")
        corner = np.concatenate([corner, corner[mirrored] + across[row[mirrored]]])
        positive = np.concatenate([positive, ~positive[mirrored]])
        row = np.concatenate([row, row[mirrored]])

    beyond = [items.volumes.sum()]
    plus = np.sort(np.concatenate([corner[positive], beyond]))
    minus = np.sort(np.concatenate([corner[~positive], items.origins[items.volumes > 0], beyond]))
    if np.array_equal(plus, minus):
        return None
    common = min(len(plus), len(minus))
    first = np.argmax(plus[:common] != minus[:common])
    item = min(plus[first], minus[first])
    tensor = int(np.searchsorted(items.origins, item, "right")) - 1
    return Flaw(tensor, tuple(map(int, np.unravel_index(item - items.origins[tensor], shapes[tensor]))))
