"""The catalog of one run in a folder or a bucket: numbered records, each created only if its number is free.

    RUN/records/origin          a random number, written once
    RUN/records/ORIGIN-NUMBER   the last few records; on a mount that may create a name twice, with -LINE (forks.py)

A record is deleted only when higher ones have been seen, so the highest that a listing shows is always the newest.
A late write may take a number that has been deleted, but such a stray is never the highest. Its writer learns that
from the newest record, which names its ancestors. journal/numbered-records.md has the proof.

Storage that is put back from a backup issues its numbers again, so only its id tells which record a name holds.
A record counts only if the one stored before it is the one that it was made from. Any other is an orphan.
"""

import asyncio
import contextlib
import logging
import re
from collections import defaultdict
from collections.abc import Awaitable, Callable
from typing import NamedTuple, Protocol, TypeVar

import msgspec

from shardline.catalog import forks
from shardline.errors import DataLossError, ShardlineError, StorageError, UnavailableError, VersionError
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

log = logging.getLogger(__name__)

_ORIGIN = "origin"
_RECORD = re.compile(r"(\d+)-(\d+)(?:-([0-9a-f]{16}))?", re.ASCII)
_ORIGINS, _SERIALS_OF_AN_ORIGIN = 9_000_000, 10**9
"""Their product is below 2 ** 53, so that a serial survives JSON."""
_ANCESTORS_NAMED = 64
_NEWEST_SPARED = 3
"""A record is deleted only once this many have followed it."""
_RECORDS_KEPT = 6
"""On a full disk, the older of them make room for the next."""
_LOOKS_MAX = 16
_FORKED = (
    "Run %r has gone on without the steps %s, which another host had committed before this mount of %s showed them. "
    "They are listed now, and stay until you `shardline rm` them, or a job saves them again."
)


class Attempt(Protocol):
    def __call__(self, step: Callable[[], Awaitable[T]]) -> Awaitable[T]: ...


class _Listed(NamedTuple):
    origin: int = 0
    line: str = ""
    numbers: tuple[int, ...] = ()
    """Those of the run's line, rising."""
    others: tuple[tuple[Entry, list[int]], ...] = ()
    """The last record and the numbers of each other line."""


class RunLog:
    def __init__(self, objects: Objects, run: str, store_id: str = "") -> None:
        """With a `store_id`, the run counts as deleted only while that store is there without it."""
        self.objects, self.store_id = objects, store_id
        self.run = check_run_name(run)
        self.attempt: Attempt = lambda step: step()
        """Carries out each step that asks the storage. Any of them may be repeated, however it has failed."""
        self.may_raise_format = True
        """An earlier release cannot open a run after any record of ours, so one who only looks must not write it."""
        self.mount = Mount()
        """As of the last `append`."""
        self._folder = layout.records(run)
        self._known = Entry(Run(run))
        self._offered: tuple[int, ...] = ()
        """The ids in the last record that this writer has tried to create."""
        self._listed = _Listed()
        """What has shown `_known` to be the newest."""
        self._taken: dict[str, int] = {}
        """As in the last record that this writer has made."""

    async def newest(self) -> Entry:
        """Return a record that was the newest at some moment of the call. Callers must not change it."""
        return await self.attempt(lambda: self._newest(self._known))

    async def append(self, after: Entry, draft: Entry) -> tuple[bool, Entry]:
        """Try to make `draft` the record that follows `after`. Say whether it is, and return the newest.

        After an error it may be, or may yet come to be until somebody else takes its number.
        """
        if after.format < RECORD_FORMAT and not self.may_raise_format:
            raise VersionError(f"Run {self.run!r} is of an earlier release, which could not open it after this.")
        if not after.origin:
            return False, await self._begin()
        self.mount = await self.attempt(self.objects.mount)
        if self.mount.cache and after.cache not in ("", self.mount.cache) and not self._may_move(after, draft):
            why = self.mount.why_only_one_host(self.objects.address)
            raise StorageError(f"Run {self.run!r} is open on another host. {why}", is_of_the_mount=True)
        self._offered = ids = (*after.ids, clock.new_id())[-_ANCESTORS_NAMED:]
        if moves := self.mount.cache != after.cache:  # the draft may have issued a serial, so it has to wait
            draft = forks.begin_line(after, self.mount.cache)
        stamped = msgspec.structs.replace(draft, cache=self.mount.cache, format=RECORD_FORMAT)
        entry = msgspec.structs.replace(stamped, number=after.number + 1, ids=ids, unknown=forks.still_unknown(draft))
        newest = after
        for _ in range(_LOOKS_MAX):  # an orphan may have had the number for a moment
            newest = await self._offer(after, entry)
            self.require_sequel(after, newest)
            if newest.number > after.number:
                break
        if (found := _id_at(newest, entry.number)) is None:
            raise UnavailableError(f"Run {self.run!r} has changed too often to tell whether this change was made.")
        self._taken = entry.taken if found == ids[-1] else self._taken
        return found == ids[-1] and not moves, newest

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
        if len(self._listed.numbers) >= 2 * _RECORDS_KEPT:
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
        await self._newest(self._known)
        listed, self._listed = self._listed, self._listed._replace(numbers=self._listed.numbers[-count:])
        doomed = [_last_part(listed, number) for number in listed.numbers[:-count]]
        for last, numbers in listed.others if len(listed.numbers) > count else ():
            limit = max(self._taken.get(last.line, 0), last.began)
            doomed += [_last_part(last, number) for number in numbers if number <= limit]
        await self.objects.delete_listed(self._folder, doomed)

    async def _delete(self, entry: Entry) -> None:
        await self.objects.delete_listed(self._folder, [_last_part(entry, entry.number)])

    async def _offer(self, after: Entry, entry: Entry) -> Entry:
        is_created = await self.attempt(lambda: self._create(entry))
        newest = await self.attempt(lambda: self._newest(entry if is_created else after))
        if newest.origin != entry.origin and is_created:
            with contextlib.suppress(ShardlineError):
                await self._delete(entry)
        return newest

    async def _create(self, entry: Entry) -> bool:
        if not await self._has_ancestor(entry, entry.number - 1):
            return False
        name, data = self._name(entry, entry.number), pack_entry(entry)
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
        if all(are_stored) and _is_of(listed, at_hand) and listed.numbers[-1:] == (at_hand.number,):
            return self._accept(at_hand, listed)
        flaw = ""
        for _ in range(_LOOKS_MAX):
            entry, flaw = await (self._read_last(listed) if listed.numbers else self._blank(listed.origin))
            if listed.numbers or flaw:
                # During a pause since the listing, that record may have been deleted, and a stray have taken its name.
                listed = await self._list()
                if listed.numbers and not (entry and _is_of(listed, entry) and entry.number in _spared(listed.numbers)):
                    entry, flaw = None, ""
            if entry and not flaw and bool(listed.numbers) == bool(entry.number):
                return self._accept(entry, listed)
            if entry and flaw and listed.numbers[-1:] == (entry.number,) and entry.ids == self._offered:
                await self._delete(entry)
        if flaw:
            raise DataLossError(flaw)
        raise self._too_fast()

    def _too_fast(self) -> UnavailableError:
        return UnavailableError(f"The records of run {self.run!r} change faster than they can be read.")

    def _accept(self, entry: Entry, listed: _Listed) -> Entry:
        """Return it with what other lines have that it lacks. The next record stores that."""
        for other in (last for last, _ in listed.others if entry.number and forks.has_news(entry, last)):
            before, entry = entry.run.doubted, forks.merge(entry, other)
            if found := [
                each.step for each in entry.run.checkpoints if each.serial in entry.run.doubted.keys() - before
            ]:
                log.warning(_FORKED, self.run, found, self.objects.address)
        self._known, self._listed = entry, listed
        return entry

    async def _read_last(self, listed: _Listed) -> tuple[Entry | None, str]:
        """Also say why it does not count. Passing over it would undo commits if only the one before it is lost."""
        before = self._name(listed, (number := listed.numbers[-1]) - 1)
        entry, data = await _both(lambda: self._read(listed, number), lambda: self.objects.get(before))
        if data is None and number - 1 in listed.numbers:  # A FUSE mount can list a name before it can open it.
            return None, ""
        if not entry or number == entry.began or _is_ancestor(data, entry, number - 1):
            return entry, ""
        return entry, (
            f"{self.objects.address}/{self._name(listed, number)} was made from a record that the run does not have. "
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
        return number < entry.began or _is_ancestor(await self.objects.get(self._name(entry, number)), entry, number)

    async def _read(self, of: _Listed, number: int) -> Entry | None:
        name = self._name(of, number)
        if (data := await self.objects.get(name)) is None:
            return None
        entry = unpack_entry(data, place := f"{self.objects.address}/{name}")
        if not _is_of(of, entry) or entry.number != number:
            raise DataLossError(f"{place} holds another record than its name says.")
        entry.run.name = self.run  # the folder may have been renamed
        return entry

    async def _list(self) -> _Listed:
        """A mount that found no run has drawn another origin, so the lines of all origins count as others."""
        for _ in range(_LOOKS_MAX):
            origin, found = await self._list_all()
            lines = defaultdict[_Listed, list[int]](list)
            for each, line, number in sorted(found):
                if each == origin or (
                    line and sum(other[:2] == (each, line) for other in found) > 1
                ):  # or it is a stray
                    lines[_Listed(each, line)].append(number)
            if not (own := [each for each in lines if each.origin == origin]):
                return _Listed(origin)
            if len(lines) == 1:
                return own[0]._replace(numbers=tuple(lines[own[0]]))
            last = {each: entry for each, numbers in lines.items() if (entry := await self._read(each, numbers[-1]))}
            if len(last) == len(lines):
                _, best = max((forks.rank(last[each]), each) for each in own)
                others = tuple((last[each], lines[each]) for each in lines if each != best)
                return best._replace(numbers=tuple(lines[best]), others=others)
        raise self._too_fast()

    async def _list_all(self) -> tuple[int, list[tuple[int, str, int]]]:
        place = f"{self._folder}/{_ORIGIN}"
        listing, text = await _both(lambda: self.objects.list(self._folder), lambda: self.objects.get(place))
        names = listing.sizes
        found = [(int(each[1]), each[3] or "", int(each[2])) for each in map(_RECORD.fullmatch, names) if each]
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
        return int(text), found

    def _name(self, of: Entry | _Listed, number: int) -> str:
        return f"{self._folder}/{_last_part(of, number)}"


def _last_part(of: Entry | _Listed, number: int) -> str:
    return f"{of.origin}-{number:08d}-{of.line}".removesuffix("-")


def _is_of(listed: _Listed, entry: Entry) -> bool:
    return (listed.origin, listed.line) == (entry.origin, entry.line)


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


def _spared(numbers: tuple[int, ...]) -> list[int]:
    """Those of a listing that cannot have been deleted at any time before it."""
    return [each for each in numbers if each > numbers[-1] - _NEWEST_SPARED]
