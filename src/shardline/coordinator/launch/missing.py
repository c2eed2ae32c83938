"""Tracks the work of a launch that the leader lacks: what silent hosts may hide, and what is known to be lost."""

import math
from collections.abc import Callable, Iterable

import msgspec

from shardline.coordinator.launch.ledger import Ledger
from shardline.coordinator.launch.membership import Membership
from shardline.coordinator.launch.save import LeaderSave, StateOnLeader
from shardline.coordinator.records import rules
from shardline.format.records import Unsaved
from shardline.limits import (
    LOST_HOST_SECONDS,
    SNAPSHOT_KEPT_SECONDS,
)
from shardline.protocol.coordinator_api import (
    HostStatus,
)


class Missing:
    def __init__(self, ledger: Ledger, membership: Membership, wake: Callable[[], None]) -> None:
        self.summons = 0
        self._ledger = ledger
        self._membership = membership
        self._wake = wake
        self._unsaved: Unsaved | None = None
        self._hosts_due: float | None = None
        """None unless the launch began under another leader. With snapshots, it is infinite until a host calls."""
        self._are_hosts_given_up = self._has_warned_a_restart = False
        self._given_up_by: set[str] = set()
        """The read-only launches that have waited in vain since a host last called."""

    def resume(self, now: float) -> None:
        run, record = self._ledger.run, self._ledger.record
        self._unsaved = record.unsaved
        if rules.may_return_with_a_snapshot(run, record) or rules.may_have_staged_work(run, record):
            self._hosts_due = math.inf if record.may_have_a_snapshot else now + LOST_HOST_SECONDS

    def note_status(self, host_status: HostStatus, now: float) -> None:
        if self.are_holders_unheard and any(member.epoch for member in host_status.members):
            self._hosts_due = now + LOST_HOST_SECONDS - self._membership.stalled_seconds(now)

    def note_watch(self) -> None:
        self._are_hosts_given_up = False
        self._given_up_by.clear()

    @property
    def are_holders_unheard(self) -> bool:
        """Whether its hosts may hold a snapshot, and none of them has called this leader."""
        return self._hosts_due == math.inf

    def awaits_hosts(self, now: float) -> bool:
        """Whether hosts that have yet to find this leader may hold a save or a snapshot of which it knows nothing."""
        is_early = self._hosts_due is not None and now < self._hosts_due + self._membership.stalled_seconds(now)
        # Counting ranks would not do, since a process that reuses the launch's name may stand in for a silent one.
        return is_early and self._membership.digest != self._ledger.record.roster

    def may_hide_work(self, now: float) -> bool:
        """Like `awaits_hosts`, but it never gives up hosts that may have the rest of a snapshot, or a later one."""
        is_void = rules.is_void(self._ledger.run, self._ledger.record)
        return (
            self._lacks_hosts and not is_void and (self.awaits_hosts(now) or bool(self._ledger.uncommitted_snapshots()))
        )

    def may_hide_a_save(self, before: float, waiter: str = "") -> bool:
        """Whether all ranks may have staged a save by then that no host has reported. Any one host would know of it."""
        if waiter in self._given_up_by or not rules.may_have_staged_work(self._ledger.run, self._ledger.record):
            return False
        return not (self._are_hosts_given_up or self._membership.has_some_host_told(before, self._ledger.record.roster))

    def may_yet_hear_of_a_save(self, silent_since: float, now: float) -> bool:
        """Whether hosts that are silent may return with a save, of which the launch's record would warn nobody."""
        kept_seconds = min(self._membership.save_deadline or math.inf, SNAPSHOT_KEPT_SECONDS)
        return now - silent_since < kept_seconds and self.may_hide_a_save(now) and not self.unsaved()

    def summon_hosts(self, now: float) -> None:
        """Call this as a wait begins. The hosts of a live job then show at once that they hide no save."""
        if self.may_hide_a_save(now) or self._ledger.in_flight():
            self.summon_holders()

    def summon_holders(self) -> None:
        """End the hosts' held calls. Those that live call again at once."""
        self.summons += 1
        self._wake()

    def give_up_hidden_work(self) -> None:
        """A restart goes on without word from the hosts. Others need not wait either, until some host calls."""
        self._are_hosts_given_up = True

    def spare_reader(self, token: str) -> None:
        """Its later restores need not wait again. Other readers must, since one may choose the step for a restart."""
        self._given_up_by.add(token)

    def give_up(self, doomed: Iterable[LeaderSave], reason: str) -> None:
        for snapshot in doomed:
            snapshot.is_given_up = True
            self.note_loss(snapshot, reason)

    def give_up_hosts(self, reason: str, for_good: bool) -> Unsaved:
        """Return what may be lost with hosts that this leader has never heard. `for_good` spares others the wait."""
        lost = msgspec.structs.replace(self._what_silent_hosts_have(), reason=reason)
        if for_good:
            self._unsaved, self._hosts_due = lost, None
        return lost

    def note_loss(self, save: LeaderSave, reason: str) -> None:
        is_newest = not (self._unsaved and self._unsaved.reason) or save.sequence >= self._unsaved.sequence
        if save.is_snapshot and save.state is not StateOnLeader.COLLECTING and is_newest:
            self._unsaved = Unsaved(save.attempt.step, save.sequence, reason or "A part of it has been lost.")

    def lost_snapshot(self) -> Unsaved | None:
        """The launch's newest snapshot, if that can never commit, and nothing later has taken its place."""
        lost, record = self._unsaved, self._ledger.record
        if lost is None or not lost.reason or rules.is_void(self._ledger.run, record):
            return None
        later = max([record.committed_sequence, *(each.sequence for each in self._ledger.uncommitted_snapshots())])
        return lost if lost.sequence > later else None

    def unsaved(self) -> Unsaved | None:
        """What a restart must still know of this launch once the leader has dropped the rest."""
        if self._ledger.uncommitted_snapshots() or self.are_holders_unheard:
            return self._what_silent_hosts_have()
        return self.lost_snapshot()

    def newest_unsaved_step(self) -> int | None:
        """That of the newest snapshot which may still commit. Hosts that this leader has not heard may complete one."""
        steps = [each.step for each, save in self._ledger.live.items() if self._lacks_hosts and save.is_sound]
        if (left := self.unsaved()) and not left.reason and left.step is not None:
            steps.append(left.step)
        return max(steps, default=None)

    def staged_saves(self) -> list[int]:
        """The steps of a job's saves that all its ranks have staged, and that may still commit."""
        saves = (each for each in self._ledger.live.values() if each.is_whole and each.is_sound)
        steps = [each.attempt.step for each in saves if not each.is_snapshot]
        if steps and (self._membership.intent(()).is_import or rules.is_void(self._ledger.run, self._ledger.record)):
            return []
        return steps

    def why_last_failed(self) -> str:
        failures = [each for each in self._ledger.outcomes() if each.status == "failed"]
        if lost := self.lost_snapshot():
            return lost.reason
        return failures[-1].reason if failures else ""

    def is_nothing_left(self, now: float) -> bool:
        """Whether the launch has no snapshot to commit, and has lost none that a restart has yet to be warned of."""
        owes_a_warning = self.lost_snapshot() and not self._has_warned_a_restart
        return not (self._ledger.uncommitted_snapshots() or self.may_hide_work(now) or owes_a_warning)

    def note_warning(self, warning: str, is_for_a_restart: bool) -> None:
        self._has_warned_a_restart |= is_for_a_restart
        self._ledger.figures.given_up = warning

    @property
    def _lacks_hosts(self) -> bool:
        return self._hosts_due is not None and self._membership.digest != self._ledger.record.roster

    def _what_silent_hosts_have(self) -> Unsaved:
        if kept := self._ledger.uncommitted_snapshots():
            return Unsaved(kept[-1].attempt.step, kept[-1].sequence)
        return self._unsaved or Unsaved(None, self._ledger.record.committed_sequence + 1)
