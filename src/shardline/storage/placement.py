"""Which code a segment gets, and where its fragments go.

A failure domain is a set of nodes that fail together, such as the disks of one server. Each fragment of a new segment
goes to another domain, so it is the number of domains, and not of nodes, that bounds a stripe's width.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from fractions import Fraction
from functools import lru_cache

from shardline.format.segments import K_MAX, M_MAX

_GOLDEN_RATIO = (1 + 5**0.5) / 2


def choose_code(total_domains: int, usable_domains: int) -> tuple[int, int]:
    """Return k and m. At least k + 1 fragments must find a domain now; repair adds the rest later."""
    m = 2 if total_domains >= 5 else 1
    return min(K_MAX, total_domains - m, usable_domains - 1), m


def nodes_to_code_for(in_service: int, planned: int) -> int:
    """Stripes do not widen for more domains than were planned, so that one can come before another is drained.

    A store that was planned too small for the full parity grows into it instead.
    """
    return min(in_service, planned) if choose_code(planned, planned)[1] == M_MAX else in_service


@lru_cache(8)
def stripe_width(domain_sizes: tuple[int, ...], nodes_planned: int) -> int:
    """How many fragments a segment should get, where each domain has that many nodes in service.

    A stripe over all domains gives each the same bytes, which would fill the disks of a small domain long before the
    others. So of the widths that have the most parity, this takes the one that puts least on the fullest disk.
    """
    sizes = sorted(domain_sizes, reverse=True)
    planned = sum(sum(sizes[:count]) < nodes_planned for count in range(len(sizes)))
    widest = max(2, min(nodes_to_code_for(len(sizes), planned), K_MAX + M_MAX))
    m = choose_code(widest, widest)[1]

    def load_of_fullest_disk(width: int) -> Fraction:
        # The largest domains take one fragment each at most, and the nodes of the others share the rest.
        return max(Fraction(width - large, sum(sizes[large:]) or 1) for large in range(width)) / (width - m)

    return min((width for width in range(widest, 1, -1) if choose_code(width, width)[1] == m), key=load_of_fullest_disk)


def placement_order(domains: Mapping[str, str], number: int) -> list[str]:
    """The order in which the segment of that number tries the nodes, which are given with their domains."""
    ring = _ring(tuple(domains.items()))
    # Steps of the golden ratio spread both all segments and any few in a row evenly, on any number of nodes.
    first = int(number * _GOLDEN_RATIO % 1 * len(ring))
    return [*ring[first:], *ring[:first]]


def one_in_each_domain(nodes: Iterable[str], domains: Mapping[str, str], taken: Collection[str] = ()) -> list[str]:
    """The first of the nodes in each domain that is not `taken`."""
    firsts: dict[str, str] = {}
    for node in nodes:
        firsts.setdefault(domains[node], node)
    return [node for domain, node in firsts.items() if domain not in taken]


@lru_cache(8)
def _ring(domains: tuple[tuple[str, str], ...]) -> tuple[str, ...]:
    """Each domain's nodes lie at equal distances, so that neighbours are in different domains wherever they can be."""
    members = defaultdict(list)
    for node, domain in domains:
        members[domain].append(node)
    positions = {
        node: (number + rank / len(members)) / len(nodes)
        for rank, nodes in enumerate(members.values())
        for number, node in enumerate(nodes)
    }
    return tuple(sorted(positions, key=positions.__getitem__))
