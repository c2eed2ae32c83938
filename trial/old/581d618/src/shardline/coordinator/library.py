"""Manifests: written last, stored as safely as the data, and read from the nodes once for all readers."""

import asyncio
from collections import OrderedDict, defaultdict
from collections.abc import Iterator

from shardline.coordinator import rules
from shardline.coordinator.fleet import Fleet, tolerance
from shardline.coordinator.ledger import Ledger
from shardline.errors import PinExpiredError, ShardlineError
from shardline.format.manifest import Manifest, pack_manifest, unpack_manifest
from shardline.format.records import Checkpoint, SaveId
from shardline.format.segments import Segment, spans_of
from shardline.limits import SEGMENT_BYTES
from shardline.storage.reader import SegmentReader
from shardline.storage.writer import SegmentWriter, coding_buffers
from shardline.wire.client import Client
from shardline.wire.coordinator_api import CheckpointInfo, NodeSet

_MANIFESTS_CACHED = 16


class Library:
    def __init__(self, client: Client, ledger: Ledger, fleet: Fleet) -> None:
        self.reader = SegmentReader(client)
        self._client = client
        self._ledger = ledger
        self._fleet = fleet
        self._buffers = coding_buffers()
        self._manifests: OrderedDict[SaveId, Manifest] = OrderedDict()
        self._segments: dict[SaveId, list[Segment]] = {}
        self._loading: defaultdict[SaveId, asyncio.Lock] = defaultdict(asyncio.Lock)

    def nodes(self) -> NodeSet:
        return self._fleet.node_set(len(self._ledger.store.nodes))

    def checkpoints(self) -> Iterator[tuple[SaveId, Checkpoint]]:
        for run in list(self._ledger.runs.values()):
            for serial, checkpoint in rules.readable(run).items():
                yield SaveId(run.name, serial), checkpoint

    async def store(self, save: SaveId, manifest: Manifest) -> tuple[Segment, ...]:
        data = memoryview(pack_manifest(manifest))
        writer = SegmentWriter(self._client, self._buffers, save, self.nodes)
        parts = [data[start : start + SEGMENT_BYTES] for start in range(0, len(data), SEGMENT_BYTES)]
        stored = tuple([await writer.write(spans_of(part), number) for number, part in enumerate(parts)])
        self._remember(save, manifest)
        return stored

    async def manifest(self, save: SaveId) -> Manifest:
        checkpoint = self._find(save)
        async with self._loading[save]:
            if save not in self._manifests:
                data = bytearray(sum(segment.size for segment in checkpoint.manifest))
                for number, segment in enumerate(checkpoint.manifest):
                    out = memoryview(data)[number * SEGMENT_BYTES :]
                    await self.reader.read_whole(save, self._fleet.placement(save, segment), out)
                self._remember(save, unpack_manifest(data))
            self._manifests.move_to_end(save)
            return self._manifests[save]

    async def data_segments(self, save: SaveId) -> list[Segment]:
        self._find(save)
        return self._segments[save] if save in self._segments else (await self.manifest(save)).segments

    async def describe(self, run: str, checkpoint: Checkpoint) -> CheckpointInfo:
        save = SaveId(run, checkpoint.serial)
        try:
            segments = [*checkpoint.manifest, *await self.data_segments(save)]
            tolerates = tolerance(self._fleet.up(), save, segments)
        except ShardlineError:
            tolerates = -1
        return CheckpointInfo(run, checkpoint.step, checkpoint.size, checkpoint.world_size, tolerates)

    def _find(self, save: SaveId) -> Checkpoint:
        checkpoint = rules.readable(self._ledger.run(save.run)).get(save.serial)
        if checkpoint is None:
            raise PinExpiredError(
                f"The pin on this checkpoint of run {save.run!r} has expired, and retention has removed it. "
                "Start a new launch to restore a newer one."
            )
        return checkpoint

    def _remember(self, save: SaveId, manifest: Manifest) -> None:
        self._manifests[save], self._segments[save] = manifest, manifest.segments
        live = {SaveId(run.name, serial) for run in self._ledger.runs.values() for serial in rules.live_serials(run)}
        for cache in (self._manifests, self._segments, self._loading):
            for dead in cache.keys() - live - {save}:
                del cache[dead]
        while len(self._manifests) > _MANIFESTS_CACHED:
            self._manifests.popitem(last=False)
