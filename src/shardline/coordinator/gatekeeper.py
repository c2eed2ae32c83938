"""Keeps a misconfigured coordinator from leading, and tells the true leader of it.

A coordinator refuses itself, since nobody else can keep it from its catalog or from the clients that call it. It
does so in two cases: no node of its catalog's store has called it, or another coordinator has a better catalog for the
same nodes (precedence.py). It then answers as a standby does, and clients go on to the next address.
"""

import asyncio
import contextlib
import logging

from shardline import runtime
from shardline.catalog import Catalog
from shardline.coordinator import precedence
from shardline.coordinator.peers import POST_SECONDS, Callers, Peers, PostedRefusals, post_refusal, read_store
from shardline.coordinator.reign import Reign, Settings
from shardline.errors import ShardlineError, UnavailableError
from shardline.format.records import Store
from shardline.wire.client import Client
from shardline.wire.coordinator_api import Profile, Standing
from shardline.wire.tasks import in_thread

log = logging.getLogger(__name__)

_LOOK_SECONDS = 2.0
_FIRST_CALL_SECONDS = 3.0
"""How long a new coordinator waits for a node to call, before it says that none does."""


class Gatekeeper:
    def __init__(self, catalog: Catalog, client: Client, settings: Settings) -> None:
        self.callers = Callers()
        self._catalog = catalog
        self._client = client
        self._settings = settings
        self._process_id = runtime.new_id()
        self._started = runtime.now()
        self._has_read_catalog = False
        self._store: tuple[str, Store] | None = None
        self._lasting_refusal = self._logged_refusal = self._posted_refusal = ""
        self._posted_at = runtime.now()
        self._posted_by_others = PostedRefusals(catalog)
        self.set_reign(None)

    def set_reign(self, reign: Reign | None) -> None:
        """What peers said before this coordinator was elected cannot show that they have another catalog."""
        self._reign, self._peers = reign, Peers(self._client, self.callers)

    def may_challenge(self) -> bool:
        """Whether this coordinator may take the lead from another."""
        is_listed = self._store is None or self.callers.include_a_node_of(*self._store)
        return self._has_read_catalog and is_listed and not self._lasting_refusal

    def store_id(self) -> str | None:
        """Which store a client would reach here, now or after an election."""
        if self._reign:
            return self._reign.store_id if self._reign.standing == "sound" else None
        return self._store[0] if self._store and self.may_challenge() else None

    def refusal(self) -> str:
        """Why this coordinator keeps out of the store, if it does."""
        if self._reign:
            if self._reign.standing == "sound":  # every request of a healthy store passes here
                return ""
            me = self._profile(self._reign.standing, "")
            rivals = (each for each in self._peers.named_by_most_nodes() if precedence.gives_way(me, each[1]))
            return next((precedence.why_giving_way(me, other, address) for address, other in rivals), "")
        if self.may_challenge() or not self._has_read_catalog or runtime.now() - self._started < _FIRST_CALL_SECONDS:
            return ""
        return self._lasting_refusal or precedence.why_unlisted(self._settings.catalog, len(self.callers))

    async def look_for_rivals(self) -> None:
        """A leader whose catalog is blank or lost must do this before it accepts a node or begins a recovery."""
        if self._reign and self._reign.standing != "sound":
            await self._peers.ask(self._profile(self._reign.standing, ""))

    async def introduce(self, leader: Profile) -> Profile:
        """A deposed leader must not pass for the leader of a second catalog, so this asks the catalog first."""
        if reign := self._reign:
            try:
                await reign.confirm()
            except UnavailableError:
                return self._profile("standby", "")
        elif precedence.has_a_copy(me := self._profile("standby", ""), leader):
            self._lasting_refusal = precedence.why_giving_way(me, leader, leader.address)
        return self._profile(reign.standing if reign else "standby", self.refusal())

    async def run(self) -> None:
        while True:
            pause = _LOOK_SECONDS
            try:
                await (self._look_for_strangers(self._reign) if self._reign else self._look_at_catalog())
            except Exception as error:  # whatever the catalog answers, `campaign` and the leader's term report it
                log.debug("Could not look for strangers: %s", error)
                pause /= 4
            if (refusal := self.refusal()) != self._logged_refusal:
                log.warning("This coordinator is %s", f"refused: {refusal}" if refusal else "no longer refused")
                self._logged_refusal = refusal
            await asyncio.sleep(pause)

    async def _look_at_catalog(self) -> None:
        self._store, self._has_read_catalog = await in_thread(read_store, self._catalog), True
        refusal = self.refusal()
        if refusal != self._posted_refusal or (refusal and runtime.now() - self._posted_at > POST_SECONDS):
            await in_thread(post_refusal, self._catalog, self._settings.address, refusal)
            self._posted_refusal, self._posted_at = refusal, runtime.now()

    async def _look_for_strangers(self, reign: Reign) -> None:
        peers, me = self._peers, self._profile(reign.standing, "")
        await peers.ask(me)
        if me.standing != "sound":
            return
        faults: dict[str, str] = {}
        with contextlib.suppress(ShardlineError):
            faults |= await in_thread(self._posted_by_others.read)
        for address, answer in peers.latest().items():
            if not isinstance(answer, Profile):
                faults[address] = f"a storage node's --store names it, but {answer} Correct the one or the other."
            else:
                faults.pop(answer.address, None)  # what it says now is newer than what it has posted
                faults[address] = precedence.fault_of(me, answer)
        for address, fault in faults.items():
            if fault:
                reign.list_refused_coordinator(address, fault)

    def _profile(self, standing: Standing, refusal: str) -> Profile:
        settings = self._settings
        catalog = settings.catalog, settings.is_catalog_embedded
        return Profile(self._process_id, settings.address, *catalog, self.store_id(), standing, refusal)
