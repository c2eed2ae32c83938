"""How much of each disk repair leaves free. Pure.

Retention deletes a checkpoint only after the next one has committed. So if repair filled the disks, no save could
commit, nothing would be deleted, and the store would stay full for good.

That danger comes from squeezing one disk's share onto the others, be that disk absent, smaller than before or unable to
take it. So the room is not kept on a new disk that is still the emptier, nor against a stripe that needs every node.
It also gives way to a segment that has no margin left.
"""

import statistics
from collections.abc import Collection, Iterable

from shardline.coordinator.nodes.health import NodeState
from shardline.format.records import Checkpoint, Run
from shardline.limits import RESERVED_BYTES

_SAVES = 2
"""Room is kept for the next save, and one more as slack for uneven placement, a pinned checkpoint or a second run."""
_PART_KEPT_ON_A_NEW_DISK = 0.75
"""Of what the other disks have free. It is less than all, since no two disks hold quite the same."""


def headroom_fraction(runs: Iterable[Run], nodes: Iterable[NodeState]) -> float:
    """The part of these nodes' disks that the next saves of the largest run would take.

    Saves load each node in proportion to its size, so one fraction serves for all.
    """
    largest = max((_stored_bytes(run.checkpoints[-1]) for run in runs if run.checkpoints), default=0)
    total = sum(node.node_report.total_bytes for node in nodes if node.node_report)
    return _SAVES * largest / total if total else 0


def headroom_of_new_disks(fraction: float, others: Collection[NodeState]) -> float:
    """A new disk takes what the old one held, so it may become about as full as the others, beside which saves work."""
    reports = [node.node_report for node in others if node.node_report]
    free = [(each.free_bytes - RESERVED_BYTES) / max(each.total_bytes, 1) for each in reports]
    return min(fraction, _PART_KEPT_ON_A_NEW_DISK * max(statistics.median(free), 0)) if free else fraction


def headroom_of_old_disks(fraction: float, nodes: Collection[NodeState]) -> float:
    """The slack gives way, but never the room for one save, while each of the store's `nodes` can take its own share.

    Repair then only puts back what some disk has lost.
    """
    lesser = max(fraction / _SAVES, headroom_of_new_disks(fraction, nodes))
    are_able = (
        each.up and each.is_writable and not each.is_draining and not is_short_of_room(each, lesser) for each in nodes
    )
    return lesser if all(are_able) else fraction


def is_short_of_room(node: NodeState, fraction: float, unreported_bytes: int = 0) -> bool:
    """`unreported_bytes` are those that the node may have taken since it last said how much it has free."""
    if node.node_report is None:
        return False
    return node.node_report.free_bytes - unreported_bytes < RESERVED_BYTES + fraction * node.node_report.total_bytes


def _stored_bytes(checkpoint: Checkpoint) -> float:
    """The size with parity. The record lacks the data's k and m, but the manifest was written with the same."""
    return checkpoint.size * max((each.width / each.k for each in checkpoint.manifest), default=1)
