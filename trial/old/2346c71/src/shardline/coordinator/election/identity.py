"""Keeps a misconfigured coordinator from leading. The coordinator judges itself, by what the storage nodes tell it.

An election settles who leads among the coordinators of one catalog. A standby that was started without `--etcd`, or
with the wrong one, wins an election of its own, and its catalog then looks lost or new. Nobody else can keep it from
that catalog or from the clients that call it, so it has to refuse itself. Clients then go on to the next address.

Every node calls every coordinator in its `--store`, and says where the catalog is that wrote its copy of the store's
record. A coordinator refuses itself in five cases:
- No node of its catalog's store has called it.
- Its catalog is blank or behind, and most nodes name another.
- It has no etcd, and most nodes list several coordinators and do not name its catalog.
- Most nodes name another catalog, and the leader does not see what it writes to its own, which is then a copy.
- The store's record in its etcd was written under other URLs, nothing has shown that they name the same etcd, and some
  coordinator may still use them. A leader on a copy would not depose the real one, which would then give an old step.
"""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import Callable, Collection

import msgspec

from shardline.catalog import Catalog
from shardline.coordinator.election.leadership import KnownLeader, shares_catalog
from shardline.coordinator.leader import Leader, LeaderSettings
from shardline.coordinator.records.lineage import is_majority
from shardline.coordinator.records.pieces import RECORDS_PREFIX
from shardline.errors import RefusedError, ShardlineError
from shardline.format.checksums import without_crc
from shardline.format.records import STORE_KEY, RecordCopy, Store
from shardline.protocol.coordinator_api import NodeHeartbeat
from shardline.protocol.operator_api import Diagnose, Diagnosis, GetStatus, Status
from shardline.rpc.client import Client
from shardline.runtime import clock
from shardline.runtime.tasks import in_thread

log = logging.getLogger(__name__)

_LOOK_SECONDS = 2.0
_FIRST_CALL_SECONDS = 3.0
"""How long a new coordinator waits for a node to call, before it says that none does."""
_ALL_CALL_SECONDS = 2.0
"""Every running node calls a coordinator that has refused it within this time."""
_RECENT_SECONDS = 10.0
_FORGET_SECONDS = 600.0
_ALIAS_PREFIX = "same-etcd/"
"""A key here says that a probe has shown two lists of URLs to name this etcd, so that a restart needs no new probe."""


def why_wrong_catalog(settings: LeaderSettings, calls: Collection[NodeHeartbeat]) -> str:
    """Return why these nodes belong to another catalog than this coordinator's, or nothing if they may not.

    A node that lists one coordinator never objects, since it can have no other. An emptied node names no catalog, and
    objects only to an embedded one, which several coordinators cannot share.
    """
    voters = [call for call in calls if call.origin.catalog or settings.is_catalog_embedded]
    objections = Counter(
        call.origin.catalog
        for call in voters
        if len(call.coordinators) > 1 and set(call.origin.catalog).isdisjoint(settings.catalog)
    )
    if not is_majority(objections.total(), len(voters)):
        return ""
    ours = ",".join(settings.catalog)
    if theirs := next((",".join(catalog) for catalog, _ in objections.most_common() if catalog), ""):
        return (
            f"its catalog is {ours}, but the storage nodes have their records from {theirs}. Stop it, or give both "
            "the same --etcd. If that other catalog is gone for good, run `shardline recover --move-catalog`."
        )
    return (
        f"its catalog is {ours}, which no other coordinator can share, but the storage nodes list several. Stop it, "
        "or give both the same --etcd. A store without etcd must have one address in the nodes' --store."
    )


class IdentityCheck:
    def __init__(self, catalog: Catalog, settings: LeaderSettings) -> None:
        self._catalog = catalog
        self._settings = settings
        self._started = clock.now()
        self._has_read_catalog = False
        self._store: tuple[str, Store] | None = None
        self._calls: dict[tuple[str, str], tuple[float, NodeHeartbeat]] = {}
        """The last heartbeat of each node and its time, by the node's name and address."""
        self._wrong_catalog = ""
        """The last result of `why_wrong_catalog`, which is too slow to call for every request in a large store."""
        self._is_shared: bool | None = None
        """Whether the leader saw our probe, or True if the store has moved to this catalog."""
        self._other_urls: tuple[str, ...] = ()
        """The etcd that the store's record names, unless that is known to be ours."""
        self.set_leader(None)

    def set_leader(self, leader: Leader | None) -> None:
        self._acting_leader = leader
        self._move_began: float | None = None

    def hear(self, call: NodeHeartbeat) -> None:
        _, last = self._calls.get((call.name, call.address), (0.0, None))
        self._calls[call.name, call.address] = clock.now(), call
        if last is None or (last.origin.catalog, last.coordinators) != (call.origin.catalog, call.coordinators):
            self._count_votes()

    @property
    def is_moving(self) -> bool:
        """Whether an operator has asked to recover into this catalog, so that it must accept the nodes' calls."""
        return self._move_began is not None

    async def begin_move(self, client: Client) -> None:
        """Accept the nodes for the rest of this term, and give them time to call again."""
        await self._require_that_no_other_serves(client)
        if self._move_began is None:
            self._move_began = clock.now()
        await asyncio.sleep(self._move_began + _ALL_CALL_SECONDS - clock.now())

    async def move_to_copy(self, client: Client) -> None:
        """At an operator's request, let this standby lead on a possible copy, unless another coordinator serves."""
        if self._calls and self._may_be_a_copy():  # only the nodes' calls say which other coordinators there are
            with contextlib.suppress(RefusedError):
                await self._require_that_no_other_serves(client)
                self.trust_catalog()

    def trust_catalog(self) -> None:
        self._is_shared = True

    def may_challenge(self) -> bool:
        """Whether this coordinator may take the lead from another."""
        return self._may_probe() and not self._may_be_a_copy()

    async def may_claim(self) -> bool:
        """Whether this coordinator may write the leader key. Somebody may just have loaded a copy into its etcd."""
        await self._read_catalog()
        return not self._may_be_a_copy()

    def store_id(self) -> str | None:
        """Which store a client would reach here, now or after an election."""
        if self._acting_leader:
            return None if self._acting_leader.is_blank_or_behind else self._acting_leader.store_id
        return self._store[0] if self._store and self.may_challenge() else None

    def refusal(self) -> str:
        """Why this coordinator keeps out of the store, if it does."""
        if self._acting_leader:
            return self._wrong_catalog if self._acting_leader.is_blank_or_behind else ""
        if self.may_challenge() or not self._has_read_catalog or clock.now() - self._started < _FIRST_CALL_SECONDS:
            return ""
        catalog = ",".join(self._settings.catalog)
        if self._is_shared is False:
            return f"its catalog, {catalog}, is a copy of the leader's. Stop it, or give both the same --etcd."
        if self._has_an_unshared_catalog():
            return self._wrong_catalog
        if self._calls and self._may_probe():
            return (
                f"its catalog, {catalog}, may be a copy of {','.join(self._other_urls)}, and no leader has said that "
                "it is not. Give all coordinators the same --etcd. If the store has moved here for good, stop the old "
                "coordinators and run `shardline recover --move-catalog`, without --dry-run."
            )
        if self._calls:
            return (
                f"its catalog, {catalog}, is not that of the storage nodes that call it. Stop it, or correct its "
                "--etcd or --dir. An etcd serves one store."
            )
        return (
            f"no storage node has called it, so it cannot tell that {catalog} is its own store's. Start the nodes, "
            "and check that their --store names it, that they can reach its --listen, and that it has their token."
        )

    async def run(self, client: Client, known_leader: Callable[[], KnownLeader]) -> None:
        logged = ""
        while True:
            pause = _LOOK_SECONDS
            try:
                if not self._acting_leader:
                    await self._read_catalog()
            except Exception as error:  # whatever the catalog answers, `campaign` reports it
                log.debug("Could not read the store's record: %s", error)
                pause /= 4
            self._count_votes()
            await self._probe(client, known_leader())
            if self._may_be_a_copy() and await self._have_all_moved(client, known_leader().address):
                self.trust_catalog()
            if (refusal := self.refusal()) != logged:
                log.warning("This coordinator is %s", f"refused: {refusal}" if refusal else "no longer refused")
                logged = refusal
            await asyncio.sleep(pause)

    async def _probe(self, client: Client, leader: KnownLeader) -> None:
        """A standby on a copy of the etcd could take over without deposing the leader, and both would then answer."""
        is_following = not self._acting_leader and leader.address and not leader.trouble
        other_urls = self._other_urls
        if not (self._wrong_catalog or other_urls):
            self._is_shared = self._is_shared or None
        elif (self._is_shared is None or (self._is_shared and other_urls)) and is_following and self._may_probe():
            with contextlib.suppress(ShardlineError):
                self._is_shared = await shares_catalog(self._catalog, client, leader.address)
                if self._is_shared and other_urls:
                    await in_thread(self._catalog.transact, {}, {self._alias_key(other_urls): b"probed"})
                    log.info("This coordinator shares its catalog with the leader, under another URL")

    async def _have_all_moved(self, client: Client, last_leader: str) -> bool:
        """Whether every coordinator answers, and has our etcd. None is then left to lead on the old one."""

        async def has_moved(address: str) -> bool:
            with contextlib.suppress(ShardlineError):
                diagnosis = await client.call(address, Diagnose(), Diagnosis, silence_seconds=_LOOK_SECONDS)
                return set(diagnosis.catalog) == set(self._settings.catalog)
            return False

        everyone = {*self._listed_coordinators(), last_leader} - {""}
        return bool(self._calls) and self._may_probe() and all(await asyncio.gather(*map(has_moved, sorted(everyone))))

    def _listed_coordinators(self) -> list[str]:
        return sorted({address for _, call in self._calls.values() for address in call.coordinators})

    async def _require_that_no_other_serves(self, client: Client) -> None:
        """The operator may have named only this coordinator. A move beside a serving leader would make two leaders."""

        async def serves(address: str) -> bool:
            with contextlib.suppress(ShardlineError):
                await client.call(address, GetStatus(), Status, silence_seconds=_ALL_CALL_SECONDS)
                return True
            return False

        listed = self._listed_coordinators()
        for address, is_serving in zip(listed, await asyncio.gather(*map(serves, listed)), strict=True):
            if is_serving:
                raise RefusedError(
                    f"Nothing was changed, since the coordinator at {address} still serves the store. To move the "
                    "catalog, stop the old coordinators first."
                )

    def _count_votes(self) -> None:
        # A node that was stopped loses its vote. But the age of a call is counted from the newest call, and not from
        # now, or a coordinator with the wrong catalog could take the lead whenever it is cut off from all nodes.
        newest = max((at for at, _ in self._calls.values()), default=0.0)
        self._calls = {who: each for who, each in self._calls.items() if each[0] > newest - _FORGET_SECONDS}
        recent = [call for at, call in self._calls.values() if at > newest - _RECENT_SECONDS]
        self._wrong_catalog = why_wrong_catalog(self._settings, recent)

    def _may_probe(self) -> bool:
        return self._has_read_catalog and not self._has_an_unshared_catalog() and self._is_called_by_its_store()

    def _may_be_a_copy(self) -> bool:
        return bool(self._other_urls) and not self._is_shared

    def _has_an_unshared_catalog(self) -> bool:
        """A copy of the leader's SQLite file looks sound at first, but it can only fall behind."""
        return (self._settings.is_catalog_embedded or self._is_shared is False) and bool(self._wrong_catalog)

    def _is_called_by_its_store(self) -> bool:
        """An emptied node has no store id, and is known by its name and address."""
        if self._store is None:
            return True
        store_id, store = self._store
        return any(
            call.origin.store_id == store_id if call.origin.store_id else store.nodes.get(call.name) == call.address
            for _, call in self._calls.values()
        )

    async def _read_catalog(self) -> None:
        self._store, self._other_urls = await in_thread(self._read_store)
        self._has_read_catalog = True

    def _read_store(self) -> tuple[tuple[str, Store] | None, tuple[str, ...]]:
        """Return the store's id and record, or None if they are missing or unreadable, and `_other_urls`. It blocks."""
        entry = self._catalog.get(RECORDS_PREFIX + STORE_KEY)
        with contextlib.suppress(msgspec.DecodeError):
            record_copy = msgspec.msgpack.decode(without_crc(entry.value if entry else b"") or b"", type=RecordCopy)
            store = record_copy.store_id, msgspec.msgpack.decode(record_copy.body, type=Store)
            urls, settings = record_copy.catalog, self._settings
            is_other = urls and not settings.is_catalog_embedded and set(urls).isdisjoint(settings.catalog)
            return store, urls if is_other and not self._catalog.get(self._alias_key(urls)) else ()
        return None, ()

    def _alias_key(self, other_urls: tuple[str, ...]) -> str:
        return _ALIAS_PREFIX + ",".join(sorted(other_urls + self._settings.catalog))
