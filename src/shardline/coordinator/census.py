"""Which of some nodes hold which fragments of some segments. Pure, and a snapshot: threads may work on it."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import pairwise
from typing import Self

import numpy as np

from shardline.coordinator.node_state import NodeState, domain_sizes
from shardline.format.records import SaveId
from shardline.format.segments import K_MAX, M_MAX, Segment
from shardline.plan.boxes import Ints, Mask
from shardline.storage.holding import DAMAGED, Bits
from shardline.storage.redundancy import fragments_per_domain, tolerated_losses, well_placed

_INTACT_BITS = np.uint32((1 << DAMAGED) - 1)


@dataclass(frozen=True)
class Census:
    nodes: Sequence[NodeState]
    segments: Sequence[Segment]
    bits: Bits
    """A row for each node, and a column for each segment."""
    places: Mapping[NodeState, tuple[str, str]]
    """Each node's address and domain when the census was taken. The node itself may move while a thread works here."""
    limits: Sequence[int]
    """By a stripe's width, how many of its fragments count as in place in one domain.

    This follows from all the nodes that were counted at first. So a domain that is down or draining is not made up for
    by crowding the others, which would add nothing to the number of domains that may be lost.
    """

    @classmethod
    def take(cls, nodes: Iterable[NodeState], save: SaveId, segments: Sequence[Segment]) -> Self:
        nodes = list(nodes)
        ids = np.array([segment.id for segment in segments], np.int64)
        order = ids.argsort()  # searches in rising order are several times faster
        rising, bits = ids[order], np.zeros((len(nodes), len(ids)), np.uint32)
        for row, node in enumerate(nodes):
            if holding := node.holdings.get(save):
                bits[row, order] = holding.of(rising)
        sizes = domain_sizes(nodes)
        limits = [fragments_per_domain(width, sizes) for width in range(K_MAX + M_MAX + 1)]
        return cls(nodes, segments, bits, {node: (node.address, node.domain) for node in nodes}, limits)

    def among(self, nodes: Collection[NodeState]) -> "Census":
        rows = [row for row, node in enumerate(self.nodes) if node in nodes]
        return replace(self, nodes=[self.nodes[row] for row in rows], bits=self.bits[rows])

    def only(self, columns: Ints) -> "Census":
        return replace(self, segments=[self.segments[each] for each in columns.tolist()], bits=self.bits[:, columns])

    @cached_property
    def domains(self) -> dict[str, str]:
        """By address."""
        return dict(map(self.places.__getitem__, self.nodes))

    def tolerance(self) -> int:
        """How many more failure domains the segments can lose. Negative if too many fragments are lost already."""
        return int(self.tolerances().min())

    def tolerances(self) -> Ints:
        held, k = self._held_by_domain, np.array([segment.k for segment in self.segments], np.int64)
        indexes = np.bitwise_count(np.bitwise_or.reduce(held)).astype(np.int64)
        tolerated: Ints = np.minimum(indexes - k, M_MAX)
        # That is the answer for a segment with one copy of each fragment, each in another domain.
        if (is_irregular := self._has_copies | (np.count_nonzero(held, axis=0) != indexes)).any():
            tolerated[is_irregular] = tolerated_losses(held[:, is_irregular], k[is_irregular])
        return tolerated

    def lacking(self) -> Ints:
        """By how many fragments `intact` falls short of each segment's width."""
        widths = np.array([segment.width for segment in self.segments], np.int64)
        limits = np.array(self.limits, np.uint8)[widths]
        in_place: Ints = np.minimum(np.bitwise_count(self._held_by_domain), limits).sum(axis=0, dtype=np.int64)
        if self._has_copies.any():  # only these rare ones need to be worked out
            in_place[self._has_copies] = list(map(len, self.only(np.flatnonzero(self._has_copies)).intact()))
        return widths - in_place

    def unplaceable(self, writable: Collection[NodeState]) -> Ints:
        """How many fragments of each segment have no room. A node that cannot write has room only for what it holds."""
        widths = np.array([segment.width for segment in self.segments], np.int64)
        slots: dict[str, Ints | int] = {}
        for node, bits in zip(self.nodes, self.bits, strict=True):
            domain = self.places[node][1]
            slots[domain] = slots.get(domain, 0) + (1 if node in writable else np.sign(bits & _INTACT_BITS).astype(int))
        limits = np.array(self.limits, np.int64)[widths]
        short: Ints = np.maximum(widths - sum(np.minimum(each, limits) for each in slots.values()), 0)
        return short

    def readable(self) -> list[set[int]]:
        """For each segment, the indexes of its intact fragments, however crowded they are."""
        masks = (np.bitwise_or.reduce(self.bits) & _INTACT_BITS).tolist()
        indexes = {mask: {index for index in range(DAMAGED) if mask >> index & 1} for mask in set(masks)}
        return [indexes[mask] for mask in masks]

    def has_damage(self) -> Mask:
        is_so: Mask = np.bitwise_or.reduce(self.bits) > _INTACT_BITS
        return is_so

    def intact(self) -> list[dict[int, str]]:
        """For each segment, node addresses by fragment index, with no more in a domain than belong there."""
        rows = zip(self.segments, self._list(self.bits & _INTACT_BITS), strict=True)
        return [well_placed(holders, self.domains, self.limits[segment.width]) for segment, holders in rows]

    def damaged(self) -> list[dict[int, str]]:
        return list(map(dict, self._list(self.bits & ~_INTACT_BITS)))

    def copies(self) -> list[list[tuple[int, str]]]:
        """All that are worth a try, the best first: damaged ones are intact in most blocks, and nodes come back."""
        return self._list(self.bits, last=[not node.up for node in self.nodes])

    @cached_property
    def _held_by_domain(self) -> Bits:
        """The intact fragments, with a row for each domain."""
        rows = {domain: row for row, domain in enumerate({self.places[node][1] for node in self.nodes})}
        held = np.zeros((len(rows), len(self.segments)), np.uint32)
        for node, bits in zip(self.nodes, self.bits, strict=True):
            held[rows[self.places[node][1]]] |= bits
        held &= _INTACT_BITS
        return held

    @cached_property
    def _has_copies(self) -> Mask:
        """Whether each segment has some fragment in two domains."""
        held = self._held_by_domain
        is_so: Mask = np.bitwise_count(held).sum(axis=0) != np.bitwise_count(np.bitwise_or.reduce(held))
        return is_so

    def _list(self, bits: Bits, last: Sequence[bool] | None = None) -> list[list[tuple[int, str]]]:
        """For each segment, pairs of index and address in order of bit. The nodes that are marked come `last`."""
        node, segment = bits.nonzero()
        holder, bit = np.divmod(np.unpackbits(bits[node, segment].view(np.uint8), bitorder="little").nonzero()[0], 32)
        node, segment = node[holder], segment[holder]
        is_last = np.array(last or [False] * len(self.nodes), np.bool_)[node]
        order = ((2 * segment + is_last) * 32 + bit).argsort(kind="stable")
        # Few pairs are distinct, and a million tuples would take longer than all the rest.
        codes, numbers = np.unique((node * DAMAGED + bit % DAMAGED)[order], return_inverse=True)
        distinct = [(code % DAMAGED, self.places[self.nodes[code // DAMAGED]][0]) for code in codes.tolist()]
        pairs = list(map(distinct.__getitem__, numbers.tolist()))
        edges = segment[order].searchsorted(np.arange(len(self.segments) + 1)).tolist()
        return [pairs[start:stop] for start, stop in pairwise(edges)]
