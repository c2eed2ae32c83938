"""Has the records of the data fragments arrive where their blocks belong, so that nothing is left to decode."""

import numpy as np
from numpy.typing import NDArray

from shardline.format.segments import K_MAX, TRAILER_BYTES, ArrivingBlocks, Blocks, Scattered, Segment
from shardline.limits import BLOCK_BYTES
from shardline.native.copy import Copies
from shardline.native.library import pointer_to
from shardline.plan.boxes import starts_of

_END_BYTES = K_MAX + TRAILER_BYTES
"""What follows a record's share of its block: less padding than k, and the two checksums."""


class InPlace:
    def __init__(self, segment: Segment, blocks: Blocks, out: memoryview) -> None:
        if out.readonly or len(out) < segment.plain_size(blocks):
            raise ValueError("The buffer does not fit the blocks.")
        self._segment, self._blocks, self._out = segment, blocks, out[: segment.plain_size(blocks)]
        self._ends = np.empty((segment.k, len(blocks), _END_BYTES), np.uint8)
        starts = np.arange(0, len(self._out), BLOCK_BYTES)
        sizes = np.minimum(len(self._out) - starts, BLOCK_BYTES)
        cells = -(-sizes // segment.k)
        offsets = np.arange(segment.k)[:, None] * cells
        shares = np.minimum(np.maximum(sizes - offsets, 0), cells)
        rests = cells - shares + TRAILER_BYTES
        stops = self._ends.ctypes.data + _END_BYTES * np.arange(1, shares.size + 1).reshape(shares.shape)
        spans = np.stack([pointer_to(out) + starts + offsets, shares, stops - rests, rests], axis=-1)
        self._spans = spans.reshape(segment.k, -1, 2)

    def room_for(self, index: int) -> Scattered:
        return Scattered(self._spans[index], self)

    def checksums(self) -> NDArray[np.uint64] | None:
        """Call this once all k have arrived. Return None unless each block has the checksum that all of them name."""
        found = np.frombuffer(ArrivingBlocks(self._segment, self._blocks, self._out).checksums(), np.uint64)
        return found if (self._ends.view(np.uint64)[:, :, -2] == found).all() else None

    def copy_out(self, records: dict[int, memoryview]) -> None:
        """Put these fragments' records together again, as their nodes have sent them."""
        for index, room in records.items():
            sources, sizes = self._spans[index].T
            Copies(np.column_stack([sources, pointer_to(room) + starts_of(sizes), sizes])[sizes > 0]).run(np.inf)
