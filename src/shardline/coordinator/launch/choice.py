"""Chooses what a restore reads: the snapshot that the hosts hold, or the latest commit once any rescue is over."""

from collections import defaultdict
from collections.abc import Iterable
from enum import Enum, auto
from typing import NamedTuple

from shardline.coordinator.launch.patience import Streak
from shardline.coordinator.launch.rescue import LAST_WORD_SECONDS, Launches, Rescue
from shardline.coordinator.launch.save import LeaderSave
from shardline.coordinator.launch.saves import Saves
from shardline.coordinator.launch.snapshots import is_at_hand
from shardline.coordinator.records import rules
from shardline.format.records import Checkpoint, Held, Want
from shardline.limits import FALLBACK_SECONDS, LOST_HOST_SECONDS, SILENT_MIRROR_SECONDS
from shardline.protocol.query_api import HeldListing
from shardline.runtime import clock

_TURN_SECONDS = 60.0
"""How long a reader waits for the readers of an older snapshot, before it has that one taken from them."""


class Offer(NamedTuple):
    lender: Saves
    snapshot: LeaderSave
    since: float
    """When its holders were summoned."""


class Otherwise(Enum):
    WAIT = auto()
    COMMIT = auto()


class Choice:
    """One restore's wait for its answer."""

    def __init__(
        self, launches: Launches, own: Saves, want: Want, step: int | None, now: float, lost: Held | None
    ) -> None:
        """Ranks that have `lost` a snapshot prefer a later one that is being committed, which no job takes back."""
        record = own.ledger.record
        self.rescue = Rescue(launches, record.token, step, record.read_only, now)
        self._launches, self._own, self._want, self._began = launches, own, want, now
        self._warning = ""
        self._lost = lost
        self._streaks = defaultdict[str, Streak](Streak)
        self._missed_at: dict[LeaderSave, float] = {}
        self._floors: dict[str, int] = {}
        """By launch, the sequence of the first snapshot that would have done. Any later one does too."""
        for saves in self._lenders() if want != "commit" else ():
            saves.missing.summon_holders()

    @property
    def warning(self) -> str:
        return " ".join(list(self.rescue.warnings.values())[-2:]) or self._warning

    def warn(self, warning: str) -> None:
        self._warning = warning

    def look(self, now: float) -> Offer | Otherwise:
        is_over = self.rescue.is_over(self._own.membership.reaches_the_store(now), now, self._want == "held")
        if self._want == "commit" or (self._want == "early" and is_over):
            return Otherwise.COMMIT if is_over else Otherwise.WAIT
        found = self._newest(now)
        if not isinstance(found, Offer):
            return found if is_over else Otherwise.WAIT
        # A new leader can take many seconds to plan. Hosts that waited so long for the manifest would take it for lost.
        if not found.snapshot.plan and found.lender.planner.is_busy:
            return Otherwise.WAIT
        if self._want == "held":
            return self._in_turn(found, now)
        # If its commit failed and there were no other, the state would be overwritten with nothing to put back.
        is_rescued = self.rescue.has_requested(found.lender.ledger.record.token)
        return found if is_rescued and self._own.ledger.run.checkpoints else Otherwise.WAIT

    def _lenders(self) -> list[Saves]:
        """The launches that may have a snapshot which is newer than the latest commit, newest first."""
        ledgers = ((saves, saves.ledger.record) for saves in self._launches().values())
        run = self._own.ledger.run
        lenders = [saves for saves, record in ledgers if record.takes_snapshots and not rules.is_void(run, record)]
        return sorted(lenders, key=lambda saves: rules.seniority(saves.ledger.record), reverse=True)

    def _newest(self, now: float) -> Offer | Otherwise:
        lenders = self._lenders()
        if self.rescue.awaits_a_save():
            return Otherwise.WAIT
        for place, saves in enumerate(lenders):
            if self.rescue.lacks_word(saves.ledger.record.token) or (
                saves is self._own and saves.missing.awaits_hosts(now)
            ):
                return Otherwise.WAIT
            snapshots = saves.ledger.uncommitted_snapshots()
            is_live = not saves.membership.are_workers_failing(saves.ledger.record.world_size, now)
            while snapshots:
                if not (snapshot := snapshots.pop()).is_sound or (is_live and not snapshot.outcome):
                    continue
                older = [*snapshots, *_snapshots_of(lenders[place + 1 :])]
                if any(each.outcome == "held" for each in older) and self._would_be_slower(saves, snapshot, now):
                    continue
                if saves.lending.is_at_hand(snapshot, self._began):
                    return Offer(saves, snapshot, self._began)
                if not self._gives_up(saves, snapshot, now):
                    return Otherwise.WAIT
        return Otherwise.COMMIT

    def _would_be_slower(self, saves: Saves, snapshot: LeaderSave, now: float) -> bool:
        """A snapshot that lacks mirrors must not hold up the held one before it, by needing a host that may be sick."""
        barrier, membership = snapshot.barrier, saves.membership
        if snapshot.may_be_held:
            return False
        restart_hosts = () if self._own.ledger.record.read_only else self._own.membership.hosts.values()
        if snapshot.needs_a_spent_notice(membership, restart_hosts):
            return True
        if snapshot.outcome:
            return bool(snapshot.parts_on_slow_hosts(membership) or barrier.silent_ranks(now, SILENT_MIRROR_SECONDS))
        needed = {
            membership.hosts.get(each.ranks[0]) for each in barrier.parts.values() if not barrier.has_mirror(each)
        }
        if self._want == "held" and not needed <= set(self._own.membership.hosts.values()):
            return True
        return now - self._began > LAST_WORD_SECONDS and not saves.lending.is_at_hand(snapshot, self._began)

    def _gives_up(self, saves: Saves, snapshot: LeaderSave, now: float) -> bool:
        """The hosts of a snapshot get as much time to call as they get for its rescue."""
        token = saves.ledger.record.token
        if token in self.rescue.warnings and snapshot.lost_ranks(now, FALLBACK_SECONDS):
            return True
        if self.rescue.awaits(token) or not self._has_waited(saves, snapshot, now):
            return False
        self._warning = (
            f"A restore did not wait for the snapshot of step {snapshot.attempt.step} that launch {token!r} has left. "
            "No host that has some part of it answers."
        )
        return True

    def _has_waited(self, saves: Saves, snapshot: LeaderSave, now: float) -> bool:
        """No rescue waits for the restore's own launch, or for one that was alive as the restore began."""
        if not snapshot.may_be_held:
            return now - self._began >= LOST_HOST_SECONDS
        timekeeper, streak = saves.timekeeper, self._streaks[saves.ledger.record.token]
        own, is_restart = self._own.membership, not self._own.ledger.record.read_only
        timekeeper.note_wait(streak, own.hears_a_host(now) and timekeeper.is_readable(), now)
        if not snapshot.lost_ranks(now, FALLBACK_SECONDS):  # its holders call, but may only just have returned
            return now - self._missed_at.get(snapshot, self._began) >= LOST_HOST_SECONDS
        self._missed_at[snapshot] = now
        return timekeeper.has_waited(streak, now, is_restart, own.addresses)

    def _in_turn(self, newest: Offer, now: float) -> Offer | Otherwise:
        """A job lends one snapshot at a time, so readers join those who have a recent one, or else wait for them."""
        lender, run, own = newest.lender, self._own.ledger.run, self._own.ledger.record
        lost, opened = self._lost, lender.ledger.opened()
        is_later = lost and opened and lost.epoch == lender.ledger.record.epoch and opened.sequence > lost.sequence
        if opened and is_later and opened.is_snapshot and lender.lending.is_at_hand(opened, self._began):
            return newest._replace(snapshot=opened)
        floor = self._floors.setdefault(lender.ledger.record.token, newest.snapshot.sequence)
        if (described := rules.described_snapshot(run, own)) and described.epoch == lender.ledger.record.epoch:
            floor = described.sequence
        being_read = lender.lending.being_read()
        for snapshot in (each for each in being_read if each.sequence >= floor):
            return newest._replace(snapshot=snapshot)
        return Otherwise.WAIT if being_read and own.read_only and now - self._began < _TURN_SECONDS else newest


def _snapshots_of(launches: Iterable[Saves]) -> list[LeaderSave]:
    return [each for saves in launches for each in saves.ledger.uncommitted_snapshots()]


def list_newest(launches: Iterable[Saves]) -> HeldListing:
    """For a reader that must know the names before it can join a launch, as `dcp.load` must."""
    for saves in sorted(launches, key=lambda saves: rules.seniority(saves.ledger.record), reverse=True):
        for snapshot in reversed(saves.ledger.uncommitted_snapshots()):
            if plan := snapshot.plan:
                record, index = saves.ledger.record, plan.page_index
                found = Checkpoint(0, snapshot.attempt.step, record.epoch, record.world_size, 0, ())
                return HeldListing(found, index.pages[: len(index.root.first_names)])
    return HeldListing()


def is_passed_by(adopted: Saves, launches: Iterable[Saves]) -> bool:
    """Whether this launch's adopted snapshot can go, which bounds the memory of a job that crashes again and again.

    The oldest stays if the run has gone on from it, since its commit has got furthest. So does the newest, and the
    newest that is held.
    """
    own = rules.seniority(adopted.ledger.record)
    others = [(saves, rules.seniority(saves.ledger.record)) for saves in launches]
    newer = _snapshots_of(saves for saves, seniority in others if seniority > own)
    is_held = any(each.outcome != "staged" for each in adopted.ledger.uncommitted_snapshots())  # or may yet be
    as_safe = (each for each in newer if each.outcome == "held" or (each.outcome and not is_held))
    has_better = any(each.is_sound and is_at_hand(each, clock.now()) for each in as_safe)
    is_left_behind = not (adopted.ledger.record.continued or adopted.missing.may_hide_work(clock.now()))
    has_older = bool(_snapshots_of(saves for saves, seniority in others if seniority < own))
    return has_better and (is_left_behind or has_older)
