"""Has the nodes delete files that a committed save does not need, and that would otherwise last as long as the save.

Orphans are segments that the save's manifest does not name. An upload leaves them when it gives a segment up, or when
its agent dies and another begins again. A committed manifest never changes, so they are safe to delete, whoever leads
and whatever becomes of the catalog.

Duplicates are left when a node comes back whose fragments were rebuilt elsewhere. The leader only suggests that one
should go. Its node first has the other copy read in full, and keeps its own if that one is about to go too. A duplicate
on a disk that is short of room goes first, and does not wait for `CALM_SECONDS` or for an idle store.

When it has no duplicates to delete, the collector makes some on emptier disks, to level the disks (level.py).

Nothing else is collected here. In particular, a save is never deleted just because the catalog does not know it.
"""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from shardline.coordinator.nodes.fragment_map import FragmentMap
from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.nodes.manifests import MappedManifests
from shardline.coordinator.nodes.registry import NodeRegistry, ask
from shardline.coordinator.upkeep.headroom import is_short_of_room
from shardline.coordinator.upkeep.level import Batch
from shardline.errors import ShardlineError
from shardline.format.records import Checkpoint, SaveId
from shardline.format.segments import Segment
from shardline.limits import TRANSFER_SECONDS
from shardline.protocol.listing import unpack_holdings
from shardline.protocol.messages import Done
from shardline.protocol.node_api import DropDuplicates, DropOrphans, Fragment
from shardline.rpc.client import Client
from shardline.runtime import clock
from shardline.tiers.nodes.redundancy import tolerance_of, well_placed

log = logging.getLogger(__name__)

_PAUSE_SECONDS = 10.0
CALM_SECONDS = 600.0
"""Duplicates stay until no node has come, gone or changed for this long, since another failure may need them."""
_DUPLICATES_AT_ONCE = 1024
_BATCH_SECONDS, _BATCH_SEGMENTS_IN_VAIN = 300.0, 4096
"""A batch of copies ends after this long, or after a search of this many segments has found nothing to copy."""


class Duplicate(NamedTuple):
    fragment: Fragment
    address: str
    other_copy: str
    relies_on: tuple[str, ...]


def find_orphans(holdings: Mapping[NodeState, bytes], segments: Sequence[Segment]) -> dict[NodeState, list[int]]:
    nodes, orphans = list(holdings), dict[NodeState, list[int]]()
    holders, ids, _ = unpack_holdings(list(holdings.values()))
    is_orphan = ~np.isin(ids, np.array([segment.id for segment in segments], np.int64))
    for holder, segment_id in zip(holders[is_orphan].tolist(), ids[is_orphan].tolist(), strict=True):
        orphans.setdefault(nodes[holder], []).append(segment_id)
    return orphans


def find_duplicates(
    save: SaveId, donors: Sequence[str], sound: Collection[NodeState], fragment_map: FragmentMap
) -> list[Duplicate]:
    """Find at most one duplicate of each segment, without which it keeps its margin and its width on `sound` nodes.

    `donors` are the addresses of the nodes that may lose a copy. The first of them that can spare one is chosen.
    """
    placed = fragment_map.among(sound)
    columns = np.flatnonzero(placed.has_duplicates() & ~placed.has_damage())
    placed, names = placed.only(columns), {placed.places[node][0]: node.name for node in placed.nodes}
    ranks, found = {address: rank for rank, address in enumerate(donors)}, list[Duplicate]()
    rows = zip(placed.segments, placed.copies(), fragment_map.only(columns).intact_copies(), strict=True)
    for segment, copies, all_copies in rows:
        counts, margin = Counter(index for index, _ in copies), partial(tolerance_of, segment.k, fragment_map.domains)
        for _, index, address in sorted((ranks[at], i, at) for i, at in copies if at in ranks and counts[i] > 1):
            rest = [each for each in copies if each != (index, address)]
            in_place = well_placed(rest, placed.domains, placed.limits[segment.width])
            # A stripe that is wider than the store has domains can be well placed, and owe its margin to a duplicate.
            is_spare = index in in_place and len(in_place) >= segment.width
            if is_spare and margin(set(all_copies) - {(index, address)}) >= margin(all_copies):
                relies_on = tuple(names[at] for _, at in rest if at != address)
                found.append(Duplicate(Fragment(save, segment, index), address, in_place[index], relies_on))
                break
        if len(found) >= _DUPLICATES_AT_ONCE:
            break
    return found


class GarbageCollector:
    def __init__(
        self,
        client: Client,
        registry: NodeRegistry,
        manifest_store: MappedManifests,
        confirm: Callable[[], Awaitable[None]],
    ) -> None:
        self._client = client
        self._registry = registry
        self._manifest_store = manifest_store
        self._confirm = confirm
        self._seen: dict[SaveId, int] = {}
        """The version of each checkpoint's holdings in the last round."""
        self._clean: dict[SaveId, object] = {}
        """For each checkpoint with nothing to collect, its version then, and whether the store was calm."""
        self._copied: set[SaveId] = set()
        """The checkpoints that may still have duplicates from the last batch of copies."""
        self._given_up: dict[SaveId, set[tuple[str, int]]] = {}
        """The address and segment id of each duplicate that a kept checkpoint has lost since the nodes last changed."""
        self._no_room: set[NodeState] = set()
        self._nodes_version = 0
        self._nodes_changed_at = clock.now()

    async def run(self) -> None:
        """A checkpoint is left alone while it is changing, as it does after its commit and during its repair."""
        while True:
            await asyncio.sleep(_PAUSE_SECONDS)
            checkpoints, before, is_calm = dict(self._manifest_store.checkpoints()), self._seen, self._is_calm()
            self._seen = {save: self._registry.version_of(save) for save in checkpoints}
            no_room = {node for node in self._registry.up() if is_short_of_room(node, self._registry.headroom)}
            if no_room - self._no_room:
                self._clean = {}
            self._no_room = no_room
            self._clean = {save: each for save, each in self._clean.items() if save in checkpoints}
            self._given_up = {save: each for save, each in self._given_up.items() if save in checkpoints}
            may_level = is_calm
            for save, version in self._seen.items():
                is_clean = self._clean.get(save) in ((version, True), (version, is_calm))
                if before.get(save) == version and not is_clean and self._registry.is_listed(save):
                    await asyncio.sleep(0)
                    with contextlib.suppress(ShardlineError):  # the manifest is out of reach, or has been retired
                        has_orphans = await self._drop_orphans(save, checkpoints[save])
                        has_duplicates = await self._drop_duplicates(save, is_calm)
                        may_level &= not has_duplicates
                        if not (has_orphans or has_duplicates):
                            self._clean[save] = version, is_calm
            # A disk looks fuller than it will be until its duplicates are gone, and would be relieved twice.
            self._copied = {save for save in self._copied if save in checkpoints and save not in self._clean}
            if may_level and not self._copied:
                with contextlib.suppress(ShardlineError):  # a later round tries again
                    await self._level([save for save, each in self._clean.items() if each == (self._seen[save], True)])

    async def _level(self, saves: list[SaveId]) -> None:
        """Have one batch of fragments copied to emptier disks, one at a time, while nothing else needs the links."""
        registry, stop, in_vain = self._registry, clock.now() + _BATCH_SECONDS, 0
        nodes = [node for node in registry.staying() if node.own_health.can_free_space]
        batch = Batch(nodes, {*registry.repair_avoids(), *(node.address for node in self._no_room)}, registry.term)

        def may_go_on() -> bool:
            is_idle = not (registry.is_store_busy or registry.is_repairing)
            return is_idle and clock.now() < stop and in_vain < _BATCH_SEGMENTS_IN_VAIN and self._is_calm()

        while saves and batch.is_uneven and may_go_on():
            await asyncio.sleep(0)
            save = saves.pop(clock.random().randrange(len(saves)))
            fragment_map = await self._manifest_store.fragment_map(save)
            if not self._is_calm():  # a node may have another address than the batch knows
                return
            in_vain += len(fragment_map.segments)
            plan = partial(batch.plan, save, self._given_up.get(save, ()))
            for address, request in await ask(fragment_map.among(nodes), plan):
                in_vain = 0
                if not may_go_on():
                    return
                self._copied.add(save)
                self._clean.pop(save, None)
                (request.holders,) = self._registry.name_holders([request.holders])
                await self._client.call(self._registry.named(address), request, Done, silence_seconds=TRANSFER_SECONDS)

    def _is_calm(self) -> bool:
        if (version := self._registry.nodes_version()) != self._nodes_version:
            self._nodes_version, self._nodes_changed_at = version, clock.now()
            self._clean, self._given_up = {}, {}
        is_draining = any(node.is_draining for node in self._registry.nodes.values())
        return not is_draining and clock.now() - self._nodes_changed_at >= CALM_SECONDS

    async def _drop_orphans(self, save: SaveId, checkpoint: Checkpoint) -> bool:
        """Return whether there were any."""
        fragment_map = await self._manifest_store.fragment_map(save)
        holdings = {node: node.holdings[save] for node in self._registry.up() if save in node.holdings}
        if not (orphans := await ask(fragment_map, lambda each: find_orphans(holdings, each.segments))):
            return False
        # With a wrong list of segments, everything would look like an orphan. So delete only if the list begins with
        # the manifest's segments from the record, and the segments that it names can survive the loss of a domain.
        is_committed_list = tuple(fragment_map.segments[: len(checkpoint.manifest)]) == checkpoint.manifest
        if is_committed_list and await ask(fragment_map.among(self._registry.up()), FragmentMap.tolerance) >= 1:
            for node, ids in orphans.items():
                if node.own_health.can_free_space:
                    with contextlib.suppress(ShardlineError):  # the next round tries again
                        await self._client.call(node.named_address, DropOrphans(save, self._registry.term, ids), Done)
                        log.info("%s has deleted %d orphaned segments of run %r", node.name, len(ids), save.run)
        return True

    async def _drop_duplicates(self, save: SaveId, is_calm: bool) -> bool:
        """Return whether there may be more duplicates. Each costs a fragment's read, so they go singly, when idle."""
        is_postponed = is_calm and self._registry.is_store_busy
        if not self._no_room and (is_postponed or not is_calm):
            return is_postponed
        fragment_map = await self._manifest_store.fragment_map(save)
        nodes = [node for node in self._registry.staying() if node.own_health.can_free_space]
        urgent = {node.address for node in self._no_room}
        # A node deletes nothing unless it has the run's newest record, and its refusal would hold up the others.
        informed = [node.address for node in sorted(nodes, key=_free_fraction) if node.has_all_records]
        donors = [address for address in informed if address in urgent or (is_calm and not is_postponed)]
        tickets = {node.address: node.node_report.drop_ticket for node in nodes if node.node_report}
        nodes_version = self._registry.nodes_version()
        duplicates = await ask(
            fragment_map.among(self._registry.staying()), partial(find_duplicates, save, donors, nodes)
        )
        if duplicates:
            # A deposed leader may have a ticket from after a drain of which neither it nor the node has a record.
            await self._confirm()
            if self._registry.nodes_version() != nodes_version:
                return True
        for fragment, address, other_copy, relies_on in duplicates:
            is_calm = is_calm and not self._registry.is_store_busy and self._is_calm()
            if is_calm or address in urgent:
                other = self._registry.named(other_copy)
                request = DropDuplicates(fragment, self._registry.term, other, tickets[address], relies_on)
                self._given_up.setdefault(save, set()).add((address, fragment.segment.id))
                await self._client.call(self._registry.named(address), request, Done, silence_seconds=TRANSFER_SECONDS)
        return is_postponed or bool(duplicates) or len(informed) < len(nodes)


def _free_fraction(node: NodeState) -> float:
    return node.node_report.free_bytes / max(node.node_report.total_bytes, 1) if node.node_report else 1
