"""A folder or a bucket as the leader's `Keeper` (tiers/interface.py)."""

import contextlib
import math
from collections.abc import Callable, Collection, Sequence

import numpy as np

from shardline.errors import DataLossError, ShardlineError
from shardline.format.records import SaveId
from shardline.format.segments import Scattered, Segment
from shardline.format.store import RecordCopy, Serials
from shardline.format.timeline import Timeline
from shardline.limits import CONTROL_SECONDS, LOST_HOST_SECONDS, TRANSFER_SECONDS
from shardline.objects import layout
from shardline.objects.interface import Listing, Objects
from shardline.objects.patient import Patient
from shardline.plan.save import segment_starts
from shardline.protocol.coordinator_api import NodeSet
from shardline.protocol.restore_api import Placement
from shardline.runtime import clock
from shardline.runtime.tasks import TaskScope
from shardline.tiers.interface import Writer, Written
from shardline.tiers.objects.sweeper import Look, Sweeper
from shardline.tiers.objects.tier import ObjectTier
from shardline.tiers.objects.writer import ObjectWriter
from shardline.tiers.stats import NodeStats


class ObjectKeeper:
    def __init__(self, objects: Objects, background: TaskScope, look: Look) -> None:
        self._tier = ObjectTier(objects)
        self.reader = self._tier.reader
        self._objects, self._look = objects, look
        self._background = background
        self._sweeper = Sweeper(objects, background, look)
        self._serials: dict[str, Serials] = {}
        self._asked_at, self._is_asking, self._has_answered = -math.inf, False, True
        self._next_probe_at = self._probe_moved_at = -math.inf
        self._has_stored = False
        self.is_room_coming: Callable[[], bool] = bool

    def writer(self, save: SaveId) -> Writer:
        return self._tier.writer(save, self.targets)

    def targets(self) -> NodeSet:
        return NodeSet({}, 0, is_room_coming=self.is_room_coming())

    async def locate(
        self, save: SaveId, segments: Sequence[Segment], numbers: Sequence[int] | None = None
    ) -> list[Placement]:
        """A segment's id gives its object's name."""
        return [Placement(segments[number], []) for number in (range(len(segments)) if numbers is None else numbers)]

    async def confirm(self, save: SaveId, segments: Sequence[Segment], is_rushed: Callable[[], bool] = bool) -> None:
        """This also catches hosts that have written elsewhere, as to local folders with the same path."""
        folder = layout.save(save.run, save.serial)
        sizes = {f"{folder}/{name}": size for name, size in (await self._list_save(folder)).sizes.items()}
        for segment in segments:
            if sizes.get(name := layout.segment(save.run, save.serial, segment.id)) != segment.fragment_size:
                raise DataLossError(
                    f"A host has written {self._objects.address}/{name}, but it is missing or cut short there. "
                    "All hosts must reach the same storage at that address, and nothing else may delete from it."
                )

    async def drop_orphans(self, save: SaveId, segments: Sequence[Segment]) -> None:
        folder = layout.save(save.run, save.serial)
        needed = {layout.segment(save.run, save.serial, each.id) for each in segments}

        async def drop() -> None:
            orphans = [name for name in (await self._objects.list(folder)).sizes if f"{folder}/{name}" not in needed]
            checkpoint = (await self._look(save.run)).readable.get(save.serial)
            if checkpoint and {each.id for each in checkpoint.manifest} <= {each.id for each in segments}:
                await self._objects.delete_listed(folder, orphans)
                await self._objects.abort_uploads(folder, lambda _: True)

        with contextlib.suppress(ShardlineError):  # they also go with the save
            await Patient(self._objects).repeat(drop)

    def note(self, runs: Collection[RecordCopy]) -> None:
        """Take in these records for `is_dead`, and delete nothing."""
        self._serials.update({each.run: each.serials for each in runs})

    async def delete_dead(self, runs: Collection[RecordCopy]) -> None:
        self.note(runs)
        for each in runs:
            self._sweeper.take(each.run, each.serials)

    async def until_swept(self) -> None:
        """Delete now all that `delete_dead` has been told of, with what late writers have added, or raise."""
        await self._sweeper.sweep_all()

    def is_idle(self) -> bool:
        return self._sweeper.is_idle

    def is_dead(self, save: SaveId) -> bool:
        return save.run in self._serials and self._serials[save.run].declares_dead(save.serial)

    def is_readable(self, save: SaveId) -> bool:
        """An outage must not count against a held snapshot. So while anybody asks this, we keep asking the storage."""
        is_due = clock.now() - self._asked_at > CONTROL_SECONDS
        if is_due and self._is_asking:
            self._has_answered = False
        elif is_due:
            self._asked_at, self._is_asking = clock.now(), True
            self._background.spawn(self._ask(save.run))
        return self._has_answered

    def takes_bytes(self, save: SaveId, size: int) -> bool:
        """The probe is like a host's segment, since a bucket throttles and refuses by prefix and by size."""
        if clock.now() > self._next_probe_at:
            self._has_stored &= clock.now() - self._next_probe_at < LOST_HOST_SECONDS
            self._next_probe_at, self._probe_moved_at = math.inf, clock.now()
            self._background.spawn(self._probe(save, max(min(size, segment_starts(size).step), 1)))
        return self._has_stored and clock.now() - self._probe_moved_at < TRANSFER_SECONDS

    def why_saves_are_refused(self) -> str:
        return ""

    def note_stalled(self, stalled: set[SaveId], before: set[SaveId]) -> None:
        """Only a drain of a node cares."""

    def learn_from(self, timeline: Timeline, began: float) -> None:
        """There are no nodes to choose among."""

    async def _list_save(self, folder: str) -> Listing:
        return await self._tier.for_saves.list(folder)

    async def _probe(self, save: SaveId, size: int) -> None:
        """It goes as an orphan, or with its save. So one that has been stored is not repeated soon."""

        async def read(_: int, count: int) -> Scattered:
            self._probe_moved_at = clock.now()
            return Scattered.of(memoryview(bytes(count)))

        written: list[Written] = []
        with contextlib.suppress(ShardlineError):
            writer = ObjectWriter(self._objects, save, NodeStats(), read, None)
            written = await writer.write_all([np.array([[0, size]])], 0, 1)
        self._has_stored, self._probe_moved_at = bool(written), clock.now()
        self._next_probe_at = clock.now() + (TRANSFER_SECONDS if written else LOST_HOST_SECONDS / 2)

    async def _ask(self, run: str) -> None:
        try:
            await self._look(run)
            self._has_answered = True
        except ShardlineError:
            self._has_answered = False
        finally:
            self._is_asking = False
