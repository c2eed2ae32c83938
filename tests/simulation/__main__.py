"""The simulator's command line."""

import os
import re
from typing import Annotated

import typer

from simulation.lines import describe_coverage, lines_run
from simulation.planted import BUGS, hunt
from simulation.report import Totals, compare, describe, map_seeds, run_seeds, violations_of
from simulation.rivals import RIVALS
from simulation.scenario import ENDINGS, simulate
from simulation.serverless.scenario import NO_SERVERS

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False, no_args_is_help=True)

_CORES = len(os.sched_getaffinity(0))
_SEEDS_PER_BUCKET = 5
_TRACE_LINES = 60
_REPLAYS_MAX = 20
"""Replays run one at a time, and a broken store can fail thousands of seeds."""

Jobs = Annotated[int, typer.Option(help="How many processes to use.")]
Aftermath = Annotated[
    str, typer.Option(help=f"In place of each seed's own. One of: {', '.join([*ENDINGS, RIVALS, NO_SERVERS])}.")
]


@app.command()
def run(seeds: int, first: int = 0, jobs: Jobs = _CORES, aftermath: Aftermath = "") -> None:
    """Run that many seeds, and a fifth as many with no servers. It ends with `F faults, C commits, V violations`."""
    totals, failures = Totals(), 0
    sweeps = [(aftermath, seeds), *[(NO_SERVERS, seeds // _SEEDS_PER_BUCKET)] * (not aftermath)]
    results = ((name, each) for name, count in sweeps for each in run_seeds(range(first, first + count), jobs, name))
    for aftermath, result in results:
        if result.violations:
            failures += 1
            print(describe(result, _TRACE_LINES) if failures == 1 else "\n".join(violations_of(result)), flush=True)
            if failures <= _REPLAYS_MAX:
                print(compare(result, simulate(result.seed, aftermath)))
                option = f" --aftermath '{aftermath}'" * bool(aftermath)
                replay = f"PYTHONPATH=tests python -m simulation replay {result.seed}{option}"
                print(f"For the whole trace: {replay}", flush=True)
        totals.add(result)
    print(totals.summary())
    raise typer.Exit(bool(totals.violations))


@app.command()
def find(pattern: str, seeds: int = 2000, first: int = 0, jobs: Jobs = _CORES, aftermath: Aftermath = "") -> None:
    """Run seeds until the name of a violation matches the pattern, and say how many that took."""
    for result in run_seeds(range(first, first + seeds), jobs, aftermath):
        if found := [each for each in result.violations if re.search(pattern, each.name)]:
            return print(f"{result.seed - first + 1} seeds ({found[0].name}: {found[0].detail})")
    print(f"not found in {seeds} seeds")
    raise typer.Exit(1)


@app.command()
def planted(
    names: Annotated[list[str] | None, typer.Argument()] = None,
    seeds: int = 2000,
    first: int = 0,
    jobs: Jobs = _CORES,
    cases: Annotated[bool, typer.Option(help="Use a bug's scripted case, if it has one, in place of seeds.")] = True,
) -> None:
    """Plant each known bug, or the named ones, in a copy of the source, and say how many seeds it takes to find it."""
    missed = 0
    for name in names or BUGS:
        is_found, how = hunt(name, seeds, jobs, first, cases)
        print(f"{name}: {how}", flush=True)
        missed += not is_found
    raise typer.Exit(bool(missed))


@app.command()
def coverage(seeds: int, first: int = 0, jobs: Jobs = _CORES) -> None:
    """Say how many lines of the servers' functions those seeds run, and name the functions and lines that none does."""
    reached = set[tuple[str, int]]()
    for lines in map_seeds(lines_run, range(first, first + seeds), jobs):
        reached |= lines
    print(describe_coverage(reached))


@app.command()
def replay(
    seed: int,
    aftermath: Aftermath = "",
    messages: Annotated[bool, typer.Option(help="Show every message between machines too.")] = False,
) -> None:
    """Run one seed, and print all that happens."""
    print(describe(result := simulate(seed, aftermath, messages)))
    print(f"seed {seed} has digest {result.digest}")
    raise typer.Exit(bool(result.violations))


if __name__ == "__main__":
    app()
