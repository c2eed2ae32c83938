"""What the leader knows, as `shardline status` and as metrics."""

from collections.abc import Iterator, Mapping
from typing import get_args

from shardline.coordinator.context import LeaderContext, RunMeasurements
from shardline.coordinator.launch.save import LeaderSave
from shardline.coordinator.launch.snapshots import has_lost_a_mirror
from shardline.coordinator.launch.state import LaunchState
from shardline.coordinator.nodes.health import NodeHealth, NodeState, count_domains
from shardline.coordinator.records import quorum, rules
from shardline.coordinator.status import problems
from shardline.coordinator.upkeep.repair import Repair
from shardline.limits import MIB, RESERVED_BYTES
from shardline.protocol.coordinator_api import LaunchId
from shardline.protocol.node_api import DiskFaultKind, NodeReport, Origin, Page, Traffic
from shardline.protocol.operator_api import NodeInfo, PinInfo, Problem, RepairInfo, RunInfo, SaveInfo, Status
from shardline.rpc.metrics import Metric
from shardline.runtime import clock

_UNHEARD = NodeReport("", Origin(), {}, Page(), Traffic(), 0, 0)
_LARGE_RECORD_SHARE = 0.6
"""A run that keeps a commit every 20 minutes then has over a month left."""
_OF_SAVES = ("committed", "skipped", "failed")
_OF_SNAPSHOTS = ("held", "staged", "unmirrored", "skipped", "failed")
"""A launch that has turned the mirror off counts as "unmirrored", so that its choice sets off no alert."""
_OF_RUNS = {
    "held_step": "The newest snapshot that is held.",
    "held_age_seconds": "Since that snapshot was taken.",
    "stall_seconds": "Of the last save or snapshot, on its slowest rank.",
    "commit_seconds": "Of the last commit.",
    "restore_seconds": "Of the last restore.",
}


class Overview:
    def __init__(
        self, context: LeaderContext, repair: Repair, launch_states: Mapping[LaunchId, LaunchState], address: str
    ) -> None:
        self._context = context
        self._records, self._registry = context.records, context.registry
        self._repair = repair
        self._launch_states = launch_states
        self._address = address

    def status(self) -> Status:
        now = clock.now()
        health = sorted(self._registry.health().items(), key=lambda each: each[0].name)
        nodes = [self._describe(node, each) for node, each in health]
        saves = [
            SaveInfo(launch.run, each.attempt.step, now - each.barrier.began, each.slowest_hosts(now))
            for launch, session in self._launch_states.items()
            for each in session.saves.in_flight()
        ]
        writes, drained = self._context.leadership.writes, self._records.store.drained
        refused = self._registry.admission.refused()
        found = [*self._why_saves_fail(is_saving=bool(saves)), *self._why_restores_fail()]
        sick = [
            problems.sick_disk(node.name, node.disk_fault.kind, each.disk_trouble)
            for node, each in health
            if node.disk_fault
        ]
        sick += [problems.bad_inode(name, save) for name, save in sorted(self._repair.bad_inodes().items())]
        sick += [problems.slow_node(node.name, each.blame) for node, each in health if each.blame]
        if holders := [node for node, _ in health if self._unissued_bytes(node)]:
            sick.append(self._describe_unissued(holders))
        sick += self._large_records()
        sick += map(problems.drain_waits, self._repair.drain_blocked_by())
        if quorum.holds_up_a_drain(store := self._records.store, members := self._registry.nodes.values()):
            sick.append(problems.drain_waits_for_witnesses(quorum.unable(store, members)))
        pins, repairs, runs = self._pins(), self._repairs(), self._runs()
        maintenance = self._context.maintenance.current()
        return Status(
            self._address, nodes, writes, saves, pins, repairs, drained, found, refused, sick, runs, maintenance
        )

    def metrics(self) -> Iterator[Metric]:
        runs, infos, repairs = self._records.runs, self._runs(), self._repairs()
        latest = {name: run.checkpoints[-1] for name, run in runs.items() if run.checkpoints}
        saves = {(run, status): self._figures(run).saves[status] for run in runs for status in _OF_SAVES}
        snapshots = {(run, status): self._figures(run).snapshots[status] for run in runs for status in _OF_SNAPSHOTS}
        writers, tolerates = dict.fromkeys(runs, 0), dict[str, int]()
        for launch, session in self._launch_states.items():
            writers[launch.run] = writers.get(launch.run, 0) + session.count_writers()
        for save, health in self._repair.health.items():
            tolerates[save.run] = min(health.tolerates, tolerates.get(save.run, health.tolerates))
        up = {name: node.up for name, node in self._registry.nodes.items()}
        faults = {
            (name, kind): node.disk_fault is not None and node.disk_fault.kind == kind
            for name, node in self._registry.nodes.items()
            for kind in get_args(DiskFaultKind)
        }
        writable = [node for node in self._registry.staying() if node.is_writable]
        in_flight = sum(len(session.saves.in_flight()) for session in self._launch_states.values())
        committed_at = {run: each.committed_at for run, each in latest.items()}

        yield Metric("node_up", "Whether the node answers the leader.", up, "node")
        yield Metric("node_disk_fault", "Whether the node's disk has that fault.", faults, "node fault")
        yield Metric("domains_up", "Failure domains that take saves.", count_domains(writable))
        yield Metric("refused", "Processes that the leader keeps out.", len(self._registry.admission.refused()))
        yield Metric("saves_total", "Saves decided by this leader.", saves, "run status")
        yield Metric("snapshots_total", "Snapshots decided by this leader.", snapshots, "run status")
        for name, text in _OF_RUNS.items():
            known = {each.run: value for each in infos if (value := getattr(each, name)) is not None}
            yield Metric(name, text, known, "run")
        yield Metric("saves_in_flight", "Saves that have no outcome yet.", in_flight)
        yield Metric("writers", "Ranks that may save.", writers, "run")
        yield Metric("checkpoints", "Kept.", {name: len(run.checkpoints) for name, run in runs.items()}, "run")
        yield Metric("last_commit_timestamp_seconds", "By the clock of the leader then.", committed_at, "run")
        yield Metric("last_commit_step", "The latest step.", {run: each.step for run, each in latest.items()}, "run")
        yield Metric("last_commit_bytes", "Without parity.", {run: each.size for run, each in latest.items()}, "run")
        yield Metric("tolerated_node_losses", "Domains that the least safe checkpoint can lose.", tolerates, "run")
        yield Metric("pins", "Restores that hold a checkpoint.", len(self._pins()))
        yield Metric("fragments_lacking", "Fragments that repair has yet to make.", repairs.lacking)
        yield Metric("fragments_rebuilt_total", "Fragments that repair has made.", repairs.rebuilt)

    def _figures(self, run: str) -> RunMeasurements:
        return self._context.figures.get(run) or RunMeasurements()

    def _runs(self) -> list[RunInfo]:
        now, infos, held = clock.now(), [], dict[str, LeaderSave]()
        for launch, session in self._launch_states.items():  # a newer launch's first snapshot ends those of the older
            if snapshots := [each for each in session.saves.uncommitted_snapshots() if each.outcome == "held"]:
                held[launch.run] = snapshots[-1]
                if has_lost_a_mirror(snapshots[-1], session.saves.membership):
                    del held[launch.run]
        for name, run in sorted(self._records.runs.items()):
            if rules.is_removed(run):
                continue
            snapshot, figures, latest = held.get(name), self._figures(name), next(reversed(run.checkpoints), None)
            infos.append(
                RunInfo(
                    name,
                    snapshot.attempt.step if snapshot else None,
                    now - snapshot.barrier.began if snapshot else None,
                    latest.step if latest else None,
                    max(clock.calendar_time() - latest.committed_at, 0) if latest and latest.committed_at else None,
                    figures.stall_seconds,
                    figures.commit_seconds,
                    self._context.recent_traces.restore_seconds(name),
                    figures.given_up,
                )
            )
        return infos

    def _why_saves_fail(self, is_saving: bool) -> Iterator[Problem]:
        in_service, staying = self._registry.in_service(), self._registry.staying()
        free = {node: node.node_report.free_bytes - RESERVED_BYTES for node in staying if node.node_report}
        full = [node for node, size in free.items() if size < MIB]
        latest = [(run.checkpoints[-1], run.name) for run in self._records.runs.values() if run.checkpoints]
        if count_domains(in_service) == 1:
            yield problems.one_domain(in_service[0].domain)
        elif count_domains(staying) < 2:
            yield problems.too_few_domains_up(in_service)
        elif count_domains(node for node in staying if node not in full) < 2:
            yield problems.disks_full(full)
        elif count_domains(node for node in staying if node.is_writable) < 2:
            yield problems.too_few_disks_take_writes([node for node in staying if not node.is_writable])
        elif problem := self._records.why_no_commit(soon=True):
            yield problem
        elif latest and not is_saving:  # a save in flight has taken some of its room already
            checkpoint, run = max(latest, key=lambda each: each[0].committed_at)
            code = checkpoint.manifest[0]
            if (room := sum(max(size, 0) for size in free.values())) < (took := checkpoint.size * code.width // code.k):
                yield problems.no_room_for_another(run, checkpoint.size, took, room)

    def _large_records(self) -> Iterator[Problem]:
        if most := self._records.stored.bytes_max:
            for name, run in self._records.runs.items():
                if (share := self._records.commit_bytes(name) / most) > _LARGE_RECORD_SHARE:
                    yield problems.large_record(name, len(run.checkpoints), share)

    def _why_restores_fail(self) -> Iterator[Problem]:
        if runs := sorted({save.run for save, health in self._repair.health.items() if health.tolerates < 0}):
            yield problems.unreadable(runs, list(self._registry.nodes.values()))

    def _describe(self, node: NodeState, health: NodeHealth) -> NodeInfo:
        node_report = node.node_report or _UNHEARD
        space, traffic = (node_report.free_bytes, node_report.total_bytes), node_report.traffic
        store = self._records.store
        # An operator who restarts nodes one by one goes on when a node shows as up. So it shows as up only once the
        # catalog has its address, and lists it as a witness if it is about to become one.
        is_recorded = store.nodes.get(node.name) == node.address
        is_up = node.up and is_recorded and not quorum.is_about_to_join(store, node, self._registry.nodes.values())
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
            store.is_witness(node.name),
            health.state.name.lower(),
            health.sentence,
            self._unissued_bytes(node),
        )

    def _unissued_bytes(self, node: NodeState) -> int:
        """A node that lacks some record takes the saves that this has issued for unissued, so we do not believe it."""
        size = node.node_report.unissued_bytes if node.node_report else 0
        return size if size and all(map(node.holds, self._registry.record_copies.values())) else 0

    def _describe_unissued(self, nodes: list[NodeState]) -> Problem:
        held = {save for node in nodes for save in node.holdings}
        saves = [save for save in held if save.serial >= self._records.run(save.run).next_serial]
        saves.sort(key=lambda save: (save.run, save.serial))
        return problems.unissued_folders(sum(map(self._unissued_bytes, nodes)), [node.name for node in nodes], saves)

    def _pins(self) -> list[PinInfo]:
        return [
            PinInfo(name, pin.checkpoint.step, launch.token, launch.world_size)
            for name, run in sorted(self._records.runs.items())
            for launch in run.launches
            for pin in launch.pins
            if pin.checkpoint
        ]

    def _repairs(self) -> RepairInfo:
        health = self._repair.health.values()
        tolerates = min((each.tolerates for each in health), default=None)
        lacking, homeless = sum(each.lacking for each in health), sum(each.homeless for each in health)
        unchecked = sum(save not in self._repair.health for save, _ in self._context.manifest_store.checkpoints())
        return RepairInfo(lacking, homeless, self._repair.rebuilt, tolerates, unchecked)
