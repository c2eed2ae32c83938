"""Reads blocks from a segment's object, and checks every one."""

import numpy as np
from numpy.typing import NDArray

from shardline.errors import DataLossError
from shardline.format.records import SaveId
from shardline.format.segments import RECORDS_BYTES_MAX, Blocks, Decoded, Segment, decode, runs_of
from shardline.limits import BLOCK_BYTES
from shardline.native import direct_io
from shardline.objects import layout
from shardline.objects.interface import Objects
from shardline.protocol.restore_api import Placement
from shardline.runtime import clock
from shardline.runtime.buffers import Buffers
from shardline.runtime.tasks import maybe_in_thread
from shardline.tiers.interface import EXTENTS_AT_ONCE
from shardline.tiers.stats import STORAGE, CountingReader

_READS_MAX = 2
"""Bytes that arrive damaged once do not show that the storage has lost them."""


class ObjectReader(CountingReader):
    def __init__(self, objects: Objects) -> None:
        super().__init__()
        self._objects = objects
        self._buffers = Buffers(EXTENTS_AT_ONCE, RECORDS_BYTES_MAX + 2 * direct_io.PAGE_BYTES)

    @property
    def last_heard(self) -> float:
        """Storage that is slow for this host is slow for all, so a peer gains nothing by going around it."""
        return clock.now()

    async def read(self, save: SaveId, placement: Placement, blocks: Blocks, out: memoryview) -> NDArray[np.uint64]:
        segment = placement.segment
        name, ranges = layout.segment(save.run, save.serial, segment.id), segment.record_ranges(blocks)
        fault = f"A part of run {save.run!r} cannot be read: {self._objects.address}/{name} is"
        async with self._buffers.borrow(size := segment.records_size(blocks)) as buffer:
            for _ in range(_READS_MAX):
                with self.stats_of(save).request(STORAGE, size):
                    parts = await self._objects.read(name, ranges, buffer)
                if parts is None:
                    raise DataLossError(f"{fault} missing or cut short.")
                checksums, intact = await maybe_in_thread(
                    len(blocks) * BLOCK_BYTES, _decode, segment, blocks, parts, out
                )
                if intact.all():
                    return checksums
        raise DataLossError(f"{fault} damaged near byte {segment.record_offset(blocks[int(intact.argmin())]):,}.")


def _decode(segment: Segment, blocks: Blocks, parts: list[memoryview], out: memoryview) -> Decoded:
    pairs = zip(runs_of(blocks), parts, strict=True)
    runs = [decode(segment, run, {0: records}, out[before * BLOCK_BYTES :]) for (run, before), records in pairs]
    return Decoded(np.concatenate([each.checksums for each in runs]), np.concatenate([each.intact for each in runs]))
