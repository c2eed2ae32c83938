"""Serves extents to the other hosts: from the memory where they were staged, or read from storage once."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

import numpy as np

from shardline.agent.keeper import Keeper
from shardline.errors import DataLossError, InvalidInputError, UnavailableError
from shardline.format.segments import Segment, are_intact, runs_of
from shardline.format.strips import Cutter, checksum_strips, unpack_strips
from shardline.limits import BLOCK_BYTES, MIB, QUEUED_SECONDS
from shardline.storage.reader import SegmentReader
from shardline.wire.agent_api import AgentTraffic
from shardline.wire.connection import Connection
from shardline.wire.messages import Queued
from shardline.wire.peer_api import GetBlocks, Served
from shardline.wire.tasks import maybe_in_thread

SPARE_BYTES = 64 * MIB
"""Held beyond a host's share, for the lots of homes that are lost."""
_KEEP_SECONDS = 30.0
_LOADING_SECONDS = 0.5
_STORAGE_SILENT_SECONDS = 6 * QUEUED_SECONDS

_Key = tuple[Segment, tuple[int, ...]]


@dataclass
class _Held:
    data: memoryview
    checksums: asyncio.Task[bytes]
    unserved: int
    began: float = field(default_factory=time.monotonic)
    last_used: float = field(default_factory=time.monotonic)


class Home:
    def __init__(self, reader: SegmentReader, keeper: Keeper, traffic: AgentTraffic) -> None:
        self._keeper = keeper
        self._reader = reader
        self._traffic = traffic
        self._held: dict[_Key, _Held] = {}
        self._held_bytes = 0

    async def serve(self, request: GetBlocks, connection: Connection) -> None:
        data, checksums = await self.read(request, lambda: connection.send(Queued()))
        if request.strips is not None:
            data, checksums = await maybe_in_thread(len(data) // 8, _cut, request, request.strips, data, checksums)
        await connection.send(Served(checksums), data)
        self._traffic.bytes_out += len(data)

    async def read(
        self, request: GetBlocks, reassure: Callable[[], Awaitable[None]] | None = None
    ) -> tuple[memoryview, bytes]:
        """Return the wanted blocks and their checksums. Only a peer needs `reassure`, and has elsewhere to go."""
        segment, extent = request.placement.segment, request.extent
        if not (segment.has(extent) and segment.has(request.wanted) and set(request.wanted) <= set(extent)):
            raise InvalidInputError("The segment has no such extent.")
        if warm := await self._keeper.read(request.save, segment, request.wanted):
            self._traffic.bytes_warm += len(warm[0])
            return warm
        held = self._find(request)
        while not held.checksums.done() and not (await asyncio.wait([held.checksums], timeout=_LOADING_SECONDS))[0]:
            if reassure:
                if time.monotonic() - max(held.began, self._reader.last_heard) > _STORAGE_SILENT_SECONDS:
                    raise UnavailableError("this host gets no word from storage")
                await reassure()
        return await self._take(request, held)

    def forget_idle(self) -> None:
        """Some readers never come: they want none of this extent of the lot, or have died."""
        for key, held in list(self._held.items()):
            if held.checksums.done() and time.monotonic() - held.last_used > _KEEP_SECONDS:
                self._drop(key)

    def _find(self, request: GetBlocks) -> _Held:
        segment, extent = request.placement.segment, request.extent
        key = segment, request.extent
        if key not in self._held:
            data = np.empty(segment.plain_size(extent), np.uint8).data
            self._make_room(request.share_bytes + SPARE_BYTES - len(data))
            self._held[key] = held = _Held(data, asyncio.create_task(self._load(request, data)), request.readers)
            self._held_bytes += len(data)
            held.checksums.add_done_callback(lambda _: self._drop_if_spent(key, held))
        return self._held[key]

    async def _load(self, request: GetBlocks, out: memoryview) -> bytes:
        checksums = await self._reader.read(request.save, request.placement, request.extent, out)
        self._traffic.bytes_in += len(out)
        return checksums.tobytes()

    async def _take(self, request: GetBlocks, held: _Held) -> tuple[memoryview, bytes]:
        key = request.placement.segment, request.extent
        held.unserved, held.last_used = held.unserved - 1, time.monotonic()
        self._drop_if_spent(key, held)
        checksums = held.checksums.result()
        runs = [run for run, _ in runs_of(np.searchsorted(request.extent, request.wanted).tolist())]
        parts = [held.data[run.start * BLOCK_BYTES : run.stop * BLOCK_BYTES] for run in runs]
        data = (
            parts[0] if len(parts) == 1 else (await maybe_in_thread(sum(map(len, parts)), np.concatenate, parts)).data
        )
        return data, b"".join(checksums[8 * run.start : 8 * run.stop] for run in runs)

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


def _cut(request: GetBlocks, strips: bytes, data: memoryview, checksums: bytes) -> tuple[memoryview, bytes]:
    segment, blocks = request.placement.segment, request.wanted
    if not are_intact(segment, blocks, data, checksums):  # the reader cannot check strips against the writer
        raise DataLossError("This host's blocks fail their checksums.")
    cutter = Cutter(segment, blocks, unpack_strips(strips))
    if cutter.size > len(data):
        raise InvalidInputError("The strips are larger than their blocks.")
    packed = cutter.cut(data)
    return packed, checksum_strips(segment, blocks, strips, packed)
