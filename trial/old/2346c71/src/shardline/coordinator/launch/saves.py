"""Takes the saves and snapshots of one launch through their states, from the first staged rank to the end."""

import logging
import math
from collections import deque
from collections.abc import Callable, Iterable
from typing import TypeVar

import msgspec
import numpy as np

from shardline.coordinator.context import LeaderContext
from shardline.coordinator.launch import snapshots
from shardline.coordinator.launch.barrier import SaveBarrier
from shardline.coordinator.launch.commit import commit, compare_copies
from shardline.coordinator.launch.membership import Membership
from shardline.coordinator.launch.patience import Flushing, Patience, Streak
from shardline.coordinator.launch.planner import Planner
from shardline.coordinator.launch.save import LeaderSave, StateOnLeader
from shardline.coordinator.launch.tries import RestoredApartError, Tries
from shardline.coordinator.records import quorum, rules
from shardline.coordinator.upkeep.headroom import is_short_of_room
from shardline.errors import InvalidInputError, UnavailableError
from shardline.format.records import Attempt, Checkpoint, Launch, Run, SaveId, SaveOutcome, Unsaved
from shardline.limits import (
    CONTROL_SECONDS,
    LOST_HOST_SECONDS,
    RESCUE_PATIENCE_SECONDS,
    RETRY_SECONDS,
    SNAPSHOT_KEPT_SECONDS,
)
from shardline.plan.ranks import name_ranks
from shardline.protocol.coordinator_api import (
    CommitFailure,
    GetUploadAssignment,
    HostSave,
    HostStatus,
    LaunchId,
    OperationId,
    SnapshotStatus,
    UploadAssignmentReply,
    UploadGrant,
    UploadResult,
    Watch,
)
from shardline.protocol.messages import as_shardline_error
from shardline.protocol.operator_api import Flush
from shardline.runtime import clock

T = TypeVar("T")

log = logging.getLogger(__name__)

_ENDINGS_REMEMBERED = 4096
_NEWS_KEPT = 32
_STALLED_SECONDS = 60.0
_REFUSALS_SECONDS = 1.0
"""A host repeats its old refusals in the status that follows its first."""
_IN_DOUBT = "Its job's own restore raised on some ranks, but may have returned on others."


class Saves:
    def __init__(
        self, launch: LaunchId, membership: Membership, context: LeaderContext, wake: Callable[[], None]
    ) -> None:
        """`wake` has `advance` called soon."""
        self.live: dict[Attempt, LeaderSave] = {}
        self.membership = membership
        self.mirroring = snapshots.Mirroring(membership)
        self.schedule = snapshots.Schedule(membership, clock.now())
        self.commit_failure: CommitFailure | None = None
        self.part_lost_at = -math.inf
        """When a host last said that its copy of a snapshot is overwritten or damaged."""
        self._flushes: dict[int, Flushing] = {}
        self.summons = 0
        self.time_counts = False
        """Whether the hosts should count the time against the snapshots that they keep."""
        self.is_stranded = False
        """Whether a snapshot cannot be tried, since some of its hosts do not reach the store."""
        self._patience, self._hearing = Patience(), Streak()
        self._looked_at = self._awaited_at = -math.inf
        self._was_readable = True
        self._stalled: set[SaveId] = set()
        self._unsaved: Unsaved | None = None
        self._hosts_due: float | None = None
        """None unless the launch began under another leader. With snapshots, it is infinite until a host calls."""
        self._keeps_all_snapshots = self._are_hosts_given_up = False
        self._hastened = 0
        """The count of the launch's restores when somebody last gave up waiting for the end of one."""
        self._launch = launch
        self._context = context
        self._records = context.records
        self._figures = context.figures[launch.run]
        self.wake = wake
        self._planner = Planner()
        self._tries = Tries()
        self._is_accepted = False
        self._forgotten_until, self._refusals_due = (-1, 0), -math.inf
        self._endings: dict[Attempt, SaveOutcome] = {}
        self._news: deque[SaveOutcome] = deque(maxlen=_NEWS_KEPT)

    @property
    def record(self) -> Launch:
        token = self._launch.token
        return rules.find_launch(self._records.run(self._launch.run), token) or Launch(token, 0, 0, False)

    def resume(self) -> None:
        """Take over a launch that began under an earlier leader. Its hosts will report what the catalog lacks."""
        now, run, self._unsaved = clock.now(), self._records.run(self._launch.run), self.record.unsaved
        may_return = self._unsaved and not self._unsaved.reason and rules.has_left_unsaved(run, self.record)
        if may_return or rules.may_have_staged_work(run, self.record):
            self._hosts_due = math.inf if self.record.takes_snapshots else now + LOST_HOST_SECONDS
        if opened := self.record.open:
            save = self._save(opened.attempt, now, opened.deadline_seconds)
            save.sequence, save.upload_deadline = opened.sequence, now + opened.deadline_seconds
            save.move(StateOnLeader.STAGED)
            if opened.is_rescue:
                self.schedule.request(opened.sequence, True, now)

    def note_newly_heard(self, host_status: HostStatus, now: float) -> None:
        """The host's ranks have been at work under another leader or agent, so a save that lacks them proves nothing.

        The host has yet to repeat which saves they have refused, and it has forgotten those that a leader has ended.
        """
        self._refusals_due = now + _REFUSALS_SECONDS
        staged = [(each.attempt.restores, each.attempt.step) for each in host_status.saves]
        self._forgotten_until = max([self._forgotten_until, *staged])

    def hear(self, host_status: HostStatus) -> list[bytes]:
        """Return the digests of the layouts that the host must send."""
        now, decided = clock.now(), {outcome.attempt for outcome in rules.outcomes(self.record)}
        self._planner.layouts.update(host_status.layouts)
        self._forgotten_until = max(self._forgotten_until, host_status.forgotten_until)
        if self.are_holders_unheard and any(member.epoch for member in host_status.members):
            self._hosts_due = now + LOST_HOST_SECONDS - self.membership.stalled_seconds(now)
        if not self._is_accepted:  # a new leader continues the old leader's schedule of commits
            self.schedule.last_commit = min(self.schedule.last_commit, now - host_status.seconds_since_commit)
        for number, refusal in enumerate(map(SaveOutcome.abridged, host_status.refusals)):
            if refusal.attempt in decided or refusal.attempt in self._endings:
                continue
            if refusal.attempt in self.live or (refusal.status == "failed" and number >= host_status.old_refusals):
                self._save(refusal.attempt, now, 0).refusal = refusal
            else:  # the rank that refused will never stage it, so this is final without the catalog
                self._remember(refusal, is_new=number >= host_status.old_refusals)
        unknown = []
        for host_save in host_status.saves:
            if ending := self._endings.get(host_save.attempt):
                self._announce(ending)
            elif host_save.attempt not in decided:
                self._add(host_save, host_status.agent, now)
                if host_save.layout_digest and host_save.layout_digest not in self._planner.layouts:
                    unknown.append(host_save.layout_digest)
        for attempt in host_status.released:
            if attempt in self.live:
                self.live[attempt].barrier.note_release(host_status.agent)
        return unknown

    def awaits_hosts(self, now: float) -> bool:
        """Whether hosts that have yet to find this leader may hold a save or a snapshot of which it knows nothing."""
        is_early = self._hosts_due is not None and now < self._hosts_due + self.membership.stalled_seconds(now)
        # Counting ranks would not do, since a process that reuses the launch's name may stand in for a silent one.
        return is_early and self.membership.digest != self.record.roster

    def may_hide_work(self, now: float) -> bool:
        """Like `awaits_hosts`, but it never gives up hosts that may have the rest of a snapshot, or a later one."""
        is_unheard = self._hosts_due is not None and self.membership.digest != self.record.roster
        is_fenced = rules.why_fenced(self._records.run(self._launch.run), self.record)
        if not is_fenced and self._snapshots_in_doubt():
            return True  # the other ranks have yet to say whether their restores have raised too
        return is_unheard and not is_fenced and (self.awaits_hosts(now) or bool(self.uncommitted_snapshots()))

    def summon_hosts(self, now: float) -> None:
        """Call this as a wait begins. The hosts of a live job then show at once that they hide no save."""
        if self.may_hide_a_save(now) or self.in_flight():
            self.summons += 1
            self.wake()

    def flushing(self, request: Flush, now: float) -> Flushing:
        """Return that flush's wait. It begins anew if the flush has not asked for a while."""
        self._flushes = {each: wait for each, wait in self._flushes.items() if now - wait.asked_at <= CONTROL_SECONDS}
        if request.id not in self._flushes:
            self._flushes[request.id] = Flushing(now)
            if request.target is None:
                self.summon_hosts(now)
        (wait := self._flushes[request.id]).asked_at = now
        return wait

    def may_hide_a_save(self, before: float) -> bool:
        """Whether all ranks may have staged a save by then that no host has reported. Any one host would know of it."""
        if self.is_stuck or not rules.may_have_staged_work(self._records.run(self._launch.run), self.record):
            return False
        return not (self._are_hosts_given_up or self.membership.has_some_host_told(before))

    def may_yet_hear_of_a_save(self, silent_since: float, now: float) -> bool:
        """Whether hosts that are silent may return with a save, of which the launch's record would warn nobody."""
        kept_seconds = min(self.membership.save_deadline or math.inf, SNAPSHOT_KEPT_SECONDS)
        return now - silent_since < kept_seconds and self.may_hide_a_save(now) and not self.unsaved()

    def give_up_hidden_work(self) -> None:
        """A restart goes on without word from the hosts. Others need not wait either, until some host calls."""
        self._are_hosts_given_up = True
        self.give_up(self._snapshots_in_doubt(), _IN_DOUBT)

    def hasten_giving_back(self, is_restart: bool) -> bool:
        """Stop waiting for the ranks that are still in a restore. Return whether some snapshot will be given back.

        Only a restart may do this to a job that has lost no rank.
        """
        if is_due := bool(is_restart or self.membership.departed) and any(map(self._is_due_back, self.snapshots())):
            self._hastened = self.record.restores
        return is_due and not (self.is_stuck or rules.why_fenced(self._records.run(self._launch.run), self.record))

    @property
    def are_holders_unheard(self) -> bool:
        """Whether its hosts may hold a snapshot, and none of them has called this leader."""
        return self._hosts_due == math.inf

    def hear_watch(self, watch: Watch, now: float) -> None:
        self._are_hosts_given_up = False
        self.membership.hear_of_nodes(watch)
        if (save := self.opened()) and save.upload and save.upload.serial == watch.uploaded[0]:
            if watch.uploaded[1] > save.bytes_uploaded.get(watch.agent, 0):
                save.upload_moved_at = now
            save.bytes_uploaded[watch.agent] = watch.uploaded[1]
        self.pass_time(now)

    def pass_time(self, now: float, is_awaited: bool = False) -> None:
        """Time counts only between signs of this launch's hosts, or of somebody who waits for it."""
        if is_awaited:
            self._awaited_at = now
        if now - self._looked_at < RETRY_SECONDS / 2:
            return
        self._looked_at, is_awaited = now, now - self._awaited_at < CONTROL_SECONDS
        is_readable, newest, opened = self.is_readable(), self.uncommitted_snapshots()[-1:], self.opened()
        if is_readable and not self._was_readable and self.schedule.is_requested:
            self.schedule.note_end_of_outage(now)
        self._was_readable = is_readable
        self._hearing.look(self.membership.hears_a_host(now), now)
        # While some of the hosts are cut off and nobody waits, no try can get anywhere, and none has had its chance.
        is_due = self.schedule.is_requested and (is_awaited or any(self._can_be_tried(each, now) for each in newest))
        rescued = newest[0].sequence if newest and self.schedule.is_rescue else 0
        subject = self.record.committed_sequence, self.schedule.is_requested, rescued
        self._patience.look(subject, opened.mark if opened else 0, is_readable and is_due, now)
        self.is_stranded = not all(self._can_be_tried(each, now) for each in self._snapshots_kept())
        is_advancing = opened and self._patience.is_advancing and not (self.is_stranded and opened.parking_agents)
        self.time_counts = is_readable and not is_awaited and not is_advancing

    def is_readable(self, step: int | None = None) -> bool:
        """Whether a restore that gave up waiting would get an answer from the nodes, be it that its step is lost."""
        run, registry = self._records.run(self._launch.run), self._context.registry
        up, nodes = sum(node.up for node in registry.nodes.values()), len(registry.nodes)
        if up < nodes and (checkpoint := rules.find_step(run, step) or rules.find_step(run, None)):
            return self._context.tolerances.is_readable(SaveId(run.name, checkpoint.serial))
        return 2 * up > nodes or quorum.is_enough(self._records.store, registry.up(), registry.nodes.values())

    @property
    def is_stuck(self) -> bool:
        return self._records.stuck.get(self._launch.run) == self._launch.token

    @property
    def is_uploading(self) -> bool:
        return (opened := self.opened()) is not None and opened.mark > 0 and not self.is_stuck

    @property
    def trouble(self) -> str:
        """Why the commit of the newest snapshot gets no further, if that is known."""
        if self.is_stuck:
            return "The run's last commit waits for enough storage nodes to take a copy of its record."
        return self.commit_failure.outcome.reason if self.commit_failure and self._patience.is_failing else ""

    def why_last_failed(self) -> str:
        failures = [each for each in self.outcomes() if each.status == "failed"]
        if lost := self.lost_snapshot():
            return lost.reason
        return failures[-1].reason if failures else ""

    def why_hopeless(self, kind_of_waiter: str) -> str:
        """Say why nobody should wait any longer for the newest snapshot, though its hosts may well answer."""
        if self.commit_failure and self.barred_sequence():
            return self.commit_failure.outcome.reason
        if not (self._patience.has_run_out(kind_of_waiter) and self.is_readable()):
            return ""
        why = f"The store cannot commit it, and has got no further for {RESCUE_PATIENCE_SECONDS:g} s. {self.trouble}"
        return why.strip()

    def give_up(self, doomed: Iterable[LeaderSave], reason: str) -> None:
        for snapshot in doomed:
            snapshot.is_given_up = True
            self._note_loss(snapshot, reason)

    def give_up_hosts(self, reason: str, for_good: bool) -> Unsaved:
        """Return what may be lost with hosts that this leader has never heard. `for_good` spares others the wait."""
        lost = msgspec.structs.replace(self._what_silent_hosts_have(), reason=reason)
        if for_good:
            self._unsaved, self._hosts_due = lost, None
        return lost

    def snapshot_in_doubt(self) -> Unsaved | None:
        newest = self._snapshots_in_doubt()[-1:]
        return Unsaved(newest[0].attempt.step, newest[0].sequence, _IN_DOUBT) if newest else None

    def lost_snapshot(self) -> Unsaved | None:
        """The launch's newest snapshot, if that can never commit, and nothing later has taken its place."""
        lost, record = self._unsaved, self.record
        if lost is None or not lost.reason or rules.why_fenced(self._records.run(self._launch.run), record):
            return None
        later = max([record.committed_sequence, *(each.sequence for each in self.uncommitted_snapshots())])
        return lost if lost.sequence > later else None

    def unsaved(self) -> Unsaved | None:
        """What a restart must still know of this launch once the leader has dropped the rest."""
        if self._snapshots_kept() or self.are_holders_unheard:
            return self._what_silent_hosts_have()
        return self.lost_snapshot()

    def note_warning(self, warning: str) -> None:
        self._figures.given_up = warning

    def has_new_work(self) -> bool:
        sequences = (max([each.sequence, *each.barrier.sequences.values()]) for each in self.live.values())
        return max(sequences, default=0) > self.record.committed_sequence

    def in_flight(self) -> list[LeaderSave]:
        """The saves, and the snapshot that is open in the catalog, if there is one."""
        opened = self.opened()
        return [each for each in self.live.values() if not each.is_snapshot or each is opened]

    def snapshots(self) -> list[LeaderSave]:
        """The snapshots that every rank has staged, oldest first."""
        whole = (each for each in self.live.values() if each.is_snapshot and each.state is not StateOnLeader.COLLECTING)
        return sorted(whole, key=lambda each: each.sequence)

    def uncommitted_snapshots(self) -> list[LeaderSave]:
        record = self.record
        return [each for each in self._snapshots_kept() if not rules.why_undone(record, each.attempt)]

    def _snapshots_kept(self) -> list[LeaderSave]:
        """The uncommitted ones, and those that a restore has barred but may yet give back."""
        committed = self.record.committed_sequence
        return [each for each in self.snapshots() if each.sequence > committed and not each.is_given_up]

    def barred_sequence(self) -> int:
        """The newest snapshot's sequence, if its commit has failed and will fail until an operator acts. Else 0."""
        if not (self.commit_failure and (uncommitted := self.uncommitted_snapshots())):
            return 0
        is_protected = rules.is_protected(self._records.run(self._launch.run), uncommitted[-1].attempt.step)
        return uncommitted[-1].sequence if is_protected and not self.membership.may_overwrite() else 0

    def unawaited_sequence(self, now: float) -> int:
        """The newest snapshot's sequence, if agents that must stop should not wait for it or for older ones. Else 0."""
        uncommitted = self.uncommitted_snapshots()
        are_stranded = all(each.ranks_holding_up_a_stop(self.membership, now) for each in uncommitted)
        if uncommitted and are_stranded and not any(each.needs_stopping_agents for each in uncommitted):
            return uncommitted[-1].sequence
        return self.barred_sequence()

    def opened(self) -> LeaderSave | None:
        """The save or snapshot that is open in the catalog."""
        return self.live.get(opened.attempt) if (opened := self.record.open) else None

    def is_parked(self, save: LeaderSave) -> bool:
        """Whether the nodes should keep the parts that some hosts can upload now, until the other hosts return.

        Those may never return, so it gives way when the disks are needed for other saves. The headroom knows nothing
        of a run that has yet to commit or has grown, so a disk that has refused a fragment counts too.
        """
        if not (save.parking_agents and save.may_be_parked and save.is_sound):
            return False
        registry = self._context.registry
        return not any(
            is_short_of_room(node, registry.headroom) or (node.disk_fault and node.disk_fault.kind == "full")
            for node in registry.staying()
        )

    def statuses(self) -> list[SnapshotStatus]:
        """An outcome waits for the release of the older snapshots, since a rank that hears it needs a free arena."""
        return [
            SnapshotStatus(each.attempt, each.sequence, None if self._keeps_all_snapshots else each.outcome)
            for each in self.snapshots()
        ]

    def outcomes(self) -> list[SaveOutcome]:
        return [*rules.outcomes(self.record), *self._news]

    def upload_assignment(self, request: GetUploadAssignment) -> UploadAssignmentReply:
        plan = save.plan if (save := self.opened()) else None
        if plan is None or plan.digest != request.plan_digest or request.layout_digest not in plan.assignments:
            raise UnavailableError("the plan for this save is not ready")
        assignment = plan.assignments[request.layout_digest]
        return UploadAssignmentReply(
            np.packbits(assignment.uploads).tobytes(),
            np.packbits(assignment.hashes).tobytes(),
            assignment.first_segment,
        )

    async def advance(self, fenced: str) -> None:
        if not fenced and any(map(self._is_due_back, self.snapshots())) and self._is_restore_over():
            token, rolled_back, has_ended = self._launch.token, self.membership.rolled_back, self._has_restore_ended()
            await self._update(lambda run: rules.give_back(run, token, rolled_back, has_ended))
        for save in list(self.live.values()):
            await self._step(save, fenced)
        if not fenced:
            await self._advance_snapshots()
        self._note_stalled()

    def _note_stalled(self) -> None:
        stalled, opened, save = set[SaveId](), self.record.open, self.opened()
        is_waiting = save is not None and save.state in (StateOnLeader.STAGED, StateOnLeader.UPLOADING)
        if opened and save and is_waiting and (save.lost_ranks(clock.now(), _STALLED_SECONDS) or self.is_parked(save)):
            stalled.add(SaveId(self._launch.run, opened.serial))
        self._context.registry.stalled_saves -= self._stalled
        self._context.registry.stalled_saves |= stalled
        self._stalled = stalled

    def _add(self, host_save: HostSave, agent: int, now: float) -> None:
        save = self._save(host_save.attempt, now, host_save.seconds_left)
        save.barrier.add(host_save, agent, now)
        save.has_mirror_failed |= host_save.has_mirror_failed
        if save.is_snapshot and host_save.failure and host_save.failure.serial is None:
            self.part_lost_at = now
        if host_save.is_urgent:
            save.stopping_agents.add(agent)
        if not save.may_be_parked:  # a host that has gone can never take its request back
            save.may_be_parked = all(self.membership.is_lost(each, now) for each in save.parking_agents)
        (save.parking_agents.add if host_save.asks_to_park else save.parking_agents.discard)(agent)
        if host_save.status and save.is_snapshot:  # an earlier leader may have found the snapshot complete
            if save.state is StateOnLeader.COLLECTING:
                save.sequence = host_save.status.sequence
                save.move(StateOnLeader.STAGED)
                self.schedule.note_snapshot(now)
            save.outcome = "held" if host_save.status.outcome == "held" else save.outcome or host_save.status.outcome

    async def _step(self, save: LeaderSave, fenced: str = "", opens: bool = False) -> None:
        """Take one save as far as it can go now. Whatever goes wrong on the way fails that save alone."""
        try:
            outcome = await (self._open(save) if opens else self._advance(save, fenced))
        except Exception as error:
            outcome = _outcome_of(save.attempt, error)
        if outcome and save.attempt in self.live:
            await self._fail(save, outcome.abridged())

    async def _advance(self, save: LeaderSave, fenced: str) -> SaveOutcome | None:
        """Return the outcome if the save, or a snapshot's commit, has failed."""
        if save.committing and save.committing.done():
            failure, save.committing = save.committing.result(), None
            if failure is None:
                self._note_commit(save)
            elif self._is_open(save):
                return failure
        if (save.state is StateOnLeader.RECORDING and save.committing) or save.attempt not in self.live:
            return None
        # If only some ranks have restored, the others' snapshots look rolled back. Let the barrier diagnose that case.
        lacks_ranks = save.is_snapshot and save.state is StateOnLeader.COLLECTING and not save.barrier.is_complete
        undone = "" if lacks_ranks else rules.why_undone(self.record, save.attempt)
        if reason := fenced or ("" if undone and self._may_be_given_back(save) else undone):
            if not (fenced or save.is_snapshot):
                return SaveOutcome(save.attempt, "failed", reason)
            if not fenced and self._is_in_doubt(save):
                self._note_loss(save, _IN_DOUBT)
            # the fence or restore has closed it in the catalog
            self._end(save, SaveOutcome(save.attempt, "failed", reason))
        elif outcome := save.why_not_to_wait(self.membership, clock.now()):
            return outcome
        elif save.state is StateOnLeader.COLLECTING:
            return await self._collect(save)
        elif save.state is not StateOnLeader.COMMITTED and save.upload and not self._is_open(save):
            self._supersede(save)
        elif save.state is StateOnLeader.STAGED and (self._is_open(save) or not save.is_snapshot):
            return self._why_upload_fails(save) or await self._open(save)
        elif save.state is StateOnLeader.UPLOADING:
            return await self._follow_upload(save)
        elif save.state is StateOnLeader.STAGED and save.barrier.is_complete and not save.outcome:
            save.barrier.require_one_try(self._tries)  # once it is held, the hosts drop the one before it
        return None

    async def _collect(self, save: LeaderSave) -> SaveOutcome | None:
        barrier, now = save.barrier, clock.now()
        if outcome := save.refusal or barrier.failure:
            return outcome
        if not (plan := await self._planner.plan(save, self.live.values())):
            others = [each.barrier for each in self.live.values()] if now > self._refusals_due else []
            outcome = barrier.why_never_whole(now, self.record.restores, others, self.outcomes())
            if outcome and (save.attempt.restores, save.attempt.step) <= self._forgotten_until:
                # The ranks that are missing may have skipped it in an outage, which is no fault of the program's.
                return msgspec.structs.replace(outcome, is_invalid=False)
            return outcome
        barrier.require_one_try(self._tries)
        if save.is_snapshot and save.state is StateOnLeader.COLLECTING:  # otherwise an earlier leader has compared them
            if plan.digest != barrier.plan_digest() or barrier.failure:  # a host has spoken during the planning
                return None
            found = [barrier.parts[digest].fingerprints or (b"", {}) for digest in plan.assignments]
            await compare_copies(plan, found, barrier.has_latecomers)
        # This fences older launches, and tells later leaders to wait for the hosts. It is needed only once.
        if save.is_snapshot and not (self._is_accepted and self.record.takes_snapshots):
            token, intent = self._launch.token, self.membership.intent(barrier.resumed)
            if not await self._update(lambda run: rules.accept(run, token, save.attempt, intent)):
                return None
            self._is_accepted = True
        if save.state is StateOnLeader.COLLECTING:  # a host's status may have moved it to STAGED during an await
            if save.is_snapshot:  # or it would take the place of one that can commit
                run, intent = self._records.run(self._launch.run), self.membership.intent(barrier.resumed)
                rules.require_replaceable(run, save.attempt.step, intent)
            save.sequence = barrier.sequences.get(0, 0)
            save.move(StateOnLeader.STAGED)
        self._figures.stall_seconds = barrier.stall_seconds
        if save.is_snapshot:
            self.schedule.note_snapshot(now)
            return None
        return await self._open(save)

    async def _open(self, save: LeaderSave) -> SaveOutcome | None:
        """Open the save in the catalog, which closes any other of this launch, and let the hosts upload."""
        if reason := self._context.registry.why_saves_are_refused():
            return SaveOutcome(save.attempt, "failed", reason)
        if not (plan := await self._planner.plan(save, self.live.values())):
            return None
        is_rescue = save.is_snapshot and self.schedule.is_rescue
        if save.is_snapshot and not self._is_open(save):
            extra = RESCUE_PATIENCE_SECONDS if is_rescue else 0  # no later save can replace a rescue
            save.upload_deadline = clock.now() + self.membership.save_deadline + extra
        token, intent = self._launch.token, self.membership.intent(save.barrier.resumed)
        attempt, seconds = save.attempt, save.deadline - clock.now()
        if serial := await self._update(
            lambda run: rules.open_save(run, token, attempt, seconds, intent, save.sequence, is_rescue)
        ):
            self._is_accepted, save.upload = True, UploadGrant(save.attempt, serial, plan.digest)
            save.upload_began = save.upload_moved_at = clock.now()
            save.move(StateOnLeader.UPLOADING)
            self.wake()
        return None

    async def _follow_upload(self, save: LeaderSave) -> SaveOutcome | None:
        assert save.upload
        if save.upload.plan_digest != save.barrier.plan_digest():  # a new agent has found more of its host's ranks
            save.move(StateOnLeader.STAGED)
            return await self._open(save)
        if not save.refusal and (reports := save.barrier.reports(save.upload)):
            # A host's word of a restore may have been slower than the last rank's save, but not than its report.
            save.barrier.require_one_try(self._tries, save.outcome)
            self._begin_commit(save, reports)
            return None
        return self._why_upload_fails(save)

    def _why_upload_fails(self, save: LeaderSave) -> SaveOutcome | None:
        barrier, now = save.barrier, clock.now()
        if self.is_parked(save):  # an abort would delete parts that no host has any more
            save.upload_deadline = now + self.membership.save_deadline + RESCUE_PATIENCE_SECONDS
            return None
        if outcome := save.refusal or (barrier.why_part_failed(save.upload) if save.is_snapshot else barrier.failure):
            return outcome
        # A save waits for a silent host until its deadline, unless it stands in the way of a restart or a rescue.
        is_in_the_way = self.schedule.is_requested and self._hearing.is_long(now)
        is_impatient = save.is_snapshot or save.is_given_up or is_in_the_way
        if is_impatient and (silent := barrier.silent_ranks(now, LOST_HOST_SECONDS, save.upload)):
            who = "A restore" if save.is_given_up else "The leader"
            reason = f"{who} did not wait for step {save.attempt.step}: the host of {name_ranks(silent)} is silent."
            return SaveOutcome(save.attempt, "failed", reason)
        return barrier.why_overdue(now, save.deadline, save.upload)

    def _begin_commit(self, save: LeaderSave, reports: list[UploadResult]) -> None:
        token, intent = self._launch.token, self.membership.intent(save.barrier.resumed)
        is_rescue = save.is_snapshot and self.schedule.is_rescue

        def rule(run: Run, checkpoint: Checkpoint, warnings: tuple[str, ...]) -> None:
            rules.commit_save(run, token, msgspec.structs.replace(checkpoint, is_rescue=is_rescue), warnings, intent)

        async def run() -> SaveOutcome | None:
            try:
                await commit(self._context, self._launch.run, self.record, save, reports, rule)
            except Exception as error:
                return _outcome_of(save.attempt, error)
            return None

        save.move(StateOnLeader.COMMITTING)
        self._note_stalled()  # from now on, no drain may take a node that the commit counts on
        save.committing = self._context.background.spawn(run())
        save.committing.add_done_callback(lambda _: self.wake())

    def _note_commit(self, save: LeaderSave) -> None:
        self.schedule.note_commit(save.sequence, save.upload_began)
        self._figures.saves["committed"] += 1
        self._figures.commit_seconds = clock.now() - (save.upload_began if save.is_snapshot else save.barrier.began)
        log.info("Run %r committed step %d", self._launch.run, save.attempt.step)
        if not save.is_snapshot:  # its hosts read the outcome in the run's record
            save.move(StateOnLeader.ENDED)
            del self.live[save.attempt]

    def _supersede(self, save: LeaderSave) -> None:
        """Another save was opened in its place. Unless this is a snapshot, the catalog already lists it as failed."""
        save.move(StateOnLeader.STAGED if save.is_snapshot else StateOnLeader.ENDED)
        if not save.is_snapshot:
            del self.live[save.attempt]

    async def _advance_snapshots(self) -> None:
        now, whole, opened = clock.now(), self.snapshots(), self.opened()
        for snapshot in self.mirroring.advance(whole, now):
            self._figures.snapshots[str(snapshot.outcome) if self.membership.wants_mirror else "unmirrored"] += 1
        if self.mirroring.attempt and not self.mirroring.partners:
            self.wake()
        # A host that has yet to find this leader may have the only sound copy of a part, or have given a newer one up.
        self._keeps_all_snapshots = self.awaits_hosts(now)
        committed = self.record.committed_sequence
        for snapshot in [] if self._keeps_all_snapshots else snapshots.needless(whole, committed, now):
            if snapshot is not opened and not snapshot.committing:
                self._end(snapshot, SaveOutcome(snapshot.attempt, "staged"))
        is_saving = any(
            not each.is_snapshot and each.state is not StateOnLeader.COLLECTING for each in self.live.values()
        )
        chosen = self.schedule.choose(self.uncommitted_snapshots(), None if is_saving else opened, now)
        if not (chosen or opened) and self.is_stranded:
            chosen = self.schedule.choose_to_park(list(filter(self.is_parked, self.uncommitted_snapshots())), now)
        # A snapshot whose commit was superseded in this round cannot be opened again before the next one.
        if chosen and chosen.state is StateOnLeader.STAGED and not is_saving:
            await self._step(chosen, opens=True)

    async def _fail(self, save: LeaderSave, outcome: SaveOutcome) -> None:
        """A failure that the leader decides is final only once the catalog has it, since we may have been deposed.

        Two failures need no write unless the save is open. One is a save that a host has aborted for good. The other is
        a snapshot that was never complete: its hosts hold the only copies of their parts, and drop them when it fails.
        """
        if save.state is StateOnLeader.COMMITTING:  # cancel the commit, or it could succeed while we record the abort
            save.move(StateOnLeader.STAGED)
        if self._is_open(save) or not (save.is_snapshot or save.refusal):
            # If the commit's write may have succeeded, we no longer lead and this raises. So no host hears "failed".
            await self._update(lambda run: rules.abort_save(run, self._launch.token, outcome))
        if not save.is_snapshot or save.state is StateOnLeader.COLLECTING:
            self._end(save, outcome)
            return
        if save.state is not StateOnLeader.STAGED:
            save.move(StateOnLeader.STAGED)
        self._note_failure(save, outcome)
        self._figures.saves["failed"] += 1
        save.may_be_parked &= not save.parking_agents
        self.schedule.note_failure(clock.now())
        self.commit_failure, self._patience.is_failing = CommitFailure(clock.new_id(), outcome), True
        if self.barred_sequence():
            self.commit_failure = msgspec.structs.replace(self.commit_failure, needs_operator=True)
        if outcome.is_invalid:  # the same bytes would fail in the same way
            self.give_up([save], outcome.reason)

    def _end(self, save: LeaderSave, outcome: SaveOutcome) -> None:
        """A snapshot that every rank has staged ends as "held" or "staged", whatever the reason for ending it."""
        if save.is_snapshot and save.state is not StateOnLeader.COLLECTING:
            if damage := save.refusal or save.barrier.why_part_failed(None):
                self._note_loss(save, damage.reason)
            outcome = SaveOutcome(save.attempt, save.outcome or "staged")
        elif outcome.status == "failed":
            self._note_failure(save, outcome)
        save.move(StateOnLeader.ENDED)
        del self.live[save.attempt]
        self._remember(outcome, is_new=outcome.status in ("failed", "skipped"))
        self._announce(outcome)

    def _can_be_tried(self, snapshot: LeaderSave, now: float) -> bool:
        return snapshots.is_at_hand(snapshot, now) and not self.membership.is_cut_off_from_nodes(now)

    def _note_loss(self, save: LeaderSave, reason: str) -> None:
        is_newest = not (self._unsaved and self._unsaved.reason) or save.sequence >= self._unsaved.sequence
        if save.is_snapshot and save.state is not StateOnLeader.COLLECTING and is_newest:
            self._unsaved = Unsaved(save.attempt.step, save.sequence, reason or "A part of it has been lost.")

    def _what_silent_hosts_have(self) -> Unsaved:
        if kept := self._snapshots_kept():
            return Unsaved(kept[-1].attempt.step, kept[-1].sequence)
        return self._unsaved or Unsaved(None, self.record.committed_sequence + 1)

    def _note_failure(self, save: LeaderSave, outcome: SaveOutcome) -> None:
        attempt = save.attempt
        log.warning("Run %r aborted step %d: %s", self._launch.run, attempt.step, outcome.reason)
        save.barrier.trace_builder.fail(outcome.reason, self.membership.hosts, clock.now())
        operation = OperationId(self._launch, "failed save", attempt.step, attempt.number, attempt.restores)
        self._context.recent_traces.keep(operation, save.barrier.trace_builder)

    def _may_be_given_back(self, save: LeaderSave) -> bool:
        """The hosts keep a snapshot that a restore has discarded until that restore returns, since it may raise."""
        if save.state is StateOnLeader.COLLECTING or save.is_given_up:
            return False
        record, attempt = self.record, save.attempt
        if not rules.may_be_given_back(record, attempt, self.membership.rolled_back):
            return False
        if self._is_due_back(save):
            return True
        if not any(pin.number >= attempt.restores and not pin.is_fruitless for pin in record.pins):
            return not self._is_restore_over()  # the pin may have expired
        if self._is_in_doubt(save) and not save.has_held_up_a_stop(clock.now()):
            return True  # only somebody who waits may give a silent host up
        return not self._has_lost_a_host()

    def _is_due_back(self, save: LeaderSave) -> bool:
        """Whether the restore that bars this snapshot has raised on some rank, and cannot have returned on any."""
        if save.is_given_up or not self._is_in_doubt(save):
            return False
        record = self.record
        is_known = record.returning <= save.attempt.restores or self._has_restore_ended()
        return self.membership.restores_done >= record.restores and is_known

    def _has_restore_ended(self) -> bool:
        return self._have_ranks_finished() and not self.membership.has_hung_up_in_a_restore()

    def _have_ranks_finished(self) -> bool:
        return self.membership.have_finished_restore(self.record.restores - 1, self.record)

    def _is_restore_over(self) -> bool:
        """Whether to wait no longer for any rank to say how the launch's last restore has ended."""
        return self._have_ranks_finished() or self._hastened == self.record.restores or self._has_lost_a_host()

    def _has_lost_a_host(self) -> bool:
        """A new leader knows nothing of the ranks whose host was lost before it came."""
        membership, now = self.membership, clock.now()
        lacks_a_host = bool(membership.departed) and membership.digest is None and not self.awaits_hosts(now)
        return lacks_a_host or membership.has_lost_a_host(now)

    def _is_in_doubt(self, save: LeaderSave) -> bool:
        """Whether a restore has discarded this snapshot, and has raised on every rank that has said how it ended."""
        membership, attempt, record = self.membership, save.attempt, self.record
        has_raised = membership.restores_done > attempt.restores >= max(membership.rolled_back, record.rewound)
        return has_raised and attempt.is_snapshot and bool(rules.why_undone(record, attempt))

    def _snapshots_in_doubt(self) -> list[LeaderSave]:
        return [each for each in self.snapshots() if self._is_in_doubt(each) and not each.is_given_up]

    def _is_open(self, save: LeaderSave) -> bool:
        return self.opened() is save

    def _save(self, attempt: Attempt, now: float, seconds_left: float) -> LeaderSave:
        if attempt not in self.live:
            barrier = SaveBarrier(attempt, self.record.world_size, self.membership, now, seconds_left)
            self.live[attempt] = LeaderSave(barrier)
        return self.live[attempt]

    def _remember(self, outcome: SaveOutcome, is_new: bool) -> None:
        (self._figures.snapshots if outcome.attempt.is_snapshot else self._figures.saves)[outcome.status] += is_new
        self._endings[outcome.attempt] = outcome
        if len(self._endings) > _ENDINGS_REMEMBERED:
            del self._endings[next(iter(self._endings))]

    def _announce(self, outcome: SaveOutcome) -> None:
        if outcome not in self._news:
            self._news.append(outcome)

    async def _update(self, rule: Callable[[Run], T]) -> T:
        return await self._records.update(self._launch.run, rule)


def _outcome_of(attempt: Attempt, error: Exception) -> SaveOutcome:
    is_refused = isinstance(error, rules.NotContinuingError)
    is_invalid = isinstance(error, InvalidInputError) and not is_refused
    reason = str(as_shardline_error(error, "coordinator"))
    may_be_sound = isinstance(error, RestoredApartError)
    return SaveOutcome(
        attempt, "failed", reason, is_invalid=is_invalid, is_refused=is_refused, may_be_sound=may_be_sound
    )
