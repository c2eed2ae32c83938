"""Joins a small restore's fetches from nodes in pairs, since each costs an agent's event loop several requests.

The host then has fewer under way, so it needs no more memory. journal/fewer-requests.md has what that gains.
"""

from collections.abc import Callable

from shardline.limits import SECTION_BYTES
from shardline.plan.restore.fetches import NO_PARTITION, Fetch, RunSet, size_of

_PAIRS_MIN = 32
"""A restore of fewer would be all start-up and tail."""


def in_pairs(fetches: list[Fetch], is_from_nodes: Callable[[Fetch], bool]) -> list[Fetch] | None:
    """Return the same blocks in fewer fetches, or None unless most of the bytes would come in pairs."""
    firsts: dict[int, Fetch] = {}
    partners: dict[Fetch, Fetch] = {}
    for fetch in sorted(each for each in fetches if each.partition == NO_PARTITION and is_from_nodes(each)):
        if first := firsts.pop(section := fetch.runs[0][0] // SECTION_BYTES, None):
            partners[first] = fetch
        else:
            firsts[section] = fetch
    pairs = {first: Fetch(tuple(RunSet(first.runs + each.runs).runs), NO_PARTITION) for first, each in partners.items()}
    paired, total = (sum(size_of(each.runs) for each in some) for some in (pairs.values(), fetches))
    if len(pairs) < _PAIRS_MIN or 2 * paired <= total:
        return None
    seconds = set(partners.values())
    return [pairs.get(each, each) for each in fetches if each not in seconds]
