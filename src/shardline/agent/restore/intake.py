"""What a host is taking in from its peers: how many requests share its link, and which peer keeps that link idle.

journal/scheduling-the-links.md has what each rule gains.
"""

import asyncio
import contextlib
from collections import defaultdict, deque
from collections.abc import AsyncIterator
from dataclasses import dataclass, field

from shardline.limits import PEER_KEEPALIVE_SECONDS, SILENT_PEER_SECONDS_MIN
from shardline.protocol.messages import Message, Queued
from shardline.protocol.peer_api import Served
from shardline.rpc.connection import Connection
from shardline.runtime import clock
from shardline.tiers.interface import EXTENTS_AT_ONCE

LOOK_SECONDS = SILENT_PEER_SECONDS_MIN / 8
_TURNS_MIN = 2
"""One request fills the link while the other ends and the next begins."""
_IDLE_FRACTION = 1 / 4
"""A link that brings less than this much of its usual rate counts as idle."""


@dataclass(eq=False)
class Transfer:
    """One request to a peer."""

    peer: str
    size: int
    connection: Connection | None = None
    began: float = field(default_factory=lambda: clock.now())
    queued_at: float | None = None
    """When the peer last said that it waits for storage or for room."""
    counted: int = 0
    counted_at: float = 0.0
    """When new bytes were last counted."""
    is_done: bool = False
    blame_for_silence: float = 0.0
    """The link's idle time that the wait for the peer's next word accounts for. That word clears it."""
    _moved_before: int | None = None

    def use(self, connection: Connection | None) -> None:
        self.connection = connection

    def hear(self, reply: Message) -> None:
        self.blame_for_silence = 0
        self.queued_at = clock.now() if isinstance(reply, Queued) else None
        if isinstance(reply, Served) and self.connection:
            self._moved_before = self.connection.bytes_moved()

    def count_new_bytes(self) -> int:
        before = self.counted
        if self.is_done:
            self.counted = self.size
        elif self.connection and self._moved_before is not None:
            self.counted = min(self.connection.bytes_moved() - self._moved_before, self.size)
        if self.counted > before:
            self.counted_at = clock.now()
        return self.counted - before

    @property
    def is_served(self) -> bool:
        return self._moved_before is not None

    @property
    def is_moving(self) -> bool:
        return self.counted > 0 and clock.now() - self.counted_at < SILENT_PEER_SECONDS_MIN

    @property
    def is_queued(self) -> bool:
        return self.queued_at is not None and clock.now() - self.queued_at < 2 * PEER_KEEPALIVE_SECONDS


class Intake:
    """A peer is judged by the time that it has cost this host, and not by how long a request takes.

    While the link is busy, a peer that sends nothing costs nothing. While it is idle, the peers that owe bytes share
    the blame. So one silent peer is soon given up, and many are waited for, since congestion is then the likelier cause
    and their blocks would all have to be read again. Only the blame for sending slowly adds up from one request to the
    next. A peer that answers at last was busy, and its silence is not held against it.
    """

    def __init__(self) -> None:
        self._transfers: list[Transfer] = []
        self._with_turn: set[Transfer] = set()
        self._waiting: deque[tuple[Transfer, asyncio.Future[None]]] = deque()
        self._looked_at = clock.now()
        self._ended_at: deque[float] = deque(maxlen=EXTENTS_AT_ONCE)
        self._arrived = 0
        self._usual_rate = self._weight = 0.0
        self._blame: defaultdict[str, float] = defaultdict(float)
        self._given_up = 0
        """How many peers have used up their time since a byte last came. A host that reaches none stops waiting."""

    @contextlib.asynccontextmanager
    async def taking(self, peer: str, size: int) -> AsyncIterator[Transfer]:
        """Wait for a turn. Turns are given in order, since that order keeps the hosts from asking the same owner."""
        transfer, turn = Transfer(peer, size), asyncio.get_running_loop().create_future()
        self._waiting.append((transfer, turn))
        try:
            self._give_turns()
            await turn
            yield transfer
            transfer.is_done, self._given_up = True, 0
            self._arrived += transfer.count_new_bytes()
            self._ended_at.append(clock.now())
            if clock.now() - transfer.began < LOOK_SECONDS:
                self.forgive(peer)
        finally:
            turn.cancel()
            self._with_turn.discard(transfer)
            if transfer in self._transfers:
                self._transfers.remove(transfer)
            self._give_turns()

    def is_held_up_by(self, peer: str) -> bool:
        """Call this every `LOOK_SECONDS` while a request to that peer lasts."""
        if (seconds := clock.now() - self._looked_at) >= LOOK_SECONDS / 2:
            self._look(seconds)
        return self._blame_of(peer) >= SILENT_PEER_SECONDS_MIN

    def forgive(self, peer: str) -> None:
        self._blame.pop(peer, None)

    def _blame_of(self, peer: str) -> float:
        return self._blame[peer] + sum(each.blame_for_silence for each in self._transfers if each.peer == peer)

    def _give_turns(self) -> None:
        """Many senders at once overflow a link's queue. But where requests are short, their delays must overlap."""
        turns = _TURNS_MIN + sum(clock.now() - each < LOOK_SECONDS for each in self._ended_at) * 3 // 4
        while self._waiting and len(self._with_turn) < turns:
            transfer, turn = self._waiting.popleft()
            if not turn.done():
                turn.set_result(None)
                transfer.began = clock.now()
                self._with_turn.add(transfer)
                self._transfers.append(transfer)

    def _look(self, seconds: float) -> None:
        rates = {each: each.count_new_bytes() / seconds for each in self._transfers}
        rate = sum(rates.values()) + self._arrived / seconds
        lasting = [each for each in self._transfers if each.began <= self._looked_at + LOOK_SECONDS / 2]
        self._looked_at, self._arrived = clock.now(), 0
        if rate > 0:  # The mean is over bytes and not over time, so that idle time does not become usual.
            self._weight += rate * seconds
            self._usual_rate += (rate - self._usual_rate) * rate * seconds / self._weight
        idle_rate = _IDLE_FRACTION * self._usual_rate
        seconds = min(seconds, 2 * LOOK_SECONDS)  # If this process was paused, no peer is to blame for that.
        for each in lasting:
            if rates[each] <= idle_rate / _TURNS_MIN:
                self._with_turn.discard(each)
            elif rates[each] > idle_rate:
                self.forgive(each.peer)
        if rate <= idle_rate:
            owing = {each.peer: each for each in reversed(lasting) if not each.is_queued}
            share = seconds / max(len(owing) - self._given_up, 1)
            for peer, oldest in owing.items():
                self._given_up += self._blame_of(peer) < SILENT_PEER_SECONDS_MIN <= self._blame_of(peer) + share
                if oldest.is_served:
                    self._blame[peer] += share
                else:
                    oldest.blame_for_silence += share
        self._give_turns()
