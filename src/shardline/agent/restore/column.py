"""Where a relay gets its column (plan/restore/relays.py). Only the leader's plan says that, and never a peer."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Sequence

from shardline.errors import ShardlineError
from shardline.format.segments import ArrivingBlocks
from shardline.limits import CONTROL_SECONDS, SECTION_BYTES
from shardline.plan.restore.relays import Teams
from shardline.protocol.agent_api import AgentTraffic
from shardline.protocol.coordinator_api import RestoreId
from shardline.protocol.peer_api import GetBlocks, Served
from shardline.rpc.client import Client
from shardline.runtime.tasks import Notifier

_SILENCE_SECONDS = 2 * CONTROL_SECONDS
"""A relay gives a root up after this, in time to read from storage before its own readers give it up."""


class Column:
    """That of the host's last restore."""

    def __init__(self, client: Client, traffic: AgentTraffic) -> None:
        self._client, self._traffic = client, traffic
        self._restore: RestoreId | None = None
        self._learnt = Notifier()

    def learn(self, restore: RestoreId, teams: Teams, seat: int, addresses: Sequence[str]) -> None:
        self._restore, self._teams, self._seat, self._addresses = restore, teams, seat, addresses
        self._turns, self._failed = defaultdict[int, asyncio.Lock](asyncio.Lock), {seat}
        self._learnt.fire()

    async def read_from_root(self, request: GetBlocks, arriving: ArrivingBlocks, out: memoryview) -> bytes | None:
        """Fill `out` and return the checksums, unless this host is the root of that section or the root fails."""
        is_known = await self._learnt.until(lambda: self._restore == request.partition.restore, CONTROL_SECONDS)
        if not is_known or (column := self._teams.column_of(self._seat)) is None:
            return None
        root, failed = self._teams.root(column, request.wanted[0][0] // SECTION_BYTES), self._failed
        address = self._addresses[root]
        async with self._turns[root]:  # A second connection would cost more than the wait.
            if root in failed:
                return None
            with contextlib.suppress(ShardlineError):
                served = await self._client.call(
                    address, request, Served, into=out, on_arrival=arriving.advance, silence_seconds=_SILENCE_SECONDS
                )
                if arriving.checksums() == served.checksums:
                    self._traffic.bytes_in += len(out)
                    return served.checksums
            failed.add(root)
        return None
