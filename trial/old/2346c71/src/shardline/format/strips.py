"""Cuts strips out of blocks, and lays them end to end."""

import ctypes
import zlib
from bisect import bisect_right
from collections.abc import Iterable, Sequence

import numpy as np

from shardline.format.parsing import require
from shardline.format.tables import unpack_table
from shardline.limits import EXTENT_BYTES, SECTION_BYTES
from shardline.native.copy import Copies
from shardline.native.library import isal, pointer_to
from shardline.plan.boxes import c_strides, starts_of
from shardline.plan.restore.fetches import BlockRun
from shardline.plan.restore.owners import ADDRESS_MAX
from shardline.plan.restore.strips import Strips

_TABLE_BYTES_MAX = 2 * SECTION_BYTES


class Cutter:
    def __init__(self, runs: Sequence[BlockRun], strips: Strips) -> None:
        start, stop = np.array(runs, np.int64).take(strips.run, axis=0).T
        before = strips.bytes_before(start)
        sizes = strips.bytes_before(stop) - before
        self.size = int(sizes.sum())
        require(self.size <= EXTENT_BYTES, "the strips are too large for one reply")
        self._runs, self._strips, self._places = runs, strips, starts_of(sizes) - before
        self._first_rows = np.searchsorted(strips.run, np.arange(len(runs) + 1)).tolist()

    def cut(self, parts: Iterable[tuple[int, memoryview]], out: memoryview) -> None:
        """Copy the strips' bytes in the parts to their places in `out`. A part is an address and bytes of one run."""
        if len(out) < self.size:  # not an assert: C would write out of bounds
            raise ValueError("The buffer does not fit the strips.")
        strips, targets = self._strips, pointer_to(out) + self._places
        packed_strides = c_strides(strips.counts, strips.itemsize)
        copies = Copies.of(strips.address, targets, strips.itemsize, strips.counts, strips.strides, packed_strides)
        for address, data in parts:
            run = bisect_right(self._runs, (address, ADDRESS_MAX)) - 1
            if run < 0 or address + len(data) > self._runs[run][1]:
                raise ValueError("The bytes are not those of one run.")
            rows = slice(*self._first_rows[run : run + 2])
            copies[rows].run_from(address, address + len(data), pointer_to(data))


def unpack_strips(data: bytes, runs: int) -> Strips:
    """These go to C, which counts on boxes in C order whose addresses do not overflow."""
    strips = unpack_table(Strips, data, _TABLE_BYTES_MAX)
    require(min(each.min(initial=1) for each in (strips.itemsize, strips.counts, strips.strides)) > 0, "an empty strip")
    # Column i is the span of the innermost i axes.
    spans = np.column_stack([strips.itemsize, ((strips.counts - 1.0) * strips.strides)[:, ::-1]]).cumsum(axis=1)
    require((spans[:, -1] + abs(strips.address * 1.0)).max(initial=0) <= ADDRESS_MAX, "a strip is out of range")
    require((spans[:, :-1] <= strips.strides[:, ::-1]).all(), "a strip overlaps itself")
    numbers = np.concatenate([[0], strips.run, [runs - 1]])
    require((numbers[1:] >= numbers[:-1]).all(), "the strips are not in the order of their runs")
    return strips


def checksum_strips(segment_id: int, runs: Sequence[BlockRun], description: bytes, packed: memoryview) -> bytes:
    """The seed ties the checksum to one segment and request, so that intact bytes meant for another fail it."""
    seed = segment_id ^ zlib.crc32(description + repr(tuple(runs)).encode())
    crc64 = isal().crc64_ecma_refl
    crc64.argtypes, crc64.restype = (ctypes.c_uint64, ctypes.c_void_p, ctypes.c_uint64), ctypes.c_uint64
    return int(crc64(seed, pointer_to(packed), len(packed))).to_bytes(8, "little")
