"""What the leader knows, as `shardline status` and as metrics."""

from collections.abc import Iterator, Mapping
from typing import get_args

from shardline.coordinator.launch.state import LaunchState
from shardline.coordinator.nodes.context import NodeContext
from shardline.coordinator.nodes.health import NodeHealth, NodeState, count_domains
from shardline.coordinator.records.store import Records
from shardline.coordinator.status import copies, hosts, metrics, problems
from shardline.coordinator.status.activity import Activity
from shardline.coordinator.upkeep.repair import Repair
from shardline.limits import MIB, RESERVED_BYTES
from shardline.protocol.coordinator_api import LaunchId
from shardline.protocol.node_api import DiskFaultKind, NodeReport, Origin, Page, Traffic
from shardline.protocol.operator_api import NodeInfo, Problem, RepairInfo, Status
from shardline.rpc.metrics import Metric

_UNHEARD = NodeReport("", Origin(), Page(), Traffic(), 0, 0)
_LARGE_RECORD_SHARE = 0.6
"""A run that keeps a commit every 20 minutes then has over a month left."""


class Overview(Activity):
    _context: NodeContext
    _records: Records

    def __init__(
        self, context: NodeContext, repair: Repair, launch_states: Mapping[LaunchId, LaunchState], address: str
    ) -> None:
        super().__init__(context, launch_states)
        self._registry = context.registry
        self._repair = repair
        self._address = address

    def status(self) -> Status:
        health = sorted(self._registry.health().items(), key=lambda each: each[0].name)
        voters = self._context.voters
        joining = voters.about_to_vote(self._records.store)
        nodes = [self._describe(node, each, node.name in joining) for node, each in health]
        saves = self.saves()
        writes, drained = self._context.leadership.writes, self._records.store.drained
        refused = self._registry.admission.refused()
        found = [*self._why_saves_fail(is_saving=bool(saves)), *self._why_restores_fail()]
        sick = list(filter(None, [voters.why_no_spare()]))
        sick += [
            problems.sick_disk(node.name, node.disk_fault.kind, each.disk_trouble)
            for node, each in health
            if node.disk_fault
        ]
        sick += [problems.bad_inode(name, save) for name, save in sorted(self._repair.bad_inodes().items())]
        sick += [problems.slow_node(node.name, each.blame) for node, each in health if each.blame]
        if holders := [node for node, _ in health if self._unissued_bytes(node)]:
            sick.append(self._describe_unissued(holders))
        sick += self._large_records()
        sick += hosts.warnings(self._launch_states)
        sick += copies.warnings(self._records.runs)
        sick += map(problems.drain_waits, self._repair.drain_blocked_by())
        sick += voters.why_drains_wait(self._records.store)
        reports = (node.node_report for node, _ in health if node.node_report)
        sick += [problems.records_set_aside(each.name, each.set_aside) for each in reports if each.set_aside]
        pins, repairs, runs = self.pins(), self._repairs(), self.runs()
        maintenance = self._context.maintenance.current()
        return Status(
            self._address, nodes, writes, saves, pins, repairs, drained, found, refused, sick, runs, maintenance
        )

    def metrics(self) -> Iterator[Metric]:
        repairs, tolerates = self._repairs(), dict[str, int]()
        for save, health in self._repair.health.items():
            tolerates[save.run] = min(health.tolerates, tolerates.get(save.run, health.tolerates))
        up = {name: node.up for name, node in self._registry.nodes.items()}
        faults = {
            (name, kind): node.disk_fault is not None and node.disk_fault.kind == kind
            for name, node in self._registry.nodes.items()
            for kind in get_args(DiskFaultKind)
        }
        writable = [node for node in self._registry.staying() if node.is_writable]

        yield Metric("node_up", "Whether the node answers the leader.", up, "node")
        yield Metric("node_disk_fault", "Whether the node's disk has that fault.", faults, "node fault")
        yield Metric("domains_up", "Failure domains that take saves.", count_domains(writable))
        yield Metric("spare_voters", "Voters that a majority can do without.", self._context.voters.spare_votes())
        yield Metric("refused", "Processes that the leader keeps out.", len(self._registry.admission.refused()))
        yield from metrics.of_runs(self._context, self._launch_states)
        yield Metric("tolerated_node_losses", "Domains that the least safe checkpoint can lose.", tolerates, "run")
        yield Metric("fragments_lacking", "Fragments that repair has yet to make.", repairs.lacking)
        yield Metric("fragments_rebuilt_total", "Fragments that repair has made.", repairs.rebuilt)

    def _why_saves_fail(self, is_saving: bool) -> Iterator[Problem]:
        in_service, staying = self._registry.in_service(), self._registry.staying()
        free = {node: node.node_report.free_bytes - RESERVED_BYTES for node in staying if node.node_report}
        full = [node for node, size in free.items() if size < MIB]
        latest = [(run.checkpoints[-1], run.name) for run in self._records.runs.values() if run.checkpoints]
        if problem := self._context.voters.why_no_majority():
            yield problem
        if count_domains(in_service) == 1:
            yield problems.one_domain(in_service[0].domain)
        elif count_domains(staying) < 2:
            yield problems.too_few_domains_up(in_service)
        elif count_domains(node for node in staying if node not in full) < 2:
            yield problems.disks_full(full)
        elif count_domains(node for node in staying if node.is_writable) < 2:
            yield problems.too_few_disks_take_writes([node for node in staying if not node.is_writable])
        elif latest and not is_saving:  # a save in flight has taken some of its room already
            checkpoint, run = max(latest, key=lambda each: each[0].committed_at)
            code = checkpoint.manifest[0]
            if (room := sum(max(size, 0) for size in free.values())) < (took := checkpoint.size * code.width // code.k):
                yield problems.no_room_for_another(run, checkpoint.size, took, room)

    def _large_records(self) -> Iterator[Problem]:
        for name, run in self._records.runs.items():
            if (share := self._records.share_of_bound(name)) > _LARGE_RECORD_SHARE:
                yield problems.large_record(name, len(run.checkpoints), share)

    def _why_restores_fail(self) -> Iterator[Problem]:
        if runs := sorted({save.run for save, health in self._repair.health.items() if health.tolerates < 0}):
            yield problems.unreadable(runs, list(self._registry.nodes.values()))

    def _describe(self, node: NodeState, health: NodeHealth, is_joining: bool) -> NodeInfo:
        node_report = node.node_report or _UNHEARD
        space, traffic = (node_report.free_bytes, node_report.total_bytes), node_report.traffic
        store = self._records.store
        # An operator who restarts nodes one by one goes on when a node shows as up. So it shows as up only once the
        # catalog has its address, and it has caught up and taken its domain's seat if that is empty.
        is_recorded = store.nodes.get(node.name) == node.address
        is_up = node.up and is_recorded and not is_joining
        return NodeInfo(
            node.name,
            node.address,
            is_up,
            node.is_draining,
            *space,
            traffic.data_requests,
            traffic.bytes_in,
            traffic.bytes_out,
            node.domain,
            node.disk_fault,
            node.name in store.voters,
            health.state.name.lower(),
            health.sentence,
            self._unissued_bytes(node),
        )

    def _unissued_bytes(self, node: NodeState) -> int:
        """A node that lacks some record takes the saves that this has issued for unissued, so we do not believe it."""
        size = node.node_report.unissued_bytes if node.node_report else 0
        return size if node.has_all_records else 0

    def _describe_unissued(self, nodes: list[NodeState]) -> Problem:
        held = {save for node in nodes for save in node.holdings}
        serials = self._registry.serials
        saves = [save for save in held if not (save.run in serials and serials[save.run].has_issued(save.serial))]
        saves.sort(key=lambda save: (save.run, save.serial))
        return problems.unissued_folders(sum(map(self._unissued_bytes, nodes)), [node.name for node in nodes], saves)

    def _repairs(self) -> RepairInfo:
        health = self._repair.health.values()
        tolerates = min((each.tolerates for each in health), default=None)
        lacking, homeless = sum(each.lacking for each in health), sum(each.homeless for each in health)
        unchecked = sum(save not in self._repair.health for save, _ in self._context.manifest_store.checkpoints())
        return RepairInfo(lacking, homeless, self._repair.rebuilt, tolerates, unchecked)
