"""Which nodes hold the segments that each manifest names. Upkeep goes by these maps, each about 0.4 MB at 5 TB."""

import asyncio
from collections import defaultdict
from dataclasses import dataclass, field

from shardline.coordinator.manifests import ManifestStore
from shardline.coordinator.nodes.fragment_map import FragmentMap
from shardline.coordinator.nodes.registry import NodeRegistry, consult
from shardline.coordinator.records.store import Records
from shardline.errors import ShardlineError
from shardline.format.records import Checkpoint, SaveId
from shardline.tiers.interface import Keeper


@dataclass
class _Mapped:
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    fragment_map: FragmentMap | None = None
    version: int = 0


class MappedManifests(ManifestStore):
    def __init__(self, records: Records, keeper: Keeper, registry: NodeRegistry) -> None:
        super().__init__(records, keeper)
        self._registry = registry
        self._maps = defaultdict[SaveId, _Mapped](_Mapped)

    def forget_dead(self) -> None:
        super().forget_dead()
        for save in list(filter(self._registry.is_dead, self._maps)):
            del self._maps[save]

    async def fragment_map(self, save: SaveId) -> FragmentMap:
        """Map all of the save's `segments` on all nodes. Until the save `is_listed`, the nodes may hold more."""
        segments, nodes = await self.segments(save), self._registry.nodes.values()
        async with (mapped := self._maps[save]).lock:
            version = self._registry.version_of(save)
            if mapped.fragment_map is None or mapped.version != version or mapped.fragment_map.is_outdated(nodes):
                mapped.fragment_map, mapped.version = await consult(nodes, save, segments, lambda each: each), version
            return mapped.fragment_map

    async def is_readable(self, save: SaveId, checkpoint: Checkpoint) -> bool:
        """Whether the nodes that are up list enough of a checkpoint, which the catalog need not know."""
        try:
            segments = await self.read_segments(save, checkpoint)
        except ShardlineError:
            return False
        return await consult(self._registry.up(), save, segments, FragmentMap.tolerance) >= 0
