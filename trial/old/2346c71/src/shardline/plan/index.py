"""An order for chunks in which those that one host wants lie together.

A host wants about the same slice of every tensor, such as the 7th of 384. So each tensor is cut into equal buckets
along one axis, and chunks are sorted by bucket first and by tensor second. The pages that a host must read then do not
become more as the job grows. A chunk is listed in every bucket that it touches.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from shardline.plan.boxes import Boxes, Ints, Table, expand
from shardline.plan.save import BOXES_AT_ONCE, Chunks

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
    tensors = np.arange(len(shapes))
    counts = np.bincount(chunks.tensor, minlength=len(shapes))
    extents = [
        np.bincount(chunks.tensor, hi - lo, len(shapes)) for lo, hi in zip(chunks.lo.T, chunks.hi.T, strict=True)
    ]
    fineness = shapes * counts[:, None] / np.maximum(np.column_stack(extents), 1)
    axis = fineness.argmax(axis=1)
    # No narrower than the mean chunk, which bounds the listings at about twice the chunks.
    most = np.maximum(np.minimum(fineness[tensors, axis], counts / _CHUNKS_PER_BUCKET), 1)
    buckets = 1 << np.log2(most).astype(np.int64)
    return Bucketing(axis, np.maximum(-(-shapes[tensors, axis] // buckets), 1), buckets)


def bucket_keys(boxes: Boxes, bucketing: Bucketing) -> tuple[Ints, Ints]:
    """List the buckets that the boxes touch: the box's row, and the bucket's key. `bucketing` is by box."""
    rows = np.arange(len(boxes))
    first = boxes.lo[rows, bucketing.axis] // bucketing.width
    last = (boxes.hi[rows, bucketing.axis] - 1) // bucketing.width
    row, bucket = expand(first, last - first + 1)
    return row, key_of(boxes.tensor[row], bucketing.buckets[row], bucket)


def key_of(tensor: Ints, buckets: Ints, bucket: Ints) -> Ints:
    # `buckets` is a power of two, and `bucket` is smaller, so their sum determines both.
    return (buckets + bucket) << 32 | tensor


def list_chunks(chunks: Chunks, bucketing: Bucketing, per_page: int) -> Iterator[Listings]:
    rows, keys = [np.zeros(0, np.int64)], [np.zeros(0, np.int64)]
    for start in range(0, len(chunks), BOXES_AT_ONCE):
        some = chunks[start : start + BOXES_AT_ONCE]
        row, key = bucket_keys(some, bucketing[some.tensor])
        rows.append(start + row)
        keys.append(key)
    row, key = np.concatenate(rows), np.concatenate(keys)
    del rows, keys
    order = np.argsort(key, kind="stable")
    for start in range(0, len(order), per_page):
        page = order[start : start + per_page]
        listed = chunks[row[page]]
        yield Listings(listed.tensor, listed.lo, listed.hi, listed.itemsize, listed.address, key[page])
