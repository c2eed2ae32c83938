"""What the leader of a store with servers has, besides what every leader does."""

from collections.abc import Mapping

from shardline.coordinator.context import LeaderContext
from shardline.coordinator.election.confirmation import SharedCheck
from shardline.coordinator.election.leadership import Leadership
from shardline.coordinator.nodes.keeper import NodeKeeper
from shardline.coordinator.nodes.manifests import MappedManifests
from shardline.coordinator.nodes.registry import NodeRegistry
from shardline.coordinator.records.store import Records
from shardline.coordinator.upkeep.maintenance import MaintenanceTimer
from shardline.coordinator.voters.fence import Voters
from shardline.rpc.client import Client
from shardline.runtime.tasks import TaskScope


class NodeContext(LeaderContext):
    records: Records
    manifest_store: MappedManifests

    def __init__(self, leadership: Leadership, client: Client, background: TaskScope, nodes_planned: int) -> None:
        self.leadership = leadership
        self.registry = NodeRegistry(client, background)
        self.confirm_with_catalog = SharedCheck(leadership.confirm, background)
        self.voters = Voters(client, self.registry, background, self.confirm_with_catalog, leadership)
        records = Records(leadership, self.voters)
        keeper = NodeKeeper(client, records, self.registry, self.voters.replicas, nodes_planned)
        records.delete_dead = keeper.delete_dead
        self.voters.replicas.is_readable = keeper.manifests.is_readable
        self.tolerances = keeper.tolerances
        self.maintenance = MaintenanceTimer(records, self.registry, keeper.manifests)
        super().__init__(records, keeper, keeper.manifests, client, background)

    def node_addresses(self) -> Mapping[str, str]:
        return self.records.store.nodes
