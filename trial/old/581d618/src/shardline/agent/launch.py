"""A launch's workers on this host: tells the coordinator about them, and acts on what it decides."""

import asyncio
import logging
import time
from dataclasses import dataclass

from shardline.agent.link import Link
from shardline.agent.packing import Packing
from shardline.agent.services import Services
from shardline.agent.upload import PendingSave, Staging, Uploader
from shardline.errors import ShardlineError
from shardline.format.records import Attempt, Verdict
from shardline.limits import CONTROL_SECONDS, RETRY_SECONDS
from shardline.plan.ranks import name_ranks
from shardline.wire.agent_api import Decided
from shardline.wire.coordinator_api import LaunchId, Member, NodeSet, Tell, Told, Upload, View, Watch, Watched
from shardline.wire.messages import Failure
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
    restore: tuple[int, int | None] | None = None
    """The number and step of the restore that it waits to have resolved."""


class HostLaunch:
    def __init__(self, launch: LaunchId, services: Services) -> None:
        self.id = launch
        self.workers: dict[int, Worker] = {}
        """By nonce, since two may claim one rank."""
        self.view: View | None = None
        self.trouble: ShardlineError | None = None
        """Why the coordinator did not answer last time."""
        self.absent = ""
        self.changed = Pulse()
        self._services = services
        self._uploader = Uploader(services, launch, lambda: self.view.nodes if self.view else NodeSet((), 0))
        self._background = Background()
        self._saves: dict[Attempt, PendingSave] = {}
        self._packing: Packing | None = None
        self._refusals: list[Verdict] = []
        self._refusals_told = 0
        self._told = Told(session=0, epoch=0)
        self._asks_who_is_absent = False
        self._has_news, self._has_urgent_news = asyncio.Event(), asyncio.Event()
        self._is_telling = False
        self._last_worker_left = time.monotonic()

    def present(self) -> list[Worker]:
        return [worker for worker in self.workers.values() if not worker.member.left]

    async def run(self) -> None:
        """Return once the workers have gone, their last save has a verdict, and the coordinator knows."""
        self._background.spawn(self._keep_telling())
        self._background.spawn(self._keep_watching())
        while not await self.changed.until(self._is_finished, _LINGER_SECONDS):
            self._fail_stranded_saves()

    async def close(self) -> None:
        await self._background.close()

    def add(self, member: Member, link: Link) -> Worker:
        self.workers[member.nonce] = worker = Worker(member, link)
        self.tell(urgently=len(self.workers) == member.world_size)
        return worker

    def remove(self, worker: Worker) -> None:
        worker.member.left, worker.restore = True, None
        self._last_worker_left = time.monotonic()
        self.tell(urgently=not self.present())

    def stage(self, worker: Worker, staging: Staging) -> None:
        attempt = staging.staged.attempt
        save = self._saves.setdefault(attempt, PendingSave(attempt))
        save.add(worker.member.rank, staging)
        self.tell(urgently=self._has_everyone(save))
        self._act()

    def refuse(self, verdict: Verdict) -> None:
        self._refusals.append(verdict)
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
            except ShardlineError as error:
                self.trouble = error
                self.tell(urgently=False)
            self._is_telling = False
            self.changed.fire()

    async def _tell_once(self) -> None:
        if len(self._refusals) > _REFUSALS_KEPT:
            self._refusals_told = max(0, self._refusals_told - len(self._refusals) + _REFUSALS_KEPT // 2)
            del self._refusals[: -_REFUSALS_KEPT // 2]
        for save in self._saves.values():
            if save.packing is None and self._has_everyone(save):
                self._packing = save.pack(self._packing)
        self._act()
        tell, refusals = self._describe(), len(self._refusals)
        self._asks_who_is_absent = False
        before, told = self._told, await self._services.leader.call(tell, Told)
        self._told, self.trouble, self.absent = told, None, told.absent or self.absent
        # A new session has heard none of the earlier refusals.
        self._refusals_told = refusals if told.session == before.session or not self._refusals_told else 0
        for nonce in told.admitted:
            self.workers[nonce].member.epoch = told.epoch
        for nonce, failure in told.refused.items():
            self.workers[nonce].refusal = failure
        if told.unknown_layouts or self._refusals_told < refusals:
            self.tell(urgently=True)

    def _describe(self) -> Tell:
        members = [worker.member for worker in self.workers.values() if not worker.refusal]
        packings = [save.packing for save in self._saves.values() if save.packing is not None]
        return Tell(
            self.id,
            max([self._told.epoch, *(member.epoch for member in members)]),
            members,
            saves=[save.describe() for save in self._saves.values()],
            refusals=self._refusals[self._refusals_told :],
            restores=dict(worker.restore for worker in self.workers.values() if worker.restore),
            layouts={each.digest: each.layout for each in packings if each.digest in self._told.unknown_layouts},
            asks_who_is_absent=self._asks_who_is_absent,
        )

    async def _keep_watching(self) -> None:
        while True:
            old = self.view
            are_alive = any(time.monotonic() - each.link.last_heard < _ALIVE_SECONDS for each in self.present())
            # Large jobs hold longer, so that the coordinator's idle load stays the same.
            hold = _HOLD_SECONDS * max([1, *(each.member.world_size / 3072 for each in self.workers.values())])
            watch = Watch(self.id, old.session if old else 0, old.version if old else 0, hold, are_alive)
            try:
                view = (await self._services.leader.call(watch, Watched, silence_seconds=hold + CONTROL_SECONDS)).view
            except ShardlineError as error:
                self.trouble = error
                await asyncio.sleep(RETRY_SECONDS)
            else:
                self.view, self.trouble = view or old, None
                if view:
                    self._pass_on_missed_attempts(old, view)
                self._act()
                if self._must_tell_again():
                    self.tell(urgently=True)
            self.changed.fire()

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
        verdicts = {verdict.attempt: verdict for verdict in reversed(view.verdicts)}
        for attempt, save in list(self._saves.items()):
            if attempt in verdicts or view.fenced:
                self._conclude(save, verdicts.get(attempt) or Verdict(attempt, "failed", view.fenced))
            elif view.upload and view.upload.attempt == attempt and save.packing is not None:
                self._start_upload(save, view.upload, save.packing)

    def _start_upload(self, save: PendingSave, upload: Upload, packing: Packing) -> None:
        async def run(stagings: list[Staging]) -> None:
            try:
                save.report = await self._uploader.upload(upload, packing, stagings)
            except ShardlineError as error:
                self._fail(save, f"The upload of {name_ranks(save.stagings)} failed. {error}")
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
            if self.trouble and time.monotonic() > save.deadline and not save.may_have_reported:
                self._fail(save, f"Step {save.attempt.step} passed its deadline. {self.trouble}")

    def _fail(self, save: PendingSave, reason: str) -> None:
        verdict = Verdict(save.attempt, "failed", reason)
        self.refuse(verdict)
        if not save.may_have_reported:  # otherwise only the coordinator can know
            self._conclude(save, verdict)

    def _conclude(self, save: PendingSave, verdict: Verdict) -> None:
        async def hand_arenas_back() -> None:
            await cancel_all(save.tasks)
            for staging in save.stagings.values():
                staging.link.send(Decided(verdict))

        if self._saves.get(save.attempt) is save:
            del self._saves[save.attempt]
            log.info("Step %d of %r: %s. %s", save.attempt.step, self.id.run, verdict.status, verdict.reason)
            self._background.spawn(hand_arenas_back())

    def _has_everyone(self, save: PendingSave) -> bool:
        return all(worker.member.rank in save.stagings for worker in self.present() if worker.member.epoch)

    def _is_finished(self) -> bool:
        if self.present():
            return False
        last_hope = max([self._last_worker_left, *(save.deadline for save in self._saves.values())])
        is_settled = not self._saves and not self._has_news.is_set() and not self._is_telling
        return is_settled or time.monotonic() > last_hope + _ABANDON_SECONDS
