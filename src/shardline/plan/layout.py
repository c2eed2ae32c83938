"""What workers hold, and which part of it each must write."""

import itertools
import zlib
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, replace

import numpy as np

from shardline.limits import PIECE_BYTES_MIN
from shardline.plan.boxes import Boxes, Ints, Mask, Tensor, distinct, shapes_of, starts_of

_CACHE_LINE_BYTES = 64
THIN_SLICES = 128
"""A box is thin if its tensor has room for this many of it along the first axis."""
ABSENT_REPLICA = "No rank holds replica"
"""Begins the reason why such a save has failed."""
ANY_SHAPE = 2
"""As a box's `may_differ`, it says that the copies of its tensor may differ in their shape too."""


@dataclass(frozen=True)
class Holdings(Boxes):
    """The boxes that ranks hold. None is empty."""

    itemsize: Ints
    rank: Ints
    replica: Ints
    replicas: Ints
    may_differ: Ints
    """Not 0 if the job has said that one holder's whole copy will do. Such a box is neither compared nor cut."""


@dataclass(frozen=True)
class Layout:
    tensors: list[Tensor]
    boxes: Holdings


class Combination:
    """Joins layouts, keeping the order of their boxes. Tensors that disagree stay apart."""

    def __init__(self) -> None:
        self.numbers: defaultdict[Tensor, int] = defaultdict(itertools.count().__next__)
        self._tables: list[Holdings] = []
        self._last: tuple[list[Tensor], Ints] = [], np.zeros(0, np.int64)

    def add(self, layout: Layout) -> None:
        if (tensors := layout.tensors) is not self._last[0]:
            self._last = tensors, np.fromiter(map(self.numbers.__getitem__, tensors), np.int64, len(tensors))
        self._tables.append(replace(layout.boxes, tensor=self._last[1][layout.boxes.tensor]).narrowed())

    def finish(self) -> Layout:
        joined = Holdings.concatenate(self._tables)
        self._tables.clear()
        return Layout(list(self.numbers), joined.as_int64())


def combine(layouts: Iterable[Layout]) -> Layout:
    combination = Combination()
    for layout in layouts:
        combination.add(layout)
    return combination.finish()


def are_whole(layout: Layout) -> Mask:
    boxes = layout.boxes
    is_whole: Mask = (boxes.hi - boxes.lo == shapes_of(layout.tensors, boxes.dimensions)[boxes.tensor]).all(axis=1)
    return is_whole


def without(layout: Layout, is_taken: Mask) -> Layout:
    """Leave these rows out, and the tensors that have no others. One with no rows stays, since its shape is checked."""
    rest, is_listed = layout.boxes[~is_taken], np.ones(len(layout.tensors), np.bool_)
    is_listed[layout.boxes.tensor[is_taken]] = False
    is_listed[rest.tensor] = True
    listed = [layout.tensors[number] for number in np.flatnonzero(is_listed).tolist()]
    return Layout(listed, replace(rest, tensor=(np.cumsum(is_listed) - 1)[rest.tensor]))


def owned_parts(layout: Layout) -> Holdings:
    """Shrink each box to the part that its holder writes, which may be empty.

    The answer for a box depends on nothing but that box, so its replicas divide it without communicating.
    """
    boxes = layout.boxes
    rows = np.flatnonzero(boxes.replicas > 1)
    if not len(rows):
        return boxes
    shared = boxes[rows]
    parts = parts_of(shared, part_numbers(layout.tensors, shared))
    lo, hi = boxes.lo.copy(), boxes.hi.copy()
    lo[rows], hi[rows] = parts.lo, parts.hi
    return replace(boxes, lo=lo, hi=hi)


def part_numbers(tensors: list[Tensor], boxes: Holdings) -> Ints:
    """Which part of its box each holder writes. A holder whose number is beyond the last part writes nothing."""
    # Starting at a replica picked by name spreads the shards that are too small for all to share.
    named, positions = np.unique(boxes.tensor, return_inverse=True)
    names = np.array([zlib.crc32(tensors[number].name.encode()) for number in named.tolist()], np.int64)
    first = (names[positions] * 0x61C88647 >> 20) + boxes.lo.sum(axis=1) * 0x9E37 // 0x10000
    first[boxes.may_differ > 0] = 0  # so that all such boxes come from the same replica
    numbers: Ints = (boxes.replica - first) % boxes.replicas
    return numbers


def parts_of(boxes: Holdings, numbers: Ints) -> Holdings:
    """Shrink each box to its part of that number."""
    lo, hi = corners_of_parts(boxes, np.arange(len(boxes)), numbers)
    return replace(boxes, lo=lo, hi=hi)


def corners_of_parts(boxes: Holdings, rows: Ints, numbers: Ints) -> tuple[Ints, Ints]:
    """`rows` says which box each part is of."""
    axis, parts = (each[rows] for each in cuts(boxes))
    lo, hi = boxes.lo.take(rows, axis=0), boxes.hi.take(rows, axis=0)
    cells = np.arange(0, lo.size, boxes.dimensions) + axis
    length = hi.take(cells) - (start := lo.take(cells))
    lo.put(cells, start + length * np.minimum(numbers, parts) // parts)
    hi.put(cells, start + length * np.minimum(numbers + 1, parts) // parts)
    return lo, hi


def cuts(boxes: Holdings) -> tuple[Ints, Ints]:
    """Return the axis along which each box is cut among its replicas, and into how many parts."""
    extents = boxes.hi - boxes.lo
    parts_max = np.where(boxes.may_differ > 0, 1, boxes.replicas)
    parts = np.clip(sizes_of(boxes) // PIECE_BYTES_MIN, 1, parts_max)[:, None]
    # An outer axis keeps the parts contiguous, so take the first that divides about evenly.
    divides = (extents % parts == 0) | (extents >= 8 * parts)
    axis = np.where(divides.any(axis=1), divides.argmax(axis=1), extents.argmax(axis=1))
    return axis, np.minimum(parts[:, 0], extents[np.arange(len(axis)), axis])


def sizes_of(boxes: Holdings) -> Ints:
    return boxes.volumes() * boxes.itemsize


def arena_offsets(sizes: Ints) -> tuple[Ints, int]:
    """Return where a worker stages each owned part, and the bytes that all of them take."""
    aligned = -(-sizes // _CACHE_LINE_BYTES) * _CACHE_LINE_BYTES
    return starts_of(aligned), int(aligned.sum())


def continues_previous(layout: Layout) -> Mask:
    """Mark each box that carries on the one before it along the first axis. End to end, the two are one chunk."""
    boxes = layout.boxes
    may_join = (boxes.replicas == 1) & (boxes.may_differ == 0) & (boxes.itemsize > 0)
    continues: Mask = may_join.copy()
    continues[:1] = False
    continues[1:] &= may_join[:-1] & (boxes.lo[1:, 0] == boxes.hi[:-1, 0])
    for column in (boxes.tensor, boxes.itemsize, *boxes.lo.T[1:], *boxes.hi.T[1:]):
        continues[1:] &= column[1:] == column[:-1]
    if continues.any():
        continues &= np.array([tensor.is_array for tensor in layout.tensors], np.bool_)[boxes.tensor]
    return continues


def packing_order(layout: Layout) -> Ints:
    """Order a host's boxes so that those which tend to be read together are stored together.

    They are in order of dtype, of replicas and of rank, except that a thin box follows the one that it carries on, so
    that the leader can plan them as one. A small job restores faster with each rank's bytes together.
    """
    names, dtypes = distinct(tensor.dtype for tensor in layout.tensors)
    dtypes = np.unique(names, return_inverse=True)[1][dtypes]
    boxes = layout.boxes
    by_place = np.lexsort((*boxes.lo.T, boxes.tensor))
    is_first = ~continues_previous(Layout(layout.tensors, boxes[by_place]))
    lengths = shapes_of(layout.tensors, boxes.dimensions)[boxes.tensor, 0]
    is_thin = boxes.hi[:, 0] - boxes.lo[:, 0] <= lengths // THIN_SLICES
    is_first |= ~is_thin[by_place]
    first = by_place[is_first][np.cumsum(is_first) - 1]
    keys = boxes.replica, boxes.rank, -boxes.replicas, dtypes[boxes.tensor]
    return by_place[np.lexsort((first, *(key[first] for key in keys)))]
