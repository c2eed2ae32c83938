"""Works out how safe a segment is, given which failure domains hold its fragments. It does no I/O."""

from collections import defaultdict
from collections.abc import Collection, Hashable, Iterable, Mapping
from functools import lru_cache
from itertools import combinations, count

import numpy as np

from shardline.format.segments import M_MAX
from shardline.plan.bits import bit_counts
from shardline.plan.boxes import Ints
from shardline.protocol.listing import Bits

_SINK = object()


def tolerated_losses(held: Bits, k: Ints) -> Ints:
    """How many domains each segment can lose, whichever they are. Negative if it lacks that many fragments already.

    `held` has a row for each domain and a column for each segment, with a bit for each intact fragment. No more than
    `M_MAX` losses are tried, since no code promises more.
    """
    rows = np.sort(held, axis=0)  # brings the few domains that hold anything of a segment to the same few rows
    rows = rows[rows.any(axis=1)]

    def surplus_without(lost: Collection[int]) -> Ints:
        left = np.bitwise_or.reduce(rows[[row for row in range(len(rows)) if row not in lost]])
        surplus: Ints = bit_counts(left).astype(np.int64) - k
        return surplus

    tolerated = np.minimum(surplus_without(()), 0)
    for losses in range(1, min(M_MAX + 1, len(rows))):
        tolerated += np.all([surplus_without(lost) >= 0 for lost in combinations(range(len(rows)), losses)], axis=0)
    return tolerated


def tolerance_of(k: int, domains: Mapping[str, str], intact: Iterable[tuple[int, str]]) -> int:
    """`tolerated_losses` for one segment, given the index and the node of each intact copy."""
    held = defaultdict[str, int](int)
    for index, node in intact:
        held[domains.get(node, node)] |= 1 << index
    return _tolerance_of(tuple(sorted(held.values())), k)


@lru_cache(1024)
def _tolerance_of(held_by_domain: tuple[int, ...], k: int) -> int:
    return int(tolerated_losses(np.array(held_by_domain, np.uint32)[:, None], np.array([k]))[0])


def fragments_per_domain(width: int, domain_sizes: Collection[int]) -> int:
    """The most that one domain must hold of a stripe that is spread as well as it can be, with one on a node.

    That is one, unless the stripe is wider than the store has domains.
    """
    return next(limit for limit in count(1) if room_for(limit, domain_sizes) >= min(width, sum(domain_sizes)))


def room_for(limit: int, domain_sizes: Iterable[int]) -> int:
    return sum(min(limit, size) for size in domain_sizes)


def well_placed(holders: Collection[tuple[int, str]], domains: Mapping[str, str], limit: int) -> dict[int, str]:
    """Keep the most pairs of fragment index and node that have no index or node twice, and at most `limit` in a domain.

    Taking the first that fit would not do: it can overlook the very copy that repair has made to spread the segment.
    So this finds a maximum flow from the indexes, through their nodes and the nodes' domains.
    """
    chosen, nodes = dict(holders), dict.fromkeys(node for _, node in holders)
    used = [domains[node] for node in nodes]
    is_spread = len(set(used)) == len(used) or max(map(used.count, used)) <= limit
    if is_spread and len(chosen) == len(holders) == len(nodes):
        return chosen
    edges = defaultdict[Hashable, list[Hashable]](list)
    for index, node in holders:
        edges[index].append(node)
    for node in nodes:
        edges[node].append(domain := ("domain", domains[node]))  # a domain may have the same name as a node
        edges[domain] = [_SINK] * limit

    def augment(start: Hashable, seen: set[Hashable]) -> bool:
        """Find a path to the sink, and turn its edges around, so that a later path can undo this one's choices."""
        seen.add(start)
        for end in edges[start]:
            if end is _SINK or (end not in seen and augment(end, seen)):
                edges[start].remove(end)
                edges[end].append(start)
                return True
        return False

    for index in chosen:
        augment(index, set())
    return {index: node for index, node in holders if index in edges[node]}
