"""Makes a restart wait for the work that the failed job had staged, and serves an operator's flush.

At full size an upload takes most of a minute. A job that restored before it committed would redo all the work since the
previous checkpoint. Only the launch that restores has to wait. A launch that is still running is not disturbed.
"""

import asyncio
import logging
from collections.abc import Iterable, Mapping

from shardline.coordinator.launch.save import LeaderSave, StateOnLeader
from shardline.coordinator.launch.saves import Saves
from shardline.coordinator.launch.snapshots import RESCUE_EXTRA_SECONDS, is_lost
from shardline.coordinator.records import rules
from shardline.errors import NotFoundError, NotSavedError
from shardline.format.records import Run
from shardline.limits import LOST_HOST_SECONDS, RETRY_SECONDS
from shardline.plan.ranks import name_ranks
from shardline.protocol.operator_api import Flush, Flushed
from shardline.runtime import clock

log = logging.getLogger(__name__)

_LAST_WORD_SECONDS = 0.5
"""Agents batch their news, so a save that seems to lack ranks gets this long to show that it is whole."""
_HOLD_SECONDS = 5.0
"""Long enough to hear from every worker that lives, and shorter than a reader waits for one answer."""
_FAILURES_MAX = 3
"""A restart goes on from the last commit once the store has failed this often to commit a snapshot."""


class Rescue:
    def __init__(self, others: Iterable[Saves], step: int | None, is_read_only: bool, now: float) -> None:
        """`step` is the one that the restore names, if any."""
        self._waits = [_Wait(saves, step, is_read_only, now) for saves in others if not saves.record.read_only]

    def is_over(self, now: float) -> bool:
        self._waits = [each for each in self._waits if each.goes_on(now)]
        return not self._waits


class _Wait:
    """A restore's wait for the saves and snapshots of one other launch."""

    def __init__(self, saves: Saves, step: int | None, is_read_only: bool, now: float) -> None:
        self._saves = saves
        self._step = step
        self._is_read_only = is_read_only
        self._began = now
        self._deadlines: dict[LeaderSave, float] | None = None
        """The deadlines of the saves in flight when the wait began.

        They are copied, since an import extends its own.
        """
        self._failures_before: int | None = None
        """None until this wait has asked for a snapshot to be committed."""

    def goes_on(self, now: float) -> bool:
        saves = self._saves
        if self._deadlines is None:
            if saves.awaits_hosts(now):
                self._awaits_snapshot(now)  # its upload need not wait for hosts that may never call
                return True
            # A read-only launch is usually an evaluator beside a live job, so it waits only for a job that has ended.
            wanted = saves.in_flight() if saves.membership.departed or not self._is_read_only else []
            self._began = now
            self._deadlines = {each: each.deadline for each in wanted if self._step in (None, each.attempt.step)}
        self._deadlines = {each: end for each, end in self._deadlines.items() if self._awaits_save(each, end, now)}
        return self._awaits_snapshot(now) or bool(self._deadlines)

    def _awaits_save(self, save: LeaderSave, deadline: float, now: float) -> bool:
        if save not in self._saves.in_flight():
            return False
        if save.state in (StateOnLeader.COMMITTING, StateOnLeader.RECORDING) or now - self._began < _LAST_WORD_SECONDS:
            return True
        if now > deadline or not save.is_whole:
            return False
        if silent := save.lost_ranks(now):
            step, ranks = save.attempt.step, name_ranks(silent)
            log.warning("A restore did not wait for step %d: the host of %s is silent.", step, ranks)
            # A job that has lost no rank may only be paused, and a reader must not cost it a save.
            save.is_given_up |= bool(self._saves.membership.departed) and not save.is_snapshot
            self._saves.wake()  # Abort it now. By the next tick its host may be back, and commit behind the restart.
        return not silent

    def _awaits_snapshot(self, now: float) -> bool:
        """Whether to wait on for a snapshot.

        A live job commits on its own schedule, so stop once all its workers are heard.
        """
        saves, membership, world_size = self._saves, self._saves.membership, self._saves.record.world_size
        wanted = [each for each in saves.uncommitted_snapshots() if self._step in (None, each.attempt.step)]
        if not wanted or len(membership.heard_ranks(self._began)) == world_size:
            return False
        if self._failures_before is None:
            if not membership.are_workers_failing(world_size, now):
                return True
            self._failures_before = saves.schedule.failures
            saves.schedule.request(wanted[-1].sequence, True, now)
        has_failed = saves.schedule.failures - self._failures_before >= _FAILURES_MAX
        is_late = now - self._began > membership.save_deadline + RESCUE_EXTRA_SECONDS
        if saves.awaits_hosts(now) or not (has_failed or is_late or all(is_lost(each, now) for each in wanted)):
            return True
        for snapshot in wanted:
            is_gone = is_lost(snapshot, now)
            why = "no host that has some part of it answers" if is_gone else "the store cannot commit it"
            log.warning("A restore did not wait for the snapshot of step %d: %s.", snapshot.attempt.step, why)
            snapshot.is_given_up |= is_gone and not self._is_read_only  # the restart needs that memory
        return False


async def await_rescue(launches: Iterable[Saves], step: int | None) -> Flushed:
    """For a reader that must know a checkpoint's names before it joins a launch, as `dcp.load` must."""
    rescue, until = Rescue(launches, step, True, clock.now()), clock.now() + _HOLD_SECONDS
    while not (is_over := rescue.is_over(clock.now())) and clock.now() < until:
        await asyncio.sleep(RETRY_SECONDS)
    return Flushed(is_over)


def flush(request: Flush, run: Run, launches: Mapping[str, Saves], now: float) -> Flushed:
    """Have the run's newest snapshot committed, and say how far that has come. `launches` are by their tokens."""
    if not run.launches:
        raise NotFoundError(f"There is no run {run.name!r}. `shardline ls` lists those that have checkpoints.")
    target, is_early = request.target, any(saves.awaits_hosts(now) for saves in launches.values())
    if target is None and not is_early:
        for token, saves in launches.items():
            if uncommitted := saves.uncommitted_snapshots():
                target = token, uncommitted[-1].sequence
                saves.schedule.request(target[1], False, now)
        is_early = target is None and any(_awaits_acceptance(saves, now) for saves in launches.values())
    if is_early:
        return Flushed(False, target)
    record = rules.find_launch(run, target[0]) if target else None
    if target is None or (record and record.committed_sequence >= target[1]):
        return Flushed(True, target, run.checkpoints[-1].step if run.checkpoints else None)
    owner = launches.get(target[0])
    why = owner.commit_failure.outcome.reason if owner and owner.commit_failure else ""
    # A later save will do too, and it may have taken the snapshot's arena. It has no sequence until it is staged.
    later = [each for each in owner.live.values() if not each.is_snapshot] if owner else []
    candidates = [*owner.uncommitted_snapshots(), *later] if owner else []
    wanted = [each for each in candidates if each.sequence >= target[1] or each.state is StateOnLeader.COLLECTING]
    # If a host has only just lost its part, that save may still be copying, and so be unknown to us.
    may_be_copying = owner and now - owner.part_lost_at < LOST_HOST_SECONDS
    may_return = owner and wanted and _awaits_silent_hosts(owner, wanted[0], now)
    if owner is None or (not (may_be_copying or may_return) and all(is_lost(each, now) for each in wanted)):
        cause = rules.why_fenced(run, record) or why or "The job has rolled it back, or its hosts do not answer."
        raise NotSavedError(f"The newest snapshot of run {run.name!r} cannot be committed. {cause}")
    if not owner.schedule.is_requested:  # the leader has changed
        owner.schedule.request(target[1], False, now)
    return Flushed(False, target, None, owner.schedule.failures, why)


def _awaits_acceptance(saves: Saves, now: float) -> bool:
    """Whether every rank has staged a snapshot that still waits for the catalog, or for a host to send its layout.

    A host that was lost will never send it, and the snapshot would keep a flush waiting until its deadline.
    """
    collecting = (each for each in saves.live.values() if each.is_snapshot and each.state is StateOnLeader.COLLECTING)
    return any(
        each.is_whole and (_awaits_silent_hosts(saves, each, now) or not is_lost(each, now)) for each in collecting
    )


def _awaits_silent_hosts(saves: Saves, save: LeaderSave, now: float) -> bool:
    """A flush counts a host's silence from its own start, since a host that was cut off needs time to call again."""
    now -= saves.membership.stalled_seconds(now)
    save.flushed_at = min(save.flushed_at, now)
    return now - save.flushed_at < LOST_HOST_SECONDS
