"""Serves blocks and strips to other hosts, from the warm cache or from partitions that it reads once for them all."""

import asyncio
import contextlib
from bisect import bisect_right
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import pairwise

import numpy as np

from shardline.agent.restore.cache import KEEP_SECONDS, CachedPartition, LoadedExtent, PartitionCache
from shardline.agent.restore.column import Column
from shardline.agent.save.warm_cache import WarmCache
from shardline.errors import DataLossError, NotFoundError, ShardlineError, UnavailableError
from shardline.format.parsing import require
from shardline.format.records import SaveId
from shardline.format.segments import ArrivingBlocks, Blocks, Segment
from shardline.format.strips import Cutter, checksum_strips, unpack_strips
from shardline.limits import (
    BLOCK_BYTES,
    CONTROL_SECONDS,
    EXTENT_BYTES,
    PEER_KEEPALIVE_SECONDS,
    QUEUED_SECONDS,
    RETRY_SECONDS,
    SECTION_BYTES,
    TRANSFER_SECONDS,
)
from shardline.plan.restore.fetches import FEW_READERS, BlockRun, by_section, sections_of, size_of
from shardline.plan.restore.owners import ADDRESS_MAX, PARTITION_BYTES_MAX
from shardline.protocol.agent_api import AgentTraffic
from shardline.protocol.coordinator_api import RestoreId
from shardline.protocol.messages import Queued
from shardline.protocol.peer_api import GetBlocks, Partition, Segments, Served
from shardline.protocol.restore_api import AwaitWatermark, Locate, Placement, Placements, Watermark
from shardline.rpc.client import LeaderClient
from shardline.rpc.connection import Connection
from shardline.rpc.server import sending_keepalives
from shardline.runtime import clock
from shardline.runtime.backoff import Backoff
from shardline.runtime.buffers import Buffers
from shardline.runtime.tasks import TaskScope, maybe_in_thread, run_all
from shardline.tiers.interface import EXTENTS_AT_ONCE, Reader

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
        self, address: str, leader: LeaderClient, reader: Reader, warm_cache: WarmCache, traffic: AgentTraffic
    ):
        self.address = address
        self._leader, self._client = leader, leader.client
        self._last_restore: tuple[RestoreId, LeaderClient] | None = None
        """With its launch's way to the leader. Otherwise every owner of a large restore would connect to that."""
        self.column = Column(self._client, traffic)
        self._reader = reader
        self._warm_cache = warm_cache
        self._traffic = traffic
        self._cache = PartitionCache()
        self._warm_buffers = Buffers(EXTENTS_AT_ONCE, EXTENT_BYTES, is_beside_workers=True)
        self._cutting = asyncio.Semaphore(_CUTS_AT_ONCE)
        self._loading = asyncio.Semaphore(EXTENTS_AT_ONCE)
        self._last_loaded = 0.0
        self._keepalives_due = clock.now()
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
        run = request.save.run
        if self._is_warm(request):
            async with contextlib.AsyncExitStack() as stack:
                keepalives = sending_keepalives(connection, PEER_KEEPALIVE_SECONDS)
                async with keepalives if self._warm_buffers.are_all_lent else contextlib.nullcontext():
                    buffer = await stack.enter_async_context(self._warm_buffers.borrow())
                connection.silence_seconds = CONTROL_SECONDS  # others wait for their turn
                placement, blocks = request.segments.find(request.wanted)
                if request.strips is None and (found := self._warm_cache.locate(run, placement.segment, blocks)):
                    await connection.send(Served(found.checksums), *(payload := found.views()))
                    self._traffic.bytes_out += (size := sum(map(len, payload)))
                    self.count_warm(run, size)
                    return
                # A reader checks blocks against the writer's checksums itself, but it cannot check strips.
                if checksums := await self._read_own_warm_cache(
                    request, buffer, must_verify=request.strips is not None
                ):
                    await self._send(
                        connection, *await self._answer(request, parts_of(request.wanted, buffer), checksums)
                    )
                    return
            connection.silence_seconds = TRANSFER_SECONDS
        _require_may_load(request)
        async with self._holding(request, reassure, None) as (cached, loads):
            checksums = b"" if request.strips is not None else cached.checksums_of(request.wanted)
            answer = await self._answer(request, list(cached.parts(request.wanted)), checksums)
            for section, load in loads.items() if request.strips is not None else ():
                await _require_still_intact(cached, section, load)
            await self._send(connection, *answer)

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
        _require_may_load(request)
        async with self._holding(request, go_on_waiting, request.segments) as (cached, _):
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

    def begin_restore(self, restore: RestoreId, leader: LeaderClient, save: SaveId) -> None:
        """Forget where an earlier restore found the save. A peer may ask before this host has located it anew.

        Its fragments may have moved since, and a load would then wait for silent nodes while others have them.
        """
        self._last_restore = restore, leader
        self._located.pop(save, None)

    def note_located(self, save: SaveId, located: Placements) -> None:
        _, known = self._located.get(save, (0, {}))
        for placement, first in zip(located.placements, located.first_sections, strict=True):
            known[placement.segment] = Segments([placement], [first])
        self._located[save] = clock.now(), known

    def _leader_for(self, restore: RestoreId | None) -> LeaderClient:
        return self._last_restore[1] if self._last_restore and self._last_restore[0] == restore else self._leader

    def _is_warm(self, request: GetBlocks) -> bool:
        """Whether to serve this straight from the warm cache, which is done only for blocks that few hosts want."""
        (start, _), (_, stop) = request.wanted[0], request.wanted[-1]
        if request.partition.readers > FEW_READERS or start // SECTION_BYTES != (stop - 1) // SECTION_BYTES:
            return False
        return self._warm_cache.find(request.save.run, request.segments.placement_at(start).segment) is not None

    async def _read_own_warm_cache(self, request: GetBlocks, out: memoryview, must_verify: bool) -> bytes | None:
        placement, blocks = request.segments.find(request.wanted)
        data = out[: placement.segment.plain_size(blocks)]
        if checksums := await self._warm_cache.read(request.save.run, placement.segment, blocks, data, must_verify):
            self.count_warm(request.save.run, len(data))
        return checksums

    def count_warm(self, run: str, size: int) -> None:
        self._traffic.bytes_warm[run] = self._traffic.bytes_warm.get(run, 0) + size

    async def _answer(self, request: GetBlocks, parts: _Parts, checksums: bytes) -> tuple[bytes, list[memoryview]]:
        if request.strips is None:
            payload = [data for start, part in parts for data in _without_padding(request.segments, start, part)]
        else:
            async with self._cutting:
                packed, checksums = await maybe_in_thread(size_of(request.wanted) // 8, _cut, request, parts)
            payload = [packed]
        return checksums, payload

    async def _send(self, connection: Connection, checksums: bytes, payload: list[memoryview]) -> None:
        await connection.send(Served(checksums), *payload)
        self._traffic.bytes_out += sum(map(len, payload))

    @contextlib.asynccontextmanager
    async def _holding(
        self, request: GetBlocks, reassure: Callable[[float], Awaitable[None]], located: Segments | None
    ) -> AsyncIterator[tuple[CachedPartition, dict[int, asyncio.Task[LoadedExtent]]]]:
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
            loads = {each: self._start_loading(cached, each, segment, located) for each, segment in segments.items()}
            while pending := [load for load in loads.values() if not load.done()]:
                if (await asyncio.wait(pending, timeout=self._until_next_keepalives()))[1]:
                    await reassure(cached.last_load_began)
            for load in loads.values():
                load.result()
            yield cached, loads
        finally:
            cached.users -= 1
            cached.unserved -= request.portion
            cache.settle(cached)

    def _until_next_keepalives(self) -> float:
        """All waiting readers get theirs in one go, since waking the agent costs more than sending one does."""
        if (seconds := self._keepalives_due - clock.now()) < PEER_KEEPALIVE_SECONDS / 8:
            self._keepalives_due = clock.now() + (seconds := PEER_KEEPALIVE_SECONDS)
        return seconds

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
            request = AwaitWatermark(restore, position, QUEUED_SECONDS)
            self.release(restore, await self._leader_for(restore).call(request, Watermark, QUEUED_SECONDS))
        except ShardlineError:
            await asyncio.sleep(PEER_KEEPALIVE_SECONDS)
        finally:
            self._watched.remove(restore)
            self._cache.changed.fire()

    def _start_loading(
        self, cached: CachedPartition, section: int, segment: Segment, located: Segments | None
    ) -> asyncio.Task[LoadedExtent]:
        def on_done(load: asyncio.Task[LoadedExtent]) -> None:
            if load.cancelled() or load.exception():
                del cached.loads[section], cached.segments[section]
                if cached.save in self._located:  # its holders may have changed
                    self._located[cached.save][1].pop(segment, None)
            self._cache.settle(cached)

        async def load() -> LoadedExtent:
            return await self._load(cached, cached.extents[section], located or await self._locate(cached, segment))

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
                    leader = self._leader_for(cached.partition.restore)
                    self.note_located(cached.save, await leader.call(request, Placements))
                    break
                except UnavailableError:
                    if clock.now() > deadline:
                        raise
                    await asyncio.sleep(RETRY_SECONDS)
            if not (located := known()):
                raise NotFoundError("The leader knows of no such segment in that part of the save.")
            return located

    async def _load(self, cached: CachedPartition, runs: tuple[BlockRun, ...], segments: Segments) -> LoadedExtent:
        (placement, blocks), place = segments.find(runs), cached.place_of(runs[0][0])
        out, checksums = cached.data[place:][: placement.segment.plain_size(blocks)], None
        if cached.partition.is_column:  # It takes no turn at loading, for which the root may be waiting in its turn.
            request = GetBlocks(cached.save, segments.around(runs), cached.partition, runs, 0)
            checksums = await self.column.read_from_root(request, ArrivingBlocks(placement.segment, blocks, out), out)
        if not checksums:
            async with self._loading:
                checksums = await self.read_from_holders(cached.save, segments, runs, out)
                checksums = checksums or await self.read_from_storage(cached.save, placement, blocks, out)
        cached.checksums[place // BLOCK_BYTES :][: len(blocks)] = np.frombuffer(checksums, np.uint64)
        self._last_loaded = clock.now()
        return LoadedExtent(placement.segment, blocks, place, checksums)

    async def read_from_holders(
        self, save: SaveId, segments: Segments, runs: tuple[BlockRun, ...], out: memoryview
    ) -> bytes | None:
        """Fill `out` from this host's memory, or else from another's, and return the checksums."""
        placement, blocks = segments.find(runs)
        request = GetBlocks(save, segments.around(runs), Partition(runs, 1), runs, 1, if_in_memory=True)
        out, is_stored = out[: placement.segment.plain_size(blocks)], placement.stored_as(save) is not None
        with contextlib.suppress(DataLossError):
            if checksums := await self._read_own_warm_cache(request, out, must_verify=True):
                return checksums
        for address in sorted(placement.in_memory_at, key=lambda each: each in self._failed_keepers):
            if address == self.address or (is_stored and address in self._failed_keepers):
                continue
            arriving = ArrivingBlocks(placement.segment, blocks, out)
            try:
                async with asyncio.timeout(_STORAGE_SILENT_SECONDS / 2 if is_stored else None):
                    served = await self._client.call(address, request, Served, into=out, on_arrival=arriving.advance)
                verify([arriving], served.checksums)
            except (ShardlineError, TimeoutError):
                self._failed_keepers.add([address])
            else:
                self._traffic.bytes_in += len(out)
                return served.checksums
        return None

    async def read_from_storage(self, save: SaveId, placement: Placement, blocks: Blocks, out: memoryview) -> bytes:
        if (stored := placement.stored_as(save)) is None:
            raise UnavailableError(
                "No host that holds some part of the snapshot sends it intact, and it is not committed. This host must "
                "reach the agents of the job that has made it, on the ports of SHARDLINE_PEER_PORTS."
            )
        checksums = await self._reader.read(stored, placement, blocks, out)
        self._traffic.bytes_in += placement.segment.plain_size(blocks)
        return checksums.tobytes()


async def _require_still_intact(cached: CachedPartition, section: int, load: asyncio.Task[LoadedExtent]) -> None:
    """Strips get a new checksum, which would vouch for any damage that the blocks took before they were cut."""
    if not await load.result().is_still_intact(cached.data):
        if cached.loads.get(section) is load:
            del cached.loads[section], cached.segments[section]
        raise UnavailableError("the blocks have been damaged in this host's memory")


def _require_may_load(request: GetBlocks) -> None:
    if request.if_in_memory:
        raise NotFoundError("This host does not have that part in its memory.")


def _without_padding(segments: Segments, start: int, part: memoryview) -> Iterator[memoryview]:
    """A segment's last block may be short."""
    stop = start + -(-len(part) // BLOCK_BYTES) * BLOCK_BYTES
    return (data for *_, data in segments.cut([(start, stop)], part))


def verify(arrived: Sequence[ArrivingBlocks], checksums: bytes) -> None:
    if b"".join(each.checksums() for each in arrived) != checksums:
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
    require(is_one_section or request.strips is not None or size_of(wanted) <= EXTENT_BYTES, "too many blocks")
    require(0 <= request.portion <= 1 and len(segments.placements) == len(segments.first_sections), "a wrong count")
    for placement in segments.placements:
        require(all(0 <= index < placement.segment.width for index, _ in placement.holders), "no such fragment")
