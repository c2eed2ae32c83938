"""Serves extents to the other hosts: from the memory where they were staged, or fetched once for them all."""

import asyncio
import contextlib
from dataclasses import dataclass, field

import msgspec
import numpy as np

from shardline import runtime
from shardline.agent.keeper import Keeper
from shardline.errors import DataLossError, InvalidInputError, ShardlineError, UnavailableError
from shardline.format.records import SaveId
from shardline.format.segments import Segment, are_intact, runs_of
from shardline.format.strips import Cutter, checksum_strips, unpack_strips
from shardline.limits import BLOCK_BYTES, CONTROL_SECONDS, EXTENT_BYTES, MIB, QUEUED_SECONDS
from shardline.storage.buffers import Buffers
from shardline.storage.reader import EXTENTS_AT_ONCE, SegmentReader
from shardline.wire.agent_api import AgentTraffic
from shardline.wire.client import Client
from shardline.wire.connection import Connection
from shardline.wire.messages import Queued
from shardline.wire.peer_api import GetBlocks, Served
from shardline.wire.server import reassuring
from shardline.wire.tasks import maybe_in_thread

SPARE_BYTES = 64 * MIB
"""Held beyond a host's share, for the lots of homes that are lost."""
_CUTS_AT_ONCE = 4
"""Hundreds of hosts ask for strips at once, and a thread for each would hold megabytes of tables."""
_KEEP_SECONDS = 30.0
_LOADING_SECONDS = 0.5
_STORAGE_SILENT_SECONDS = 6 * QUEUED_SECONDS

_Key = tuple[Segment, tuple[int, ...]]


@dataclass
class _Held:
    save: SaveId
    data: memoryview
    checksums: asyncio.Task[bytes]
    unserved: int
    began: float = field(default_factory=runtime.now)
    last_used: float = field(default_factory=runtime.now)


class Home:
    def __init__(self, address: str, client: Client, reader: SegmentReader, keeper: Keeper, traffic: AgentTraffic):
        self._address = address
        self._client = client
        self._reader = reader
        self._keeper = keeper
        self._traffic = traffic
        self._held: dict[_Key, _Held] = {}
        self._held_bytes = 0
        self._warm_buffers = Buffers(EXTENTS_AT_ONCE, EXTENT_BYTES)
        self._cutting = asyncio.Semaphore(_CUTS_AT_ONCE)
        self._shunned_until: dict[str, float] = {}

    async def serve(self, request: GetBlocks, connection: Connection) -> None:
        segment, extent = request.placement.segment, request.extent
        if not (segment.has(extent) and segment.has(request.wanted) and set(request.wanted) <= set(extent)):
            raise InvalidInputError("The segment has no such extent.")
        if not all(0 <= index < segment.width for index, _ in request.placement.holders):
            raise InvalidInputError("The segment has no such fragment.")
        if self._keeper.has(request.save, segment):
            async with contextlib.AsyncExitStack() as stack:
                async with reassuring(connection, _LOADING_SECONDS):
                    buffer = await stack.enter_async_context(self._warm_buffers.borrow())
                data = buffer[: segment.plain_size(request.wanted)]
                if checksums := await self._read_warm(request, data):
                    if request.strips is not None:  # the reader cannot check strips against the writer
                        await maybe_in_thread(len(data), verify, request, checksums, data)
                    connection.silence_seconds = CONTROL_SECONDS  # others wait for the buffer
                    return await self._send(request, connection, [data], checksums)
        held = self._find(request)
        while not held.checksums.done() and not (await asyncio.wait([held.checksums], timeout=_LOADING_SECONDS))[0]:
            if runtime.now() - max(held.began, self._reader.last_heard) > _STORAGE_SILENT_SECONDS:
                raise UnavailableError("this host gets no word from storage")
            await connection.send(Queued())
        return await self._send(request, connection, *self._take(request, held))

    async def read(self, request: GetBlocks, out: memoryview) -> bytes:
        """For this host's own workers. Fill `out` with the wanted blocks, and return their checksums."""
        if checksums := await self._read_warm(request, out):
            return checksums
        held = self._find(request)
        await asyncio.wait([held.checksums])
        parts, checksums = self._take(request, held)
        await maybe_in_thread(len(out), np.concatenate, parts, 0, np.asarray(out))
        return checksums

    def forget_idle(self) -> None:
        """Some readers never come: they want none of this extent of the lot, or have died."""
        for key, held in list(self._held.items()):
            if self._reader.is_restoring(held.save):  # the others are as slow as this host, and may yet come
                held.last_used = runtime.now()
            elif held.checksums.done() and runtime.now() - held.last_used > _KEEP_SECONDS:
                self._drop(key)
        self._shunned_until = {keeper: end for keeper, end in self._shunned_until.items() if end > runtime.now()}

    async def _read_warm(self, request: GetBlocks, out: memoryview) -> bytes | None:
        if checksums := await self._keeper.read(request.save, request.placement.segment, request.wanted, out):
            self._traffic.bytes_warm[request.save.run] = self._traffic.bytes_warm.get(request.save.run, 0) + len(out)
        return checksums

    async def _send(
        self, request: GetBlocks, connection: Connection, parts: list[memoryview], checksums: bytes
    ) -> None:
        if request.strips is not None:
            work = sum(map(len, parts)) // 8
            async with self._cutting:
                packed, checksums = await maybe_in_thread(work, _cut, request, request.strips, parts)
            parts = [packed]
        await connection.send(Served(checksums), *parts)
        self._traffic.bytes_out += sum(map(len, parts))

    def _find(self, request: GetBlocks) -> _Held:
        segment, extent = request.placement.segment, request.extent
        key = segment, request.extent
        if key not in self._held:
            data = np.empty(segment.plain_size(extent), np.uint8).data
            self._make_room(request.share_bytes + SPARE_BYTES - len(data))
            loading = asyncio.create_task(self._load(request, data))
            self._held[key] = held = _Held(request.save, data, loading, request.readers)
            self._held_bytes += len(data)
            held.checksums.add_done_callback(lambda _: self._drop_if_spent(key, held))
        return self._held[key]

    async def _load(self, request: GetBlocks, out: memoryview) -> bytes:
        checksums, keeper = None, request.placement.keeper
        if keeper not in ("", self._address) and keeper not in self._shunned_until:
            try:
                checksums = await self._load_from_keeper(request, out)
            except (ShardlineError, TimeoutError):
                self._shunned_until[keeper] = runtime.now() + _KEEP_SECONDS
        if checksums is None:
            checksums = (await self._reader.read(request.save, request.placement, request.extent, out)).tobytes()
        self._traffic.bytes_in += len(out)
        return checksums

    async def _load_from_keeper(self, request: GetBlocks, out: memoryview) -> bytes:
        whole = msgspec.structs.replace(request, readers=1, wanted=request.extent, strips=None)
        async with asyncio.timeout(_STORAGE_SILENT_SECONDS / 2):
            served = await self._client.call(request.placement.keeper, whole, Served, into=out)
        await maybe_in_thread(len(out), verify, whole, served.checksums, out)
        return served.checksums

    def _take(self, request: GetBlocks, held: _Held) -> tuple[list[memoryview], bytes]:
        key = request.placement.segment, request.extent
        held.unserved, held.last_used = held.unserved - 1, runtime.now()
        self._drop_if_spent(key, held)
        checksums = held.checksums.result()
        runs = [run for run, _ in runs_of(np.searchsorted(request.extent, request.wanted).tolist())]
        parts = [held.data[run.start * BLOCK_BYTES : run.stop * BLOCK_BYTES] for run in runs]
        return parts, b"".join(checksums[8 * run.start : 8 * run.stop] for run in runs)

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


def verify(request: GetBlocks, checksums: bytes, blocks: memoryview) -> None:
    if not are_intact(request.placement.segment, request.wanted, blocks, checksums):
        raise DataLossError("its blocks fail their checksums")


def _cut(request: GetBlocks, strips: bytes, parts: list[memoryview]) -> tuple[memoryview, bytes]:
    segment, blocks = request.placement.segment, request.wanted
    data = parts[0] if len(parts) == 1 else np.concatenate(parts).data
    cutter = Cutter(segment, blocks, unpack_strips(strips, blocks))
    if cutter.size > len(data):
        raise InvalidInputError("The strips are larger than their blocks.")
    packed = cutter.cut(data)
    return packed, checksum_strips(segment, blocks, strips, packed)
