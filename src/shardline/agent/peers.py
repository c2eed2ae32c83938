"""Fetches blocks from their homes. Peers only ever save time: nothing they send is believed unchecked."""

import asyncio
import logging
import statistics
from collections import deque

import numpy as np

from shardline import runtime
from shardline.agent.home import verify
from shardline.agent.services import Services
from shardline.errors import DataLossError, ShardlineError, UnavailableError
from shardline.format.strips import Cutter, Strips, checksum_strips
from shardline.format.tables import pack_table
from shardline.limits import TRANSFER_SECONDS
from shardline.plan.sharing import STRIPS_FRACTION_MAX
from shardline.wire.peer_api import GetBlocks, Served
from shardline.wire.tasks import cancel_all, maybe_in_thread

log = logging.getLogger(__name__)

_SILENT_SECONDS_MIN = 2.0
_TIMES_TYPICAL = 6
_BYTES_PER_STRIP = 32
"""What describing one is taken to cost."""


class Peers:
    """One restore's dealings with the other hosts. A peer that has let it down once is not asked again."""

    def __init__(self, services: Services, timeout: float) -> None:
        self._services = services
        # However sure a home is of itself, there must be time left for its stand-ins and for storage.
        self._stalled_seconds_max = timeout / 4
        self._last_fetched = runtime.now()
        self._shunned: set[str] = set()
        self._durations: deque[float] = deque([0.0], maxlen=16)

    async def fetch(self, homes: list[str], request: GetBlocks, strips: Strips, out: memoryview) -> bool:
        """Fill the strips' places in `out` from the first home that can. Return False if none can.

        All readers try the same homes in the same order, so a lost home costs one more read from storage.
        """
        segment, blocks = request.placement.segment, request.wanted
        out = out[: segment.plain_size(blocks)]
        cutter = _choose_cutter(request, strips, len(out))
        for home in homes:
            if home in self._shunned:
                continue
            try:
                if home == self._services.peer_address:
                    checksums = await self._services.home.read(request, out)
                    await maybe_in_thread(len(out), verify, request, checksums, out)
                elif cutter:
                    request.strips = request.strips or pack_table(strips)
                    packed = np.empty(cutter.size, np.uint8).data
                    checksum = await self._ask(home, request, packed)
                    await maybe_in_thread(len(packed), _paste, request, cutter, packed, checksum, out)
                else:
                    checksums = await self._ask(home, request, out)
                    await maybe_in_thread(len(out), verify, request, checksums, out)
                self._last_fetched = runtime.now()
                return True
            except ShardlineError as error:
                if home == self._services.peer_address:
                    return False  # the caller has fresher placements, and knows how long to try
                if home not in self._shunned:
                    log.warning("Going around the peer at %s: %s", home, error)
                self._shunned.add(home)
        return False

    async def _ask(self, home: str, request: GetBlocks, into: memoryview) -> bytes:
        """A home that says it is waiting for storage is not stuck: going elsewhere would only lengthen the queue."""
        started = last_heard = runtime.now()

        def heard(_: object) -> None:
            nonlocal last_heard
            last_heard = runtime.now()

        call = asyncio.create_task(
            self._services.client.call(
                home, request, Served, into=into, silence_seconds=TRANSFER_SECONDS, on_heard=heard
            )
        )
        try:
            while not (await asyncio.wait([call], timeout=_SILENT_SECONDS_MIN / 4))[0]:
                # Slow is relative: where all peers take seconds, the network or this host is to blame.
                now, usual = runtime.now(), _TIMES_TYPICAL * statistics.median(self._durations)
                is_silent = now - last_heard > max(_SILENT_SECONDS_MIN, usual)
                # Storage may take longer than any fixed time. While other homes deliver, this one's turn will come.
                is_stalled = now - max(started, self._last_fetched) > self._stalled_seconds_max
                if is_silent or is_stalled or home in self._shunned:
                    raise UnavailableError(f"no blocks after {now - started:.1f} s")
        finally:
            await cancel_all([call])
        checksums = call.result().checksums
        self._durations.append(runtime.now() - started)
        self._services.traffic.bytes_in += len(into)
        return checksums


def _choose_cutter(request: GetBlocks, strips: Strips, whole_size: int) -> Cutter | None:
    """Strips cost more work for each byte, and carry only the home's checksum. Take them when they are far fewer."""
    if len(strips) * _BYTES_PER_STRIP > whole_size // 4:
        return None
    cutter = Cutter(request.placement.segment, request.wanted, strips)
    return cutter if cutter.size <= whole_size * STRIPS_FRACTION_MAX else None  # as the lots were weighed


def _paste(request: GetBlocks, cutter: Cutter, packed: memoryview, checksum: bytes, out: memoryview) -> None:
    if checksum != checksum_strips(request.placement.segment, request.wanted, request.strips or b"", packed):
        raise DataLossError("its strips fail their checksum")
    cutter.paste(packed, out)
