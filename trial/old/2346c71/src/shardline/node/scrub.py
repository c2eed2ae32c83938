"""Reads all that a node holds, over and over, to find rot while the other fragments can still mend it.

A pass takes days, so a cursor on the disk says how far it has come. Only one save's files are listed at a time. Each
run is read from its newest save to its oldest, so that saves which arrive meanwhile cannot make a pass longer.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable
from copy import copy

from shardline.errors import DiskError, ShardlineError, UnavailableError
from shardline.format.records import SaveId
from shardline.limits import MIB
from shardline.node.disk import Disk
from shardline.protocol.node_api import Fragment, Traffic
from shardline.runtime import clock
from shardline.runtime.tasks import TaskScope, in_thread

_PASS_SECONDS = 3 * 24 * 3600
_BYTES_PER_SECOND_MIN = 32 * MIB
_BUSY_SLOWDOWN = 8
_PAUSE_SECONDS = 10.0
_BOOKMARK_SECONDS = 60.0


def bytes_per_second(used_bytes: int, is_busy: bool) -> float:
    """An idle node reads its disk in three days at most, which for 30 TB is 110 MiB/s."""
    return max(_BYTES_PER_SECOND_MIN, used_bytes / _PASS_SECONDS) / (_BUSY_SLOWDOWN if is_busy else 1)


class Scrub:
    def __init__(
        self, disk: Disk, traffic: Traffic, inspect: Callable[[Fragment, Iterable[int]], Awaitable[bool]]
    ) -> None:
        self._disk = disk
        self._traffic = traffic
        self._traffic_before = copy(traffic)
        self._inspect = inspect
        self._bookmark: Fragment | None = None
        self._marked_at = clock.now()
        self._writing = TaskScope()

    async def run(self) -> None:
        self._bookmark = await in_thread(self._disk.read_bookmark)
        while True:
            await asyncio.sleep(_PAUSE_SECONDS)
            with contextlib.suppress(OSError, UnavailableError, DiskError):  # it goes on from the bookmark
                await self._finish_pass()

    async def _finish_pass(self) -> None:
        self._traffic_before, self._marked_at = copy(self._traffic), clock.now()
        start = self._bookmark
        for save in sorted(await in_thread(self._disk.saves), key=_save_order):
            if start and _save_order(save) < _save_order(start.save):
                continue
            with contextlib.suppress(OSError):  # one folder that cannot be listed must not end every pass
                used_bytes = (await in_thread(self._disk.usage)).used
                for fragment in sorted(await in_thread(self._disk.fragments, save), key=_order):
                    if start is None or _order(fragment) > _order(start):
                        await self._check(fragment, used_bytes)
                        if clock.now() - self._marked_at > _BOOKMARK_SECONDS:
                            self._mark(fragment)
        if self._bookmark:
            self._mark(None)

    async def _check(self, fragment: Fragment, used_bytes: int) -> None:
        segment = fragment.segment
        for section in range(segment.sections):
            is_busy, self._traffic_before = self._traffic_before != self._traffic, copy(self._traffic)
            began = clock.now()
            if not self._disk.is_live(fragment.save) or not await self._inspect(fragment, [section]):
                return
            share = segment.records_size(segment.section(section)) / bytes_per_second(used_bytes, is_busy)
            # A disk that cannot keep up still gets some rest.
            await asyncio.sleep(max(share - (clock.now() - began), share / 2))

    def _mark(self, fragment: Fragment | None) -> None:
        """A disk whose writes fail or hang is scrubbed all the same."""
        self._bookmark, self._marked_at = fragment, clock.now()
        if self._writing.is_idle:
            self._writing.spawn(self._write_bookmark())

    async def _write_bookmark(self) -> None:
        with contextlib.suppress(ShardlineError):
            await in_thread(self._disk.write_bookmark, self._bookmark)


def _save_order(save: SaveId) -> tuple[str, int]:
    return save.run, -save.serial


def _order(fragment: Fragment) -> tuple[str, int, int, int]:
    return *_save_order(fragment.save), fragment.segment.id, fragment.index
