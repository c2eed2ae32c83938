"""How the arenas of a host's workers become one stream of segments. Pure."""

import hashlib
from collections.abc import Sequence

import numpy as np

from shardline.format.tables import pack_layout, unpack_layout
from shardline.limits import SEGMENT_BYTES
from shardline.plan.boxes import Ints, Mask, expand, starts_of
from shardline.plan.layout import Layout, arena_offsets, combine, owned_parts, packing_order, sizes_of
from shardline.wire.local import SharedMemory


class Packing:
    """Made from the workers' layouts, in order of rank, and kept for as long as those stay the same."""

    def __init__(self, ranks: list[int], layouts: list[bytes]) -> None:
        self.ranks, self.worker_layouts = ranks, layouts
        workers = [unpack_layout(layout) for layout in layouts]
        sizes = [sizes_of(owned_parts(worker)) for worker in workers]
        host = combine(workers)
        self._order = packing_order(host)
        self._worker = np.repeat(np.arange(len(workers)), list(map(len, sizes)))[self._order]
        self._offset = np.concatenate([arena_offsets(each)[0] for each in sizes])[self._order]
        self._size = np.concatenate(sizes)[self._order]
        self.layout = pack_layout(Layout(host.tensors, host.boxes[self._order]))
        self.digest = hashlib.blake2b(self.layout + repr(ranks).encode(), digest_size=16).digest()

    def __len__(self) -> int:
        return len(self._order)

    def samples(self, by_worker: Sequence[bytes]) -> bytes:
        return np.frombuffer(b"".join(by_worker), np.uint64)[self._order].tobytes()

    def segments(self, arenas: Sequence[SharedMemory], uploads: Mask) -> list[Ints]:
        """Return each segment as rows of (pointer, size)."""
        worker, offset, size = self._worker[uploads], self._offset[uploads], self._size[uploads]
        if (offset + size > np.array([len(arena.view) for arena in arenas])[worker]).any():
            raise ValueError("A worker's arena is smaller than its layout.")
        start, pointers = starts_of(size), [arena.pointer for arena in arenas]
        first, last = start // SEGMENT_BYTES, (start + size - 1) // SEGMENT_BYTES
        row, segment = expand(first, last - first + 1)
        lo = np.maximum(start[row], segment * SEGMENT_BYTES)
        hi = np.minimum((start + size)[row], (segment + 1) * SEGMENT_BYTES)
        spans = np.column_stack([(np.array(pointers)[worker] + offset - start)[row] + lo, hi - lo])
        return np.split(spans, np.flatnonzero(np.diff(segment)) + 1) if len(spans) else []
