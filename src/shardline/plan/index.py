"""An order for chunks in which those that one host wants lie together.

A host wants about the same slice of every tensor, such as the 7th of 384. So each tensor is cut into equal buckets
along one axis, and chunks are sorted by bucket first and by tensor second. The pages that a host must read then do not
become more as the job grows. A chunk is listed in every bucket that it touches.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from shardline.plan.boxes import BOXES_AT_ONCE, Boxes, Ints, Table, expand
from shardline.plan.save import Chunks

_CHUNKS_PER_BUCKET = 8


@dataclass(frozen=True)
class Bucketing(Table):
    """For each tensor, how it is cut into buckets."""

    axis: Ints
    width: Ints
    buckets: Ints


@dataclass(frozen=True)
class Listings(Chunks):
    """Chunks in order of `key`, which names a bucket of a tensor."""

    key: Ints


def choose_bucketing(chunks: Chunks, shapes: Ints) -> Bucketing:
    """The chunks are in order of tensor."""
    tensors = np.arange(len(shapes))
    counts = np.bincount(chunks.tensor, minlength=len(shapes))
    extents = np.zeros(shapes.shape)
    for start in range(0, len(chunks), BOXES_AT_ONCE):
        some = chunks[start : start + BOXES_AT_ONCE]
        for axis, sides in enumerate((some.hi - some.lo).T):
            sums = np.bincount(some.tensor - (first := some.tensor[0]), sides)
            extents[first : first + len(sums), axis] += sums
    fineness = shapes * counts[:, None] / np.maximum(extents, 1)
    axes = fineness.argmax(axis=1)
    # No narrower than the mean chunk, which bounds the listings at about twice the chunks.
    most = np.maximum(np.minimum(fineness[tensors, axes], counts / _CHUNKS_PER_BUCKET), 1)
    buckets = 1 << np.log2(most).astype(np.int64)
    return Bucketing(axes, np.maximum(-(-shapes[tensors, axes] // buckets), 1), buckets)


def bucket_keys(boxes: Boxes, bucketing: Bucketing) -> tuple[Ints, Ints]:
    """List the buckets that the boxes touch: the box's row, and the bucket's key. `bucketing` is by box."""
    cells = np.arange(0, boxes.lo.size, boxes.dimensions) + bucketing.axis
    first = boxes.lo.take(cells) // bucketing.width
    counts = (boxes.hi.take(cells) - 1) // bucketing.width - first + 1
    row, keys = np.arange(len(boxes)), key_of(boxes.tensor, bucketing.buckets, first)
    if (counts == 1).all():
        return row, keys
    row, later = expand(0 * first, counts)
    return row, keys.take(row) + key_of(0, 0, later)


def key_of(tensor: Ints | int, buckets: Ints | int, bucket: Ints) -> Ints:
    # `buckets` is a power of two, and `bucket` is smaller, so their sum determines both.
    return (buckets + bucket) << 32 | tensor


def list_chunks(chunks: Chunks, bucketing: Bucketing, per_page: int) -> Iterator[Listings]:
    """The chunks are in order of tensor."""
    rows, keys = [np.zeros(0, np.int64)], [np.zeros(0, np.int64)]
    for start in range(0, len(chunks), BOXES_AT_ONCE):
        some = chunks[start : start + BOXES_AT_ONCE]
        row, key = bucket_keys(some, bucketing[some.tensor])
        rows.append(start + row)
        keys.append(key)
    row, key = np.concatenate(rows), np.concatenate(keys)
    del rows, keys
    # NumPy sorts numbers of up to 16 bits in linear time.
    order = np.argsort((key >> 32).astype(np.min_scalar_type(2 * bucketing.buckets.max(initial=0))), kind="stable")
    for start in range(0, len(order), per_page):
        listed = chunks[row.take(page := order[start : start + per_page])]
        yield Listings(listed.tensor, listed.lo, listed.hi, listed.itemsize, listed.address, key.take(page))
