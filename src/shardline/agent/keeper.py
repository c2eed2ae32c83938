"""Keeps each run's last save where it was staged, so that a restart need not read it from storage."""

import time
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardline.format.records import SaveId
from shardline.format.segments import Blocks, Segment, gather
from shardline.memory import available_bytes
from shardline.plan.boxes import Ints
from shardline.wire.coordinator_api import LaunchId
from shardline.wire.local import Arena
from shardline.wire.tasks import maybe_in_thread


class StagedSegment(NamedTuple):
    spans: Ints
    checksums: NDArray[np.uint64]
    """Those that were stored with its blocks."""


@dataclass
class _Kept:
    launch: LaunchId
    save: SaveId
    generations: dict[Arena, int]
    segments: Mapping[Segment, StagedSegment]
    last_owned: float = field(default_factory=time.monotonic)

    @property
    def is_unchanged(self) -> bool:
        return all(arena.generation == generation for arena, generation in self.generations.items())


class Keeper:
    """A save is kept from its upload on. Nobody asks for it unless it commits."""

    def __init__(self) -> None:
        self._kept: dict[str, _Kept] = {}

    def keep(
        self, launch: LaunchId, save: SaveId, arenas: Sequence[Arena], segments: Mapping[Segment, StagedSegment]
    ) -> None:
        self._kept[save.run] = _Kept(launch, save, {arena: arena.generation for arena in arenas}, segments)

    def has(self, save: SaveId) -> bool:
        kept = self._kept.get(save.run)
        return kept is not None and kept.save == save and kept.is_unchanged

    async def read(self, save: SaveId, segment: Segment, blocks: Blocks) -> tuple[memoryview, bytes] | None:
        """Return the blocks and their checksums, if they are still here."""
        if not self.has(save) or segment not in (kept := self._kept[save.run]).segments:
            return None
        staged, data = kept.segments[segment], np.empty(segment.plain_size(blocks), np.uint8).data
        await maybe_in_thread(len(data), gather, segment, staged.spans, blocks, data)
        # A worker does not ask before it begins its next save.
        return (data, staged.checksums[list(blocks)].tobytes()) if kept.is_unchanged else None

    def forget_spent(self, live: Collection[LaunchId], orphan_seconds: float) -> None:
        """While its workers live, a save costs no memory. After that it must not be what a new launch lacks."""
        for run, kept in list(self._kept.items()):
            if kept.launch in live:
                kept.last_owned, is_spent = time.monotonic(), False
            else:
                size = sum(arena.capacity for arena in kept.generations)
                is_spent = time.monotonic() - kept.last_owned > orphan_seconds or available_bytes() < 2 * size
            if is_spent or not kept.is_unchanged:
                del self._kept[run]
