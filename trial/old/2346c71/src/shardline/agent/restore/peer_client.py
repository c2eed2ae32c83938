"""Fetches blocks from other hosts' agents, and checks all that they send. A bad peer can only cost time."""

import asyncio
import contextlib
import logging
import statistics
from collections import deque

from shardline.agent.context import AgentContext
from shardline.agent.restore.peer_server import checksum_of, verify
from shardline.errors import DataLossError, ShardlineError, UnavailableError
from shardline.format.records import SaveId
from shardline.format.tables import pack_table
from shardline.limits import CONTROL_SECONDS, SILENT_PEER_SECONDS_MIN, TRANSFER_SECONDS
from shardline.plan.restore.overlaps import PlannedFetch
from shardline.protocol.peer_api import GetBlocks, IsWarm, Served, Warm
from shardline.runtime import clock
from shardline.runtime.tasks import TaskScope, cancel_all, maybe_in_thread

log = logging.getLogger(__name__)

_LOOK_SECONDS = SILENT_PEER_SECONDS_MIN / 4
_TIMES_TYPICAL = 6


class _SilentPeerError(UnavailableError):
    pass


class PeerClient:
    """One restore's dealings with the other hosts. A peer that has failed is not asked again.

    A peer that was only silent is asked again once it answers a probe. It may have been this host that was cut off, and
    fallbacks would otherwise read all further partitions of those owners again, for this host alone.
    """

    def __init__(self, context: AgentContext, timeout: float) -> None:
        self._context = context
        # Even if an owner keeps saying to wait, leave time to try its fallbacks and the nodes.
        self._stalled_seconds_max = timeout / 4
        self._last_fetched = clock.now()
        self._shunned: set[str] = set()
        self._probed: set[str] = set()
        """Peers that were silent and have delivered nothing since. They are not probed a second time."""
        self._probes = TaskScope()
        self._durations: deque[float] = deque([0.0], maxlen=16)

    async def fetch(self, owner: str, request: GetBlocks, planned: PlannedFetch, out: memoryview) -> bool:
        """Fill `out` from that host, checked. Return False if it fails now, or has failed before."""
        if owner in self._shunned:
            return False
        try:
            await self._fetch_checked(owner, request, planned, out)
        except ShardlineError as error:
            if owner not in self._shunned:
                log.warning("Going around the peer at %s: %s", owner, error)
                if isinstance(error, _SilentPeerError) and owner not in self._probed:
                    self._probed.add(owner)
                    self._probes.spawn(self._probe(owner, request.save))
            self._shunned.add(owner)
            return False
        self.note_delivery()
        self._probed.discard(owner)
        return True

    def note_delivery(self) -> None:
        """While any owner delivers, this host included, the others are taken to be waiting for storage, not stuck."""
        self._last_fetched = clock.now()

    async def close(self) -> None:
        await self._probes.close()

    async def _fetch_checked(self, owner: str, request: GetBlocks, planned: PlannedFetch, out: memoryview) -> None:
        if planned.strips is None:
            placement, blocks = request.segments.find(request.wanted)
            data = out[: placement.segment.plain_size(blocks)]
            checksums = await self._ask(owner, request, data)
            await maybe_in_thread(len(data), verify, placement.segment, blocks, checksums, data)
        else:
            request.strips = request.strips or pack_table(planned.strips)
            checksum = await self._ask(owner, request, out[: planned.size])
            if checksum != await maybe_in_thread(planned.size, checksum_of, request, out[: planned.size]):
                raise DataLossError("its strips fail their checksum")

    async def _probe(self, owner: str, save: SaveId) -> None:
        while True:
            with contextlib.suppress(ShardlineError):
                await self._context.client.call(owner, IsWarm(save), Warm, silence_seconds=CONTROL_SECONDS)
                return self._shunned.discard(owner)
            await asyncio.sleep(_LOOK_SECONDS)

    async def _ask(self, owner: str, request: GetBlocks, into: memoryview) -> bytes:
        """Wait while the peer says that it waits for storage, since going elsewhere would only lengthen the queue."""
        started = last_heard = last_looked = clock.now()

        def heard(_: object) -> None:
            nonlocal last_heard
            last_heard = clock.now()

        call = asyncio.create_task(
            self._context.client.call(
                owner, request, Served, into=into, silence_seconds=TRANSFER_SECONDS, on_heard=heard
            )
        )
        try:
            while not (await asyncio.wait([call], timeout=_LOOK_SECONDS))[0]:
                # Slow is relative: where all peers take seconds, the network or this host is to blame.
                now, usual = clock.now(), _TIMES_TYPICAL * statistics.median(self._durations)
                # If this process was paused, that time does not count against the peer.
                last_heard, last_looked = min(last_heard + max(now - last_looked - _LOOK_SECONDS, 0), now), now
                is_silent = now - last_heard > max(SILENT_PEER_SECONDS_MIN, usual)
                # Storage may take longer than any fixed time, so keep waiting while other owners deliver.
                is_stalled = now - max(started, self._last_fetched) > self._stalled_seconds_max
                if is_silent or is_stalled or owner in self._shunned:
                    raise (_SilentPeerError if is_silent else UnavailableError)(
                        f"no blocks after {now - started:.1f} s"
                    )
        finally:
            await cancel_all([call])
        served = call.result()
        self._durations.append(clock.now() - started)
        self._context.traffic.bytes_in += len(into)
        return served.checksums
