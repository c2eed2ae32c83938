"""Chooses the snapshots that the hosts write to their own disks, so that all write the same. Nothing here does I/O.

One is written at a time, and none while some host has spent its budget of writes. If a host can hold a snapshot only
with its disk, those that are not written are only staged. Otherwise the newest is written behind the job.
"""

from collections.abc import Sequence

from shardline.coordinator.launch.membership import Membership
from shardline.coordinator.launch.save import LeaderSave
from shardline.format.records import Attempt
from shardline.limits import LOST_HOST_SECONDS
from shardline.protocol.coordinator_api import DiskUse


class Writing:
    def __init__(self, membership: Membership) -> None:
        self.attempt: Attempt | None = None
        self.use: int | None = None
        """See `LaunchView.disk_use`."""
        self.is_crowded = False
        """Whether some host has said so of the newest snapshot. See `DiskUse`."""
        self._membership = membership

    def advance(self, snapshots: Sequence[LeaderSave], now: float) -> None:
        """Call this before the snapshots get their outcomes."""
        for snapshot in snapshots:
            use = snapshot.barrier.disk_use
            failed = ((self.use or 0) | use) & DiskUse.FAILED
            self.use = int(use & (DiskUse.NEEDED | DiskUse.LACKING) or use & DiskUse.ARENAS or failed)
            self.is_crowded = bool(use & DiskUse.CROWDED)
            snapshot.is_on_disk = snapshot.is_on_disk or _is_complete_on_disk(snapshot)
            if snapshot.is_on_disk and snapshot.is_chosen is None:  # An earlier leader has chosen it.
                snapshot.is_being_written = self._is_being_written(snapshot, now)
        current = next((each for each in snapshots if each.attempt == self.attempt), None)
        if current and current.is_sound:
            current.is_being_written = self._is_being_written(current, now)
            if current.is_being_written or not current.outcome:
                return
        self.attempt = None
        pending = [each for each in snapshots if each.needs_disk and not each.outcome and each.is_chosen is None]
        behind = [each for each in snapshots[-1:] if not each.needs_disk and each.barrier.disk_use & DiskUse.DUE]
        for snapshot in (each for each in pending[:1] or behind if each.is_reported and each.is_chosen is None):
            snapshot.is_chosen = snapshot.is_being_written = not snapshot.barrier.disk_use & DiskUse.SPENT
            self.attempt = snapshot.attempt if snapshot.is_chosen else None

    def kept(self, snapshots: Sequence[LeaderSave], committed_sequence: int) -> list[LeaderSave]:
        """The newest that is complete on the disks stays until a later one is, so a kill at any moment leaves one.

        A later one stays while it is written, and while the hosts that may have the rest of it have yet to call. One
        that the job may have gone back from goes once another is held, or a restart would resume what the job has left.
        """
        kept, held = [], [each for each in snapshots if each.outcome == "held"][-1:]
        snapshots = [each for each in snapshots if not any(_goes_back_from(each, later) for later in held)]
        for each in (each for each in reversed(snapshots) if each.is_sound and each.sequence > committed_sequence):
            may_be_on_disk = each.barrier.disk_use & DiskUse.WRITTEN and not each.barrier.is_complete
            if each.is_on_disk or may_be_on_disk or each.attempt == self.attempt:
                kept.append(each)
            if each.is_on_disk and each.outcome and not each.is_being_written:  # Its mirrors come last.
                break
        return kept

    def are_skipped(self, uncommitted: Sequence[LeaderSave]) -> bool:
        """See `LaunchView.skips_snapshots`. A host says so with its seal, and so before the snapshot has an outcome."""
        barriers = (each.barrier for each in uncommitted[-1:] if each.outcome != "held" and each.is_sound)
        uses = (use for each in barriers if each.disk_use & DiskUse.SKIPPING for use in each.disk_uses.items())
        return any(use & DiskUse.SKIPPING and not self._membership.is_replaced(holder.agent) for holder, use in uses)

    def laggards(self, snapshots: Sequence[LeaderSave]) -> dict[str, str]:
        """By name, the hosts whose disks have kept the last snapshot from being held."""
        membership, decided = self._membership, [each for each in snapshots if each.outcome][-1:]
        uses = (use for each in decided if each.is_chosen and each.lacks_disk for use in each.barrier.disk_uses.items())
        ranks = (rank for holder, use in uses if use & DiskUse.FAILED for rank in membership.ranks_of(holder.agent))
        return dict.fromkeys(sorted(membership.hosts.get(each, "") for each in ranks), "cannot write to its disk")

    def _is_being_written(self, snapshot: LeaderSave, now: float) -> bool:
        barrier, membership = snapshot.barrier, self._membership
        due = (each for each, use in barrier.disk_uses.items() if use & (DiskUse.DUE | DiskUse.FAILED) == DiskUse.DUE)
        able = (each.agent for each in due if each not in barrier.failures and not membership.is_replaced(each.agent))
        return any(membership.silence(agent, now) < LOST_HOST_SECONDS for agent in able)


def _goes_back_from(snapshot: LeaderSave, later: LeaderSave) -> bool:
    """Whether the job has restored a lower step between the two. Nothing shows if it has only read that."""
    restores, step = later.barrier.last_restore
    return snapshot.attempt.restores < restores <= later.attempt.restores and step < snapshot.attempt.step


def _is_complete_on_disk(snapshot: LeaderSave) -> bool:
    """Where disks only make up for memory, a host that has enough keeps its part in an arena."""
    barrier = snapshot.barrier
    if not (barrier.disk_use & DiskUse.WRITTEN and barrier.is_complete):
        return False
    for part in barrier.parts.values():
        uses = [barrier.disk_uses.get(each, 0) for each in barrier.able_holders(part)]
        stays_in_memory = snapshot.needs_disk and not any(each & DiskUse.DUE for each in uses)
        if not (stays_in_memory or any(each & DiskUse.WRITTEN for each in uses)):
            return False
    return True
