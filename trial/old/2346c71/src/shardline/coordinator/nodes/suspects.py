"""Remembers the nodes that look well to the leader but serve the hosts badly, so that later saves go around them.

Only the hosts can tell that a node's link is slow, or that it is cut off from some of them, and only by writing to it.
So a suspect sits out a few saves and is then tried again. Each time that it fails again, it sits out twice as many.
"""

import logging
from collections.abc import Mapping
from dataclasses import dataclass

from shardline.coordinator.nodes.health import NodeState, count_domains
from shardline.format.timeline import Timeline
from shardline.storage.blame import blame_nodes

log = logging.getLogger(__name__)

_SAVES_MIN, _SAVES_MAX = 4, 64
"""At a save every 20 minutes, a node that has been mended is used again within a day, or at once if it is restarted."""
_REQUESTS_MIN = 4
"""A save with fewer requests than this to a node neither blames nor clears it."""
_DOMAINS_FOR_EACH_SUSPECT = 8
"""If more nodes seem bad than this allows, the cause lies elsewhere, and avoiding them would only slow saves down."""


@dataclass
class Suspicion:
    reason: str
    process_id: int | None
    saves: int
    """How many it has to sit out."""
    saves_left: int


class Suspects:
    def __init__(self, nodes: Mapping[str, NodeState]) -> None:
        self._nodes = nodes
        self._suspicions: dict[str, Suspicion] = {}

    def all(self) -> dict[str, Suspicion]:
        """By the node's name. One that has been restarted since is no longer suspected."""
        return {
            name: each
            for name, each in self._suspicions.items()
            if name in self._nodes and self._nodes[name].process_id == each.process_id
        }

    def avoided(self) -> dict[str, str]:
        """The reason, for each node that the next save should go around."""
        return {name: each.reason for name, each in self.all().items() if each.saves_left}

    def learn(self, timeline: Timeline, began: float) -> None:
        """Take in what the hosts made of the nodes, in a save that `began` then by the leader's clock."""
        before = self.all()
        tried = {lane.name for lane in timeline.nodes if lane.requests >= _REQUESTS_MIN}
        self._suspicions = {name: each for name, each in before.items() if name not in tried}
        for each in self._suspicions.values():
            each.saves_left = max(each.saves_left - 1, 0)
        for lane, _, reason in blame_nodes(timeline):
            node = self._nodes.get(lane.name)
            # If the leader itself saw the node fail during the save, its polls will also show when the node is well
            # again. A suspicion would only keep the node out of use for longer.
            if node and node.name in tried and node.troubled_at < began and self._has_room_for(node):
                saves = min(2 * before[node.name].saves, _SAVES_MAX) if node.name in before else _SAVES_MIN
                self._suspicions[node.name] = Suspicion(reason, node.process_id, saves, saves)
                log.warning("%s The next %d saves go around it where they can.", reason, saves)
        for name in sorted(before.keys() - self._suspicions.keys()):
            log.info("%s is no longer suspected", name)

    def _has_room_for(self, node: NodeState) -> bool:
        most = max(1, count_domains(self._nodes.values()) // _DOMAINS_FOR_EACH_SUSPECT)
        return count_domains([node, *(self._nodes[name] for name in self.avoided())]) <= most
