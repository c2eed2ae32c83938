"""Maps stored chunks onto the boxes that readers want."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from shardline.plan.boxes import (
    Boxes,
    Ints,
    Mask,
    Table,
    Tensor,
    c_strides,
    dot,
    expand,
    product,
    run_starts,
    starts_of,
)
from shardline.plan.index import Bucketing, Listings, bucket_keys, key_of
from shardline.plan.restore.mismatches import refuse_mismatches, why_unfit


@dataclass(frozen=True)
class Pieces(Table):
    """Overlaps of one chunk with one wanted box."""

    BY_AXIS = ("offset", "counts", "strides")

    box: Ints
    """The wanted box's row."""
    offset: Ints
    """Where the piece begins in that box."""
    counts: Ints
    address: Ints
    """The address of the piece's first byte in the save."""
    strides: Ints
    """The piece's strides in the save, in bytes."""
    itemsize: Ints

    def ends(self) -> Ints:
        return self.address + dot(self.counts - 1, self.strides) + self.itemsize

    def sorted(self) -> "Pieces":
        is_sorted = (self.address[1:] >= self.address[:-1]).all()
        return self if is_sorted else self[np.argsort(self.address, kind="stable")]


def match_tensors(wanted: Sequence[Tensor], saved: Sequence[Tensor | None]) -> Mask:
    """Say which tensors to read, or raise. `saved` is what the checkpoint has under each wanted name."""
    is_read, missing, unfit = np.ones(len(wanted), np.bool_), [], []
    for number, (tensor, found) in enumerate(zip(wanted, saved, strict=True)):
        if found == tensor:
            continue
        if found is None:
            missing.append(tensor.name)
        elif reason := why_unfit(tensor, found):
            unfit.append(reason)
        elif found.is_array:  # An empty list asks for no part of it.
            is_read[number] = False
    refuse_mismatches(missing, unfit)
    return is_read


class WantedBoxes:
    """Boxes, found by the buckets that they touch. `bucketing` is by box."""

    def __init__(self, boxes: Boxes, bucketing: Bucketing) -> None:
        self.boxes = boxes
        self._bucketing = bucketing
        box, key = bucket_keys(boxes, bucketing)
        order = np.argsort(key, kind="stable")
        self.keys, self._box_of_key = key[order], box[order]

    def select(self, listings: Listings, most: int) -> list[Listings]:
        """Return the listings that share a bucket with a box, in one part or more of about `most` such pairs."""
        pairs = self._neighbours(listings)[1]
        rows = np.flatnonzero(pairs)
        firsts = np.flatnonzero(run_starts(starts_of(pairs[rows]) // most))
        return [listings[part] for part in np.split(rows, firsts[1:])]

    def find_pieces(self, listings: Listings) -> tuple[Pieces, Ints]:
        """Return the pieces, in the order of the listings, and the row of each one's listing."""
        wanted, bucketing = self.boxes, self._bucketing
        row, position = expand(*self._neighbours(listings))
        box = self._box_of_key[position]
        lo = np.maximum(wanted.lo.take(box, axis=0), listings.lo.take(row, axis=0))
        counts = np.maximum(np.minimum(wanted.hi.take(box, axis=0), listings.hi.take(row, axis=0)) - lo, 0)
        # An overlap that spans buckets is found in each. It counts in the one where it begins.
        bucket = lo[np.arange(len(box)), bucketing.axis[box]] // bucketing.width[box]
        begins_here = key_of(wanted.tensor[box], bucketing.buckets[box], bucket) == listings.key[row]
        hits = np.flatnonzero(begins_here & (product(counts) > 0))

        box, row, lo, counts = (each.take(hits, axis=0) for each in (box, row, lo, counts))
        chunks = listings[row]
        strides = c_strides(chunks.hi - chunks.lo, chunks.itemsize)
        address = chunks.address + dot(lo - chunks.lo, strides)
        return Pieces(box, lo - wanted.lo.take(box, axis=0), counts, address, strides, chunks.itemsize), row

    def _neighbours(self, listings: Listings) -> tuple[Ints, Ints]:
        """For each listing, where its key first occurs in `keys`, and how often."""
        first = np.searchsorted(self.keys, listings.key)
        return first, np.searchsorted(self.keys, listings.key, "right") - first


def boxes_within(
    address: int, counts: Sequence[int], strides: Sequence[int], start: int, stop: int
) -> Iterator[tuple[int, tuple[range, ...]]]:
    """Cut the bytes of a box that lie in [start, stop) into a few boxes: each one's address, and its sides.

    The box is in C order, and its last axis counts bytes.
    """
    (count, *inner_counts), (stride, *inner_strides) = counts, strides
    span = 1 + sum((each - 1) * step for each, step in zip(inner_counts, inner_strides, strict=True))
    touched = range(max((start - address - span) // stride + 1, 0), min(-((address - stop) // stride), count))
    whole = range(max(-((address - start) // stride), 0), min((stop - address - span) // stride + 1, count))
    if whole:
        yield address + whole.start * stride, (whole, *map(range, inner_counts))
    for edge in {*touched[:1], *touched[-1:]}:
        if edge not in whole:
            for first, sides in boxes_within(address + edge * stride, inner_counts, inner_strides, start, stop):
                yield first, (range(edge, edge + 1), *sides)


class PieceFinder:
    """Narrows pieces down to those that may have bytes in a range of addresses. They are in order of address."""

    def __init__(self, pieces: Pieces) -> None:
        # NumPy's own search lets go of the GIL, and a busy agent then waits far longer than the search takes.
        self._starts = np.ascontiguousarray(pieces.address).data
        self._reach = np.maximum.accumulate(pieces.ends()).data

    def within(self, start: int, stop: int) -> slice:
        first = bisect_right(self._reach, start)
        return slice(first, max(first, bisect_left(self._starts, stop)))

    def within_each(self, starts: Ints, stops: Ints) -> tuple[Ints, Ints]:
        return np.searchsorted(self._reach, starts, "right"), np.searchsorted(self._starts, stops)
