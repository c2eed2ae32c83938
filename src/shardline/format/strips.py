"""Strips: the few bytes that a host wants of many blocks, as when rows become columns."""

import ctypes
import zlib
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from shardline.errors import InvalidInputError
from shardline.format.segments import Blocks, Segment, runs_of
from shardline.format.tables import unpack_table
from shardline.limits import BLOCK_BYTES, DIMENSIONS_MAX
from shardline.native.copy import Copies
from shardline.native.library import isal, pointer_to
from shardline.plan.boxes import Ints, Table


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


def unpack_strips(data: bytes) -> Strips:
    strips = unpack_table(Strips, data)
    is_sound = strips.counts.shape == strips.strides.shape and strips.counts.shape[1] <= DIMENSIONS_MAX
    if not is_sound or any((column < 1).any() for column in (strips.itemsize, strips.counts, strips.strides)):
        raise InvalidInputError("These strips are not boxes.")
    return strips


def checksum_strips(segment: Segment, blocks: Blocks, description: bytes, packed: memoryview) -> bytes:
    """Bound to the segment and to the very request, like every other checksum to its place."""
    seed = segment.id ^ zlib.crc32(description + repr(list(blocks)).encode())
    crc64 = isal().crc64_ecma_refl
    crc64.argtypes, crc64.restype = (ctypes.c_uint64, ctypes.c_void_p, ctypes.c_uint64), ctypes.c_uint64
    return int(crc64(seed, pointer_to(packed), len(packed))).to_bytes(8, "little")
