"""Serves blocks and strips to other hosts, from the warm cache or from partitions that it reads once for them all."""

import asyncio
import contextlib
from bisect import bisect_right
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from functools import partial
from itertools import pairwise

import numpy as np

from shardline.agent.restore.cache import KEEP_SECONDS, CachedPartition, PartitionCache
from shardline.agent.save.warm_cache import WarmCache
from shardline.errors import DataLossError, NotFoundError, ShardlineError, UnavailableError
from shardline.format.parsing import require
from shardline.format.records import SaveId
from shardline.format.segments import Blocks, Segment, are_intact
from shardline.format.strips import Cutter, checksum_strips, unpack_strips
from shardline.limits import (
    BLOCK_BYTES,
    CONTROL_SECONDS,
    EXTENT_BYTES,
    PEER_KEEPALIVE_SECONDS,
    QUEUED_SECONDS,
    RETRY_SECONDS,
    SECTION_BYTES,
)
from shardline.plan.restore.fetches import FEW_READERS, BlockRun, by_section, sections_of, size_of
from shardline.plan.restore.owners import ADDRESS_MAX, PARTITION_BYTES_MAX
from shardline.protocol.agent_api import AgentTraffic
from shardline.protocol.coordinator_api import Locate, Placements, Progress, RestoreId, Watermark
from shardline.protocol.messages import Queued
from shardline.protocol.peer_api import GetBlocks, Partition, Segments, Served
from shardline.rpc.client import LeaderClient
from shardline.rpc.connection import Connection
from shardline.rpc.server import sending_keepalives
from shardline.runtime import clock
from shardline.runtime.buffers import Buffers
from shardline.runtime.tasks import TaskScope, maybe_in_thread, run_all
from shardline.storage.backoff import Backoff
from shardline.storage.reader import EXTENTS_AT_ONCE, SegmentReader

_CUTS_AT_ONCE = 4
"""Hundreds of hosts ask for strips at once, and a thread for each would hold megabytes of tables."""
_READ_AHEAD_AT_ONCE = EXTENTS_AT_ONCE // 2
_STORAGE_SILENT_SECONDS = 6 * QUEUED_SECONDS
_FAILOVER_SECONDS = 5 * QUEUED_SECONDS
"""How long an owner waits for a leader. If it failed at once, all its readers would read its partitions themselves."""

_Parts = list[tuple[int, memoryview]]
"""The bytes of runs, each with its address."""


class PeerServer:
    def __init__(
        self, address: str, leader: LeaderClient, reader: SegmentReader, warm_cache: WarmCache, traffic: AgentTraffic
    ):
        self.address = address
        self._leader, self._client = leader, leader.client
        self._reader = reader
        self._warm_cache = warm_cache
        self._traffic = traffic
        self._cache = PartitionCache()
        self._warm_buffers = Buffers(EXTENTS_AT_ONCE, EXTENT_BYTES)
        self._cutting = asyncio.Semaphore(_CUTS_AT_ONCE)
        self._loading = asyncio.Semaphore(EXTENTS_AT_ONCE)
        self._last_loaded = 0.0
        self._failed_keepers = Backoff(KEEP_SECONDS)
        self._watched: set[RestoreId] = set()
        self._background = TaskScope()
        self._located: dict[SaveId, tuple[float, dict[Segment, Segments]]] = {}
        """When the leader last said where a save's segments are, and what it has said of each."""

    async def serve(self, request: GetBlocks, connection: Connection) -> None:
        async def reassure(waiting_since: float) -> None:
            if clock.now() - max(waiting_since, self._last_loaded, self._reader.last_heard) > _STORAGE_SILENT_SECONDS:
                raise UnavailableError("this host gets no word from storage")
            await connection.send(Queued())

        _check(request)
        if self._is_warm(request):
            async with contextlib.AsyncExitStack() as stack:
                async with sending_keepalives(connection, PEER_KEEPALIVE_SECONDS):
                    buffer = await stack.enter_async_context(self._warm_buffers.borrow())
                # A reader checks blocks against the writer's checksums itself, but it cannot check strips.
                if checksums := await self._read_own_warm_cache(
                    request, buffer, must_verify=request.strips is not None
                ):
                    connection.silence_seconds = CONTROL_SECONDS  # others wait for the buffer
                    await self._send(request, connection, parts_of(request.wanted, buffer), checksums)
                    return
        async with self._holding(request, reassure, None) as cached:
            checksums = b"" if request.strips is not None else cached.checksums_of(request.wanted)
            await self._send(request, connection, list(cached.parts(request.wanted)), checksums)

    async def read(self, request: GetBlocks, cutter: Cutter | None, out: memoryview) -> None:
        """For this host's own workers. Fill `out` with the wanted blocks, or with their strips, checked."""

        async def go_on_waiting(_: float) -> None:
            pass

        if self._is_warm(request):
            async with self._warm_buffers.borrow() if cutter else contextlib.nullcontext(out) as buffer:
                if await self._read_own_warm_cache(request, buffer, must_verify=True):
                    if cutter:
                        await maybe_in_thread(cutter.size, cutter.cut, parts_of(request.wanted, buffer), out)
                    return
        async with self._holding(request, go_on_waiting, request.segments) as cached:
            if cutter:
                await maybe_in_thread(cutter.size, cutter.cut, cached.parts(request.wanted), out)
            else:
                parts, size = [part for _, part in cached.parts(request.wanted)], size_of(request.wanted)
                await maybe_in_thread(size, np.concatenate, parts, 0, np.asarray(out[:size]))

    async def read_ahead(
        self, save: SaveId, partitions: Iterable[Partition], segments: Callable[[], Segments], since: float
    ) -> None:
        """Load the partitions that this host owns ahead of their readers, to keep storage busy.

        Skip those that were dropped after the time `since`, when the restore began. They have been served already.
        """

        async def load(partition: Partition, section: int) -> None:
            cache, is_done = self._cache, partial(self._cache.has_dropped, save, partition, since)
            await cache.changed.until(lambda: is_done() or cache.has_spare_room(save, partition), None)
            if not is_done() and (cached := cache.take(save, partition, {})):
                segment = segments().placement_at(section * SECTION_BYTES).segment
                await asyncio.wait([self._start_loading(cached, section, segment, segments())])

        extents = (
            (partition, runs[0][0] // SECTION_BYTES) for partition in partitions for runs in by_section(partition.runs)
        )
        await run_all((load(*extent) for extent in extents), _READ_AHEAD_AT_ONCE)

    def release(self, restore: RestoreId, watermark: Watermark) -> None:
        self._cache.release(restore, watermark.position)

    def forget_idle(self) -> None:
        self._cache.forget_idle(self._reader.is_restoring)
        for save, (at, _) in list(self._located.items()):
            if clock.now() - at > KEEP_SECONDS and not self._reader.is_restoring(save):
                del self._located[save]

    def note_located(self, save: SaveId, located: Placements) -> None:
        _, known = self._located.get(save, (0, {}))
        for placement, first in zip(located.placements, located.first_sections, strict=True):
            known[placement.segment] = Segments([placement], [first])
        self._located[save] = clock.now(), known

    def _is_warm(self, request: GetBlocks) -> bool:
        """Whether to serve this straight from the warm cache, which is done only for blocks that few hosts want."""
        (start, _), (_, stop) = request.wanted[0], request.wanted[-1]
        if request.partition.readers > FEW_READERS or start // SECTION_BYTES != (stop - 1) // SECTION_BYTES:
            return False
        return self._warm_cache.has(request.save, request.segments.placement_at(start).segment)

    async def _read_own_warm_cache(self, request: GetBlocks, out: memoryview, must_verify: bool) -> bytes | None:
        placement, blocks = request.segments.find(request.wanted)
        data = out[: placement.segment.plain_size(blocks)]
        if checksums := await self._warm_cache.read(request.save, placement.segment, blocks, data):
            self._traffic.bytes_warm[request.save.run] = self._traffic.bytes_warm.get(request.save.run, 0) + len(data)
            if must_verify:
                await maybe_in_thread(len(data), verify, placement.segment, blocks, checksums, data)
        return checksums

    async def _send(self, request: GetBlocks, connection: Connection, parts: _Parts, checksums: bytes) -> None:
        if request.strips is None:
            payload = [part for _, part in parts]
            start, stop = request.wanted[-1]
            placement, blocks = request.segments.find([(stop - BLOCK_BYTES, stop)])  # the last block may be short
            payload[-1] = payload[-1][: stop - start - BLOCK_BYTES + placement.segment.plain_size(blocks)]
        else:
            async with self._cutting:
                packed, checksums = await maybe_in_thread(size_of(request.wanted) // 8, _cut, request, parts)
            payload = [packed]
        await connection.send(Served(checksums), *payload)
        self._traffic.bytes_out += sum(map(len, payload))

    @contextlib.asynccontextmanager
    async def _holding(
        self, request: GetBlocks, reassure: Callable[[float], Awaitable[None]], located: Segments | None
    ) -> AsyncIterator[CachedPartition]:
        """Wait until the wanted blocks are in memory. Meanwhile, tell `reassure` since when storage is awaited.

        `located` must come from the leader. It is None for a peer's request.
        """
        cache = self._cache
        sections = (section for first, stop in sections_of(request.wanted) for section in range(first, stop))
        segments = {section: request.segments.placement_at(section * SECTION_BYTES).segment for section in sections}
        while not (cached := self._take(request, segments)):
            if not await cache.changed.until(lambda: self._take(request, segments), PEER_KEEPALIVE_SECONDS):
                await reassure(clock.now())
        cached.users += 1
        try:
            loads = [self._start_loading(cached, section, segment, located) for section, segment in segments.items()]
            while pending := [load for load in loads if not load.done()]:
                if (await asyncio.wait(pending, timeout=PEER_KEEPALIVE_SECONDS))[1]:
                    await reassure(cached.last_load_began)
            for load in loads:
                load.result()
            yield cached
        finally:
            cached.users -= 1
            cached.unserved -= request.portion
            cache.settle(cached)

    def _take(self, request: GetBlocks, segments: dict[int, Segment]) -> CachedPartition | None:
        """Return the partition, or None if there is no room. Then ask the leader for a watermark that makes room."""
        cached, restore = self._cache.take(request.save, request.partition, segments), request.partition.restore
        may_ask = not cached and restore not in self._watched
        if may_ask and restore and (position := self._cache.watermark_needed(request.partition)) is not None:
            self._watched.add(restore)
            self._background.spawn(self._await_watermark(restore, position))
        return cached

    async def _await_watermark(self, restore: RestoreId, position: int) -> None:
        try:
            progress = Progress(restore, [], position, QUEUED_SECONDS)
            self.release(restore, await self._leader.call(progress, Watermark, held_seconds=QUEUED_SECONDS))
        except ShardlineError:
            await asyncio.sleep(PEER_KEEPALIVE_SECONDS)
        finally:
            self._watched.remove(restore)
            self._cache.changed.fire()

    def _start_loading(
        self, cached: CachedPartition, section: int, segment: Segment, located: Segments | None
    ) -> asyncio.Task[None]:
        def on_done(load: asyncio.Task[None]) -> None:
            if load.cancelled() or load.exception():
                del cached.loads[section], cached.segments[section]
                if cached.save in self._located:  # its holders may have changed
                    self._located[cached.save][1].pop(segment, None)
            self._cache.settle(cached)

        async def load() -> None:
            await self._load(cached, cached.extents[section], located or await self._locate(cached, segment))

        if section not in cached.loads:
            cached.segments[section] = segment
            cached.loads[section] = asyncio.create_task(load())
            cached.loads[section].add_done_callback(on_done)
            cached.last_load_began = clock.now()
        return cached.loads[section]

    async def _locate(self, cached: CachedPartition, segment: Segment) -> Segments:
        """Say where the segment is, on the leader's word. A peer that could say so could fill the cache for all."""

        def known() -> Segments | None:
            return self._located[cached.save][1].get(segment) if cached.save in self._located else None

        request, deadline = Locate(cached.save, sections_of(cached.partition.runs)), clock.now() + _FAILOVER_SECONDS
        async with cached.locating:
            while not known():
                try:
                    self.note_located(cached.save, await self._leader.call(request, Placements))
                    break
                except UnavailableError:
                    if clock.now() > deadline:
                        raise
                    await asyncio.sleep(RETRY_SECONDS)
            if not (located := known()):
                raise NotFoundError("The leader knows of no such segment in that part of the save.")
            return located

    async def _load(self, cached: CachedPartition, runs: tuple[BlockRun, ...], segments: Segments) -> None:
        """Load blocks from this host's warm cache, or else from another host's, or else from the nodes.

        That is the order of `BlockFetcher.fetch` without the owner and fallbacks, since this host is acting as one.
        """
        (placement, blocks), place = segments.find(runs), cached.place_of(runs[0][0])
        out = cached.data[place:][: placement.segment.plain_size(blocks)]
        request = GetBlocks(cached.save, segments.around(runs), Partition(runs, 1), runs, 1)
        async with self._loading:
            checksums = None
            with contextlib.suppress(DataLossError):
                checksums = await self._read_own_warm_cache(request, out, must_verify=True)
            if not checksums:
                checksums = await self._load_from_peer_warm_cache(request, out)
                checksums = checksums or (await self._reader.read(cached.save, placement, blocks, out)).tobytes()
                self._traffic.bytes_in += len(out)
        cached.checksums[place // BLOCK_BYTES :][: len(blocks)] = np.frombuffer(checksums, np.uint64)
        self._last_loaded = clock.now()

    async def _load_from_peer_warm_cache(self, request: GetBlocks, out: memoryview) -> bytes | None:
        placement, blocks = request.segments.find(request.wanted)
        if placement.warm_address in ("", self.address) or placement.warm_address in self._failed_keepers:
            return None
        try:
            async with asyncio.timeout(_STORAGE_SILENT_SECONDS / 2):
                served = await self._client.call(placement.warm_address, request, Served, into=out)
            await maybe_in_thread(len(out), verify, placement.segment, blocks, served.checksums, out)
        except (ShardlineError, TimeoutError):
            self._failed_keepers.add([placement.warm_address])
            return None
        return served.checksums


def verify(segment: Segment, blocks: Blocks, checksums: bytes, data: memoryview) -> None:
    if not are_intact(segment, blocks, data, checksums):
        raise DataLossError("its blocks fail their checksums")


def checksum_of(request: GetBlocks, packed: memoryview) -> bytes:
    segment = request.segments.placement_at(request.wanted[0][0]).segment
    return checksum_strips(segment.id, request.wanted, request.strips or b"", packed)


def parts_of(runs: Sequence[BlockRun], data: memoryview) -> _Parts:
    """`data` holds the runs end to end."""
    parts = []
    for start, stop in runs:
        parts.append((start, data[: stop - start]))
        data = data[stop - start :]
    return parts


def _cut(request: GetBlocks, parts: _Parts) -> tuple[memoryview, bytes]:
    cutter = Cutter(request.wanted, unpack_strips(request.strips or b"", len(request.wanted)))
    packed = np.empty(cutter.size, np.uint8).data
    cutter.cut(parts, packed)
    return packed, checksum_of(request, packed)


def _check(request: GetBlocks) -> None:
    """Refuse a malformed request. It comes from a job's host, which the agent does not trust."""
    partition, wanted, segments = request.partition.runs, request.wanted, request.segments
    for runs in (partition, wanted):
        edges = [-1, *(edge for run in runs for edge in run), ADDRESS_MAX]
        require(all(left < right for left, right in pairwise(edges)), "the runs are not in order")
        require(not any(edge % BLOCK_BYTES for edge in edges[1:]), "a run is not of whole blocks")
    require(size_of(partition) <= PARTITION_BYTES_MAX, "the partition is too large")
    for start, stop in wanted:
        first, last = partition[bisect_right(partition, (start, ADDRESS_MAX)) - 1]
        require(first <= start and stop <= last, "the partition has no such run")
    is_one_section = wanted[0][0] // SECTION_BYTES == (wanted[-1][1] - 1) // SECTION_BYTES
    require(is_one_section or request.strips is not None, "the blocks are of several sections")
    require(0 <= request.portion <= 1 and len(segments.placements) == len(segments.first_sections), "a wrong count")
    for placement in segments.placements:
        require(all(0 <= index < placement.segment.width for index, _ in placement.holders), "no such fragment")
