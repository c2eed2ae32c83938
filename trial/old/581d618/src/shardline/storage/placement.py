"""Which code a segment gets, and how safe its fragments make it."""

from collections.abc import Iterable

from shardline.format.segments import K_MAX


def choose_code(total_nodes: int, usable_nodes: int) -> tuple[int, int]:
    """Return k and m. At least k + 1 fragments must find a node now; repair adds the rest later."""
    m = 2 if total_nodes >= 5 else 1
    return min(K_MAX, total_nodes - m, usable_nodes - 1), m


def distinct_holders(holders: Iterable[tuple[int, str]]) -> dict[int, str]:
    """Keep pairs of fragment index and node so that no index and no node counts twice."""
    chosen: dict[int, str] = {}
    for index, node in holders:
        if index not in chosen and node not in chosen.values():
            chosen[index] = node
    return chosen
