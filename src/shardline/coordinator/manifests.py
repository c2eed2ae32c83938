"""Manifests: written last, stored as safely as the data, and read from the tier once for all readers.

The leader keeps the segments of every checkpoint that it has looked at. It keeps the rest of a manifest only for the
few that were last saved or read.
"""

import asyncio
from collections import OrderedDict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from shardline.coordinator.records import rules
from shardline.coordinator.records.interface import RunRecords
from shardline.errors import PinExpiredError
from shardline.format.manifest import Manifest, unpack_head, unpack_manifest
from shardline.format.records import Checkpoint, SaveId
from shardline.format.segments import Segment
from shardline.limits import SECTION_BYTES
from shardline.protocol.restore_api import Placement
from shardline.tiers.interface import Keeper
from shardline.tiers.manifests import read_manifest, write_manifest

MANIFESTS_CACHED = 16


@dataclass
class _Summary:
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    segments: Sequence[Segment] | None = None
    """A tuple, which Python's garbage collector learns to skip. Walking a million segments takes it 0.5 s."""


@dataclass
class _Opened:
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    manifest: Manifest | None = None


class ManifestStore:
    def __init__(self, records: RunRecords, keeper: Keeper) -> None:
        self._records = records
        self._keeper = keeper
        self._summaries: dict[SaveId, _Summary] = {}
        self._opened: OrderedDict[SaveId, _Opened] = OrderedDict()

    def checkpoints(self) -> Iterator[tuple[SaveId, Checkpoint]]:
        for run in list(self._records.runs.values()):
            for serial, checkpoint in rules.readable(run).items():
                if not self._keeper.is_dead(save := SaveId(run.name, serial)):
                    yield save, checkpoint

    def forget_dead(self) -> None:
        for cache in (self._summaries, self._opened):
            for save in list(filter(self._keeper.is_dead, cache)):
                del cache[save]

    async def store(self, save: SaveId, manifest: Manifest) -> tuple[Segment, ...]:
        stored = await write_manifest(self._keeper.writer(save), manifest)
        self.forget_dead()  # saves that fail after this point never become checkpoints
        self._summaries[save] = _Summary(segments=(*stored, *manifest.segments))
        self._open(save).manifest = manifest
        return stored

    async def manifest(self, save: SaveId) -> Manifest:
        checkpoint = self._find(save)
        async with (opened := self._open(save)).lock:
            if opened.manifest is None:
                opened.manifest = await self._read_whole(save, checkpoint)
            return opened.manifest

    async def segments(self, save: SaveId) -> Sequence[Segment]:
        """Return the segments that hold the manifest, followed by those that hold the data."""
        checkpoint = self._find(save)
        async with (summary := self._summaries.get(save) or self._summaries.setdefault(save, _Summary())).lock:
            if summary.segments is None and save in self._opened:
                summary.segments = (*checkpoint.manifest, *(await self.manifest(save)).segments)
            elif summary.segments is None:
                summary.segments = await self.read_segments(save, checkpoint)
            return summary.segments

    async def read_segments(self, save: SaveId, checkpoint: Checkpoint) -> tuple[Segment, ...]:
        """Like `segments`, for a checkpoint that the catalog need not know."""
        if not checkpoint.head_size:
            return (*checkpoint.manifest, *(await self._read_whole(save, checkpoint)).segments)
        return (*checkpoint.manifest, *unpack_head(await self._read(save, checkpoint, checkpoint.head_size)))

    async def locate(self, save: SaveId, numbers: Sequence[int]) -> list[Placement]:
        """Say where these data segments are."""
        return await self._keeper.locate(save, (await self.manifest(save)).segments, numbers)

    async def locate_manifest(self, save: SaveId) -> list[Placement]:
        return await self._keeper.locate(save, self._find(save).manifest)

    async def _read_whole(self, save: SaveId, checkpoint: Checkpoint) -> Manifest:
        return unpack_manifest(await self._read(save, checkpoint, sum(each.size for each in checkpoint.manifest)))

    async def _read(self, save: SaveId, checkpoint: Checkpoint, size: int) -> bytearray:
        """Read the first `size` bytes of the manifest."""
        placements = await self._keeper.locate(save, checkpoint.manifest[: -(-size // SECTION_BYTES)])
        return await read_manifest(self._keeper.reader, save, placements, size)

    def _find(self, save: SaveId) -> Checkpoint:
        checkpoint = rules.readable(self._records.run(save.run)).get(save.serial)
        if checkpoint is None:
            raise PinExpiredError(
                f"The pin on this checkpoint of run {save.run!r} has expired, and retention has removed it. "
                "Start a new launch to restore a newer one."
            )
        return checkpoint

    def _open(self, save: SaveId) -> _Opened:
        self._opened[save] = opened = self._opened.pop(save, None) or _Opened()
        if len(self._opened) > MANIFESTS_CACHED:
            self._opened.popitem(last=False)
        return opened
