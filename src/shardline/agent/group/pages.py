"""What a combiner keeps for its group's restores, since it never changes: a manifest's parts, and the owners.

Each page leaves the coordinator once. It goes to the one combiner that is its home, and the others ask that one.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Awaitable, Callable, Hashable, Sequence
from functools import partial

import msgspec

from shardline.errors import ShardlineError
from shardline.protocol.combiner_api import LendPages
from shardline.protocol.coordinator_api import LaunchId
from shardline.protocol.messages import Message
from shardline.protocol.restore_api import GetManifestHeader, GetOwners, GetPages, ManifestHeaderReply, Owners, Pages
from shardline.rpc.client import LeaderClient
from shardline.runtime import clock
from shardline.runtime.tasks import run_all

Lasting = GetManifestHeader | GetPages | GetOwners

PAGES_TOGETHER = 64
"""So many neighbours have one home. That is about a megabyte, which is worth a connection."""
_PAGES_AT_ONCE = 256
_KEEP_SECONDS = 10.0
_LEADER = ""

_Fetch = Callable[[list[int]], Awaitable[Sequence[bytes]]]


class _Shelf:
    """It makes one call at a time, for all that has been asked for meanwhile. Those who wait share a failure too."""

    def __init__(self, fetch: _Fetch) -> None:
        self.used_at = clock.now()
        self.failure: ShardlineError | None = None
        self._fetch, self._turn = fetch, asyncio.Lock()
        self._held, self._wanted = dict[int, bytes](), set[int]()

    async def get(self, numbers: Sequence[int]) -> list[bytes]:
        earlier_failure = self.failure
        while missing := set(numbers).difference(self._held):
            self._wanted |= missing
            async with self._turn:
                if self.failure and self.failure is not earlier_failure:
                    raise self.failure
                if not missing <= self._held.keys():
                    await self._fetch_some(sorted((self._wanted | missing) - self._held.keys())[:_PAGES_AT_ONCE])
        self.used_at = clock.now()
        return [self._held[each] for each in numbers]

    async def _fetch_some(self, numbers: list[int]) -> None:
        try:
            self._held.update(zip(numbers, await self._fetch(numbers), strict=True))
        except ShardlineError as error:
            self.failure, self._wanted = error, set()
            raise


class Shelves:
    """A store that is put back gives serials out again. So what is kept is only for hosts of the same `session`."""

    def __init__(
        self,
        launch: LaunchId,
        leader: LeaderClient,
        address: Callable[[], str],
        list_combiners: Callable[[], Awaitable[list[str]]],
    ) -> None:
        self._launch, self._leader, self._address, self._list_combiners = launch, leader, address, list_combiners
        self._shelves: dict[Hashable, _Shelf] = {}

    async def answer(self, request: Lasting, session: int) -> bytes:
        if isinstance(request, GetPages):
            return msgspec.msgpack.encode(Pages(await self._gather(request, session)))

        async def fetch(_: list[int]) -> list[bytes]:
            reply_type: type[Message] = Owners if isinstance(request, GetOwners) else ManifestHeaderReply
            return [msgspec.msgpack.encode(await self._leader.call(request, reply_type))]

        return (await self._shelf((session, msgspec.msgpack.encode(request)), fetch).get([0]))[0]

    async def lend(self, request: LendPages) -> Pages:
        return Pages(await self._pages_from(_LEADER, request.pages, request.session).get(request.pages.numbers))

    def forget_idle(self) -> None:
        self._shelves = {key: each for key, each in self._shelves.items() if clock.now() - each.used_at < _KEEP_SECONDS}

    async def _gather(self, request: GetPages, session: int) -> list[bytes]:
        async def get(home: str, numbers: list[int]) -> dict[int, bytes]:
            shelf = self._pages_from(home, request, session)
            if home not in (_LEADER, self._address()) and not shelf.failure:
                with contextlib.suppress(ShardlineError):
                    return dict(zip(numbers, await shelf.get(numbers), strict=True))
            return dict(zip(numbers, await self._pages_from(_LEADER, request, session).get(numbers), strict=True))

        async def list_homes(_: list[int]) -> list[bytes]:
            return ["\n".join(await self._list_combiners()).encode()]

        homes = (await self._shelf((session, request.save), list_homes).get([0]))[0].decode().split("\n")
        by_home = defaultdict[str, list[int]](list)
        for number in request.numbers:
            by_home[homes[number // PAGES_TOGETHER % len(homes)]].append(number)
        found = await run_all((get(*each) for each in by_home.items()), len(by_home))
        pages = {number: page for each in found for number, page in each.items()}
        return [pages[number] for number in request.numbers]

    def _pages_from(self, home: str, request: GetPages, session: int) -> _Shelf:
        async def fetch(numbers: list[int]) -> list[bytes]:
            pages = GetPages(request.save, numbers)
            lend = partial(self._leader.client.call, home, LendPages(self._launch, session, pages))
            return (await (lend(Pages) if home else self._leader.call(pages, Pages))).pages

        return self._shelf((session, request.save, home), fetch)

    def _shelf(self, key: Hashable, fetch: _Fetch) -> _Shelf:
        return self._shelves.get(key) or self._shelves.setdefault(key, _Shelf(fetch))
