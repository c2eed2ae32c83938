"""Finds the agents that have a save in their warm cache.

The leader asks on demand, since most saves are never restored. Each question takes a new connection. So of many agents,
those that are in touch are taken to have the save, and the others are left to the readers' combiners to ask.
"""

import asyncio
import contextlib
from collections.abc import Callable, Collection, Sequence

import numpy as np

from shardline.errors import ShardlineError
from shardline.format.records import SaveId
from shardline.limits import WARM_ANSWER_SECONDS
from shardline.protocol.peer_api import IsWarm, Warm
from shardline.rpc.client import Client
from shardline.rpc.config import split_named
from shardline.runtime import clock
from shardline.runtime.tasks import TaskScope, run_all

_FRESH_SECONDS = 10.0
"""It is longer if more agents were asked than `_ASKED_AT_ONCE`."""
_ASKED_AT_ONCE = 256


class _Poll:
    def __init__(
        self,
        client: Client,
        save: SaveId,
        keepers: Sequence[tuple[str, int]],
        in_touch: Collection[str],
    ) -> None:
        self.addresses = [address for address, _ in keepers]
        self.stops = np.cumsum([count for _, count in keepers])
        self.willing = {address for address in self.addresses if split_named(address)[1] in in_touch}
        self.last_news = clock.now()
        # A manifest of an earlier release has addresses without names, and none of its agents can still answer.
        unknown = [address for address in self.addresses if address not in self.willing and split_named(address)[0]]
        self.unasked, self.asked = set(unknown), 0
        self.asking: asyncio.Task[object] | None = None
        self._asks = (self._ask(client, save, address) for address in unknown)

    def begin(self, background: TaskScope) -> asyncio.Task[object]:
        if not self.asking:
            self.asked, self.unasked, self.last_news = len(self.unasked), set(), clock.now()
            self.asking = background.spawn(run_all(self._asks, min(self.asked, _ASKED_AT_ONCE)))
        return self.asking

    async def _ask(self, client: Client, save: SaveId, address: str) -> None:
        with contextlib.suppress(ShardlineError):
            if (await client.call(address, IsWarm(save), Warm)).is_warm:
                self.willing.add(address)
                self.last_news = clock.now()
        client.hang_up(address)  # agents come and go, and are seldom asked twice


class WarmLookup:
    def __init__(self, client: Client, background: TaskScope) -> None:
        self._client = client
        self._background = background
        self._polls: dict[SaveId, _Poll] = {}

    def begin_asking(
        self, save: SaveId, keepers: Sequence[tuple[str, int]], in_touch: Callable[[], Collection[str]]
    ) -> None:
        """An agent that lacks the save tells its readers so at once. Only a lost host would keep them waiting."""
        if save not in self._polls and keepers:
            are_many = len(keepers) > _ASKED_AT_ONCE
            self._polls[save] = poll = _Poll(self._client, save, keepers, in_touch() if are_many else ())
            if not are_many:
                poll.begin(self._background)
            self._background.spawn(self._expire(save))

    async def of(self, save: SaveId, numbers: Sequence[int], is_for_a_group: bool) -> tuple[list[str], list[str]]:
        """Return for each segment the agent that has it cached, or "", and those of them that have not been asked."""
        if (poll := self._polls.get(save)) is None:
            return [""] * len(numbers), []
        asking = poll.asking if is_for_a_group else poll.begin(self._background)
        while asking and not asking.done() and (left := poll.last_news + WARM_ANSWER_SECONDS - clock.now()) > 0:
            await asyncio.wait([asking], timeout=left)
        keepers = list(map(poll.addresses.__getitem__, np.searchsorted(poll.stops, numbers, "right").tolist()))
        offered = [each if each in poll.willing or each in poll.unasked else "" for each in keepers]
        return offered, sorted(poll.unasked.intersection(keepers))

    async def _expire(self, save: SaveId) -> None:
        await asyncio.sleep(_FRESH_SECONDS)
        if asking := (poll := self._polls[save]).asking:
            await asyncio.wait([asking])
            await asyncio.sleep(_FRESH_SECONDS * max(0, poll.asked / _ASKED_AT_ONCE - 1))
        del self._polls[save]
