"""The storage nodes as a `Tier`."""

from collections.abc import Callable

from shardline.format.records import SaveId
from shardline.protocol.coordinator_api import NodeSet
from shardline.rpc.client import Client
from shardline.tiers.interface import Source
from shardline.tiers.nodes.reader import SegmentReader
from shardline.tiers.nodes.writer import SegmentWriter, coding_buffers
from shardline.tiers.stats import NodeStats


class NodeTier:
    def __init__(self, client: Client) -> None:
        self.reader = SegmentReader(client)
        self._client = client
        self._buffers = coding_buffers()

    def writer(
        self,
        save: SaveId,
        targets: Callable[[], NodeSet],
        stats: NodeStats | None = None,
        read: Source | None = None,
        seal: int | None = None,
        is_urgent: bool = False,
    ) -> SegmentWriter:
        return SegmentWriter(self._client, self._buffers, save, targets, stats, read, seal, is_urgent)
