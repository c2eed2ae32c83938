"""Which coordinator leads.

The leader is whoever last wrote the leader key, and every transaction of its checks that key's revision.
So timing decides only how soon a standby takes over, never what is safe. A healthy store writes nothing
here: a standby that gets no answer posts a challenge, and takes over unless the leader removes it.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Mapping

from shardline.catalog import ABSENT, Catalog
from shardline.errors import ShardlineError, UnavailableError
from shardline.wire.client import Client
from shardline.wire.coordinator_api import IsLeading
from shardline.wire.messages import Done
from shardline.wire.tasks import in_thread

log = logging.getLogger(__name__)

_LEADER, _CHALLENGE = "leader", "leader-challenge"
_LOOK_SECONDS = 0.5
_CHALLENGE_SECONDS = 2.0
_CATALOG_SILENCE_SECONDS = 10.0


class Mandate:
    """The right to write to the catalog, for as long as nobody else has claimed it."""

    def __init__(self, catalog: Catalog, revision: int) -> None:
        self.catalog = catalog
        self.writes = 0
        self._revision = revision
        self._ended = asyncio.Event()

    async def write(self, key: str, old_revision: int, value: bytes) -> int:
        """Return the new revision. If it cannot be known whether the write happened, the mandate ends."""
        give_up = time.monotonic() + _CATALOG_SILENCE_SECONDS
        expect = {_LEADER: self._revision, key: old_revision}
        while time.monotonic() < give_up and not self._ended.is_set():
            with contextlib.suppress(UnavailableError):
                revision = await in_thread(self.catalog.transact, expect, {key: value})
                if revision is None:  # perhaps because of an earlier try whose reply was lost
                    entry = await in_thread(self.catalog.get, key)
                    if entry is None or entry.value != value:
                        break
                    revision = entry.revision
                self.writes += 1
                return revision
            await asyncio.sleep(_LOOK_SECONDS / 5)
        self._ended.set()
        raise UnavailableError("this coordinator no longer leads")

    async def confirm(self) -> None:
        """Raise unless what this leader knows is still the newest."""
        leader = await in_thread(self.catalog.get, _LEADER)
        if leader is None or leader.revision != self._revision:
            self._ended.set()
        if self._ended.is_set():
            raise UnavailableError("this coordinator no longer leads")

    async def defend(self, is_fit: Callable[[], bool]) -> None:
        """Remove challenges while fit to lead, and return when the mandate has ended."""
        confirmed = time.monotonic()
        while not self._ended.is_set() and time.monotonic() - confirmed < _CATALOG_SILENCE_SECONDS:
            with contextlib.suppress(UnavailableError):
                await self.confirm()
                confirmed = time.monotonic()
                challenge = await in_thread(self.catalog.get, _CHALLENGE)
                if challenge and is_fit():
                    await in_thread(self.catalog.transact, {_LEADER: self._revision}, {_CHALLENGE: None})
            await asyncio.sleep(0 if self._ended.is_set() else _LOOK_SECONDS)
        self._ended.set()


async def campaign(catalog: Catalog, client: Client, address: str) -> Mandate:
    """Return once this coordinator leads."""
    last_trouble = ""
    while True:
        try:
            expect = await _find_opening(catalog, client, address)
            claim = {_LEADER: address.encode(), _CHALLENGE: None}
            if expect and (revision := await in_thread(catalog.transact, expect, claim)):
                return Mandate(catalog, revision)
        except UnavailableError as error:
            if last_trouble != str(error):
                log.warning("The catalog is unavailable: %s", error)
            last_trouble = str(error)
        await asyncio.sleep(_LOOK_SECONDS)


async def _find_opening(catalog: Catalog, client: Client, address: str) -> Mapping[str, int] | None:
    """Return what must still be true for a claim to succeed, or None if the leader is well."""
    leader = await in_thread(catalog.get, _LEADER)
    if leader is None:
        return {_LEADER: ABSENT}
    unchanged = {_LEADER: leader.revision}
    if leader.value == address.encode():
        return unchanged
    with contextlib.suppress(ShardlineError):
        await client.call(leader.value.decode(), IsLeading(), Done, silence_seconds=2 * _LOOK_SECONDS)
        return None
    posted = await in_thread(catalog.get, _CHALLENGE)
    challenge = posted.revision if posted else await in_thread(catalog.transact, unchanged, {_CHALLENGE: b"?"})
    await asyncio.sleep(_CHALLENGE_SECONDS)
    return unchanged | {_CHALLENGE: challenge} if challenge else None
