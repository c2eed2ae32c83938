"""A launch's workers on this host: tells the coordinator about them, and acts on what it decides."""

import asyncio
import logging
from dataclasses import dataclass, field

from shardline import runtime
from shardline.agent.link import Link
from shardline.agent.save.host_layout import HostLayout
from shardline.agent.save.upload import HostSaveState, Staging, Uploader
from shardline.agent.services import Services
from shardline.errors import InternalError, ShardlineError
from shardline.format.records import Attempt, SaveId, Verdict
from shardline.format.timeline import NAME_LENGTH_MAX, Account
from shardline.limits import RETRY_SECONDS
from shardline.plan.ranks import name_ranks
from shardline.wire.agent_api import Decided, Fenced, Resolve
from shardline.wire.coordinator_api import (
    LaunchId,
    Member,
    NodeSet,
    Occasion,
    Recount,
    Tell,
    Told,
    Upload,
    View,
    Watch,
    Watched,
)
from shardline.wire.messages import Failure, as_shardline_error
from shardline.wire.tasks import Background, Pulse, cancel_all, wait_for_event

log = logging.getLogger(__name__)

_LINGER_SECONDS = 0.25
"""How long news of some workers waits for the same news of the others, to go in one message."""
_HOLD_SECONDS = 1.5
_ALIVE_SECONDS = 3.0
_REFUSALS_KEPT = 4096
_ABANDON_SECONDS = 30.0


@dataclass
class Worker:
    member: Member
    link: Link
    refusal: Failure | None = None
    fenced: str = ""
    """What it has been told of that."""
    restore: Resolve | None = None
    """The restore that it waits to have resolved."""
    last_resolved: int = -1
    last_read: int = -1
    calls: Background = field(default_factory=Background)
    """The tasks that owe it an answer."""

    def is_about_to_read(self, number: int) -> bool:
        return self.last_read < number == self.last_resolved == self.member.restores_done


class HostLaunch:
    def __init__(self, launch: LaunchId, services: Services) -> None:
        self.id = launch
        self.workers: dict[int, Worker] = {}
        """By nonce, since two may claim one rank."""
        self.view: View | None = None
        self.trouble: ShardlineError | None = None
        """Why the coordinator did not answer last time."""
        self.absent = ""
        self.run_has_checkpoints = False
        self.changed = Pulse()
        self._services = services
        self._uploader = Uploader(services, launch, lambda: self.view.nodes if self.view else NodeSet((), 0))
        self._background, self._concluding = Background(), Background()
        self._saves: dict[Attempt, HostSaveState] = {}
        self._packing: HostLayout | None = None
        self.refusals: list[Verdict] = []
        self._refusals_told = 0
        self._told = Told(session=0, epoch=0)
        self._asks_who_is_absent = False
        self._has_news, self._has_urgent_news = asyncio.Event(), asyncio.Event()
        self._is_telling = False
        self._last_worker_left = runtime.now()

    def present(self) -> list[Worker]:
        return [worker for worker in self.workers.values() if not worker.member.left]

    def is_at_rest(self) -> bool:
        """Whether another agent could take the workers over without anything being lost or done twice."""
        is_departure_untold = len(self.present()) < len(self.workers) and (self._has_news.is_set() or self._is_telling)
        is_busy = any(
            not each.member.epoch or not each.calls.is_idle or each.link.is_backed_up for each in self.present()
        )
        return not (self._saves or is_busy or is_departure_untold) and self._concluding.is_idle

    async def run(self) -> None:
        """Return once the workers have gone, their last save has a verdict, and the coordinator knows."""
        self._background.spawn(self._keep_telling())
        self._background.spawn(self._keep_watching())
        self._background.spawn(self._services.leader.send_heartbeats(self._hold_seconds))
        while not await self.changed.until(self._is_finished, _LINGER_SECONDS):
            self._fail_stranded_saves()

    async def close(self) -> None:
        await self._background.close()
        await self._concluding.close()

    def add(self, member: Member, link: Link) -> Worker:
        self.workers[member.nonce] = worker = Worker(member, link)
        self.tell(urgently=len(self.workers) == member.world_size)
        return worker

    def remove(self, worker: Worker) -> None:
        worker.member.left, worker.restore = True, None
        self._last_worker_left = runtime.now()
        self.tell(urgently=not self.present())

    def stage(self, worker: Worker, staging: Staging) -> None:
        attempt = staging.staged.attempt
        save = self._saves.setdefault(attempt, HostSaveState(attempt))
        save.add(worker.member.rank, staging)
        self.tell(urgently=self._has_everyone(save))
        self._act()

    def has_unaccepted_save(self, worker: Worker) -> bool:
        """Whether the worker has staged a save that the leader has neither accepted nor aborted yet."""
        accepted = self.view.upload.attempt if self.view and self.view.upload else None
        return any(worker.member.rank in save.stagings and attempt != accepted for attempt, save in self._saves.items())

    def refuse(self, verdict: Verdict) -> None:
        self.refusals.append(verdict)
        self.tell(urgently=True)

    def tell(self, urgently: bool, asking_who_is_absent: bool = False) -> None:
        self._asks_who_is_absent |= asking_who_is_absent
        self._has_news.set()
        if urgently:
            self._has_urgent_news.set()

    async def _keep_telling(self) -> None:
        while True:
            await self._has_news.wait()
            await wait_for_event(self._has_urgent_news, _LINGER_SECONDS)
            self._has_news.clear()
            self._has_urgent_news.clear()
            self._is_telling = True
            try:
                await self._tell_once()
            except Exception as error:
                self._note_trouble(error)
                self.tell(urgently=False)
            self._is_telling = False
            self.changed.fire()

    async def _tell_once(self) -> None:
        if len(self.refusals) > _REFUSALS_KEPT:
            self._refusals_told = max(0, self._refusals_told - len(self.refusals) + _REFUSALS_KEPT // 2)
            del self.refusals[: -_REFUSALS_KEPT // 2]
        for save in list(self._saves.values()):
            if save.packing is None and not save.is_refused and self._has_everyone(save):
                self._pack(save)
        self._act()
        tell, refusals = self._describe(), len(self.refusals)
        self._asks_who_is_absent = False
        before, told = self._told, await self._services.leader.call(tell, Told)
        self._told, self.trouble, self.absent = told, None, told.absent or self.absent
        self.run_has_checkpoints = told.run_has_checkpoints
        # A new session has heard none of the earlier refusals.
        self._refusals_told = refusals if told.session == before.session or not self._refusals_told else 0
        for nonce in told.admitted:
            self.workers[nonce].member.epoch = told.epoch
        for nonce, failure in told.refused.items():
            self.workers[nonce].refusal = failure
        if told.unknown_layouts or self._refusals_told < refusals:
            self.tell(urgently=True)

    def _pack(self, save: HostSaveState) -> None:
        try:
            self._packing = save.pack(self._packing)
        except Exception as error:
            self._fail(save, f"The state of {name_ranks(save.stagings)} was not packed. {_explain(error)}")

    def _note_trouble(self, error: Exception) -> None:
        """An outage passes, so saves wait for it. An unexpected exception would only come again until the deadline."""
        self.trouble = trouble = _explain(error)
        if isinstance(trouble, InternalError):
            for save in list(self._saves.values()):
                if not save.may_have_reported:
                    self._fail(save, f"Step {save.attempt.step} was given up. {trouble}")

    def _describe(self) -> Tell:
        members = [worker.member for worker in self.workers.values() if not worker.refusal]
        packings = [save.packing for save in self._saves.values() if save.packing is not None]
        restores = {each.restore.number: each.restore for each in self.workers.values() if each.restore}
        return Tell(
            self.id,
            max([self._told.epoch, *(member.epoch for member in members)]),
            members,
            saves=[save.describe(self._account(save)) for save in self._saves.values()],
            refusals=self.refusals[self._refusals_told :],
            restores={number: each.step for number, each in restores.items()},
            rewinds={number for number, each in restores.items() if each.rewind},
            layouts={each.digest: each.layout for each in packings if each.digest in self._told.unknown_layouts},
            asks_who_is_absent=self._asks_who_is_absent,
            host=self._services.host[:NAME_LENGTH_MAX],
        )

    def _account(self, save: HostSaveState) -> Account | None:
        return save.account(
            self._services.host, {each.member.rank for each in self.workers.values() if each.member.epoch}
        )

    async def _keep_watching(self) -> None:
        while True:
            old = self.view
            live = [
                each.member.rank for each in self.present() if runtime.now() - each.link.last_heard < _ALIVE_SECONDS
            ]
            hold = self._hold_seconds()
            saving = next((save.packing.digest for save in self._saves.values() if save.packing is not None), None)
            watch = Watch(self.id, old.session if old else 0, old.version if old else 0, hold, bool(live), saving, live)
            try:
                view = (await self._services.leader.call(watch, Watched, held_seconds=hold)).view
                self.view, self.trouble = view or old, None
                if view:
                    self._pass_on_missed_attempts(old, view)
                self._act()
                if self._must_tell_again():
                    self.tell(urgently=True)
            except Exception as error:
                self._note_trouble(error)
                await asyncio.sleep(RETRY_SECONDS)
            self.changed.fire()

    def _hold_seconds(self) -> float:
        """Large jobs hold longer, so that the coordinator's idle load stays the same."""
        return _HOLD_SECONDS * max([1, *(each.member.world_size / 3072 for each in self.workers.values())])

    def _must_tell_again(self) -> bool:
        view = self.view
        is_joining = any(not worker.member.epoch and not worker.refusal for worker in self.present())
        is_new = view is not None and view.session != self._told.session
        return (is_new and self._told.session != 0) or (view is not None and view.joining_is_over and is_joining)

    def _pass_on_missed_attempts(self, old: View | None, view: View) -> None:
        for verdict in view.verdicts:
            if verdict.overdue and (old is None or verdict not in old.verdicts):
                save = self._saves.get(verdict.attempt)
                for worker in self.present():
                    if save is None or worker.member.rank not in save.stagings:
                        worker.link.send(Decided(verdict))

    def _act(self) -> None:
        view = self.view
        if view is None:
            return
        for worker in self.present():
            if worker.fenced != view.fenced:
                worker.fenced = view.fenced
                worker.link.send(Fenced(view.fenced))
        verdicts = {verdict.attempt: verdict for verdict in reversed(view.verdicts)}
        for attempt, save in list(self._saves.items()):
            if attempt in verdicts or view.fenced:
                self._conclude(save, verdicts.get(attempt) or Verdict(attempt, "failed", view.fenced))
            elif view.upload and view.upload.attempt == attempt and save.packing is not None:
                self._start_upload(save, view.upload, save.packing)

    def _start_upload(self, save: HostSaveState, upload: Upload, packing: HostLayout) -> None:
        async def run(stagings: list[Staging]) -> None:
            try:
                save.report = await self._uploader.upload(upload, packing, stagings, save.stopwatch)
            except Exception as error:
                self._fail(save, f"The upload of {name_ranks(save.stagings)} failed. {_explain(error)}")
            else:
                save.may_have_reported = True
                self.tell(urgently=True)

        if save.uploading != (upload, packing):
            for earlier in save.tasks:
                earlier.cancel()
            save.uploading, save.report = (upload, packing), None
            save.tasks.append(self._background.spawn(run(list(save.stagings.values()))))

    def _fail_stranded_saves(self) -> None:
        for save in list(self._saves.values()):
            if self.trouble and runtime.now() > save.deadline and not save.may_have_reported:
                self._fail(save, f"Step {save.attempt.step} passed its deadline. {self.trouble}")

    def _fail(self, save: HostSaveState, reason: str) -> None:
        verdict, save.is_refused = Verdict(save.attempt, "failed", reason), True
        self.refuse(verdict)
        if not save.may_have_reported:  # otherwise only the coordinator can know
            self._conclude(save, verdict)

    def _conclude(self, save: HostSaveState, verdict: Verdict) -> None:
        async def hand_arenas_back() -> None:
            await cancel_all(save.tasks)
            if save.report:
                self._services.keeper.settle(SaveId(self.id.run, save.report.upload.serial), verdict)
            for staging in save.stagings.values():
                staging.link.send(Decided(verdict))
            self.changed.fire()  # a job that saves back to back is at rest only now
            if verdict.status == "failed" and (account := self._account(save)):
                occasion = Occasion(
                    self.id, "failed save", save.attempt.step, save.attempt.number, save.attempt.restores
                )
                self._services.recount(Recount(occasion, account))

        if self._saves.get(save.attempt) is save:
            del self._saves[save.attempt]
            log.info("Step %d of %r: %s. %s", save.attempt.step, self.id.run, verdict.status, verdict.reason)
            self._concluding.spawn(hand_arenas_back())

    def _has_everyone(self, save: HostSaveState) -> bool:
        return all(worker.member.rank in save.stagings for worker in self.present() if worker.member.epoch)

    def _is_finished(self) -> bool:
        if self.present():
            return False
        last_hope = max([self._last_worker_left, *(save.deadline for save in self._saves.values())])
        is_settled = not self._saves and not self._has_news.is_set() and not self._is_telling
        return is_settled or runtime.now() > last_hope + _ABANDON_SECONDS


def _explain(error: Exception) -> ShardlineError:
    return as_shardline_error(error, "agent")
