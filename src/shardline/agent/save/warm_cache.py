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
    """Those that were stored with its blocks."""


@dataclass
class _Kept:
    launch: LaunchId
    generations: dict[Arena, int]
    segments: Mapping[Segment, StagedSegment]
    orphaned_at: float | None = None

    @property
    def is_unchanged(self) -> bool:
        return all(arena.generation == generation for arena, generation in self.generations.items())


class WarmCache:
    """A save is kept from its upload on. Nobody asks for it unless it commits, so until then the last one stays."""

    def __init__(self) -> None:
        self._kept: dict[SaveId, _Kept] = {}

    def keep(
        self, launch: LaunchId, save: SaveId, arenas: Sequence[Arena], segments: Mapping[Segment, StagedSegment]
    ) -> None:
        """A host that has stood in for its partner keeps two parts of one save."""
        kept = self._kept.setdefault(save, _Kept(launch, {}, {}))
        kept.generations |= {arena: arena.generation for arena in arenas}
        kept.segments = {**kept.segments, **segments}

    def settle(self, save: SaveId, outcome: SaveOutcome, has_successor: bool = False) -> None:
        """A commit replaces the older saves, except the one before it while a newer job may be restoring that."""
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
        # A worker does not ask before it begins its next save.
        return kept.segments[segment].checksums[list(blocks)].tobytes() if kept.is_unchanged else None

    def orphan(self, launch: LaunchId) -> None:
        """While its workers lived, a save cost no memory. From now on it must not be what another launch lacks."""
        for kept in self._kept.values():
            if kept.launch == launch:
                kept.orphaned_at = clock.now()

    def forget_orphans(self) -> None:
        self._kept = {save: kept for save, kept in self._kept.items() if kept.orphaned_at is None}

    def forget_spent(self, orphan_seconds: float) -> None:
        def is_spent(kept: _Kept) -> bool:
            if kept.orphaned_at is None:
                return False
            size = sum(arena.capacity for arena in kept.generations)
            return clock.now() - kept.orphaned_at > orphan_seconds or available_bytes() < 2 * size

        self._kept = {save: kept for save, kept in self._kept.items() if kept.is_unchanged and not is_spent(kept)}
