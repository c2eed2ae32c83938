"""Pins for the readers that cannot write the run's record. The leader keeps their checkpoints for them.

It does so in the record, where its successors and its guests see it. It also does so in memory, since on full storage
it can record nothing, and the first record that it then writes may be the commit which retires the step.
A job often replaces such a leader as room returns, so a new one deletes nothing until it has asked the last.
"""

import asyncio
import contextlib
import math
from dataclasses import dataclass

from shardline.coordinator.records import rules
from shardline.coordinator.run.records import LogRecords
from shardline.errors import UnavailableError
from shardline.format.records import Launch, Pin, Run
from shardline.format.run_log import Entry
from shardline.hosting import door
from shardline.hosting.seats import Seat, unpack_seat
from shardline.limits import PIN_SECONDS
from shardline.protocol.door_api import LEASED_MAX, Lease, Leased
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier, first_of

LESSEES = "readers that cannot write"
"""The launch that has these pins in the record. It has no workers, and each pin's number is its reader's id."""

_RENEWALS = 10
"""A reader renews its lease this often in the time that a pin lasts."""
_READERS_MAX = 16384
_NAMED_MAX = 32
"""Further pins belong to reader 0, one for each checkpoint. A new leader can only let those expire."""
_LOOK_SECONDS = 0.1
_CALL_SECONDS = 1.5


@dataclass
class _Reader:
    serials: set[int]
    number: int = 0
    renewals_missed: int = 0
    """These are counted and not timed, so that a leader's own pause costs no reader its pin."""


class Leases:
    """The leader's side."""

    def __init__(self, records: LogRecords) -> None:
        self._records = records
        self._readers: dict[int, _Reader] = {}
        self._changed = Notifier()
        self._changes = self._recorded = 0
        self._inheriting = asyncio.Lock()
        for reader, serial in _recorded_in(records.entry.run) if records.is_leader else ():
            self._readers.setdefault(reader, _Reader(set())).serials.add(serial)

    @property
    def serials(self) -> set[int]:
        return set().union(*(each.serials for each in self._readers.values()))

    @property
    def is_idle(self) -> bool:
        return not self.serials and self._recorded == self._changes

    async def grant(self, request: Lease) -> Leased:
        """Answer once the record has the pins, or the storage is known to take no record."""
        if not request.reader:
            return Leased([], {key: sorted(each.serials) for key, each in self._readers.items() if each.serials})
        await self.until_inherited()
        records, before = self._records, self._readers.get(request.reader, _Reader(set()))
        if request.number < before.number or (
            request.reader not in self._readers and len(self._readers) >= _READERS_MAX
        ):
            raise UnavailableError("this request is out of date, or the run has too many readers")
        leased, wanted = self.serials, set(request.serials)
        live = rules.live_serials(records.entry.run)  # the reader may have seen a commit that has yet to answer us
        new = sorted((wanted - leased).intersection(live))[: max(LEASED_MAX - len(leased), 0)]
        self._readers[request.reader] = reader = _Reader((wanted & leased) | set(new), request.number)
        if reader.serials != before.serials:
            self._note_change()
        if reader.serials - before.serials:
            change = self._changes
            while self._recorded < change and not (records.is_stuck or records.ended.is_set()):
                await self._changed.until(lambda: self._recorded >= change, _LOOK_SECONDS)
            if not records.is_stuck:  # a commit that was under way may have retired the step first
                reader.serials -= set(new) - rules.readable(records.entry.run).keys()
        if records.ended.is_set():
            raise UnavailableError(str(records.failure))
        return Leased(sorted(reader.serials))

    async def keep(self, predecessor: Seat | None) -> None:
        if predecessor and predecessor.secret:
            async with self._inheriting:
                with contextlib.suppress(UnavailableError):
                    leased = await door.lease(predecessor, Lease(0, 0, []), _CALL_SECONDS)
                    for reader, serials in leased.by_reader.items():
                        if not (known := self._readers.setdefault(reader, _Reader(set()))).serials.issuperset(serials):
                            known.serials.update(serials)
                            self._note_change()
        with contextlib.suppress(UnavailableError):  # this coordinator no longer leads
            await first_of(self._keep_recording(), self._keep_expiring())

    async def until_inherited(self) -> None:
        async with self._inheriting:
            pass

    async def _keep_recording(self) -> None:
        while True:
            await self._changed.until(lambda: self._recorded < self._changes, None)
            change = self._changes
            await self._records.change(lambda entry: self._record(entry.run))
            self._recorded = change
            self._changed.fire()

    async def _keep_expiring(self) -> None:
        while True:
            await asyncio.sleep(PIN_SECONDS / _RENEWALS)
            for key, reader in list(self._readers.items()):
                reader.renewals_missed += 1
                if reader.renewals_missed > (_RENEWALS + 1 if reader.serials else 1):
                    del self._readers[key]
                    self._note_change()

    def _note_change(self) -> None:
        self._changes += 1
        self._changed.fire()

    def _record(self, run: Run) -> None:
        readable = rules.readable(run)
        pairs = [
            (key, each) for key, reader in self._readers.items() for each in sorted(reader.serials & readable.keys())
        ]
        pairs = [*pairs[:_NAMED_MAX], *sorted({(0, serial) for _, serial in pairs[_NAMED_MAX:]})]
        pins = [Pin(reader, None, readable[serial]) for reader, serial in pairs]
        if not pins:
            run.launches = [each for each in run.launches if each.token != LESSEES]
        elif launch := rules.find_launch(run, LESSEES):
            launch.pins = pins
        else:
            run.launches.append(Launch(LESSEES, run.next_epoch, 1, True, pins=pins))
            run.next_epoch += 1


class Lessee:
    """The side of a reader's private coordinator."""

    def __init__(self, coordinator: int) -> None:
        self.serials: set[int] = set()
        """Those that the leader has last said it keeps."""
        self._id, self._requests = coordinator, 0
        self._granted_by: Seat | None = None
        self._is_in_doubt = False
        self._renew_at = -math.inf

    async def ask(self, entry: Entry, wanted: set[int]) -> set[int]:
        """Tell the leader, unless it knows. Return the serials that it has refused, which are none if it is silent."""
        run, seat = entry.run, unpack_seat(entry.seat)
        has_a_job = any(rules.may_have_staged_work(run, each) for each in run.launches)
        has_a_lease = self.serials or any(reader == self._id for reader, _ in _recorded_in(run))
        is_known = (self._granted_by, self.serials) == (seat, wanted) and not self._is_in_doubt
        is_due = (has_a_lease or (wanted and has_a_job)) and not (is_known and clock.now() < self._renew_at)
        if not (is_due and seat and seat.secret):
            return set()
        self._requests, self._is_in_doubt = self._requests + 1, True
        try:
            leased = await door.lease(
                seat, Lease(self._id, self._requests, sorted(wanted)[-LEASED_MAX:]), _CALL_SECONDS
            )
        except UnavailableError:
            if seat != self._granted_by or clock.now() > self._renew_at + PIN_SECONDS:
                self.serials = set()
            return set()
        self.serials, self._granted_by, self._is_in_doubt = set(leased.serials), seat, False
        self._renew_at = clock.now() + PIN_SECONDS / _RENEWALS
        return wanted - self.serials


def _recorded_in(run: Run) -> list[tuple[int, int]]:
    """Each reader's id, with a serial that is kept for it."""
    pins = launch.pins if (launch := rules.find_launch(run, LESSEES)) else []
    return [(pin.number, pin.checkpoint.serial) for pin in pins if pin.checkpoint]
