"""The records of a store with servers, as its leader sees them, and the one way to change them.

A change is written to the catalog, which orders it. The fence then makes it durable, and only then does it show in
`Records.store` or `Records.runs`. So nobody hears of a change that a lost catalog could take back.
"""

import asyncio
import contextlib
import logging
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from typing import Protocol, TypeVar

import msgspec

from shardline.catalog import TooLargeError
from shardline.coordinator.election.leadership import Leadership
from shardline.coordinator.records import lineage, rules
from shardline.coordinator.records.interface import CALLER_SECONDS, Standing, copy_of
from shardline.coordinator.records.pieces import StoredRecords
from shardline.coordinator.status import problems
from shardline.errors import RefusedError, UnavailableError
from shardline.format import migration
from shardline.format.records import RUN_KEY_PREFIX, STORE_KEY, Run
from shardline.format.store import TERM_SHIFT, RecordCopy, Store, Term

T = TypeVar("T")

log = logging.getLogger(__name__)


class Fence(Standing, Protocol):
    """Keeps the records safe from a catalog that is lost, put back or copied."""

    async def until_ready(self) -> None:
        """Wait until a change can be expected to become durable."""

    async def make_durable(self, record_copy: RecordCopy) -> None:
        """Wait until every later leader must find this change, however long that takes."""


class Records:
    def __init__(self, leadership: Leadership, fence: Fence) -> None:
        self.store = Store()
        self.runs: dict[str, Run] = {}
        self.copies: dict[str, RecordCopy] = {}
        """The same records as they are stored, by key."""
        self.location: tuple[str, ...] = ()
        """Where the catalog is. The nodes learn it from the store's record, and repeat it to every coordinator."""
        self.stored = StoredRecords(leadership)
        self.fence = fence
        self.delete_dead: Callable[[list[RecordCopy]], Awaitable[None]] = lambda _: asyncio.sleep(0)
        """Is given the records of runs as they become durable."""
        self._leadership = leadership
        self._locks = defaultdict[str, asyncio.Lock](asyncio.Lock)
        self._backlogs = defaultdict[str, asyncio.Lock](asyncio.Lock)
        self._term, self._store_id = Term(), ""

    def run(self, name: str) -> Run:
        return self.runs.get(name) or self._past_lost_numbers(Run(name))

    async def of(self, name: str) -> "Records":
        return self

    def share_of_bound(self, name: str) -> float:
        """From 1 on, the run's record takes no more checkpoints."""
        return self._share_of_bound(self.copies[RUN_KEY_PREFIX + name])

    async def load(self) -> None:
        self._apply(each for each in await self.stored.load() if each.key not in migration.OBSOLETE_KEYS)

    async def adopt(self, found: list[RecordCopy]) -> None:
        """Take the records that a recovery has found. Until `begin_term` has written the store's, it is unfinished."""
        with self._ending_on_error():
            for record_copy in found:
                if record_copy.key != STORE_KEY:
                    await self.stored.write(record_copy)
        self._apply(found)

    async def begin_term(self, term: Term, store_id: str, store: Store) -> None:
        """When this returns, the inherited records are durable too."""
        self._term, self._store_id = term, store_id
        async with self._locks[STORE_KEY]:
            first = self._store_copy(store)
            terms = lineage.extend(first.lineage, term)
            await self._record(msgspec.structs.replace(first, lineage=terms, is_term_known=False))
        await self.delete_dead([each for key, each in self.copies.items() if key != STORE_KEY])

    async def update_store(self, change: Callable[[Store], None], caller_repeats: bool = False) -> None:
        async with self._turn(STORE_KEY, caller_repeats):
            self._leadership.require_unended()  # a change that has failed may have left its traces in memory
            change(store := copy_of(self.store))
            if store != self.store:
                await self._record(self._store_copy(store))

    async def update_for_reader(self, name: str, change: Callable[[Run], T], caller_repeats: bool = False) -> T:
        return await self.update(name, change, caller_repeats)

    async def update(self, name: str, change: Callable[[Run], T], caller_repeats: bool = False) -> T:
        async with self._turn(RUN_KEY_PREFIX + name, caller_repeats):
            result = change(run := copy_of(before := self.run(name)))
            if run != before:
                record_copy = self._run_copy(run)
                if len(run.checkpoints) > len(before.checkpoints) and self._share_of_bound(record_copy) > 1:
                    raise RefusedError(str(problems.record_full(name)))
                await self._record(record_copy)
            return result

    @contextlib.asynccontextmanager
    async def _turn(self, key: str, caller_repeats: bool) -> AsyncIterator[None]:
        """Changes that can wait join the line one at a time, or a backlog of them would starve those that cannot."""
        async with contextlib.AsyncExitStack() as held:
            if not caller_repeats:
                await held.enter_async_context(self._backlogs[key])
            try:
                async with asyncio.timeout(CALLER_SECONDS if caller_repeats else None):
                    await held.enter_async_context(self._locks[key])
                    await self.fence.until_ready()
            except TimeoutError:
                why = self.fence.hindrance() or "An earlier change is still being stored."
                raise UnavailableError(f"the change cannot begin yet. {why}") from None
            yield

    async def _record(self, record_copy: RecordCopy) -> None:
        with self._ending_on_error():
            try:
                await self.stored.write(record_copy)
            except TooLargeError as error:
                log.warning("The catalog has refused the record %r: %s", record_copy.key, error)
            else:
                await self.fence.make_durable(record_copy)
                old = self.copies.get(record_copy.key, record_copy)
                if not set(old.committed_serials) <= set(record_copy.live_serials):
                    # Without it, a backup of the disks from just before this change would pass for a leader's crash.
                    await self.stored.write_receipt(record_copy)
                await self.delete_dead([] if record_copy.key == STORE_KEY else [record_copy])
                return self._apply([record_copy])
        raise RefusedError(str(problems.record_full(record_copy.run)))

    @contextlib.contextmanager
    def _ending_on_error(self) -> Iterator[None]:
        try:
            yield
        except BaseException:
            # The catalog may hold a change that we have not applied. If we went on, we could abort a committed save.
            self._leadership.end()
            raise

    def _apply(self, record_copies: Iterable[RecordCopy]) -> None:
        for record_copy in sorted(record_copies, key=lambda each: each.key == STORE_KEY):
            self.copies[record_copy.key] = record_copy
            if record_copy.key != STORE_KEY:
                self.runs[record_copy.run] = migration.run_in(record_copy)
                continue
            self.store = migration.store_in(record_copy)
            for run in self.runs.values():
                self._past_lost_numbers(run)

    def _past_lost_numbers(self, run: Run) -> Run:
        """Nodes may have the serials that a forced recovery has missed, and followers the numbers of those commits."""
        first = self.store.first_serial
        run.next_serial, run.commits = max(run.next_serial, first), max(run.commits, first - 1)
        return run

    def _next_copy(self, key: str, record: Store | Run) -> RecordCopy:
        old, term, body = self.copies.get(key), self._term, msgspec.msgpack.encode(record)
        version = old.version + 1 if old and old.term == term else term.number << TERM_SHIFT
        follows = lineage.following(old, term)
        return RecordCopy(self._store_id, key, version, body, term_id=term.id, follows=follows, is_term_known=True)

    def _store_copy(self, store: Store) -> RecordCopy:
        terms = self.copies[STORE_KEY].lineage if STORE_KEY in self.copies else ()
        return msgspec.structs.replace(self._next_copy(STORE_KEY, store), lineage=terms, catalog=self.location)

    def _run_copy(self, run: Run) -> RecordCopy:
        record_copy, committed = self._next_copy(RUN_KEY_PREFIX + run.name, run), rules.readable(run)
        old = self.copies.get(record_copy.key, record_copy)
        skipped = list(old.skipped_serials)
        if max(old.next_serial, 1) < self.store.first_serial:
            # This is its first change since a forced recovery, which may have missed saves and commits of open ones.
            plan = self.run(run.name).plan
            were_open = sorted(set(old.live_serials).difference(old.committed_serials, [plan.serial] if plan else []))
            skipped += [*((each, each + 1) for each in were_open), (old.next_serial, self.store.first_serial)]
        return msgspec.structs.replace(
            record_copy,
            next_serial=run.next_serial,
            live_serials=rules.live_serials(run),
            committed_serials=tuple(committed),
            skipped_serials=tuple(each for each in skipped if each[0] not in committed),
        )

    def _share_of_bound(self, record_copy: RecordCopy) -> float:
        """Checkpoints may fill half of what the catalog takes, so that restores and `rm` still have room."""
        return 2 * len(record_copy.body) / self.stored.bytes_max if self.stored.bytes_max else 0
