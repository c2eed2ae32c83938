"""Where a host gets a checkpoint's bytes: the plan from the coordinator, and blocks from peers or storage."""

import asyncio
import contextlib
from bisect import bisect_right
from collections.abc import AsyncIterator, Callable

import numpy as np

from shardline import runtime
from shardline.agent.peers import Peers
from shardline.agent.services import Services
from shardline.errors import ShardlineError
from shardline.format.lookup import Lookup
from shardline.format.records import SaveId
from shardline.format.strips import Strips
from shardline.format.tables import pack_table, unpack_layout, unpack_table
from shardline.limits import BLOCK_BYTES, SECTION_BLOCKS, SECTION_BYTES
from shardline.plan.overlaps import Overlaps
from shardline.plan.restore import Pieces
from shardline.plan.sharing import NO_LOT, Lots, Trip, Wants, no_lots, plan_trips
from shardline.wire import coordinator_api as api
from shardline.wire.manifests import get_listings, get_outline, get_pages
from shardline.wire.peer_api import GetBlocks
from shardline.wire.tasks import cancel_all, in_thread

_HOLD_SECONDS = 0.5
_KEEPER_READERS_MAX = 3
_RELOCATE_SECONDS = 0.25


async def look_up(services: Services, save: SaveId, layouts: list[bytes]) -> tuple[Lookup, Overlaps]:
    lookup = Lookup(await get_outline(services.leader, save), [unpack_layout(layout) for layout in layouts])
    keys = await in_thread(lookup.keys, await get_pages(services.leader, save, lookup.tensor_pages()))
    return lookup, await in_thread(lookup.overlaps, await get_listings(services.leader, save, keys))


@contextlib.asynccontextmanager
async def asking_others_to_wait(services: Services, restore: api.RestoreId) -> AsyncIterator[None]:
    """When rows become columns, one host may have a hundred times as much to look up as another."""

    async def keep_asking() -> None:
        while True:
            await asyncio.sleep(_hold_seconds(restore) * 2)
            with contextlib.suppress(ShardlineError):
                await services.leader.call(api.Want(restore, [], 0, "", None, 0), api.Homes)

    asking = asyncio.create_task(keep_asking())
    try:
        yield
    finally:
        await cancel_all([asking])


def _hold_seconds(restore: api.RestoreId) -> float:
    """A large job asks no more often in all than a small one."""
    return _HOLD_SECONDS * max(1, restore.world_size / 768)


class Source:
    def __init__(self, services: Services, save: SaveId, wants: Wants, timeout: float) -> None:
        self._services = services
        self._save = save
        self._wants = wants
        self._peers = Peers(services, timeout)
        self._nonce = runtime.new_id()
        self._homes = api.Homes(is_ready=False)
        self._lots = no_lots()
        self._sections: list[int] = []
        self._located = api.Placements([])
        self._located_at = 0.0

    async def plan(self, restore: api.RestoreId, ranks: list[int], on_waiting: Callable[[], None]) -> list[Trip]:
        hold = _hold_seconds(restore)
        want = api.Want(restore, ranks, self._nonce, self._services.peer_address, pack_table(self._wants), hold)
        while not self._homes.is_ready:
            self._homes = await self._services.leader.call(want, api.Homes, held_seconds=hold)
            on_waiting()
        if self._homes.lots:
            self._lots = unpack_table(Lots, self._homes.lots)
        trips = plan_trips(self._wants, self._lots, np.random.default_rng(runtime.new_id()))
        self._sections = sorted({trip.section for trip in trips})
        await self._locate()
        return trips

    def size_of(self, trip: Trip) -> int:
        placement, first_block = self._find(trip)
        return placement.segment.plain_size((first_block + trip.wanted).tolist())

    async def fetch(self, trip: Trip, pieces: Pieces, out: memoryview) -> None:
        """Put the trip's blocks in `out`, checked: at least the bytes of them that the pieces cover."""
        placement, first_block = self._find(trip)
        blocks = tuple((first_block + trip.wanted).tolist())
        homes, readers = list[str](), 1
        if trip.lot != NO_LOT:
            homes = [self._homes.addresses[host] for host in self._homes.candidates[trip.lot]]
            readers = int(self._lots.readers[trip.lot])
        # What many want goes from its keeper to its home, and on from there, or a few keepers could hold up all.
        if placement.keeper and (readers <= _KEEPER_READERS_MAX or placement.keeper == self._services.peer_address):
            homes.insert(0, placement.keeper)
        if homes and self._services.peer_address:
            extent = tuple((first_block + trip.extent).tolist())
            request = GetBlocks(self._save, placement, extent, readers, self._homes.share_bytes, blocks)
            segment_address = trip.section * SECTION_BYTES - first_block * BLOCK_BYTES
            strips = Strips(pieces.address - segment_address, pieces.itemsize, pieces.counts, pieces.strides)
            if await self._peers.fetch(homes, request, strips, out):
                return
        try:
            await self._services.reader.read(self._save, placement, blocks, out)
            self._services.traffic.bytes_in += placement.segment.plain_size(blocks)
        except ShardlineError:
            if runtime.now() - self._located_at > _RELOCATE_SECONDS:
                await self._locate()
            raise

    def _find(self, trip: Trip) -> tuple[api.Placement, int]:
        """Return the segment that has the trip's section, and the number in it of that section's first block."""
        number = bisect_right(self._located.first_sections, trip.section) - 1
        return self._located.placements[number], (trip.section - self._located.first_sections[number]) * SECTION_BLOCKS

    async def _locate(self) -> None:
        self._located_at = runtime.now()
        self._located = await self._services.leader.call(api.Locate(self._save, self._sections), api.Placements)
