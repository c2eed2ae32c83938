"""The partitions that an owner has in memory, and which of them it drops to make room for another."""

import asyncio
import contextlib
import mmap
from bisect import bisect_right
from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import accumulate

import numpy as np

from shardline import linux
from shardline.errors import UnavailableError
from shardline.format.records import SaveId
from shardline.format.segments import ArrivingBlocks, Blocks, Segment
from shardline.limits import BLOCK_BYTES, MIB, SECTION_BYTES
from shardline.plan.restore.fetches import BlockRun, by_section, size_of
from shardline.plan.restore.owners import ADDRESS_MAX, PARTITION_BYTES
from shardline.protocol.coordinator_api import RestoreId
from shardline.protocol.peer_api import Partition
from shardline.runtime import clock
from shardline.runtime.memory import spare_bytes
from shardline.runtime.tasks import Notifier, maybe_in_thread

HELD_BYTES_MAX = 4096 * MIB
"""Room for three partitions of a large restore: one being served, one being read, and one for a lost owner."""
KEEP_SECONDS = 30.0
_AHEAD_BYTES_MIN, _AHEAD_PARTITIONS = 256 * MIB, 3
"""How far an owner reads ahead. This keeps storage busy, and more would need fresh pages instead of reused ones."""
_NOBODY = 1e-6
"""Fewer unserved readers than this count as none. Requests count as fractions of a reader, so sums are inexact."""

_Key = tuple[SaveId, tuple[BlockRun, ...]]


class LoadedExtent:
    """Tells whether an extent's blocks still match their writer's checksums."""

    def __init__(self, segment: Segment, blocks: Blocks, place: int, checksums: bytes) -> None:
        self._segment, self._blocks, self._place, self._checksums = segment, blocks, place, checksums
        self._checking = asyncio.Lock()
        self._checks_begun = self._last_ended = 0
        self._is_intact = True

    async def is_still_intact(self, partition: memoryview) -> bool:
        """Judge by a check that begins after this call. Hundreds of hosts ask at once, so all that wait share one."""
        too_early = self._checks_begun
        async with self._checking:
            if self._is_intact and self._last_ended <= too_early:
                self._checks_begun += 1
                data = partition[self._place :][: self._segment.plain_size(self._blocks)]
                found = await maybe_in_thread(len(data), ArrivingBlocks(self._segment, self._blocks, data).checksums)
                self._is_intact, self._last_ended = found == self._checksums, self._checks_begun
        return self._is_intact


class CachedPartition:
    """A partition's runs of blocks, end to end. It is loaded an extent at a time, as each is first needed."""

    def __init__(self, save: SaveId, partition: Partition, unserved: float, memory: mmap.mmap) -> None:
        self.save, self.partition, self.unserved, self.memory = save, partition, unserved, memory
        self.extents = {runs[0][0] // SECTION_BYTES: runs for runs in by_section(partition.runs)}
        self.loads: dict[int, asyncio.Task[LoadedExtent]] = {}
        self.segments: dict[int, Segment] = {}
        """For each section whose load has begun, the segment that its blocks are checked against."""
        self.data = memoryview(memory)
        self.checksums = np.zeros(len(self.data) // BLOCK_BYTES, np.uint64)
        self.locating = asyncio.Lock()
        self.users = 0
        self.last_used = self.last_needed = self.last_load_began = clock.now()
        self._places = [0, *accumulate(stop - start for start, stop in partition.runs)]

    @property
    def is_busy(self) -> bool:
        return self.users > 0 or not all(load.done() for load in self.loads.values())

    @property
    def is_awaited(self) -> bool:
        return self.unserved > _NOBODY and clock.now() - self.last_used < self.partition.patience

    def place_of(self, address: int) -> int:
        run = bisect_right(self.partition.runs, (address, ADDRESS_MAX)) - 1
        return self._places[run] + address - self.partition.runs[run][0]

    def parts(self, runs: Sequence[BlockRun]) -> Iterator[tuple[int, memoryview]]:
        for start, stop in runs:
            yield start, self.data[self.place_of(start) :][: stop - start]

    def checksums_of(self, runs: Sequence[BlockRun]) -> bytes:
        rows = ((self.place_of(start) // BLOCK_BYTES, (stop - start) // BLOCK_BYTES) for start, stop in runs)
        return b"".join(self.checksums[first : first + count].tobytes() for first, count in rows)


class PartitionCache:
    """Takes a bounded share of the memory. When it is full, readers that are ahead wait for those that are behind.

    That costs a restore nothing, since it ends with its slowest host, while dropping a partition too soon costs reading
    it again. Only partitions that are due earlier are waited for, so readers cannot wait for each other in a circle.

    A partition is dropped when all its readers have been served. Some never come, because they have died or have asked
    a fallback, and a count cannot tell those from slow ones. Such a partition is dropped when the leader's watermark
    shows that every host is past it. If the leader is silent too, the wait ends after `Partition.patience` seconds.
    """

    def __init__(self) -> None:
        self.changed = Notifier()
        self.size = 0
        self._last_capacity = 0.0
        self._held: dict[_Key, CachedPartition] = {}
        self._unused: list[mmap.mmap] = []
        self._dropped: dict[_Key, tuple[float, float]] = {}
        """When each partition was dropped, and how many readers it still had."""

    def take(self, save: SaveId, partition: Partition, segments: Mapping[int, Segment]) -> CachedPartition | None:
        """Return the partition, empty if it is new, or None if there is no room for it yet.

        `segments` are those of the sections that the caller wants. A store that is made anew uses the same serials
        again, so only their random ids show whether the bytes in memory are this save's.
        """
        key = save, partition.runs
        held = self._held.get(key)
        if held and any(held.segments.get(section, segment) != segment for section, segment in segments.items()):
            if held.is_busy:
                return None
            held.unserved = 0
            self._drop(held)
        if key not in self._held:
            if size_of(partition.runs) > self._capacity:
                raise UnavailableError("This host lacks the memory to read blocks for others.")
            if not self._make_room(save, partition):
                return None
            _, left = self._dropped.pop(key, (0, 0))
            self._held[key] = CachedPartition(
                save, partition, left if left > _NOBODY else partition.readers, self._allocate(size_of(partition.runs))
            )
            self.size += len(self._held[key].data)
        return self._held[key]

    def watermark_needed(self, partition: Partition) -> int | None:
        """The lowest watermark that would release a partition for which this one waits, if there is any."""
        awaited = (held.partition for held in self._held.values() if held.unserved > _NOBODY)
        earlier = (
            each.due_until for each in awaited if each.restore == partition.restore and each.due_until <= partition.due
        )
        return min(earlier, default=None)

    def release(self, restore: RestoreId, watermark: int) -> None:
        for held in list(self._held.values()):
            if held.partition.restore == restore and held.partition.due_until <= watermark:
                held.unserved = 0
                self.settle(held)

    def has_dropped(self, save: SaveId, partition: Partition, since: float) -> bool:
        return (dropped := self._dropped.get((save, partition.runs))) is not None and dropped[0] >= since

    def has_spare_room(self, save: SaveId, partition: Partition) -> bool:
        """Whether there is room to read the partition before anybody has asked for it."""
        size = size_of(partition.runs)
        room = min(max(_AHEAD_BYTES_MIN, _AHEAD_PARTITIONS * size), HELD_BYTES_MAX - PARTITION_BYTES)
        is_wanted = not self.size or self.size + size <= room
        return (save, partition.runs) in self._held or (is_wanted and self.size + size <= self._capacity)

    def settle(self, held: CachedPartition) -> None:
        """Call this whenever a use of the partition has ended."""
        if self._held.get((held.save, held.partition.runs)) is held and not held.is_busy:
            held.last_used = held.last_needed = clock.now()
            if held.unserved <= _NOBODY:
                self._drop(held)
            self.changed.fire()

    def forget_idle(self, is_restoring: Callable[[SaveId], bool]) -> None:
        """Drop the partitions that have lain unused for long, since their readers have died or gone elsewhere."""
        now, self._unused = clock.now(), []
        for held in list(self._held.values()):
            if is_restoring(held.save):  # the others are as slow as this host, and may yet come
                held.last_needed = now
            elif not held.is_busy and now - held.last_needed > KEEP_SECONDS:
                self._drop(held)
        self._dropped = {
            key: entry for key, entry in self._dropped.items() if is_restoring(key[0]) or now - entry[0] < KEEP_SECONDS
        }
        self.changed.fire()

    @property
    def _capacity(self) -> float:
        """It is measured while the cache has no memory. Loading a partition can take twice its size in buffers."""
        if not (self._held or self._unused):
            self._last_capacity = min(HELD_BYTES_MAX, spare_bytes() / 4)
        return self._last_capacity

    def _make_room(self, save: SaveId, partition: Partition) -> bool:
        def is_earlier(held: CachedPartition) -> bool:
            return held.save == save and held.partition.due_until <= partition.due

        def order(held: CachedPartition) -> tuple[bool, bool, int]:
            """Partitions that are not due earlier go last, and of those the one that is needed last goes first."""
            return (
                held.save == save,
                not is_earlier(held),
                held.partition.due if is_earlier(held) else -held.partition.due,
            )

        most = self._capacity - size_of(partition.runs)
        for held in sorted(self._held.values(), key=order):
            if self.size <= most or (held.save == save and held.is_busy) or (is_earlier(held) and held.is_awaited):
                break
            if not held.is_busy:
                self._drop(held)
        return self.size <= most

    def _allocate(self, size: int) -> mmap.mmap:
        """Take a dropped partition's memory if there is some. Fresh pages cost more than moving their bytes does."""
        while self._unused:
            memory = self._unused.pop()
            if self.size + size + sum(map(len, self._unused)) <= self._capacity:
                with contextlib.suppress(BufferError):  # something still has a view of it
                    memory.resize(size)
                    return memory
        memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
        with contextlib.suppress(OSError):
            memory.madvise(linux.MADV_HUGEPAGE)
        return memory

    def _drop(self, held: CachedPartition) -> None:
        del self._held[held.save, held.partition.runs]
        self._dropped[held.save, held.partition.runs] = clock.now(), held.unserved
        self.size -= len(held.data)
        held.data = memoryview(b"")
        self._unused.append(held.memory)
