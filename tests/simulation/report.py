"""Runs many seeds, and puts their results into words."""

import contextlib
import gc
import multiprocessing
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from functools import partial
from typing import TypeVar

from simulation.cluster import format_trace
from simulation.scenario import Result, simulate

T = TypeVar("T")

_SEEDS_PER_PROCESS = 200
"""Killed processes leave descriptors and shared memory behind, which only an exit is sure to free."""


def run_seeds(seeds: Iterable[int], jobs: int, aftermath: str = "") -> Iterator[Result]:
    """Yield the results in the order of the seeds, without their traces."""
    return map_seeds(partial(_run_briefly, aftermath=aftermath), seeds, jobs)


def map_seeds(run: Callable[[int], T], seeds: Iterable[int], jobs: int) -> Iterator[T]:
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["simulation.scenario"])
    with contextlib.closing(pool := context.Pool(jobs, gc.freeze, maxtasksperchild=_SEEDS_PER_PROCESS)), pool:
        yield from pool.imap(run, seeds)


def _run_briefly(seed: int, aftermath: str) -> Result:
    try:
        return replace(simulate(seed, aftermath), trace=[])
    except (Exception, SystemExit) as error:
        raise RuntimeError(f"The simulator itself has failed on seed {seed}.") from error


def describe(result: Result, lines: int | None = None) -> str:
    """The violations, after the last `lines` of the trace that led to the first of them."""
    trace = result.trace
    if lines is not None:
        end = result.violations[0].time if result.violations else result.seconds
        trace = [each for each in trace if each[0] <= end][-lines:]
    return "\n".join([format_trace(trace), *violations_of(result)])


def violations_of(result: Result) -> list[str]:
    return [
        f"seed {result.seed}: {each.name} ({each.kind}, at {each.time:.1f} s): {each.detail}"
        for each in result.violations
    ]


class Totals:
    def __init__(self) -> None:
        self.seeds = self.commits = self.restores = 0
        self.seconds = 0.0
        self.faults = Counter[str]()
        self.excuses = Counter[str]()
        self.excused_seeds = Counter[str]()
        self.traits = Counter[str]()
        self.waits = defaultdict[str, float](float)
        self.violations = defaultdict[str, list[int]](list)
        """The seeds, by what they violated."""

    def add(self, result: Result) -> None:
        self.seeds += 1
        self.commits += result.commits
        self.restores += result.restores
        self.seconds += result.seconds
        self.faults += result.faults
        self.excuses += result.excuses
        self.excused_seeds.update(result.excuses.keys())
        self.traits.update(result.traits)
        for what, seconds in result.waits.items():
            self.waits[what] = max(self.waits[what], seconds)
        for violation in result.violations:
            self.violations[violation.name].append(result.seed)

    def summary(self) -> str:
        violations = sum(map(len, self.violations.values()))
        lines = [
            f"{self.seeds} seeds, {self.seconds / 3600:.1f} hours of virtual time, {self.restores} restores",
            "Seeds: " + ", ".join(f"{trait} {count}" for trait, count in self.traits.most_common()),
            "Faults: " + ", ".join(f"{kind} {count}" for kind, count in self.faults.most_common()),
            "Longest waits: " + ", ".join(f"{what} {seconds:.1f} s" for what, seconds in sorted(self.waits.items())),
            *(
                f"Excused {count} times in {self.excused_seeds[name]} seeds: {name}"
                for name, count in self.excuses.most_common()
            ),
            *(
                f"Violated by {len(seeds)} seeds, first by {seeds[0]}: {name}"
                for name, seeds in self.violations.items()
            ),
            f"{self.faults.total()} faults, {self.commits} commits, {violations} violations",
        ]
        return "\n".join(lines)
