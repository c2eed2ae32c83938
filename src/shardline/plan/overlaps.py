"""All that a host's boxes have in common with the stored chunks, in bounded memory.

When rows become columns, every worker has a piece of every chunk: millions to a host. So only the chunks are
kept, and their pieces are worked out for a few trips at a time.
"""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from shardline.limits import SECTION_BYTES
from shardline.plan.batches import batched_by_size
from shardline.plan.boxes import Ints, expand, product
from shardline.plan.index import Listings
from shardline.plan.restore import Pieces, WantedBoxes, span_of
from shardline.plan.sharing import Trip, demand_of, wants_of

PIECES_AT_ONCE = 1 << 16
"""About 25 MiB while they are worked on. An ordinary restore has a fifth as many in all."""


@dataclass(frozen=True)
class _Reached(Listings):
    pieces: Ints


class Overlaps:
    def __init__(self, wanted: WantedBoxes, listings: Iterable[Listings]) -> None:
        """`listings` are one table or more, and include every bucket that the boxes touch."""
        self._wanted = wanted
        filled, demands, reached = np.zeros(len(wanted.boxes), np.int64), [], []
        for part in (part for table in listings for part in wanted.select(table, PIECES_AT_ONCE)):
            pieces, row = wanted.find_pieces(part)
            np.add.at(filled, pieces.box, product(pieces.counts))
            counts = np.bincount(row, minlength=len(part)) * (part.itemsize > 0)
            demands.append(demand_of(pieces[pieces.itemsize > 0]))
            reached.append(_Reached(**vars(part), pieces=counts)[counts > 0].narrowed())
        self.unfilled_boxes = np.flatnonzero(filled != wanted.boxes.volumes())
        self.wants = wants_of(demands)
        chunks = _Reached.concatenate(reached)
        reached.clear()
        self._chunks = chunks[np.argsort(chunks.address)]

    def rounds(self, trips: Sequence[Trip]) -> Iterator[list[Trip]]:
        """Group the trips, in their order, so that each group has few pieces."""
        first, stop = self._rows_of(trips)
        before = np.concatenate([[0], np.cumsum(self._chunks.pieces, dtype=np.int64)])
        counted = list(zip(trips, (before[stop] - before[first]).tolist(), strict=True))
        return ([trip for trip, _ in each] for each in batched_by_size(counted, lambda pair: pair[1], PIECES_AT_ONCE))

    def pieces(self, trips: Sequence[Trip]) -> Pieces:
        """Those with bytes in the trips' blocks, and maybe a few more."""
        first, stop = self._rows_of(trips)
        *columns, _ = self._chunks[np.unique(expand(first, stop - first)[1])].as_int64().columns()
        pieces, _ = self._wanted.find_pieces(Listings(*columns))
        return pieces[np.argsort(pieces.address, kind="stable")]

    def _rows_of(self, trips: Sequence[Trip]) -> tuple[Ints, Ints]:
        """For each trip, a range of chunks. It begins with the last that starts no later than the trip does."""
        spans = [span_of(trip.section * SECTION_BYTES, trip.wanted[[0, -1]].tolist()) for trip in trips]
        start, stop = np.array(spans, np.int64).reshape(-1, 2).T
        address = self._chunks.address.astype(np.int64, copy=False)
        last = np.maximum(np.searchsorted(address, start, "right") - 1, 0)
        return np.searchsorted(address, address[last]), np.searchsorted(address, stop)  # a chunk may be listed twice
