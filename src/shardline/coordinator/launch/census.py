"""Asks the hosts of one launch what they hold, and times the silence of those that do not answer.

A host that calls the leader answers a summons in its next `Watch`. Any other is asked at its recorded address, which
needs no storage. If its agent is gone from there, another agent of that host can say that it has left nothing.
"""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from itertools import islice

from shardline.coordinator.context import LeaderContext
from shardline.coordinator.launch.chooser import LAST_WORD_SECONDS
from shardline.coordinator.launch.membership import Membership
from shardline.coordinator.launch.patience import Streak
from shardline.coordinator.records import hosts
from shardline.coordinator.records.hosts import Host
from shardline.errors import AuthenticationError, ShardlineError
from shardline.format.records import Launch
from shardline.limits import CONTROL_SECONDS, FALLBACK_SECONDS, LOST_HOST_SECONDS, RETURN_SECONDS
from shardline.protocol.census import Holding
from shardline.protocol.coordinator_api import LaunchId
from shardline.protocol.peer_api import AskHolding, Told
from shardline.protocol.summaries import AlikeWatches
from shardline.rpc.auth.tokens import roster_token
from shardline.rpc.client import Client
from shardline.rpc.config import named
from shardline.runtime import clock
from shardline.runtime.tasks import run_all

_ROUND_SECONDS = 1.0
_RANKS_PER_SECOND = 4096
"""The hosts of a large launch are asked less often, and get longer to call before each costs a new connection."""
_LAUNCHES_KEPT = 1024


class Census:
    def __init__(
        self, launch: LaunchId, membership: Membership, context: LeaderContext, wake: Callable[[], None] = lambda: None
    ) -> None:
        self.summons = 0
        self.awaited_at = self.searched_at = self.answered_at = -math.inf
        """When somebody last waited, when the last whole search began, and when a search last found a part."""
        self.late = ""
        """The address at which that was."""
        self.dead: set[str] = set()
        """The recorded addresses at which the launch's agent was gone, when they were last tried."""
        self._launch, self._membership, self._context, self._wake = launch, membership, context, wake
        self._called: dict[int, tuple[float, Holding]] = {}
        """By agent. Each answer is newer than its time."""
        self._told: dict[str, tuple[float, Holding]] = {}
        """By address."""
        self._emptied: dict[Host, float] = {}
        """Since when nothing has been left on each."""
        self._summoned_at = self._search_began = self._counted_until = -math.inf
        self._searching: asyncio.Task[None] | None = None

    @property
    def silences(self) -> Mapping[int, float]:
        """All waits add to them, so neither a job that restarts in a loop nor a second reader begins them anew."""
        return self._context.silences.get(self._launch, {})

    def summon(self) -> None:
        self.summons, self._summoned_at = self.summons + 1, clock.now()
        self._wake()

    def hear(self, watches: Iterable[AlikeWatches], session: int) -> None:
        for each in watches:
            for agent, holding in each.holdings.items() if each.watch.session == session else ():
                self._called[agent] = each.watch.last_answered_at, holding
                self._wake()
            for agent in each.agents if self.silences else ():
                self._end_silence(self._membership.ranks_of(agent))

    def answers(self, since: float, now: float) -> list[Holding]:
        """Those that were given after that time, by hosts that have not fallen silent since."""
        for agent in self._membership.silent_among(self._called, now, FALLBACK_SECONDS):
            del self._called[agent]
        given = [holding for at, holding in (*self._called.values(), *self._told.values()) if at >= since]
        emptied = (host for host, at in self._emptied.items() if host.folder or now - at >= RETURN_SECONDS)
        return given + [Holding((host.rank,)) for host in emptied if self.searched_at >= since]

    def absent(self, record: Launch, answers: Sequence[Holding]) -> list[int]:
        """The hosts that have not answered. Of the ranks that the record does not place, the first stands for all."""
        covered = {rank for each in answers for rank in each.ranks}
        if (recorded := [each.rank for each in hosts.recorded(record) if each.rank not in covered]) or self._emptied:
            return recorded
        return list(islice((rank for rank in range(record.world_size) if rank not in covered), 1))

    def count_silence(self, absent: Iterable[int], streak: Streak, now: float) -> None:
        """Add the time for which that wait has just been served, unless another wait has added it."""
        self.awaited_at = now
        if seconds := min(streak.last_step, now - self._counted_until):
            self._counted_until = now
            for rank in (each for each in absent if not self._membership.is_on_hold(each, now)):
                self._silences_to_change()[rank] = self.silences.get(rank, 0) + seconds

    def silence(self, rank: int, streak: Streak, is_for_a_restart: bool, now: float) -> float:
        """After a break, a host must find the leader again. A restart frees snapshots, so it allows more for that."""
        seconds = self.silences.get(rank, 0.0)
        has_had_time = streak.is_long(now, LOST_HOST_SECONDS if is_for_a_restart else FALLBACK_SECONDS)
        if seconds == math.inf or (has_had_time and self.searched_at >= streak.since):
            return seconds
        return min(seconds, now - streak.since, FALLBACK_SECONDS)

    def write_off(self, absent: Iterable[int]) -> None:
        """A restart has gone on without them. Nobody waits again until they show a sign of life."""
        for rank in absent:
            self._silences_to_change()[rank] = math.inf

    def go_on(self, record: Launch, absent: Collection[int], since: float, now: float) -> None:
        """Keep asking, for a wait that has been served since then."""
        pause = _ROUND_SECONDS + (delay := record.world_size / _RANKS_PER_SECOND)
        if now - self._summoned_at > pause:
            self.summon()
        is_due = now - self._search_began > pause and (not self._searching or self._searching.done())
        if (absent or self._told or self._emptied) and now - since > delay and (is_due or self._search_began < since):
            self._search_began = now
            self._searching = self._context.background.spawn(self.search(record))

    async def search(self, record: Launch) -> None:
        began, machines = clock.now(), defaultdict[str, dict[str, int]](dict)
        with contextlib.suppress(ShardlineError):  # while the storage fails, no search is whole
            cards = await self._context.addresses_left(self._launch)
            calling = self._membership.addresses(clock.now(), LAST_WORD_SECONDS + record.world_size / _RANKS_PER_SECOND)
            away = [each for each in hosts.recorded(record) if each.address and each.address not in calling]
            for address in sorted({*cards, *(each.address for each in away)} - calling):
                machines[_machine_of(address)][address] = record.roster or 0
            gone, others = defaultdict[str, list[Host]](list), defaultdict[str, dict[str, int]](dict)
            for host in away:
                gone[_machine_of(host.address)].append(host)
            for address, roster in self._context.agents_in_touch(self._launch.run).items():
                others[_machine_of(address)][address] = roster
            asks = (self._ask_machine(rosters, gone[each], others[each]) for each, rosters in machines.items())
            await run_all(asks, len(machines) or 1)
            self._told = {address: each for address, each in self._told.items() if each[0] >= began}
            self._emptied = {host: at for host, at in self._emptied.items() if host in gone[_machine_of(host.address)]}
            self.searched_at = max(self.searched_at, began)
            self._wake()

    async def _ask_machine(self, rosters: Mapping[str, int], away: Sequence[Host], others: Mapping[str, int]) -> None:
        """The `others` are asked last, so that they have found all that an agent has left which was dead by then."""
        replies = await run_all((self._ask(*each) for each in rosters.items()), len(rosters))
        dead = {address for address, reply in zip(rosters, replies, strict=True) if reply is True}
        self.dead.difference_update(rosters)
        self.dead |= dead
        near = list(others.items()) if dead else []
        told = [
            each
            for each in await run_all((self._ask(*each) for each in near), len(near) or 1)
            if isinstance(each, Told)
        ]
        shut_out = {
            at for at, each in zip(rosters, replies, strict=True) if isinstance(each, Told) and each.may_be_shut_out
        }
        for host in (each for each in away if each.address in rosters):
            if host.address in shut_out and host.agent:
                await self._context.invite(self._launch, named(host.agent, host.address), rosters[host.address])
            heirs = (each for each in told if each.host == host.name and each.folder is not None)
            if host.address in dead and any(host.folder in (0, each.folder) for each in heirs):
                self._emptied.setdefault(host, clock.now())
            else:
                self._emptied.pop(host, None)

    async def _ask(self, address: str, roster: int) -> Told | bool:
        """Without an answer, say whether the machine has turned the call down. A firewall may do that too."""
        began, request = clock.now(), AskHolding(self._launch, self._context.asker())
        try:
            with contextlib.closing(Client(roster_token(roster))) as client:
                told = await client.call(address, request, Told, silence_seconds=CONTROL_SECONDS)
        except ShardlineError as error:
            self._told.pop(address, None)
            return isinstance(error, AuthenticationError) or isinstance(error.__cause__, ConnectionRefusedError)
        self._told[address] = began, told.holding
        self._end_silence(told.holding.ranks)
        if any(each.ranks for each in told.holding.copies):
            self.late, self.answered_at = address, clock.now()
        self._wake()
        return told

    def _end_silence(self, ranks: Iterable[int]) -> None:
        for rank in ranks:
            self._context.silences.get(self._launch, {}).pop(rank, None)

    def _silences_to_change(self) -> dict[int, float]:
        if self._launch not in (silences := self._context.silences) and len(silences) >= _LAUNCHES_KEPT:
            del silences[next(iter(silences))]
        return silences.setdefault(self._launch, {})


def _machine_of(address: str) -> str:
    return address.rpartition(":")[0]
