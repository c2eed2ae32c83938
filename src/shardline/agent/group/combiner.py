"""Gathers the requests of a group's hosts by their type, and hands each host its reply."""

import asyncio
import math
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from shardline.agent.group.batching import ask_together
from shardline.errors import UnavailableError
from shardline.limits import CONTROL_SECONDS, QUEUED_SECONDS
from shardline.protocol.combiner_api import Passed, PassOn
from shardline.protocol.coordinator_api import Watch
from shardline.protocol.messages import Failure, as_shardline_error
from shardline.rpc.client import LeaderClient
from shardline.runtime import clock
from shardline.runtime.tasks import TaskScope, wait_for_event

_LINGER_SECONDS = 0.2
"""The longest that a request waits for those of the other hosts. The last host's does not wait at all."""
_PAUSE_SECONDS = 0.4
"""A failure is held back for this long, since all the hosts will ask again at once."""
_GONE_SECONDS = 1.0
"""A host that lives nearly always has a request open."""


@dataclass
class _Host:
    address: str
    open: Counter[type] = field(default_factory=Counter)
    answered_at: float = math.inf


@dataclass(eq=False)
class _Batch:
    asked: list[PassOn] = field(default_factory=list)
    answers: list[Passed] = field(default_factory=list)
    is_full: asyncio.Event = field(default_factory=asyncio.Event)
    is_answered: asyncio.Event = field(default_factory=asyncio.Event)
    overdue_at: float = math.inf

    def answer(self, answers: list[Passed]) -> None:
        self.answers = answers
        self.is_answered.set()


class Combiner:
    def __init__(self, leader: LeaderClient) -> None:
        self._leader = leader
        self._hosts: dict[int, _Host] = {}
        self._forming: dict[type, _Batch] = {}
        self._unanswered: dict[_Batch, asyncio.Task[None]] = {}
        self._awaited: defaultdict[type, set[int]] = defaultdict(set)
        """The agents that have yet to make a request of this type, since all of them last had."""
        self._failing_since = math.inf
        self._background = TaskScope()

    def addresses(self) -> list[str]:
        """One for each host that it serves."""
        self._forget_gone()
        return [host.address for host in self._hosts.values()]

    def seconds_stuck(self) -> float:
        """For how long the coordinator has failed to answer. It is negative while all is well."""
        return clock.now() - min([self._failing_since, *(each.overdue_at for each in self._unanswered)])

    def answer_all(self, passed: Passed) -> None:
        for batch, task in self._unanswered.items():
            batch.answer([passed] * len(batch.asked))
            task.cancel()
        self._forming, self._unanswered, self._failing_since = {}, {}, math.inf

    async def pass_on(self, asked: PassOn, keep_alive: Callable[[], Awaitable[None]] | None = None) -> Passed:
        kind = type(asked.request)
        if (host := self._hosts.get(asked.agent)) is None:
            self._hosts[asked.agent] = host = _Host(asked.address)
        if (batch := self._forming.get(kind)) is None:
            self._forming[kind] = batch = _Batch()
            self._unanswered[batch] = self._background.spawn(self._send(kind, batch))
        place = len(batch.asked)
        batch.asked.append(asked)
        host.open[kind] += 1
        try:
            if self._is_last(asked.agent, kind):
                batch.is_full.set()
            while True:
                await wait_for_event(batch.is_answered, QUEUED_SECONDS)
                if batch.is_answered.is_set():
                    return batch.answers[place]
                if keep_alive:
                    await keep_alive()
        finally:
            host.open[kind] -= 1
            host.answered_at = clock.now()

    async def close(self) -> None:
        self.answer_all(Passed(Failure.of(UnavailableError("The group's combiner has stopped."))))
        await self._background.close()

    def _is_last(self, agent: int, kind: type) -> bool:
        if kind is Watch:  # News brings all hosts back. If a part of them went ahead, the group would stay split.
            return len(self._forming[kind].asked) >= len(self._hosts)
        if not self._awaited[kind]:
            self._awaited[kind] = {each for each, host in self._hosts.items() if not host.open[kind]}
        self._awaited[kind].discard(agent)
        return not self._awaited[kind]

    def _forget_gone(self) -> None:
        oldest = clock.now() - _GONE_SECONDS
        for agent, host in list(self._hosts.items()):
            if host.answered_at < oldest and not host.open.total():
                del self._hosts[agent]
                for awaited in self._awaited.values():
                    awaited.discard(agent)

    async def _send(self, kind: type, batch: _Batch) -> None:
        await wait_for_event(batch.is_full, _LINGER_SECONDS)
        del self._forming[kind]
        held_seconds = max(each.held_seconds for each in batch.asked)
        batch.overdue_at = clock.now() + held_seconds + CONTROL_SECONDS / 2
        try:
            batch.answer(await ask_together(self._leader, [each.request for each in batch.asked], held_seconds))
            self._failing_since = math.inf
        except Exception as error:
            self._failing_since = min(self._failing_since, clock.now())  # even a refusal may be this host's alone
            await asyncio.sleep(_PAUSE_SECONDS)
            batch.answer([Passed(Failure.of(as_shardline_error(error, "agent")))] * len(batch.asked))
        del self._unanswered[batch]
