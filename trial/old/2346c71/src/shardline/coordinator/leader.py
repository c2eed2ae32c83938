"""One term as leader: when it may begin to serve, and when it ends. Its state in memory ends with the term."""

import asyncio
import contextlib
import dataclasses
import logging
import math
from collections.abc import Collection, Coroutine, Iterator
from dataclasses import dataclass
from typing import Any

from shardline.coordinator import handlers
from shardline.coordinator.context import LeaderContext
from shardline.coordinator.election.connectivity import Connectivity
from shardline.coordinator.election.leadership import Leadership
from shardline.coordinator.election.transfer import Connections, LeadershipTransfer
from shardline.coordinator.nodes.health import count_domains
from shardline.coordinator.nodes.registry import fetch_record_copies
from shardline.coordinator.records import lineage, quorum, recovery
from shardline.coordinator.records.pieces import RECORD_BYTES_MAX
from shardline.coordinator.records.quorum import WITNESSES_MIN
from shardline.coordinator.records.store import STUCK_SECONDS
from shardline.coordinator.status import problems
from shardline.coordinator.upkeep.garbage import GarbageCollector
from shardline.coordinator.upkeep.repair import Repair
from shardline.errors import CatalogLostError, ShardlineError, UnavailableError
from shardline.format.records import RecordCopy, SaveId
from shardline.limits import LEADER_CUT_OFF_SECONDS, SILENT_NODE_SECONDS
from shardline.protocol import coordinator_api as api
from shardline.protocol import operator_api
from shardline.protocol.messages import Done, Message
from shardline.protocol.node_api import DropRecordCopies
from shardline.rpc.client import Client
from shardline.rpc.config import named
from shardline.rpc.metrics import Metric
from shardline.runtime import clock
from shardline.runtime.tasks import TaskScope

log = logging.getLogger(__name__)

Request = handlers.Request | api.NodeHeartbeat | api.IsLeading | api.FindProbe | operator_api.Recover

_FIRST_POLLS_SECONDS = 1.0
_ONE_DOMAIN_SECONDS = 3.0
"""How long the leader of a blank catalog waits for a second failure domain. It then begins, but refuses saves."""
_ALONE_POLLS = 2
_STARTING_NODES_SECONDS = 4.0
_SILENT_VOTERS_SECONDS = 10.0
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
    def __init__(self, leadership: Leadership, client: Client, settings: LeaderSettings, reach: Connectivity) -> None:
        self._leadership = leadership
        self._client = client
        self._settings = settings
        self._background = TaskScope()
        context = LeaderContext(leadership, client, self._background, settings.nodes)
        self._registry, self._records = context.registry, context.records
        self._confirm_with_catalog = context.confirm_with_catalog
        self._records.location = settings.catalog
        self._records.stored.bytes_max = None if settings.is_catalog_embedded else RECORD_BYTES_MAX
        self._tolerances, self._maintenance = context.tolerances, context.maintenance
        self._admission = context.registry.admission
        self._admission.is_listed_by = lambda node_report: reach.was_called_by(node_report.process_id)
        self._repair = Repair(client, context.records, context.registry, context.manifest_store)
        self._manifest_store = context.manifest_store
        self._collector = GarbageCollector(client, context.registry, context.manifest_store)
        self._handlers = handlers.Handlers(context, self._repair, settings.address, settings.pin_seconds)
        self._reach = reach
        self.leadership_transfer = LeadershipTransfer(self._measure, self._measure_own)
        self.failure = ""
        """The error that ended this term before it served, if one did."""
        self._began = clock.now()
        self._is_loaded = self._is_serving = self._is_lost = False
        self._could_recover_at = math.inf
        self._have_nodes_had_time = asyncio.Event()
        self._starting = asyncio.Lock()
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
        if self._ended.is_set() or not self._is_loaded:
            raise UnavailableError("this coordinator is not leading yet")
        match request:
            case api.NodeHeartbeat(name):
                await self._registry.hear(request)
                is_drained = name in self._records.store.drained if self._is_serving else None
                was_down = name in self._records.store.drained_while_down
                return api.NodeHeartbeatReply(is_drained, len(self._registry.nodes), was_down)
            case api.IsLeading(standby):
                if standby and self.leadership_transfer.gives_way_to_caller(standby):
                    raise UnavailableError("the leader gives way to this standby")
                return Done()
            case operator_api.Recover():
                return await self._recover(request)
        if self._is_lost:
            await self._confirm_with_catalog()  # a deposed leader also finds the nodes ahead of it
        if self._is_lost:  # during that wait, the node that made the catalog seem behind may have gone
            raise CatalogLostError(
                "The catalog is lost or rolled back: the storage nodes know of other changes than it does. Nothing is "
                "served or deleted until `shardline recover` has rebuilt it."
            )
        if isinstance(request, operator_api.GetStatus) and self._seems_rolled_back():
            await self._confirm_with_catalog()
            raise CatalogLostError(
                "The catalog seems to be rolled back to before most storage nodes were replaced. Start all nodes. If "
                "those that the leader waits for are gone for good, run `shardline recover --force`."
            )
        if not self._is_serving or not self._reaches_a_node():
            refused = (
                f" ({each.name} at {each.address} is refused: {each.reason})" for each in self._admission.refused()
            )
            raise UnavailableError(
                f"the leader is waiting for storage nodes, of which {len(self._registry.up())} answer{''.join(refused)}"
            )
        if isinstance(request, api.FindProbe):
            await self._leadership.find_probe(request.name)
            return Done()
        return await self._handlers.serve(request)

    def problems(self) -> list[operator_api.Problem]:
        """Why this leader does not serve. Only `handle` reports a lost catalog, since it can check that we lead."""
        nodes, refused, address = list(self._registry.nodes.values()), self._admission.refused(), self._settings.address
        if not self._is_loaded:
            return [problems.starting(address, "elected, and reads the catalog")]
        store = self._records.store
        if self._is_lost:
            return []
        if self._is_serving and self._reaches_a_node():
            is_stuck = quorum.prevents_failover(store, nodes)
            return [problems.no_failover(quorum.unable(store, nodes))] if is_stuck else []
        if self._records.is_blank and not self._records.has_heard_enough(self._settings.nodes):
            return [problems.waiting_for_first_nodes(len(self._registry.up()), self._settings.nodes, refused)]
        if self._records.is_blank and self._may_share_its_nodes():
            doing = "waiting until no other leader polls the storage nodes, as one does that has another --etcd"
            return [problems.starting(address, doing)]
        if not self._records.has_heard_enough(self._settings.nodes):
            return [problems.waiting_for_nodes(nodes, refused, quorum.unheard(store, nodes))]
        if not self._reaches_a_node():
            return [problems.waiting_for_nodes(nodes, refused)]
        if self._records.unsettled_commits():
            return [problems.commit_not_witnessed(quorum.unable(store, nodes))]
        return [problems.starting(address, "elected, and tells the catalog and the storage nodes so")]

    @property
    def store_id(self) -> str | None:
        return self._admission.store_id

    @property
    def is_blank_or_behind(self) -> bool:
        return self._is_loaded and (self._is_lost or not self.store_id)

    def metrics(self) -> Iterator[Metric]:
        serves = self._is_serving and self._reaches_a_node()
        yield Metric("serving", "Whether the leader serves, and does not wait for nodes.", serves)
        yield Metric("catalog_lost", "Whether the store waits for `shardline recover`.", self._is_lost)
        yield Metric("catalog_writes_total", "Transactions of this leader.", self._leadership.writes)
        if self._is_serving:
            yield from self._handlers.overview.metrics()

    async def _serve_term(self) -> None:
        records, registry = self._records, self._registry
        await records.load()
        self._began, self._is_loaded = clock.now(), True  # no node is heard before this
        self._background.spawn(self._let_nodes_call())
        await registry.changed.until(lambda: len(registry.up()) == len(registry.nodes), _FIRST_POLLS_SECONDS)
        overdue_at = math.inf
        while not self._is_serving:
            await registry.changed.until(self._has_news_for_the_start, None)
            async with self._starting:
                was_lost, self._is_lost = self._is_lost, self._needs_recovery()
                if self._ended.is_set():
                    return
                if self._is_lost and not was_lost:
                    log.error("The catalog is behind the storage nodes. Run `shardline recover`.")
                if not self._is_lost and self._may_begin():
                    overdue_at = min(overdue_at, clock.now() + STUCK_SECONDS)
                    if await records.witness_inherited_commits(_LOOK_SECONDS, clock.now() > overdue_at):
                        await self._begin()
        while not self._is_behind():
            records.renew_tenures()
            newcomers = [node for node in registry.up() if records.store.nodes.get(node.name) != node.address]
            if newcomers or records.is_store_outdated():
                await records.add_nodes(newcomers)
            await asyncio.sleep(max(_LOOK_SECONDS, len(registry.nodes) / _NODES_CHECKED_PER_SECOND))

    async def _begin(self) -> None:
        await self._records.begin_term()
        await self._records.displace_last_leader()
        self._handlers.resume_launches()
        self._spawn_vital(self._repair.run())
        self._spawn_vital(self._collector.run())
        self._spawn_vital(self._tolerances.run())
        self._spawn_vital(self._maintenance.run())
        self._is_serving = True
        log.info("Leading, with %d of %d nodes up", len(self._registry.up()), len(self._registry.nodes))

    async def _let_nodes_call(self) -> None:
        """A recovery must not give up nodes that are up. The sleeps are short, so that a pause uses up only one."""
        try:
            for _ in range(round(2 * _FIRST_POLLS_SECONDS / _LOOK_SECONDS)):
                await asyncio.sleep(_LOOK_SECONDS)
        finally:
            self._have_nodes_had_time.set()

    async def _recover(self, request: operator_api.Recover) -> operator_api.Recovered:
        await self._have_nodes_had_time.wait()
        if self._ended.is_set():
            raise UnavailableError("this coordinator has ceased to lead")
        async with self._starting:
            await self._leadership.confirm()
            if self._is_serving:
                if request.force and not request.is_dry_run:
                    await self._records.force_quorum()
                return operator_api.Recovered([])
            holders = await self._collect_record_copies()
            plan = self._records.plan_recovery(holders, request.force, self._settings.nodes)
            left_out = [f"{node.name} at {node.address}" for node in plan.left_out]
            if plan.changes and not (self._is_lost or self._records.is_blank):
                self._require_cause_to_change(plan, request.force)
            if not request.force:
                self._wait_for_starting_nodes(plan)
            for run, latest, deletions in plan.retirements:
                if not await self._manifest_store.is_readable(SaveId(run, latest.serial), latest):
                    plan = dataclasses.replace(plan, deletions=sorted({*plan.deletions, *deletions}))
            if request.is_dry_run or not set(plan.deletions) <= set(request.consent):
                return operator_api.Recovered(plan.runs, False, plan.deletions, left_out)
            try:
                await self._records.recover(plan, request.force)
                await self._drop_rejected_terms(plan)
            finally:
                self._ended.set()  # the next term checks the result against the nodes like any other
            log.warning("Recovered the catalog, with news of %d runs", len(plan.runs))
            for deletion in plan.deletions:
                log.warning("An operator agreed to delete step %d of run %r", deletion.step, deletion.run)
            return operator_api.Recovered(plan.runs, True, plan.deletions, left_out)

    def _wait_for_starting_nodes(self, plan: recovery.RecoveryPlan) -> None:
        """A witness that comes just too late may have a write that the others lack, and would stop the store again."""
        self._could_recover_at = min(self._could_recover_at, clock.now())
        heard = {each.name for each in (*plan.believed, *plan.left_out)}
        silent = sorted(plan.store.quorum.witnesses.keys() - heard) if plan.store else []
        if silent and clock.now() < self._could_recover_at + _STARTING_NODES_SECONDS:
            raise UnavailableError(f"waiting a few seconds for {', '.join(silent)}, which may be starting")

    def _require_cause_to_change(self, plan: recovery.RecoveryPlan, force: bool) -> None:
        """While most nodes are down, one node of a clone can look like the continuation of an intact catalog.

        Even `force` therefore believes only nodes that answer at the addresses which the catalog has for them,
        and the newer nodes that those list.
        """
        waiting = "the leader is waiting for more storage nodes, to learn if the catalog is lost"
        if not force:
            raise UnavailableError(f"{waiting}. Start them, or give them up with --force")
        known = set(self._records.store.nodes.items())
        known.update(*(each.nodes().items() for each in plan.believed if (each.name, each.address) in known))
        for node in plan.believed:
            if node.record_copies and (node.name, node.address) not in known:
                raise UnavailableError(
                    f"{waiting}. It does not know {node.name} at {node.address}. Stop that node if it comes from a "
                    "clone, or else recover into an empty catalog"
                )

    async def _drop_rejected_terms(self, plan: recovery.RecoveryPlan) -> None:
        """Have the nodes that were left out, but list nothing that the catalog lacks, drop their other history.

        If they are half of the witnesses, the rest cannot outvote them, and every later leader would take the catalog
        for lost again. A node ignores the request if one of these terms has committed.
        """
        for node in plan.left_out:
            terms = lineage.outside(self._admission.lineage, {each.term for each in node.record_copies.values()})
            if terms and node in plan.heard:
                await self._leadership.confirm()  # otherwise the terms may be those of our successor
                with contextlib.suppress(ShardlineError):  # the next `recover` tries again
                    await self._client.call(named(node.name, node.address), DropRecordCopies(sorted(terms)), Done)

    async def _collect_record_copies(self) -> list[recovery.RecordHolder]:
        """Get the nodes' record copies. Refused nodes are asked too, since a foreign one may have a real one's name."""

        async def ask(name: str, address: str) -> recovery.RecordHolder:
            copies = await fetch_record_copies(self._client, named(name, address))
            return recovery.RecordHolder(name, address, {each.key: seen.setdefault(each, each) for each in copies})

        seen: dict[RecordCopy, RecordCopy] = {}  # most nodes have the same, which must not take memory for each
        holders = []
        for refused in self._admission.refused_with_record_copies():
            with contextlib.suppress(ShardlineError):
                holders.append(await ask(refused.name, refused.address))
        return holders + [await ask(node.name, node.address) for node in self._registry.up()]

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

    def _may_begin(self) -> bool:
        # If `--nodes` is too low, the emptied disks of one server must not pass for a whole new store.
        is_early = clock.now() - self._began < _ONE_DOMAIN_SECONDS
        if self._records.is_blank and is_early and count_domains(self._registry.up()) < 2:
            return False
        if self._records.is_blank and self._may_share_its_nodes():
            return False
        return self._records.has_heard_enough(self._settings.nodes)

    def _may_share_its_nodes(self) -> bool:
        """New nodes name no catalog, so only its polls show a coordinator that is about to begin on another."""
        shared = (node for node in self._registry.up() if not node.calls_only_us)
        return any(node.asked_at < node.tenure_since + _ALONE_POLLS * node.poll_seconds for node in shared)

    def _has_news_for_the_start(self) -> bool:
        is_lost = self._needs_recovery()
        return is_lost != self._is_lost or (not is_lost and self._may_begin())

    def _needs_recovery(self) -> bool:
        return self._is_behind() or (self._records.is_foreign() and not self._records.could_vouch_for_catalog())

    def _seems_rolled_back(self) -> bool:
        """Whether most nodes that answer know more than the catalog, among them a witness and nodes that it lacks.

        They could be a clone's, and the silent witnesses may yet outvote them. So only `status` is told.
        """
        if self._is_serving or clock.now() - self._began < _SILENT_VOTERS_SECONDS:
            return False
        store, waiting = self._records.store, self._admission.waiting_with_more()
        has_witness = any(store.is_witness(name) and store.nodes.get(name) == address for name, address in waiting)
        has_newcomer = any(name not in store.nodes for name, _ in waiting)
        return has_witness and has_newcomer and len(waiting) > len(self._registry.up())

    def _is_behind(self) -> bool:
        return any(map(self._records.is_behind, self._registry.nodes.values()))

    def _measure(self, nodes: Collection[str], hosts: int) -> Connections:
        """Count only the store's own nodes, since a node that was drained still calls the standbys."""
        members = self._records.store.nodes
        names = [name for name in nodes if name in members or not members]
        has_enough = self._records.would_hear_enough(names, self._settings.nodes)
        domains = {self._records.store.domains.get(name, name) for name in names}
        return Connections(len(names), has_enough, hosts, can_commit=len(domains) >= WITNESSES_MIN)

    def _measure_own(self) -> Connections:
        """Measure the leader's own connections. It also counts the nodes that answer its polls but cannot call it."""
        oldest = clock.now() - SILENT_NODE_SECONDS
        surveyed = {name for name, node in self._registry.nodes.copy().items() if node.up and node.last_seen > oldest}
        return self._measure(self._reach.nodes() | (surveyed - self._reach.unanswering()), self._reach.count_hosts())

    def _reaches_a_node(self) -> bool:
        oldest = clock.now() - LEADER_CUT_OFF_SECONDS
        return self._began > oldest or any(node.last_seen > oldest for node in list(self._registry.nodes.values()))
