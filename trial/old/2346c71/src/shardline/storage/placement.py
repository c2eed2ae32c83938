"""Which code a segment gets, and where its fragments go.

A failure domain is a set of nodes that fail together, such as the disks of one server. Each fragment of a new segment
goes to a different domain, so the number of domains, not of nodes, bounds a stripe's width. A domain takes two
fragments only if there are too few domains for a second parity fragment.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from fractions import Fraction
from functools import lru_cache
from heapq import heappop, heappush
from random import Random
from typing import NamedTuple

from shardline.format.segments import K_MAX, M_MAX

_STRIPES_IN_A_DEAL = 1024
"""A host must compute all stripes before its own, so the sequence (a "deal") starts afresh after this many."""
_EXACT_PERIODS = 8
"""In so many first periods of a deal, a nearly full disk has only enough jitter to break ties."""
_TIE_JITTER = 0.001
_DOMAINS_FOR_FULL_PARITY = 5
_Due = tuple[float, int, str, str, int]
"""When a node is next due, and in which of its periods; then the node, its domain and its weight."""


class Stripe(NamedTuple):
    k: int
    m: int
    per_domain: int
    """The most fragments that one domain may take."""

    @property
    def needed(self) -> int:
        """With this many fragments durable, the segment survives the loss of any domain."""
        return self.k + self.per_domain


def choose_code(total_domains: int, usable_domains: int) -> tuple[int, int]:
    """Return k and m. At least k + 1 fragments must find a domain now; repair adds the rest later."""
    m = 2 if total_domains >= _DOMAINS_FOR_FULL_PARITY else 1
    return min(K_MAX, total_domains - m, usable_domains - 1), m


def choose_stripe(total_domains: int, usable_sizes: Collection[int]) -> Stripe:
    """`usable_sizes` says how many nodes take writes in each domain that has any.

    With 2+1 on three servers, two disks that die in different servers lose the segment. 4+2 with two fragments in each
    server stores the same bytes, and survives that as well as the loss of a server. It is not used while some domain
    would get none of the stripe, because repair would then spread the pairs and so copy half of them.
    """
    k, m = choose_code(total_domains, len(usable_sizes))
    if m == 1 and len(usable_sizes) == k + m and min(usable_sizes, default=0) >= 2:
        return Stripe(2 * k, 2, 2)
    return Stripe(k, m, 1)


def nodes_to_code_for(in_service: int, planned: int) -> int:
    """Return how many domains to code for. Extra ones do not count, so one can be added before another is drained.

    They do count in a store that was planned too small for the full parity, which can so grow into it.
    """
    return min(in_service, planned) if choose_code(planned, planned)[1] == M_MAX else in_service


@lru_cache(8)
def stripe_width(domain_sizes: tuple[int, ...], nodes_planned: int) -> int:
    """How many domains a segment should lie in, where each domain has that many nodes in service.

    A stripe over all domains gives each the same bytes, which would fill the disks of a small domain long before the
    others. So of the widths that have the most parity, this takes the one that puts least on the fullest disk.
    """
    sizes = sorted(domain_sizes, reverse=True)
    planned = sum(sum(sizes[:count]) < nodes_planned for count in range(len(sizes)))
    if sum(sizes[-_DOMAINS_FOR_FULL_PARITY:]) <= nodes_planned:  # A large domain may be there to replace another.
        planned = max(planned, _DOMAINS_FOR_FULL_PARITY)
    widest = max(2, min(nodes_to_code_for(len(sizes), planned), K_MAX + M_MAX))
    m = choose_code(widest, widest)[1]

    def load_of_fullest_disk(width: int) -> Fraction:
        # The largest domains take one fragment each at most, and the nodes of the others share the rest.
        return max(Fraction(width - large, sum(sizes[large:]) or 1) for large in range(width)) / (width - m)

    return min((width for width in range(widest, 1, -1) if choose_code(width, width)[1] == m), key=load_of_fullest_disk)


def placement_order(
    domains: Mapping[str, str],
    weights: Mapping[str, int],
    stripe: Stripe,
    seed: str,
    number: int,
    nearly_full: Collection[str] = (),
) -> list[str]:
    """The order in which the segment of that number tries the nodes, which are given with their domains.

    The nodes of its stripe come first, and then the others as substitutes. Hosts that have the same nodes and seed
    compute the same stripes, so together they load each node by its weight without asking anyone.
    """
    deal, turn = divmod(number, _STRIPES_IN_A_DEAL)
    nodes = tuple((node, domain, weights.get(node, 1)) for node, domain in domains.items())
    dealt = _deal(nodes, frozenset(nearly_full), stripe, f"{seed} {deal}", 1 << turn.bit_length())[turn]
    draw = Random(f"{seed} {deal} {turn}")
    waits = {node: draw.expovariate(weight) for node, _, weight in nodes if node not in dealt}
    return [*dealt, *sorted(waits, key=waits.__getitem__)]


def first_with_room(
    nodes: Iterable[str], domains: Mapping[str, str], per_domain: int, taken: Iterable[str] = ()
) -> list[str]:
    """The first `per_domain` of the nodes in each domain, and one fewer for each time that it is in `taken`."""
    used, chosen = Counter(taken), []
    for node in nodes:
        if (count := used.get(domains[node], 0)) < per_domain:
            used[domains[node]] = count + 1
            chosen.append(node)
    return chosen


@lru_cache(8)
def _deal(
    nodes: tuple[tuple[str, str, int], ...], nearly_full: frozenset[str], stripe: Stripe, seed: str, count: int
) -> list[list[str]]:
    """The first `count` stripes, by stride scheduling with jitter.

    A node is due once in each period of 1 / weight, which keeps its load within a fragment or two of its share. It is
    due at a random moment of the period, so its partners vary, and the repair of a lost node reads from all the others.

    In a save of few segments, one fragment too many can fill a nearly full disk. So at first such a disk is due at the
    end of its period, and each stripe takes the disks that will then have used the least part of their room.
    """

    def due_in(period: int, node: str, domain: str, weight: int) -> _Due:
        is_exact = period < _EXACT_PERIODS and node in nearly_full
        moment = 1 - _TIE_JITTER * draw.random() if is_exact else draw.random()
        return (period + moment) / weight, period, node, domain, weight

    draw, stripes, parities = Random(seed), [], dict.fromkeys((node for node, _, _ in nodes), 0.0)
    queue = sorted(due_in(0, node, domain, weight) for node, domain, weight in nodes)
    for _ in range(count):
        chosen, passed_over, taken = list[_Due](), list[_Due](), list[str]()
        while queue and len(chosen) < stripe.k + stripe.m:
            _, period, node, domain, weight = due = heappop(queue)
            if taken.count(domain) < stripe.per_domain:
                taken.append(domain)
                chosen.append(due_in(period + 1, node, domain, weight))
            else:
                passed_over.append(due)
        for due in chosen + passed_over:
            heappush(queue, due)
        # Restores normally read no parity. To even out reads, give it to the nodes that have had least of it.
        chosen.sort(key=lambda due: -parities[due[2]])
        for _, _, node, _, weight in chosen[stripe.k :]:
            parities[node] += 1 / weight
        stripes.append([node for _, _, node, _, _ in chosen])
    return stripes
