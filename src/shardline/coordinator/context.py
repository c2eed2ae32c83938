"""What all launches under one leader share."""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping, Set
from dataclasses import dataclass, field

from shardline.coordinator.launch.warm import WarmLookup
from shardline.coordinator.manifests import ManifestStore
from shardline.coordinator.records.interface import RunRecords
from shardline.coordinator.status.traces import RecentTraces
from shardline.format.records import FailedCommit
from shardline.protocol.coordinator_api import LaunchId
from shardline.protocol.peer_api import Asker
from shardline.rpc.client import Client
from shardline.runtime import clock
from shardline.runtime.tasks import TaskScope
from shardline.tiers.interface import Keeper


@dataclass
class RunMeasurements:
    """What this leader has seen of one run. Only `status` and the metrics read it."""

    saves: Counter[str] = field(default_factory=Counter)
    """By status. The commit of a snapshot counts as a save."""
    snapshots: Counter[str] = field(default_factory=Counter)
    stall_seconds: float | None = None
    commit_seconds: float | None = None
    given_up: str = ""
    failure: FailedCommit | None = None
    """The last one. The record lacks those that needed no write."""
    archived_step: int | None = None
    archived_work_at: float | None = None
    """When that step was committed, or before the first copy, when a job with an archive first called."""


class LeaderContext:
    def __init__(
        self, records: RunRecords, keeper: Keeper, manifest_store: ManifestStore, client: Client, background: TaskScope
    ) -> None:
        self.records = records
        self.keeper = keeper
        self.manifest_store = manifest_store
        self.inherited_launches: dict[str, frozenset[str]] = {}
        """By run, the tokens of the launches that had not ended as the term began, while their hosts may find it."""
        self.steps_being_kept: dict[object, tuple[str, int]] = {}
        """The run and step of each `keep` that is decided, but is not stored yet."""
        self.silences: dict[LaunchId, dict[int, float]] = {}
        """See `Census.silences`. The leader drops all else that it knows of a launch whose hosts have vanished."""
        self.agents_in_touch: Callable[[str], Mapping[str, int]] = lambda _: {}
        """Gives the addresses of a run's agents that call, each with the roster of the launch for which it does."""
        self.background = background
        self.warm_lookup = WarmLookup(client.as_job(), background)
        self.recent_traces = RecentTraces()
        self.figures = defaultdict[str, RunMeasurements](RunMeasurements)
        self._began = clock.now()
        self._steady_offsets: dict[str, float] = {}

    def node_addresses(self) -> Mapping[str, str]:
        """By name, the nodes that get a lane in a timeline."""
        return {}

    async def addresses_left(self, launch: LaunchId) -> Set[str]:
        """Where agents have said that they listen, without a leader. On servers they find one as quickly."""
        return frozenset()

    def may_begin_again(self, last_serial: int) -> bool:
        """Whether a reader of one rank that the record lacks can go on, having last read that checkpoint."""
        return False

    def why_not_from(self, hosts: Collection[str]) -> str:
        """Say so if the store cannot be written by a job whose ranks are on these hosts."""
        return ""

    def asker(self) -> Asker | None:
        """What lets an agent tell this leader from that of a copy of the store."""
        return None

    async def invite(self, launch: LaunchId, address: str, roster: int) -> None:
        """Let the agent at this named address call, though the storage may refuse its key."""

    async def why_held_is_unknown(self) -> str:
        """Say so for as long as a restore of "held" must wait, since another coordinator knows of the snapshots."""
        return ""

    async def why_apart(self, step: int | None, timeout: float) -> str:
        """Call this as a restore begins. Say so if some launch may hold a snapshot that this coordinator cannot see."""
        return ""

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
