"""Reads extents from storage once, and serves them to the other hosts."""

import asyncio
import time
from dataclasses import dataclass, field

import numpy as np

from shardline.errors import InvalidInputError, UnavailableError
from shardline.format.segments import Segment
from shardline.format.strips import Cutter, checksum_strips, unpack_strips
from shardline.limits import BLOCK_BYTES, EXTENT_BYTES, MIB, QUEUED_SECONDS
from shardline.storage.reader import SegmentReader
from shardline.wire.agent_api import AgentTraffic
from shardline.wire.connection import Connection
from shardline.wire.messages import Queued
from shardline.wire.peer_api import Blocks, GetBlocks
from shardline.wire.tasks import maybe_in_thread

SPARE_BYTES = 64 * MIB
"""Held beyond a host's share, for the lots of homes that are lost."""
_KEEP_SECONDS = 30.0
_LOADING_SECONDS = 0.5
_STORAGE_SILENT_SECONDS = 4 * QUEUED_SECONDS

_Key = tuple[Segment, tuple[int, int]]


@dataclass
class _Held:
    data: memoryview
    checksums: asyncio.Task[bytes]
    unserved: int
    began: float = field(default_factory=time.monotonic)
    last_used: float = field(default_factory=time.monotonic)


class Home:
    def __init__(self, reader: SegmentReader, traffic: AgentTraffic) -> None:
        self._reader = reader
        self._traffic = traffic
        self._held: dict[_Key, _Held] = {}
        self._held_bytes = 0

    async def serve(self, request: GetBlocks, connection: Connection) -> None:
        held = self._find(request)
        while not held.checksums.done() and not (await asyncio.wait([held.checksums], timeout=_LOADING_SECONDS))[0]:
            if time.monotonic() - max(held.began, self._reader.last_heard) > _STORAGE_SILENT_SECONDS:
                raise UnavailableError("this host gets no word from storage")
            await connection.send(Queued())
        data, checksums = self._take(request, held)
        if request.strips is not None:
            data, checksums = await maybe_in_thread(len(data) // 8, _cut, request, request.strips, data)
        await connection.send(Blocks(checksums), data)
        self._traffic.bytes_out += len(data)

    async def read(self, request: GetBlocks) -> tuple[memoryview, bytes]:
        """For this host's own workers."""
        held = self._find(request)
        await asyncio.wait([held.checksums])
        return self._take(request, held)

    def forget_idle(self) -> None:
        """Some readers never come: they want none of this extent of the lot, or have died."""
        for key, held in list(self._held.items()):
            if held.checksums.done() and time.monotonic() - held.last_used > _KEEP_SECONDS:
                self._drop(key)

    def _find(self, request: GetBlocks) -> _Held:
        segment, extent, wanted = request.placement.segment, range(*request.extent), range(*request.wanted)
        is_inside = extent.start <= wanted.start < wanted.stop <= extent.stop <= len(segment.blocks)
        if not is_inside or len(extent) * BLOCK_BYTES > EXTENT_BYTES:
            raise InvalidInputError("The segment has no such extent.")
        key = segment, request.extent
        if key not in self._held:
            data = np.empty(segment.plain_size(extent), np.uint8).data
            self._make_room(request.share_bytes + SPARE_BYTES - len(data))
            self._held[key] = held = _Held(data, asyncio.create_task(self._load(request, data)), request.readers)
            self._held_bytes += len(data)
            held.checksums.add_done_callback(lambda _: self._drop_if_spent(key, held))
        return self._held[key]

    async def _load(self, request: GetBlocks, out: memoryview) -> bytes:
        checksums = await self._reader.read(request.save, request.placement, range(*request.extent), out)
        self._traffic.bytes_in += len(out)
        return checksums.tobytes()

    def _take(self, request: GetBlocks, held: _Held) -> tuple[memoryview, bytes]:
        key = request.placement.segment, request.extent
        held.unserved, held.last_used = held.unserved - 1, time.monotonic()
        self._drop_if_spent(key, held)
        first, stop = (block - request.extent[0] for block in request.wanted)
        return held.data[first * BLOCK_BYTES : stop * BLOCK_BYTES], held.checksums.result()[8 * first : 8 * stop]

    def _make_room(self, most: int) -> None:
        if self._held_bytes > most:
            for key, held in list(self._held.items()):
                if self._held_bytes > most and held.checksums.done():
                    self._drop(key)

    def _drop_if_spent(self, key: _Key, held: _Held) -> None:
        has_failed = held.checksums.cancelled() or held.checksums.exception()
        if (has_failed or held.unserved <= 0) and self._held.get(key) is held:
            self._drop(key)

    def _drop(self, key: _Key) -> None:
        self._held_bytes -= len(self._held.pop(key).data)


def _cut(request: GetBlocks, strips: bytes, data: memoryview) -> tuple[memoryview, bytes]:
    segment, blocks = request.placement.segment, range(*request.wanted)
    cutter = Cutter(segment, blocks, unpack_strips(strips))
    if cutter.size > len(data):
        raise InvalidInputError("The strips are larger than their blocks.")
    packed = cutter.cut(data)
    return packed, checksum_strips(segment, blocks, strips, packed)
