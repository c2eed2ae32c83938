"""Where a host gets a checkpoint's bytes: the plan from the coordinator, and blocks from peers or storage."""

import asyncio
import contextlib
from collections import Counter, deque
from collections.abc import AsyncIterator, Callable
from itertools import pairwise

import numpy as np

from shardline.agent.context import AgentContext
from shardline.agent.restore.cache import KEEP_SECONDS
from shardline.agent.restore.peer_client import PeerClient
from shardline.agent.restore.peer_server import parts_of
from shardline.errors import ShardlineError, UnavailableError
from shardline.format.lookup import Lookup
from shardline.format.records import SaveId
from shardline.format.strips import Cutter
from shardline.format.tables import pack_table, unpack_layout, unpack_table
from shardline.limits import EXTENT_BYTES
from shardline.plan.boxes import run_starts
from shardline.plan.restore.fetches import (
    FEW_READERS,
    NO_PARTITION,
    BlockRun,
    Fetch,
    by_section,
    plan_fetches,
    sections_of,
    size_of,
)
from shardline.plan.restore.overlaps import Overlaps, PlannedFetch
from shardline.plan.restore.owners import DUE_MAX, Candidates, DemandedRuns, Partitions, no_partitions
from shardline.protocol import coordinator_api as api
from shardline.protocol.peer_api import GetBlocks, Partition, Segments
from shardline.rpc.manifests import get_listings, get_manifest_header, get_pages
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier, cancel_all, in_thread, maybe_in_thread

_HOLD_SECONDS = 0.5
_RELOCATE_SECONDS = 0.25


async def look_up(context: AgentContext, save: SaveId, layouts: list[bytes]) -> tuple[Lookup, Overlaps]:
    lookup = Lookup(await get_manifest_header(context.leader, save), [unpack_layout(layout) for layout in layouts])
    keys = await in_thread(lookup.keys, await get_pages(context.leader, save, lookup.tensor_pages()))
    return lookup, await in_thread(lookup.overlaps, await get_listings(context.leader, save, keys))


@contextlib.asynccontextmanager
async def asking_others_to_wait(context: AgentContext, restore: api.RestoreId) -> AsyncIterator[None]:
    """Keep asking the leader to wait for this host's demand before it assigns owners.

    When rows become columns, one host may have a hundred times as much to look up as another.
    """

    async def keep_asking() -> None:
        while True:
            await asyncio.sleep(_hold_seconds(restore) * 2)
            with contextlib.suppress(ShardlineError):
                await context.leader.call(api.Demand(restore, [], 0, "", None, 0), api.Owners)

    asking = asyncio.create_task(keep_asking())
    try:
        yield
    finally:
        await cancel_all([asking])


def _hold_seconds(restore: api.RestoreId) -> float:
    """Hosts of a large job ask less often, so that the leader's load does not grow with the job."""
    return _HOLD_SECONDS * max(1, restore.world_size / 768)


class BlockFetcher:
    """One restore's supply of blocks on this host. `fetch` has the order in which their sources are tried."""

    def __init__(self, context: AgentContext, save: SaveId, demands: DemandedRuns, timeout: float) -> None:
        self._context = context
        self._save = save
        self._demands = demands
        self._peers = PeerClient(context, timeout)
        # An owner must give up on a slow reader well before the other readers give up on the owner.
        self._patience = min(KEEP_SECONDS, timeout / 8)
        self.nonce, self._began = clock.new_id(), clock.now()
        self._owners = api.Owners(is_ready=False)
        self._partitions: dict[int, Partition] = {}
        self._owners_of: dict[int, list[str]] = {}
        self._wanted_of: Counter[int] = Counter()
        self._left_of: Counter[int] = Counter()
        self._unfinished: deque[int] = deque()
        """The partitions that this host wants, in order of `due_until`. The first still has bytes to be fetched."""
        self._has_advanced = Notifier()
        self._sections: list[tuple[int, int]] = []
        self._segments = Segments([], [])
        self._has_warm_caches = False
        self._located_at, self._locating = 0.0, asyncio.Lock()
        self._locate_error: UnavailableError | None = None
        """Why the last try to renew the placements failed, if it did."""

    async def plan(self, restore: api.RestoreId, ranks: list[int], on_waiting: Callable[[], None]) -> list[Fetch]:
        hold = _hold_seconds(restore)
        demand = api.Demand(restore, ranks, self.nonce, self._context.peer_address, pack_table(self._demands), hold)
        while not self._owners.is_ready:
            self._owners = await self._context.leader.call(demand, api.Owners, held_seconds=hold)
            on_waiting()
        partitions = unpack_table(Partitions, self._owners.partitions) if self._owners.partitions else no_partitions()
        self._learn(restore, partitions)
        fetches = plan_fetches(self._demands, partitions, np.random.default_rng(clock.new_id()), restore.world_size)
        self._wanted_of.clear()
        for fetch in fetches:
            self._wanted_of[fetch.partition] += size_of(fetch.runs)
        self._left_of = self._wanted_of.copy()
        self._unfinished = deque(
            sorted(self._left_of.keys() - {NO_PARTITION}, key=lambda row: self._partitions[row].due_until)
        )
        needed = [fetch.runs for fetch in fetches] + [partition.runs for partition in self._own_partitions()]
        self._sections = sections_of(run for runs in needed for run in runs)
        await self._locate()
        return fetches

    @contextlib.asynccontextmanager
    async def sharing(self, restore: api.RestoreId, ranks: Callable[[], list[int]]) -> AsyncIterator[None]:
        """During the `with` block, read this host's partitions ahead, and report its progress to the leader."""
        jobs = [self._read_ahead(), self._report_progress(restore, ranks)] if self._partitions else []
        tasks = [asyncio.create_task(job) for job in jobs]
        try:
            yield
        finally:
            await cancel_all(tasks)
            await self._peers.close()
            if self._partitions:
                self._context.send_to_leader(api.Progress(restore, ranks(), DUE_MAX), api.Watermark)

    def finish(self, fetch: Fetch) -> None:
        """Call this when the fetch has been fetched, or is not needed."""
        self._left_of[fetch.partition] -= size_of(fetch.runs)
        while self._unfinished and self._left_of[self._unfinished[0]] <= 0:
            self._unfinished.popleft()
            self._has_advanced.fire()

    def is_from_peer(self, fetch: Fetch) -> bool:
        return fetch.partition != NO_PARTITION or self._warm_address_of(fetch) not in ("", self._context.peer_address)

    async def fetch(self, planned: PlannedFetch, out: memoryview) -> int:
        """Put the fetch's blocks or strips in `out`, checked. Return how many bytes they are.

        They come from the first of the sources below that has them. All readers try the same hosts in the same order,
        so a lost owner costs one more read from storage, and not one for each reader.
        """
        fetch, size = planned.fetch, planned.size
        if planned.strips is None:
            placement, blocks = self._segments.find(fetch.runs)
            size = placement.segment.plain_size(blocks)
        # 1. The warm cache, on this host or on another.
        hosts = [warm_address] if (warm_address := self._warm_address_of(fetch)) else []
        # 2. The partition's owner, which loads it once for all its readers, and after that the fallbacks.
        hosts += self._owners_of.get(fetch.partition, [])
        if hosts:
            request = self._request_for(fetch)
            for host in hosts:
                if host == self._context.peer_address:
                    if await self._read_here(request, planned, out):
                        return size
                    break  # this host's server has tried storage, perhaps with placements that are out of date
                if await self._peers.fetch(host, request, planned, out):
                    return size
        # 3. Storage.
        await self._fetch_from_storage(planned, out)
        return size

    def _request_for(self, fetch: Fetch) -> GetBlocks:
        partition, portion = Partition(fetch.runs, 1), 1.0
        if fetch.partition != NO_PARTITION:
            partition, portion = (
                self._awaited(self._partitions[fetch.partition]),
                size_of(fetch.runs) / self._wanted_of[fetch.partition],
            )
            if self._owners.is_resumed:  # counted twice, this host would make the owner drop the partition too soon
                portion = 0
        return GetBlocks(self._save, self._segments.around(fetch.runs), partition, fetch.runs, portion)

    async def _read_here(self, request: GetBlocks, planned: PlannedFetch, out: memoryview) -> bool:
        """Read through this host's own `PeerServer`, as another host would. Return False if it fails."""
        try:
            cutter = None if planned.strips is None else Cutter(request.wanted, planned.strips)
            await self._context.peer_server.read(request, cutter, out)
        except ShardlineError:
            return False
        self._peers.note_delivery()
        return True

    async def _fetch_from_storage(self, planned: PlannedFetch, out: memoryview) -> None:
        if planned.strips is None:
            await self._read_from_storage(planned.fetch.runs, out)
            return
        cutter, buffer = Cutter(planned.fetch.runs, planned.strips), np.empty(EXTENT_BYTES, np.uint8).data
        for runs in by_section(planned.fetch.runs):
            await self._read_from_storage(runs, buffer)
            await maybe_in_thread(size_of(runs) // 8, cutter.cut, parts_of(runs, buffer), out)

    async def _read_ahead(self) -> None:
        if not self._owners.is_resumed:  # otherwise many of the partitions have been served already
            partitions = sorted(
                (partition for partition in self._own_partitions() if not self._is_warm(partition)),
                key=lambda partition: partition.due,
            )
            await self._context.peer_server.read_ahead(
                self._save, map(self._awaited, partitions), lambda: self._segments, self._began
            )

    async def _report_progress(self, restore: api.RestoreId, ranks: Callable[[], list[int]]) -> None:
        def position() -> int:
            return max(self._partitions[self._unfinished[0]].due_until - 1, 0) if self._unfinished else DUE_MAX

        progress, hold = api.Progress(restore, [], position()), _hold_seconds(restore)
        while True:
            await asyncio.sleep(hold / 8)
            await self._has_advanced.until(lambda: position() != progress.position, 2 * hold)
            progress.ranks, progress.position = ranks(), position()
            with contextlib.suppress(ShardlineError):
                self._context.peer_server.release(restore, await self._context.leader.call(progress, api.Watermark))

    def _learn(self, restore: api.RestoreId, partitions: Partitions) -> None:
        runs = list(zip(partitions.start.tolist(), partitions.stop.tolist(), strict=True))
        candidates = unpack_table(Candidates, self._owners.candidates).hosts.tolist() if runs else []
        readers, due, until = partitions.readers.tolist(), partitions.due_from.tolist(), partitions.due_until.tolist()
        for first, stop in pairwise([*np.flatnonzero(run_starts(partitions.number)).tolist(), len(partitions)]):
            self._partitions[first] = Partition(
                tuple(runs[first:stop]), readers[first], due[first], 0, until[first], restore
            )
            self._owners_of[first] = [self._owners.addresses[host] for host in candidates[first]]

    def _own_partitions(self) -> list[Partition]:
        return [
            partition
            for row, partition in self._partitions.items()
            if self._owners_of[row][0] == self._context.peer_address
        ]

    def _warm_address_of(self, fetch: Fetch) -> str:
        """Return the warm cache to ask, or "". Blocks that many want go through the owner, to spare the caches."""
        is_for_many = fetch.partition != NO_PARTITION and self._partitions[fetch.partition].readers > FEW_READERS
        if is_for_many or not self._context.peer_address:
            return ""
        return self._segments.placement_at(fetch.runs[0][0]).warm_address

    def _is_warm(self, partition: Partition) -> bool:
        """Whether the partition's readers may go to a warm cache, and never come to its owner."""
        return partition.readers <= FEW_READERS and self._has_warm_caches

    def _awaited(self, partition: Partition) -> Partition:
        return Partition(
            partition.runs,
            partition.readers,
            partition.due,
            0 if self._is_warm(partition) else self._patience,
            partition.due_until,
            partition.restore,
        )

    async def _read_from_storage(self, runs: tuple[BlockRun, ...], out: memoryview) -> None:
        placement, blocks = self._segments.find(runs)
        try:
            await self._context.reader.read(self._save, placement, blocks, out)
            self._context.traffic.bytes_in += placement.segment.plain_size(blocks)
        except ShardlineError:
            async with self._locating:  # a fetch that went on meanwhile would use up its tries on the old placements
                if clock.now() - self._located_at > _RELOCATE_SECONDS:
                    await self._locate()
            if self._locate_error:  # placements that the leader has not confirmed cannot show that data is lost
                raise UnavailableError(str(self._locate_error)) from None
            raise

    async def _locate(self) -> None:
        try:
            located = await self._context.leader.call(api.Locate(self._save, self._sections), api.Placements)
        except UnavailableError as error:
            self._locate_error = error
            raise
        finally:
            self._located_at = clock.now()
        self._locate_error = None
        self._context.peer_server.note_located(self._save, located)
        self._segments = Segments(located.placements, located.first_sections)
        self._has_warm_caches = any(placement.warm_address for placement in located.placements)
