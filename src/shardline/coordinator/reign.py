"""Everything that a coordinator does while it leads. All of it is dropped when it stops leading."""

import asyncio
import contextlib
import logging
import time
from collections import Counter
from collections.abc import Coroutine, Iterator
from dataclasses import dataclass
from typing import Any, TypeVar

from shardline.coordinator import rules
from shardline.coordinator.chronicle import Chronicle
from shardline.coordinator.drain import set_draining
from shardline.coordinator.election import Mandate
from shardline.coordinator.fleet import Fleet
from shardline.coordinator.keepers import Keepers
from shardline.coordinator.ledger import Ledger, copy_of
from shardline.coordinator.library import Library
from shardline.coordinator.overview import Overview
from shardline.coordinator.repair import Repair
from shardline.coordinator.session import Session
from shardline.errors import CatalogLostError, NotFoundError, UnavailableError
from shardline.format.manifest import Manifest
from shardline.format.records import Attempt, SaveId, check_run_name
from shardline.format.timeline import pack_timeline
from shardline.wire import coordinator_api as api
from shardline.wire import operator_api
from shardline.wire.client import Client
from shardline.wire.messages import Done, Message
from shardline.wire.metrics import Metric
from shardline.wire.node_api import GetNotes, Notes
from shardline.wire.tasks import Background

T = TypeVar("T")

log = logging.getLogger(__name__)

JobRequest = (
    api.Tell
    | api.Watch
    | api.GetShare
    | api.Want
    | api.GetPages
    | api.Locate
    | api.ListSteps
    | api.Find
    | api.Recount
    | api.Recall
    | api.Describe
    | api.ListCheckpoints
)
Request = (
    JobRequest
    | api.Announce
    | api.IsLeading
    | operator_api.GetStatus
    | operator_api.Recover
    | operator_api.Remove
    | operator_api.Keep
    | operator_api.Drain
    | operator_api.LocateAll
)

_CUT_OFF_SECONDS = 5.0
_FIRST_SURVEYS_SECONDS = 1.0


@dataclass(frozen=True)
class Settings:
    address: str
    """Where the other coordinators reach this one."""
    nodes: int
    """How many nodes a blank catalog waits for, to learn whether the store is new or the catalog lost."""
    pin_seconds: float
    """How long a restore keeps its checkpoint after the last sign of its workers."""


class Reign:
    def __init__(self, mandate: Mandate, client: Client, settings: Settings) -> None:
        self._mandate = mandate
        self._client = client
        self._settings = settings
        self._background = Background()
        self._fleet = Fleet(client, self._background)
        self._ledger = Ledger(mandate, self._fleet)
        self._library = Library(client, self._ledger, self._fleet)
        self._keepers = Keepers(client.as_job(), self._background)
        self._sessions: dict[api.LaunchId, Session] = {}
        self._repair = Repair(client, self._ledger, self._fleet, self._library)
        self._overview = Overview(self._ledger, self._fleet, self._repair, self._sessions)
        self._began = time.monotonic()
        self._is_loaded = self._is_serving = self._is_lost = False
        self._starting = asyncio.Lock()
        self._ended = asyncio.Event()

    async def run(self) -> None:
        """Return when this coordinator must stand for election again."""
        self._spawn_vital(self._govern())
        self._spawn_vital(self._mandate.defend(self._is_fit))
        try:
            await self._ended.wait()
        finally:
            self._ended.set()
            await self._background.close()

    async def handle(self, request: Request) -> Message:
        if self._ended.is_set() or not self._is_loaded:
            raise UnavailableError("this coordinator is not leading yet")
        match request:
            case api.Announce(name, address):
                self._fleet.add(name, address)
                return api.Announced(name in self._ledger.store.drained if self._is_serving else None)
            case api.IsLeading() if self._is_fit():
                return Done()
            case operator_api.Recover(force):
                return await self._recover(force)
        if self._is_lost:
            await self._mandate.confirm()  # a deposed leader also finds the nodes ahead of it
            raise CatalogLostError(
                "The catalog is lost or rolled back: the storage nodes know of later changes. Nothing is served "
                "or deleted until `shardline recover` has rebuilt it."
            )
        if not self._is_serving or not self._is_fit():
            raise UnavailableError(f"the leader is waiting for storage nodes, of which {len(self._fleet.up())} answer")
        return await self._serve(request)

    def metrics(self) -> Iterator[Metric]:
        yield Metric("serving", "Whether the leader serves, and does not wait for nodes.", self._is_serving)
        yield Metric("catalog_lost", "Whether the store waits for `shardline recover`.", self._is_lost)
        yield Metric("catalog_writes_total", "Transactions of this leader.", self._mandate.writes)
        if self._is_serving:
            yield from self._overview.metrics()

    async def _serve(self, request: Request) -> Message:
        match request:
            case api.Tell(launch, epoch):
                if epoch and not rules.find_launch(self._ledger.run(launch.run), launch.token):
                    await self._mandate.confirm()  # it is fenced as forgotten, unless it began under a successor
                return await self._session(launch).tell(request)
            case api.Watch():
                return await self._session(request.launch).watch(request)
            case api.GetShare():
                return self._session(request.launch).saves.share(request)
            case api.Want(restore):
                return await self._session(restore.launch).want(request)
            case api.GetPages(save, numbers):
                index = (await self._manifest(save)).index
                return api.Pages(_pick(index.pages, numbers), None if numbers else index.root)
            case api.Recount():
                self._hear(request)
                return Done()
            case api.Describe(save):
                manifest = await self._library.manifest(save)
                return api.Described(Counter(f"{each.k}+{each.m}" for each in manifest.segments), manifest.timeline)
            case api.Locate(save, numbers):
                segments = _pick((await self._manifest(save)).segments, numbers)
                pairs = zip(segments, await self._keepers.of(save, numbers), strict=True)
                return api.Placements([self._fleet.placement(save, each, keeper) for each, keeper in pairs])
        await self._mandate.confirm()
        match request:
            case api.ListSteps(run):
                return api.Steps([checkpoint.step for checkpoint in self._ledger.run(run).checkpoints])
            case api.Recall(run, kind):
                chronicle = self._library.diary.last(run, kind)
                return api.Recalled(pack_timeline(chronicle.timeline(self._ledger.store.nodes)))
            case api.Find(run, step):
                return api.Found(rules.require_step(self._ledger.run(run), step))
            case api.ListCheckpoints():
                await self._fleet.refresh()
                kept = [(name, each) for name, run in sorted(self._ledger.runs.items()) for each in run.checkpoints]
                return api.Checkpoints([await self._library.describe(name, each) for name, each in kept])
            case operator_api.LocateAll(save):
                return api.Placements(
                    [self._fleet.placement(save, each) for each in await self._library.segments(save)]
                )
            case operator_api.Remove(run, serials, is_dry_run=True):
                rules.remove_checkpoints(copy_of(self._ledger.run(run)), serials)
            case operator_api.Remove(run, serials):
                await self._ledger.update(run, lambda record: rules.remove_checkpoints(record, serials))
                log.warning("An operator removed saves %s of run %r", serials, run)
            case operator_api.Keep(run, step, is_kept):
                await self._ledger.update(run, lambda record: rules.set_kept(record, step, is_kept))
            case operator_api.Drain(node, is_draining):
                await self._ledger.update_store(lambda store: set_draining(store, node, is_draining))
            case _:
                return self._overview.status(self._settings.address, self._mandate.writes)
        return Done()

    def _hear(self, recount: api.Recount) -> None:
        occasion, diary, now = recount.occasion, self._library.diary, time.monotonic()
        launch = rules.find_launch(self._ledger.run(occasion.launch.run), occasion.launch.token)
        session = self._sessions.get(occasion.launch)
        if launch and occasion.kind == "restore":
            chronicle = diary.find(occasion) or Chronicle("restore", occasion.step, launch.world_size, now)
            chronicle.add(recount.account, now)
            diary.keep(occasion, chronicle)
        elif failure := diary.find(occasion):
            failure.add(recount.account, now)
        elif session and (gathering := session.saves.gatherings.get(Attempt(occasion.step, occasion.number))):
            gathering.chronicle.add(recount.account, now)  # the host has failed the save, and we have yet to

    async def _manifest(self, save: SaveId) -> Manifest:
        manifest = await self._library.manifest(save)
        self._keepers.begin_asking(save, manifest.keepers)
        return manifest

    async def _govern(self) -> None:
        ledger, fleet = self._ledger, self._fleet
        await ledger.load()
        self._is_loaded = True
        await fleet.changed.until(lambda: len(fleet.up()) == len(fleet.nodes), _FIRST_SURVEYS_SECONDS)
        await fleet.changed.until(lambda: self._is_behind() or self._may_begin(), None)
        async with self._starting:
            if not self._is_behind():
                await self._begin()
        while not self._is_behind():
            if newcomers := [node for node in fleet.up() if ledger.store.nodes.get(node.name) != node.address]:
                await ledger.enrol(newcomers)
            await asyncio.sleep(0.1)
        if not self._is_serving:
            log.error("The catalog is behind the storage nodes. Run `shardline recover`.")
            self._is_lost = True
            await asyncio.Event().wait()

    async def _begin(self) -> None:
        await self._ledger.begin_term()
        for run in self._ledger.runs.values():
            for launch in run.launches:
                if launch.open or launch.pins:  # these must end in time even if no host ever asks again
                    self._session(api.LaunchId(run.name, launch.token))
        self._spawn_vital(self._repair.run())
        self._is_serving = True
        log.info("Leading, with %d of %d nodes up", len(self._fleet.up()), len(self._fleet.nodes))

    async def _recover(self, force: bool) -> operator_api.Recovered:
        await asyncio.sleep(self._began + 2 * _FIRST_SURVEYS_SECONDS - time.monotonic())  # for all nodes to announce
        async with self._starting:
            await self._mandate.confirm()
            if self._is_serving:
                return operator_api.Recovered([])
            heard = self._fleet.up()
            replies = [await self._client.call(node.address, GetNotes(), Notes) for node in heard]
            runs = await self._ledger.recover([note for reply in replies for note in reply.notes], heard, force)
            log.warning("Recovered the catalog, with news of %d runs", len(runs))
            self._ended.set()  # the next reign checks the result against the nodes like any other
            return operator_api.Recovered(runs)

    def _spawn_vital(self, job: Coroutine[Any, Any, None]) -> None:
        self._background.spawn(job).add_done_callback(lambda _: self._ended.set())

    def _may_begin(self) -> bool:
        return self._ledger.has_heard_enough(self._settings.nodes)

    def _is_behind(self) -> bool:
        return any(map(self._ledger.is_behind, self._fleet.nodes.values()))

    def _is_fit(self) -> bool:
        """A leader that reaches no node lets a standby try."""
        last_contact = max([self._began, *(node.last_seen for node in list(self._fleet.nodes.values()))])
        return time.monotonic() - last_contact < _CUT_OFF_SECONDS

    def _session(self, launch: api.LaunchId) -> Session:
        if launch not in self._sessions:
            check_run_name(launch.run)
            parts = self._sessions, self._ledger, self._fleet, self._library
            self._sessions[launch] = session = Session(launch, *parts, self._settings.pin_seconds)
            self._background.spawn(self._run_session(launch, session))
        return self._sessions[launch]

    async def _run_session(self, launch: api.LaunchId, session: Session) -> None:
        try:
            with contextlib.suppress(UnavailableError):  # the mandate has ended, and the reign is about to
                await session.run()
        finally:
            del self._sessions[launch]


def _pick(parts: list[T], numbers: list[int]) -> list[T]:
    """Each at most once, or a small request could ask for a reply of any size."""
    if len(set(numbers)) < len(numbers) or max(numbers, default=-1) >= len(parts):
        raise NotFoundError("The manifest has no such part, or one was asked for twice.")
    return [parts[number] for number in numbers]
