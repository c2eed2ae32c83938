"""Says which nodes served a save or a restore badly. `report` prints this, and the leader acts on it."""

from statistics import median_low
from typing import NamedTuple

from shardline.format.timeline import NodeLane, Timeline, name_seconds

_NOTABLE_SECONDS = 0.25
_TIMES_TYPICAL = 3
_LOST_FRACTION = 0.2
"""A node is blamed if it loses more of its requests than this. On a busy network, any node loses a few."""
_UNSERVED_FRACTION = 0.03
"""A node is out of reach if it took nothing from more of the hosts than this. A few may have asked only once."""


class Blame(NamedTuple):
    node: NodeLane
    seconds: float
    """How much longer its requests took than those of the typical node."""
    sentence: str


def blame_nodes(timeline: Timeline) -> list[Blame]:
    """Return the nodes to blame, with the likeliest cause first.

    Hosts give up on a bad node, so its requests need not be the longest. The longest may be those of a healthy node
    that took over its work. So lost requests weigh more than slow ones.
    """
    typical = median_low([node.mean_seconds for node in timeline.nodes if node.requests > node.failed] or [0])
    typical_unserved = median_low([node.hosts_unserved for node in timeline.nodes if node.requests] or [0])
    unserved_max = max(_UNSERVED_FRACTION * len(timeline.hosts), _TIMES_TYPICAL * typical_unserved, 1)
    found = []
    for node in timeline.nodes:
        behind = max(node.mean_seconds - typical, 0)
        is_slow = behind > _NOTABLE_SECONDS and node.mean_seconds > _TIMES_TYPICAL * typical
        # A restore also asks nodes that it turns out not to need, so only a save can tell this.
        is_out_of_reach = timeline.kind != "restore" and node.hosts_unserved > unserved_max
        if is_slow or is_out_of_reach or node.lost > _LOST_FRACTION * node.requests:
            sentence = _describe(node, typical if is_slow else None)
            if is_out_of_reach:
                sentence += f" It took nothing from {node.hosts_unserved} of the {len(timeline.hosts)} hosts."
            found.append(Blame(node, behind, sentence))
    return sorted(found, key=lambda each: (-each.node.lost / each.node.requests, -each.seconds))


def _describe(node: NodeLane, typical: float | None) -> str:
    counts = (node.failed, "failed"), (node.outrun, "were given up")
    lost = [f"{count} of its {node.requests} requests {what}" for count, what in counts if count]
    if typical is None:
        return f"Node {node.name}: {' and '.join(lost)}."
    pace = f"took {name_seconds(node.mean_seconds)} a request, against {name_seconds(typical)} on the typical node"
    return f"Node {node.name} {', and '.join([pace, *lost])}."
