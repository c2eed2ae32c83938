"""Maps stored chunks onto the boxes that readers want."""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from shardline.errors import InvalidInputError, NotFoundError
from shardline.limits import BLOCK_BYTES, EXTENT_BYTES
from shardline.plan.boxes import EMPTY_LIST, VALUE, Boxes, Ints, Table, Tensor, c_strides, dot, expand, product
from shardline.plan.index import Bucketing, Listings, bucket_keys, key_of
from shardline.plan.layout import Layout


@dataclass(frozen=True)
class Pieces(Table):
    """Overlaps of one chunk with one wanted box, in order of address."""

    box: Ints
    """The wanted box's row."""
    offset: Ints
    """Where the piece begins in that box."""
    counts: Ints
    address: Ints
    """Of its first byte in the save."""
    strides: Ints
    """In bytes, in the save."""
    itemsize: Ints

    def ends(self) -> Ints:
        return self.address + dot(self.counts - 1, self.strides) + self.itemsize


@dataclass(frozen=True)
class Extents(Table):
    """Disjoint runs of whole blocks, in order. None crosses a multiple of `EXTENT_BYTES`."""

    start: Ints
    stop: Ints


def match_tensors(wanted: Layout, saved: Mapping[str, Tensor]) -> Ints:
    """Return the rows of the boxes to read, or raise if the checkpoint does not have what they are of."""
    is_read = np.ones(len(wanted.tensors), np.bool_)
    for number, tensor in enumerate(wanted.tensors):
        found = saved.get(tensor.name)
        if found == tensor:
            continue
        if found is None:
            raise NotFoundError(f"The checkpoint has no tensor or value named {tensor.name!r}.")
        if tensor.dtype == EMPTY_LIST and found.is_array:
            is_read[number] = False
        elif {tensor.dtype, found.dtype} != {VALUE, EMPTY_LIST}:
            raise InvalidInputError(
                f"{tensor.name!r} was saved as {found.describe()}, and cannot be restored as {tensor.describe()}."
            )
    return np.flatnonzero(is_read[wanted.boxes.tensor])


def find_pieces(wanted: Boxes, bucketing: Bucketing, listings: Listings) -> Pieces:
    """`bucketing` is by wanted box, and `listings` include every bucket that those touch."""
    box, key = bucket_keys(wanted, bucketing)
    first = np.searchsorted(listings.key, key)
    lookup, row = expand(first, np.searchsorted(listings.key, key, "right") - first)
    box = box[lookup]
    lo = np.maximum(wanted.lo.take(box, axis=0), listings.lo.take(row, axis=0))
    counts = np.maximum(np.minimum(wanted.hi.take(box, axis=0), listings.hi.take(row, axis=0)) - lo, 0)
    # An overlap that spans buckets is found in each. It counts in the one where it begins.
    bucket = lo[np.arange(len(box)), bucketing.axis[box]] // bucketing.width[box]
    begins_here = key_of(wanted.tensor[box], bucketing.buckets[box], bucket) == key[lookup]
    hits = np.flatnonzero(begins_here & (product(counts) > 0))

    box, lo, chunks = box[hits], lo[hits], listings[row[hits]]
    strides = c_strides(chunks.hi - chunks.lo, chunks.itemsize)
    address = chunks.address + dot(lo - chunks.lo, strides)
    pieces = Pieces(box, lo - wanted.lo[box], counts[hits], address, strides, chunks.itemsize)
    return pieces[np.argsort(address)]


def unfilled_boxes(wanted: Boxes, pieces: Pieces) -> Ints:
    filled = np.zeros(len(wanted), np.int64)
    np.add.at(filled, pieces.box, product(pieces.counts))
    return np.flatnonzero(filled != wanted.volumes())


def cover(starts: Ints, stops: Ints) -> Extents:
    """Return the blocks that the given ranges of addresses touch."""
    order = np.argsort(starts, kind="stable")
    starts = starts[order] // BLOCK_BYTES * BLOCK_BYTES
    stops = np.maximum.accumulate(-(-stops[order] // BLOCK_BYTES) * BLOCK_BYTES)
    after_gap = np.ones(len(starts), np.bool_)
    after_gap[1:] = starts[1:] > stops[:-1]
    starts, stops = starts[after_gap], stops[np.roll(after_gap, -1)]
    run, cell = expand(starts // EXTENT_BYTES, (stops - 1) // EXTENT_BYTES - starts // EXTENT_BYTES + 1)
    return Extents(np.maximum(starts[run], cell * EXTENT_BYTES), np.minimum(stops[run], (cell + 1) * EXTENT_BYTES))


class PieceFinder:
    """Narrows pieces down to those that may have bytes in a range of addresses."""

    def __init__(self, pieces: Pieces) -> None:
        self._starts = pieces.address
        self._reach = np.maximum.accumulate(pieces.ends())

    def within(self, start: int, stop: int) -> slice:
        first = int(self._reach.searchsorted(start, "right"))
        return slice(first, max(first, int(self._starts.searchsorted(stop))))
