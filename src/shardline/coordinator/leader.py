"""One term as leader: when it may begin to serve, and when it ends. Its state in memory ends with the term."""

import asyncio
import logging
from collections.abc import Callable, Collection, Coroutine, Iterator
from dataclasses import dataclass
from typing import Any

import msgspec

from shardline.coordinator.election.connectivity import Connectivity
from shardline.coordinator.election.leadership import Leadership
from shardline.coordinator.election.transfer import Connections, LeadershipTransfer, count_lacking
from shardline.coordinator.nodes import handlers
from shardline.coordinator.nodes.context import NodeContext
from shardline.coordinator.records import lineage
from shardline.coordinator.records.pieces import RECORD_BYTES_MAX
from shardline.coordinator.status import problems
from shardline.coordinator.upkeep.garbage import GarbageCollector
from shardline.coordinator.upkeep.repair import Repair
from shardline.coordinator.voters import majority
from shardline.coordinator.voters.opening import Opening
from shardline.coordinator.voters.recovering import Recovering
from shardline.errors import CatalogLostError, UnavailableError
from shardline.format.store import Store
from shardline.limits import CONTROL_SECONDS, LEADER_CUT_OFF_SECONDS, SILENT_NODE_SECONDS
from shardline.protocol import coordinator_api as api
from shardline.protocol import election_api, operator_api
from shardline.protocol.group_api import FindCombiner, first_in
from shardline.protocol.messages import Done, Message
from shardline.protocol.summaries import Summary, Watches
from shardline.rpc.client import Client
from shardline.rpc.metrics import Metric
from shardline.runtime import clock
from shardline.runtime.tasks import TaskScope

log = logging.getLogger(__name__)

Request = (
    handlers.Request
    | election_api.NodeHeartbeat
    | election_api.IsLeading
    | election_api.FindProbe
    | operator_api.Recover
)

_LOOK_SECONDS = 0.1
_NODES_CHECKED_PER_SECOND = 1024


@dataclass(frozen=True)
class LeaderSettings:
    address: str
    """Where the other coordinators reach this one."""
    nodes: int
    """The planned number of nodes, which limits the width of stripes.

    The leader of a blank catalog waits for this many, to learn whether the store is new or the catalog was lost.
    """
    pin_seconds: float
    """How long a restore keeps its checkpoint after the last sign of its workers."""
    catalog: tuple[str, ...] = ("its etcd",)
    """Where the catalog is: etcd's URLs, or the SQLite file's place. Lists that share an entry mean one catalog."""
    is_catalog_embedded: bool = False


class Leader:
    def __init__(
        self,
        leadership: Leadership,
        client: Client,
        settings: LeaderSettings,
        reach: Connectivity,
        on_serving: Callable[[], None] = lambda: None,
    ) -> None:
        self._leadership = leadership
        self._client = client
        self._settings = settings
        self._background = TaskScope()
        self._context = context = NodeContext(leadership, client, self._background, settings.nodes)
        self._registry, self._records, self._voters = context.registry, context.records, context.voters
        self._confirm_with_catalog = context.confirm_with_catalog
        self._records.location = settings.catalog
        self._records.stored.bytes_max = None if settings.is_catalog_embedded else RECORD_BYTES_MAX
        self._tolerances, self._maintenance = context.tolerances, context.maintenance
        self._admission = context.registry.admission
        self._admission.is_listed_by = lambda node_report: reach.was_called_by(node_report.process_id)
        self._repair = Repair(client, context.records, context.registry, context.manifest_store)
        self._manifest_store = context.manifest_store
        self._collector = GarbageCollector(client, context.registry, context.manifest_store, context.voters.confirm)
        self._handlers = handlers.NodeHandlers(context, self._repair, settings.address, settings.pin_seconds)
        self._reach = reach
        self.leadership_transfer = LeadershipTransfer(self._measure, self._measure_own)
        self.failure = ""
        """The error that ended this term before it served, if one did."""
        self._began = clock.now()
        self._opening: Opening | None = None
        """None until the records are loaded. No node is heard before that."""
        self._is_serving = False
        self._on_serving = on_serving
        self._ended = asyncio.Event()

    async def run(self) -> None:
        """Return when this coordinator must stand for election again."""
        self._spawn_vital(self._serve_term())
        self._spawn_vital(self._leadership.defend(self.leadership_transfer.gives_way_to))
        try:
            await self._ended.wait()
        finally:
            self._ended.set()
            await self._background.close()

    async def handle(self, request: Request) -> Message:
        if self._ended.is_set() or not self._opening:
            raise UnavailableError("this coordinator is not leading yet")
        # A running launch needs neither the catalog nor a node to hold its snapshots.
        is_for_a_job = isinstance(
            first_in(request), api.HostStatus | api.Watch | api.GetUploadAssignment | FindCombiner | Watches | Summary
        )
        if self._leadership.is_cut_off and not (is_for_a_job or isinstance(request, election_api.NodeHeartbeat)):
            raise UnavailableError("the leader does not reach the catalog")
        match request:
            case election_api.NodeHeartbeat(name):
                await self._registry.hear(request)
                is_drained = name in self._records.store.drained if self._is_serving else None
                was_down = name in self._records.store.drained_while_down
                return election_api.NodeHeartbeatReply(is_drained, len(self._registry.nodes), was_down)
            case election_api.IsLeading(standby):
                if standby and self.leadership_transfer.gives_way_to_caller(standby):
                    raise UnavailableError("the leader gives way to this standby")
                return Done()
            case operator_api.Recover():
                return await self._recover(self._opening, request)
        if self._opening.is_lost():
            await self._confirm_with_catalog()  # a deposed leader also finds the nodes ahead of it
        if self._opening.is_lost():  # during that wait, the node that made the catalog seem behind may have gone
            raise CatalogLostError(
                "The catalog is lost or rolled back: the storage nodes know of other changes than it does. Nothing is "
                "served or deleted until `shardline recover` has rebuilt it. If the nodes' disks come from a backup, "
                "first start the coordinators on an empty catalog."
            )
        if not self._is_serving or not (is_for_a_job or self._reaches_a_node()):
            why = "".join(f". {each.cause.rstrip('.')}" for each in self.problems())
            raise UnavailableError(f"the leader is waiting for storage nodes{why}")
        if isinstance(request, election_api.FindProbe):
            await self._leadership.find_probe(request.name)
            return Done()
        return await self._handlers.serve(request)

    def problems(self) -> list[operator_api.Problem]:
        """Why this leader does not serve. Only `handle` reports a lost catalog, since it can check that we lead."""
        if not self._opening:
            return [problems.starting(self._settings.address, "elected, and reads the catalog")]
        if self._opening.is_lost() or (self._is_serving and self._reaches_a_node()):
            return []
        if self._is_serving:
            return [problems.cut_off(list(self._registry.nodes.values()), self._admission.refused())]
        doing = "elected, and tells the catalog and the storage nodes so"
        return [self._opening.problem() or problems.starting(self._settings.address, doing)]

    @property
    def store_id(self) -> str | None:
        """The one by which clients know the store. A forced recovery does not change it."""
        return self._admission.store_id and lineage.first_id(self._admission.store_id)

    @property
    def is_serving(self) -> bool:
        return self._is_serving

    @property
    def is_blank_or_behind(self) -> bool:
        return self._opening is not None and (not self.store_id or self._opening.is_lost())

    def metrics(self) -> Iterator[Metric]:
        serves = self._is_serving and not self._voters.hindrance()
        yield Metric("serving", "Whether the leader serves, and does not wait for nodes.", serves)
        is_lost = self._opening is not None and self._opening.is_lost()
        yield Metric("catalog_lost", "Whether the store waits for `shardline recover`.", is_lost)
        yield Metric("catalog_writes_total", "Transactions of this leader.", self._leadership.writes)
        if self._is_serving:
            yield from self._handlers.overview.metrics()

    async def _serve_term(self) -> None:
        await self._records.load()
        self._began, self._opening = clock.now(), Opening(self._context, self._settings.nodes)
        self._spawn_vital(self._until_refused(self._opening))
        await self._opening.run()
        self._handlers.resume_launches()
        self._spawn_vital(self._repair.run())
        self._spawn_vital(self._collector.run())
        self._spawn_vital(self._tolerances.run())
        self._spawn_vital(self._maintenance.run())
        self._is_serving = True
        self._on_serving()
        log.info("Leading, with %d of %d nodes up", len(self._registry.up()), len(self._registry.nodes))
        self._registry.changed.fire()
        while True:
            self._follow_nodes(store := msgspec.structs.replace(self._records.store))
            if store != self._records.store:
                await self._records.update_store(self._follow_nodes)
            else:
                await asyncio.sleep(max(_LOOK_SECONDS, len(self._registry.nodes) / _NODES_CHECKED_PER_SECOND))

    def _follow_nodes(self, store: Store) -> None:
        self._registry.note_nodes_in(store)
        store.voters = self._voters.next_names(store)

    async def _until_refused(self, opening: Opening) -> None:
        """Return when nodes refuse this term. The next one outbids theirs, or finds that the catalog is behind."""
        while not (opening.is_confirmed and (self._voters.is_outbid() or self._voters.is_superseded())):
            voters, replicas = self._voters.names, self._voters.replicas
            if majority.has_recovery_quorum(voters, replicas.put_back) or majority.has_majority(
                voters, replicas.in_doubt
            ):
                log.warning("The voters' disks have been put back to an older state")
                return
            self._leadership.has_no_successor = self._is_serving and self._voters.has_majority()
            await asyncio.sleep(5 * _LOOK_SECONDS)
        log.warning("A storage node has taken a later term than this leader's")

    async def _recover(self, opening: Opening, request: operator_api.Recover) -> operator_api.Recovered:
        await opening.have_nodes_had_time.wait()
        async with opening.turn:
            await self._leadership.confirm()
            reply = operator_api.Recovered([])
            if not opening.is_confirmed:
                reply = await Recovering(self._context, opening, request).run()
        if request.is_dry_run or not reply.is_done:
            return reply
        # An exact copy of the catalog serves like the real one. The operator still counts on the old leader's end.
        while not await self._registry.changed.until(self._has_fenced_for_good, CONTROL_SECONDS / 3):
            if self._ended.is_set():
                raise UnavailableError("this coordinator has ceased to lead")
            if lacking := self._voters.lacking_for_recovery():
                if request.force and self._voters.has_majority():  # the voters that are left need no help
                    break
                if request.force:
                    self._leadership.end()  # the next term cannot begin, and the command asks again
                raise UnavailableError(problems.recovery_waits(len(self._voters.names), lacking))
        return reply

    def _has_fenced_for_good(self) -> bool:
        return self._is_serving and self._voters.has_majority() and self._voters.has_recovery_quorum()

    def _spawn_vital(self, job: Coroutine[Any, Any, None]) -> None:
        async def run() -> None:
            try:
                await job
            except Exception as error:
                if not self._is_serving:
                    self.failure = str(error) or repr(error)
                if not isinstance(error, UnavailableError):  # an ended leadership is no cause for a traceback
                    raise

        self._background.spawn(run()).add_done_callback(lambda _: self._ended.set())

    def _measure(self, nodes: Collection[str], hosts: int) -> Connections:
        """Count only the store's own nodes, since a node that was drained still calls the standbys."""
        members = self._records.store.nodes
        names = [name for name in nodes if name in members or not members]
        voters = self._records.store.voters
        has_majority = majority.has_majority(voters, set(names)) if voters else len(names) >= self._settings.nodes
        return Connections(has_majority, hosts, count_lacking(self._records.store.domains, names))

    def _measure_own(self) -> Connections:
        """Measure the leader's own connections. It also counts the nodes that answer its polls but cannot call it."""
        oldest = clock.now() - SILENT_NODE_SECONDS
        surveyed = {name for name, node in self._registry.nodes.copy().items() if node.up and node.last_seen > oldest}
        return self._measure(self._reach.nodes() | (surveyed - self._reach.unanswering()), self._reach.count_hosts())

    def _reaches_a_node(self) -> bool:
        oldest = clock.now() - LEADER_CUT_OFF_SECONDS
        return self._began > oldest or any(node.last_seen > oldest for node in list(self._registry.nodes.values()))
