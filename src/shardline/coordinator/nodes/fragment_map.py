"""Which nodes hold which fragments of some segments. A map never changes and does no I/O, so threads may use it."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache
from itertools import pairwise
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from shardline.coordinator.nodes.health import NodeState
from shardline.format.records import SaveId
from shardline.format.segments import K_MAX, M_MAX, Segment
from shardline.plan.bits import bit_counts
from shardline.plan.boxes import Ints, Mask
from shardline.protocol.listing import DAMAGED, Bits, unpack_holdings
from shardline.tiers.nodes.redundancy import fragments_per_domain, room_for, tolerated_losses, well_placed

_INTACT_BITS = np.uint32((1 << DAMAGED) - 1)

Place = tuple[str, str]
"""A node's address and domain."""


class _Sites:
    """The nodes' addresses and domains when a map was made. A `NodeState` may change while a thread uses the map."""

    def __init__(self, places: tuple[tuple[NodeState, str, str], ...]) -> None:
        self.listed = places
        self.nodes = [node for node, _, _ in places]
        self.addresses = [address for _, address, _ in places]
        self.places = {node: (address, domain) for node, address, domain in places}
        _, self.domain_numbers, sizes = np.unique(
            [domain for _, _, domain in places], return_inverse=True, return_counts=True
        )
        self.by_domain = self.domain_numbers.argsort(kind="stable")
        self.limits = [fragments_per_domain(width, sizes.tolist()) for width in range(K_MAX + M_MAX + 1)]

    def mark(self, nodes: Collection[NodeState]) -> Mask:
        """For each node, whether it is one of these. An extra False at the end serves the index -1, for no node."""
        return np.array([*map(set(nodes).__contains__, self.nodes), False])


_shared_sites = lru_cache(1)(_Sites)


def _list_places(nodes: Iterable[NodeState]) -> tuple[tuple[NodeState, str, str], ...]:
    return tuple([(node, node.address, node.domain) for node in nodes])


@dataclass(frozen=True)
class FragmentMap:
    """Its tables have a column for each segment, and a row for each of that segment's holders, and not for each node.

    Within a column, the holders of one domain are next to each other. The rows that are left over have no bits.
    """

    nodes: Sequence[NodeState]
    segments: Sequence[Segment]
    _sites: _Sites
    _holders: NDArray[np.int16]
    """Each holder's position in `_sites.nodes`, or -1 in a row that is left over."""
    _bits: Bits
    _is_same_domain: Mask
    """Whether the holder is in the domain of the one above it."""
    _k: Ints

    @classmethod
    def take(cls, nodes: Iterable[NodeState], save: SaveId, segments: Sequence[Segment]) -> Self:
        sites = _shared_sites(_list_places(nodes))
        holdings = [sites.nodes[number].holdings.get(save, b"") for number in sites.by_domain.tolist()]
        listing, ids, held = unpack_holdings(holdings)
        columns = _positions(ids, np.array([segment.id for segment in segments], np.int64))
        (found,) = np.nonzero(columns >= 0)
        found = found[columns[found].astype(np.min_scalar_type(len(segments))).argsort(kind="stable")]
        columns = columns[found]
        counts = np.bincount(columns, minlength=len(segments))
        rows, shape = np.arange(len(found)) - (counts.cumsum() - counts)[columns], (counts.max(initial=1), len(counts))
        holders, bits = np.full(shape, -1, np.int16), np.zeros(shape, np.uint32)
        holders[rows, columns], bits[rows, columns] = sites.by_domain[listing[found]], held[found]
        domains, is_same_domain = np.append(sites.domain_numbers, -1)[holders], np.zeros(shape, np.bool_)
        is_same_domain[1:] = (domains[1:] == domains[:-1]) & (domains[1:] >= 0)
        k = np.array([segment.k for segment in segments], np.int64)
        return cls(sites.nodes, segments, sites, holders, bits, is_same_domain, k)

    @property
    def places(self) -> Mapping[NodeState, Place]:
        return self._sites.places

    @property
    def limits(self) -> Sequence[int]:
        """For each stripe width, how many fragments of a stripe may count as well placed in one domain.

        It is computed from all the nodes given to `take`, and `among` does not change it. So repair does not crowd the
        other domains when one is down or draining, which would not let the store lose any more domains.
        """
        return self._sites.limits

    def is_outdated(self, nodes: Iterable[NodeState]) -> bool:
        """Whether these nodes, or their addresses or domains, differ from those that were given to `take`."""
        return self._sites.listed != _list_places(nodes)

    def among(self, nodes: Collection[NodeState]) -> "FragmentMap":
        kept = list(filter(set(nodes).__contains__, self.nodes))
        return replace(self, nodes=kept, _bits=self._bits * self._sites.mark(kept)[self._holders])

    def only(self, columns: Ints) -> "FragmentMap":
        tables = self._holders[:, columns], self._bits[:, columns], self._is_same_domain[:, columns], self._k[columns]
        return FragmentMap(self.nodes, [self.segments[each] for each in columns.tolist()], self._sites, *tables)

    @cached_property
    def domains(self) -> dict[str, str]:
        """Each node's failure domain, by its address."""
        return dict(map(self.places.__getitem__, self.nodes))

    def tolerance(self) -> int:
        """How many more failure domains the segments can lose. Negative if too many fragments are lost already."""
        return int(self.tolerances().min())

    def tolerances(self) -> Ints:
        held, k = self._held_by_domain, self._k
        indexes = bit_counts(np.bitwise_or.reduce(held)).astype(np.int64)
        tolerated: Ints = np.minimum(indexes - k, M_MAX)
        # That is the answer for a segment with one copy of each fragment, each in another domain.
        if (is_irregular := self._has_copies | (np.count_nonzero(held, axis=0) != indexes)).any():
            tolerated[is_irregular] = tolerated_losses(held[:, is_irregular], k[is_irregular])
        return tolerated

    def lacking(self) -> Ints:
        """By how many fragments `intact` falls short of each segment's width."""
        widths = np.array([segment.width for segment in self.segments], np.int64)
        limits = np.array(self.limits, np.uint8)[widths]
        in_place: Ints = np.minimum(bit_counts(self._held_by_domain), limits).sum(axis=0, dtype=np.int64)
        has_two_on_a_node = (bit_counts(self._bits & _INTACT_BITS) > 1).any(axis=0)
        if (is_irregular := self._has_copies | has_two_on_a_node).any():  # only these rare ones need to be worked out
            in_place[is_irregular] = list(map(len, self.only(np.flatnonzero(is_irregular)).intact()))
        return widths - in_place

    def unplaceable(self, writable: Collection[NodeState]) -> Ints:
        """How many fragments of each segment have no room. A node that cannot write has room only for what it holds."""
        widths = np.array([segment.width for segment in self.segments], np.int64)
        limits = np.array(self.limits, np.int64)[widths]
        sites, is_writable = self._sites, self._sites.mark(set(writable) & set(self.nodes))
        free = np.bincount(sites.domain_numbers[is_writable[:-1]], minlength=len(sites.nodes) + 1)
        room = np.array([np.minimum(free, limit).sum() for limit in self.limits], np.int64)[widths]
        is_stuck = ((self._bits & _INTACT_BITS) > 0) & ~is_writable[self._holders]
        left = np.maximum(limits - free[np.append(sites.domain_numbers, -1)[self._holders]], 0)
        room += np.minimum(self._by_domain(np.add, is_stuck.astype(np.int64)), left).sum(axis=0)
        # A second copy of a fragment fills no place, so count only the copies that repair takes to be in place.
        if len(irregular := np.flatnonzero(self.has_duplicates())):
            places = [self.places[node] for node in set(writable) & set(self.nodes)]
            for column, held in zip(irregular.tolist(), self.only(irregular).intact(), strict=True):
                usable = {*places, *((node, self.domains[node]) for node in held.values())}
                room[column] = room_for(limits[column], Counter(domain for _, domain in usable).values())
        short: Ints = np.maximum(widths - room, 0)
        return short

    def readable(self) -> list[set[int]]:
        """For each segment, the indexes of its intact fragments, however crowded they are."""
        masks = (np.bitwise_or.reduce(self._bits) & _INTACT_BITS).tolist()
        indexes = {mask: {index for index in range(DAMAGED) if mask >> index & 1} for mask in set(masks)}
        return [indexes[mask] for mask in masks]

    def has_damage(self) -> Mask:
        is_so: Mask = np.bitwise_or.reduce(self._bits) > _INTACT_BITS
        return is_so

    def has_duplicates(self) -> Mask:
        """Whether each segment has some fragment intact on two nodes."""
        held = self._bits & _INTACT_BITS
        is_so: Mask = bit_counts(held).sum(axis=0) != bit_counts(np.bitwise_or.reduce(held))
        return is_so

    def shares_a_fragment_with(self, other: "FragmentMap") -> bool:
        """Both maps are of the same segments, `among` different nodes."""
        return bool((np.bitwise_or.reduce(self._bits) & np.bitwise_or.reduce(other._bits) & _INTACT_BITS).any())

    def intact(self) -> list[dict[int, str]]:
        """For each segment, node addresses by fragment index, with one fragment per node and `limits` per domain."""
        rows = zip(self.segments, self._list(self._bits & _INTACT_BITS), strict=True)
        return [well_placed(holders, self.domains, self.limits[segment.width]) for segment, holders in rows]

    def intact_copies(self) -> list[list[tuple[int, str]]]:
        """For each segment, the index and address of every intact copy of a fragment."""
        return self._list(self._bits & _INTACT_BITS)

    def damaged(self) -> list[dict[int, str]]:
        return list(map(dict, self._list(self._bits & ~_INTACT_BITS)))

    def copies(self, slow: Collection[NodeState] = ()) -> list[list[tuple[int, str]]]:
        """For each segment, the index and address of every known copy of a fragment, in the order to try them.

        Intact copies come first, and last among them those on `slow` nodes. Damaged ones follow, since most of their
        blocks are good. Copies on nodes that are down come last, since the node may be back.
        """
        return self._list(self._bits, [node for node in self.nodes if not node.up], slow)

    @cached_property
    def _held_by_domain(self) -> Bits:
        """The intact fragments, with all of a domain's in one row."""
        return self._by_domain(np.bitwise_or, self._bits & _INTACT_BITS)

    @cached_property
    def _has_copies(self) -> Mask:
        """Whether each segment has some fragment in two domains."""
        held = self._held_by_domain
        is_so: Mask = bit_counts(held).sum(axis=0) != bit_counts(np.bitwise_or.reduce(held))
        return is_so

    def _by_domain(self, combine: np.ufunc, table: NDArray[Any]) -> NDArray[Any]:
        """Change the table, so that the first holder in each domain has the values of all, and the others have 0."""
        for row in np.flatnonzero(self._is_same_domain.any(axis=1))[::-1].tolist():
            table[row - 1] = combine(table[row - 1], table[row] * self._is_same_domain[row])
            table[row, self._is_same_domain[row]] = 0
        return table

    def _list(
        self, bits: Bits, last: Collection[NodeState] = (), slow: Collection[NodeState] = ()
    ) -> list[list[tuple[int, str]]]:
        """For each segment, pairs of index and address in order of bit, but with some nodes `last`."""
        row, segment = bits.nonzero()
        holder, bit = np.divmod(np.unpackbits(bits[row, segment].view(np.uint8), bitorder="little").nonzero()[0], 32)
        node, segment = self._holders[row, segment][holder].astype(np.int64), segment[holder]
        rank = 4 * self._sites.mark(last)[node] + 2 * (bit >= DAMAGED) + self._sites.mark(slow)[node]
        order = (((8 * segment + rank) * 32 + bit) * len(self._sites.nodes) + node).argsort()
        # Few pairs are distinct, and a million tuples would take longer than all the rest.
        codes, numbers = np.unique((node * DAMAGED + bit % DAMAGED)[order], return_inverse=True)
        distinct = [(code % DAMAGED, self._sites.addresses[code // DAMAGED]) for code in codes.tolist()]
        pairs = list(map(distinct.__getitem__, numbers.tolist()))
        edges = segment[order].searchsorted(np.arange(len(self.segments) + 1)).tolist()
        return [pairs[start:stop] for start, stop in pairwise(edges)]


def _positions(ids: Ints, among: Ints) -> Ints:
    """The position of each id in `among`, or -1 if it is not there."""
    order = np.append(among.argsort(), -1)
    rising = np.append(among, -1)[order]
    places = rising[:-1].searchsorted(ids)
    return np.where(rising[places] == ids, order[places], -1)
