"""One launch, as the leader sees it. A new leader rebuilds all this from the catalog and the agents' status."""

import asyncio
import contextlib
import math
from collections.abc import Mapping
from functools import partial
from typing import NamedTuple

import msgspec

from shardline.coordinator.context import LeaderContext
from shardline.coordinator.launch.membership import Membership
from shardline.coordinator.launch.owners import OwnerAssignment, linger_seconds
from shardline.coordinator.launch.rescue import Launches, Rescue
from shardline.coordinator.launch.saves import Saves
from shardline.coordinator.launch.snapshots import parts_for_partners
from shardline.coordinator.records import rules
from shardline.errors import LaunchError, RefusedError, UnavailableError
from shardline.format.records import Launch, Run
from shardline.limits import LOST_HOST_SECONDS
from shardline.plan.restore.owners import DUE_MAX
from shardline.protocol.coordinator_api import (
    Demand,
    HostStatus,
    HostStatusReply,
    LaunchId,
    LaunchView,
    Owners,
    Progress,
    Successor,
    Watch,
    Watched,
    Watermark,
)
from shardline.protocol.messages import Failure
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier, TaskScope, wait_for_event

_TICK_SECONDS = 0.1
_RANKS_LOOKED_OVER_PER_SECOND = 100_000
"""A large launch pauses between rounds. Otherwise each host's status would make the leader scan all the ranks."""
IDLE_SECONDS = 60.0
"""A launch whose hosts have all been silent for this long has vanished."""
_HOLD_SECONDS_MAX = 30.0
_RANKS_LISTED_PER_SECOND = 10_000
_CLOSING_SECONDS = 1.0
"""Ranks that close within this time of each other cost one write, and none if they are the last."""


class _AskedRestore(NamedTuple):
    step: int | None
    """None asks for the latest."""
    rewinds: bool
    at: float
    """When this leader first heard of it, by `LaunchState._time_awake`."""


class _TooSoonError(Exception):
    """A commit has put a restore in doubt while its pin waited to be written, so its other ranks get more time."""


class LaunchState:
    def __init__(
        self,
        launch: LaunchId,
        launch_states: Mapping[LaunchId, "LaunchState"],
        launches: Launches,
        context: LeaderContext,
        pin_seconds: float,
    ) -> None:
        self._id = launch
        self._launch_states = launch_states
        self._launches = launches
        self._inherited_launches = context.inherited_launches
        self._records = context.records
        self._registry = context.registry
        self._manifest_store = context.manifest_store
        self._confirm_with_nodes = context.confirm_with_nodes
        self._pin_seconds = pin_seconds
        self._has_news = asyncio.Event()
        self._membership = Membership()
        self.saves = Saves(launch, self._membership, context, self._has_news.set)
        self._owner_assignments: dict[int, OwnerAssignment] = {}
        self._background = TaskScope()
        self._asked_restores: dict[int, _AskedRestore] = {}
        """By number, the restores that have no pin yet. The first host to ask for one decides what it means."""
        self._rescue: Rescue | None = None
        self._awaits_rescue = False
        self._closed_count, self._note_closed_at = 0, math.inf
        self._began = self._agents_heard = self._workers_heard = clock.now()
        self._is_known_to_hosts = self._has_had_workers = self._is_watched = False
        self._absent_ranks, self._absent_until = "", 0.0
        self._changed = Notifier()
        self._partners: dict[int, str] = {}
        self.only_listens = self.saves.is_stuck
        """Whether the launch's commit was stuck before we came. We would take its committed save for an open one."""
        if self._launch:
            self.saves.resume()
        self._view = self._look(clock.new_id(), 0)

    @property
    def _launch(self) -> Launch | None:
        return rules.find_launch(self._records.run(self._id.run), self._id.token)

    @property
    def has_vanished(self) -> bool:
        return clock.now() - self._agents_heard > IDLE_SECONDS

    @property
    def is_deserted(self) -> bool:
        """Whether it has vanished, or its job has died and the hosts that answer only keep a stranded snapshot."""
        has_died = bool(self._membership.departed) and clock.now() - self._workers_heard > IDLE_SECONDS
        return self.has_vanished or (has_died and self.saves.is_stranded)

    async def report_status(self, host_status: HostStatus) -> HostStatusReply:
        self._agents_heard = clock.now()
        if not self._launch and not host_status.epoch and host_status.members:
            self._has_had_workers |= not all(member.left for member in host_status.members)
            if not self._has_had_workers:  # An outage leaves many such launches, and each would cost a write.
                return HostStatusReply(self._view.session, 0)
            token, first = self._id.token, host_status.members[0]
            active = {other.token for other in self._launch_states if other.run == self._id.run}
            active.update(self._inherited_launches.get(self._id.run, ()))
            await self._records.update(
                self._id.run,
                lambda run: rules.begin_launch(run, token, first.world_size, first.read_only, active),
            )
        self._is_known_to_hosts = True
        self._has_news.set()
        launch, fenced, now = self._launch, self._why_fenced(), clock.now()
        self._membership.hear_agent(host_status.agent, now, host_status.address)
        status_reply = HostStatusReply(self._view.session, launch.epoch if launch else host_status.epoch)
        status_reply.run_has_checkpoints = bool(self._records.run(self._id.run).checkpoints)
        is_first = self._membership.is_first_status(host_status.agent, host_status.number)
        if not self._membership.note_status(host_status.agent, host_status.number):
            return status_reply
        # Those that were admitted come first. A newcomer must find their ranks taken, or it would be admitted too.
        members = sorted(host_status.members, key=lambda member: not member.epoch)
        mismatches = {
            member.nonce: self._membership.add(member, launch, host_status.host, now) for member in members if launch
        }
        self._membership.place(members, host_status.agent)
        for member in host_status.members:
            if member.epoch or member.left:
                continue
            if reason := mismatches.get(member.nonce) or fenced or (launch and self._membership.why_refused(launch)):
                status_reply.refused[member.nonce] = Failure.of(LaunchError(reason))
            elif launch and self._membership.is_on_roster(member, launch):
                status_reply.admitted.append(member.nonce)
            elif launch and host_status.asks_who_is_absent:
                status_reply.absent = self._absent(launch)
        if launch and self._must_record_closed_ranks(launch):
            closed = {member.rank for member in members if member.has_closed and member.epoch}
            status_reply.must_repeat = bool(closed) and not closed <= rules.closed_ranks(launch)
        if launch and not fenced:
            if is_first and any(member.epoch for member in members):
                self.saves.note_newly_heard(host_status, now)
            status_reply.unknown_layouts = self.saves.hear(host_status)
        if host_status.restores:
            for number, step in host_status.restores.items():
                asked = _AskedRestore(step, number in host_status.rewinds, self._time_awake())
                self._asked_restores.setdefault(number, asked)
            self._workers_heard = clock.now()
        return status_reply

    async def watch(self, watch: Watch) -> Watched:
        self._agents_heard = clock.now()
        if watch.workers_are_alive:
            self._workers_heard = self._agents_heard
        hold = min(watch.hold_seconds, _HOLD_SECONDS_MAX)
        self._membership.hear_agent(watch.agent, self._agents_heard + hold)
        if watch.session == self._view.session:  # otherwise its time is from another leader's clock
            self._membership.hear_workers(watch, hold)
            self._is_watched = True
        self.saves.hear_watch(watch, self._agents_heard)

        def differs() -> bool:
            return (self._view.session, self._view.version) != (watch.session, watch.version)

        has_changed = await self._changed.until(differs, hold)
        self._membership.hear_agent(watch.agent, clock.now())
        partner = self._partners.get(watch.agent, "")
        view = self._view if has_changed else None
        return Watched(view, partner, clock.now(), self.saves.time_counts, self.saves.is_stranded)

    async def demand(self, demand: Demand) -> Owners:
        owner_assignment = self._owner_assignment(demand.restore.number)
        return await owner_assignment.ask(demand) if owner_assignment else Owners(is_ready=True)

    async def progress(self, progress: Progress) -> Watermark:
        owner_assignment = self._owner_assignment(progress.restore.number)
        return await owner_assignment.hear(progress) if owner_assignment else Watermark(DUE_MAX)

    def _owner_assignment(self, number: int) -> OwnerAssignment | None:
        launch = self._launch
        pin = next((pin for pin in launch.pins if pin.number == number), None) if launch else None
        if not (launch and pin and pin.checkpoint):  # the pin has expired, so the other hosts have long finished
            return None
        if number not in self._owner_assignments:
            linger = linger_seconds(launch.world_size, pin.checkpoint.size)
            self._owner_assignments[number] = OwnerAssignment(launch.world_size, linger, self._background)
        return self._owner_assignments[number]

    async def run(self) -> None:
        """Return when nobody needs this launch any more."""
        if self.only_listens:
            await self._registry.changed.until(lambda: not self.saves.is_stuck, None)
            return
        is_end_recorded = False
        while not (self._is_idle() and is_end_recorded):
            await wait_for_event(self._has_news, _TICK_SECONDS)
            self._has_news.clear()
            self._membership.stalled_seconds(clock.now())
            await self._finish_joining()
            await self._settle_pins()
            await self._note_closed_ranks()
            await self._let_restores_return()
            if self._has_workers():
                await self._set_ended(False)
            await self.saves.advance(self._why_fenced())
            view, self._partners = self._look(self._view.session, self._view.version), self.saves.mirroring.partners
            if view != self._view:
                self._view = msgspec.structs.replace(view, version=view.version + 1)
                self._changed.fire()
            if (pause := len(self._membership.members) / _RANKS_LOOKED_OVER_PER_SECOND) > 0.002:
                await asyncio.sleep(pause)
            if is_end_recorded := self._is_idle():
                await self._set_ended(True)

    def count_writers(self) -> int:
        launch = self._launch
        may_save = launch is not None and not (launch.read_only or self._why_fenced() or self.has_vanished)
        return len(self._membership.members) - len(self._membership.departed) if may_save else 0

    def _has_workers(self) -> bool:
        """A status alone does not show that, unless it has new work. It may be older than the launch's end."""
        has_members = len(self._membership.members) > len(self._membership.departed)
        return has_members and (self._is_watched or self.saves.has_new_work())

    async def _set_ended(self, has_ended: bool) -> None:
        """Without this in the catalog, a new leader would make each restart wait for the hosts of a job long gone.

        Hosts that are silent may only be cut off, so the record also says whether they have a snapshot to wait for.
        A reader has ended only once all its workers have left, and the record may then forget it.
        """
        launch, token = self._launch, self._id.token
        unsaved = self.saves.unsaved() if has_ended else None
        is_writer = launch is not None and not launch.read_only and not self._why_fenced()
        is_certain = launch and (not has_ended or self._membership.have_all_left_for_good(launch.world_size))
        if (
            launch
            and (is_writer or (launch.read_only and is_certain))
            and (launch.has_ended, launch.unsaved) != (has_ended, unsaved)
            and launch.roster is not None
        ):
            await self._records.update(self._id.run, lambda run: rules.set_ended(run, token, has_ended, unsaved))

    async def _finish_joining(self) -> None:
        launch, roster = self._launch, self._membership.digest
        if launch is None or launch.roster is not None or roster is None or self._why_fenced():
            return
        token, marks = launch.token, self._membership.marks()

        def complete(run: Run) -> None:
            rules.complete_launch(run, token, roster, marks)
            rules.note_muster(run, token, self._records.term)

        with contextlib.suppress(LaunchError):  # fenced meanwhile, which the view will say
            await self._records.update(self._id.run, complete)

    async def _settle_pins(self) -> None:
        token = self._id.token
        while self._asked_restores:
            number = min(self._asked_restores)
            self._awaits_rescue = False
            if self._awaits_members(number):
                break
            self._awaits_rescue = self._must_wait(number)
            if self._awaits_rescue:
                break
            refusal = ""
            if not await self._is_latest_known() and not (refusal := await self._why_no_rewind(number)):
                break
            is_whole = self._is_whole()
            if given := self._membership.given_pins():
                await self._records.update(self._id.run, partial(rules.put_back_pins, token=token, given=given))
            asked, rescue, self._rescue = self._asked_restores.pop(number), self._rescue, None
            warning, pin = " ".join(rescue.warnings[-2:]) if rescue else "", partial(self._pin, number, asked, is_whole)
            try:
                try:
                    await self._records.update(self._id.run, partial(pin, warning, refusal))
                except RefusedError as error:  # The refusal is the answer for every rank, however late it asks.
                    await self._records.update(self._id.run, partial(pin, "", str(error)))
            except _TooSoonError:
                self._asked_restores[number], self._rescue = asked, rescue
                break
        if launch := self._launch:
            are_gone = clock.now() - self._workers_heard > self._pin_seconds
            numbers = [pin.number for pin in launch.pins]
            self._owner_assignments = {
                number: self._owner_assignments[number] for number in self._owner_assignments.keys() & numbers
            }
            if spent := [each for each in numbers if are_gone or self._membership.have_finished_restore(each, launch)]:
                # A job that was killed in the middle of a rollback has gone back. One whose restore raised has not.
                has_ended = not are_gone and self._membership.restores_done > max(spent)
                is_known = has_ended and not self._membership.has_hung_up_in_a_restore()
                rolled_back = self._membership.rolled_back if is_known else None
                await self._records.update(self._id.run, lambda run: rules.release_pins(run, token, spent, rolled_back))

    async def _note_closed_ranks(self) -> None:
        launch, closed = self._launch, self._membership.closed
        if len(closed) != self._closed_count:
            self._closed_count, self._note_closed_at = len(closed), clock.now() + _CLOSING_SECONDS
        if launch is None or launch.roster is None or clock.now() < self._note_closed_at:
            return
        if self._must_record_closed_ranks(launch):  # otherwise it stays due, since a writer may yet be fenced
            self._note_closed_at = math.inf
            note = partial(
                rules.note_closed, token=launch.token, ranks=set(closed), given=self._membership.given_pins()
            )
            with contextlib.suppress(RefusedError):  # the record is full
                await self._records.update(self._id.run, note)

    def _must_record_closed_ranks(self, launch: Launch) -> bool:
        """Whether other ranks may go on restoring. The writer's own commits put no restore in doubt."""
        is_over = launch.has_ended or len(self._membership.departed) == launch.world_size
        return not is_over and launch.epoch != self._records.run(self._id.run).writer_epoch

    def _is_whole(self) -> bool:
        """Whether this leader has heard every rank that may know of a pin which the record lacks."""
        launch, membership = self._launch, self._membership
        if launch and launch.closed and membership.digest is None:
            return len(membership.members.keys() | rules.closed_ranks(launch)) == launch.world_size
        return membership.digest is not None

    async def _let_restores_return(self) -> None:
        launch, wanted = self._launch, max(self._membership.returning.values(), default=0)
        if any(each.attempt.restores < self._membership.rolled_back for each in self.saves.uncommitted_snapshots()):
            wanted = max(wanted, self._membership.rolled_back)  # it was given back while that rank seemed to be gone
        if launch and wanted > max(launch.returning, launch.overtaken):
            await self._records.update(self._id.run, partial(rules.let_return, token=launch.token, restores=wanted))

    def _pin(self, number: int, asked: _AskedRestore, is_whole: bool, warning: str, refusal: str, run: Run) -> None:
        """`is_whole` says whether the pins that all the ranks remember have been put back."""
        token = self._id.token
        if is_whole:
            rules.note_muster(run, token, self._records.term)
        elif self._is_in_doubt(run, number, asked):
            if self._time_awake() < asked.at + IDLE_SECONDS:
                raise _TooSoonError
            rules.expire_restore(run, token, number)
        rules.pin_restore(run, token, number, asked.step, asked.rewinds, self._membership.may_overwrite(), refusal)
        if warning:
            rules.warn_restore(run, token, number, warning)

    def _is_in_doubt(self, run: Run, number: int, asked: _AskedRestore) -> bool:
        terms = self._records.term, self._records.commit_term(run.name)
        return rules.may_have_had_another_answer(run, self._id.token, number, asked.step, asked.rewinds, *terms)

    def _awaits_members(self, number: int) -> bool:
        """Whether a host that has yet to find this leader may know of a pin that the catalog has lost."""
        asked = self._asked_restores[number]
        is_in_doubt = self._is_in_doubt(self._records.run(self._id.run), number, asked)
        until = asked.at + IDLE_SECONDS if is_in_doubt else self._began + LOST_HOST_SECONDS
        return self._time_awake() < until and not self._is_whole()

    def _time_awake(self) -> float:
        """The clock, less the time for which this leader was stalled since it took the launch up."""
        now = clock.now()
        return now - self._membership.stalled_seconds(now)

    async def _is_latest_known(self) -> bool:
        """A pin's write shows only that nobody else leads on this catalog. Somebody may lead on a copy of it."""
        with contextlib.suppress(UnavailableError):
            await self._confirm_with_nodes()
            return True
        return False

    async def _why_no_rewind(self, number: int) -> str:
        """A refusal for lack of witnesses is true whoever else leads, so it need not wait until we know."""
        if self._asked_restores[number].rewinds and self._registry.up():
            try:
                await self._records.require_witnesses_at_hand()
            except RefusedError as error:
                return str(error)
        return ""

    def _must_wait(self, number: int) -> bool:
        """Whether a restore should first let the saves commit that other launches had in flight when it was asked."""
        launch, asked, now = self._launch, self._asked_restores[number], clock.now()
        if launch is None or number < launch.restores or asked.rewinds:
            return False
        if (first := self._membership.members.get(0)) and not first.awaits_rescue:
            return False
        self._rescue = self._rescue or Rescue(self._launches, self._id.token, asked.step, launch.read_only, now)
        return not self._rescue.is_over(self._membership.reaches_the_store(now), now)

    def _absent(self, launch: Launch) -> str:
        """Cache the answer, since in a large launch it takes longer to work out and more hosts ask for it."""
        if clock.now() >= self._absent_until:
            self._absent_ranks = self._membership.absent(launch)
            self._absent_until = clock.now() + launch.world_size / _RANKS_LISTED_PER_SECOND
        return self._absent_ranks

    def _why_fenced(self) -> str:
        launch = self._launch
        # Before any host has spoken, a launch with no record is a new one.
        return rules.why_fenced(self._records.run(self._id.run), launch) if launch or self._is_known_to_hosts else ""

    def _is_idle(self) -> bool:
        launch = self._launch
        is_saving = any(not each.is_snapshot or each.committing for each in self.saves.live.values())
        if is_saving or (launch and (launch.pins or launch.open)):
            return False
        have_all_left = launch is not None and len(self._membership.departed) == launch.world_size
        is_given_up = self.has_vanished and not self.saves.may_yet_hear_of_a_save(self._agents_heard, clock.now())
        return (have_all_left and not self.saves.live) or is_given_up

    def _successor(self, launch: Launch) -> Successor | None:
        newer = [] if launch.read_only else rules.successors(self._records.run(self._id.run), launch)
        steps = {pin.checkpoint.step for each in newer for pin in each.pins if pin.checkpoint}
        return Successor(tuple(sorted(steps))) if newer else None

    def _look(self, session: int, version: int) -> LaunchView:
        launch, fenced = self._launch or Launch(self._id.token, 0, 0, False), self._why_fenced()
        upload = opened.upload if (opened := self.saves.opened()) else None
        return LaunchView(
            session,
            version,
            joining_is_over=launch.roster is not None or bool(self._membership.broken or fenced),
            fenced=fenced,
            upload=upload,
            nodes=self._manifest_store.nodes(),
            outcomes=self.saves.outcomes(),
            restores=launch.restores,
            unasked=launch.unasked,
            pins=launch.pins,
            awaits_upload=self._awaits_rescue or self.only_listens,
            snapshots=self.saves.statuses(),
            mirroring=self.saves.mirroring.attempt,
            fallbacks=parts_for_partners(opened, self._membership, clock.now())
            if opened and upload and opened.is_snapshot
            else [],
            snapshot_commit=launch.last_snapshot_commit,
            commit_failure=self.saves.commit_failure,
            successor=self._successor(launch),
            is_forgotten=bool(fenced) and self._launch is None,
            barred_sequence=self.saves.unawaited_sequence(clock.now()),
            is_upload_parked=opened is not None and self.saves.is_parked(opened),
            summons=self.saves.summons,
            returning=launch.returning,
            overtaken=launch.overtaken,
            hindrance=self._rescue.hindrance if self._rescue else self.saves.trouble if self.only_listens else "",
        )
