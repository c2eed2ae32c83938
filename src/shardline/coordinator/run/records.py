"""One coordinator's view of a run's numbered records, and the one way to change them.

Any coordinator may write the next record. One that loses the number reads the winner's, and applies its rule again.
So every change is decided on the record just before its own, whoever leads.

A leader outlasts any error of the storage. It repeats the request until the outcome is known, and its launches go on
holding snapshots, which changes no record. A guest has no snapshots to hold, so it ends and its caller gets the error.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from typing import Any, Self, TypeVar, cast

from shardline.catalog.run_log import RunLog
from shardline.coordinator.election.confirmation import SharedCheck
from shardline.coordinator.records import rules
from shardline.coordinator.records.interface import CALLER_SECONDS, copy_of
from shardline.errors import AuthenticationError, InvalidInputError, ShardlineError, StorageError, UnavailableError
from shardline.format.records import Launch, Run
from shardline.format.run_log import Entry
from shardline.hosting.seats import unpack_seat
from shardline.hosting.visiting import has_newer_job, refusal_by_older_job
from shardline.objects.interface import Objects
from shardline.objects.patient import PATIENCE_SECONDS
from shardline.protocol.agent_api import STORAGE_FAILS
from shardline.runtime import clock
from shardline.runtime.tasks import TaskScope

T = TypeVar("T")
_Waiting = tuple[Callable[[Run], Any], asyncio.Future[Any], float]
"""A reader's change, what waits for it, and when it must have begun."""
_Outcomes = dict[asyncio.Future[Any], tuple[object, Exception | None]]

log = logging.getLogger(__name__)

LOOK_SECONDS = 2.0
"""Between a coordinator's looks at the records. They bring the others' changes sooner than its next write."""
_REPEAT_SECONDS = 1.0
_HUNG_SECONDS = 2 * PATIENCE_SECONDS
"""A mount that hangs raises nothing."""
_TURNS_AWAITED = 4
"""On slow storage the looks alone would keep a change from its turn for longer than `CALLER_SECONDS`, for ever."""


class LogRecords:
    def __init__(self, run_log: RunLog, entry: Entry, coordinator: int, background: TaskScope) -> None:
        self.entry = entry
        self.id = coordinator
        self.is_leader = entry.leader == coordinator
        self.writes = 0
        self.on_record: Callable[[bool], None] = lambda _: None
        """Is called when `entry` has changed, with whether that was by a write of ours."""
        self.ended = asyncio.Event()
        self.failure: ShardlineError = UnavailableError("this coordinator has stopped")
        """Why it has `ended`."""
        self._log = run_log
        if self.is_leader:
            run_log.attempt = self._insist
        self._error: ShardlineError | None = None
        """That of the request which is being repeated."""
        self._refusals: list[AuthenticationError] = []
        """Those of the requests for saves that wait for another leader."""
        self._turn_seconds = 0.0
        """How long the last turn took."""
        self._lock = asyncio.Lock()
        self._look_seconds = 0.0
        self._readers: list[_Waiting] = []
        self._serving: asyncio.Task[None] | None = None
        self._updated_at, self._record_seconds = -math.inf, 0.0
        """When the last record was made for another than a reader, and how long the last record took."""
        self._questions = 0
        """How often it has begun to ask the storage."""
        self._waiting_since = math.inf
        self._look_with_others = SharedCheck(self._look, background)
        self._background = background

    @property
    def runs(self) -> Mapping[str, Run]:
        return {self._log.run: self.entry.run} if self.entry.number or self.entry.guests else {}

    @property
    def objects(self) -> Objects:
        return self._log.objects

    @property
    def fence(self) -> Self:
        return self

    @property
    def seconds_waited(self) -> float:
        """For the request that the storage has yet to answer."""
        return clock.now() - self._waiting_since

    @property
    def is_stuck(self) -> bool:
        """Whether the storage has failed it for so long, or so plainly, that another host should try."""
        return bool(self._error or self._refusals) or self.seconds_waited > _HUNG_SECONDS

    @property
    def look_seconds(self) -> float:
        """How long it has last taken to read the newest record, or the storage has been keeping it waiting."""
        return max(self._look_seconds, self.seconds_waited)

    def run(self, name: str) -> Run:
        if name != self._log.run:
            raise InvalidInputError(f"This coordinator serves only run {self._log.run!r}.")
        return self.entry.run

    async def of(self, name: str) -> "LogRecords":
        """This run must be in sight before and after, or a lost mount would make the other one look deleted."""

        async def require_in_sight() -> None:
            if self.entry.origin:
                await self._log.require_in_sight()

        await require_in_sight()
        newest = await (run_log := RunLog(self._log.objects, name)).newest()
        await require_in_sight()
        return _Visitor(run_log, newest, self.id, self._background)

    def serves(self, token: str) -> bool:
        return self.entry.coordinator_of(token) == self.id

    def unseen(self) -> list[Launch]:
        """The launches of other coordinators whose hosts may hold work that can still commit."""
        run = self.entry.run
        others = (each for each in run.launches if not self.serves(each.token))
        return [each for each in others if rules.may_have_staged_work(run, each) or rules.has_left_unsaved(run, each)]

    def hindrance(self) -> str:
        slow = f"The storage at {self._log.objects.address} is slow, or does not answer."
        why = str(self._error or next(iter(self._refusals), slow))
        return f"{STORAGE_FAILS} {why}" if self.is_stuck else why if self.seconds_waited > CALLER_SECONDS else ""

    def end(self, failure: ShardlineError) -> None:
        if not self.ended.is_set():
            self.failure = failure
            self.ended.set()

    async def yield_if_refused(self, call: Callable[[], Awaitable[T]]) -> T:
        """A key may be good for records and not for saves. A newer job may have a better one, so it must take over."""
        while True:
            try:
                return await call()
            except AuthenticationError as refusal:
                seat = unpack_seat(self.entry.seat)
                if not (self.is_leader and seat and has_newer_job(self.entry.run, seat.launch, 0)):
                    raise
                self._refusals.append(refusal)
                asyncio.get_running_loop().call_later(2 * _REPEAT_SECONDS, self._refusals.remove, refusal)
            await asyncio.sleep(_REPEAT_SECONDS)
            self._require_going_on()

    async def confirm(self) -> None:
        if self.is_stuck:
            raise UnavailableError(self.hindrance())
        await self._look_with_others()
        self._require_going_on()

    async def update(self, name: str, change: Callable[[Run], T], caller_repeats: bool = False) -> T:
        """Its record also takes the changes of the readers that wait."""
        self.run(name)
        return await self._change_with_readers(change, caller_repeats)

    async def update_for_reader(self, name: str, change: Callable[[Run], T], caller_repeats: bool = False) -> T:
        """All readers that wait share the next record, whoever makes it."""
        self.run(name)
        done: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self._readers.append((change, done, clock.now() + self._callers_seconds if caller_repeats else math.inf))
        self._see_to_readers()
        try:
            while not done.done():
                await asyncio.wait([done], timeout=self._callers_seconds if caller_repeats else None)
                if any(each is done and clock.now() >= until for _, each, until in self._readers):
                    raise self._too_busy()
            return done.result()
        finally:
            done.cancel()

    def _see_to_readers(self) -> None:
        if self._readers and (not self._serving or self._serving.done()):
            self._serving = self._background.spawn(self._serve_readers())

    async def _serve_readers(self) -> None:
        """A job's changes come in a row, and each would wait for a record that readers had begun in the gap before it.

        So readers make one of their own only once no other has been made for as long as a record takes.
        """
        try:
            while self._readers:
                await asyncio.sleep(max(self._updated_at + self._record_seconds - clock.now(), 0))
                if self._lock.locked() and not self.is_stuck:
                    async with self._turn(None):
                        pass
                if clock.now() >= self._updated_at + self._record_seconds and self._readers:
                    await self._change_with_readers(None, False)
        except BaseException as error:
            failure = error if isinstance(error, Exception) else UnavailableError(str(self.failure))
            waiting, self._readers = self._readers, []
            for done in (done for _, done, _ in waiting if not done.done()):
                done.set_exception(failure)

    async def _change_with_readers(self, change: Callable[[Run], T] | None, caller_repeats: bool) -> T:
        """They come last, since a job's rule may go by what is published, and would miss their changes."""
        batch, outcomes, is_news = list[_Waiting](), _Outcomes(), False

        def apply_all(entry: Entry) -> T:
            nonlocal is_news
            result = change(entry.run) if change else None
            is_news = entry.run != self.entry.run
            if not batch and (is_news or not change):
                batch[:], self._readers = self._readers, []
            outcomes.clear()
            entry.run = _apply([each for each in batch if not each[1].done()], entry.run, outcomes)
            return cast(T, result)

        try:
            result = await self.change(apply_all, caller_repeats)
        except BaseException:
            self._readers[:0] = batch
            self._see_to_readers()
            raise
        self._updated_at = clock.now() if is_news else self._updated_at
        for done, (answer, refusal) in (each for each in outcomes.items() if not each[0].done()):
            done.set_exception(refusal) if refusal else done.set_result(answer)
        return result

    async def change(self, rule: Callable[[Entry], T], caller_repeats: bool = False, writes_anyway: bool = False) -> T:
        """Like `update`, for the whole record."""
        async with self._turn(self._callers_seconds if caller_repeats else None):
            while True:
                before, draft = self.entry, copy_of(self.entry)
                # A refusal, and a rule that finds nothing to do, are answers too. They must not be of an old record.
                try:
                    result = rule(draft)
                except ShardlineError:
                    if await self._is_newest(before):
                        raise
                    continue
                self._sign(before, draft)
                rules.drop_needless_twins(draft.run)
                writes = writes_anyway or draft != before
                if await (self._append(before, draft) if writes else self._is_newest(before)):
                    return result

    async def in_turn(self, job: Callable[[Entry], Awaitable[None]]) -> None:
        """Run the job between two changes."""
        async with self._turn(None):
            await job(self.entry)

    async def finish_changes(self) -> None:
        """Wait for the changes that have been asked for so far, for as long as a caller would wait behind them."""
        if not self.is_stuck:
            with contextlib.suppress(UnavailableError):
                async with self._turn(self._callers_seconds):
                    pass

    @property
    def _callers_seconds(self) -> float:
        return CALLER_SECONDS + _TURNS_AWAITED * self._turn_seconds

    def _sign(self, before: Entry, draft: Entry) -> None:
        """A launch is ours if we admit it. And any record of ours shows that we live."""
        old, tokens = {each.token for each in before.run.launches}, [each.token for each in draft.run.launches]
        if not self.is_leader:
            draft.guests |= {token: self.id for token in tokens if token not in old}
        draft.guests = {token: draft.guests[token] for token in tokens if token in draft.guests}
        others = {draft.leader, *draft.guests.values()} - {self.id}
        draft.called = {each: number for each, number in draft.called.items() if each in others}

    async def _look(self) -> None:
        """Any turn that asks the storage after this call has begun does as well."""
        with contextlib.suppress(ShardlineError):  # `confirm` raises it
            questions = self._questions
            async with self._turn(None):
                if self._questions <= questions:
                    await self._is_newest(self.entry)

    async def _is_newest(self, entry: Entry) -> bool:
        async with self._asking():
            self._take(newest := await self._log.newest(), is_ours=False)
            self._look_seconds = self.seconds_waited
        self._require_going_on()
        return (newest.origin, newest.number) == (entry.origin, entry.number)

    async def _append(self, before: Entry, draft: Entry) -> bool:
        async with self._asking():
            is_ours, newest = await self._log.append(before, draft)
            self.writes += is_ours
            self._record_seconds = min(self.seconds_waited, CALLER_SECONDS)
            self._take(newest, is_ours)
        self._require_going_on()
        return is_ours

    def _take(self, newest: Entry, is_ours: bool) -> None:
        self._log.require_sequel(self.entry, newest)
        if self.is_leader and newest.leader != self.id:
            raise UnavailableError(f"another coordinator has taken the lead of run {self._log.run!r}")
        if is_ours or newest != self.entry:
            self.entry = newest
            self.on_record(is_ours)

    async def _insist(self, step: Callable[[], Awaitable[T]]) -> T:
        while True:
            try:
                return await step()
            except (UnavailableError, StorageError, AuthenticationError) as error:
                if type(error) is not type(self._error):
                    log.warning("Run %r can commit nothing for now, but holds snapshots. %s", self._log.run, error)
                self._error = error
            await asyncio.sleep(_REPEAT_SECONDS)
            self._require_going_on()

    @contextlib.asynccontextmanager
    async def _asking(self) -> AsyncIterator[None]:
        self._waiting_since, self._questions = clock.now(), self._questions + 1
        try:
            yield
        except ShardlineError as error:
            # The storage may hold a change that we do not know of. If we went on, we could abort a committed save.
            self.end(error)
        except Exception:
            self.end(self.failure)
            raise
        except asyncio.CancelledError:
            self._questions -= 1
            raise
        finally:
            self._waiting_since, self._error = math.inf, None

    @contextlib.asynccontextmanager
    async def _turn(self, seconds: float | None) -> AsyncIterator[None]:
        async with contextlib.AsyncExitStack() as held:
            try:
                async with asyncio.timeout(seconds):
                    await held.enter_async_context(self._lock)
            except TimeoutError:
                raise self._too_busy() from None
            self._require_going_on()
            began = clock.now()
            yield
            self._turn_seconds = min(clock.now() - began, PATIENCE_SECONDS)

    def _too_busy(self) -> UnavailableError:
        why = self.hindrance() or "An earlier change is still being stored."
        return UnavailableError(f"the change cannot begin yet. {why}")

    def _require_going_on(self) -> None:
        if self.ended.is_set():
            raise UnavailableError(str(self.failure)) from self.failure


def _apply(batch: list[_Waiting], run: Run, outcomes: _Outcomes) -> Run:
    """A rule that raises may have changed the run in part. A copy for each would cost the square of the readers."""
    while batch:
        draft = copy_of(run)
        try:
            for change, done, _ in batch:
                outcomes[done] = change(draft), None
            return draft
        except Exception as error:
            outcomes[done], batch = (None, error), [each for each in batch if each[1] is not done]
    return run


class _Visitor(LogRecords):
    """Another run's records, for one request. Nobody takes its place, so its caller gets the storage's own error."""

    async def _append(self, before: Entry, draft: Entry) -> bool:
        if refusal := await refusal_by_older_job(before, passes_silence=False):
            raise refusal
        return await super()._append(before, draft)

    def _require_going_on(self) -> None:
        if self.ended.is_set():
            raise self.failure
