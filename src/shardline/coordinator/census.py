"""Which of some nodes hold which fragments of some segments. Pure, and a snapshot: threads may work on it."""

from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import Self

import numpy as np

from shardline.coordinator.node_state import NodeState
from shardline.format.records import SaveId
from shardline.format.segments import Segment
from shardline.plan.boxes import Ints, Mask
from shardline.storage.holding import DAMAGED, Bits
from shardline.storage.placement import distinct_holders

_INTACT_BITS = np.uint32((1 << DAMAGED) - 1)


@dataclass(frozen=True)
class Census:
    nodes: Sequence[NodeState]
    segments: Sequence[Segment]
    bits: Bits
    """A row for each node, and a column for each segment."""

    @classmethod
    def take(cls, nodes: Iterable[NodeState], save: SaveId, segments: Sequence[Segment]) -> Self:
        nodes = list(nodes)
        ids = np.array([segment.id for segment in segments], np.int64)
        order = ids.argsort()  # searches in rising order are several times faster
        rising, bits = ids[order], np.zeros((len(nodes), len(ids)), np.uint32)
        for row, node in enumerate(nodes):
            if holding := node.holdings.get(save):
                bits[row, order] = holding.of(rising)
        return cls(nodes, segments, bits)

    def among(self, nodes: Collection[NodeState]) -> "Census":
        rows = [row for row, node in enumerate(self.nodes) if node in nodes]
        return Census([self.nodes[row] for row in rows], self.segments, self.bits[rows])

    def only(self, is_wanted: Mask) -> "Census":
        columns = np.flatnonzero(is_wanted)
        return Census(self.nodes, [self.segments[each] for each in columns.tolist()], self.bits[:, columns])

    def tolerance(self) -> int:
        """How many more of the nodes the segments can lose. Negative if too many are lost already."""
        return int((self._spread() - [segment.k for segment in self.segments]).min())

    def lacking(self) -> Ints:
        """By how many fragments each segment falls short of its full width."""
        return np.array([segment.width for segment in self.segments], np.int64) - self._spread()

    def has_damage(self) -> Mask:
        is_so: Mask = np.bitwise_or.reduce(self.bits) > _INTACT_BITS
        return is_so

    def intact(self) -> list[dict[int, str]]:
        """For each segment, node addresses by fragment index, with no node twice."""
        return list(map(distinct_holders, self._list(self.bits & _INTACT_BITS)))

    def damaged(self) -> list[dict[int, str]]:
        return list(map(dict, self._list(self.bits & ~_INTACT_BITS)))

    def copies(self) -> list[list[tuple[int, str]]]:
        """All that are worth a try, the best first: damaged ones are intact in most blocks, and nodes come back."""
        return self._list(self.bits, last=[not node.up for node in self.nodes])

    def _spread(self) -> Ints:
        """The sizes of `intact`, which only the rare segment with an index or a node twice needs to be worked out."""
        bits = self.bits & _INTACT_BITS
        copies: Ints = np.bitwise_count(bits).sum(axis=0, dtype=np.int64)
        indexes, nodes = np.bitwise_count(np.bitwise_or.reduce(bits)), np.count_nonzero(bits, axis=0)
        if (has_twins := (copies != indexes) | (copies != nodes)).any():
            copies[has_twins] = list(map(len, self.only(has_twins).intact()))
        return copies

    def _list(self, bits: Bits, last: Sequence[bool] | None = None) -> list[list[tuple[int, str]]]:
        """For each segment, pairs of index and address in order of bit. The nodes that are marked come `last`."""
        node, segment = bits.nonzero()
        holder, bit = np.divmod(np.unpackbits(bits[node, segment].view(np.uint8), bitorder="little").nonzero()[0], 32)
        node, segment = node[holder], segment[holder]
        is_last = np.array(last or [False] * len(self.nodes), np.bool_)[node]
        order = ((2 * segment + is_last) * 32 + bit).argsort(kind="stable")
        # Few pairs are distinct, and a million tuples would take longer than all the rest.
        codes, numbers = np.unique((node * DAMAGED + bit % DAMAGED)[order], return_inverse=True)
        distinct = [(code % DAMAGED, self.nodes[code // DAMAGED].address) for code in codes.tolist()]
        pairs = list(map(distinct.__getitem__, numbers.tolist()))
        edges = segment[order].searchsorted(np.arange(len(self.segments) + 1)).tolist()
        return [pairs[start:stop] for start, stop in pairwise(edges)]
