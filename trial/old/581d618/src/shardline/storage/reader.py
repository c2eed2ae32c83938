"""Reads runs of blocks from whichever k fragments answer first, and checks every one."""

import asyncio
import contextlib
import time

import numpy as np
from numpy.typing import NDArray

from shardline.errors import DataLossError, ShardlineError, UnavailableError
from shardline.format.records import SaveId
from shardline.format.segments import M_MAX, Segment, check, decode, salvage
from shardline.limits import BLOCK_BYTES, EXTENT_BYTES, TRANSFER_SECONDS
from shardline.storage.buffers import Buffers, carve
from shardline.wire.client import Client
from shardline.wire.coordinator_api import Placement
from shardline.wire.messages import Done
from shardline.wire.node_api import Fragment, GetRecords, Inspect
from shardline.wire.tasks import Background, cancel_all, in_thread

EXTENTS_AT_ONCE = 8
_BLOCKS_PER_EXTENT = EXTENT_BYTES // BLOCK_BYTES
_STRAGGLER_SECONDS_MIN = 0.5
_ALL_SILENT_SECONDS = 3.0
_SHUN_SECONDS = 10.0


class SegmentReader:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._buffers = Buffers(EXTENTS_AT_ONCE, (1 + M_MAX) * Segment(0, EXTENT_BYTES, 1, 1).fragment_size)
        self._shunned_until: dict[str, float] = {}
        self._background = Background()

    async def read_whole(self, save: SaveId, placement: Placement, out: memoryview) -> None:
        blocks = placement.segment.blocks
        for first in blocks[::_BLOCKS_PER_EXTENT]:
            await self.read(save, placement, blocks[first : first + _BLOCKS_PER_EXTENT], out[first * BLOCK_BYTES :])

    async def read(self, save: SaveId, placement: Placement, blocks: range, out: memoryview) -> NDArray[np.uint64]:
        """Fill `out` with at most an extent's worth of blocks, and return their checksums.

        Raise `UnavailableError` if nodes that are silent now might help, and `DataLossError` if none can.
        """
        segment, now = placement.segment, time.monotonic()
        holders = sorted(placement.holders, key=lambda holder: self._shunned_until.get(holder[1], 0) > now)
        async with self._buffers.borrow() as buffer:
            fetch = _Fetch(self._client, save, segment, blocks, holders, buffer)
            try:
                for enough in range(segment.k, segment.width + 1):
                    if not await fetch.gather(enough):
                        break
                    # Only when the usual way fails is it worth finding out which fragment is to blame.
                    decoder = decode if enough == segment.k else salvage
                    decoded = await in_thread(decoder, segment, blocks, fetch.first(enough), out)
                    if decoded.intact.all():
                        return decoded.checksums
                    self._report_damage(fetch)
            finally:
                self._shunned_until.update(dict.fromkeys(await fetch.close(), time.monotonic() + _SHUN_SECONDS))
        kind = UnavailableError if any(isinstance(each, UnavailableError) for each in fetch.errors) else DataLossError
        raise kind(
            f"A part of run {save.run!r} cannot be read: it needs {segment.k} intact fragments of {segment.width}, "
            f"and {len(fetch.records)} came, intact or not{''.join(f'; {each}' for each in fetch.errors[:3])}"
        )

    def _report_damage(self, fetch: "_Fetch") -> None:
        async def report(node: str, fragment: Fragment) -> None:
            with contextlib.suppress(ShardlineError):
                await self._client.call(node, Inspect(fragment), Done)

        for index, records in fetch.records.items():
            if not check(fetch.segment, index, fetch.blocks, records).all():
                self._background.spawn(report(fetch.sources[index], Fragment(fetch.save, fetch.segment, index)))


class _Fetch:
    """The requests for one run of blocks."""

    def __init__(
        self,
        client: Client,
        save: SaveId,
        segment: Segment,
        blocks: range,
        holders: list[tuple[int, str]],
        buffer: memoryview,
    ) -> None:
        self.save, self.segment, self.blocks = save, segment, blocks
        self.records: dict[int, memoryview] = {}
        self.sources: dict[int, str] = {}
        self.errors: list[ShardlineError] = []
        self._client = client
        self._untried = holders
        self._room = carve(buffer, segment.width, segment.records_size(blocks))
        self._pending: dict[int, asyncio.Task[None]] = {}
        self._laggards: set[str] = set()

    def first(self, count: int) -> dict[int, memoryview]:
        return dict(list(self.records.items())[:count])

    async def gather(self, enough: int) -> bool:
        """Get records from `enough` fragments, asking a further one whenever one fails or lags."""
        started, spares = time.monotonic(), 0
        patience = _ALL_SILENT_SECONDS
        while len(self.records) < enough:
            while len(self.records) + len(self._pending) < enough + spares and self._ask_another():
                pass
            if not self._pending:
                return False
            arrived = len(self.records)
            done, _ = await asyncio.wait(self._pending.values(), timeout=patience, return_when=asyncio.FIRST_COMPLETED)
            if len(self.records) > arrived:
                patience = max(_STRAGGLER_SECONDS_MIN, 2 * (time.monotonic() - started))
            elif not done:
                spares += 1
                self._laggards.update(self.sources[index] for index in self._pending)
        return True

    async def close(self) -> set[str]:
        """End the requests, and return the nodes that were too slow or silent."""
        outrun = self._laggards & {self.sources[index] for index in self._pending}
        await cancel_all(self._pending.values())
        return outrun

    def _ask_another(self) -> bool:
        for index, node in self._untried:
            if index not in self.records and index not in self._pending:
                self._untried.remove((index, node))
                self.sources[index] = node
                self._pending[index] = asyncio.create_task(self._get(index, node))
                return True
        return False

    async def _get(self, index: int, node: str) -> None:
        request = GetRecords(Fragment(self.save, self.segment, index), self.blocks.start, self.blocks.stop)
        try:
            await self._client.call(node, request, Done, into=self._room[index], silence_seconds=TRANSFER_SECONDS)
            self.records[index] = self._room[index]
        except ShardlineError as error:
            self.errors.append(error)
        finally:
            del self._pending[index]
