"""What workers hold, and which part of it each must write."""

import zlib
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from shardline.limits import PIECE_BYTES_MIN
from shardline.plan.boxes import Boxes, Ints, Tensor, starts_of

_CACHE_LINE_BYTES = 64


@dataclass(frozen=True)
class Holdings(Boxes):
    """The boxes that ranks hold. None is empty."""

    itemsize: Ints
    rank: Ints
    replica: Ints
    replicas: Ints


@dataclass(frozen=True)
class Layout:
    tensors: list[Tensor]
    boxes: Holdings


def combine(layouts: Sequence[Layout]) -> Layout:
    """Join layouts, keeping the order of their boxes. Tensors that disagree stay apart."""
    numbers: dict[Tensor, int] = {}
    tables = []
    for layout in layouts:
        renumbered = np.array([numbers.setdefault(tensor, len(numbers)) for tensor in layout.tensors], np.int64)
        tables.append(replace(layout.boxes, tensor=renumbered[layout.boxes.tensor]))
    return Layout(list(numbers), Holdings.concatenate(tables))


def owned_parts(layout: Layout) -> Holdings:
    """Shrink each box to the part that its holder writes, which may be empty.

    The answer for a box depends on nothing but that box, so its replicas share it out without talking.
    """
    boxes = layout.boxes
    rows = np.flatnonzero(boxes.replicas > 1)
    if not len(rows):
        return boxes
    shared = boxes[rows]
    axis, parts = cuts(shared)
    length = (shared.hi - shared.lo)[np.arange(len(rows)), axis]
    # Starting at a replica picked by name spreads the shards that are too small for all to share.
    names = np.array([zlib.crc32(tensor.name.encode()) for tensor in layout.tensors], np.int64)
    first = (names[shared.tensor] * 0x61C88647 >> 20) + shared.lo.sum(axis=1) * 0x9E37 // 0x10000
    part = np.minimum((shared.replica - first) % shared.replicas, parts)
    lo, hi = boxes.lo.copy(), boxes.hi.copy()
    hi[rows, axis] = lo[rows, axis] + length * np.minimum(part + 1, parts) // parts
    lo[rows, axis] += length * part // parts
    return replace(boxes, lo=lo, hi=hi)


def cuts(boxes: Holdings) -> tuple[Ints, Ints]:
    """Return the axis along which each box is cut among its replicas, and into how many parts."""
    extents = boxes.hi - boxes.lo
    parts = np.clip(boxes.volumes() * boxes.itemsize // PIECE_BYTES_MIN, 1, boxes.replicas)[:, None]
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


def packing_order(layout: Layout) -> Ints:
    """Order a host's boxes so that those which tend to be read together are stored together."""
    _, dtypes = np.unique([tensor.dtype for tensor in layout.tensors], return_inverse=True)
    boxes = layout.boxes
    return np.lexsort((boxes.rank, boxes.replicas == 1, dtypes[boxes.tensor]))
