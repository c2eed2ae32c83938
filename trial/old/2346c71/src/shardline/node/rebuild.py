"""Makes a fragment from k others, a section at a time.

One section is coded and written while the next two are read, so an idle store is repaired as fast as its links and
disks allow. While a training job saves or restores, sections are read singly, with pauses between them. The pauses are
short if the segment has no margin left.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from shardline.errors import DataLossError
from shardline.format.segments import M_MAX, RECORDS_BYTES_MAX, recode
from shardline.limits import MIB, SECTION_BYTES
from shardline.node.disk import Disk, PartialFragment
from shardline.node.disk_health import DiskMonitor
from shardline.protocol.coordinator_api import Placement
from shardline.rpc.client import Client
from shardline.runtime import clock
from shardline.runtime.buffers import Buffers, carve
from shardline.runtime.tasks import Notifier, in_thread, run_all
from shardline.storage.reader import SegmentReader

IDLE_SECONDS = 1.0
"""How long buffers and connections outlast a rebuild."""
_SECTIONS_AT_ONCE, _READS_AT_ONCE = 3, 2
_BRISK_SECONDS = 1.0
"""If a read takes longer, a second one at the same time would only fill the link's queue, and delay heartbeats."""
_BUSY_BYTES_PER_SECOND = 32 * MIB
"""How fast a node reads for repair while the store is busy. At zero, constant saves would stop repair for good."""
_BUSY_PAUSE_RATIO, _PAUSE_SECONDS_MAX = 4, 30.0


class Throttle:
    """Says when the next section may be read."""

    def __init__(self) -> None:
        self._is_store_busy = self._is_brisk = False
        self._reads = 0
        self._rests_until = 0.0
        self._queue = asyncio.Lock()
        self._changed = Notifier()

    def set_busy(self, is_store_busy: bool) -> None:
        self._is_store_busy = is_store_busy
        self._changed.fire()

    @contextlib.asynccontextmanager
    async def reading(self, size: int, is_urgent: bool) -> AsyncIterator[None]:
        async with self._queue:
            await self._changed.until(self._has_room, None)
            await self._changed.until(lambda: not self._is_store_busy, self._rests_until - clock.now())
        self._reads += 1
        began = clock.now()
        try:
            yield
            seconds = clock.now() - began
            # A rate alone is no limit on a link that is slower still, so repair also gets only a share of the time.
            pause = max(size / _BUSY_BYTES_PER_SECOND - seconds, min(_BUSY_PAUSE_RATIO * seconds, _PAUSE_SECONDS_MAX))
            if is_urgent:  # one more failure would lose the checkpoint, so repair gets half of the time
                pause = min(seconds, _PAUSE_SECONDS_MAX)
            self._is_brisk, self._rests_until = seconds < _BRISK_SECONDS, clock.now() + pause
        finally:
            self._reads -= 1
            self._changed.fire()

    def _has_room(self) -> bool:
        return self._reads < (_READS_AT_ONCE if self._is_brisk and not self._is_store_busy else 1)


class Rebuilder:
    def __init__(self, client: Client, disk: Disk, monitor: DiskMonitor) -> None:
        self.throttle = Throttle()
        self._disk = disk
        self._monitor = monitor
        self._reader = SegmentReader(client, IDLE_SECONDS)
        self._buffers = Buffers(_SECTIONS_AT_ONCE, SECTION_BYTES + (1 + M_MAX) * RECORDS_BYTES_MAX, IDLE_SECONDS)
        self._one_at_a_time = asyncio.Lock()
        self._appended = Notifier()

    async def rebuild(self, partial: PartialFragment, placement: Placement, is_urgent: bool = False) -> None:
        """Every block is checked against the writer's checksum, both as it is read and once it is coded again."""
        async with self._one_at_a_time:
            sections = range(placement.segment.sections)
            jobs = (self._rebuild_section(partial, placement, each, is_urgent) for each in sections)
            await run_all(jobs, _SECTIONS_AT_ONCE)

    async def _rebuild_section(
        self, partial: PartialFragment, placement: Placement, section: int, is_urgent: bool
    ) -> None:
        segment, blocks = placement.segment, placement.segment.section(section)
        async with self._buffers.borrow() as buffer:
            plain = buffer[: segment.plain_size(blocks)]
            coded = carve(buffer[SECTION_BYTES:], segment.width, segment.records_size(blocks))
            async with self.throttle.reading(len(plain), is_urgent):
                checksums = await self._reader.read(partial.fragment.save, placement, blocks, plain)
            if not await in_thread(recode, segment, partial.fragment.index, section, plain, checksums, coded):
                raise DataLossError("A section changed in the node's memory while it was rebuilt. Test that memory.")
            await self._appended.until(lambda: partial.sections == section, None)
            await self._monitor.call("write", self._disk.append, partial, coded[partial.fragment.index])
            self._appended.fire()
