"""Which code a segment gets, and how safe its fragments make it."""

from collections.abc import Iterable

from shardline.format.segments import K_MAX, M_MAX


def choose_code(total_nodes: int, usable_nodes: int) -> tuple[int, int]:
    """Return k and m. At least k + 1 fragments must find a node now; repair adds the rest later."""
    m = 2 if total_nodes >= 5 else 1
    return min(K_MAX, total_nodes - m, usable_nodes - 1), m


def nodes_to_code_for(in_service: int, planned: int) -> int:
    """Stripes do not widen for more nodes than were planned, so that one can come before another is drained.

    A store that was planned too small for the full parity grows into it instead.
    """
    return min(in_service, planned) if choose_code(planned, planned)[1] == M_MAX else in_service


def distinct_holders(holders: Iterable[tuple[int, str]]) -> dict[int, str]:
    """Keep pairs of fragment index and node so that no index and no node counts twice."""
    chosen: dict[int, str] = {}
    for index, node in holders:
        if index not in chosen and node not in chosen.values():
            chosen[index] = node
    return chosen
