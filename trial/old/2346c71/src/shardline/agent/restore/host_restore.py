"""Streams a checkpoint's blocks through a fixed window to the workers of one host that restore together."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Iterator, Sequence
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from shardline.agent.context import AgentContext
from shardline.agent.restore.sources import BlockFetcher, asking_others_to_wait, look_up
from shardline.agent.tracing import SpanRecorder
from shardline.agent.worker_channel import Call
from shardline.errors import DataLossError, UnavailableError
from shardline.format.records import SaveId
from shardline.format.tables import dump_columns
from shardline.limits import EXTENT_BYTES, MIB
from shardline.plan.batches import batched_by_size
from shardline.plan.restore import owners
from shardline.plan.restore.fetches import BlockRun, RunSet, size_of
from shardline.plan.restore.overlaps import PlannedFetch
from shardline.plan.restore.pieces import PieceFinder, Pieces
from shardline.protocol.agent_api import BlocksCopied, BlocksReady, Placed, PlanId, RestorePlan
from shardline.protocol.coordinator_api import RestoreId
from shardline.protocol.messages import Failure, as_shardline_error
from shardline.rpc.host_channel import SharedMemory
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier, run_all
from shardline.storage.reader import EXTENTS_AT_ONCE

T = TypeVar("T")

_BATCH_BYTES_MAX = 2 * MIB
_STRAGGLER_SECONDS = 10.0
_RETRY_SECONDS = 0.5
_DATA_LOSS_TRIES = 5
"""Repair may have moved the fragments, so even a `DataLossError` is tried this many times."""


class Reader:
    """One worker's call to fill its arrays."""

    def __init__(self, call: Call, rank: int, layout: bytes, timeout: float, runs_sent: list[BlockRun]) -> None:
        self.call = call
        self.rank = rank
        self.layout = layout
        self.timeout = timeout
        self.runs_sent = runs_sent
        """The worker has copied its part of these, from this agent or an earlier one, or is about to."""
        self.is_finished = self.is_left_behind = False
        self.changed = Notifier()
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

    async def fill(self, fill: BlocksReady) -> bool:
        """Tell the worker to copy these blocks, and return whether it did so in time."""
        self.call.answer(fill)
        self.runs_sent += fill.runs
        self.fills_sent = number = self.fills_sent + 1
        await self.changed.until(lambda: self.fills_copied >= number or self.is_finished, _STRAGGLER_SECONDS)
        return self.fills_copied >= number

    async def until_finished_or_due_again(self) -> None:
        await self.changed.until(
            lambda: self.is_finished or (self.is_left_behind and self.fills_copied == self.fills_sent), None
        )
        self.is_left_behind = False


class HostRestore:
    """One restore on one host. A worker that stops copying is left behind, and gets the rest when it wakes."""

    def __init__(
        self,
        context: AgentContext,
        restore: RestoreId,
        save: SaveId,
        readers: list[Reader],
        span_recorder: SpanRecorder,
    ) -> None:
        self._span_recorder = span_recorder
        self._context = context
        self._restore = restore
        self._save = save
        self._readers = readers
        self._finders: dict[Reader, PieceFinder] = {}
        self._plans: dict[Reader, PlanId] = {}
        """The last plan that each was sent."""
        self._had_before = {reader: RunSet(reader.runs_sent) for reader in readers}
        self._is_resumed = any(reader.runs_sent for reader in readers)
        # A worker that is left behind or has hung up may still copy from a slot, and would get wrong bytes if it were
        # reused. So a slot is reused only after all have confirmed their copy. Unwritten slots take no memory.
        self._slots = range(0, (1 + len(readers)) * EXTENTS_AT_ONCE * EXTENT_BYTES, EXTENT_BYTES)
        self._free_slots = deque(self._slots)
        self._progress_told_at = clock.now()

    async def run(self) -> None:
        self._span_recorder.begin("planning")
        try:
            with self._context.reader.counting(self._save, self._span_recorder.stats):
                await self._deliver()
            if not all(reader.is_finished for reader in self._readers):  # otherwise the workers have given up
                self._span_recorder.finish()
            failure = None
        except Exception as error:
            failure = Failure.of(as_shardline_error(error, "agent"))
        for reader in self._readers:
            if not reader.is_finished:
                reader.call.answer(failure or BlocksCopied(self._plans.get(reader)))
                reader.finish()

    async def _deliver(self) -> None:
        readers = list(self._readers)
        layouts = [reader.layout for reader in readers]
        async with asking_others_to_wait(self._context, self._restore):
            lookup, overlaps = await self._persist(lambda: look_up(self._context, self._save, layouts))
        for number, error in lookup.errors.items():
            readers[number].call.answer(Failure.of(error))
            readers[number].finish()
        if len(lookup.errors) == len(readers):
            return
        source = BlockFetcher(self._context, self._save, overlaps.demands, min(reader.timeout for reader in readers))
        ranks = [reader.rank for reader in readers]
        block_fetches = await self._persist(lambda: source.plan(self._restore, ranks, self._tell_progress))
        self._span_recorder.begin("fetching")
        window = SharedMemory.create("window", self._slots.stop)
        async with source.sharing(self._restore, lambda: [reader.rank for reader in self._readers]):
            # Rounds are planned on the event loop, since malloc would keep that much memory again for each thread.
            for fetches, pieces in overlaps.rounds(block_fetches, source.is_from_peer):
                if all(reader.is_finished for reader in self._readers):
                    break
                for reader, plan in zip(readers, lookup.by_reader(pieces), strict=True):
                    self._send_plan(reader, source.nonce, plan, fetches, window)
                await self._deliver_round(source, fetches, window)

    async def _deliver_round(self, source: BlockFetcher, fetches: list[PlannedFetch], window: SharedMemory) -> None:
        async def deliver(batch: list[PlannedFetch]) -> None:
            slot = offset = self._free_slots.popleft()
            fill = BlocksReady([])
            for fetch in batch:
                if any(self._lacks(reader, fetch) for reader in self._readers):
                    size = await self._persist(partial(source.fetch, fetch, window.view[offset:]))
                    for start, stop in fetch.ranges:
                        fill.ranges.append(Placed(start, stop, offset))
                        offset += stop - start
                    fill.runs += fetch.fetch.runs
                    self._span_recorder.size += size
                    self._tell_progress()
                source.finish(fetch.fetch)
            if await self._hand_over(fill):
                self._free_slots.appendleft(slot)

        await run_all(map(deliver, _batches(fetches)), EXTENTS_AT_ONCE)

    def _send_plan(
        self, reader: Reader, series: int, pieces: Pieces, fetches: list[PlannedFetch], window: SharedMemory
    ) -> None:
        """Send the worker its plan for this round. It has copied all blocks of the previous plan by now."""
        if reader in self._readers:
            self._finders[reader] = PieceFinder(pieces)
            if len(pieces) and not reader.is_finished:
                last = self._plans.get(reader)
                self._plans[reader] = PlanId(series, last.number + 1 if last else 0)
                plan = RestorePlan(pieces.counts.shape[1], dump_columns(pieces), self._plans[reader])
                for fetch in fetches if self._is_resumed else ():
                    if self._had_before[reader].covers(fetch.fetch.runs):
                        plan.spared_ranges += fetch.ranges
                        plan.spared_runs += fetch.fetch.runs
                reader.call.answer(plan, None if last else window)

    async def _hand_over(self, fill: BlocksReady) -> bool:
        """Have the workers copy the blocks, and return whether all have done so, which frees the slot."""
        ranges = [(each.start, each.stop) for each in fill.ranges]
        readers = [reader for reader in self._readers if not reader.is_finished and self._is_for(reader, ranges)]
        have_kept_up = await asyncio.gather(*(each.fill(replace(fill, plan=self._plans[each])) for each in readers))
        for reader, has_kept_up in zip(readers, have_kept_up, strict=True):
            if not has_kept_up and not reader.is_finished and reader in self._readers:
                self._readers.remove(reader)
                reader.fall_behind()
        return all(have_kept_up)

    def _lacks(self, reader: Reader, fetch: PlannedFetch) -> bool:
        if reader.is_finished or self._had_before[reader].covers(fetch.fetch.runs):
            return False
        return not self._is_resumed or self._is_for(reader, fetch.ranges)

    def _tell_progress(self) -> None:
        if clock.now() - self._progress_told_at > _RETRY_SECONDS:
            self._progress_told_at = clock.now()
            for reader in self._readers:
                reader.call.still_waiting(None)

    def _is_for(self, reader: Reader, ranges: Sequence[BlockRun]) -> bool:
        found = (self._finders[reader].within(start, stop) for start, stop in ranges)
        return any(rows.stop > rows.start for rows in found)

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
                # A worker raises this if its time runs out first. It must not take a step for lost that may be intact.
                why = UnavailableError(str(error)) if isinstance(error, DataLossError) else error
                for reader in self._readers:
                    reader.call.still_waiting(why)
                await asyncio.sleep(_RETRY_SECONDS)


def _batches(fetches: list[PlannedFetch]) -> Iterator[list[PlannedFetch]]:
    """Small fetches share a slot of the window, since waking eight workers costs more than copying them does.

    But a batch draws on at most about one full partition. Owners must hold all that the batches in flight draw on, and
    must read it again if this agent dies.
    """
    most = min(_BATCH_BYTES_MAX, sum(fetch.size for fetch in fetches) // (4 * EXTENTS_AT_ONCE))
    return batched_by_size(
        fetches, lambda fetch: max(fetch.size, most * size_of(fetch.fetch.runs) // owners.PARTITION_BYTES), most
    )
