"""Ranks, as error messages name them."""

from collections.abc import Iterable
from itertools import groupby

_RANGES_SHOWN = 12


def name_ranks(ranks: Iterable[int]) -> str:
    """For example "rank 3", or "ranks 0, 1, 8-15"."""
    ordered = sorted(set(map(int, ranks)))
    ranges: list[str] = []
    for _, pairs in groupby(enumerate(ordered), lambda pair: pair[1] - pair[0]):
        run = [str(rank) for _, rank in pairs]
        ranges += [f"{run[0]}-{run[-1]}"] if len(run) > 4 else run
    rest = f", ... ({len(ordered)} in all)" if len(ranges) > _RANGES_SHOWN else ""
    return f"{'rank' if len(ordered) == 1 else 'ranks'} {', '.join(ranges[:_RANGES_SHOWN])}{rest}"
