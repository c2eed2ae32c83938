"""Deletes the saves that records declare dead. Nothing is deleted for its age, or because no record knows it.

A backup can bring a dead save back to life, and have its serial issued again. So what is remembered only says where to
look. Each try lists the files, then reads the newest record, and deletes those very files if that agrees.
"""

import asyncio
import logging
import math
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable
from functools import partial
from itertools import chain
from typing import NamedTuple

from shardline.errors import AuthenticationError, ShardlineError, StorageError
from shardline.format.records import Checkpoint
from shardline.format.store import Serials
from shardline.objects import layout
from shardline.objects.interface import Objects
from shardline.objects.patient import Patient
from shardline.runtime.tasks import Notifier, TaskScope, run_all

log = logging.getLogger(__name__)

_SAVES_AT_ONCE = 4
_SERIALS_MAX = 100
"""Two records that are further apart than this are not compared. A listing then costs less than trying each serial."""
_EMPTY_MAX = 16
"""A listing's dead saves are left once so many have been empty. Some servers list an emptied folder for ever."""
_LOOK_SECONDS_MIN, _LOOK_SECONDS_MAX = 30.0, 600.0
"""How long after a deletion a listing looks for what a late writer has added. The pause doubles while none is made."""


class Verdict(NamedTuple):
    """What a run's newest record says of its saves."""

    serials: Serials
    readable: dict[int, Checkpoint]


Look = Callable[[str], Awaitable[Verdict]]
"""Reads the newest record of this run from the storage."""


class Sweeper:
    """Two records in a row name the saves that died between them, so a commit costs no listing of those that live."""

    def __init__(self, objects: Objects, background: TaskScope, look: Look) -> None:
        self._objects, self._look = objects, look
        self._repeat = Patient(objects).repeat
        self._background = background
        self._serials: dict[str, Serials] = {}
        self._doomed = defaultdict[str, set[int]](set)
        self._unlisted: set[str] = set()
        """The runs that may have dead saves of which `_doomed` knows nothing."""
        self._times_empty = defaultdict[str, Counter[int]](Counter)
        """By run and serial, of the dead saves that are still listed."""
        self._sweeping = asyncio.Lock()
        self._changed = Notifier()
        self._look_seconds = _LOOK_SECONDS_MIN
        self._has_failed = self._has_warned_of_uploads = False

    @property
    def is_idle(self) -> bool:
        """What could not be deleted is left to a later sweep, by this process or by another."""
        return not self._sweeping.locked() and not self._has_work()

    def take(self, run: str, serials: Serials) -> None:
        if not self._serials:
            self._background.keep_running(self._sweep_when_told)
            self._background.keep_running(self._look_for_late_writes)
        before, self._serials[run] = self._serials.get(run), serials
        if before is None or abs(serials.next - before.next) > _SERIALS_MAX:
            self._unlisted.add(run)
        else:
            gone = set(chain(before.live, range(before.next, serials.next))).difference(serials.live)
            if dead := set(filter(serials.declares_dead, gone)):
                self._doomed[run] |= dead
        self._changed.fire()

    async def sweep_all(self) -> None:
        self._unlisted.update(self._serials)
        await self._sweep(math.inf)

    def _has_work(self) -> bool:
        return bool(self._unlisted or self._doomed)

    async def _sweep_when_told(self) -> None:
        while True:
            await self._changed.until(self._has_work, None)
            try:
                await self._sweep()
                self._has_failed = False
            except ShardlineError as error:
                if not self._has_failed:
                    log.warning("Dead saves still take space, and are tried again later. %s", error)
                self._has_failed = True

    async def _look_for_late_writes(self) -> None:
        while True:
            waited = 0.0
            while waited < self._look_seconds:
                await asyncio.sleep(_LOOK_SECONDS_MIN)
                waited += _LOOK_SECONDS_MIN
            self._look_seconds = min(2 * self._look_seconds, _LOOK_SECONDS_MAX)
            self._unlisted.update(self._serials)
            self._changed.fire()

    async def _sweep(self, empty_max: float = _EMPTY_MAX) -> None:
        async with self._sweeping:
            unlisted, self._unlisted = self._unlisted, set()
            doomed, self._doomed = self._doomed, defaultdict(set)
            if tries := [partial(self._delete, run, each) for run in sorted(doomed) for each in sorted(doomed[run])]:
                self._look_seconds = _LOOK_SECONDS_MIN
                await run_all(map(self._repeat, tries), _SAVES_AT_ONCE)
            for run in sorted(unlisted):
                await self._delete_listed(run, empty_max)
                await self._abort_uploads(run)

    async def _delete_listed(self, run: str, empty_max: float) -> None:
        """Those that were empty least often come first, and of these the newest, where a late write is likeliest."""
        dead, before = await self._list_dead(run), self._times_empty[run]
        self._times_empty[run] = times = Counter({serial: before[serial] for serial in dead & before.keys()})
        empty = set[int]()

        async def visit(serial: int) -> None:
            if len(empty) >= empty_max:
                return
            if await self._repeat(partial(self._delete, run, serial)):
                self._look_seconds = _LOOK_SECONDS_MIN
            else:
                empty.add(serial)
                times[serial] += 1

        await run_all(map(visit, sorted(dead, key=lambda serial: (times[serial], -serial))), _SAVES_AT_ONCE)

    async def _delete(self, run: str, serial: int) -> bool:
        """Say whether the save had any object."""
        listing = await self._objects.list(folder := layout.save(run, serial))
        if (await self._look(run)).serials.declares_dead(serial):
            await self._objects.delete_listed(folder, listing.sizes)
        return bool(listing.sizes)

    async def _list_dead(self, run: str) -> set[int]:
        names = (await self._objects.list(layout.saves(run))).folders
        serials = self._serials[run]
        return set(filter(serials.declares_dead, _as_serials(names).difference(serials.live)))

    async def _abort_uploads(self, run: str) -> None:
        """A key that may not do this is still good for a store."""
        durable, newest = self._serials[run], (await self._look(run)).serials

        def is_dead(name: str) -> bool:
            return any(map(newest.declares_dead, filter(durable.declares_dead, _as_serials(name.split("/")[-2:-1]))))

        try:
            await self._objects.abort_uploads(layout.saves(run), is_dead)
        except (AuthenticationError, StorageError) as error:
            if not self._has_warned_of_uploads:
                log.warning("%s Or else give the bucket a lifecycle rule that aborts them.", error)
            self._has_warned_of_uploads = True


def _as_serials(names: list[str]) -> set[int]:
    return {int(name) for name in names if name.isdecimal() and str(int(name)) == name}
