"""What workers hold, and which part of it each must write."""

import zlib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from itertools import accumulate, chain

import numpy as np

from shardline.limits import PIECE_BYTES_MIN
from shardline.plan.boxes import Boxes, Ints, Mask, Tensor, distinct, shapes_of, starts_of

_CACHE_LINE_BYTES = 64
THIN_SLICES = 128
"""A box is thin if its tensor has room for this many of it along the first axis."""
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
    tensors: Sequence[Tensor]
    boxes: Holdings


def combine(layouts: Iterable[Layout]) -> Layout:
    """Join layouts, keeping the order of their boxes. Tensors that disagree stay apart."""
    layouts = list(layouts)
    tensors, numbers = distinct(chain.from_iterable(each.tensors for each in layouts))
    pairs = zip(layouts, accumulate((len(each.tensors) for each in layouts), initial=0), strict=False)
    tables = [replace(each.boxes, tensor=numbers[first + each.boxes.tensor]) for each, first in pairs]
    return Layout(tensors, Holdings.concatenate(tables))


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
    numbers = part_numbers([tensor.name for tensor in layout.tensors], shared)
    lo, hi = boxes.lo.copy(), boxes.hi.copy()
    lo[rows], hi[rows] = corners_of_parts(shared, *cuts(shared), numbers, 1)
    return replace(boxes, lo=lo, hi=hi)


def part_numbers(names: list[str], boxes: Holdings) -> Ints:
    """Which part of its box each holder writes. A holder whose number is beyond the last part writes nothing."""
    # Starting at a replica picked by name spreads the shards that are too small for all to share.
    named, positions = np.unique(boxes.tensor, return_inverse=True)
    hashes = np.fromiter(map(zlib.crc32, map(str.encode, map(names.__getitem__, named.tolist()))), np.int64)
    first = (hashes[positions] * 0x61C88647 >> 20) + boxes.lo.sum(axis=1) * 0x9E37 // 0x10000
    first[boxes.may_differ > 0] = 0  # so that all such boxes come from the same replica
    numbers: Ints = (boxes.replica - first) % boxes.replicas
    return numbers


def corners_of_parts(boxes: Boxes, axis: Ints, parts: Ints, numbers: Ints, counts: Ints | int) -> tuple[Ints, Ints]:
    """Take each box's `cuts`, and the `numbers` of that many parts of each box in turn."""
    lo, hi, parts = boxes.lo.repeat(counts, axis=0), boxes.hi.repeat(counts, axis=0), parts.repeat(counts)
    cells = np.arange(0, lo.size, boxes.dimensions) + axis.repeat(counts)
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


def continues_previous(boxes: Holdings) -> Mask:
    """Mark each box that carries on the one before it along the first axis. Of an array, the two are one chunk."""
    may_join = (boxes.replicas == 1) & (boxes.may_differ == 0) & (boxes.itemsize > 0)
    continues: Mask = may_join.copy()
    continues[:1] = False
    continues[1:] &= may_join[:-1] & (boxes.lo[1:, 0] == boxes.hi[:-1, 0])
    for column in (boxes.tensor, boxes.itemsize, *boxes.lo.T[1:], *boxes.hi.T[1:]):
        continues[1:] &= column[1:] == column[:-1]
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
    is_first = ~continues_previous(boxes[by_place])
    lengths = shapes_of(layout.tensors, boxes.dimensions)[boxes.tensor, 0]
    is_thin = boxes.hi[:, 0] - boxes.lo[:, 0] <= lengths // THIN_SLICES
    is_first |= ~(is_thin & np.array([tensor.is_array for tensor in layout.tensors], np.bool_)[boxes.tensor])[by_place]
    first = by_place[is_first][np.cumsum(is_first) - 1]
    keys = boxes.replica, boxes.rank, -boxes.replicas, dtypes[boxes.tensor]
    return by_place[np.lexsort((first, *(key[first] for key in keys)))]
