"""Keeps the disks equally full. Pure.

Saves load each disk in proportion to its size, so they keep the disks level, but do not make them so. A small repair
prefers a disk that is new or was emptied. A large one uses all nodes, to restore the margin soon. The garbage collector
evens out the rest: it has fragments copied to emptier disks, and later deletes each duplicate from the fuller disk. So
a move never lowers a margin.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Container

import numpy as np

from shardline.coordinator.nodes.fragment_map import FragmentMap
from shardline.coordinator.nodes.health import NodeState
from shardline.format.records import SaveId
from shardline.protocol.node_api import Fragment, Rebuild

_UNDERFILLED = 0.75
"""A node is underfilled if it holds less than this much of its share of the fragments."""
_GAP = 0.06
"""A fragment moves only to a disk that is emptier by this part of its size. That leaves slack below ten points."""
_PART_OF_A_CHECKPOINT = 1 / 16
"""A batch moves fragments of at most this part of a checkpoint's segments, or its restore would lean on one disk."""


def underfilled(nodes: Collection[NodeState]) -> set[str]:
    """Return the addresses of the underfilled nodes. Free space would not tell, where nodes share a file system."""
    sizes = {node: node.node_report.total_bytes for node in nodes if node.node_report}
    listed = {node: sum(map(len, node.holdings.values())) for node in sizes}
    share = sum(listed.values()) / max(sum(sizes.values()), 1)
    return {node.address for node, size in sizes.items() if listed[node] < _UNDERFILLED * share * size}


class Batch:
    """Chooses fragments to copy, and counts each disk as if their old copies were deleted already.

    No receiver becomes as full as any donor of the batch was. So the collector, which deletes from the fuller disk,
    never undoes a copy. And every move makes the disks more level, so the moves come to an end.
    """

    def __init__(self, nodes: Collection[NodeState], excluded: Container[str]) -> None:
        """The nodes at the `excluded` addresses receive nothing."""
        reports = {node.address: node.node_report for node in nodes if node.node_report}
        self._sizes = {address: max(each.total_bytes, 1) for address, each in reports.items()}
        self._used = {address: 1 - each.free_bytes / self._sizes[address] for address, each in reports.items()}
        self._receivers = [node.address for node in nodes if node.address in reports and node.address not in excluded]
        self._emptiest_donor, self._fullest_receiver = math.inf, -math.inf

    @property
    def is_uneven(self) -> bool:
        fullest = max(self._used.values(), default=0)
        return any(fullest - self._used[each] > _GAP for each in self._receivers)

    def plan(
        self, save: SaveId, given_up: Container[tuple[str, int]], fragment_map: FragmentMap
    ) -> list[tuple[str, Rebuild]]:
        """Return each receiver's address and request. The map must be among the batch's nodes.

        `given_up` pairs an address with the id of a segment that the collector deleted there. It is not copied back.
        """
        is_whole = (fragment_map.lacking() == 0) & ~fragment_map.has_duplicates() & ~fragment_map.has_damage()
        # Go backwards, since the manifest's segments come first and are too small to be worth a move.
        whole, used = fragment_map.only(np.flatnonzero(is_whole)[::-1]), self._used
        copies, receivers = list[tuple[str, Rebuild]](), self._emptiest_first()
        for segment, holders in zip(whole.segments, whole.copies(), strict=True):
            indexes, by_domain = {node: index for index, node in holders}, defaultdict[str, list[str]](list)
            for node in indexes:
                by_domain[whole.domains[node]].append(node)
            fullest = max(indexes, key=used.__getitem__)
            for receiver in (node for node in receivers if node not in indexes and (node, segment.id) not in given_up):
                if used[fullest] - used[receiver] <= _GAP:
                    break
                # A domain that has its share of the stripe can only move a fragment between its own disks.
                neighbours = by_domain[whole.domains[receiver]]
                has_room = len(neighbours) < whole.limits[segment.width]
                donor = fullest if has_room else max(neighbours, key=used.__getitem__)
                if self._try_move(donor, receiver, segment.fragment_size):
                    copies.append((receiver, Rebuild(Fragment(save, segment, indexes[donor]), holders)))
                    receivers = self._emptiest_first()
                    break
            if len(copies) >= _PART_OF_A_CHECKPOINT * len(fragment_map.segments):
                break
        return copies

    def _emptiest_first(self) -> list[str]:
        return sorted(self._receivers, key=self._used.__getitem__)

    def _try_move(self, donor: str, receiver: str, size: int) -> bool:
        used = self._used
        donor_after = used[donor] - size / self._sizes[donor]
        receiver_after = used[receiver] + size / self._sizes[receiver]
        emptiest_donor = min(self._emptiest_donor, used[donor])
        fullest_receiver = max(self._fullest_receiver, receiver_after)
        if used[donor] - used[receiver] <= _GAP or receiver_after > donor_after or fullest_receiver >= emptiest_donor:
            return False
        self._emptiest_donor, self._fullest_receiver = emptiest_donor, fullest_receiver
        used[donor], used[receiver] = donor_after, receiver_after
        return True
