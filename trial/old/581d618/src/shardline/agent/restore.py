"""Streams a checkpoint's blocks through a fixed window to the workers of one host that restore together."""

import asyncio
import time
from collections import deque
from collections.abc import Awaitable, Callable
from typing import TypeVar

import numpy as np

from shardline.agent.link import Call
from shardline.agent.services import Services
from shardline.errors import DataLossError, ShardlineError, UnavailableError
from shardline.format.lookup import Lookup
from shardline.format.records import SaveId
from shardline.format.tables import pack_table, unpack_layout
from shardline.limits import BLOCK_BYTES, EXTENT_BYTES, SEGMENT_BYTES
from shardline.plan.restore import PieceFinder, Pieces, cover
from shardline.storage.reader import EXTENTS_AT_ONCE
from shardline.wire.agent_api import Fill, Filled, Plan
from shardline.wire.coordinator_api import GetPages, Locate, Pages, Placement, Placements
from shardline.wire.local import SharedMemory
from shardline.wire.messages import Failure
from shardline.wire.tasks import Pulse, in_thread, run_all

T = TypeVar("T")

_LAGGARD_SECONDS = 10.0
_RETRY_SECONDS = 0.5
_DATA_LOSS_TRIES = 5
"""Where fragments are may have changed, so even a definite failure gets a few more looks."""


class Reader:
    """One worker's call to fill its arrays."""

    def __init__(self, call: Call, layout: bytes) -> None:
        self.call = call
        self.layout = layout
        self.is_finished = self.is_left_behind = False
        self.changed = Pulse()
        self.fills_sent = self.fills_copied = 0

    def copied(self) -> None:
        self.fills_copied += 1
        self.changed.fire()

    def finish(self) -> None:
        self.is_finished = True
        self.changed.fire()

    def fall_behind(self) -> None:
        self.is_left_behind = True
        self.changed.fire()

    async def fill(self, fill: Fill) -> bool:
        """Say whether the worker copied it in good time."""
        self.call.answer(fill)
        self.fills_sent = number = self.fills_sent + 1
        return await self.changed.until(lambda: self.fills_copied >= number or self.is_finished, _LAGGARD_SECONDS)

    async def until_finished_or_due_again(self) -> None:
        await self.changed.until(
            lambda: self.is_finished or (self.is_left_behind and self.fills_copied == self.fills_sent), None
        )
        self.is_left_behind = False


class Delivery:
    """A worker that stops copying is left behind, lest it hold up the others. It starts over when it wakes."""

    def __init__(self, services: Services, save: SaveId, readers: list[Reader]) -> None:
        self._services = services
        self._save = save
        self._readers = readers
        self._finders: dict[Reader, PieceFinder] = {}
        self._segment_numbers: list[int] = []
        self._placements: dict[int, Placement] = {}
        self._located_at = 0.0
        self._progress_told_at = time.monotonic()

    async def run(self) -> None:
        try:
            await self._deliver()
            ending: Filled | Failure = Filled()
        except ShardlineError as error:
            ending = Failure.of(error)
        for reader in self._readers:
            if not reader.is_finished:
                reader.call.answer(ending)
                reader.finish()

    async def _deliver(self) -> None:
        window = SharedMemory.create("window", EXTENTS_AT_ONCE * EXTENT_BYTES)
        wanted = []
        for reader, pieces in zip(list(self._readers), await self._persist(self._plan), strict=True):
            if isinstance(pieces, ShardlineError):
                reader.call.answer(Failure.of(pieces))
                reader.finish()
            else:
                reader.call.answer(Plan(pack_table(pieces)), window)
                self._finders[reader] = PieceFinder(pieces)
                wanted.append(pieces)
        if not wanted:
            return
        everything = Pieces.concatenate(wanted)
        extents = cover(everything.address, everything.ends())
        self._segment_numbers = np.unique(extents.start // SEGMENT_BYTES).tolist()
        await self._persist(self._locate)
        free_offsets = deque(range(0, len(window.view), EXTENT_BYTES))

        async def deliver(start: int, stop: int) -> None:
            offset = free_offsets.popleft()
            if self._readers_of(start, stop):
                await self._persist(lambda: self._fetch(start, stop, window.view[offset:]))
                await self._hand_over(Fill(start, stop, offset))
            free_offsets.append(offset)

        await run_all(map(deliver, extents.start.tolist(), extents.stop.tolist()), EXTENTS_AT_ONCE)

    async def _plan(self) -> list[Pieces | ShardlineError]:
        async def pages(numbers: list[int]) -> Pages:
            return await self._services.leader.call(GetPages(self._save, numbers), Pages)

        root = (await pages([])).root
        assert root is not None
        lookup = Lookup(root, [unpack_layout(reader.layout) for reader in self._readers])
        numbers = lookup.tensor_pages()
        numbers = await in_thread(lookup.chunk_pages, dict(zip(numbers, (await pages(numbers)).pages, strict=True)))
        return await in_thread(lookup.pieces, (await pages(numbers)).pages)

    async def _locate(self) -> None:
        self._located_at = time.monotonic()
        reply = await self._services.leader.call(Locate(self._save, self._segment_numbers), Placements)
        self._placements = dict(zip(self._segment_numbers, reply.placements, strict=True))

    async def _fetch(self, start: int, stop: int, out: memoryview) -> None:
        number, offset = divmod(start, SEGMENT_BYTES)
        blocks = range(offset // BLOCK_BYTES, (offset + stop - start) // BLOCK_BYTES)
        try:
            await self._services.reader.read(self._save, self._placements[number], blocks, out)
        except ShardlineError:
            if time.monotonic() - self._located_at > _RETRY_SECONDS / 2:
                await self._locate()
            raise

    async def _hand_over(self, fill: Fill) -> None:
        readers = self._readers_of(fill.start, fill.stop)
        for reader, kept_up in zip(readers, await asyncio.gather(*(each.fill(fill) for each in readers)), strict=True):
            if not kept_up and reader in self._readers:
                self._readers.remove(reader)
                reader.fall_behind()
        if time.monotonic() - self._progress_told_at > _RETRY_SECONDS:
            self._progress_told_at = time.monotonic()
            for reader in self._readers:
                reader.call.still_waiting(None)

    def _readers_of(self, start: int, stop: int) -> list[Reader]:
        found = [(each, self._finders[each].within(start, stop)) for each in self._readers if not each.is_finished]
        return [reader for reader, rows in found if rows.stop > rows.start]

    async def _persist(self, attempt: Callable[[], Awaitable[T]]) -> T:
        """Try until it works, cannot work, or the workers have given up."""
        losses = 0
        while True:
            try:
                return await attempt()
            except (UnavailableError, DataLossError) as error:
                losses += isinstance(error, DataLossError)
                if losses >= _DATA_LOSS_TRIES or all(reader.is_finished for reader in self._readers):
                    raise
                for reader in self._readers:
                    reader.call.still_waiting(error)
                await asyncio.sleep(_RETRY_SECONDS)
