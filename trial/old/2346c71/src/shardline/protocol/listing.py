"""One node's fragments of one save, as it lists them for the leader: 12 bytes for each segment."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from shardline.plan.boxes import Ints

Bits = NDArray[np.uint32]
"""One segment's fragments. Bit i is set if fragment i is intact, and bit DAMAGED + i if it is there but damaged."""
DAMAGED = 16

_ROW = np.dtype([("segment", "<i8"), ("bits", "<u4")])


def pack_holding(fragments: Iterable[tuple[int, int, bool]]) -> bytes:
    """Each fragment is given as its segment's id, its index, and whether it is intact."""
    bits: defaultdict[int, int] = defaultdict(int)
    for segment_id, index, is_intact in fragments:
        bits[segment_id] |= 1 << (index if is_intact else DAMAGED + index)
    return np.array(sorted(bits.items()), _ROW).tobytes()


def as_damaged(holding: bytes) -> bytes:
    """The same fragments, with none intact."""
    rows = np.frombuffer(holding, _ROW).copy()
    rows["bits"] = (rows["bits"] | rows["bits"] >> DAMAGED) << DAMAGED
    return rows.tobytes()


def unpack_holdings(holdings: Sequence[bytes]) -> tuple[Ints, Ints, Bits]:
    """Return all rows as three columns: which listing the row is from, a segment's id, and its bits."""
    rows = np.frombuffer(b"".join(holdings), _ROW)
    counts = np.fromiter(map(len, holdings), np.int64, len(holdings)) // _ROW.itemsize
    return np.repeat(np.arange(len(holdings)), counts), rows["segment"], rows["bits"]
