"""Strips: the few bytes that a host wants of many blocks, as when rows become columns."""

import ctypes
import zlib
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from shardline.format.parsing import require
from shardline.format.segments import Blocks, Segment, runs_of
from shardline.format.tables import unpack_table
from shardline.limits import BLOCK_BYTES, SECTION_BYTES
from shardline.native.copy import Copies
from shardline.native.library import isal, pointer_to
from shardline.plan.boxes import Ints, Table, product

_TABLE_BYTES_MAX = 2 * SECTION_BYTES
_SPAN_MAX = 1 << 56
_VISITED_BYTES_MAX = 4 * SECTION_BYTES
"""Strips may overlap each other, and each is walked through even to measure it."""


@dataclass(frozen=True)
class Strips(Table):
    offset: Ints
    """In the segment. It is negative for a box that begins in an earlier one."""
    itemsize: Ints
    counts: Ints
    strides: Ints


class Cutter:
    """Moves strips between their places in some blocks and a buffer where they lie end to end."""

    def __init__(self, segment: Segment, blocks: Blocks, strips: Strips) -> None:
        self._copies = Copies.of(strips.offset, strips.offset, strips.itemsize, strips.counts, *[strips.strides] * 2)
        self._runs, self.size = [], 0
        for run, position in runs_of(blocks):
            start, stop = run.start * BLOCK_BYTES, run.start * BLOCK_BYTES + segment.plain_size(run)
            self._runs.append((start, stop, position * BLOCK_BYTES, self.size))
            self.size += self._copies.size_within(start, stop)

    def cut(self, blocks: memoryview) -> memoryview:
        packed = np.empty(self.size, np.uint8).data
        self._move(self._copies.pack, pointer_to(blocks), pointer_to(packed))
        return packed

    def paste(self, packed: memoryview, blocks: memoryview) -> None:
        self._move(self._copies.unpack, pointer_to(blocks), pointer_to(packed))

    def _move(self, move: Callable[[int, int, int, int], None], blocks: int, packed: int) -> None:
        for start, stop, in_blocks, in_packed in self._runs:
            move(start, stop, blocks + in_blocks, packed + in_packed)


def unpack_strips(data: bytes, blocks: Blocks) -> Strips:
    """These go to C, which counts on boxes in C order whose addresses do not overflow."""
    strips = unpack_table(Strips, data, _TABLE_BYTES_MAX)
    require(min(each.min(initial=1) for each in (strips.itemsize, strips.counts, strips.strides)) > 0, "an empty strip")
    # Column i is the span of the innermost i axes.
    spans = np.column_stack([strips.itemsize, ((strips.counts - 1.0) * strips.strides)[:, ::-1]]).cumsum(axis=1)
    require((spans[:, -1] + abs(strips.offset * 1.0)).max(initial=0) < _SPAN_MAX, "a strip is out of range")
    require((spans[:, :-1] <= strips.strides[:, ::-1]).all(), "a strip overlaps itself")
    sizes = product(strips.counts) * strips.itemsize
    if sizes.sum(dtype=np.float64) > _VISITED_BYTES_MAX:
        start, stop = (_bytes_before(strips, sizes, block * BLOCK_BYTES) for block in (blocks[0], blocks[-1] + 1))
        require((stop - start).sum() <= _VISITED_BYTES_MAX, "the strips are larger than their blocks")
    return strips


def _bytes_before(strips: Strips, sizes: Ints, address: int) -> Ints:
    before, left = np.zeros_like(sizes), address - strips.offset
    for count, stride in zip(strips.counts.T, strips.strides.T, strict=True):
        sizes, steps = sizes // count, np.clip(left // stride, 0, count - 1)
        before, left = before + steps * sizes, left - steps * stride
    return before + np.clip(left, 0, sizes)


def checksum_strips(segment: Segment, blocks: Blocks, description: bytes, packed: memoryview) -> bytes:
    """Bound to the segment and to the very request, like every other checksum to its place."""
    seed = segment.id ^ zlib.crc32(description + repr(list(blocks)).encode())
    crc64 = isal().crc64_ecma_refl
    crc64.argtypes, crc64.restype = (ctypes.c_uint64, ctypes.c_void_p, ctypes.c_uint64), ctypes.c_uint64
    return int(crc64(seed, pointer_to(packed), len(packed))).to_bytes(8, "little")
