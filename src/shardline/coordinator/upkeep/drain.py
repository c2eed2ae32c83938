"""Takes a node out of the store. Repair moves what it holds; this decides when it may go.

    in service -> draining -> drained
               <-

A drained node's name is never used again, so even a deposed leader is right when it tells that node to empty itself.
"""

import contextlib
import logging
import math
from collections.abc import Collection, Mapping
from functools import partial

import numpy as np

from shardline.coordinator.nodes.fragment_map import FragmentMap
from shardline.coordinator.nodes.health import NodeState, count_domains
from shardline.coordinator.nodes.manifests import MappedManifests
from shardline.coordinator.nodes.registry import NodeRegistry, ask
from shardline.coordinator.records import rules
from shardline.coordinator.records.store import Records
from shardline.coordinator.upkeep.repair_plan import Barred, duplicates_to_move
from shardline.errors import NotFoundError, RefusedError, ShardlineError
from shardline.format.records import SaveId
from shardline.format.store import Store
from shardline.limits import TRANSFER_SECONDS
from shardline.protocol.messages import Done
from shardline.protocol.node_api import CancelDrops, Fragment, Inspect, Inspected
from shardline.rpc.client import Client
from shardline.runtime import clock
from shardline.runtime.tasks import run_all
from shardline.tiers.nodes.placement import choose_code

log = logging.getLogger(__name__)

_DOMAINS_MIN = 2
_READS_AT_ONCE, _READING_SECONDS = 8, 5.0
"""Repair waits for a call of `release`, so one begins reads for only so long."""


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
    if then < _DOMAINS_MIN or choose_code(then, then)[1] < choose_code(now, now)[1]:
        raise RefusedError(
            f"With {then} failure domains, new saves would have less redundancy. Add a node in a new domain first."
        )
    _require_live_domains([node for node in nodes if node.name in in_service], name)
    store.draining.append(name)


def _require_live_domains(in_service: Collection[NodeState], name: str) -> None:
    """Refuse a drain that would stop saves, since the other domains that it counts on are down."""
    live = [node for node in in_service if node.is_writable]
    if count_domains(node for node in live if node.name != name) < _DOMAINS_MIN <= count_domains(live):
        down = ", ".join(sorted(node.name for node in in_service if not node.is_writable))
        raise RefusedError(
            f"Without {name}, saves would stop, since they cannot use {down}. Mend that, or add a node in a new "
            "domain first."
        )


class Drainer:
    def __init__(
        self, client: Client, records: Records, registry: NodeRegistry, manifest_store: MappedManifests
    ) -> None:
        self._client = client
        self._records = records
        self._registry = registry
        self._manifest_store = manifest_store
        self._whole: dict[SaveId, object] = {}
        """For each checkpoint found whole on the nodes that stay, the registry's versions at that time."""
        self._awaited: set[NodeState] = set()
        self._cancelled: dict[NodeState, tuple[int, float]] = {}
        """For each node that has cancelled its deletions, the `nodes_version` before that, and the time after it."""
        self._read: set[tuple[Fragment, str]] = set()
        """The copies that stay, with their nodes' addresses, which have been found intact during this drain."""
        self._open_at_start: dict[str, set[SaveId]] = {}
        """For each draining node, the saves that were open when this leader first saw it draining."""

    def look(self) -> None:
        before, draining = self._open_at_start, self._records.store.draining
        if not draining:
            self._read, self._whole, self._cancelled = set(), {}, {}
        self._open_at_start = {name: before[name] if name in before else self._open_saves() for name in draining}

    def blocked_by(self) -> list[str]:
        """The nodes for which alone a drain waits, and which can neither store its record nor cancel a deletion."""
        if not self._records.store.draining:
            return []
        return sorted(
            node.name for node in self._awaited if node.up and not (node.is_draining or node.can_store_records)
        )

    async def release(self, barred: Mapping[SaveId, Barred] | None = None) -> None:
        """Remove the draining nodes from the store, if every checkpoint is whole without them.

        Checking them all can take longer than the time between two commits, so each call builds on the last.
        """
        saves = [save for save, _ in self._manifest_store.checkpoints()]
        self._whole = {save: self._whole[save] for save in self._still_whole(saves)}
        awaited, until = set[NodeState](), clock.now() + _READING_SECONDS
        for save in (each for each in saves if each not in self._whole):
            looks, staying = (self._registry.version_of(save), self._registry.nodes_version()), self._registry.staying()
            draining = [node for node in self._registry.nodes.values() if node.is_draining]
            can_leave = partial(_needs_only, staying, draining if self._registry.is_complete(save) else None)
            unaware = [node for node in staying if not self._has_heard(node, nodes_version=looks[1])]
            may_delete = partial(_may_still_delete, unaware, draining)
            to_move = partial(duplicates_to_move, self._registry.up(), (barred or {}).get(save, {}))
            fragment_map = await self._manifest_store.fragment_map(save)
            is_whole = await ask(fragment_map, can_leave) and not await ask(fragment_map, to_move)
            if is_whole and (sharing := await ask(fragment_map, may_delete)):
                awaited.update(sharing)
            elif is_whole:
                leaving = [node for node in draining if node.up]
                if await self._are_intact(await ask(fragment_map, partial(_successors, save, staying, leaving)), until):
                    self._whole[save] = looks
        self._awaited = awaited - await self._cancel_drops(awaited)
        await self._records.update_store(self._let_go)

    async def _cancel_drops(self, awaited: Collection[NodeState]) -> set[NodeState]:
        """Have the nodes that cannot store the drain's record cancel their deletions, and return those that have."""
        nodes_version, done = self._registry.nodes_version(), set[NodeState]()
        for node in [each for each in self._registry.staying() if each in awaited and not each.can_store_records]:
            with contextlib.suppress(ShardlineError):  # the next call of `release` tries again
                if self._cancelled_at(node, nodes_version) == math.inf:
                    await self._client.call(node.named_address, CancelDrops(), Done)
                    self._cancelled[node] = nodes_version, clock.now()
                done.add(node)
        return done

    def _cancelled_at(self, node: NodeState, nodes_version: int) -> float:
        """Once the nodes have changed, a deletion that was planned since may rely on one that is draining now."""
        version, at = self._cancelled.get(node, (None, math.inf))
        return at if version == nodes_version else math.inf

    async def _are_intact(self, copies: list[tuple[Fragment, str]], until: float) -> bool:
        """A drained node empties itself, so the copies that stay are read first. Repair mends any that has rotted."""

        async def read(fragment: Fragment, node: str) -> None:
            if clock.now() < until:
                address, request = self._registry.named(node), Inspect(fragment)
                if (await self._client.call(address, request, Inspected, silence_seconds=TRANSFER_SECONDS)).is_intact:
                    self._read.add((fragment, node))

        await run_all((read(*each) for each in copies if each not in self._read), _READS_AT_ONCE)
        return self._read.issuperset(copies)

    def _let_go(self, store: Store) -> None:
        # Nothing is awaited between this check and `remove_node`, so no commit can come to rely on the node meanwhile.
        saves = [save for save, _ in self._manifest_store.checkpoints()]
        if self._still_whole(saves) == saves:
            idle = [node for name in store.draining if not self._holds_open_save(node := self._registry.nodes[name])]
            for name in [node.name for node in idle if node.name not in store.voters]:
                if not self._registry.nodes[name].up:
                    store.drained_while_down.append(name)
                self._registry.remove_node(name)
                del store.nodes[name]
                store.domains.pop(name, None)
                store.draining.remove(name)
                store.drained.append(name)
                log.info("%s is drained", name)

    def _has_heard(self, node: NodeState, nodes_version: int) -> bool:
        """Whether the node has listed all its changes since it stored the newest store record, and so every drain.

        It then refuses to delete a duplicate that relies on a draining node, even for a deposed leader.
        To have cancelled its deletions is as good, since only a leader that knows of the drain can plan new ones.
        """
        report, since = node.node_report, min(node.has_store_record_since, self._cancelled_at(node, nodes_version))
        return report is not None and report.page.is_last and node.asked_at >= since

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


def _successors(
    save: SaveId, staying: Collection[NodeState], leaving: Collection[NodeState], fragment_map: FragmentMap
) -> list[tuple[Fragment, str]]:
    """Return the copies that stay of the fragments which these nodes take with them."""
    gone, kept = (fragment_map.among(nodes).intact_copies() for nodes in (leaving, staying))
    return [
        (Fragment(save, segment, index), node)
        for segment, theirs, others in zip(fragment_map.segments, gone, kept, strict=True)
        for index, node in others
        if index in dict(theirs)
    ]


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
