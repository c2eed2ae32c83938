"""Runs many seeds, and puts their results into words."""

import contextlib
import gc
import multiprocessing
import os
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from functools import partial
from itertools import zip_longest
from multiprocessing.queues import SimpleQueue
from typing import TypeVar

from simulation.cluster import format_trace
from simulation.scenario import Result, simulate

T = TypeVar("T")

_SEEDS_PER_PROCESS = 200
"""Killed processes leave descriptors and shared memory behind, which only an exit is sure to free."""
_free_cores: "SimpleQueue[int]"


def run_seeds(seeds: Iterable[int], jobs: int, aftermath: str = "") -> Iterator[Result]:
    """Yield the results in the order of the seeds. Only those with a violation have their traces."""
    return map_seeds(partial(_run_briefly, aftermath=aftermath), seeds, jobs)


def map_seeds(run: Callable[[int], T], seeds: Iterable[int], jobs: int) -> Iterator[T]:
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["simulation.scenario"])
    cores, free_cores = os.sched_getaffinity(0), context.SimpleQueue()
    if jobs == len(cores):  # With fewer, two sweeps might crowd onto the same cores and leave others idle.
        run = partial(_on_one_core, run)
        for core in cores:
            free_cores.put(core)
    with contextlib.closing(pool := context.Pool(jobs, _prepare, [free_cores], _SEEDS_PER_PROCESS)), pool:
        yield from pool.imap(run, seeds)


def _prepare(free_cores: "SimpleQueue[int]") -> None:
    global _free_cores
    _free_cores = free_cores
    gc.freeze()


def _on_one_core(run: Callable[[int], T], seed: int) -> T:
    """A seed's threads take turns, and to wake each other on different cores costs almost as much as their work."""
    os.sched_setaffinity(0, [core := _free_cores.get()])
    try:
        return run(seed)
    finally:
        _free_cores.put(core)


def _run_briefly(seed: int, aftermath: str) -> Result:
    try:
        result = simulate(seed, aftermath)
    except (Exception, SystemExit) as error:
        raise RuntimeError(f"The simulator itself has failed on seed {seed}.") from error
    return result if result.violations else replace(result, trace=[])


def compare(result: Result, replay: Result) -> str:
    """Say whether a seed's replay has told the same story."""
    if (replay.digest, replay.violations) == (result.digest, result.violations):
        return f"seed {result.seed} replays"
    pairs = zip_longest(result.trace, replay.trace, fillvalue=(0.0, "", "(the end)"))
    first = next((pair for pair in pairs if pair[0] != pair[1]), None)
    where = f"The run and the replay first differ in these lines:\n{format_trace(first)}" if first else ""
    return (
        f"seed {result.seed} DOES NOT REPLAY, so something outside the seed has changed the run. Its violations count. "
        f"The replay has {[each.name for each in replay.violations] or 'none'}. {where}"
    )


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
        self.snapshots = Counter[str]()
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
        self.snapshots += result.snapshots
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
            "Snapshots: " + ", ".join(f"{what} {count}" for what, count in self.snapshots.most_common()),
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
