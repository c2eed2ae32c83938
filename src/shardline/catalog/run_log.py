"""The catalog of one run in a folder or a bucket: numbered records, each created only if its number is free.

    RUN/records/origin          a random number, written once
    RUN/records/ORIGIN-NUMBER   the last few records

A record is deleted only when higher ones have been seen, so the highest that a listing shows is always the newest.
A late write may take a number that has been deleted, but such a stray is never the highest. Its writer learns that
from the newest record, which names its ancestors. journal/numbered-records.md has the proof.

Storage that is put back from a backup issues its numbers again, so only its id tells which record a name holds.
A record counts only if the one stored before it is the one that it was made from. Any other is an orphan.
"""

import asyncio
import contextlib
import re
from collections.abc import Awaitable, Callable
from typing import Protocol, TypeVar

import msgspec

from shardline.errors import DataLossError, ShardlineError, StorageError, UnavailableError
from shardline.format import RECORD_FORMAT
from shardline.format.records import Run, check_run_name
from shardline.format.run_log import Entry, id_in, pack_entry, unpack_entry
from shardline.objects import layout
from shardline.objects.interface import Objects
from shardline.objects.mounts import Mount
from shardline.objects.opening import require_store
from shardline.runtime import clock
from shardline.runtime.tasks import cancel_all, run_all

T = TypeVar("T")
U = TypeVar("U")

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
    def __init__(self, objects: Objects, run: str, store_id: str = "") -> None:
        """With a `store_id`, the run counts as deleted only while that store is there without it."""
        self.objects, self.store_id = objects, store_id
        self.run = check_run_name(run)
        self.attempt: Attempt = lambda step: step()
        """Carries out each step that asks the storage. Any of them may be repeated, however it has failed."""
        self.mount = Mount()
        """As of the last `append`."""
        self._folder = layout.records(run)
        self._known = Entry(Run(run))
        self._offered: tuple[int, ...] = ()
        """The ids in the last record that this writer has tried to create."""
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
        self.mount = await self.attempt(self.objects.mount)
        if self.mount.cache and after.cache not in ("", self.mount.cache) and not self._may_move(after, draft):
            why = self.mount.why_only_one_host(self.objects.address)
            raise StorageError(f"Run {self.run!r} is open on another host. {why}", is_of_the_mount=True)
        self._offered = ids = (*after.ids, clock.new_id())[-_ANCESTORS_NAMED:]
        stamped = msgspec.structs.replace(draft, cache=self.mount.cache, format=RECORD_FORMAT)
        entry, newest = msgspec.structs.replace(stamped, number=after.number + 1, ids=ids), after
        for _ in range(_LOOKS_MAX):  # an orphan may have had the number for a moment
            newest = await self._offer(after, entry)
            self.require_sequel(after, newest)
            if newest.number > after.number:
                break
        if (found := _id_at(newest, entry.number)) is None:
            raise UnavailableError(f"Run {self.run!r} has changed too often to tell whether this change was made.")
        return found == ids[-1], newest

    def require_sequel(self, seen: Entry, newest: Entry) -> None:
        has_forked = _id_at(newest, seen.number) not in (None, _id_at(seen, seen.number))
        if seen.origin and (newest.origin != seen.origin or newest.number < seen.number or has_forked):
            raise UnavailableError(f"{self.objects.address}/{self.run} was deleted, or put back to an older state.")

    async def require_store(self) -> str:
        """Return the id of the store, unless it is absent or another is in its place."""
        if self.store_id not in ("", found := await require_store(self.objects)):
            raise UnavailableError(
                f"Another store has taken the place of the one at {self.objects.address}. "
                "Check that it is mounted, and was not moved or deleted."
            )
        return found

    async def require_in_sight(self) -> None:
        """Raise unless the storage that answers now has this very run. Another may be in its place for a while."""
        if await self.objects.get(f"{self._folder}/{_ORIGIN}") != b"%d\n" % self._known.origin:
            raise UnavailableError(
                f"The storage at {self.objects.address} no longer has run {self.run!r}. "
                "Check that it is mounted, and that the run was not moved or deleted."
            )

    async def compact(self) -> None:
        if len(self._listed) >= 2 * _RECORDS_KEPT:
            await self._delete_all_but(_RECORDS_KEPT)

    def _may_move(self, after: Entry, draft: Entry) -> bool:
        """Where two mounts can both create a record, a run moves to ours only if nobody seems to be writing it.

        A restart takes the lead only from one that has fallen silent. A command yields only to a job, or the pin of a
        dead reader would shut it out for ever. A reader can do without writing, and yields to all.
        """
        if draft.term > after.term:
            return True
        tokens = {each.token for each in after.run.launches}
        is_reader = any(each.read_only and each.token not in tokens for each in draft.run.launches)
        rivals = [each for each in after.run.launches if not each.has_ended]
        if not (is_reader or self._offered):
            rivals = [each for each in rivals if not (each.read_only or each.token in after.guests)]
        return not rivals

    async def _delete_all_but(self, count: int) -> None:
        """An earlier listing will not do, since its oldest records may be a backup's newest."""
        newest = await self._newest(self._known)
        doomed, self._listed = self._listed[:-count], self._listed[-count:]
        await self._delete(newest.origin, doomed)

    async def _delete(self, origin: int, numbers: list[int]) -> None:
        await self.objects.delete_listed(self._folder, [_last_part(origin, number) for number in numbers])

    async def _offer(self, after: Entry, entry: Entry) -> Entry:
        is_created = await self.attempt(lambda: self._create(entry))
        newest = await self.attempt(lambda: self._newest(entry if is_created else after))
        if newest.origin != entry.origin and is_created:
            with contextlib.suppress(ShardlineError):
                await self._delete(entry.origin, [entry.number])
        return newest

    async def _create(self, entry: Entry) -> bool:
        if not await self._has_ancestor(entry, entry.number - 1):
            return False
        name, data = self._name(entry.origin, entry.number), pack_entry(entry)
        try:
            return await self.objects.create(name, data)
        except StorageError:  # Only a record can let the bytes go that fill the quota.
            await self._delete_all_but(_NEWEST_SPARED)
            return await self.objects.create(name, data)

    async def _begin(self) -> Entry:
        """Whatever is left of an earlier run with this name, even a paused process, shares no name with the new one."""
        await self.require_store()
        origin = clock.random().randrange(1, _ORIGINS) * _SERIALS_OF_AN_ORIGIN
        await self.objects.create(f"{self._folder}/{_ORIGIN}", b"%d\n" % origin)
        return await self.newest()

    async def _newest(self, at_hand: Entry) -> Entry:
        """`at_hand` is the likeliest answer."""
        checked = [at_hand.number] if at_hand is self._known else [at_hand.number - 1, at_hand.number]
        listed, are_stored = await _both(
            self._list, lambda: run_all((self._has_ancestor(at_hand, each) for each in checked), len(checked))
        )
        origin, numbers = listed
        if all(are_stored) and (origin, numbers[-1:]) == (at_hand.origin, [at_hand.number]):
            self._known, self._listed = at_hand, numbers
            return at_hand
        flaw = ""
        for _ in range(_LOOKS_MAX):
            entry, flaw = await (self._read_last(origin, numbers) if numbers else self._blank(origin))
            if numbers or flaw:
                # During a pause since the listing, that record may have been deleted, and a stray have taken its name.
                origin, numbers = await self._list()
                if numbers and not (entry and entry.origin == origin and entry.number in _spared(numbers)):
                    entry, flaw = None, ""
            if entry and not flaw and bool(numbers) == bool(entry.number):
                self._known, self._listed = entry, numbers
                return entry
            if entry and flaw and numbers[-1:] == [entry.number] and entry.ids == self._offered:
                await self._delete(origin, [entry.number])
        if flaw:
            raise DataLossError(flaw)
        raise UnavailableError(f"The records of run {self.run!r} change faster than they can be read.")

    async def _read_last(self, origin: int, numbers: list[int]) -> tuple[Entry | None, str]:
        """Also say why it does not count. Passing over it would undo commits if only the one before it is lost."""
        before = self._name(origin, (number := numbers[-1]) - 1)
        entry, data = await _both(lambda: self._read(origin, number), lambda: self.objects.get(before))
        if data is None and number - 1 in numbers:  # A FUSE mount can list a name before it can open it.
            return None, ""
        if not entry or number == 1 or _is_ancestor(data, entry, number - 1):
            return entry, ""
        return entry, (
            f"{self.objects.address}/{self._name(origin, number)} was made from a record that the run does not have. "
            "If the run was put back from a backup that lacks this file, a job from before has written it: delete it. "
            f"Otherwise put back {before}."
        )

    async def _blank(self, origin: int) -> tuple[Entry, str]:
        """Return the run before its first record, and why that cannot be its state."""
        entry = Entry(Run(self.run, next_serial=max(origin, 1)), origin)
        saves = (await self.objects.list(layout.saves(self.run))).folders if origin else []
        # An upload of an earlier run with this name may have landed after that was deleted.
        if not any(each.isdecimal() and 0 <= int(each) - origin < _SERIALS_OF_AN_ORIGIN for each in saves):
            return entry, ""
        return entry, (
            f"Run {self.run!r} has saves, but its records in {self.objects.address}/{self._folder} are missing. "
            "Put them back from a backup. To start the run afresh, delete its whole folder."
        )

    async def _has_ancestor(self, entry: Entry, number: int) -> bool:
        return number < 1 or _is_ancestor(await self.objects.get(self._name(entry.origin, number)), entry, number)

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
        place, self.is_displaced = f"{self._folder}/{_ORIGIN}", False
        listing, text = await _both(lambda: self.objects.list(self._folder), lambda: self.objects.get(place))
        names = listing.sizes
        found = [(int(each[1]), int(each[2])) for each in map(_RECORD.fullmatch, names) if each]
        if text is None and names:  # the run may have been made between the two
            text = await self.objects.get(place)
        is_gone = text != b"%d\n" % self._known.origin if self._known.origin else text is None
        if is_gone and self.store_id:
            await self.require_store()
        if text is None and len(found) <= 1:  # a writer that has yet to notice a deletion leaves one stray
            return 0, []
        if text is None or not re.fullmatch(rb"[1-9]\d*000000000\n", text):
            raise DataLossError(
                f"{self.objects.address}/{place} is missing or damaged. It must be one line, with the number that the "
                "names of the records beside it begin with. To start the run afresh, delete its whole folder."
            )
        return int(text), sorted(number for origin, number in found if origin == int(text))

    def _name(self, origin: int, number: int) -> str:
        return f"{self._folder}/{_last_part(origin, number)}"


def _last_part(origin: int, number: int) -> str:
    return f"{origin}-{number:08d}"


def _id_at(entry: Entry, number: int) -> int | None:
    """Return the id of that record in the entry's line, if the entry names it."""
    return entry.ids[-1 - age] if 0 <= (age := entry.number - number) < len(entry.ids) else None


def _is_ancestor(data: bytes | None, entry: Entry, number: int) -> bool:
    """Damage is no sign of a fork, and the entry needs nothing from the damaged file."""
    return data is not None and id_in(data) in (None, _id_at(entry, number))


async def _both(first: Callable[[], Awaitable[T]], second: Callable[[], Awaitable[U]]) -> tuple[T, U]:
    other = asyncio.ensure_future(second())
    try:
        return await first(), await other
    finally:
        await cancel_all([other])


def _spared(numbers: list[int]) -> list[int]:
    """Those of a listing that cannot have been deleted at any time before it."""
    return [each for each in numbers if each > numbers[-1] - _NEWEST_SPARED]
