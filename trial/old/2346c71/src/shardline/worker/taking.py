"""What an overlapped save reads on the trainer's thread: clones of some boxes on the host, and samples of the others.

Each is one native copy for all the boxes together, so its cost hardly grows with their number.
"""

import math
import mmap
import weakref
from collections.abc import Set

import numpy as np
from numpy.typing import NDArray

from shardline.limits import DIMENSIONS_MAX, KIB, MIB
from shardline.native.copy import Copies
from shardline.plan.boxes import Ints, c_strides, expand, padded, product, starts_of
from shardline.worker.sources import Sources
from shardline.worker.written import WrittenPages

_SAMPLED_ITEMS = 16
_REUSED_BYTES_MAX = 32 * MIB
"""Memory up to this size is kept for the next save, since the first write to each new page costs more than the copy."""
_COMPARED_BYTES_MAX = 16 * KIB
"""To copy a box of this size costs less than to have the kernel watch it."""
_WATCHED_BOXES_MAX = 4096
"""Each can split a mapping in three, and a process may have only 65,530 mappings."""


class ClonesAndSamples:
    """Says which items to clone and to sample. It keeps no box's address, so later saves reuse it while it `fits`."""

    def __init__(self, sources: Sources, cloned_names: Set[str]) -> None:
        self._made_for = sources.boxes, sources.strides.copy(), set(sources.on_devices), cloned_names
        # A box with too many dimensions is about to be refused, and the native copy has no room for it.
        readable = [
            position
            for position, box in enumerate(sources.boxes)
            if position not in sources.on_devices and all(box.shape) and len(box.shape) <= DIMENSIONS_MAX
        ]
        cloned = [position for position in readable if sources.boxes[position].name in cloned_names]
        sampled = [position for position in readable if sources.boxes[position].name not in cloned_names]
        self._clones = _Gather(np.array(cloned, np.int64), np.zeros(len(cloned), np.int64), *_geometry(sources, cloned))
        self._strides_of_clones = [
            (position, tuple(strides[: len(sources.boxes[position].shape)]))
            for position, strides in zip(cloned, self._clones.target_strides.tolist(), strict=True)
        ]
        self._samples = _gather_of_samples(sources, sampled)
        self._extents = _extents(sources, sampled)

    def fits(self, sources: Sources, cloned_names: Set[str]) -> bool:
        return self._made_for == (sources.boxes, sources.strides, set(sources.on_devices), cloned_names)

    def clone(self, sources: Sources) -> None:
        """Point the sources at copies of the boxes that are to be cloned."""
        sources.keep_alive.append(memory := self._clones.run(np.array(sources.pointers, np.int64)))
        pointers = (memory.ctypes.data + self._clones.starts).tolist()
        for (position, strides), pointer in zip(self._strides_of_clones, pointers, strict=True):
            sources.pointers[position], sources.strides[position] = pointer, strides

    def sample(self, pointers: Ints) -> NDArray[np.uint8]:
        return self._samples.run(pointers)

    def first_changed(self, pointers: Ints, sample: NDArray[np.uint8]) -> int | None:
        """Sample again, and return the position of a box whose items differ from the earlier sample."""
        return self._samples.first_changed(pointers, sample)

    def watch(self, pointers: Ints) -> "Writes":
        """Begin to look for a write to any item of the sampled boxes that have no gaps between their items."""
        return Writes(pointers, *self._extents)


class Writes:
    """The kernel watches the pages that lie wholly within a box. Its ends share theirs, so they are compared."""

    def __init__(self, pointers: Ints, positions: Ints, offsets: Ints, sizes: Ints) -> None:
        starts, is_large = pointers[positions] + offsets, sizes > _COMPARED_BYTES_MAX
        heads = np.where(is_large, np.minimum(-starts % mmap.PAGESIZE, sizes), sizes)
        tails = (sizes - heads) % mmap.PAGESIZE
        middles = sizes - heads - tails
        largest = np.argsort(-middles)[: min(np.count_nonzero(middles), _WATCHED_BOXES_MAX)]
        self._pages = WrittenPages(np.stack([positions, starts + heads, middles], axis=1)[largest].tolist())
        counts, ends = np.concatenate([heads, tails]), np.concatenate([offsets, offsets + sizes - tails])
        ones = np.ones(np.count_nonzero(used := counts > 0), np.int64)
        self._ends = _Gather(np.tile(positions, 2)[used], ends[used], ones, counts[used, None], ones[:, None])
        self._pointers, self._before = pointers, self._ends.run(pointers)

    def first_changed(self) -> int | None:
        """Return the position of a box that has been written."""
        position = self._pages.first_written()
        return self._ends.first_changed(self._pointers, self._before) if position is None else position

    def close(self) -> None:
        self._pages.close()


class _Gather:
    """Copies parts of boxes end to end into one array. A part begins at its offset, in the box at its position."""

    def __init__(self, positions: Ints, offsets: Ints, itemsizes: Ints, counts: Ints, strides: Ints) -> None:
        sizes = product(counts) * itemsizes
        self.positions, self.starts, self.target_strides = positions, starts_of(sizes), c_strides(counts, itemsizes)
        self._size = int(sizes.sum())
        self._spare: list[NDArray[np.uint8]] = []
        self._copies = Copies.of(offsets, self.starts, itemsizes, counts, strides, self.target_strides)

    def run(self, pointers: Ints) -> NDArray[np.uint8]:
        try:
            whole = self._spare.pop()
        except IndexError:
            whole = np.empty(self._size, np.uint8)
        memory = whole[:]
        if self._size <= _REUSED_BYTES_MAX:  # It is spare again once nothing refers to the result.
            weakref.finalize(memory, self._spare.append, whole).atexit = False
        self._copies.moved(pointers[self.positions], memory.ctypes.data).run(math.inf)
        return memory

    def first_changed(self, pointers: Ints, before: NDArray[np.uint8]) -> int | None:
        again = self.run(pointers)
        if again.tobytes() == before.tobytes():
            return None
        first = np.flatnonzero(again != before)[0]
        return int(self.positions[np.searchsorted(self.starts, first, side="right") - 1])


def _geometry(sources: Sources, positions: list[int]) -> tuple[Ints, Ints, Ints]:
    """Return the item sizes, shapes and strides of these boxes."""
    boxes = [sources.boxes[position] for position in positions]
    dimensions = max([1, *(len(box.shape) for box in boxes)])
    shapes = padded([box.shape for box in boxes], dimensions, 1)
    strides = padded([sources.strides[position] for position in positions], dimensions, 0)
    return np.array([box.itemsize for box in boxes], np.int64), shapes, strides


def _extents(sources: Sources, positions: list[int]) -> tuple[Ints, Ints, Ints]:
    """Return the positions, offsets and sizes of those boxes that have no gaps, where others' items could be."""
    itemsizes, shapes, strides = _geometry(sources, positions)
    reaches = (shapes - 1) * strides
    sizes = np.abs(reaches).sum(axis=1) + itemsizes
    is_dense = sizes == product(np.where(strides == 0, 1, shapes)) * itemsizes
    return np.array(positions, np.int64)[is_dense], np.minimum(reaches, 0).sum(axis=1)[is_dense], sizes[is_dense]


def _gather_of_samples(sources: Sources, positions: list[int]) -> _Gather:
    """The sample of a box is evenly spaced items, counting in C order."""
    itemsizes, shapes, strides = _geometry(sources, positions)
    volumes = product(shapes)
    spacings = volumes // _SAMPLED_ITEMS + 1
    counts = -(-volumes // spacings)
    # A contiguous box needs only one strided part. Any other gets a part for each item.
    is_contiguous = ((strides == c_strides(shapes, itemsizes)) | (shapes == 1)).all(axis=1)
    box, number = expand(np.zeros_like(volumes), np.where(is_contiguous, 1, counts))
    rest, offsets = number * spacings[box], np.zeros_like(number)
    for axis in reversed(range(shapes.shape[1])):
        rest, index = np.divmod(rest, shapes[box, axis])
        offsets += index * strides[box, axis]
    items, distances = np.where(is_contiguous, counts, 1)[box, None], (spacings * itemsizes)[box, None]
    return _Gather(np.array(positions, np.int64)[box], offsets, itemsizes[box], items, distances)
