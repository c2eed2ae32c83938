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
from shardline.coordinator.launch.save import LeaderSave
from shardline.coordinator.records import hosts
from shardline.errors import AuthenticationError, ShardlineError
from shardline.limits import CONTROL_SECONDS, LOST_HOST_SECONDS
from shardline.protocol.peer_api import HasWork, Work
from shardline.rpc.auth.tokens import roster_token
from shardline.rpc.client import Client
from shardline.rpc.config import split_named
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
        self.late = ""
        """That host's address."""
        self._asked_at = self._in_vain_at = -math.inf
        """When the last round of questions began, and the last that found no such host."""
        self._ended_at = -math.inf
        """When the latter ended."""
        self._asking: asyncio.Task[None] | None = None
        self._emptied: set[str] = set()
        """The addresses at which, when they were last asked, nothing of the launch was left."""

    def go_on(self, since: float, others: Callable[[], Set[str]]) -> None:
        """The hosts are asked only while this is called, and at once if they have not been asked `since`.

        `others` gives the addresses of agents that may have found the parts of a dead one.
        """
        if self._ledger.record.hosts and (not self._asking or self._asking.done() or self._asked_at < since):
            self._asked_at = clock.now()
            self._asking = self._context.background.spawn(self._ask(others))

    def has_an_answer(self, now: float) -> bool:
        return now - self.answered_at <= LOST_HOST_SECONDS

    def is_in_vain(self, since: float, now: float) -> bool:
        return not self._ledger.record.hosts or (since <= self._in_vain_at and now - self._ended_at < LOST_HOST_SECONDS)

    def is_a_part_gone(self, snapshot: LeaderSave) -> bool:
        """Whether it is known that no host can return with some part of it."""
        barrier, membership = snapshot.barrier, self._membership

        def is_gone(agent: int) -> bool:
            return membership.is_replaced(agent) or split_named(membership.address(agent))[1] in self._emptied

        if not barrier.is_complete and self.have_the_unheard_nothing():
            return True
        # The partner of a part may be among the hosts that this leader has not heard.
        parts = barrier.unreported(snapshot.upload).values() if self.have_the_unheard_nothing() else ()
        return any(all(is_gone(each.agent) for each in barrier.able_holders(part)) for part in parts)

    def have_the_unheard_nothing(self) -> bool:
        """Whether it is known that no host has a part of which it has yet to tell this leader."""
        record, membership = self._ledger.record, self._membership
        if membership.digest == record.roster:
            return True
        unheard = hosts.recorded(record) - membership.addresses()
        return bool(unheard) and unheard <= self._emptied

    def hindrance(self, now: float) -> str:
        late = (
            f"The agent at {self.late} has a part of it, but has not found the leader. Check its way to the store. "
            "A folder that was moved needs a link at its old path."
        )
        return late if self.has_an_answer(now) else ""

    async def _ask(self, others: Callable[[], Set[str]]) -> None:
        """One host is enough to wait for, so all are asked only when that one no longer is."""
        began = clock.now()
        if not (self.has_an_answer(clock.now()) and await self._is_late(self.late, frozenset())):
            with contextlib.suppress(ShardlineError):  # while the storage fails, no search is in vain
                left = await self._context.addresses_left(self._ledger.launch)
                known = hosts.recorded(self._ledger.record) | others() | left
                in_touch = self._membership.addresses(in_touch_at=clock.now())
                silent, machines = sorted(known - in_touch), set(map(_machine_of, in_touch | others()))
                if not any(await run_all((self._is_late(each, machines) for each in silent), len(silent))):
                    self._in_vain_at, self._ended_at = max(self._in_vain_at, began), clock.now()
        await asyncio.sleep(_PAUSE_SECONDS)

    async def _is_late(self, address: str, machines_in_touch: Set[str]) -> bool:
        record = self._ledger.record
        try:
            with contextlib.closing(Client(roster_token(record.roster or 0))) as client:
                work = await client.call(address, HasWork(self._ledger.launch, self._context.asker()), Work)
            is_emptied = not work.has_work
        except ShardlineError as error:
            # A firewall refuses connections too. So that shows a dead agent only on a machine that is in touch.
            is_closed = (
                isinstance(error.__cause__, ConnectionRefusedError) and _machine_of(address) in machines_in_touch
            )
            work, is_emptied = Work(), record.dies_with_agents and (is_closed or isinstance(error, AuthenticationError))
        (self._emptied.add if is_emptied else self._emptied.discard)(address)
        if is_late := work.has_work and self._membership.silence(work.agent, clock.now()) >= CONTROL_SECONDS:
            self.late, self.answered_at = address, clock.now()
        return is_late


def _machine_of(address: str) -> str:
    return address.rpartition(":")[0]
