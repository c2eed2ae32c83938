"""Asks the hosts of a launch that do not call whether they still have work, before anybody gives that up.

Silence alone does not show that a host is lost. It may be looking for the leader, through storage that is slow or among
coordinators that are silent. So its answer counts as a sign of life, as a call would. The answer needs no storage.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Set

from shardline.coordinator.context import LeaderContext
from shardline.coordinator.launch.ledger import Ledger
from shardline.coordinator.launch.membership import Membership
from shardline.coordinator.launch.patience import Patience, Streak
from shardline.coordinator.records import hosts
from shardline.errors import ShardlineError
from shardline.limits import CONTROL_SECONDS, LOST_HOST_SECONDS, RESCUE_PATIENCE_SECONDS
from shardline.protocol.peer_api import HasWork, Work
from shardline.rpc.auth.tokens import roster_token
from shardline.rpc.client import Client
from shardline.runtime import clock
from shardline.runtime.tasks import run_all

DOUBT_SECONDS = 5.0
"""The silence after which a host is asked. One that is dead then costs no more time than its silence alone would."""
assert DOUBT_SECONDS + CONTROL_SECONDS < LOST_HOST_SECONDS
_PAUSE_SECONDS = 1.0


class Search:
    def __init__(self, ledger: Ledger, membership: Membership, context: LeaderContext) -> None:
        self.answered_at = -math.inf
        """When a host that does not call last said that it has work."""
        self._ledger, self._membership, self._context = ledger, membership, context
        self._late = ""
        """That host's address."""
        self._in_vain_at = -math.inf
        self._asking: asyncio.Task[None] | None = None
        self._patience = Patience()

    def is_over(self, streak: Streak, now: float, others: Callable[[], Set[str]] = frozenset) -> bool:
        """Whether this wait may go on without the hosts that do not call. They are asked only while this is called.

        `others` gives the addresses of agents that may have found the parts of a dead one.
        """
        if not streak.is_long(now, DOUBT_SECONDS):
            return False
        if not (record := self._ledger.record).hosts:
            return streak.is_long(now)
        if not self._asking or self._asking.done():
            self._asking = self._context.background.spawn(self._ask(others))
        self._patience.look(record.committed_sequence, len(self._membership.members), self._is_awaited(now), now)
        if self._is_awaited(now):
            return streak.is_long(now) and self._patience.has_run_out(None)
        return streak.is_long(now) and now - self._in_vain_at < LOST_HOST_SECONDS

    def hindrance(self, now: float) -> str:
        late = (
            f"The agent at {self._late} has a part of it, but has not found the leader. Check its way to the store. "
            "A folder that was moved needs a link at its old path."
        )
        return late if self._is_awaited(now) else ""

    def why_given_up(self, now: float) -> str:
        late = f"The agent at {self._late} answers, but has not found the leader for {RESCUE_PATIENCE_SECONDS:g} s."
        return late if self._is_awaited(now) else ""

    def _is_awaited(self, now: float) -> bool:
        return now - self.answered_at <= LOST_HOST_SECONDS

    async def _ask(self, others: Callable[[], Set[str]]) -> None:
        """One host is enough to wait for, so all are asked only when that one no longer is."""
        if not (self._is_awaited(clock.now()) and await self._is_late(self._late)):
            with contextlib.suppress(ShardlineError):  # while the storage fails, no search is in vain
                left = await self._context.addresses_left(self._ledger.launch)
                known = hosts.recorded(self._ledger.record) | others() | left
                silent = sorted(known - self._membership.addresses(in_touch_at=clock.now()))
                if not any(await run_all(map(self._is_late, silent), len(silent))):
                    self._in_vain_at = clock.now()
        await asyncio.sleep(_PAUSE_SECONDS)

    async def _is_late(self, address: str) -> bool:
        client = Client(roster_token(self._ledger.record.roster or 0))
        with contextlib.closing(client), contextlib.suppress(ShardlineError):
            work = await client.call(address, HasWork(self._ledger.launch, self._context.asker()), Work)
            if work.has_work and self._membership.silence(work.agent, clock.now()) >= CONTROL_SECONDS:
                self._late, self.answered_at = address, clock.now()
                return True
        return False
