"""The catalog of one run in a folder or a bucket: numbered records, each created only if its number is free.

    RUN/records/origin          a random number, written once
    RUN/records/ORIGIN-NUMBER   the last few records

A record is deleted only when higher ones have been seen, so the highest that a listing shows is always the newest.
A late write may take a number that has been deleted, but such a stray is never the highest. Its writer learns that
from the newest record, which names its ancestors. journal/numbered-records.md has the proof.
"""

import asyncio
import contextlib
import re
from collections.abc import Awaitable, Callable
from typing import Protocol, TypeVar

import msgspec

from shardline.errors import DataLossError, ShardlineError, StorageError, UnavailableError
from shardline.format.records import Run, check_run_name
from shardline.format.run_log import Entry, pack_entry, unpack_entry
from shardline.objects import layout
from shardline.objects.interface import Objects
from shardline.objects.opening import make_store
from shardline.runtime import clock
from shardline.runtime.tasks import cancel_all

T = TypeVar("T")

_ORIGIN = "origin"
_RECORD = re.compile(r"(\d+)-(\d+)", re.ASCII)
_ORIGINS, _SERIALS_OF_AN_ORIGIN = 9_000_000, 10**9
"""Their product is below 2 ** 53, so that a serial survives JSON."""
_ANCESTORS_NAMED = 64
_NEWEST_SPARED = 3
"""A record is deleted only once this many have followed it."""
_RECORDS_KEPT = 6
"""On a full disk, the older of them make room for the next."""
_LOOKS_MAX = 16


class Attempt(Protocol):
    def __call__(self, step: Callable[[], Awaitable[T]]) -> Awaitable[T]: ...


class RunLog:
    def __init__(self, objects: Objects, run: str) -> None:
        self.objects = objects
        self.run = check_run_name(run)
        self.attempt: Attempt = lambda step: step()
        """Carries out each step that asks the storage. Any of them may be repeated, however it has failed."""
        self._folder = layout.records(run)
        self._known = Entry(Run(run))
        self._listed: list[int] = []
        """The numbers that the last listing has shown of the origin of `_known`, rising."""

    async def newest(self) -> Entry:
        """Return a record that was the newest at some moment of the call. Callers must not change it."""
        return await self.attempt(lambda: self._newest(self._known))

    async def append(self, after: Entry, draft: Entry) -> tuple[bool, Entry]:
        """Try to make `draft` the record that follows `after`. Say whether it is, and return the newest.

        After an error it may be, or may yet come to be until somebody else takes its number.
        """
        if not after.origin:
            return False, await self._begin()
        ids = (*after.ids, clock.new_id())[-_ANCESTORS_NAMED:]
        entry = msgspec.structs.replace(draft, number=after.number + 1, ids=ids)
        is_created = await self.attempt(lambda: self._create(entry))
        newest = await self.attempt(lambda: self._newest(entry if is_created else after))
        if newest.origin != entry.origin:
            with contextlib.suppress(ShardlineError):
                await self.objects.delete([self._name(entry.origin, entry.number)])
        self.require_sequel(entry, newest)
        if (age := newest.number - entry.number) >= len(newest.ids):
            raise UnavailableError(f"Run {self.run!r} has changed too often to tell whether this change was made.")
        return newest.ids[-1 - age] == ids[-1], newest

    def require_sequel(self, seen: Entry, newest: Entry) -> None:
        if seen.origin and (newest.origin != seen.origin or newest.number < seen.number):
            raise UnavailableError(f"{self.objects.address}/{self.run} was deleted, or put back to an older state.")

    async def compact(self) -> None:
        if len(self._listed) >= 2 * _RECORDS_KEPT:
            await self._delete_all_but(_RECORDS_KEPT)

    async def _delete_all_but(self, count: int) -> None:
        doomed, self._listed = self._listed[:-count], self._listed[-count:]
        await self.objects.delete([self._name(self._known.origin, number) for number in doomed])

    async def _create(self, entry: Entry) -> bool:
        name, data = self._name(entry.origin, entry.number), pack_entry(entry)
        try:
            return await self.objects.create(name, data)
        except StorageError:  # Only a record can let the bytes go that fill the quota.
            await self._delete_all_but(_NEWEST_SPARED)
            return await self.objects.create(name, data)

    async def _begin(self) -> Entry:
        """Whatever is left of an earlier run with this name, even a paused process, shares no name with the new one."""
        await make_store(self.objects)
        origin = clock.random().randrange(1, _ORIGINS) * _SERIALS_OF_AN_ORIGIN
        await self.objects.create(f"{self._folder}/{_ORIGIN}", b"%d\n" % origin)
        return await self.newest()

    async def _newest(self, at_hand: Entry) -> Entry:
        """`at_hand` is, or was, what its name holds."""
        origin, numbers = await self._list()
        for _ in range(_LOOKS_MAX):
            entry: Entry | None = at_hand
            if not numbers:
                entry = Entry(Run(self.run, next_serial=max(origin, 1)), origin)
            elif (origin, numbers[-1]) != (at_hand.origin, at_hand.number):
                entry = await self._read(origin, numbers[-1])
                # During a pause since the listing, that record may have been deleted, and a stray have taken its name.
                origin, numbers = await self._list()
                if entry and not (entry.origin == origin and entry.number in _spared(numbers)):
                    continue
            if entry:
                self._known, self._listed = entry, numbers
                return entry
        raise UnavailableError(f"The records of run {self.run!r} change faster than they can be read.")

    async def _read(self, origin: int, number: int) -> Entry | None:
        name = self._name(origin, number)
        if (data := await self.objects.get(name)) is None:
            return None
        entry = unpack_entry(data, place := f"{self.objects.address}/{name}")
        if (entry.origin, entry.number) != (origin, number):
            raise DataLossError(f"{place} holds another record than its name says.")
        entry.run.name = self.run  # the folder may have been renamed
        return entry

    async def _list(self) -> tuple[int, list[int]]:
        place = f"{self._folder}/{_ORIGIN}"
        reading = asyncio.create_task(self.objects.get(place))
        try:
            names, text = (await self.objects.list(self._folder)).sizes, await reading
        finally:
            await cancel_all([reading])
        found = [(int(each[1]), int(each[2])) for each in map(_RECORD.fullmatch, names) if each]
        if text is None and names:  # the run may have been made between the two
            text = await self.objects.get(place)
        if text is None and len(found) <= 1:  # a writer that has yet to notice a deletion leaves one stray
            return 0, []
        if text is None or not re.fullmatch(rb"[1-9]\d*000000000\n", text):
            raise DataLossError(
                f"{self.objects.address}/{place} is missing or damaged. It must be one line, with the number that the "
                "names of the records beside it begin with. To start the run afresh, delete its whole folder."
            )
        return int(text), sorted(number for origin, number in found if origin == int(text))

    def _name(self, origin: int, number: int) -> str:
        return f"{self._folder}/{origin}-{number:08d}"


def _spared(numbers: list[int]) -> list[int]:
    """Those of a listing that cannot have been deleted at any time before it."""
    return [each for each in numbers if each > numbers[-1] - _NEWEST_SPARED]
