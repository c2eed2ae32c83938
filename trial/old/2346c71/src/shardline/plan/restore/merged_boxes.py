"""Joins the boxes of a host's workers where they lie side by side, so that the host plans and fetches them as one.

When rows become columns, eight workers want eight neighbouring bands of every chunk. As one merged box they are an
eighth as many pieces, and the runs of bytes that a peer cuts out are eight times as long.
"""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from shardline.plan.boxes import Boxes, Ints, dot, expand, product, run_starts, starts_of
from shardline.plan.restore.pieces import Pieces

_READERS_AT_ONCE = 8


class MergedBoxes:
    """Each merged box is exactly the union of its members. `reader` and `bucket_axis` are by member.

    Boxes are never joined along the axis of their tensor's buckets. A merged box therefore touches the same buckets as
    each of its members, and finding a member's pieces among the merged box's is no more work than finding them alone.
    """

    def __init__(self, members: Boxes, reader: Ints, bucket_axis: Ints) -> None:
        self.boxes, self.first_member = members, np.arange(len(members))
        self.of_member = np.arange(len(members))
        for axis in range(members.dimensions):
            self.boxes, first, merged_box = _join(self.boxes, axis, bucket_axis[self.first_member] != axis)
            self.first_member, self.of_member = self.first_member[first], merged_box[self.of_member]
        self._reader = reader
        origin = self.boxes.lo[self.of_member]
        self._lo, self._hi = members.lo - origin, members.hi - origin

    def weights(self) -> Ints:
        """For each merged box, how many pieces in memory one of its pieces counts for, once divided among readers."""
        most = -(-np.bincount(self.of_member, minlength=len(self.boxes)) // _READERS_AT_ONCE)
        for members in self._members_by_reader(int(self._reader.max(initial=-1)) + 1):
            most = np.maximum(most, np.bincount(self.of_member[members], minlength=len(most)))
        return most

    def divide(self, pieces: Pieces, readers: int) -> Iterator[Pieces]:
        """Yield each reader's part of the pieces, in order of address. In those parts, `box` is a member's row."""
        stops = pieces.offset + pieces.counts
        for members in self._members_by_reader(readers):
            counts = np.bincount(self.of_member[members], minlength=len(self.boxes))
            row, position = expand(starts_of(counts)[pieces.box], counts[pieces.box])
            member, begins = members[position], pieces.offset.take(row, axis=0)
            origin = self._lo.take(member, axis=0)
            lo = np.maximum(origin, begins)
            sides = np.maximum(np.minimum(self._hi.take(member, axis=0), stops.take(row, axis=0)) - lo, 0)
            strides = pieces.strides.take(row, axis=0)
            address = pieces.address[row] + dot(lo - begins, strides)
            parts = Pieces(member, lo - origin, sides, address, strides, pieces.itemsize[row])
            if not (is_real := product(sides) > 0).all():
                parts = parts[is_real]
            yield parts.sorted()

    def _members_by_reader(self, readers: int) -> Iterator[Ints]:
        for reader in range(readers):
            members = np.flatnonzero(self._reader == reader)
            yield members[np.argsort(self.of_member[members], kind="stable")]


def _join(boxes: Boxes, axis: int, may_grow: np.ndarray) -> tuple[Boxes, Ints, Ints]:
    """Join equal boxes, and neighbours along `axis`.

    Return the merged boxes, the row of one member of each, and for each given box the row of its merged box.
    """
    others = [side[:, other] for other in range(boxes.dimensions) if other != axis for side in (boxes.lo, boxes.hi)]
    order = np.lexsort([boxes.hi[:, axis], boxes.lo[:, axis], *others, boxes.tensor])
    lo, hi = boxes.lo[order, axis], boxes.hi[order, axis]
    is_first = run_starts(lo, hi)
    is_first[1:] &= ~((lo[1:] == hi[:-1]) & may_grow[order[1:]])
    is_first |= run_starts(boxes.tensor[order], *(other[order] for other in others))
    merged_box = np.empty_like(order)
    merged_box[order] = np.cumsum(is_first) - 1
    first, last = order[is_first], order[np.roll(is_first, -1)]
    return replace(boxes[first], hi=boxes.hi[last]), first, merged_box
