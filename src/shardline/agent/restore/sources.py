"""Where a host gets a checkpoint's bytes: the plan from the coordinator, and blocks from peers or storage."""

import asyncio
import contextlib
from collections import Counter, defaultdict, deque
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from random import Random

import numpy as np
from msgspec.structs import replace

from shardline.agent.context import AgentContext
from shardline.agent.restore.cache import KEEP_SECONDS
from shardline.agent.restore.peer_client import PeerClient
from shardline.agent.restore.peer_server import parts_of
from shardline.errors import ShardlineError, UnavailableError
from shardline.format.lookup import Lookup
from shardline.format.records import SaveId
from shardline.format.segments import Segment
from shardline.format.strips import Cutter
from shardline.format.tables import pack_table, unpack_layout, unpack_table
from shardline.limits import BLOCK_BYTES, EXTENT_BYTES, WORLD_SIZE_MAX
from shardline.native import direct_io
from shardline.objects import layout
from shardline.objects.address import is_folder
from shardline.plan.restore.fetches import (
    FEW_READERS,
    NO_PARTITION,
    BlockRun,
    Fetch,
    RunSet,
    Seat,
    by_section,
    plan_fetches,
    sections_of,
    size_of,
)
from shardline.plan.restore.holders import balanced, handed_to, thinly_read
from shardline.plan.restore.overlaps import Overlaps, PlannedFetch
from shardline.plan.restore.owners import (
    DUE_MAX,
    Partitions,
    candidates_of,
    first_rows,
    no_partitions,
    partitions_for,
    with_relays,
)
from shardline.plan.restore.pairs import in_pairs
from shardline.protocol import coordinator_api as api
from shardline.protocol import restore_api
from shardline.protocol.agent_api import Loan
from shardline.protocol.peer_api import GetBlocks, Partition, Segments
from shardline.rpc.host_channel import SharedMemory
from shardline.rpc.manifests import get_listings, get_manifest_header, get_pages, get_segments
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier, cancel_all, in_thread, maybe_in_thread
from shardline.runtime.threads import ThreadPool

_HOLD_SECONDS = 0.5
_COMBINED_FETCHES_MAX = 8
_RELOCATE_SECONDS = 0.25
LOCATED_SECTIONS_MAX = 256
"""A host that wants more asks only where those are that it will not get from an owner."""
_openers = ThreadPool(8)
"""A mount that hangs must not take the threads that snapshots need."""

Offer = Callable[[Loan, SharedMemory], Awaitable[bool]]
"""Has the workers copy the blocks out of the file, and says whether all have."""


async def look_up(context: AgentContext, save: SaveId, layouts: list[bytes]) -> tuple[Lookup, Overlaps]:
    root = await get_manifest_header(context.leader, save)
    lookup = Lookup(root, [unpack_layout(each) for each in layouts])
    keys = await in_thread(lookup.keys, await get_pages(context.leader, save, lookup.tensor_pages()))
    return lookup, await in_thread(lookup.overlaps, await get_listings(context.leader, save, root, keys))


@contextlib.asynccontextmanager
async def asking_others_to_wait(context: AgentContext, restore: api.RestoreId) -> AsyncIterator[None]:
    """Keep asking the leader to wait for this host's demand before it assigns owners.

    When rows become columns, one host may have a hundred times as much to look up as another.
    """

    async def keep_asking() -> None:
        while True:
            await asyncio.sleep(_hold_seconds(restore) * 2)
            with contextlib.suppress(ShardlineError):
                await context.leader.call(restore_api.Demand(restore, [], 0, "", None, 0), restore_api.Owners)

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

    def __init__(self, context: AgentContext, save: SaveId, overlaps: Overlaps, timeout: float) -> None:
        self._context = context
        self._save = save
        self._demands, self._parts = overlaps.demands, overlaps.parts
        self._peers = PeerClient(context, timeout)
        # An owner must give up on a slow reader well before the other readers give up on the owner.
        self._patience = min(KEEP_SECONDS, timeout / 8)
        self.nonce, self._began = clock.new_id(), clock.now()
        self.has_pairs = False
        """Whether the planned fetches have up to twice their usual size."""
        self._seat = Seat()
        self._owners = restore_api.Owners(is_ready=False)
        self._partitions: dict[int, Partition] = {}
        self._owners_of: dict[int, list[str]] = {}
        self._wanted_of: Counter[int] = Counter()
        self._left_of: Counter[int] = Counter()
        self._unfinished: deque[int] = deque()
        """The partitions that this host wants, in order of `due_until`. The first still has bytes to be fetched."""
        self._has_advanced = Notifier()
        self._sections: list[tuple[int, int]] = []
        """Those that the leader is asked to locate. The others are known only as `_unlocated` segments."""
        self._all_sections = self._sections
        self._unlocated: dict[int, Segment] = {}
        self._segments = Segments([], [])
        self._has_warm_caches = False
        self._located_at, self._locating = 0.0, asyncio.Lock()
        self._locate_error: UnavailableError | None = None
        """Why the last try to renew the placements failed, if it did."""

    async def plan(
        self,
        restore: api.RestoreId,
        ranks: list[int],
        on_waiting: Callable[[], None],
        is_shared: bool = True,
        combiner: str = "",
    ) -> list[Fetch]:
        self._context.peer_server.begin_restore(restore, self._context.leader, self._save)
        hold = _hold_seconds(restore)
        own, *common = map(pack_table, self._parts)
        demand = restore_api.Demand(restore, ranks, self.nonce, self._context.peer_address, own, hold, common)
        while is_shared and not self._owners.is_ready:
            owners = await self._context.leader.call(demand, restore_api.Owners, held_seconds=hold)
            if owners.batch:
                whole = await self._context.leader.call(
                    restore_api.GetOwners(restore, owners.batch), restore_api.Owners
                )
                owners = replace(whole, is_resumed=owners.is_resumed)
            self._owners = owners
            on_waiting()
        partitions = await self._learn(restore)
        rng = Random(clock.new_id())
        fetches = plan_fetches(self._demands, partitions, rng, restore.world_size, self._seat)
        if combiner and len(fetches) <= _COMBINED_FETCHES_MAX:
            fetches = [self._through(combiner, row, fetch) for row, fetch in enumerate(fetches)]
        self._wanted_of.clear()
        for fetch in fetches:
            self._wanted_of[fetch.partition] += size_of(fetch.runs)
        self._left_of = self._wanted_of.copy()
        self._unfinished = deque(
            sorted(self._left_of.keys() - {NO_PARTITION}, key=lambda row: self._partitions[row].due_until)
        )
        owned = [run for partition in self._own_partitions() for run in partition.runs]
        direct = [run for fetch in fetches if not self._is_for_many(fetch) for run in fetch.runs]
        self._sections = self._all_sections = sections_of([*owned, *(run for fetch in fetches for run in fetch.runs)])
        is_wide = sum(stop - first for first, stop in self._sections) > LOCATED_SECTIONS_MAX
        if (is_wide or not (owned or direct)) and any(map(self._is_for_many, fetches)):
            self._sections = sections_of(owned + direct)
            self._unlocated = await get_segments(self._context.leader, self._save, self._all_sections)
        await self._locate()
        paired = in_pairs(fetches, self._is_only_on_nodes)
        self.has_pairs = paired is not None
        return paired or fetches

    @contextlib.asynccontextmanager
    async def sharing(self, restore: api.RestoreId, ranks: Callable[[], list[int]]) -> AsyncIterator[None]:
        """During the `with` block, read this host's partitions ahead, and report its progress to the leader."""
        jobs = [self._read_ahead(), self._report_progress(restore, ranks)] if self._owners.partitions else []
        tasks = [asyncio.create_task(job) for job in jobs]
        try:
            yield
        finally:
            await cancel_all(tasks)
            await self._peers.close()
            if self._owners.partitions:
                progress = restore_api.Progress(restore, dict.fromkeys(ranks(), DUE_MAX))
                self._context.send_to_leader(progress, restore_api.Watermark)

    def finish(self, fetch: Fetch) -> None:
        """Call this when the fetch has been fetched, or is not needed."""
        self._left_of[fetch.partition] -= size_of(fetch.runs)
        while self._unfinished and self._left_of[self._unfinished[0]] <= 0:
            self._unfinished.popleft()
            self._has_advanced.fire()

    def is_from_peer(self, fetch: Fetch) -> bool:
        return fetch.partition != NO_PARTITION or (bool(self._holders_of(fetch)) and not self._is_here(fetch))

    async def lend_arena(self, planned: PlannedFetch, offer: Offer) -> int:
        """Offer the fetch's blocks if they lie in one arena of this host. Return their size if that is accepted."""
        if planned.strips is not None or not self._is_here(fetch := planned.fetch):
            return 0
        loan = self._loan_of(fetch)
        found = self._context.warm_cache.locate(self._save.run, loan.segment, loan.blocks)
        if not found or len(arenas := {arena for arena, _, _ in found.places}) > 1:
            return 0
        loan.places, loan.checksums = [place[1:] for place in found.places], found.checksums
        if not await offer(loan, arenas.pop().for_reading()):
            return 0
        self._peers.note_delivery()
        self._context.peer_server.count_warm(self._save.run, size := loan.segment.plain_size(loan.blocks))
        return size

    def is_only_in_folder(self, planned: PlannedFetch) -> bool:
        """Whether `fetch` would go straight to a folder, since no other host wants the blocks and none holds them."""
        objects, fetch = self._context.objects, planned.fetch
        if not (objects and is_folder(objects.address)) or planned.strips is not None:
            return False
        return not (self.is_from_peer(fetch) or self._is_here(fetch))

    async def lend_segment(self, planned: PlannedFetch, offer: Offer) -> int:
        """The same for blocks that are only in a folder. If anything is amiss with them, `fetch` finds out what."""
        loan, objects = self._loan_of(planned.fetch), self._context.objects
        stored = self._segments.placement_at(loan.address).stored_as(self._save)
        if not (objects and stored and loan.segment.k == 1):
            return 0
        path = Path(objects.address, layout.segment(stored.run, stored.serial, loan.segment.id))
        opening = _openers.submit(lambda: SharedMemory(direct_io.open_for_reading(path)))
        if not await offer(loan, await asyncio.wrap_future(opening)):
            return 0
        self._context.traffic.bytes_in += (size := loan.segment.plain_size(loan.blocks))
        return size

    def _loan_of(self, fetch: Fetch) -> Loan:
        placement, blocks = self._segments.find(fetch.runs)
        return Loan(placement.segment, fetch.runs[0][0] - blocks[0] * BLOCK_BYTES, blocks)

    async def fetch(self, planned: PlannedFetch, out: memoryview) -> int:
        """Put the fetch's blocks or strips in `out`, checked. Return how many bytes they are.

        They come from the first of the sources below that has them. All readers try the same hosts in the same order,
        so a lost owner costs one more read from storage, and not one for each reader.
        """
        fetch, size = planned.fetch, planned.size
        if planned.strips is None:
            size = sum(len(data) for *_, data in self._segments.cut(fetch.runs, out))
        # 1. The hosts that have the sealed part in their memory, this one first.
        if (is_here := self._is_here(fetch)) or self._holders_of(fetch):
            request = replace(self._request_for(fetch), if_in_memory=True)
            if is_here and await self._read_here(request, planned, out):
                return size
            if await self._peers.fetch_from_any(self._holders_of(fetch), request, planned, out):
                return size
        # 2. The partition's owner, which loads it once for all its readers, and after that the fallbacks.
        # A snapshot's holders may have taken the owner's place.
        if hosts := self._owners_of.get(fetch.partition):
            request = self._request_for(fetch)
            for host in hosts:
                if host == self._context.peer_address:
                    await self._locate_the_rest(fetch)
                    if await self._read_here(self._request_for(fetch), planned, out):
                        return size
                    break  # this host's server has tried storage, perhaps with placements that are out of date
                if self._save.is_held and host not in self._owners.addresses:
                    # A holder outside this restore would need the leader to load a partition, and may not reach it.
                    direct = replace(request, partition=Partition(fetch.runs, 1), if_in_memory=True)
                    if await self._peers.fetch(host, direct, planned, out):
                        return size
                if await self._peers.fetch(host, request, planned, out):
                    return size
        # 3. Storage.
        await self._locate_the_rest(fetch)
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
            for runs in by_section(planned.fetch.runs):
                await self._read_from_storage(runs, out)
                out = out[size_of(runs) :]
            return
        cutter, buffer = Cutter(planned.fetch.runs, planned.strips), np.empty(EXTENT_BYTES, np.uint8).data
        for runs in by_section(planned.fetch.runs):
            await self._read_from_storage(runs, buffer)
            await maybe_in_thread(size_of(runs) // 8, cutter.cut, parts_of(runs, buffer), out)

    async def _read_ahead(self) -> None:
        if not self._owners.is_resumed:  # otherwise many of the partitions have been served already
            partitions = sorted(
                (each for each in self._own_partitions() if not (self._is_warm(each) or each.is_column)),
                key=lambda partition: partition.due,
            )
            await self._context.peer_server.read_ahead(
                self._save, map(self._awaited, partitions), lambda: self._segments, self._began
            )

    async def _report_progress(self, restore: api.RestoreId, ranks: Callable[[], list[int]]) -> None:
        def position() -> int:
            return max(self._partitions[self._unfinished[0]].due_until - 1, 0) if self._unfinished else DUE_MAX

        told, hold = position() if self._unfinished else 0, _hold_seconds(restore)
        while True:
            await asyncio.sleep(hold / 8)
            await self._has_advanced.until(lambda: position() != told, 2 * hold)
            progress = restore_api.Progress(restore, dict.fromkeys(ranks(), told := position()))
            with contextlib.suppress(ShardlineError):
                self._context.peer_server.release(
                    restore, await self._context.leader.call(progress, restore_api.Watermark)
                )

    async def _learn(self, restore: api.RestoreId) -> Partitions:
        """Return the partitions that this host reads from or owns."""
        if not self._owners.partitions:
            return no_partitions()
        addresses, own = self._owners.addresses, self._context.peer_address
        partitions = unpack_table(Partitions, self._owners.partitions)
        self._seat = Seat(addresses.index(own) if own in addresses else -1, len(addresses))
        partitions, teams = with_relays(partitions, seat := self._seat.host, len(addresses))
        partitions = partitions_for(partitions, self._demands, seat)
        candidates = candidates_of(partitions, len(addresses)).tolist()
        if holders := await self._holders_to_ask(partitions[partitions.number >= 0]):
            partitions = handed_to(holders, partitions, addresses)
        runs = defaultdict[int, list[BlockRun]](list)
        for first, start, stop in np.column_stack([first_rows(partitions), partitions.start, partitions.stop]).tolist():
            runs[first].append((start, stop))
        numbers, readers = partitions.number.tolist(), partitions.readers.tolist()
        due, until = partitions.due_from.tolist(), partitions.due_until.tolist()
        for first, its in runs.items():
            number, joined = numbers[first], tuple(RunSet(its).runs)
            self._partitions[first] = Partition(
                joined, readers[first], due[first], 0, until[first], restore, number < 0
            )
            seats = teams.relays(seat, ~number) if teams and number < 0 else candidates[first]
            self._owners_of[first] = list(dict.fromkeys(holders.get(number, []) + [addresses[each] for each in seats]))
        if teams:
            self._context.peer_server.column.learn(restore, teams, seat, addresses)
        return partitions

    async def _holders_to_ask(self, partitions: Partitions) -> dict[int, list[str]]:
        """By a partition's number, the hosts that go before its owner."""
        if not self._save.is_held or not (middles := thinly_read(partitions, self._demands)):
            return {}
        sections = sections_of((address, address + 1) for address in middles.values())
        located = await self._context.leader.call(restore_api.Locate(self._save, sections), restore_api.Placements)
        segments = Segments(located.placements, located.first_sections)
        holders = {number: segments.placement_at(address).in_memory_at for number, address in middles.items()}
        return balanced({number: hosts for number, hosts in holders.items() if hosts}, partitions)

    def _through(self, combiner: str, row: int, fetch: Fetch) -> Fetch:
        """The combiner is its owner. Otherwise every host of the job would ask the same few nodes, or one holder."""
        self._partitions[row], self._owners_of[row] = Partition(fetch.runs, WORLD_SIZE_MAX), [combiner]
        self._owners.addresses = [combiner]
        return fetch._replace(partition=row)

    def _own_partitions(self) -> list[Partition]:
        return [
            partition
            for row, partition in self._partitions.items()
            if self._owners_of[row][0] == self._context.peer_address
        ]

    def _is_for_many(self, fetch: Fetch) -> bool:
        """Such blocks go through their owner, since a few holders would otherwise have to serve the whole job."""
        return fetch.partition != NO_PARTITION and self._partitions[fetch.partition].readers > FEW_READERS

    def _is_here(self, fetch: Fetch) -> bool:
        segment = self._segments.placement_at(fetch.runs[0][0]).segment
        return not self._is_for_many(fetch) and self._context.warm_cache.find(self._save.run, segment) is not None

    def _is_only_on_nodes(self, fetch: Fetch) -> bool:
        placement = self._segments.placement_at(fetch.runs[0][0])
        return placement.segment.k > 1 and not placement.in_memory_at

    def _holders_of(self, fetch: Fetch) -> list[str]:
        """Return the other hosts whose memory to ask."""
        if self._is_for_many(fetch) or not (own := self._context.peer_address):
            return []
        return [each for each in self._segments.placement_at(fetch.runs[0][0]).in_memory_at if each != own]

    def _is_warm(self, partition: Partition) -> bool:
        """Whether the partition's readers may go to a warm cache, and never come to its owner."""
        return partition.readers <= FEW_READERS and self._has_warm_caches

    def _awaited(self, partition: Partition) -> Partition:
        is_counted = partition.restore and not (partition.is_column or self._is_warm(partition))
        return replace(partition, patience=self._patience if is_counted else 0)

    async def _read_from_storage(self, runs: tuple[BlockRun, ...], out: memoryview) -> None:
        """For a snapshot that is not stored, its holders are the last resort too, however many hosts want the runs."""
        (placement, blocks), server = self._segments.find(runs), self._context.peer_server
        try:
            if placement.stored_as(self._save) or not await server.read_from_holders(
                self._save, self._segments, runs, out
            ):
                await server.read_from_storage(self._save, placement, blocks, out)
        except ShardlineError:
            async with self._locating:  # a fetch that went on meanwhile would use up its tries on the old placements
                if clock.now() - self._located_at > _RELOCATE_SECONDS:
                    await self._locate()
            if self._locate_error:  # placements that the leader has not confirmed cannot show that data is lost
                raise UnavailableError(str(self._locate_error)) from None
            raise

    async def _locate_the_rest(self, fetch: Fetch) -> None:
        """Call this before reading what its owner would have."""
        if self._unlocated and not RunSet(self._sections).covers(sections_of(fetch.runs)):
            async with self._locating:
                if self._unlocated:
                    await self._locate(everything=True)

    async def _locate(self, everything: bool = False) -> None:
        sections = self._all_sections if everything else self._sections
        located = restore_api.Placements([])
        try:
            if sections:
                located = await self._context.leader.call(restore_api.Locate(self._save, sections), type(located))
        except UnavailableError as error:
            self._locate_error = error
            raise
        finally:
            self._located_at = clock.now()
        self._locate_error = None
        self._context.peer_server.note_located(self._save, located)
        self._sections, self._unlocated = sections, {} if everything else self._unlocated
        known = {first: restore_api.Placement(each, [], is_complete=False) for first, each in self._unlocated.items()}
        known.update(zip(located.first_sections, located.placements, strict=True))
        self._segments = Segments([known[first] for first in sorted(known)], sorted(known))
        self._has_warm_caches = any(placement.in_memory_at for placement in located.placements)
