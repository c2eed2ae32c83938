"""Finds the sealed parts in this host's memory for restores, and keeps each run's last save there after its commit."""

import asyncio
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial
from itertools import chain, islice
from typing import NamedTuple

from shardline.agent.save.sealed import CopyLostError, InMemory, Lost, OnDisk, SealedPart
from shardline.errors import DataLossError
from shardline.format.records import SaveId, SaveOutcome
from shardline.format.segments import Blocks, Scattered, Segment, gather, runs_of
from shardline.limits import BLOCK_BYTES, DISK_HUNG_SECONDS
from shardline.protocol.coordinator_api import LaunchId
from shardline.rpc.host_channel import Arena
from shardline.runtime import clock
from shardline.runtime.memory import available_bytes
from shardline.runtime.tasks import maybe_in_thread

_PLACE_BYTES_MIN = 4 * BLOCK_BYTES


class InPlace(NamedTuple):
    """Blocks in arenas. Those may be overwritten at any time, so whoever copies the blocks must check the copy."""

    places: list[tuple[Arena, int, int]]
    """Each has an offset and a size."""
    checksums: bytes

    def views(self) -> list[memoryview]:
        return [arena.view[offset : offset + size] for arena, offset, size in self.places]


@dataclass
class _Kept:
    launch: LaunchId
    parts: list[SealedPart]
    launch_ended_at: float | None = None

    @property
    def arenas(self) -> set[Arena]:
        return {arena for part in self.parts for arena in part.content.arenas}

    @property
    def is_unchanged(self) -> bool:
        return not any(part.content.is_overwritten for part in self.parts)


class WarmCache:
    """Holds a save from its upload on. The previous save stays until the new one commits, since restores want it."""

    def __init__(self) -> None:
        self.snapshots: Callable[[str], Iterable[SealedPart]] = lambda _: ()
        """Lists the parts and mirrors that a run's launches hold here. They are served in the same way."""
        self._kept: dict[SaveId, _Kept] = {}

    def keep(self, launch: LaunchId, save: SaveId, part: SealedPart) -> None:
        """A host that has also uploaded a mirror adds two parts of one save."""
        self._kept.setdefault(save, _Kept(launch, [])).parts.append(part)

    def settle(self, save: SaveId, outcome: SaveOutcome, has_successor: bool = False) -> None:
        """Evict a failed save, or those older than a committed one.

        Spare the last of them if a newer job may read it.
        """
        older = [each for each in self._kept if each.run == save.run and each.serial < save.serial]
        if has_successor and (intact := [each for each in older if self._kept[each].is_unchanged]):
            older.remove(max(intact, key=lambda each: each.serial))
        for useless in older if outcome.status == "committed" else [save]:
            self._kept.pop(useless, None)

    def has(self, save: SaveId) -> bool:
        return save in self._kept and self._kept[save].is_unchanged

    def find(self, run: str, segment: Segment) -> SealedPart | None:
        """Return the part that the segment is cut from. A peer may have made it up, or have it from another run."""
        for part in chain(self.snapshots(run), *(kept.parts for save, kept in self._kept.items() if save.run == run)):
            fits = not segment.address % BLOCK_BYTES and segment.address + segment.size <= part.seal.size
            if part.seal.id == segment.seal and fits and not part.content.is_overwritten:
                return part
        return None

    async def read(
        self, run: str, segment: Segment, blocks: Blocks, out: memoryview, must_verify: bool = False
    ) -> bytes | None:
        """Fill `out` with the blocks and return their checksums, if they are still here."""
        if (part := self.find(run, segment)) is None or not (checksums := _checksums_of(part, segment, blocks)):
            return None
        content = part.content
        try:
            reading = partial(_read, content, segment, blocks)
            if type(content) is InMemory:
                data = await reading()
            else:
                data = await part.reads_for_restores.make(lambda: asyncio.ensure_future(reading()), DISK_HUNG_SECONDS)
        except (CopyLostError, OSError):  # The reader goes on to another holder. A disk that hangs may answer again.
            return None
        due = checksums if must_verify else None
        is_intact = await maybe_in_thread(len(out), gather, segment, data.spans, blocks, out, due)
        if content.is_overwritten:  # A worker has begun that during the copy.
            return None
        if not is_intact:
            raise DataLossError("its blocks fail their checksums")
        return checksums

    def locate(self, run: str, segment: Segment, blocks: Blocks) -> InPlace | None:
        """Say where the blocks lie, unless they are on a disk, or so scattered that gathering them costs less."""
        if (part := self.find(run, segment)) is None or type(content := part.content) is not InMemory:
            return None
        places, most = list[tuple[Arena, int, int]](), 1 + segment.plain_size(blocks) // _PLACE_BYTES_MIN
        for adjacent, _ in runs_of(blocks):
            places += islice(content.places_of(*_span_of(segment, adjacent)), most + 1)
            if len(places) > most:
                return None
        return InPlace(places, checksums) if (checksums := _checksums_of(part, segment, blocks)) else None

    def mark_launch_ended(self, launch: LaunchId) -> None:
        """Mark the saves of a launch that has ended. Only the cache holds their memory now, so it may evict them."""
        for kept in self._kept.values():
            if kept.launch == launch:
                kept.launch_ended_at = clock.now()

    def bytes_of_ended_launches(self) -> int:
        ended = (kept for kept in self._kept.values() if kept.launch_ended_at is not None)
        return sum(arena.capacity for arena in {arena for kept in ended for arena in kept.arenas})

    def forget_ended_launches(self) -> None:
        self._kept = {save: kept for save, kept in self._kept.items() if kept.launch_ended_at is None}

    def forget_spent(self, seconds_after_launch: float) -> None:
        def is_spent(kept: _Kept) -> bool:
            if kept.launch_ended_at is None:
                return False
            size = sum(arena.capacity for arena in kept.arenas)
            return clock.now() - kept.launch_ended_at > seconds_after_launch or available_bytes() < 2 * size

        self._kept = {save: kept for save, kept in self._kept.items() if kept.is_unchanged and not is_spent(kept)}


async def _read(content: InMemory | OnDisk | Lost, segment: Segment, blocks: Blocks) -> Scattered:
    if isinstance(content, OnDisk):
        wanted = [_span_of(segment, adjacent) for adjacent, _ in runs_of(blocks)]
        return Scattered.of(await content.read_bytes(*_span_of(segment, blocks), wanted))
    return await content.read(*_span_of(segment, blocks))


def _span_of(segment: Segment, blocks: Blocks) -> tuple[int, int]:
    """The first block's address in the part, and the bytes from there to the end of the last."""
    return segment.address + blocks[0] * BLOCK_BYTES, segment.plain_size(range(blocks[0], blocks[-1] + 1))


def _checksums_of(part: SealedPart, segment: Segment, blocks: Blocks) -> bytes | None:
    if part.checksums is None:
        return None
    return part.checksums[segment.address // BLOCK_BYTES :][list(blocks)].tobytes()
