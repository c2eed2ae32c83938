"""What all launches under one leader share."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from shardline.coordinator.election.leadership import Mandate
from shardline.coordinator.launch.warm import Keepers
from shardline.coordinator.nodes.manifests import Library
from shardline.coordinator.nodes.registry import Fleet
from shardline.coordinator.records.store import Ledger
from shardline.coordinator.status.traces import Diary
from shardline.coordinator.upkeep.tolerance import Tolerances
from shardline.rpc.client import Client
from shardline.runtime.tasks import Background


@dataclass
class RunFigures:
    """What this leader has seen of one run. Only `status` and the metrics read it."""

    saves: Counter[str] = field(default_factory=Counter)
    """By status. The commit of a snapshot counts as a save."""
    snapshots: Counter[str] = field(default_factory=Counter)
    stall_seconds: float | None = None
    commit_seconds: float | None = None


class Services:
    def __init__(self, mandate: Mandate, client: Client, background: Background, nodes_planned: int) -> None:
        self.mandate = mandate
        self.background = background
        self.fleet = Fleet(client, background)
        self.ledger = Ledger(mandate, self.fleet)
        self.library = Library(client, self.ledger, self.fleet, nodes_planned)
        self.tolerances = Tolerances(self.ledger, self.fleet, self.library)
        self.keepers = Keepers(client.as_job(), background)
        self.diary = Diary()
        self.figures = defaultdict[str, RunFigures](RunFigures)
