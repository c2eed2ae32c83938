"""Reads blocks from k fragments, asks another whenever one fails or lags, and checks every block.

The data fragments arrive in their places. Only if one of them fails or lags is there anything to decode.
"""

import asyncio
import math
import statistics

import msgspec
import numpy as np
from numpy.typing import NDArray

from shardline.errors import DataLossError, DiskError, NotFoundError, ShardlineError, UnavailableError
from shardline.format.in_place import InPlace
from shardline.format.records import SaveId
from shardline.format.segments import M_MAX, RECORDS_BYTES_MAX, Blocks, Segment, check, decode, salvage
from shardline.limits import BLOCK_BYTES, SECTION_BLOCKS, SILENT_READ_SECONDS, TRANSFER_SECONDS
from shardline.protocol.messages import Done, Message
from shardline.protocol.node_api import Fragment, GetRecords, Inspect, Inspected
from shardline.protocol.restore_api import Placement
from shardline.rpc.client import Client
from shardline.runtime import clock
from shardline.runtime.backoff import Backoff
from shardline.runtime.buffers import IDLE_SECONDS, Buffers, carve
from shardline.runtime.tasks import TaskScope, cancel_all, maybe_in_thread
from shardline.tiers.interface import EXTENTS_AT_ONCE
from shardline.tiers.stats import CountingReader, NodeStats

_STRAGGLER_SECONDS_MIN = 0.5
_LOOK_SECONDS = 0.25
_TIMES_FELLOWS = 4
_QUEUED_SECONDS_MAX = 10.0
_SHUN_SECONDS = 10.0
_LOSSES = NotFoundError, DataLossError, DiskError
"""What a node says of a fragment that is gone, cut short or unreadable. Other errors say nothing about the fragment."""


class SegmentReader(CountingReader):
    def __init__(self, client: Client, idle_seconds: float = IDLE_SECONDS) -> None:
        super().__init__()
        self.last_heard = 0.0
        """When any node last gave a sign of life."""
        self._client = client
        self._buffers = Buffers(EXTENTS_AT_ONCE, (1 + M_MAX) * RECORDS_BYTES_MAX, idle_seconds)
        self._slow = Backoff(_SHUN_SECONDS)
        self._background = TaskScope()

    async def read(self, save: SaveId, placement: Placement, blocks: Blocks, out: memoryview) -> NDArray[np.uint64]:
        """Fill `out` with these blocks, and return their checksums.

        Raise `UnavailableError` if nodes that are silent or in trouble now might help, and `DataLossError` if none can.
        """
        segment, damaged = placement.segment, list[tuple[int, str]]()
        holders = sorted(placement.holders, key=lambda holder: holder[1] in self._slow)
        async with self._buffers.borrow() as buffer:
            fetch = _Fetch(self, self._client, self.stats_of(save), save, segment, blocks, holders, buffer, out)
            try:
                for enough in range(segment.k, segment.width + 1):
                    if not await fetch.gather(enough):
                        break
                    if (checksums := await fetch.check_in_place()) is not None:
                        return checksums
                    # `salvage` finds out which fragment is damaged, which is worth its cost only once `decode` fails.
                    decoder = decode if enough == segment.k else salvage
                    decoded = await maybe_in_thread(
                        len(blocks) * BLOCK_BYTES, decoder, segment, blocks, fetch.first(enough), out
                    )
                    if decoded.intact.all():
                        return decoded.checksums
                    damaged = self._report_damage(fetch)
            finally:
                self._slow.add(await fetch.close())
        if replaceable := [holder for holder in damaged if fetch.has_duplicate(holder[0])]:
            others = [holder for holder in placement.holders if holder not in replaceable]
            return await self.read(save, msgspec.structs.replace(placement, holders=others), blocks, out)
        has_hope = not placement.is_complete or not all(isinstance(each, _LOSSES) for each in fetch.errors)
        causes = [str(each) for each in fetch.errors[:3]]
        for index, node in damaged:
            if not has_hope and await self._may_be_intact(fetch, index, node):
                has_hope = True
                causes.append(f"the fragment from {node} may have been damaged only on its way here")
        raise (UnavailableError if has_hope else DataLossError)(
            f"A part of run {save.run!r} cannot be read: it needs {segment.k} intact fragments of {segment.width}, "
            f"and {len(fetch.records)} came, intact or not{''.join(f'; {each}' for each in causes)}"
        )

    def _report_damage(self, fetch: "_Fetch") -> list[tuple[int, str]]:
        """Return the holders of the damaged fragments, and have each of them check its file."""
        damaged = [
            (index, fetch.sources[index])
            for index, records in fetch.records.items()
            if not check(fetch.segment, index, fetch.blocks, records).all()
        ]
        for index, node in damaged:
            self._background.spawn(self._may_be_intact(fetch, index, node))
        return damaged

    async def _may_be_intact(self, fetch: "_Fetch", index: int, node: str) -> bool:
        """Have the node check its file. Bytes that arrive damaged do not show that the disk has lost them."""
        request = Inspect(Fragment(fetch.save, fetch.segment, index), fetch.blocks[0] // SECTION_BLOCKS)
        try:
            return (await self._client.call(node, request, Inspected)).is_intact
        except ShardlineError as error:
            return not isinstance(error, _LOSSES)


class _Fetch:
    """The requests for one extent."""

    def __init__(
        self,
        reader: SegmentReader,
        client: Client,
        stats: NodeStats,
        save: SaveId,
        segment: Segment,
        blocks: Blocks,
        holders: list[tuple[int, str]],
        buffer: memoryview,
        out: memoryview,
    ) -> None:
        self.save, self.segment, self.blocks = save, segment, blocks
        self.records: dict[int, memoryview] = {}
        self.sources: dict[int, str] = {}
        self.errors: list[ShardlineError] = []
        self._reader = reader
        self._client = client
        self._stats = stats
        self._last_heard: dict[int, float] = {}
        self._replying: set[int] = set()
        self._reply_seconds: list[float] = []
        self._untried = holders
        self._room = carve(buffer, segment.width, segment.records_size(blocks))
        self._pending: dict[int, asyncio.Task[None]] = {}
        self._laggards: set[str] = set()
        self._outrun: set[str] = set()
        self._asked_again: set[tuple[int, str]] = set()
        asks_no_parity = all(index < segment.k for index in list(dict(holders))[: segment.k])
        self._in_place = InPlace(segment, blocks, out) if asks_no_parity else None

    def first(self, count: int) -> dict[int, memoryview]:
        return dict(list(self.records.items())[:count])

    async def gather(self, enough: int) -> bool:
        """Get records from `enough` fragments, asking a further one whenever one fails or lags."""
        started = last_change = clock.now()
        spares, patience = 0, None
        while len(self.records) < enough:
            while len(self.records) + len(self._pending) < enough + spares and self._ask_another():
                pass
            if not self._pending:
                return False
            arrived = len(self.records)
            done, _ = await asyncio.wait(
                self._pending.values(), timeout=_LOOK_SECONDS, return_when=asyncio.FIRST_COMPLETED
            )
            now = clock.now()
            if done:
                last_change = now
                # A node can be judged slow only once half have answered. Until then only silence or a long queue
                # counts.
                if len(self.records) > arrived and 2 * len(self.records) >= enough:
                    patience = max(_STRAGGLER_SECONDS_MIN, 2 * (now - started))
                continue
            # If more nodes keep us waiting than are left to ask, the whole store is busy, and hedging cannot help.
            is_stuck = now - started > _QUEUED_SECONDS_MAX and len(self._pending) <= len(self._untried)
            is_overdue = (patience or is_stuck) and now - last_change >= (patience or SILENT_READ_SECONDS)
            stalled = [index for index in self._pending if self._has_stalled(index)]
            if is_overdue or len(stalled) > spares:
                spares, last_change = spares + 1, now
                self._laggards.update(self.sources[index] for index in (self._pending if is_overdue else stalled))
            elif silent := [index for index in stalled if self.has_duplicate(index)]:
                await self._put_off(silent[0])  # Both copies would arrive in the same buffer.
        return True

    async def check_in_place(self) -> NDArray[np.uint64] | None:
        """Return the blocks' checksums if all lie intact in `out`. Otherwise leave `out` to a decoder."""
        if not (in_place := self._in_place):
            return None
        data, size = range(self.segment.k), len(self.blocks) * BLOCK_BYTES
        is_whole = all(index in self.records for index in data)
        if is_whole and (checksums := await maybe_in_thread(size, in_place.checksums)) is not None:
            return checksums
        while late := [index for index in data if index in self._pending]:
            self._outrun |= self._laggards & {self.sources[late[0]]}
            await self._put_off(late[0])
        self._in_place = None
        arrived = {index: self.records[index] for index in data if index in self.records}
        await maybe_in_thread(size, in_place.copy_out, arrived)
        return None

    def has_duplicate(self, index: int) -> bool:
        """Whether another node has this fragment too, and has not been asked."""
        return any(holder[0] == index and holder not in self._asked_again for holder in self._untried)

    async def _put_off(self, index: int) -> None:
        """End the request. Its node may be asked once more."""
        holder = index, self.sources[index]
        await cancel_all([self._pending[index]])
        self._asked_again.add(holder)
        self._untried.append(holder)

    async def close(self) -> set[str]:
        """End the requests, and return the nodes that were too slow or silent."""
        outrun = self._outrun | self._laggards & {self.sources[index] for index in self._pending}
        self._stats.outrun(outrun)
        await cancel_all(self._pending.values())
        return outrun

    def _has_stalled(self, index: int) -> bool:
        """Whether a node has gone silent. A reply that has begun gets a few times as long as the finished ones took."""
        seconds = clock.now() - self._last_heard[index]
        if index in self._replying and seconds < _TIMES_FELLOWS * statistics.median(self._reply_seconds or [math.inf]):
            return False
        return seconds >= SILENT_READ_SECONDS

    def _ask_another(self) -> bool:
        for index, node in self._untried:
            if index not in self.records and index not in self._pending:
                self._untried.remove((index, node))
                self.sources[index], self._last_heard[index] = node, clock.now()
                self._pending[index] = asyncio.create_task(self._get(index, node))
                return True
        return False

    async def _get(self, index: int, node: str) -> None:
        request = GetRecords(Fragment(self.save, self.segment, index), tuple(self.blocks))
        room = self._room[index]
        into = self._in_place.room_for(index) if self._in_place and index < self.segment.k else room

        def heard(message: Message) -> None:
            self._last_heard[index] = self._reader.last_heard = clock.now()
            if isinstance(message, Done):
                self._replying.add(index)

        try:
            with self._stats.request(node, len(room)):
                await self._client.call(
                    node, request, Done, into=into, silence_seconds=TRANSFER_SECONDS, on_heard=heard
                )
            self._reply_seconds.append(clock.now() - self._last_heard[index])
            self.records[index] = room
        except ShardlineError as error:
            # A pooled connection to a machine that has rebooted breaks at its next use, although the node is well. The
            # client then drops the others, so the node gets one more try, after those that have not been asked yet.
            if isinstance(error.__cause__, ConnectionError) and (index, node) not in self._asked_again:
                self._asked_again.add((index, node))
                self._untried.append((index, node))
            else:
                self.errors.append(error)
        finally:
            self._replying.discard(index)
            del self._pending[index]
