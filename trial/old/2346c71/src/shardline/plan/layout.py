"""What workers hold, and which part of it each must write."""

import itertools
import zlib
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, replace

import numpy as np

from shardline.limits import PIECE_BYTES_MIN
from shardline.plan.boxes import Boxes, Ints, Mask, Tensor, shapes_of, starts_of

_CACHE_LINE_BYTES = 64
THIN_SLICES = 128
"""A box is thin if its tensor has room for this many of it along the first axis."""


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


def combine(layouts: Iterable[Layout]) -> Layout:
    """Join layouts, keeping the order of their boxes. Tensors that disagree stay apart."""
    numbers: defaultdict[Tensor, int] = defaultdict(itertools.count().__next__)
    tables = []
    for layout in layouts:
        renumbered = np.fromiter(map(numbers.__getitem__, layout.tensors), np.int64, len(layout.tensors))
        tables.append(replace(layout.boxes, tensor=renumbered[layout.boxes.tensor]).narrowed())
    joined = Holdings.concatenate(tables)
    tables.clear()
    return Layout(list(numbers), joined.as_int64())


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
    names = np.array([zlib.crc32(tensor.name.encode()) for tensor in tensors], np.int64)
    first = (names[boxes.tensor] * 0x61C88647 >> 20) + boxes.lo.sum(axis=1) * 0x9E37 // 0x10000
    first[boxes.may_differ > 0] = 0  # so that all such boxes come from the same replica
    numbers: Ints = (boxes.replica - first) % boxes.replicas
    return numbers


def parts_of(boxes: Holdings, numbers: Ints) -> Holdings:
    """Shrink each box to its part of that number."""
    (axis, parts), rows = cuts(boxes), np.arange(len(boxes))
    length, part = (boxes.hi - boxes.lo)[rows, axis], np.minimum(numbers, parts)
    lo, hi = boxes.lo.copy(), boxes.hi.copy()
    hi[rows, axis] = lo[rows, axis] + length * np.minimum(part + 1, parts) // parts
    lo[rows, axis] += length * part // parts
    return replace(boxes, lo=lo, hi=hi)


def cut_rows(boxes: Holdings) -> Ints:
    """The rows of the boxes that are written in several parts."""
    rows = np.flatnonzero(boxes.replicas > 1)
    return rows[cuts(boxes[rows])[1] > 1] if len(rows) else rows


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
    boxes, is_array = layout.boxes, np.array([tensor.is_array for tensor in layout.tensors], np.bool_)
    may_join = is_array[boxes.tensor] & (boxes.replicas == 1) & (boxes.may_differ == 0) & (boxes.itemsize > 0)
    continues: Mask = may_join.copy()
    continues[:1] = False
    continues[1:] &= may_join[:-1] & (boxes.lo[1:, 0] == boxes.hi[:-1, 0])
    for column in (boxes.tensor, boxes.itemsize, *boxes.lo.T[1:], *boxes.hi.T[1:]):
        continues[1:] &= column[1:] == column[:-1]
    return continues


def packing_order(layout: Layout) -> Ints:
    """Order a host's boxes so that those which tend to be read together are stored together.

    They are in order of dtype and then of rank, except that a thin box follows the one that it carries on, so that the
    leader can plan them as one. A small job does not need that, and restores faster with each rank's bytes together.
    """
    _, dtypes = np.unique([tensor.dtype for tensor in layout.tensors], return_inverse=True)
    boxes = layout.boxes
    by_place = np.lexsort((*boxes.lo.T, boxes.tensor))
    is_first = ~continues_previous(Layout(layout.tensors, boxes[by_place]))
    lengths = shapes_of(layout.tensors, boxes.dimensions)[boxes.tensor, 0]
    is_thin = boxes.hi[:, 0] - boxes.lo[:, 0] <= lengths // THIN_SLICES
    is_first |= ~is_thin[by_place]
    first = by_place[is_first][np.cumsum(is_first) - 1]
    return by_place[np.lexsort((first, boxes.rank[first], boxes.replicas[first] == 1, dtypes[boxes.tensor[first]]))]
