"""Which bytes a save takes from devices, where they go, and where the rest of a replica is hashed."""

import math
from collections import defaultdict
from collections.abc import Hashable, Iterator, Sequence
from functools import cached_property
from typing import NamedTuple, cast

import numpy as np

from shardline.limits import MIB
from shardline.plan.batches import batched_by_size
from shardline.plan.boxes import Ints, c_strides, expand
from shardline.plan.fingerprints import positions_in, unstaged_parts
from shardline.plan.layout import Holdings, arena_offsets, sizes_of
from shardline.worker.devices import Cloned, Hasher, Index

SCRATCH_BYTES = 64 * MIB
"""What the host hashes comes through page-locked memory of this size, or of that of the largest part."""
STRETCH_BYTES = 64 * MIB
"""The most that one transfer takes from a clone, since a transfer that is queued cannot be called off."""


class Rows(NamedTuple):
    """The layout of a rank's copy. `boxes` gives each row's position in `Sources`."""

    held: Holdings
    owned: Holdings
    offsets: Ints
    boxes: Ints


class Piece(NamedTuple):
    """A part of an array that crosses to the host."""

    row: int
    array: int
    """Its array's number among those on devices."""
    part: Index
    shape: tuple[int, ...]
    """It ends with the item's size."""
    offset: int
    """In the arena, or in the scratch."""

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    def cut(self, most: int) -> Iterator["Piece"]:
        """Into pieces that follow each other, of which only a single item may be larger than `most`."""
        if self.size <= max(most, self.shape[-1]):
            yield self
            return
        part = cast(tuple[slice, ...], self.part) or tuple(slice(0, side) for side in self.shape[:-1])
        axis, side = next(each for each in enumerate(self.shape) if each[1] > 1)
        stride, first = self.size // side, part[axis].start
        for at in range(0, side, step := max(most // stride, 1)):
            count = min(step, side - at)
            yield from self._replace(
                part=(*part[:axis], slice(first + at, first + at + count), *part[axis + 1 :]),
                shape=(*self.shape[:axis], count, *self.shape[axis + 1 :]),
                offset=self.offset + at * stride,
            ).cut(most)


class Batch(NamedTuple):
    """Unstaged pieces that lie in the scratch together."""

    pieces: list[Piece]
    rows: Ints
    table: Ints
    """For `Copies.hashes`, as if the scratch were at address 0."""
    size: int


class Ranges(NamedTuple):
    """The unstaged bytes that one `Hasher` reads."""

    arrays: list[int]
    rows: Ints
    """The row of each of those arrays."""
    table: Ints


class Image(NamedTuple):
    """What the clone on one device holds."""

    arrays: list[int]
    parts: list[Cloned]
    size: int


class Stretch(NamedTuple):
    """Bytes that follow each other both in a device's clone and on the host."""

    device: Hashable
    start: int
    offset: int
    size: int


class Placement(NamedTuple):
    """All that a plan depends on besides the rows. Each list has an entry for each array on a device."""

    boxes: list[int]
    dimensions: list[int]
    devices: list[Hashable]
    hashers: list[Hasher | None]


class DevicePlan:
    """It never changes, so a signal handler's save cannot spoil it."""

    def __init__(self, rows: Rows, placement: Placement) -> None:
        self.rows, self.placement = rows, placement
        held, owned = rows.held, rows.owned
        numbers = {box: number for number, box in enumerate(placement.boxes)}
        self._arrays = np.array([numbers.get(box, -1) for box in rows.boxes.tolist()], np.int64)
        staged = np.flatnonzero((self._arrays >= 0) & (sizes_of(owned) > 0))
        self.staged = self._pieces(staged, owned.lo[staged], owned.hi[staged], rows.offsets[staged])
        unstaged, lo, hi = unstaged_parts(held, owned)
        by_hasher = defaultdict[Hasher | None, list[int]](list)
        for number, row in enumerate(unstaged.tolist()):
            if self._arrays[row] >= 0:
                by_hasher[placement.hashers[self._arrays[row]]].append(number)
        sizes = ((hi - lo).prod(axis=1) * held.itemsize[unstaged]).tolist()
        batches = batched_by_size(by_hasher.pop(None, []), sizes.__getitem__, SCRATCH_BYTES)
        self.batches = [self._batch(unstaged[each], lo[each], hi[each]) for each in batches]
        self.ranges = {
            hasher: self._ranges(unstaged[each], lo[each], hi[each]) for hasher, each in by_hasher.items() if hasher
        }

    @cached_property
    def images(self) -> dict[Hashable, Image]:
        """A clone has the staged pieces as the arena has them, without what is the host's, and then the batches."""
        by_device = defaultdict[Hashable, list[Piece]](list)
        for piece in (*self.staged, *(piece for batch in self.batches for piece in batch.pieces)):
            by_device[self.placement.devices[piece.array]].append(piece)
        images = {}
        for device, pieces in by_device.items():
            starts, size = arena_offsets(np.array([piece.size for piece in pieces], np.int64))
            parts = [Cloned(each.part, each.shape, start) for each, start in zip(pieces, starts.tolist(), strict=True)]
            images[device] = Image([piece.array for piece in pieces], parts, size)
        return images

    @cached_property
    def stretches(self) -> list[list[Stretch]]:
        """Those of the arena, and then those of each batch."""
        parts = {device: iter(image.parts) for device, image in self.images.items()}
        lists = self.staged, *(batch.pieces for batch in self.batches)
        return [list(self._stretches(pieces, parts)) for pieces in lists]

    def _stretches(self, pieces: Sequence[Piece], parts: dict[Hashable, Iterator[Cloned]]) -> Iterator[Stretch]:
        runs: list[Stretch] = []
        for piece in pieces:
            start = next(parts[device := self.placement.devices[piece.array]]).start
            if runs and (last := runs[-1]).device == device and start - last.start == piece.offset - last.offset:
                runs[-1] = last._replace(size=start + piece.size - last.start)
            else:
                runs.append(Stretch(device, start, piece.offset, piece.size))
        for device, start, offset, size in runs:
            for at in range(0, size, STRETCH_BYTES):
                yield Stretch(device, start + at, offset + at, min(size - at, STRETCH_BYTES))

    def _pieces(self, rows: Ints, lo: Ints, hi: Ints, offsets: Ints) -> list[Piece]:
        held, pieces = self.rows.held[rows], []
        are_whole = ((lo == held.lo) & (hi == held.hi)).all(axis=1)
        columns = rows, self._arrays[rows], are_whole, lo - held.lo, hi - held.lo, hi - lo, held.itemsize, offsets
        for row, array, is_whole, first, stop, sides, itemsize, offset in zip(
            *(c.tolist() for c in columns), strict=True
        ):
            axes = slice(self.placement.dimensions[array])
            part = () if is_whole else tuple(map(slice, first[axes], stop[axes]))
            pieces.append(Piece(row, array, part, (*sides[axes], itemsize), offset))
        return pieces

    def _batch(self, rows: Ints, lo: Ints, hi: Ints) -> Batch:
        held, counts = self.rows.held[rows], hi - lo
        offsets, size = arena_offsets(counts.prod(axis=1) * held.itemsize)
        positions, strides = positions_in(held, lo)
        columns = offsets, positions, held.itemsize, counts, c_strides(counts, held.itemsize), strides
        return Batch(self._pieces(rows, lo, hi, offsets), rows, np.column_stack(columns), size)

    def _ranges(self, rows: Ints, lo: Ints, hi: Ints) -> Ranges:
        """A part is cut along one axis, so it has one range for each index of the axes before that."""
        held = self.rows.held[rows]
        extents = held.hi - held.lo
        cut = np.arange(len(rows)), (hi - lo != extents).argmax(axis=1)
        stride = c_strides(extents, held.itemsize)[cut]
        period = extents[cut] * stride
        part, turn = expand(np.zeros_like(rows), sizes_of(held) // period)
        starts = ((lo - held.lo)[cut] * stride)[part] + turn * period[part]
        distinct, numbers = np.unique(rows, return_inverse=True)
        table = np.column_stack([numbers[part], starts, starts + ((hi - lo)[cut] * stride)[part]])
        return Ranges(self._arrays[distinct].tolist(), distinct, table)
