"""Finds the agents that have a save in their warm cache.

The leader asks on demand, since most saves are never restored.
"""

import asyncio
import contextlib
from collections.abc import Callable, Collection, Sequence

import numpy as np

from shardline.errors import ShardlineError
from shardline.format.records import SaveId
from shardline.protocol.peer_api import IsWarm, Warm
from shardline.rpc.client import Client
from shardline.rpc.config import split_named
from shardline.runtime import clock
from shardline.runtime.tasks import TaskScope, run_all

_ANSWER_SECONDS = 0.25
"""What a restore waits at most for a host that is lost, beyond the time that it takes to plan."""
_FRESH_SECONDS = 10.0
"""It is longer if more agents were asked than `_ASKED_AT_ONCE`."""
_ASKED_AT_ONCE = 256


class _Poll:
    def __init__(
        self,
        client: Client,
        background: TaskScope,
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
        self.asked = len(unknown)
        asks = (self._ask(client, save, address) for address in unknown)
        self.asking = background.spawn(run_all(asks, min(len(keepers), _ASKED_AT_ONCE)))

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
        """Each question takes a new connection. So of many agents, those that are in touch are taken to have the save.

        If one has not, it tells its readers so at once. Only a lost host would keep them waiting.
        """
        if save not in self._polls and keepers:
            spared = in_touch() if len(keepers) > _ASKED_AT_ONCE else ()
            self._polls[save] = _Poll(self._client, self._background, save, keepers, spared)
            self._background.spawn(self._expire(save))

    async def of(self, save: SaveId, segment_numbers: Sequence[int]) -> list[str]:
        """Return for each segment the address of the agent that has it cached, or "" if none has."""
        if (poll := self._polls.get(save)) is None:
            return [""] * len(segment_numbers)
        while not poll.asking.done() and (left := poll.last_news + _ANSWER_SECONDS - clock.now()) > 0:
            await asyncio.wait([poll.asking], timeout=left)
        hosts = np.searchsorted(poll.stops, segment_numbers, "right").tolist()
        return [poll.addresses[host] if poll.addresses[host] in poll.willing else "" for host in hosts]

    async def _expire(self, save: SaveId) -> None:
        await asyncio.wait([self._polls[save].asking])
        await asyncio.sleep(_FRESH_SECONDS * max(1, self._polls[save].asked / _ASKED_AT_ONCE))
        del self._polls[save]
