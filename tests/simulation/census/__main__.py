"""Runs seeds with the census beside the leader, and sorts the differences. It exits with 1 if one has no cause."""

import os
from collections import Counter
from functools import partial

import typer

from simulation.census.differences import UNEXPLAINED, WRONG, compare
from simulation.report import map_seeds


def main(seeds: int, first: int = 0, aftermath: str = "", jobs: int = len(os.sched_getaffinity(0))):
    """Without an aftermath, it takes only the seeds that have snapshots."""
    chosen = range(first, first + seeds) if aftermath else range(first + (1 - first) % 3, first + 3 * seeds, 3)
    kinds, sooner = Counter(), []
    for rows in map_seeds(partial(compare, aftermath), chosen, jobs):
        for seed, kind, each in rows:
            kinds[kind] += 1
            sooner += [each.leaders_at - each.first_at] if each.first_at and each.first == each.leaders else []
            if kind in (UNEXPLAINED, *WRONG):
                print(f"Seed {seed}, {kind}: {each}", flush=True)
    for kind, count in kinds.most_common():
        print(f"{count:6} {kind}")
    counts = (f"{sum(each > seconds for each in sooner)} by over {seconds} s" for seconds in (1, 9, 50))
    print(f"With the same step, the chooser was sooner {', '.join(counts)}.")
    raise typer.Exit(any(kinds[each] for each in (UNEXPLAINED, *WRONG)))


if __name__ == "__main__":
    typer.run(main)
