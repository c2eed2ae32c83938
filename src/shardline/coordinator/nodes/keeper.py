"""The storage nodes as the leader's `Keeper` (tiers/interface.py)."""

import asyncio
import math
from collections import OrderedDict
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field
from functools import partial

from shardline.coordinator.manifests import MANIFESTS_CACHED
from shardline.coordinator.nodes.fragment_map import FragmentMap
from shardline.coordinator.nodes.health import domain_sizes
from shardline.coordinator.nodes.manifests import MappedManifests
from shardline.coordinator.nodes.registry import NodeRegistry, consult
from shardline.coordinator.records.store import Records
from shardline.coordinator.upkeep.tolerance import Tolerances
from shardline.coordinator.voters.replicas import Replicas
from shardline.errors import DataLossError
from shardline.format.records import SaveId
from shardline.format.segments import Segment
from shardline.format.store import RecordCopy
from shardline.format.timeline import Timeline
from shardline.protocol.coordinator_api import NodeSet
from shardline.protocol.restore_api import Placement
from shardline.rpc.client import Client
from shardline.runtime import clock
from shardline.tiers.interface import Writer
from shardline.tiers.nodes.placement import stripe_width
from shardline.tiers.nodes.tier import NodeTier

_CONFIRM_SECONDS = 10.0
"""Long enough for a node to restart."""
_CONFIRM_PAUSE_SECONDS = 0.5
_NAMES_MAX = 16
_LOCATING_RATIO = 10
"""Readers share a list of holders for this many times as long as it took to make, though repair keeps changing it."""


@dataclass
class _Located:
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    holders: list[list[tuple[int, str]]] = field(default_factory=list)
    is_complete: bool = False
    versions: object = None
    good_until: float = 0


class NodeKeeper:
    def __init__(
        self, client: Client, records: Records, registry: NodeRegistry, replicas: Replicas, nodes_planned: int
    ) -> None:
        self._tier = NodeTier(client)
        self.reader = self._tier.reader
        self.manifests = MappedManifests(records, self, registry)
        self.tolerances = Tolerances(records, registry, self.manifests)
        self._registry = registry
        self._replicas = replicas
        self._nodes_planned = nodes_planned
        self._located: OrderedDict[SaveId, _Located] = OrderedDict()

    def writer(self, save: SaveId) -> Writer:
        writer = self._tier.writer(save, self.targets)
        writer.avoid(node.named_address for node in self._registry.up() if node.own_health.has_gone_quiet)
        return writer

    def targets(self) -> NodeSet:
        return self._registry.node_set(stripe_width(domain_sizes(self._registry.in_service()), self._nodes_planned))

    async def locate(
        self, save: SaveId, segments: Sequence[Segment], numbers: Sequence[int] | None = None
    ) -> list[Placement]:
        """Hundreds of hosts ask for a few `numbers` each, so all segments are looked up and cached."""
        registry = self._registry
        if numbers is None:
            return await registry.placements(save, segments)
        await registry.learn(save)
        self._located[save] = located = self._located.pop(save, None) or _Located()
        if len(self._located) > MANIFESTS_CACHED:
            self._located.popitem(last=False)
        async with located.lock:
            began, slow = clock.now(), registry.read_last()
            versions = registry.version_of(save), registry.nodes_version(), slow
            if versions != located.versions and began >= located.good_until:
                is_complete = registry.is_complete(save)
                located.holders = await consult(
                    registry.nodes.values(), save, segments, partial(FragmentMap.copies, slow=slow)
                )
                located.is_complete, located.versions = is_complete, versions
                located.good_until = began + _LOCATING_RATIO * (clock.now() - began)
        pairs = zip(numbers, registry.name_holders(located.holders[each] for each in numbers), strict=True)
        return [Placement(segments[number], holders, "", located.is_complete) for number, holders in pairs]

    async def confirm(self, save: SaveId, segments: Sequence[Segment], is_rushed: Callable[[], bool] = bool) -> None:
        """A node may have lost its disk since it acknowledged its fragments."""
        registry, give_up = self._registry, math.inf
        while not await registry.confirm(save, segments):
            if is_rushed() or clock.now() > (give_up := min(give_up, clock.now() + _CONFIRM_SECONDS)):
                down = ", ".join(sorted(name for name, node in registry.nodes.items() if not node.up)[:_NAMES_MAX])
                raise DataLossError(
                    "Storage nodes were lost during the save, and it could not survive the loss of another failure "
                    f"domain. {f'These are down: {down}.' if down else 'A node has lost fragments that it had taken.'}"
                )
            await asyncio.sleep(_CONFIRM_PAUSE_SECONDS)
        self.tolerances.note_confirmed(save)

    async def drop_orphans(self, save: SaveId, segments: Sequence[Segment]) -> None:
        """upkeep/garbage.py does that for every save."""

    async def delete_dead(self, runs: Collection[RecordCopy]) -> None:
        if changed := list(filter(self._registry.note_saves, runs)):
            for save in list(filter(self.is_dead, self._located)):
                del self._located[save]
            self._replicas.tell_dead([each.run for each in changed])
            await self._replicas.until_prompt_nodes_have(changed[-1])

    def is_dead(self, save: SaveId) -> bool:
        return self._registry.is_dead(save)

    def is_readable(self, save: SaveId) -> bool:
        return all(node.up for node in self._registry.nodes.values()) or self.tolerances.is_readable(save)

    def why_saves_are_refused(self) -> str:
        return self._registry.why_saves_are_refused()

    def takes_bytes(self, save: SaveId, size: int) -> bool:
        return not any(each.disk_trouble for each in self.targets().rows.values())

    def note_stalled(self, stalled: set[SaveId], before: set[SaveId]) -> None:
        self._registry.stalled_saves -= before
        self._registry.stalled_saves |= stalled

    def learn_from(self, timeline: Timeline, began: float) -> None:
        """Record which nodes the next save should avoid."""
        avoided = self._registry.suspects.avoided()
        for lane in timeline.nodes:
            lane.why_avoided = avoided.get(lane.name, "")
        self._registry.suspects.learn(timeline, began)
