"""Which storage nodes and hosts a coordinator is in touch with.

The leader and its standbys measure this in the same way, so that their figures can be compared (transfer.py). A node
counts if it answers a ping, whatever the state of its disk, since another leader would find the same disk.

The nodes' calls also tell a store from a copy of it that has the same token. The copy's catalog has the addresses of
the real leader and the real nodes, but no real node calls the copy's coordinator, and no copied node the real one.
"""

import asyncio
import math
from itertools import islice

from shardline.errors import ShardlineError
from shardline.limits import SILENT_NODE_SECONDS
from shardline.protocol.coordinator_api import CALLERS_MAX, Heartbeat, NodeHeartbeat
from shardline.protocol.messages import Done
from shardline.protocol.node_api import Ping
from shardline.rpc.client import Client
from shardline.rpc.config import named
from shardline.runtime import clock
from shardline.runtime.tasks import TaskScope

_PING_SECONDS = 1.0
_PADDING_BYTES, _PADDING_SECONDS = 10_000, 5.0
"""A path with a wrong MTU carries small pings, and no record copy. So some are larger than a jumbo frame."""
_HOSTS_MAX = 1 << 16
_PROCESSES_REMEMBERED = 1 << 14


class Connectivity:
    """Other threads may ask it. If the event loop hangs, `nodes` and `count_hosts` dwindle to none."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._background = TaskScope()
        self._announced_at: dict[tuple[str, str], float] = {}
        """By the node's name and address."""
        self._answered_at: dict[tuple[str, str], float] = {}
        self._unanswered: set[tuple[str, str]] = set()
        self._host_expires_at: dict[int, float] = {}
        self._callers: dict[int, None] = {}
        """The `process_id` of each node that has called, in the order of their last calls."""

    def nodes(self) -> set[str]:
        oldest = clock.now() - SILENT_NODE_SECONDS
        return {name for (name, _), answered_at in self._answered_at.copy().items() if answered_at > oldest}

    def unanswering(self) -> set[str]:
        """The nodes that call, but have not answered their last ping."""
        return {name for name, _ in self._unanswered.copy()}

    def count_hosts(self) -> int:
        now = clock.now()
        return sum(expires_at > now for expires_at in self._host_expires_at.copy().values())

    def was_called_by(self, process_id: int) -> bool:
        return process_id in self._callers

    def last_callers(self) -> list[int]:
        return list(islice(reversed(self._callers), CALLERS_MAX))

    def hear_node(self, heartbeat: NodeHeartbeat) -> None:
        name, address = heartbeat.name, heartbeat.address
        self._callers.pop(heartbeat.process_id, None)
        self._callers[heartbeat.process_id] = None
        if len(self._callers) > _PROCESSES_REMEMBERED:
            del self._callers[next(iter(self._callers))]
        if (name, address) not in self._announced_at:
            self._background.keep_running(lambda: self._keep_pinging(name, address))
        self._announced_at[name, address] = clock.now()

    def hear_host(self, heartbeat: Heartbeat) -> None:
        if heartbeat.host in self._host_expires_at or len(self._host_expires_at) < _HOSTS_MAX:
            self._host_expires_at[heartbeat.host] = clock.now() + heartbeat.valid_seconds

    async def run(self) -> None:
        try:
            while True:
                await asyncio.sleep(SILENT_NODE_SECONDS)
                now = clock.now()
                self._host_expires_at = {host: at for host, at in self._host_expires_at.items() if at > now}
        finally:
            await self._background.close()

    async def _keep_pinging(self, name: str, address: str) -> None:
        """Ping a node for as long as it calls us. Its calls do not show that this coordinator can call it."""
        padded_at = -math.inf
        while clock.now() - self._announced_at[name, address] < SILENT_NODE_SECONDS:
            padding = bytearray(_PADDING_BYTES if clock.now() - padded_at > _PADDING_SECONDS else 0)
            try:
                into = memoryview(padding) if padding else None
                await self._client.call(named(name, address), Ping(bytes(padding)), Done, into=into)
            except ShardlineError:
                self._unanswered.add((name, address))
            else:
                self._unanswered.discard((name, address))
                self._answered_at[name, address] = clock.now()
                padded_at = clock.now() if padding else padded_at
            await asyncio.sleep(_PING_SECONDS)
        del self._announced_at[name, address]
        self._unanswered.discard((name, address))
        self._answered_at.pop((name, address), None)
        self._client.hang_up(named(name, address))
