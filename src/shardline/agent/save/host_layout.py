"""How the arenas of a host's workers become one stream of segments. Pure."""

import hashlib
import math
from collections.abc import Callable, Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from shardline.format.segments import slice_spans
from shardline.format.tables import pack_layout, unpack_layout
from shardline.limits import SECTION_BYTES
from shardline.native.copy import Copies
from shardline.plan.boxes import Ints, Mask, starts_of
from shardline.plan.fingerprints import hashed_by_agent, hashed_within_budget
from shardline.plan.layout import Layout, arena_offsets, combine, owned_parts, packing_order, sizes_of
from shardline.plan.save import segment_starts
from shardline.plan.spot_checks import Spot, SpotChooser
from shardline.rpc.host_channel import Arena


class HostLayout:
    """Made from the workers' layouts, in order of rank, and kept for as long as those stay the same."""

    def __init__(self, ranks: list[int], layouts: list[bytes]) -> None:
        self.ranks, self.worker_layouts = ranks, layouts
        workers = [unpack_layout(layout) for layout in layouts]
        sizes = [sizes_of(owned_parts(worker)) for worker in workers]
        host = combine(workers)
        self._order = packing_order(host)
        self._worker = np.repeat(np.arange(len(workers)), list(map(len, sizes)))[self._order]
        offsets, arena_sizes = zip(*map(arena_offsets, sizes), strict=True)
        self.arena_sizes: list[int] = list(arena_sizes)
        """How much of each worker's arena is in use."""
        self._offset = np.concatenate(offsets)[self._order]
        self._size = np.concatenate(sizes)[self._order]
        self._itemsize = host.boxes.itemsize[self._order]
        self._spot_chooser = SpotChooser(Layout(host.tensors, host.boxes[self._order]))
        self.layout = pack_layout(Layout(host.tensors, host.boxes[self._order]))
        self.digest = hashlib.blake2b(self.layout + repr(ranks).encode(), digest_size=16).digest()

    def __len__(self) -> int:
        return len(self._order)

    def samples(self, by_worker: Sequence[bytes]) -> NDArray[np.uint64]:
        """Return the fingerprints that the workers have taken."""
        return np.frombuffer(b"".join(by_worker), np.uint64)[self._order]

    def batches(self, chosen: Mask) -> list[Ints]:
        """Split the chosen rows into batches of about a section's bytes."""
        rows = np.flatnonzero(chosen)
        return np.split(rows, np.flatnonzero(np.diff(starts_of(self._size[rows]) // SECTION_BYTES)) + 1)

    def size_of(self, rows: Ints) -> int:
        return int(self._size[rows].sum())

    def spots(
        self, arenas: Sequence[Arena], samples: Sequence[bytes], step: int, turns: Iterable[int], world_size: int
    ) -> list[Spot]:
        """Return the fingerprints by which the leader compares a snapshot's copies. `samples` are the workers'."""
        rows = self._spot_chooser.rows(turns, len(self.ranks) / world_size)
        found, is_whole = self.samples(samples)[rows], self._spot_chooser.boxes.replicas[rows] == 1
        found[is_whole] = self.fingerprints(arenas, rows[is_whole], step, hashed_within_budget)
        return self._spot_chooser.spots(rows, found.view(np.int64))

    def fingerprints(
        self, arenas: Sequence[Arena], rows: Ints, step: int, modes: Callable[[Ints], Ints] = hashed_by_agent
    ) -> NDArray[np.uint64]:
        """Hash boxes that are staged whole."""
        pointers, size, itemsize = self._pointers(arenas, rows), self._size[rows], self._itemsize[rows]
        boxes = Copies.of(pointers, pointers, itemsize, size // np.maximum(itemsize, 1), itemsize, itemsize)
        found = boxes.fingerprints(modes(size), step, deadline=math.inf)
        assert found is not None
        return found

    def segments(self, arenas: Sequence[Arena], uploads: Mask) -> list[Ints]:
        """Return each segment as rows of (pointer, size)."""
        spans = np.column_stack([self._pointers(arenas, uploads), self._size[uploads]])
        starts = segment_starts(int(spans[:, 1].sum()))
        return [slice_spans(spans, start, starts.step) for start in starts]

    def _pointers(self, arenas: Sequence[Arena], rows: Ints | Mask) -> Ints:
        worker, offset = self._worker[rows], self._offset[rows]
        if (offset + self._size[rows] > np.array([arena.capacity for arena in arenas])[worker]).any():
            raise ValueError("A worker's arena is smaller than its layout.")
        pointers: Ints = np.array([arena.pointer for arena in arenas])[worker] + offset
        return pointers
