"""What all launches under one leader share."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from shardline.coordinator.election.confirmation import RollCall, SharedCheck
from shardline.coordinator.election.leadership import Leadership
from shardline.coordinator.launch.warm import WarmLookup
from shardline.coordinator.nodes.manifests import ManifestStore
from shardline.coordinator.nodes.registry import NodeRegistry
from shardline.coordinator.records.store import Records
from shardline.coordinator.status.traces import RecentTraces
from shardline.coordinator.upkeep.maintenance import MaintenanceTimer
from shardline.coordinator.upkeep.tolerance import Tolerances
from shardline.rpc.client import Client
from shardline.runtime import clock
from shardline.runtime.tasks import TaskScope


@dataclass
class RunMeasurements:
    """What this leader has seen of one run. Only `status` and the metrics read it."""

    saves: Counter[str] = field(default_factory=Counter)
    """By status. The commit of a snapshot counts as a save."""
    snapshots: Counter[str] = field(default_factory=Counter)
    stall_seconds: float | None = None
    commit_seconds: float | None = None
    given_up: str = ""


class LeaderContext:
    def __init__(self, leadership: Leadership, client: Client, background: TaskScope, nodes_planned: int) -> None:
        self.leadership = leadership
        self.inherited_launches: dict[str, frozenset[str]] = {}
        """By run, the tokens of the launches that had not ended as the term began, while their hosts may find it."""
        self.client = client
        self.background = background
        self.registry = NodeRegistry(client, background)
        self.registry.claim = leadership.claim.value
        self.confirm_with_catalog = SharedCheck(leadership.confirm, background)
        self.records = Records(leadership, self.registry)
        self.confirm_with_nodes = SharedCheck(RollCall(client, self.registry, self.records, background), background)
        self.manifest_store = ManifestStore(client, self.records, self.registry, nodes_planned)
        self.tolerances = Tolerances(self.records, self.registry, self.manifest_store)
        self.maintenance = MaintenanceTimer(self.records, self.registry, self.manifest_store)
        self.warm_lookup = WarmLookup(client.as_job(), background)
        self.recent_traces = RecentTraces()
        self.figures = defaultdict[str, RunMeasurements](RunMeasurements)
        self._began = clock.now()
        self._steady_offsets: dict[str, float] = {}

    def clock_jump(self, run: str) -> int:
        """Return the `clock_jump` of a commit that is made now.

        No monotonic clock shows how long before this term the run's last commit was, so that time counts as a jump.
        """
        calendar, now = clock.calendar_time(), clock.now()
        if not (last := max(self.records.run(run).checkpoints, key=lambda each: each.serial, default=None)):
            self._steady_offsets[run] = calendar - now
        elif run not in self._steady_offsets:
            self._steady_offsets[run] = last.committed_at - last.clock_jump - self._began
        return round(calendar - now - self._steady_offsets[run])
