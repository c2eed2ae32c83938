"""Answers a launch's restores with pins, and settles those that read a snapshot from the hosts' memory.

Such a pin is tentative, and no rank returns while it is. It ends in one of three ways, each a single change to the
run's record: it is settled, it is refused on all ranks, or it goes into a new round with something else to read. So no
two ranks can return different steps, whoever leads.
"""

import contextlib
import math
from collections.abc import Callable, Iterable
from functools import partial
from typing import NamedTuple

from shardline.coordinator.context import LeaderContext
from shardline.coordinator.launch.rescue import Caller, Launches, Offer, Otherwise, Rescue
from shardline.coordinator.launch.saves import Saves
from shardline.coordinator.launch.snapshots import is_lost
from shardline.coordinator.launch.succession import owed_snapshots
from shardline.coordinator.records import rules
from shardline.errors import RefusedError, UnavailableError
from shardline.format.following import Cursor
from shardline.format.records import Held, Launch, Pin, Run, Want
from shardline.limits import LOST_HOST_SECONDS
from shardline.plan.ranks import name_ranks
from shardline.protocol.coordinator_api import HostStatus
from shardline.runtime import clock

_ROUNDS_MAX = 3
"""A restore that has lost this many snapshots has one committed, which no job takes back."""


class _Asked(NamedTuple):
    step: int | None
    """None asks for the latest."""
    rewinds: bool
    want: Want
    cursor: Cursor | None = None
    is_firm: bool = False


class Restores:
    def __init__(self, saves: Saves, launches: Launches, context: LeaderContext) -> None:
        self._saves, self._ledger, self._membership = saves, saves.ledger, saves.membership
        self._launches = launches
        self._context = context
        self._asked: dict[int, _Asked] = {}
        """By number, the restores that have no pin yet. The first host to ask for one decides what it means."""
        self._choices: dict[int, Rescue] = {}
        """By number, for the restores that wait."""
        self._awaited: dict[int, Saves] = {}
        """By number, the running job for whose commit a restore waits before it chooses."""
        self._barred: dict[int, str] = {}
        """By number, why no choice may begin yet. Only the ranks' own timeout ends such a wait."""
        self._awaits_voters = False
        self._why_apart = ""

    @property
    def is_waiting(self) -> bool:
        return bool(self._waiting() or self._awaited or self._barred or self._why_restores_wait())

    @property
    def hindrance(self) -> str:
        for reason in self._barred.values():
            return reason
        for failure in filter(None, (each.ledger.commit_failure for each in self._awaited.values())):
            return f"The restore waits for the commit of a snapshot. {failure.outcome.reason}"
        return next((each.hindrance for each in self._waiting() if each.hindrance), "")

    def hear(self, host_status: HostStatus) -> None:
        for number, step in host_status.restores.items():
            rewinds, want = number in host_status.rewinds, host_status.wants.get(number, "commit")
            if cursor := host_status.cursors.get(number):
                self._asked.setdefault(number, _Asked(None, False, "held" if cursor.is_held else "commit", cursor))
            is_of_a_commit = want != "sound" and (rewinds or step is not None)
            asked = _Asked(step, rewinds, "commit" if is_of_a_commit else want, None, number in host_status.firm)
            self._asked.setdefault(number, asked)

    async def advance(self) -> None:
        """Without a majority, no pin begins. Afterwards the hosts ask anew, so a rewind that gave up never happens."""
        did_await, self._awaits_voters = self._awaits_voters, bool(self._why_restores_wait())
        if did_await and not self._awaits_voters:
            self._asked = {}
            self._saves.census.summon()
        if self._awaits_voters:
            for choice in self._waiting():  # so that they see the break
                choice.is_over(False, clock.now())
            return
        with contextlib.suppress(UnavailableError):
            while self._asked and await self._answer(min(self._asked)):
                pass
            for pin in self._tentative():
                await self._follow(pin)
        needed, unpinned = self._unanswered(), max([self._ledger.record.restores, *self._asked])
        self._choices = {each: choice for each, choice in self._choices.items() if each in needed or each >= unpinned}
        self._awaited = {each: saves for each, saves in self._awaited.items() if each in needed}
        self._barred = {each: reason for each, reason in self._barred.items() if each in needed}

    @property
    def _launch(self) -> Launch | None:
        return self._ledger.stored

    def _tentative(self) -> list[Pin]:
        return [pin for pin in self._ledger.record.pins if pin.is_tentative]

    def _unanswered(self) -> set[int]:
        return {*self._asked, *(pin.number for pin in self._tentative())}

    def _waiting(self) -> list[Rescue]:
        return [self._choices[number] for number in sorted(self._unanswered() & self._choices.keys())]

    def _why_restores_wait(self) -> str:
        return self._context.records.fence.hindrance() if self._asked or self._tentative() or not self._launch else ""

    async def _answer(self, number: int) -> bool:
        """Pin the restore and return True, unless it must wait for the work that other launches had in flight."""
        launch, asked, first = self._launch, self._asked[number], self._membership.members.get(0)
        is_known = launch is None or number < launch.restores
        is_next = asked.cursor is not None and asked.cursor.commit is not None and not asked.cursor.is_held
        self._barred.pop(number, None)
        if launch and not is_known and (reason := await self._why_barred(number, asked, launch)) is not None:
            if self._membership.have_finished_restore(number, launch):  # all have given up, and may ask for another
                del self._asked[number]
                return True
            self._barred[number] = reason
            return False
        is_sound = asked.want == "sound"  # a dead job's snapshot may be that step, so even a rewind waits for it
        if is_known or is_next or (asked.rewinds and not is_sound) or (first and not first.awaits_rescue):
            found: Offer | Otherwise = Otherwise.COMMIT
        elif (found := await self._look(number, "commit" if is_sound else asked.want, asked.step)) is Otherwise.WAIT:
            return False
        token, overwrite = self._ledger.launch.token, self._membership.may_overwrite()

        def pin(held: Held | None, warning: str, refusal: str, run: Run) -> None:
            rules.pin_restore(
                run, token, number, asked.step, asked.rewinds, overwrite, refusal, asked.want, held, asked.cursor
            )
            rules.amend_pin(run, token, number, warning, asked.is_firm)

        try:
            await self._record(number, found, lambda held, warning, run: pin(held, warning, "", run))
        except RefusedError as error:  # The refusal is the answer for every rank, however late it asks.
            await self._ledger.update(partial(pin, None, "", str(error)))
        del self._asked[number]
        if not is_known and (asked.want != "early" or found is Otherwise.COMMIT):
            self._choices.pop(number, None)
        return True

    async def _why_barred(self, number: int, asked: _Asked, launch: Launch) -> str | None:
        """Return None if it may choose, and "" if it waits for no fault."""
        if number in self._membership.retries and (absent := self._membership.absent_from_restore(number, launch)):
            return (
                f"The restore before this one has raised on some rank, so this one waits for all ranks, and lacks "
                f"{absent}. After an error, all ranks must restore again, or none."
            )
        run, watched, cursor = self._ledger.run, self._launches(), asked.cursor
        has_read_all = cursor is not None and cursor.is_held and not _has_news(run, watched.values(), cursor)
        is_apart = any(rules.may_hold_a_snapshot(run, each) and each.token not in watched for each in run.launches)
        reason = (
            await self._context.why_held_is_unknown() if asked.want == "held" and (is_apart or not has_read_all) else ""
        )
        return reason if reason or has_read_all else None

    async def _follow(self, pin: Pin) -> None:
        """By default a restore ends as if it had waited for the rescue first, and with "held" once all have read."""
        token, number = self._ledger.launch.token, pin.number
        next_want: Want = "held" if pin.round + 1 < _ROUNDS_MAX else "commit"
        self._barred.pop(number, None)
        if pin.want == "early":
            if (found := await self._look(number, "commit", None)) is not Otherwise.COMMIT:
                return
        elif (refusal := self._verdict_of_ranks(pin)) is not None:
            await self._ledger.update(lambda run: rules.settle_pin(run, token, number, refusal), caller_repeats=True)
            return
        elif self._is_still_held(pin):
            self._choices.pop(number, None)
            self._awaited.pop(number, None)
            return
        elif reason := await self._context.why_held_is_unknown():  # the launch has left the leader in mid-restore
            self._barred[number] = reason
            return
        elif (found := await self._look(number, next_want, None, pin.held, pin.round < _ROUNDS_MAX)) is Otherwise.WAIT:
            return
        await self._record(number, found, lambda held, warning, run: rules.pin_anew(run, token, number, held, warning))
        self._choices.pop(number, None)

    async def _look(
        self, number: int, want: Want, step: int | None, lost: Held | None = None, may_read_on: bool = False
    ) -> Offer | Otherwise:
        if awaited := self._lender_to_await(lost, want) if lost else self._own_job_to_await(number, want, step):
            self._awaited[number] = awaited
            self._choices.pop(number, None)  # that job may fail meanwhile, which only a new choice would notice
            # It cannot take back the snapshot that it is uploading.
            opened = awaited.ledger.opened()
            is_safe = lost and opened and opened.is_snapshot and opened.sequence > lost.sequence
            if opened and is_safe and opened.upload and not opened.failed_uploads and may_read_on:
                return Offer(awaited, opened, opened.upload_began)
            return Otherwise.WAIT
        self._awaited.pop(number, None)
        if number not in self._choices:
            timeout = min((each.timeout for each in self._membership.members.values()), default=math.inf)
            self._why_apart = await self._context.why_apart(step, timeout)
            # The last round takes a commit, but none from before the snapshot while the hosts may still have that.
            wants_held = want == "held" or (lost is not None and not self._is_committed(lost))
            self._choices[number] = Rescue(self._launches, Caller(self._saves, step, wants_held), clock.now())
        rescue, now = self._choices[number], clock.now()
        if rescue.is_over(self._membership.reaches_the_store(now), now):
            return Otherwise.COMMIT
        # If its commit failed and there were no other, the state would be overwritten with nothing to put back.
        may_read = rescue.caller.wants_held or (want == "early" and self._ledger.run.checkpoints)
        return rescue.offer() if may_read else Otherwise.WAIT

    def _is_committed(self, held: Held) -> bool:
        """Whether this snapshot is, or later work of its launch."""
        launches = self._ledger.run.launches
        return any(each.epoch == held.epoch and each.committed_sequence >= held.sequence for each in launches)

    def _own_job_to_await(self, number: int, want: Want, step: int | None) -> Saves | None:
        """A save that all ranks have staged would otherwise commit behind the job. A single rank's is whole at once."""
        is_alone = self._ledger.record.world_size == 1
        for save in (each for each in self._ledger.in_flight() if not each.is_snapshot and (each.is_whole or is_alone)):
            is_meant = save.attempt.restores <= number and step in (None, save.attempt.step)
            if is_meant and not save.lost_ranks(clock.now()):
                return self._saves
        is_rollback = want != "held" and step is None and not self._ledger.commit_failure
        return self._saves if is_rollback and owed_snapshots(self._saves, self._launches, clock.now()) else None

    def _lender_to_await(self, lost: Held, want: Want) -> Saves | None:
        """A reader must not go back behind a snapshot that a running job has taken from it.

        So the job commits for a reader that keeps losing.
        """
        now = clock.now()
        lenders = (each for each in self._launches().values() if each.ledger.record.epoch == lost.epoch)
        for saves in lenders if want != "held" else ():
            record = saves.ledger.record
            later = (each for each in saves.ledger.uncommitted_snapshots() if each.sequence > lost.sequence)
            if record.committed_sequence >= lost.sequence or all(is_lost(each, now) for each in later):
                return None
            if record.adopted or saves.membership.are_workers_failing(record.world_size, now):
                return None
            saves.schedule.request_for_a_reader(lost.sequence, now)
            return saves
        return None

    async def _record(
        self, number: int, found: Offer | Otherwise, rule: Callable[[Held | None, str, Run], None]
    ) -> None:
        rescue = self._choices.get(number)
        held = found.lender.lending.offer(found.snapshot, found.since) if isinstance(found, Offer) else None

        def record(run: Run) -> None:
            rule(held, (rescue.warning or self._why_apart) if rescue else "", run)
            if rescue:
                rescue.record(run)

        await self._ledger.update(record, caller_repeats=True)

    def _verdict_of_ranks(self, pin: Pin) -> str | None:
        """Return "" once all ranks have their bytes, or why all must raise. Return None while some still read."""
        membership, read, gone = self._membership, (pin.number, pin.round), list[int]()
        members = membership.members.values()
        if membership.departed or membership.restores_done > pin.number:
            ended = (
                each for each in members if each.restores_done > pin.number or (each.left and not each.has_hung_up)
            )
            gone = [each.rank for each in ended if each.has_read != read]
        if gone and pin.held:
            return (
                f"The restore of the snapshot of step {pin.held.step} has ended on {name_ranks(gone)} without its "
                "bytes, so no rank returns it."
            )
        is_whole = len(members) == self._ledger.record.world_size
        return "" if is_whole and membership.have_all_read(pin) else None

    def _is_still_held(self, pin: Pin) -> bool:
        assert pin.held
        for saves in (each for each in self._launches().values() if each.ledger.record.epoch == pin.held.epoch):
            if snapshot := saves.lending.find(pin.held.sequence):
                barrier = snapshot.barrier
                is_replanned = barrier.is_complete and barrier.plan_digest() != pin.held.plan_digest
                return not (is_replanned or barrier.silent_ranks(clock.now(), LOST_HOST_SECONDS))
        return False


def _has_news(run: Run, launches: Iterable[Saves], cursor: Cursor) -> bool:
    """Whether a follower of "held" would get a step to yield."""
    for saves in sorted(launches, key=lambda each: rules.seniority(each.ledger.record), reverse=True):
        for newest in (
            each for each in reversed(saves.ledger.uncommitted_snapshots()) if each.outcome and each.is_sound
        ):
            snapshot = newest.attempt.step, saves.ledger.record.epoch, newest.sequence
            return rules.next_held(run, cursor, snapshot) is not None
    return cursor.commit is None or rules.next_held(run, cursor, None) is not None
