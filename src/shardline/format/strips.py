"""Strips: the few bytes that a host wants of many blocks, as when rows become columns."""

import ctypes
import zlib
from dataclasses import dataclass

import numpy as np

from shardline.errors import InvalidInputError
from shardline.format.segments import Segment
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
    """Moves strips between their places in a run of blocks and a buffer where they lie end to end."""

    def __init__(self, segment: Segment, blocks: range, strips: Strips) -> None:
        self._copies = Copies.of(strips.offset, strips.offset, strips.itemsize, strips.counts, *[strips.strides] * 2)
        self._start = blocks.start * BLOCK_BYTES
        self._stop = self._start + segment.plain_size(blocks)
        self.size = self._copies.size_within(self._start, self._stop)

    def cut(self, blocks: memoryview) -> memoryview:
        packed = np.empty(self.size, np.uint8).data
        self._copies.pack(self._start, self._stop, pointer_to(blocks), pointer_to(packed))
        return packed

    def paste(self, packed: memoryview, blocks: memoryview) -> None:
        self._copies.unpack(self._start, self._stop, pointer_to(blocks), pointer_to(packed))


def unpack_strips(data: bytes) -> Strips:
    strips = unpack_table(Strips, data)
    is_sound = strips.counts.shape == strips.strides.shape and strips.counts.shape[1] <= DIMENSIONS_MAX
    if not is_sound or any((column < 1).any() for column in (strips.itemsize, strips.counts, strips.strides)):
        raise InvalidInputError("These strips are not boxes.")
    return strips


def checksum_strips(segment: Segment, blocks: range, description: bytes, packed: memoryview) -> bytes:
    """Bound to the segment and to the very request, like every other checksum to its place."""
    seed = segment.id ^ zlib.crc32(description, blocks.start << 16 | blocks.stop)
    crc64 = isal().crc64_ecma_refl
    crc64.argtypes, crc64.restype = (ctypes.c_uint64, ctypes.c_void_p, ctypes.c_uint64), ctypes.c_uint64
    return int(crc64(seed, pointer_to(packed), len(packed))).to_bytes(8, "little")
