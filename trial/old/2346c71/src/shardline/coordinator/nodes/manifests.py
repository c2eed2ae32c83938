"""Manifests: written last, stored as safely as the data, and read from the nodes once for all readers.

Of every checkpoint the leader keeps the segments and their fragment map, about 0.4 MB at 5 TB. It keeps the rest of a
manifest only for the few checkpoints that were last saved or read.
"""

import asyncio
from collections import OrderedDict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import starmap

from shardline.coordinator.nodes.fragment_map import FragmentMap
from shardline.coordinator.nodes.health import domain_sizes
from shardline.coordinator.nodes.registry import NodeRegistry, consult
from shardline.coordinator.records import rules
from shardline.coordinator.records.store import Records
from shardline.errors import PinExpiredError, ShardlineError
from shardline.format.manifest import Manifest, pack_manifest, unpack_head, unpack_manifest
from shardline.format.records import Checkpoint, SaveId
from shardline.format.segments import Segment, spans_of
from shardline.limits import BLOCK_BYTES, SECTION_BYTES
from shardline.protocol.coordinator_api import NodeSet, Placement
from shardline.rpc.client import Client
from shardline.runtime import clock
from shardline.runtime.tasks import run_all
from shardline.storage.placement import stripe_width
from shardline.storage.reader import EXTENTS_AT_ONCE, SegmentReader
from shardline.storage.writer import SegmentWriter, coding_buffers

_MANIFESTS_CACHED = 16
_LOCATING_RATIO = 10
"""Readers share a list of holders for this many times as long as it took to make, though repair keeps changing it."""


@dataclass
class _Summary:
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    segments: Sequence[Segment] | None = None
    """A tuple, which Python's garbage collector learns to skip. Walking a million segments takes it 0.5 s."""
    fragment_map: FragmentMap | None = None
    version: int = 0


@dataclass
class _Opened:
    """A checkpoint that is being read."""

    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    manifest: Manifest | None = None
    holders: list[list[tuple[int, str]]] = field(default_factory=list)
    is_complete: bool = False
    versions: object = None
    good_until: float = 0


class ManifestStore:
    def __init__(self, client: Client, records: Records, registry: NodeRegistry, nodes_planned: int) -> None:
        self._reader = SegmentReader(client)
        self._client = client
        self._records = records
        self._registry = registry
        self._nodes_planned = nodes_planned
        self._buffers = coding_buffers()
        self._summaries: dict[SaveId, _Summary] = {}
        self._opened: OrderedDict[SaveId, _Opened] = OrderedDict()

    def nodes(self) -> NodeSet:
        return self._registry.node_set(stripe_width(domain_sizes(self._registry.in_service()), self._nodes_planned))

    def checkpoints(self) -> Iterator[tuple[SaveId, Checkpoint]]:
        for run in list(self._records.runs.values()):
            for serial, checkpoint in rules.readable(run).items():
                if not self._registry.is_dead(save := SaveId(run.name, serial)):
                    yield save, checkpoint

    def forget_dead(self) -> None:
        for cache in (self._summaries, self._opened):
            for save in list(filter(self._registry.is_dead, cache)):
                del cache[save]

    async def store(self, save: SaveId, manifest: Manifest) -> tuple[Segment, ...]:
        data = memoryview(pack_manifest(manifest))
        writer = SegmentWriter(self._client, self._buffers, save, self.nodes)
        writer.avoid(node.named_address for node in self._registry.up() if node.own_health.has_gone_quiet)
        parts = [data[start : start + SECTION_BYTES] for start in range(0, len(data), SECTION_BYTES)]
        stored = tuple([(await writer.write(spans_of(part), number)).segment for number, part in enumerate(parts)])
        self.forget_dead()  # saves that fail after this point never become checkpoints
        self._summaries[save] = _Summary(segments=(*stored, *manifest.segments))
        self._open(save).manifest = manifest
        return stored

    async def manifest(self, save: SaveId) -> Manifest:
        checkpoint = self._find(save)
        async with (opened := self._open(save)).lock:
            if opened.manifest is None:
                size = sum(segment.size for segment in checkpoint.manifest)
                opened.manifest = unpack_manifest(await self._read(save, checkpoint, size))
            return opened.manifest

    async def segments(self, save: SaveId) -> Sequence[Segment]:
        """Return the segments that hold the manifest, followed by those that hold the data."""
        checkpoint = self._find(save)
        async with (summary := self._summary(save)).lock:
            if summary.segments is None:
                if save in self._opened or not checkpoint.head_size:
                    segments = (await self.manifest(save)).segments
                else:
                    segments = unpack_head(await self._read(save, checkpoint, checkpoint.head_size))
                summary.segments = (*checkpoint.manifest, *segments)
            return summary.segments

    async def fragment_map(self, save: SaveId) -> FragmentMap:
        """Map all of the save's `segments` on all nodes. Until the save `is_listed`, the nodes may hold more."""
        segments, nodes = await self.segments(save), self._registry.nodes.values()
        async with (summary := self._summary(save)).lock:
            version = self._registry.version_of(save)
            if summary.fragment_map is None or summary.version != version or summary.fragment_map.is_outdated(nodes):
                summary.fragment_map, summary.version = await consult(nodes, save, segments, lambda each: each), version
            return summary.fragment_map

    async def is_readable(self, save: SaveId, checkpoint: Checkpoint) -> bool:
        """Whether the nodes that are up list enough of a checkpoint, which the catalog need not know."""
        try:
            if checkpoint.head_size:
                segments = unpack_head(await self._read(save, checkpoint, checkpoint.head_size))
            else:
                size = sum(segment.size for segment in checkpoint.manifest)
                segments = unpack_manifest(await self._read(save, checkpoint, size)).segments
        except ShardlineError:
            return False
        return await consult(self._registry.up(), save, (*checkpoint.manifest, *segments), FragmentMap.tolerance) >= 0

    async def locate(self, save: SaveId, numbers: Sequence[int]) -> list[Placement]:
        """Say where these data segments are. Hundreds of hosts ask for a few each, so all are looked up and cached."""
        registry, segments = self._registry, (await self.manifest(save)).segments
        await registry.learn(save)
        async with (opened := self._open(save)).lock:
            began, slow = clock.now(), registry.read_last()
            versions = registry.version_of(save), registry.nodes_version(), slow
            if versions != opened.versions and began >= opened.good_until:
                is_complete = registry.is_complete(save)
                opened.holders = await consult(
                    registry.nodes.values(), save, segments, partial(FragmentMap.copies, slow=slow)
                )
                opened.is_complete, opened.versions = is_complete, versions
                opened.good_until = began + _LOCATING_RATIO * (clock.now() - began)
        pairs = zip(numbers, registry.name_holders(opened.holders[each] for each in numbers), strict=True)
        return [Placement(segments[number], holders, "", opened.is_complete) for number, holders in pairs]

    async def _read(self, save: SaveId, checkpoint: Checkpoint, size: int) -> bytearray:
        """Read the first `size` bytes of the manifest from the nodes."""

        async def read_part(number: int, placement: Placement) -> None:
            start = number * SECTION_BYTES
            blocks = placement.segment.blocks[: -(-(size - start) // BLOCK_BYTES)]
            await self._reader.read(save, placement, blocks, memoryview(data)[start:])

        data = bytearray(size + BLOCK_BYTES)
        placements = await self._registry.placements(save, checkpoint.manifest[: -(-size // SECTION_BYTES)])
        await run_all(starmap(read_part, enumerate(placements)), min(len(placements), EXTENTS_AT_ONCE))
        return data[:size]

    def _find(self, save: SaveId) -> Checkpoint:
        checkpoint = rules.readable(self._records.run(save.run)).get(save.serial)
        if checkpoint is None:
            raise PinExpiredError(
                f"The pin on this checkpoint of run {save.run!r} has expired, and retention has removed it. "
                "Start a new launch to restore a newer one."
            )
        return checkpoint

    def _summary(self, save: SaveId) -> _Summary:
        return self._summaries.get(save) or self._summaries.setdefault(save, _Summary())

    def _open(self, save: SaveId) -> _Opened:
        self._opened[save] = opened = self._opened.pop(save, None) or _Opened()
        if len(self._opened) > _MANIFESTS_CACHED:
            self._opened.popitem(last=False)
        return opened
