"""How the arenas of a host's workers become one stream of segments. Pure."""

import hashlib
import math
from collections.abc import Callable, Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from shardline.format.segments import slice_spans
from shardline.format.tables import pack_host_layout, unpack_layout
from shardline.limits import SECTION_BYTES
from shardline.native.copy import Copies
from shardline.plan.boxes import Ints, Mask, starts_of
from shardline.plan.bundles import bundle_up
from shardline.plan.fingerprints import hashed_by_agent, hashed_within_budget
from shardline.plan.layout import Layout, arena_offsets, combine, owned_parts, packing_order, sizes_of
from shardline.plan.save import segment_starts
from shardline.plan.spot_checks import Spot, SpotChooser
from shardline.rpc.host_channel import Arena


class HostLayout:
    """Made from the workers' layouts, in order of rank, and kept for as long as those stay the same.

    Its rows begin with those that the leader knows. The other ranks' copies of the bundles follow, bundle by bundle.
    """

    def __init__(self, ranks: list[int], layouts: list[bytes]) -> None:
        self.ranks, self.worker_layouts = ranks, layouts
        workers = [unpack_layout(layout) for layout in layouts]
        sizes = [sizes_of(owned_parts(worker)) for worker in workers]
        host = combine(workers)
        packing = packing_order(host)
        told, boxes, matrices = bundle_up(Layout(host.tensors, host.boxes[packing]))
        firsts, others = [each[0] for each in matrices], [each[1:].ravel() for each in matrices]
        self._order: Ints = packing[np.concatenate([boxes, *firsts, *others])]
        self._bundles = [(ranks, len(contents.tensors)) for ranks, contents in told.bundles]
        self.is_bundled = np.arange(len(self._order)) >= len(boxes)
        """These rows are always hashed, since the leader does not look at every copy of them."""
        self._worker = np.repeat(np.arange(len(workers)), list(map(len, sizes)))[self._order]
        offsets, arena_sizes = zip(*map(arena_offsets, sizes), strict=True)
        self.arena_sizes: list[int] = list(arena_sizes)
        """How much of each worker's arena is in use."""
        self._offset = np.concatenate(offsets)[self._order]
        self._size = np.concatenate(sizes)[self._order]
        self._itemsize = host.boxes.itemsize[self._order]
        self._spot_chooser = SpotChooser(Layout(host.tensors, host.boxes[self._order]))
        self.layout = pack_host_layout(told)
        self.digest = hashlib.blake2b(self.layout + repr(ranks).encode(), digest_size=16).digest()

    def __len__(self) -> int:
        return len(self._order)

    def samples(self, by_worker: Sequence[bytes]) -> NDArray[np.uint64]:
        """Return the fingerprints that the workers have taken."""
        return np.frombuffer(b"".join(by_worker), np.uint64)[self._order]

    def report(self, found: NDArray[np.uint64]) -> tuple[bytes, dict[int, dict[int, bytes]]]:
        """Turn the fingerprints of all rows into the `samples` and `deviations` of an `UploadResult`."""
        first = len(self) - np.count_nonzero(self.is_bundled)
        told = other = first + sum(length for _, length in self._bundles)
        deviations: dict[int, dict[int, bytes]] = {}
        for number, (ranks, length) in enumerate(self._bundles):
            usual, first = found[first : first + length].tobytes(), first + length
            for rank in ranks[1:]:
                own, other = found[other : other + length].tobytes(), other + length
                if own != usual:
                    deviations.setdefault(number, {})[rank] = own
        return found[:told].tobytes(), deviations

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
