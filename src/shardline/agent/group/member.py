"""One host's way to the coordinator, for one launch.

The coordinator appoints the first agent of a group that asks it, and after that the first which has lost the last one.
A host goes to the coordinator whenever it loses its combiner, so that no run of dead ones can make it look lost too.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable
from functools import cache
from typing import TypeVar, cast

import msgspec

from shardline.agent.group.combiner import Combiner
from shardline.agent.group.pages import Lasting, Shelves
from shardline.errors import NotFoundError, ShardlineError
from shardline.format.parsing import parse
from shardline.limits import GROUP_RANKS, LOST_HOST_SECONDS, QUEUED_SECONDS, SILENT_MIRROR_SECONDS
from shardline.protocol.combiner_api import AskTheLeader, LendPages, Passed, PassOn, WhoCombines
from shardline.protocol.coordinator_api import LaunchId, LaunchMember, LaunchView, Watched
from shardline.protocol.group_api import Carried, Combining, FindCombiner
from shardline.protocol.messages import Failure, Message, Queued
from shardline.rpc.client import LeaderClient
from shardline.rpc.connection import Connection
from shardline.rpc.crowds import in_a_crowd
from shardline.rpc.server import sending_keepalives
from shardline.runtime import clock
from shardline.runtime.tasks import TaskScope

R = TypeVar("R", bound=Message)

log = logging.getLogger(__name__)

_ITSELF = ""
_TRIES = 2
"""A host that cannot reach this many combiners in a row speaks for itself."""
_SILENCE_SECONDS = 2 * QUEUED_SECONDS
"""A host gives its combiner up after this, which is sooner than the coordinator gives up a mirror from that host."""
assert _SILENCE_SECONDS < SILENT_MIRROR_SECONDS
_STUCK_SECONDS = 1.0
"""A combiner that the coordinator has not answered for this long asks another host to take over, and so on."""
_MERGE_SECONDS = 30.0
"""How often a combiner asks whether it is still the one. Faults can leave a group with several."""
_RANKS_PER_SECOND = 8192
"""Hosts that have not got through to the coordinator spread their next tries, since each takes a handshake."""

_decoder = cache(msgspec.msgpack.Decoder)


class GroupMember(LeaderClient):
    def __init__(
        self,
        launch: LaunchId,
        agent: int,
        leader: LeaderClient,
        address: Callable[[], str],
        ranks: Callable[[], list[LaunchMember]],
    ) -> None:
        self.client, self.patience = leader.client, leader.patience
        self._launch, self._agent, self._leader, self._address, self._ranks = launch, agent, leader, address, ranks
        self._own = Combiner(leader)
        self.shelves = Shelves(launch, leader, address, self._list_combiners)
        self._world_size = self._group = 0
        self._combiner: str | None = None
        self._lost = ""
        self._former = ""
        """This host's combiner in the run's last launch."""
        self._finding = asyncio.Lock()
        self._session, self._answer_due = 0, math.inf
        self._background = TaskScope()

    @property
    def is_combining(self) -> bool:
        return bool(self._own.addresses())

    @property
    def combiner(self) -> str:
        """Its address, if this host has a group and knows that."""
        return self._address() if self._combiner == _ITSELF else self._combiner or ""

    def succeed(self, earlier: "GroupMember") -> None:
        """A restart on the same hosts then costs the coordinator a connection for each group, and not for each host."""
        if earlier.has_group():
            self._former = earlier._combiner or earlier._former

    def end(self) -> None:
        """Let go of the launch, whose memory must not wait for this."""
        self._ranks = list

    async def close(self) -> None:
        await self._background.close()
        await self._own.close()

    async def call(self, request: Message, reply_type: type[R], held_seconds: float = 0) -> R:
        is_own = getattr(request, "launch", self._launch) == self._launch  # An archiver pins as a launch of its own.
        if self.has_group() and isinstance(request, Carried) and is_own:
            asked = PassOn(self._launch, self._agent, self._address(), request, held_seconds, self._session)
            self._answer_due = min(self._answer_due, clock.now() + held_seconds)
            for _ in range(_TRIES):
                if passed := await self._pass_on(asked):
                    return self._unpack(passed, reply_type)
        return await self._leader.call(request, reply_type, held_seconds)

    async def send_heartbeats(self, pause_seconds: Callable[[], float], count_hosts: Callable[[], int]) -> None:
        await self._leader.send_heartbeats(pause_seconds, count_hosts)

    def count_hosts(self) -> int:
        """How many hosts this one speaks for. One that gets no answers lets the standbys count it by itself."""
        is_spoken_for = self.has_group() and clock.now() < self._answer_due + LOST_HOST_SECONDS
        return max(len(self._own.addresses()), 0 if is_spoken_for else 1)

    async def serve(self, request: PassOn | WhoCombines | LendPages, connection: Connection) -> Message:
        if not self.has_group() or (isinstance(request, WhoCombines) and request.group != self._group):
            raise NotFoundError("That agent is not of this group.")
        if isinstance(request, WhoCombines):
            if request.lost:
                self._follow(await self._find(request.lost))
            return Combining(await self._known_combiner() or self._address())
        if isinstance(request, LendPages):
            async with sending_keepalives(connection):
                return await self.shelves.lend(request)
        if self._combiner:
            return Passed(moved=self._combiner)
        if isinstance(request.request, Lasting):
            async with sending_keepalives(connection):
                return await self._look_up(request.request, request.session)
        return await self._own.pass_on(request, lambda: connection.send(Queued()))

    def has_group(self) -> bool:
        if not self._world_size and (ranks := self._ranks()):
            self._world_size, self._group = ranks[0].world_size, ranks[0].rank // GROUP_RANKS
            if self._world_size > GROUP_RANKS:
                self._background.keep_running(self._keep_to_one_that_works)
        return self._world_size > GROUP_RANKS

    async def _pass_on(self, asked: PassOn) -> Passed | None:
        """Return None if another combiner must be asked."""
        if (combiner := await self._known_combiner()) == _ITSELF:
            if isinstance(asked.request, Lasting):
                return await self._look_up(asked.request, asked.session)
            passed = await self._own.pass_on(asked)
        else:
            try:
                passed = await self.client.call(combiner, asked, Passed, silence_seconds=_SILENCE_SECONDS)
            except ShardlineError as error:
                if self._combiner == combiner:
                    log.info("Launch %r has lost its combiner: %s", self._launch.token, error)
                    self._combiner, self._lost = None, combiner
                return None
        if passed.moved and self._combiner == combiner:
            self._follow(passed.moved)
        return None if passed.moved else passed

    async def _look_up(self, request: Lasting, session: int) -> Passed:
        try:
            return Passed(await self.shelves.answer(request, session))
        except ShardlineError as error:
            return Passed(Failure.of(error))

    async def _list_combiners(self) -> list[str]:
        request = FindCombiner(self._launch, self._group, self._agent, self._address(), lists_all=True)
        return (await self._leader.call(request, Combining)).of_all

    def _unpack(self, passed: Passed, reply_type: type[R]) -> R:
        if isinstance(passed.reply, Failure):
            self._leader.doubt()
            raise passed.reply.error()
        reply, self._answer_due = parse(_decoder(reply_type), passed.reply), math.inf
        if passed.view and isinstance(reply, Watched):
            reply.view = view = parse(_decoder(LaunchView), passed.view)
            if self._session not in (0, view.session):
                self._leader.doubt()
            self._session = view.session
        return cast(R, reply)

    async def _known_combiner(self) -> str:
        while self._combiner is None:
            async with self._finding:
                try:
                    if self._combiner is None:
                        self._follow(await self._find(self._lost))
                except ShardlineError:
                    if not self._lost:
                        await asyncio.sleep(clock.random().uniform(0, self._world_size / _RANKS_PER_SECOND))
                    raise
        return self._combiner

    def _follow(self, combiner: str) -> None:
        self._combiner = _ITSELF if combiner == self._address() else combiner
        if self._combiner:
            self._own.answer_all(Passed(moved=combiner))
            self._leader.hang_up()

    async def _find(self, lost: str) -> str:
        """Return a combiner that has just been heard. Raise if the coordinator does not answer."""
        for _ in range(_TRIES):
            request = FindCombiner(self._launch, self._group, self._agent, self._address(), lost)
            if (named := (await self._ask_the_leader(request)).address) in ("", self._address()):
                break
            self._leader.hang_up()
            if found := await self._ask_peer(named):
                return found
            lost = named
        return _ITSELF

    async def _ask_the_leader(self, request: FindCombiner) -> Combining:
        await self._leader.require_token()
        former, self._former = self._former, ""
        with contextlib.suppress(ShardlineError):
            if former and (named := await self.client.call(former, AskTheLeader(request), Combining)).address:
                return named
        with in_a_crowd(self._world_size):
            return await self._leader.call(request, Combining)

    async def ask_for(self, request: FindCombiner) -> Combining:
        """Ask for a host of a restart. If this one is of its group, it goes on combining."""
        if self.has_group() and (request.launch, request.group) == (self._launch, self._group):
            request = FindCombiner(self._launch, self._group, self._agent, self._address())
        return await self._leader.call(request, Combining)

    async def _ask_peer(self, address: str, lost: str = "") -> str:
        with contextlib.suppress(ShardlineError):
            return (await self.client.call(address, WhoCombines(self._launch, self._group, lost), Combining)).address
        return ""

    async def _keep_to_one_that_works(self) -> None:
        async def hand_over(address: str) -> None:
            if (successor := await self._ask_peer(address, self._address())) and self._own.seconds_stuck() > 0:
                log.info("The coordinator does not answer here, so %s combines for this group now", successor)
                self._follow(successor)

        asked_at = clock.now()
        while True:
            await asyncio.sleep(_STUCK_SECONDS)
            if self._combiner != _ITSELF or not (addresses := self._own.addresses()):
                continue
            if self._own.seconds_stuck() > _STUCK_SECONDS:
                if others := [each for each in addresses if each not in ("", self._address())]:
                    self._background.spawn(hand_over(clock.random().choice(others)))
            elif clock.now() - asked_at > _MERGE_SECONDS:
                asked_at = clock.now()
                self._background.spawn(self._merge())

    async def _merge(self) -> None:
        with contextlib.suppress(ShardlineError):
            self._follow(await self._find(""))
