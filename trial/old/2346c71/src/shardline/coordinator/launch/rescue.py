"""Makes a restart wait for the work that the failed job had staged, and serves an operator's flush.

At full size an upload takes most of a minute. A job that restored before it committed would redo all the work since the
previous checkpoint. Only the launch that restores has to wait. A launch that is still running is not disturbed.
patience.py has the rule by which a wait for a snapshot ends.
"""

import asyncio
import logging
from collections.abc import Callable, Mapping

from shardline.coordinator.launch.patience import Flushing, Streak
from shardline.coordinator.launch.save import LeaderSave, StateOnLeader
from shardline.coordinator.launch.saves import Saves
from shardline.coordinator.launch.snapshots import is_lost
from shardline.coordinator.records import rules
from shardline.errors import NotFoundError, NotSavedError
from shardline.format.records import Run, Unsaved
from shardline.limits import CONTROL_SECONDS, LOST_HOST_SECONDS, RETRY_SECONDS
from shardline.plan.ranks import name_ranks
from shardline.protocol.operator_api import Flush, Flushed
from shardline.runtime import clock

log = logging.getLogger(__name__)

Launches = Callable[[], Mapping[str, Saves]]
"""Gives the launches of one run by their tokens, among them all whose hosts may have work that can commit."""

_LAST_WORD_SECONDS = 0.5
"""Agents batch their news, so a save that seems to lack ranks gets this long to show that it is whole."""
_HOLD_SECONDS = 5.0
"""Long enough to hear from every worker that lives, and shorter than a reader waits for one answer."""
_SILENT = "No host that has some part of it answers."
_IF_GONE = "If no agent runs on those hosts any more, what they held is gone, and waiting longer will not help."
_UNREADABLE = "Too few storage nodes answer, so the last commit cannot be read either."
_UNHEARD = "Some host of the launch that restores does not reach the leader, or the storage nodes."
_FITFUL = "The store keeps going out of reach, so the hosts have not had the time to call."


class Rescue:
    def __init__(self, launches: Launches, own: str, step: int | None, is_read_only: bool, now: float) -> None:
        """`own` is the token of the launch that restores, and `step` is the one that it names, if any."""
        self.warnings: list[str] = []
        """One for each launch whose snapshot the restore goes on without."""
        self._launches = launches
        others = {token: saves for token, saves in launches().items() if token != own and not saves.record.read_only}
        self._waits = {token: _Wait(saves, step, is_read_only, now) for token, saves in others.items()}

    @property
    def hindrance(self) -> str:
        """What the restore waits for, unless that is making progress."""
        return next((each.hindrance for each in self._waits.values() if each.hindrance), "")

    def is_over(self, is_heard: bool, now: float) -> bool:
        """`is_heard` says whether all the hosts that wait reach the store."""
        launches = self._launches()
        for token, wait in list(self._waits.items()):
            if launches.get(token, wait.saves) is not wait.saves:  # its hosts must report everything again
                self._waits[token] = wait = _Wait(launches[token], wait.step, wait.is_read_only, now)
            if not wait.goes_on(is_heard, now):
                del self._waits[token]
                if warning := wait.warning():
                    log.warning("%s", warning)
                    wait.saves.note_warning(warning)
                    self.warnings.append(warning)
        return not self._waits


class _Wait:
    """A restore's wait for the saves and snapshots of one other launch."""

    def __init__(self, saves: Saves, step: int | None, is_read_only: bool, now: float) -> None:
        self.saves, self.step, self.is_read_only = saves, step, is_read_only
        self.hindrance = ""
        self._began = self._news_due_at = now
        self._streak = Streak()
        self._deadlines: dict[LeaderSave, float] | None = None
        """The deadlines of the saves in flight when the wait began.

        They are copied, since an import extends its own.
        """
        self._has_requested = False
        self._given_up: Unsaved | None = None
        saves.summon_hosts(now)

    def goes_on(self, is_heard: bool, now: float) -> bool:
        saves = self.saves
        is_readable = saves.is_readable(self.step)
        self._streak.look(is_heard and is_readable, now)
        saves.pass_time(now, is_awaited=is_heard)
        if self._deadlines is None and not self._awaits_hosts(now):
            wanted = saves.in_flight()
            if now - self._began > _LAST_WORD_SECONDS:  # what the hosts said at first is old by now
                self._began = now
                saves.summon_hosts(now)
            self._deadlines = {each: each.deadline for each in wanted if self.step in (None, each.attempt.step)}
        awaits_snapshot = self._awaits_snapshot(is_heard, now)  # its upload need not wait for hosts that may never call
        if self._deadlines:
            self._deadlines = {each: end for each, end in self._deadlines.items() if self._awaits_save(each, end, now)}
        if awaits_more := awaits_snapshot or self._deadlines is None:
            trouble = saves.trouble or (_FITFUL if self._streak.is_fitful and not saves.is_uploading else "")
            self.hindrance = self._describe(_UNREADABLE if not is_readable else trouble if is_heard else _UNHEARD)
        else:
            self.hindrance = ""
        return awaits_more or bool(self._deadlines)

    def warning(self) -> str:
        saves = self.saves
        lost, record = self._given_up or saves.lost_snapshot() or saves.snapshot_in_doubt(), saves.record
        if lost is None or (lost.step is not None and self.step not in (None, lost.step)):
            return ""
        what = "any snapshot" if lost.step is None else f"the snapshot of step {lost.step}"
        return f"A restore did not wait for {what} that launch {record.token!r} has left. {lost.reason}"

    def _describe(self, why: str) -> str:
        steps = [each.attempt.step for each in self._wanted()]
        what = f"the commit of the snapshot of step {steps[-1]}" if steps else "word from the hosts"
        return why and f"The restore waits for {what} of launch {self.saves.record.token!r}. {why}"

    def _wanted(self) -> list[LeaderSave]:
        return [each for each in self.saves.uncommitted_snapshots() if self.step in (None, each.attempt.step)]

    def _awaits_hosts(self, now: float) -> bool:
        """Whether to wait on for hosts that have yet to tell this leader what they hold."""
        saves = self.saves
        if not (saves.may_hide_work(now) or saves.may_hide_a_save(self._began)):
            return False
        if self._streak.is_long(now) and saves.hasten_giving_back(is_restart=not self.is_read_only):
            return True
        if self._streak.is_long(now) and not self.is_read_only:
            saves.give_up_hidden_work()
        if self._streak.is_long(now) and saves.are_holders_unheard and not saves.uncommitted_snapshots():
            self._given_up = saves.give_up_hosts("Its hosts do not answer.", for_good=not self.is_read_only)
        return not self._streak.is_long(now)

    def _awaits_save(self, save: LeaderSave, deadline: float, now: float) -> bool:
        saves = self.saves
        # That a later snapshot would replace a kept step says nothing against this one.
        is_given_up = save.is_snapshot and self._given_up and saves.barred_sequence() <= save.sequence
        if save not in saves.in_flight() or is_given_up:
            return False
        # A read-only launch is usually an evaluator beside a live job, so it waits only for one that fails or hangs.
        if self.is_read_only and len(saves.membership.heard_ranks(self._began)) == saves.record.world_size:
            return False
        if saves.is_stuck:
            if not save.is_snapshot:
                log.warning("A restore did not wait for step %d: the store cannot commit it.", save.attempt.step)
            return False
        if save.state in (StateOnLeader.COMMITTING, StateOnLeader.RECORDING) or now - self._began < _LAST_WORD_SECONDS:
            return True
        if now > deadline:
            return False
        if not save.is_whole:
            # An agent that was paused may call before it has read what its workers sent, so it too gets a last word.
            if saves.membership.may_have_untold_news(save.barrier.unstaged_ranks, self._began):
                self._news_due_at = now
            return now - self._news_due_at < _LAST_WORD_SECONDS and not self._streak.is_long(now)
        if silent := self._streak.is_long(now) and save.lost_ranks(now):
            step, ranks = save.attempt.step, name_ranks(silent)
            log.warning("A restore did not wait for step %d: the host of %s is silent.", step, ranks)
            # A job that has lost no rank may only be paused, and a reader must not cost it a save.
            save.is_given_up |= bool(saves.membership.departed) and not save.is_snapshot
            saves.wake()  # Abort it now. By the next tick its host may be back, and commit behind the restart.
        return not silent

    def _awaits_snapshot(self, is_heard: bool, now: float) -> bool:
        """Whether to wait on for a snapshot.

        A live job commits on its own schedule, so stop once all its workers are heard.
        """
        saves, membership, world_size = self.saves, self.saves.membership, self.saves.record.world_size
        wanted = self._wanted()
        if self._given_up or not wanted or len(membership.heard_ranks(self._began)) == world_size:
            return False
        newest = wanted[-1]
        if not self._has_requested:
            if not membership.are_workers_failing(world_size, now):
                return True
            self._has_requested = True
            saves.schedule.request(newest.sequence, True, now)
            saves.pass_time(now)
        needs_no_host = saves.is_stuck and saves.opened() in wanted
        if is_gone := self._streak.is_long(now) and not needs_no_host and all(is_lost(each, now) for each in wanted):
            why = _SILENT
        elif not is_heard or not (why := saves.why_hopeless("reader" if self.is_read_only else "writer")):
            return True
        self._given_up = Unsaved(newest.attempt.step, newest.sequence, why)
        if is_gone and not self.is_read_only:  # the restart needs that memory
            saves.give_up(wanted, why)
        return False


class Readers:
    """The waits of readers that must know a checkpoint's names before they join a launch, as `dcp.load` must.

    A wait can outlast one request, so the leader keeps it for as long as somebody asks.
    """

    def __init__(self) -> None:
        self._rescues: dict[tuple[str, int | None], tuple[Rescue, float]] = {}

    async def await_rescue(self, run: str, step: int | None, launches: Launches) -> Flushed:
        now, key = clock.now(), (run, step)
        self._rescues = {each: kept for each, kept in self._rescues.items() if now < kept[1] + CONTROL_SECONDS}
        rescue = self._rescues[key][0] if key in self._rescues else Rescue(launches, "", step, True, now)
        self._rescues[key] = rescue, (until := now + _HOLD_SECONDS)
        while not (is_over := rescue.is_over(True, clock.now())) and clock.now() < until:
            await asyncio.sleep(RETRY_SECONDS)
        if is_over and key in self._rescues and self._rescues[key][0] is rescue:
            del self._rescues[key]
        return Flushed(is_over, reason=rescue.hindrance)


def flush(request: Flush, run: Run, launches: Mapping[str, Saves], hears_a_host: bool, now: float) -> Flushed:
    """Have the newest snapshot or save that all ranks have staged committed, and say how far that has come.

    `launches` are by their tokens. A leader that hears no host at all, of any run, is taken to be cut off itself.
    """
    if not run.launches:
        raise NotFoundError(f"There is no run {run.name!r}. `shardline ls` lists those that have checkpoints.")
    waits = {token: saves.flushing(request, now) for token, saves in launches.items()}
    for token, saves in launches.items():
        waits[token].look(saves.is_readable() and hears_a_host, now)
        saves.pass_time(now, is_awaited=hears_a_host)
    for token, saves in launches.items() if request.target is None else ():
        if why := _why_too_early(run, saves, waits[token], now):
            return Flushed(False, reason=why)
    target = request.target or _choose_target(launches, now)
    for lost in filter(None, (each.lost_snapshot() for each in launches.values())) if target is None else ():
        raise _not_saved(run, lost.reason)
    record = rules.find_launch(run, target[0]) if target else None
    if target is None or (record and record.committed_sequence >= target[1]):
        return Flushed(True, target, run.checkpoints[-1].step if run.checkpoints else None)
    if (owner := launches.get(target[0])) is None:
        raise _not_saved(run, rules.why_fenced(run, record))
    # A later save will do too, and it may have taken the snapshot's arena. It has no sequence until it is staged.
    later = [each for each in owner.live.values() if not each.is_snapshot]
    candidates = [*owner.uncommitted_snapshots(), *later]
    wanted = [each for each in candidates if each.sequence >= target[1] or each.state is StateOnLeader.COLLECTING]
    # If a host has only just lost its part, that save may still be copying, and so be unknown to us.
    may_be_copying = now - owner.part_lost_at < LOST_HOST_SECONDS
    is_out_of_reach = all(is_lost(each, now) for each in wanted)
    may_return = (wanted or owner.may_hide_work(now)) and not waits[target[0]].is_long(now)
    if is_out_of_reach and not (may_be_copying or may_return):
        cause = f"{_SILENT} {_IF_GONE}" if wanted else owner.why_last_failed()
        raise _not_saved(run, rules.why_fenced(run, record) or cause)
    if not later and (why := owner.why_hopeless("flush")):
        raise _not_saved(run, why)
    if not later and not owner.schedule.is_requested:  # the leader has changed, or the save has failed
        owner.schedule.request(target[1], False, now)
    hindrance = f"{_SILENT} {_IF_GONE}" if is_out_of_reach else "" if later or owner.is_uploading else owner.trouble
    if not hindrance and (opened := owner.opened()) and opened.stands_still(now):
        hindrance = "Its upload stands still."
    return Flushed(False, target, reason=hindrance if owner.is_readable() else _UNREADABLE)


def _why_too_early(run: Run, saves: Saves, wait: Flushing, now: float) -> str:
    """Say why a flush cannot tell yet what this launch has staged, if so."""
    has_waited, token = wait.is_long(now), saves.record.token
    if saves.may_hide_work(now):
        if not has_waited or saves.hasten_giving_back(is_restart=False):
            return f"The hosts of launch {token!r} have not told this leader what they hold. {_IF_GONE}"
        if saves.are_holders_unheard or saves.snapshot_in_doubt():
            raise _not_saved(run, f"The hosts of launch {token!r} may have one, and do not answer. {_IF_GONE}")
    partial = (each.barrier for each in saves.in_flight() if not each.is_whole)
    is_untold = any(saves.membership.may_have_untold_news(each.unstaged_ranks, wait.began) for each in partial)
    if is_untold or saves.may_hide_a_save(wait.began):
        if not has_waited:
            return f"Some hosts of launch {token!r} have not told the leader what they have staged. {_IF_GONE}"
        if not (saves.uncommitted_snapshots() or any(each.is_whole for each in saves.in_flight())):
            raise _not_saved(run, f"The hosts of launch {token!r} may have one, and do not answer. {_IF_GONE}")
    # A host that was lost will never send its layout, and would keep a flush waiting until the deadline.
    unplanned = (each for each in saves.live.values() if each.state is StateOnLeader.COLLECTING and each.is_whole)
    if not saves.uncommitted_snapshots() and any(not (has_waited and is_lost(each, now)) for each in unplanned):
        return f"All ranks of launch {token!r} have staged a step, which waits for the catalog or for a host's layout."
    return ""


def _choose_target(launches: Mapping[str, Saves], now: float) -> tuple[str, int] | None:
    target = None
    for token, saves in sorted(launches.items(), key=lambda each: each[1].record.epoch):
        if snapshots := saves.uncommitted_snapshots():
            saves.schedule.request(snapshots[-1].sequence, False, now)
        staged = (each for each in saves.live.values() if not each.is_snapshot and each.is_whole)
        if sequences := [each.sequence or each.barrier.sequences.get(0, 0) for each in (*snapshots, *staged)]:
            target = token, max(sequences)
    return target


def _not_saved(run: Run, cause: str) -> NotSavedError:
    cause = cause or "The job has rolled it back, or its hosts do not answer."
    return NotSavedError(f"The newest snapshot or save of run {run.name!r} cannot be committed. {cause}")
