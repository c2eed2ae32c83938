"""A launch's workers on this host: tells the coordinator about them, and acts on what it decides."""

import asyncio
import logging
from collections.abc import Callable
from dataclasses import dataclass, field

from shardline.agent.context import AgentContext
from shardline.agent.reach import NodeReach
from shardline.agent.save import memory
from shardline.agent.save.saves import HostSaves
from shardline.agent.save.state import Staging
from shardline.agent.worker_channel import WorkerChannel
from shardline.errors import AuthenticationError, CatalogLostError, InternalError, ShardlineError, VersionError
from shardline.format.records import Attempt, SaveId
from shardline.format.timeline import NAME_LENGTH_MAX
from shardline.limits import MIB, RETRY_SECONDS, SILENT_WORKER_SECONDS, SNAPSHOT_KEPT_SECONDS
from shardline.protocol.agent_api import Contents, Decided, Fenced, LaunchNews, Resolve, RollCall
from shardline.protocol.coordinator_api import (
    CommitFailure,
    HostStatus,
    HostStatusReply,
    LaunchId,
    LaunchMember,
    LaunchView,
    NodeSet,
    Watch,
    Watched,
)
from shardline.protocol.messages import Failure, as_shardline_error
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier, TaskScope, wait_for_event

log = logging.getLogger(__name__)

_LINGER_SECONDS = 0.25
"""How long the agent delays one worker's news, so that the others' can go in the same `HostStatus`."""
_HOLD_SECONDS = 1.5
_ROLL_CALL_SECONDS = 0.05
"""How long the next `Watch` waits for the workers' answers. One that is late is heard of in the `Watch` after it."""
_REFUSALS_KEPT = 4096
_ABANDON_SECONDS = 30.0
_CALL_AGAIN_SECONDS = 2.0
_PARKING_SHARE = 0.5
"""After this share of the time for which it must keep a stranded snapshot, a host asks to upload its parts."""
_PARKING_HELD_SHARE = 0.02
"""The same for a held one. Any other is stranded by each loss of a host, so its upload would mostly be in vain."""
_PARKING_SECONDS = 2.0
"""How long a host that lacks memory waits for the leader to begin the upload of a stranded snapshot."""
_VIEWS_MISSED_MAX = 8
"""A view lists only recent outcomes. A host that has missed more views than this asks for its own again."""


@dataclass
class Worker:
    member: LaunchMember
    channel: WorkerChannel
    clock_offset: float = 0
    refusal: Failure | None = None
    fenced: str = ""
    news: LaunchNews = field(default_factory=LaunchNews)
    """`fenced` and `news` are what the agent last sent to the worker."""
    restore: Resolve | None = None
    """The restore that it waits to have resolved."""
    last_resolved: int = -1
    last_read: int = -1
    may_have_lost_leave: bool = False
    """It left while it asked to return, so the leader may have voided a leave that our view still shows."""
    calls: TaskScope = field(default_factory=TaskScope)
    """The tasks that owe it an answer."""

    def is_about_to_read(self, number: int) -> bool:
        return self.last_read < number == self.last_resolved == self.member.restores_done


class HostLaunch:
    def __init__(self, launch: LaunchId, context: AgentContext) -> None:
        self.id = launch
        self.workers: dict[int, Worker] = {}
        """By nonce, since two may claim one rank."""
        self.view: LaunchView | None = None
        self.trouble: ShardlineError | None = None
        """Why the coordinator did not answer last time."""
        self.absent = ""
        self.run_has_checkpoints = False
        self.changed = Notifier()
        self.contents: dict[int, Contents] = {}
        """What the checkpoint that was last listed holds, under its serial. `listing` is held while that is fetched."""
        self.listing = asyncio.Lock()
        self._context = context
        self._agent_id = clock.new_id()
        self.saves = HostSaves(launch, context, self._admitted, self.report_status)
        self._background = TaskScope()
        self._reach = NodeReach(context.client)
        self._partner = ""
        self._last_commit_at = clock.now()
        self._refusals_told = self._statuses_sent = self._statuses_told = self._statuses_in_view = 0
        self._forgotten_until = -1, 0
        self._must_repeat_refusals = False
        self._told = HostStatusReply(session=0, epoch=0)
        self._asks_who_is_absent = False
        self._has_news, self._has_urgent_news = asyncio.Event(), asyncio.Event()
        self._is_reporting = False
        self._untold_since: float | None = None
        self._last_worker_left = clock.now()
        self._seconds_counted = 0.0
        """How much time has counted against the launch's snapshots since its last worker left this host."""
        self._seconds_stranded = 0.0
        """For how long the store has served this host, but not others that a snapshot needs."""
        self._memory_needed_at: float | None = None
        self._failure_before_parking: CommitFailure | None = None

    def present(self) -> list[Worker]:
        return [worker for worker in self.workers.values() if not worker.member.left]

    def is_at_rest(self) -> bool:
        """Whether another agent could take the workers over without anything being lost or done twice."""
        is_departure_untold = len(self.present()) < len(self.workers) and (
            self._has_news.is_set() or self._is_reporting
        )
        is_busy = any(
            not each.member.epoch or not each.calls.is_idle or each.channel.is_backed_up for each in self.present()
        )
        return not (self.saves.parts() or is_busy or is_departure_untold)

    async def run(self) -> None:
        """Return once the workers have gone, their saves and snapshots are over, and the coordinator knows."""
        self._background.keep_running(self._report_status_forever)
        self._background.keep_running(self._keep_watching)
        self._background.keep_running(lambda: self._reach.run(self._nodes_in_doubt))
        self._background.keep_running(lambda: self._context.leader.send_heartbeats(self._hold_seconds))
        while not await self.changed.until(self._is_finished, _LINGER_SECONDS):
            self._fail_stranded_saves()
            self._ask_to_park()
            if self._may_give_way() and not self._is_parking() and memory.is_short(self._bytes_to_leave_free()):
                self.give_way()

    def give_way(self) -> None:
        """The host lacks memory. Free a dead job's snapshots now, if they are only kept for hosts that may be lost."""
        if self._may_give_way():
            log.warning("This host lacks memory, and frees a snapshot of run %r that lacks other hosts", self.id.run)
            self.saves.free_parts()
            self._context.warm_cache.mark_launch_ended(self.id)
            self._context.warm_cache.forget_ended_launches()
            self.changed.fire()

    def _ask_to_park(self) -> None:
        """Have the nodes take this host's parts of a stranded snapshot, well before it may have to free them.

        It asks before the memory is needed, since a job would not wait for the upload, and the next leader could not
        plan it. If that fails, it stops asking until the memory is needed, so that the leader then allows one more try.
        """
        failure = self.view.commit_failure if self.view else None
        is_held = any(part.status and part.status.outcome == "held" for part in self.saves.parts())
        if not (is_due := self._may_give_way(_PARKING_HELD_SHARE if is_held else _PARKING_SHARE)):
            self._failure_before_parking = failure
        if not self._may_give_way(_PARKING_SHARE):
            self._memory_needed_at = None
        elif self._memory_needed_at is None and (
            self._context.another_run_saves(self.id.run) or memory.is_short(self._bytes_to_leave_free())
        ):
            self._memory_needed_at = clock.now()
        asks = is_due and (self._memory_needed_at is not None or failure in (None, self._failure_before_parking))
        if asks != self.saves.asks_to_park:
            self.saves.asks_to_park = asks
            self.report_status(urgently=True)

    def _is_parking(self) -> bool:
        waited = 0 if self._memory_needed_at is None else clock.now() - self._memory_needed_at
        return waited < (_PARKING_SHARE * self._seconds_to_keep() if self.saves.is_uploading else _PARKING_SECONDS)

    async def close(self) -> None:
        await self._background.close()
        await self.saves.close()

    def add(self, member: LaunchMember, channel: WorkerChannel) -> Worker:
        before = self.workers.get(member.nonce)
        self.workers[member.nonce] = worker = Worker(member, channel)
        worker.may_have_lost_leave = before is not None and (before.member.is_returning or before.may_have_lost_leave)
        self.report_status(urgently=len(self.workers) == member.world_size)
        return worker

    def remove(self, worker: Worker) -> None:
        """A job that dies in its rollback loses its snapshot, so a worker that goes without a word may call again."""

        async def remove_unless_back() -> None:
            await asyncio.sleep(_CALL_AGAIN_SECONDS)
            if self.workers.get(member.nonce) is worker:
                self._remove(worker)

        member, worker.restore = worker.member, None
        begun = max(member.restores_begun, member.last_pin.number + 1 if member.last_pin else 0)
        is_unexplained = not (worker.channel.has_failed or member.has_closed)
        if begun > member.restores_done and is_unexplained and self._has_snapshots():
            self._background.spawn(remove_unless_back())
        else:
            self._remove(worker)

    def _remove(self, worker: Worker) -> None:
        worker.member.left = True
        worker.member.has_hung_up = worker.channel.has_failed and not worker.member.has_closed
        self._last_worker_left, self._seconds_counted, self._seconds_stranded = clock.now(), 0.0, 0.0
        self.report_status(urgently=not self.present())

    def stage(self, worker: Worker, staging: Staging, trouble: Exception | None = None) -> None:
        self.saves.stage(worker.member.rank, staging, trouble)
        self.act()

    def has_unaccepted_save(self, worker: Worker, number: int) -> bool:
        """Whether the worker has staged something that this restore undoes, and that the leader has not ended yet."""
        upload = self.view.upload if self.view else None
        accepted = upload.attempt if upload and not upload.attempt.is_snapshot else None
        # Only a rewind ends a whole snapshot at once. Any other restore leaves it until some rank's call has returned.
        pins = [pin for pin in self.view.pins if pin.answers(number)] if self.view else []
        spares_snapshots = any(pin.is_fruitless or not pin.is_rewind for pin in pins)
        undone = (part for part in self.saves.own.values() if not (spares_snapshots and part.status))
        return any(worker.member.rank in part.stagings and part.attempt != accepted for part in undone)

    def set_draining(self, is_draining: bool) -> None:
        if self.saves.is_draining != is_draining:
            self.saves.is_draining = is_draining
            self.report_status(urgently=True)

    def report_status(self, urgently: bool, asking_who_is_absent: bool = False) -> None:
        self._asks_who_is_absent |= asking_who_is_absent
        self._has_news.set()
        if self._untold_since is None:
            self._untold_since = clock.now()
        if urgently:
            self._has_urgent_news.set()

    def report_status_for_a_view(self) -> Callable[[], bool]:
        """Return a test of whether the view was asked for after the leader had this status."""
        sent = self._statuses_sent
        self.report_status(urgently=True)
        return lambda: self._statuses_in_view > sent

    async def _report_status_forever(self) -> None:
        while True:
            await self._has_news.wait()
            await wait_for_event(self._has_urgent_news, self._pause(_LINGER_SECONDS))
            self._has_news.clear()
            self._has_urgent_news.clear()
            self._is_reporting, began = True, clock.now()
            try:
                await self._report_status_once()
                self._untold_since = began if self._has_news.is_set() else None
            except Exception as error:
                self._note_trouble(error)
                self.report_status(urgently=False)
            self._is_reporting = False
            self.changed.fire()

    async def _report_status_once(self) -> None:
        if (excess := len(self.saves.refusals) - _REFUSALS_KEPT) > 0:
            forgotten = (each.attempt for each in self.saves.refusals[: excess + _REFUSALS_KEPT // 2])
            self._forgotten_until = max(self._forgotten_until, *((each.restores, each.step) for each in forgotten))
            del self.saves.refusals[: excess + _REFUSALS_KEPT // 2]
            self._refusals_told = max(0, self._refusals_told - excess - _REFUSALS_KEPT // 2)
        await self.saves.pack(is_leader_silent := self.trouble is not None)
        self.act()
        self._statuses_sent += 1
        host_status, refusals = self._describe(), len(self.saves.refusals)
        self._asks_who_is_absent = False
        before, status_reply = self._told, await self._context.leader.call(host_status, HostStatusReply)
        self._told, self.trouble, self.absent = status_reply, None, status_reply.absent or self.absent
        self.run_has_checkpoints, self._statuses_told = status_reply.run_has_checkpoints, host_status.number
        # A new session has heard none of the earlier refusals.
        self._must_repeat_refusals = (
            status_reply.session != before.session and host_status.old_refusals < self._refusals_told
        )
        self._refusals_told = refusals
        for nonce in status_reply.admitted:
            self.workers[nonce].member.epoch = status_reply.epoch
        for nonce, failure in status_reply.refused.items():
            self.workers[nonce].refusal = failure
        if status_reply.unknown_layouts or self._must_repeat_refusals or is_leader_silent:
            self.report_status(urgently=True)
        elif status_reply.must_repeat:
            self.report_status(urgently=False)

    def _note_trouble(self, error: Exception) -> None:
        """Saves wait out an outage. An internal error would only repeat until their deadline, so it ends them now."""
        self.trouble = trouble = as_shardline_error(error, "agent")
        if isinstance(trouble, InternalError):
            self.saves.give_up_unreported(lambda attempt: f"Step {attempt.step} was given up. {trouble}")

    def _describe(self) -> HostStatus:
        members = [worker.member for worker in self.workers.values() if not worker.refusal]
        known = (part.layout for part in self.saves.parts() if part.layout is not None)
        layouts = {each.digest: each.layout for each in known if each.digest in self._told.unknown_layouts}
        while len(layouts) > 1 and sum(map(len, layouts.values())) > MIB:  # the leader asks for the others again
            layouts.popitem()
        restores = {each.restore.number: each.restore for each in self.workers.values() if each.restore}
        old_refusals = self._refusals_told if self._must_repeat_refusals else 0
        return HostStatus(
            self.id,
            max([self._told.epoch, *(member.epoch for member in members)]),
            members,
            saves=self.saves.describe(),
            refusals=self.saves.refusals[self._refusals_told - old_refusals :],
            old_refusals=old_refusals,
            forgotten_until=self._forgotten_until,
            restores={number: each.step for number, each in restores.items()},
            rewinds={number for number, each in restores.items() if each.rewind},
            layouts=layouts,
            asks_who_is_absent=self._asks_who_is_absent,
            host=self._context.host[:NAME_LENGTH_MAX],
            agent=self._agent_id,
            address=self._context.peer_address,
            seconds_since_commit=clock.now() - self._last_commit_at,
            released=self.saves.released,
            number=self._statuses_sent,
        )

    def _admitted(self) -> list[LaunchMember]:
        return [worker.member for worker in self.workers.values() if worker.member.epoch]

    async def _keep_watching(self) -> None:
        answered_at, received_at = 0.0, clock.now()
        while True:
            old, hold = self.view, self._hold_seconds()
            present = self.present()
            are_alive = any(clock.now() - each.channel.last_heard < SILENT_WORKER_SECONDS for each in present)
            silences = [(each.member, max(received_at - each.channel.last_heard, 0)) for each in present]
            # A worker that is not admitted may be reusing the launch's name, and must not pass for a dead rank.
            silence = {member.rank: seconds for member, seconds in silences if member.epoch}
            session, version = (old.session, old.version) if old else (0, 0)
            watch = Watch(self.id, session, version, hold, are_alive, self._agent_id, silence, answered_at)
            watch.is_cut_off_from_nodes = self._reach.is_cut_off
            watch.untold_seconds = 0 if self._untold_since is None else clock.now() - self._untold_since
            if old and old.upload:
                watch.uploaded = old.upload.serial, self.saves.bytes_uploaded(old.upload)
            asked_at, time_counts, is_stranded = clock.now(), False, False
            try:
                told = self._statuses_told
                watched = await self._context.leader.call(watch, Watched, held_seconds=hold)
                self._statuses_in_view = told
                self.view, self._partner, self.trouble = watched.view or old, watched.partner, None
                answered_at, time_counts = watched.answered_at, watched.time_counts and not self._reach.is_cut_off
                is_stranded, received_at = watched.is_stranded, clock.now()
                if not is_stranded and old and old.snapshots and old.session == (watched.view or old).session:
                    self._seconds_stranded = 0.0  # the other hosts are back, says a leader that knew of the snapshot
                if watched.view:
                    self._take_news(old, watched.view)
                self.act()
                if self._must_report_again(old):
                    self.report_status(urgently=True)
                if old and watched.view and watched.view.summons > old.summons:
                    await self._call_the_roll()
            except Exception as error:
                self._note_trouble(error)
                time_counts = isinstance(error, AuthenticationError | VersionError)  # it serves, but never this agent
                await asyncio.sleep(self._pause(RETRY_SECONDS))
            seconds = min(clock.now() - asked_at, 2 * hold) if time_counts else 0
            self._seconds_counted += 0 if is_stranded else seconds
            self._seconds_stranded += seconds if is_stranded else 0
            self.changed.fire()

    async def _call_the_roll(self) -> None:
        if present := [each for each in self.present() if not each.channel.is_backed_up]:
            for worker in present:
                worker.channel.send(RollCall())
            self.changed.fire()
            await asyncio.sleep(_ROLL_CALL_SECONDS)

    def _nodes_in_doubt(self) -> NodeSet | None:
        if (view := self.view) is None:
            return None
        is_failing = view.commit_failure and any(part.attempt.is_snapshot for part in self.saves.parts())
        return view.nodes if view.awaits_upload or is_failing else None

    def _hold_seconds(self) -> float:
        """Large jobs use longer polls, so that the coordinator's idle load stays the same."""
        return _HOLD_SECONDS * max([1, *(each.member.world_size / 3072 for each in self.workers.values())])

    def _pause(self, seconds: float) -> float:
        """A lost catalog waits for an operator, whose commands must get through among the calls of all hosts."""
        return self._hold_seconds() if isinstance(self.trouble, CatalogLostError) else seconds

    def _must_report_again(self, old: LaunchView | None) -> bool:
        if (view := self.view) is None:
            return False
        is_joining = any(not worker.member.epoch and not worker.refusal for worker in self.present())
        is_new = view.session != self._told.session != 0
        has_missed_views = old is not None and view.version > old.version + _VIEWS_MISSED_MAX
        return is_new or (view.joining_is_over and is_joining) or (has_missed_views and bool(self.saves.parts()))

    def _take_news(self, old: LaunchView | None, view: LaunchView) -> None:
        for outcome in (*view.outcomes, view.snapshot_commit):
            if outcome is None or (old and (outcome in old.outcomes or outcome == old.snapshot_commit)):
                continue
            if outcome.point:
                self._last_commit_at = clock.now()
                self._context.warm_cache.settle(
                    SaveId(self.id.run, outcome.point.serial), outcome, bool(view.successor)
                )
            elif outcome.overdue:  # the ranks that missed this attempt must not use its number
                part = self.saves.own.get(outcome.attempt)
                for worker in self.present():
                    if part is None or worker.member.rank not in part.stagings:
                        worker.channel.send(Decided(outcome))

    def act(self) -> None:
        """Do what the leader's last view asks of this host, as far as that is not done yet."""
        if (view := self.view) is None:
            return
        for worker in self.present():
            if worker.fenced != view.fenced:
                worker.fenced = view.fenced
                worker.channel.send(Fenced(view.fenced))
        self.saves.conclude_saves(view)
        successor = view.successor if self._context.warm_address else None
        news = LaunchNews(view.snapshot_commit, view.commit_failure, successor)
        for worker in self.present():
            if worker.news != news:
                worker.news = news
                worker.channel.send(news)
        self.saves.follow(view, self._partner)

    def _fail_stranded_saves(self) -> None:
        def reason(attempt: Attempt) -> str:
            is_overdue = clock.now() > self.saves.own[attempt].deadline
            return f"Step {attempt.step} passed its deadline. {self.trouble}" if is_overdue else ""

        if self.trouble:
            self.saves.give_up_unreported(reason)

    def _has_snapshots(self) -> bool:
        return any(part.attempt.is_snapshot for part in self.saves.parts())

    def _seconds_to_keep(self) -> float:
        return max([SNAPSHOT_KEPT_SECONDS, *(each.member.save_deadline for each in self.workers.values())])

    def _may_give_way(self, share: float = 1.0) -> bool:
        """An outage of other hosts counts only if the memory is needed. They look the same as hosts that are lost."""
        in_memory = (part.attempt.is_snapshot and not part.is_parked for part in self.saves.parts())
        if not self._seconds_stranded or self.present() or not any(in_memory):
            return False
        return self._seconds_counted + self._seconds_stranded >= share * self._seconds_to_keep()

    def _bytes_to_leave_free(self) -> int:
        """A job that is about to save must find room at once. Any other program needs only time for us to notice."""
        sizes = [sum(arena.capacity for arena in part.arenas.values()) for part in self.saves.parts()]
        return 2 * sum(sizes) if self._context.another_run_saves(self.id.run) else max(sizes)

    def _is_finished(self) -> bool:
        if self.present():
            return False
        parts, left = self.saves.parts(), self._last_worker_left
        # A snapshot's commit begins only when the workers have gone, and an outage does not count.
        if self._has_snapshots() and self._seconds_counted < self._seconds_to_keep():
            return False
        last_hope = max([left, *(part.deadline for part in parts if not part.attempt.is_snapshot)])
        is_settled = not parts and not self._has_news.is_set() and not self._is_reporting
        return is_settled or clock.now() > last_hope + _ABANDON_SECONDS
