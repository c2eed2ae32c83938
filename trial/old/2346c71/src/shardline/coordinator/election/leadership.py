"""Which coordinator leads.

The leader is whoever last wrote the leader key, and each of its transactions checks that key. So timing decides only
how soon a standby takes over, never what is safe. The key holds the leader's address and a random word, because a
catalog that was rolled back can give the same revision to another claim.

A healthy store writes nothing here. A standby that gets no answer posts a challenge, and takes over unless the leader
removes it. The challenge says how well the standby is connected, and the leader leaves it in place if it wants to step
down (transfer.py). A leader whose terms keep ending gets no challenge, since each of its claims would remove that.
"""

import asyncio
import contextlib
import logging
import threading
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field

import msgspec

from shardline.catalog import ABSENT, Catalog, Entry, TooLargeError
from shardline.errors import AuthenticationError, NotFoundError, ShardlineError, UnavailableError
from shardline.protocol.coordinator_api import CandidateInfo, FindProbe, IsLeading
from shardline.protocol.messages import Done
from shardline.rpc.client import Client
from shardline.runtime import clock
from shardline.runtime.tasks import in_thread

log = logging.getLogger(__name__)

_LEADER, _CHALLENGE = "leader", "leader-challenge"
_PROBE_PREFIX = "probe/"
_LOOK_SECONDS = 0.5
_CHALLENGE_SECONDS = 2.0
_CATALOG_SILENCE_SECONDS, _CATALOG_MISSES = 10.0, 3
"""A leader steps down once it has not reached the catalog for this long, and this many tries in a row have failed.

A try takes 3 to 4 s to fail if etcd is out of reach, and 7 s if it is only slow.
"""
_FAILURES_MAX, _FAILURES_SECONDS = 3, 300.0
_WRITE_SECONDS = 30.0
"""Long enough to find out what became of a write that a slow etcd gave up waiting for."""


class Leadership:
    """The right to write to the catalog, for as long as nobody else has claimed it."""

    def __init__(self, catalog: Catalog, revision: int, value: str) -> None:
        self.catalog = catalog
        self.claim = Entry(value.encode(), revision)
        """The leader key, as this coordinator wrote it."""
        self.writes = 0
        self._newest_write = revision, _LEADER
        self._ended = threading.Event()

    async def write(
        self, key: str, old_revision: int, value: bytes, also: Mapping[str, bytes | None] | None = None
    ) -> int:
        """Return the new revision. If it cannot be known whether the write happened, the leadership ends.

        `also` is applied in the same transaction.
        After `TooLargeError` the write has not happened, and the leadership goes on.
        """
        give_up, is_in_doubt = clock.now() + _WRITE_SECONDS, False
        expect: dict[str, int | Entry] = {_LEADER: self.claim, key: old_revision}
        while clock.now() < give_up and not self._ended.is_set():
            # If an earlier try got no answer, another member may have taken it.
            with contextlib.suppress(UnavailableError, *([TooLargeError] if is_in_doubt else [])):
                # If a try got no answer, read the key before writing again, which would slow a slow etcd further. If
                # the new try is refused, read once more, since an earlier try may have succeeded in between.
                revision = (
                    (is_in_doubt and await self._revision_of(key, value))
                    or await in_thread(self.catalog.transact, expect, {**(also or {}), key: value})
                    or await self._revision_of(key, value)
                )
                if not revision:
                    break
                self.writes += 1
                self._newest_write = max(self._newest_write, (revision, key))
                return revision
            is_in_doubt = True
            await asyncio.sleep(_LOOK_SECONDS / 5)
        self._ended.set()
        raise UnavailableError("this coordinator no longer leads")

    def end(self) -> None:
        self._ended.set()

    async def confirm(self) -> None:
        """Raise `UnavailableError` if another coordinator leads, or the catalog has lost this leader's last write."""
        await in_thread(self._confirm)

    async def find_probe(self, name: str) -> None:
        """Raise `NotFoundError` if a standby wrote this probe to another catalog than ours."""
        entry = await in_thread(self.catalog.get, _PROBE_PREFIX + name)
        await self.confirm()
        if entry is None:
            raise NotFoundError("the leader's catalog has no such probe")

    async def defend(self, gives_way_to: Callable[[CandidateInfo], bool]) -> None:
        """Remove the challenges of all other standbys, and return when the leadership has ended.

        This runs on its own thread, since the event loop can stall for a second when thousands of hosts join at once.
        """
        try:
            await asyncio.to_thread(self._defend, gives_way_to)
        finally:
            self._ended.set()

    async def _revision_of(self, key: str, value: bytes) -> int | None:
        entry = await in_thread(self.catalog.get, key)
        return entry.revision if entry and entry.value == value else None

    def _confirm(self) -> None:
        revision, key = self._newest_write
        leader = self.catalog.get(_LEADER)
        written = self.catalog.get(key)  # a rollback can undo this and leave the leader key as it is
        if leader != self.claim or written is None or written.revision < revision:
            self._ended.set()
        if self._ended.is_set():
            raise UnavailableError("this coordinator no longer leads")

    def _defend(self, gives_way_to: Callable[[CandidateInfo], bool]) -> None:
        confirmed, misses = clock.now(), 0
        while not self._ended.is_set():
            if misses >= _CATALOG_MISSES and clock.now() - confirmed >= _CATALOG_SILENCE_SECONDS:
                return
            misses += 1
            with contextlib.suppress(UnavailableError):
                self._confirm()
                confirmed, misses = clock.now(), 0
                if (challenge := self.catalog.get(_CHALLENGE)) and not gives_way_to(_challenger(challenge)):
                    self.catalog.transact({_LEADER: self.claim}, {_CHALLENGE: None})
            clock.sleep(_LOOK_SECONDS, unless=self._ended)


SAME_ADDRESS = "it advertises {}, and so does the leader. Give each coordinator its own --advertise."


@dataclass
class KnownLeader:
    """What a standby last learnt of the leader."""

    address: str = ""
    trouble: str = ""
    """Why the leader did not confirm that it leads, or "" if it did."""
    claim: Entry | None = None
    reclaimed_at: list[float] = field(default_factory=list)
    """When that coordinator was lately seen to have begun another term."""

    def keeps_failing(self, address: str, claim: Entry) -> bool:
        """Take note of the leader key. Each new term counts as a failure, and so does the last call, if it failed."""
        now, is_same = clock.now(), address == self.address
        self.reclaimed_at = [
            at for at in self.reclaimed_at[-_FAILURES_MAX:] if is_same and at > now - _FAILURES_SECONDS
        ]
        if is_same and self.claim not in (None, claim):
            self.reclaimed_at.append(now)
        self.claim = claim
        return len(self.reclaimed_at) + bool(self.trouble) >= _FAILURES_MAX


async def campaign(
    catalog: Catalog,
    client: Client,
    address: str,
    known: KnownLeader | None = None,
    may_challenge: Callable[[], bool] = lambda: True,
    last: Leadership | None = None,
    describe: Callable[[], CandidateInfo] | None = None,
    may_claim: Callable[[], Awaitable[bool]] | None = None,
) -> Leadership:
    """Return once this coordinator leads, and keep `known` up to date until then. `last` is from its last term."""
    last_trouble, known = "", known or KnownLeader()
    while True:
        try:
            me = describe() if describe else CandidateInfo(address)
            expect = await _find_opening(catalog, client, me, known, may_challenge, last)
            value = f"{address} {clock.new_name(8)}"
            claim = {_LEADER: value.encode(), _CHALLENGE: None}
            if (
                expect
                and (may_claim is None or await may_claim())
                and (revision := await in_thread(catalog.transact, expect, claim))
            ):
                return Leadership(catalog, revision, value)
        except Exception as error:  # a standby must survive any error of the catalog
            if last_trouble != str(error):
                log.warning("The catalog is unavailable: %s", error, exc_info=not isinstance(error, ShardlineError))
            last_trouble = str(error)
        await asyncio.sleep(_LOOK_SECONDS)


async def shares_catalog(catalog: Catalog, client: Client, leader: str) -> bool:
    """Whether the leader sees what we write. Nothing else tells a copy of its etcd from a second URL for it."""
    name = clock.new_name(8)
    try:
        await in_thread(catalog.transact, {}, {_PROBE_PREFIX + name: b"probe"})
        await client.call(leader, FindProbe(name), Done, silence_seconds=_CHALLENGE_SECONDS)
    except NotFoundError:
        return False
    finally:
        with contextlib.suppress(UnavailableError):
            await in_thread(catalog.transact, {}, {_PROBE_PREFIX + name: None})
    return True


async def _find_opening(
    catalog: Catalog,
    client: Client,
    me: CandidateInfo,
    known: KnownLeader,
    may_challenge: Callable[[], bool],
    last: Leadership | None,
) -> Mapping[str, int | Entry] | None:
    """Return what must still be true for a claim to succeed, or None if the leader is well."""
    leader = await in_thread(catalog.get, _LEADER)
    if leader is None:
        return {_LEADER: ABSENT}
    unchanged: dict[str, int | Entry] = {_LEADER: leader}
    address = leader.value.decode(errors="replace").partition(" ")[0]
    if known.keeps_failing(address, leader) and address != me.address and me.nodes and may_challenge():
        log.warning("The leader at %s keeps beginning new terms, so this coordinator claims the lead", address)
        return unchanged
    try:
        await client.call(address, IsLeading(me), Done, silence_seconds=2 * _LOOK_SECONDS)
    except ShardlineError as error:
        # The key may name our address because we wrote it, or because another coordinator advertises the same one by
        # mistake. Two such would keep deposing each other. So we reclaim the key at once only if there is no sign of
        # another process: the call's token was not refused, and nobody has written the key since our last term.
        is_another = isinstance(error, AuthenticationError) or (last is not None and last.claim != leader)
        if address == me.address and not is_another:
            return unchanged
        known.address, known.trouble = address, str(error)
    else:
        if address == me.address and known.address != me.address:
            log.warning("This coordinator is refused: %s", SAME_ADDRESS.format(me.address))
        known.address, known.trouble = address, ""
        return None
    if not may_challenge():
        return None
    posted = await in_thread(catalog.get, _CHALLENGE)
    post = {_CHALLENGE: msgspec.msgpack.encode(me)}
    challenge = posted.revision if posted else await in_thread(catalog.transact, unchanged, post)
    await asyncio.sleep(_CHALLENGE_SECONDS)
    return unchanged | {_CHALLENGE: challenge} if challenge else None


def _challenger(challenge: Entry) -> CandidateInfo:
    try:
        return msgspec.msgpack.decode(challenge.value, type=CandidateInfo)
    except msgspec.DecodeError:  # an earlier release left it
        return CandidateInfo("")
