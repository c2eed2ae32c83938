"""An operator's announcement that one failure domain will be away for a while, so that repair does not rebuild it.

The store's record has the time that is left, and no time of day, since a new leader's clock may differ. The leader
counts down on its own clock, and records what is left once a minute. So a change of leader prolongs the maintenance by
at most that minute and the time without a leader.
"""

import asyncio
import logging
from collections.abc import Callable

from shardline.coordinator.nodes.fragment_map import FragmentMap
from shardline.coordinator.nodes.manifests import ManifestStore
from shardline.coordinator.nodes.registry import NodeRegistry, ask
from shardline.coordinator.records.store import Records
from shardline.errors import InvalidInputError, NotFoundError, RefusedError, ShardlineError, UnavailableError
from shardline.format.records import Maintenance, Store
from shardline.runtime import clock

log = logging.getLogger(__name__)

_HOURS_MAX = 8
"""Checkpoints have less margin meanwhile, so a wrong unit must not stop repair for days."""
_LOOK_SECONDS, _RECORD_SECONDS = 1.0, 60.0

_Change = Callable[[Store], None]


class MaintenanceTimer:
    def __init__(self, records: Records, registry: NodeRegistry, manifest_store: ManifestStore) -> None:
        self._records = records
        self._registry = registry
        self._manifest_store = manifest_store
        self._recorded_at = clock.now()

    def current(self) -> Maintenance | None:
        """Return the maintenance with the time that is left now, or None if it is over."""
        recorded, passed = self._records.store.maintenance, clock.now() - self._recorded_at
        if recorded is None or passed >= recorded.seconds_left:
            return None
        return Maintenance(recorded.domain, recorded.seconds_left - passed)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_LOOK_SECONDS)
            recorded = self._records.store.maintenance
            if recorded and clock.now() - self._recorded_at >= min(recorded.seconds_left, _RECORD_SECONDS):
                await self._records.update_store(lambda store: self._record(store, self.current()))

    async def announce(self, domain: str, seconds: float | None, guarded: Callable[[_Change], _Change]) -> None:
        """Begin the domain's maintenance or set its time anew. With None for `seconds`, end it."""

        def change(store: Store) -> None:
            if not (other := self.current()) or other.domain == domain:
                self._record(store, None if seconds is None else Maintenance(domain, seconds))
            elif seconds is not None:
                raise RefusedError(f"Domain {other.domain!r} is under maintenance, and only one can be at a time.")

        domains = {node.domain for node in self._registry.nodes.values()}
        if current := self.current():
            domains.add(current.domain)  # its nodes may have been drained since
        if domain not in domains:
            raise NotFoundError(f"The store has no failure domain named {domain!r}. `shardline status` lists them.")
        if seconds is not None:
            if not 0 < seconds <= _HOURS_MAX * 3600:
                raise InvalidInputError(
                    f"Maintenance must last above 0 and at most {_HOURS_MAX} hours, and this would be "
                    f"{seconds / 3600:g} hours. If the work takes longer, announce it again before the time is up."
                )
            await self._require_readable_without(domain)
        await self._records.update_store(guarded(change))

    def _record(self, store: Store, maintenance: Maintenance | None) -> None:
        if store.maintenance and not maintenance:
            log.info("The maintenance of domain %s is over", store.maintenance.domain)
        store.maintenance, self._recorded_at = maintenance, clock.now()

    async def _require_readable_without(self, domain: str) -> None:
        registry = self._registry
        await registry.refresh()
        for save, checkpoint in list(self._manifest_store.checkpoints()):
            await asyncio.sleep(0)
            if not registry.is_listed(save):
                raise UnavailableError("the leader has yet to hear what the storage nodes hold")
            try:
                fragment_map = await self._manifest_store.fragment_map(save)
                others = [node for node in registry.up() if node.domain != domain]
                is_readable = await ask(fragment_map.among(others), FragmentMap.tolerance) >= 0
            except ShardlineError:  # the manifest is out of reach, or has been retired
                is_readable = False
            if not is_readable and not registry.is_dead(save):
                raise RefusedError(
                    f"Without domain {domain!r}, step {checkpoint.step} of run {save.run!r} could not be restored. "
                    "Start the nodes that are down, or wait for repair. `shardline ls` shows each step's margin."
                )
