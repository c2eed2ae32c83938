"""Everything that a coordinator does while it leads. All of it is dropped when it stops leading."""

import asyncio
import logging
import time
from dataclasses import dataclass

from shardline.coordinator.election import Mandate
from shardline.coordinator.fleet import Fleet
from shardline.coordinator.ledger import Ledger
from shardline.coordinator.library import Library
from shardline.coordinator.session import Session
from shardline.errors import CatalogLostError, UnavailableError
from shardline.format.records import check_run_name
from shardline.wire import coordinator_api as api
from shardline.wire.client import Client
from shardline.wire.messages import Done, Message
from shardline.wire.node_api import Traffic
from shardline.wire.tasks import Background

log = logging.getLogger(__name__)

Request = (
    api.Tell
    | api.Watch
    | api.GetShare
    | api.GetPages
    | api.Locate
    | api.ListSteps
    | api.Announce
    | api.IsLeading
    | api.ListCheckpoints
    | api.GetStatus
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
        self._sessions: dict[api.LaunchId, Session] = {}
        self._began = time.monotonic()
        self._is_loaded = self._is_serving = self._is_lost = False
        self._ended = asyncio.Event()

    async def run(self) -> None:
        """Return when this coordinator must stand for election again."""
        for job in (self._govern(), self._mandate.defend(self._is_fit)):
            self._background.spawn(job).add_done_callback(lambda _: self._ended.set())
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
                return Done()
            case api.IsLeading() if self._is_fit():
                return Done()
        if self._is_lost:
            await self._mandate.confirm()  # a deposed leader also finds the nodes ahead of it
            raise CatalogLostError(
                "The catalog is lost or rolled back: the storage nodes know of later changes. Nothing is served "
                "or deleted until `shardline recover` has rebuilt it."
            )
        if not self._is_serving or not self._is_fit():
            raise UnavailableError(f"the leader is waiting for storage nodes, of which {len(self._fleet.up())} answer")
        return await self._serve(request)

    async def _serve(self, request: Request) -> Message:
        match request:
            case api.Tell():
                return await self._session(request.launch).tell(request)
            case api.Watch():
                return await self._session(request.launch).watch(request)
            case api.GetShare():
                return self._session(request.launch).saves.share(request)
            case api.GetPages(save, numbers):
                index = (await self._library.manifest(save)).index
                return api.Pages([index.pages[number] for number in numbers], None if numbers else index.root)
            case api.Locate(save, numbers):
                segments = await self._library.data_segments(save)
                return api.Placements([self._fleet.placement(save, segments[number]) for number in numbers])
        await self._mandate.confirm()
        match request:
            case api.ListSteps(run):
                return api.Steps([checkpoint.step for checkpoint in self._ledger.run(run).checkpoints])
            case api.ListCheckpoints():
                kept = [(name, each) for name, run in sorted(self._ledger.runs.items()) for each in run.checkpoints]
                return api.Checkpoints([await self._library.describe(name, each) for name, each in kept])
        return self._status()

    async def _govern(self) -> None:
        ledger, fleet = self._ledger, self._fleet
        await ledger.load()
        self._is_loaded = True
        await fleet.changed.until(lambda: len(fleet.up()) == len(fleet.nodes), _FIRST_SURVEYS_SECONDS)
        await fleet.changed.until(lambda: self._is_behind() or self._may_begin(), None)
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
        self._is_serving = True
        log.info("Leading, with %d of %d nodes up", len(self._fleet.up()), len(self._fleet.nodes))

    def _may_begin(self) -> bool:
        return self._ledger.has_heard_enough(self._settings.nodes)

    def _is_behind(self) -> bool:
        return any(map(self._ledger.is_behind, self._fleet.nodes.values()))

    def _is_fit(self) -> bool:
        """A leader that reaches no node lets a standby try."""
        last_contact = max([self._began, *(node.last_seen for node in self._fleet.nodes.values())])
        return time.monotonic() - last_contact < _CUT_OFF_SECONDS

    def _session(self, launch: api.LaunchId) -> Session:
        if launch not in self._sessions:
            check_run_name(launch.run)
            parts = self._sessions, self._ledger, self._fleet, self._library
            self._sessions[launch] = session = Session(launch, *parts, self._settings.pin_seconds)
            self._background.spawn(session.run()).add_done_callback(lambda _: self._sessions.pop(launch))
        return self._sessions[launch]

    def _status(self) -> api.Status:
        nodes = []
        for name, node in sorted(self._fleet.nodes.items()):
            traffic, free = (node.inventory.traffic, node.inventory.free_bytes) if node.inventory else (Traffic(), 0)
            is_up = node.up and name in self._ledger.store.nodes
            counters = traffic.data_requests, traffic.bytes_in, traffic.bytes_out
            nodes.append(api.NodeInfo(name, node.address, is_up, free, *counters))
        return api.Status(self._settings.address, nodes, self._mandate.writes)
