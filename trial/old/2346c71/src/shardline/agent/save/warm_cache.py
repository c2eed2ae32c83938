"""Keeps each run's last save where it was staged, so that a restart need not read it from storage."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardline.format.records import SaveId, SaveOutcome
from shardline.format.segments import Blocks, Segment, gather
from shardline.plan.boxes import Ints
from shardline.protocol.coordinator_api import LaunchId
from shardline.rpc.host_channel import Arena
from shardline.runtime import clock
from shardline.runtime.memory import available_bytes
from shardline.runtime.tasks import maybe_in_thread


class StagedSegment(NamedTuple):
    spans: Ints
    checksums: NDArray[np.uint64]
    """The checksums that were stored with the segment's blocks."""


@dataclass
class _Kept:
    launch: LaunchId
    generations: dict[Arena, int]
    segments: Mapping[Segment, StagedSegment]
    launch_ended_at: float | None = None

    @property
    def is_unchanged(self) -> bool:
        return all(arena.generation == generation for arena, generation in self.generations.items())


class WarmCache:
    """Holds a save from its upload on. The previous save stays until the new one commits, since restores want it."""

    def __init__(self) -> None:
        self._kept: dict[SaveId, _Kept] = {}

    def keep(
        self, launch: LaunchId, save: SaveId, arenas: Sequence[Arena], segments: Mapping[Segment, StagedSegment]
    ) -> None:
        """A host that has also uploaded a mirror adds two parts of one save."""
        kept = self._kept.setdefault(save, _Kept(launch, {}, {}))
        kept.generations |= {arena: arena.generation for arena in arenas}
        kept.segments = {**kept.segments, **segments}

    def settle(self, save: SaveId, outcome: SaveOutcome, has_successor: bool = False) -> None:
        """Evict a failed save, or those older than a committed one.

        Spare the last of them if a newer job may read it.
        """
        older = [each for each in self._kept if each.run == save.run and each.serial < save.serial]
        if has_successor and (intact := [each for each in older if self._kept[each].is_unchanged]):
            older.remove(max(intact, key=lambda each: each.serial))
        for useless in older if outcome.status == "committed" else [save]:
            self._kept.pop(useless, None)

    def has(self, save: SaveId, segment: Segment | None = None) -> bool:
        kept = self._kept.get(save)
        return bool(kept and (segment is None or segment in kept.segments) and kept.is_unchanged)

    async def read(self, save: SaveId, segment: Segment, blocks: Blocks, out: memoryview) -> bytes | None:
        """Fill `out` with the blocks and return their checksums, if they are still here."""
        if not self.has(save, segment):
            return None
        kept = self._kept[save]
        await maybe_in_thread(len(out), gather, segment, kept.segments[segment].spans, blocks, out)
        # A worker may have begun to overwrite the arena during the copy, so check again.
        return kept.segments[segment].checksums[list(blocks)].tobytes() if kept.is_unchanged else None

    def mark_launch_ended(self, launch: LaunchId) -> None:
        """Mark the saves of a launch that has ended. Only the cache holds their memory now, so it may evict them."""
        for kept in self._kept.values():
            if kept.launch == launch:
                kept.launch_ended_at = clock.now()

    def forget_ended_launches(self) -> None:
        self._kept = {save: kept for save, kept in self._kept.items() if kept.launch_ended_at is None}

    def forget_spent(self, seconds_after_launch: float) -> None:
        def is_spent(kept: _Kept) -> bool:
            if kept.launch_ended_at is None:
                return False
            size = sum(arena.capacity for arena in kept.generations)
            return clock.now() - kept.launch_ended_at > seconds_after_launch or available_bytes() < 2 * size

        self._kept = {save: kept for save, kept in self._kept.items() if kept.is_unchanged and not is_spent(kept)}
