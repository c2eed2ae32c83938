"""Takes a node out of the store. Repair moves what it holds; this decides when it may go.

    in service -> draining -> drained
               <-

A drained node's name is never used again, so even a deposed leader is right when it tells that node to empty itself.
"""

import logging
from collections.abc import Collection, Mapping
from functools import partial

import numpy as np

from shardline.coordinator.nodes.fragment_map import FragmentMap
from shardline.coordinator.nodes.health import NodeState, count_domains
from shardline.coordinator.nodes.manifests import ManifestStore
from shardline.coordinator.nodes.registry import NodeRegistry, ask
from shardline.coordinator.records import rules
from shardline.coordinator.records.quorum import WITNESSES_MIN
from shardline.coordinator.records.store import Records
from shardline.coordinator.upkeep.repair_plan import Barred, duplicates_to_move
from shardline.errors import NotFoundError, RefusedError
from shardline.format.records import STORE_KEY, SaveId, Store
from shardline.storage.placement import choose_code

log = logging.getLogger(__name__)


def set_draining(store: Store, name: str, is_draining: bool, nodes: Collection[NodeState]) -> None:
    if name in store.drained and not is_draining:
        raise RefusedError(f"{name} is drained already. To bring it back, start it with another --name.")
    if name in store.drained or (name in store.nodes and (name in store.draining) == is_draining):
        return
    if name not in store.nodes:
        raise NotFoundError(f"The store has no node named {name!r}. `shardline status` lists them.")
    if not is_draining:
        store.draining.remove(name)
        return
    in_service = store.nodes.keys() - store.draining
    now, then = (len(set(map(store.domain_of, names))) for names in (in_service, in_service - {name}))
    if then < WITNESSES_MIN or choose_code(then, then)[1] < choose_code(now, now)[1]:
        raise RefusedError(
            f"With {then} failure domains, new saves would have less redundancy. Add a node in a new domain first."
        )
    _require_live_domains([node for node in nodes if node.name in in_service], name)
    store.draining.append(name)


def _require_live_domains(in_service: Collection[NodeState], name: str) -> None:
    """Refuse a drain that would stop saves, since the other domains that it counts on are down."""
    live = [node for node in in_service if node.is_writable]
    if count_domains(node for node in live if node.name != name) < WITNESSES_MIN <= count_domains(live):
        down = ", ".join(sorted(node.name for node in in_service if not node.is_writable))
        raise RefusedError(
            f"Without {name}, saves would stop, since they cannot use {down}. Mend that, or add a node in a new "
            "domain first."
        )


class Drainer:
    def __init__(self, records: Records, registry: NodeRegistry, manifest_store: ManifestStore) -> None:
        self._records = records
        self._registry = registry
        self._manifest_store = manifest_store
        self._whole: dict[SaveId, object] = {}
        """For each checkpoint found whole on the nodes that stay, the registry's versions at that time."""
        self._awaited: set[NodeState] = set()
        self._open_at_start: dict[str, set[SaveId]] = {}
        """For each draining node, the saves that were open when this leader first saw it draining."""

    def look(self) -> None:
        before, draining = self._open_at_start, self._records.store.draining
        self._open_at_start = {name: before[name] if name in before else self._open_saves() for name in draining}

    def blocked_by(self) -> list[str]:
        """The nodes for which alone a drain waits, and which cannot store its record."""
        if not self._records.store.draining:
            return []
        return sorted(
            node.name for node in self._awaited if node.up and not (node.is_draining or node.takes_record_copies)
        )

    async def release(self, barred: Mapping[SaveId, Barred] | None = None) -> None:
        """Remove the draining nodes from the store, if every checkpoint is whole without them.

        Checking them all can take longer than the time between two commits, so each call builds on the last.
        """
        saves = [save for save, _ in self._manifest_store.checkpoints()]
        self._whole = {save: self._whole[save] for save in self._still_whole(saves)}
        awaited = set[NodeState]()
        for save in (each for each in saves if each not in self._whole):
            looks, staying = (self._registry.version_of(save), self._registry.nodes_version()), self._registry.staying()
            draining = [node for node in self._registry.nodes.values() if node.is_draining]
            can_leave = partial(_needs_only, staying, draining if self._registry.is_complete(save) else None)
            may_delete = partial(_may_still_delete, [node for node in staying if not self._has_heard(node)], draining)
            to_move = partial(duplicates_to_move, self._registry.up(), (barred or {}).get(save, {}))
            fragment_map = await self._manifest_store.fragment_map(save)
            is_whole = await ask(fragment_map, can_leave) and not await ask(fragment_map, to_move)
            if is_whole and (sharing := await ask(fragment_map, may_delete)):
                awaited.update(sharing)
            elif is_whole:
                self._whole[save] = looks
        self._awaited = awaited
        await self._records.update_store(self._let_go)

    def _let_go(self, store: Store) -> None:
        # Nothing is awaited between this check and `remove_node`, so no commit can come to rely on the node meanwhile.
        saves = [save for save, _ in self._manifest_store.checkpoints()]
        if self._still_whole(saves) == saves:
            idle = [node for name in store.draining if not self._holds_open_save(node := self._registry.nodes[name])]
            for name in [node.name for node in idle if self._records.release_witness(node)]:
                if not self._registry.nodes[name].up:
                    store.drained_while_down.append(name)
                self._registry.remove_node(name)
                del store.nodes[name]
                store.domains.pop(name, None)
                store.draining.remove(name)
                store.drained.append(name)
                log.info("%s is drained", name)

    def _has_heard(self, node: NodeState) -> bool:
        """Whether the node has listed all its changes since it stored the newest store record, and so every drain.

        It then refuses to delete a duplicate that relies on a draining node, even for a deposed leader.
        """
        if (report := node.node_report) is None or not report.page.is_last:
            return False
        return report.record_versions.get(STORE_KEY, 0) >= self._registry.record_copies[STORE_KEY].version

    def _still_whole(self, saves: list[SaveId]) -> list[SaveId]:
        nodes_version = self._registry.nodes_version()
        return [save for save in saves if self._whole.get(save) == (self._registry.version_of(save), nodes_version)]

    def _holds_open_save(self, node: NodeState) -> bool:
        """A node lists no fragment that is still streaming in, so any save from before the drain may be using it."""
        self.look()
        awaited = self._open_saves() - self._registry.stalled_saves
        return not awaited.isdisjoint([*node.holdings, *(self._open_at_start[node.name] if node.up else ())])

    def _open_saves(self) -> set[SaveId]:
        return {SaveId(name, serial) for name, run in self._records.runs.items() for serial in rules.open_serials(run)}


def _may_still_delete(
    unaware: Collection[NodeState], draining: Collection[NodeState], fragment_map: FragmentMap
) -> list[NodeState]:
    """The nodes that have not heard of the drain, share a fragment with a draining one, and could delete their copies.

    Other such nodes are not waited for, since a disk that takes no writes would never hear.
    """
    if not unaware or not fragment_map.among(unaware).shares_a_fragment_with(leaving := fragment_map.among(draining)):
        return []
    return [node for node in unaware if fragment_map.among([node]).shares_a_fragment_with(leaving)]


def _needs_only(
    staying: Collection[NodeState], draining: Collection[NodeState] | None, fragment_map: FragmentMap
) -> bool:
    """Whether every segment is whole on the nodes that stay. `draining` is None unless we know what all nodes hold.

    A segment that cannot be read cannot be made whole. It holds up only the nodes that may have a fragment of it.
    While any node is down, a segment may only seem to be lost, so it holds up every drain.
    """
    lacking = fragment_map.only(np.flatnonzero(fragment_map.among(staying).lacking() > 0))
    if not lacking.segments or draining is None:
        return not lacking.segments
    return bool((lacking.among(staying).tolerances() < 0).all()) and not any(lacking.among(draining).copies())
