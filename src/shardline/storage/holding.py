"""One node's fragments of one save, as it lists them for the leader. At 5 TB the nodes list 1.5 million."""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from shardline.plan.boxes import Ints

Bits = NDArray[np.uint32]
"""Of a segment: bit i is set if fragment i is there and intact, and bit DAMAGED + i if it is there and damaged."""
DAMAGED = 16

_ROW = np.dtype([("segment", "<i8"), ("bits", "<u4")])


def pack_holding(fragments: Iterable[tuple[int, int, bool]]) -> bytes:
    """Each is a segment's id, an index, and whether it is intact."""
    bits: defaultdict[int, int] = defaultdict(int)
    for segment_id, index, is_intact in fragments:
        bits[segment_id] |= 1 << (index if is_intact else DAMAGED + index)
    return np.array(sorted(bits.items()), _ROW).tobytes()


class Holding:
    def __init__(self, stamp: str, packed: bytes) -> None:
        self.stamp = stamp
        rows = np.frombuffer(packed, _ROW, len(packed) // _ROW.itemsize)
        # A last row of nothing, which every search can end on.
        self._segment_ids = np.append(rows["segment"], np.iinfo(np.int64).max)
        self._bits = np.append(rows["bits"], np.uint32(0))

    def of(self, segment_ids: Ints) -> Bits:
        """The ids must rise. The shorter list is looked up in the longer, as a node holds few of a save's segments."""
        if len(segment_ids) > len(self._segment_ids):
            places = np.minimum(segment_ids.searchsorted(self._segment_ids[:-1]), len(segment_ids) - 1)
            is_held, found = segment_ids[places] == self._segment_ids[:-1], np.zeros(len(segment_ids), np.uint32)
            found[places[is_held]] = self._bits[:-1][is_held]
            return found
        rows = self._segment_ids.searchsorted(segment_ids)
        bits: Bits = self._bits[rows] * (self._segment_ids[rows] == segment_ids)
        return bits
