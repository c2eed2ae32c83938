"""Ranks, as error messages name them."""

from collections.abc import Iterable
from itertools import pairwise

_RANGES_SHOWN = 12


def name_ranks(ranks: Iterable[int]) -> str:
    """For example "rank 3", or "ranks 0, 1, 8-15"."""
    runs: list[range] = []
    for rank in sorted(set(map(int, ranks))):
        runs.append(range(runs.pop().start if runs and runs[-1].stop == rank else rank, rank + 1))
    return _name_runs(runs)


def name_absent(present: Iterable[int], world_size: int) -> str:
    """Name the other ranks, if there are any. This never lists them, since a job may claim to have a million."""
    edges = [-1, *sorted(rank for rank in present if rank < world_size), world_size]
    runs = [range(before + 1, after) for before, after in pairwise(edges) if after > before + 1]
    return _name_runs(runs) if runs else ""


def _name_runs(runs: list[range]) -> str:
    count = sum(map(len, runs))
    words = [word for run in runs for word in ([f"{run[0]}-{run[-1]}"] if len(run) > 4 else map(str, run))]
    rest = f", ... ({count} in all)" if len(words) > _RANGES_SHOWN else ""
    return f"{'rank' if count == 1 else 'ranks'} {', '.join(words[:_RANGES_SHOWN])}{rest}"
