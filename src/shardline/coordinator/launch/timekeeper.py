"""Runs the clocks of patience.py for one launch, and says why its snapshot's commit gets no further."""

import math

from shardline.coordinator.context import LeaderContext
from shardline.coordinator.launch import snapshots
from shardline.coordinator.launch.ledger import Ledger
from shardline.coordinator.launch.membership import Membership
from shardline.coordinator.launch.missing import Missing
from shardline.coordinator.launch.patience import Flushing, Patience, Streak
from shardline.coordinator.launch.save import LeaderSave
from shardline.coordinator.launch.snapshots import Schedule
from shardline.coordinator.records import rules
from shardline.format.records import SaveId
from shardline.limits import (
    CONTROL_SECONDS,
    RESCUE_PATIENCE_SECONDS,
    RETRY_SECONDS,
)
from shardline.protocol.operator_api import Flush


class Timekeeper:
    def __init__(
        self, ledger: Ledger, missing: Missing, membership: Membership, schedule: Schedule, context: LeaderContext
    ) -> None:
        self.time_counts = False
        """Whether the hosts should count the time against the snapshots that they keep."""
        self.is_stranded = False
        """Whether a snapshot cannot be tried, since some of its hosts do not reach the store."""
        self.is_put_off = False
        """Whether a snapshot is not tried, since a newer launch may yet replace it."""
        self.hearing = Streak()
        """For how long the leader has been hearing some host of the launch."""
        self._ledger = ledger
        self._missing = missing
        self._membership = membership
        self._schedule = schedule
        self._context = context
        self._records = context.records
        self._patience = Patience()
        self._flushes: dict[int, Flushing] = {}
        self._looked_at = self._awaited_at = -math.inf
        self._was_readable = True

    def note_failure(self) -> None:
        self._patience.is_failing = True

    def pass_time(self, now: float, is_awaited: bool = False) -> None:
        """Time counts only between signs of this launch's hosts, or of somebody who waits for it."""
        if is_awaited:
            self._awaited_at = now
        if now - self._looked_at < max(RETRY_SECONDS / 2, 2 * self._membership.pause_seconds):
            return
        self._looked_at, is_awaited = now, now - self._awaited_at < CONTROL_SECONDS
        is_readable, newest, opened = (
            self.is_readable(),
            self._ledger.uncommitted_snapshots()[-1:],
            self._ledger.opened(),
        )
        if is_readable and not self._was_readable and self._schedule.is_requested:
            self._schedule.note_end_of_outage(now)
        self._was_readable = is_readable
        self.hearing.look(self._membership.hears_a_host(now), now)
        # While some of the hosts are cut off and nobody waits, no try can get anywhere, and none has had its chance.
        is_due = self._schedule.is_requested and (is_awaited or any(self._can_be_tried(each, now) for each in newest))
        rescued = newest[0].sequence if newest and self._schedule.is_rescue else 0
        subject = self._ledger.record.committed_sequence, self._schedule.is_requested, rescued
        self._patience.look(subject, opened.mark if opened else 0, is_readable and is_due, now)
        self.is_stranded = not all(self._can_be_tried(each, now) for each in self._ledger.uncommitted_snapshots())
        is_advancing = opened and self._patience.is_advancing
        self.time_counts = is_readable and not (is_awaited or is_advancing or self.is_stranded or self.is_put_off)

    def flushing(self, request: Flush, now: float) -> Flushing:
        """Return that flush's wait. It begins anew if the flush has not asked for a while."""
        self._flushes = {each: wait for each, wait in self._flushes.items() if now - wait.asked_at <= CONTROL_SECONDS}
        if request.id not in self._flushes:
            self._flushes[request.id] = Flushing(now)
            if request.target is None:
                self._missing.summon_hosts(now)
        (wait := self._flushes[request.id]).asked_at = now
        return wait

    def is_readable(self, step: int | None = None) -> bool:
        """Whether a restore that gave up waiting would get an answer from the nodes, be it that its step is lost."""
        run = self._ledger.run
        if self._records.fence.hindrance():
            return False
        checkpoint = rules.find_step(run, step) or rules.find_step(run, None)
        return checkpoint is None or self._context.keeper.is_readable(SaveId(run.name, checkpoint.serial))

    @property
    def is_uploading(self) -> bool:
        return (opened := self._ledger.opened()) is not None and opened.mark > 0 and not self._records.fence.hindrance()

    @property
    def trouble(self) -> str:
        """Why the commit of the newest snapshot gets no further, if that is known."""
        if hindrance := self._records.fence.hindrance():
            return hindrance
        return (
            self._ledger.commit_failure.outcome.reason
            if self._ledger.commit_failure and self._patience.is_failing
            else ""
        )

    def why_hopeless(self, kind_of_waiter: str) -> str:
        """Say why nobody should wait any longer for the newest snapshot, though its hosts may well answer."""
        if self._ledger.commit_failure and self._ledger.barred_sequence():
            return self._ledger.commit_failure.outcome.reason
        if not (self._patience.has_run_out(kind_of_waiter) and self.is_readable()):
            return ""
        why = f"The store cannot commit it, and has got no further for {RESCUE_PATIENCE_SECONDS:g} s. {self.trouble}"
        return why.strip()

    def _can_be_tried(self, snapshot: LeaderSave, now: float) -> bool:
        return snapshots.is_at_hand(snapshot, now) and not self._membership.is_cut_off_from_nodes(now)
