"""Fetches blocks from other hosts' agents, and checks all that they send. A bad peer can only cost time."""

import asyncio
import contextlib
import logging
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence

from shardline.agent.context import AgentContext
from shardline.agent.restore.intake import LOOK_SECONDS, Intake
from shardline.agent.restore.peer_server import checksum_of, verify
from shardline.errors import DataLossError, NotFoundError, ShardlineError, UnavailableError
from shardline.format.records import SaveId
from shardline.format.segments import ArrivingBlocks, Scattered
from shardline.format.tables import pack_table
from shardline.limits import CONTROL_SECONDS, LOST_HOST_SECONDS, SILENT_PEER_SECONDS_MIN, TRANSFER_SECONDS
from shardline.native.library import OnArrival
from shardline.plan.restore.overlaps import PlannedFetch
from shardline.protocol.peer_api import GetBlocks, IsWarm, Served, Warm
from shardline.runtime import clock
from shardline.runtime.tasks import TaskScope, maybe_in_thread

log = logging.getLogger(__name__)

_TIMES_THE_OTHER = 1.5
"""A holder that takes this much longer than the part's other holder did is left for that one, once that is idle."""


class _SilentPeerError(UnavailableError):
    pass


class _Watch:
    """Looks at all requests in one go, since waking the agent for each would cost more than a small request does."""

    def __init__(self, scope: TaskScope) -> None:
        self._scope = scope
        self._looks: list[Callable[[], None]] = []
        self._looking: asyncio.Task[None] | None = None

    async def over(self, call: Awaitable[Served], trouble: Callable[[], UnavailableError | None]) -> Served:
        """Ask `trouble` every `LOOK_SECONDS`. If it gives an error, end the call and raise that."""
        found: list[UnavailableError] = []

        def look() -> None:
            if not found and (error := trouble()):
                found.append(error)
                deadline.reschedule(-math.inf)

        if not self._looking or self._looking.done():
            self._looking = self._scope.keep_running(self._keep_looking)
        self._looks.append(look)
        try:
            async with asyncio.timeout(None) as deadline:
                return await call
        except TimeoutError as error:
            raise found.pop() if found else error from None
        finally:
            self._looks.remove(look)

    async def _keep_looking(self) -> None:
        while self._looks:
            await asyncio.sleep(LOOK_SECONDS)
            for look in self._looks:
                look()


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
        self._background = TaskScope()
        self._watch = _Watch(self._background)
        self._intake = Intake()
        self._in_flight = Counter[str]()
        self._last_duration: dict[str, float] = {}

    async def fetch_from_any(
        self, holders: Sequence[str], request: GetBlocks, planned: PlannedFetch, out: memoryview
    ) -> bool:
        """Begin with the holder that has the least to do for this host, so that a slow one gets less."""
        holders = sorted(holders, key=self._in_flight.__getitem__)
        for holder in holders:
            if await self.fetch(holder, request, planned, out, [each for each in holders if each != holder]):
                return True
        return False

    async def fetch(
        self, owner: str, request: GetBlocks, planned: PlannedFetch, out: memoryview, others: Sequence[str] = ()
    ) -> bool:
        """Fill `out` from that host, checked. Return False if it fails now, or has failed before."""
        if owner in self._shunned:
            return False
        self._in_flight[owner] += 1
        try:
            await self._fetch_checked(owner, request, planned, out, others)
        except ShardlineError as error:
            if request.if_in_memory and isinstance(error, NotFoundError):
                return False
            if owner not in self._shunned:
                log.warning("Going around the peer at %s: %s", owner, error)
                if isinstance(error, _SilentPeerError) and owner not in self._probed:
                    self._probed.add(owner)
                    self._background.spawn(self._probe(owner, request.save))
            self._shunned.add(owner)
            return False
        finally:
            self._in_flight[owner] -= 1
        self.note_delivery()
        self._probed.discard(owner)
        return True

    def note_delivery(self) -> None:
        """While any owner delivers, this host included, the others are taken to be waiting for storage, not stuck."""
        self._last_fetched = clock.now()

    async def close(self) -> None:
        await self._background.close()

    async def _fetch_checked(
        self, owner: str, request: GetBlocks, planned: PlannedFetch, out: memoryview, others: Sequence[str]
    ) -> None:
        if planned.strips is None:
            parts = list(request.segments.cut(request.wanted, out))
            arriving, into = [ArrivingBlocks(*each) for each in parts], Scattered.of(*(data for *_, data in parts))
            checksums = await self._ask(owner, request, into, others, arriving[0].advance if len(parts) == 1 else None)
            await maybe_in_thread(into.size * (len(parts) > 1), verify, arriving, checksums)
        else:
            request.strips = request.strips or pack_table(planned.strips)
            checksum = await self._ask(owner, request, Scattered.of(out[: planned.size]), others)
            if checksum != await maybe_in_thread(planned.size, checksum_of, request, out[: planned.size]):
                raise DataLossError("its strips fail their checksum")

    async def _probe(self, owner: str, save: SaveId) -> None:
        while True:
            with contextlib.suppress(ShardlineError):
                await self._context.client.call(owner, IsWarm(save), Warm, silence_seconds=CONTROL_SECONDS)
                self._intake.forgive(owner)
                return self._shunned.discard(owner)
            await asyncio.sleep(2 * LOOK_SECONDS)

    async def _ask(
        self,
        owner: str,
        request: GetBlocks,
        into: Scattered,
        others: Sequence[str],
        on_arrival: OnArrival | None = None,
    ) -> bytes:
        """Wait while the peer says that it waits for storage, since going elsewhere would only lengthen the queue.

        For a snapshot that is not stored, wait as long as bytes move, unless one of the `others` would be quicker.
        Its last holder is given up only when the connection fails.
        """
        placement = request.segments.placement_at(request.wanted[0][0])
        is_stored = placement.stored_as(request.save) is not None

        def trouble() -> UnavailableError | None:
            now, started = clock.now(), transfer.began
            is_needed = transfer.is_moving or set(placement.in_memory_at) - self._shunned == {owner}
            is_silent = self._intake.is_held_up_by(owner) and (is_stored or not is_needed)
            # Storage may take longer than any fixed time, so keep waiting while other owners deliver.
            is_stalled = now - max(started, self._last_fetched) > self._stalled_seconds_max
            is_outrun = any(now - started > self._seconds_to_beat(each) for each in others)
            if is_silent or (is_stored and is_stalled) or is_outrun or owner in self._shunned:
                return (_SilentPeerError if is_silent else UnavailableError)(
                    f"{transfer.counted} of {transfer.size} bytes after {now - started:.1f} s"
                )
            return None

        async with self._intake.taking(owner, into.size) as transfer:
            if owner in self._shunned:
                raise UnavailableError("it has failed meanwhile")
            call = self._context.client.call(
                owner,
                request,
                Served,
                into=into,
                on_arrival=on_arrival,
                silence_seconds=TRANSFER_SECONDS if is_stored else LOST_HOST_SECONDS,
                on_heard=transfer.hear,
                on_connection=transfer.use,
            )
            served = await self._watch.over(call, trouble)
        self._last_duration[owner] = clock.now() - transfer.began
        self._context.traffic.bytes_in += into.size
        return served.checksums

    def _seconds_to_beat(self, other: str) -> float:
        if other in self._shunned or self._in_flight[other]:
            return math.inf
        return max(SILENT_PEER_SECONDS_MIN, _TIMES_THE_OTHER * self._last_duration.get(other, math.inf))
