"""Finds out whether this host is cut off from the storage nodes, which the leader cannot see for itself.

Such a host can neither upload a snapshot nor read the last commit, so for it the store is not serving.
"""

import asyncio
from collections.abc import Callable

from shardline.errors import ShardlineError
from shardline.protocol.coordinator_api import NodeSet
from shardline.protocol.messages import Done
from shardline.protocol.node_api import Ping
from shardline.rpc.client import Client
from shardline.runtime import clock
from shardline.runtime.tasks import run_all

_PAUSE_SECONDS = 2.0
_NODES_ASKED = 8
_PADDING_BYTES = 10_000
"""More than a jumbo frame. A path with a wrong MTU carries small requests, and no checkpoint."""


class NodeReach:
    def __init__(self, client: Client) -> None:
        self.is_cut_off = False
        """Whether most of the nodes that the leader reaches did not answer this host."""
        self._client = client

    async def run(self, nodes_in_doubt: Callable[[], NodeSet | None]) -> None:
        """`nodes_in_doubt` gives the nodes for as long as a rescue depends on them, and otherwise None."""
        while True:
            await asyncio.sleep(_PAUSE_SECONDS)
            offered = sorted(nodes.domains_by_node()) if (nodes := nodes_in_doubt()) else []
            asked = clock.random().sample(offered, min(len(offered), _NODES_ASKED))
            self.is_cut_off = bool(asked) and 2 * sum(await run_all(map(self._answers, asked), len(asked))) < len(asked)

    async def _answers(self, node: str) -> bool:
        try:
            await self._client.call(node, Ping(bytes(_PADDING_BYTES)), Done, into=memoryview(bytearray(_PADDING_BYTES)))
        except ShardlineError:
            return False
        return True
