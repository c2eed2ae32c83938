"""Gives a kept checkpoint a twin, on a mount that may hide the `keep` from the next host.

That host would retire the step in its turn. But it deletes no serial that it has not seen (catalog/forks.py), so the
twin is still there when it hears of the `keep`, and takes the step's place.
"""

import asyncio
import contextlib
from functools import partial

from shardline.coordinator.context import LeaderContext
from shardline.coordinator.records import rules
from shardline.coordinator.run.records import LogRecords
from shardline.errors import DataLossError, RefusedError, ShardlineError
from shardline.format.records import Checkpoint, Run, SaveId, Twin
from shardline.format.segments import RECORDS_BYTES_MAX, Segment
from shardline.native.direct_io import PAGE_BYTES
from shardline.objects import layout
from shardline.runtime.buffers import Buffers
from shardline.tiers.checking import read_through


class Twins:
    def __init__(self, records: LogRecords, context: LeaderContext) -> None:
        self._records, self._context = records, context
        self._making: dict[int, asyncio.Task[ShardlineError | None]] = {}
        """By the original's serial. Requests share one, and it goes on if they give up."""
        self._buffers = Buffers(1, RECORDS_BYTES_MAX + 2 * PAGE_BYTES)

    async def make(self, step: int) -> None:
        """Return once the step has a whole twin, or is no longer kept."""
        self._making = {serial: task for serial, task in self._making.items() if not task.done()}
        kept = rules.require_step(self._records.entry.run, step)
        if kept.serial not in self._making:
            self._making[kept.serial] = self._context.background.spawn(self._try(kept))
        if error := await asyncio.shield(self._making[kept.serial]):
            raise error

    async def _try(self, kept: Checkpoint) -> ShardlineError | None:
        name, twin = self._records.entry.run.name, None
        try:
            if twin := await self._records.update(name, partial(_begin, kept)):
                await self._copy(SaveId(name, kept.serial), SaveId(name, twin.serial))
                await self._records.update(name, partial(_finish, twin))
        except ShardlineError as error:
            with contextlib.suppress(ShardlineError):
                await self._records.update(name, partial(_abort, twin))
            if self._records.ended.is_set():
                return error
            if _lacks_a_twin(self._records.entry.run, kept):
                return RefusedError(
                    f"Step {kept.step} of run {name!r} is kept, but a restart on another host could still retire it, "
                    f"since the second copy that this mount needs has failed. Keep it again. {error}"
                )
        return None

    async def _copy(self, source: SaveId, target: SaveId) -> None:
        keeper = self._context.keeper
        for placement in await keeper.locate(target, await self._context.manifest_store.segments(source)):
            segment = placement.segment
            sizes = [segment.records_size(segment.section(each)) for each in range(segment.sections)]
            name = layout.segment(target.run, target.serial, segment.id)
            await self._records.objects.put(name, sizes, partial(self._fill, source, segment))
            await read_through(keeper.reader, target, placement)

    async def _fill(self, source: SaveId, segment: Segment, section: int, out: memoryview) -> None:
        name, objects = layout.segment(source.run, source.serial, segment.id), self._records.objects
        async with self._buffers.borrow(len(out)) as buffer:
            if not (parts := await objects.read(name, segment.record_ranges(segment.section(section)), buffer)):
                raise DataLossError(f"{objects.address}/{name} is missing or cut short.")
            out[:] = parts[0]


def _lacks_a_twin(run: Run, kept: Checkpoint) -> bool:
    is_kept = kept in run.checkpoints and kept.step in run.kept_steps
    return is_kept and not any(each.is_whole and each.original == kept.serial for each in run.twins)


def _begin(kept: Checkpoint, run: Run) -> Twin | None:
    """Each try has a serial of its own, since another coordinator may be making one too."""
    if not _lacks_a_twin(run, kept):
        return None
    run.twins.append(twin := Twin(run.next_serial, kept.serial))
    run.next_serial += 1
    return twin


def _finish(twin: Twin, run: Run) -> None:
    if twin not in run.twins:
        raise RefusedError("The copy was ended meanwhile.")
    others = (each for each in run.twins if each.original != twin.original)
    run.twins = [*others, Twin(twin.serial, twin.original, is_whole=True)]


def _abort(twin: Twin | None, run: Run) -> None:
    run.twins = [each for each in run.twins if each != twin]
