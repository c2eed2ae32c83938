"""Pools the lines that the measurements have printed, and makes tables of Markdown from them."""

import json
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from statistics import mean
from typing import Any

from benchmarks.lost_time.model import (
    AGENT_CORES,
    DEVICE_GB_S,
    LINK_GB_S,
    REPLICA_GB,
    TARGETS,
    Comparing,
    Cost,
    Day,
    Loss,
    Target,
    at_an_agents_rate,
    best_interval,
    day_of_commits,
    day_of_snapshots,
    stalls_with_replicas,
)
from benchmarks.tenant import day as tenant

RESULTS = Path(__file__).parents[1] / "results" / "lost_time.jsonl"
RESTORES = {"default": "`snapshot` and `restore(state)`", "held": '`snapshot` and `restore(state, "held")`'}
HEADLINE = {
    "2,048 writers": ("first", "On an accelerator", 100),
    "... with `compare_in_turns`": ("first", "On an accelerator, in turns", 80),
    "16,384 writers": ("second", "On an accelerator", 450),
}
"""Each has its target, where the replicas are compared, and the most seconds that it may lose."""
CALL_MS_MAX, TIMES_FEWER_MIN = 10, 6


class Results:
    """The lines of one commit, or those that name none."""

    def __init__(self, path: Path, commit: str | None = None) -> None:
        self.costs, self.losses = defaultdict[str, list[Cost]](list), defaultdict[str, list[Loss]](list)
        self.comparings: list[Comparing] = []
        self.leaders = defaultdict[int, list[float]](list)
        """By the count of writers."""
        self.rates: list[float] = []
        """The GB/s that an agent takes from its peers. It serves as much meanwhile, and has only so many cores."""
        self.tenant: list[dict[str, Any]] = []
        # DCP's background processes print a few lines of their own.
        for line in (json.loads(text) for text in path.read_text().splitlines() if text.startswith("{")):
            if line.get("older") == commit:
                self._add(line)

    def _add(self, line: dict[str, Any]) -> None:
        for way, cost in line.get("calls", {}).items():
            self.costs[way].append(Cost(*cost))
        for key, losses in line.get("failures", {}).items():
            self.losses[key] += [Loss(*each) for each in losses]
        if "replicas" in line:
            self.comparings.append(Comparing(*line["replicas"]))
        if "restore_plan_seconds" in line:
            self.leaders[line["writers"]].append(line["join_seconds"] + line["restore_plan_seconds"])
        if line.get("way") == "peer":
            cpu_seconds = line["agent"] + line["peer"]
            self.rates.append(min(line["GB/s"], AGENT_CORES / cpu_seconds if cpu_seconds else math.inf))
        if "row" in line:
            self.tenant.append(line)

    def call_ms(self, way: str) -> float:
        """The time for which the trainer cannot run. An accelerator does not share the bandwidth of the host's memory.

        Each part is the slowest rank's, so their sum can be more than the whole.
        """
        return mean(min(each.whole, each.in_call + each.waiting + each.off_core) for each in self.costs[way])

    @property
    def comparing(self) -> Comparing:
        return Comparing(*map(mean, zip(*self.comparings, strict=True)))

    def target(self, name: str) -> Target:
        target = TARGETS[name]
        return target._replace(leader=mean(self.leaders.get(target.writers, [target.leader])))

    def days(self, name: str) -> dict[str, Day]:
        """With no replicas, and the state in the host's memory. DCP gets the cheaper of its ways to stage."""
        target, days = self.target(name), {}
        if ways := [way for way in self.costs if way.startswith("dcp")]:
            best = best_interval(target, call := min(map(self.call_ms, ways)))
            days[f"DCP every {target.interval / 60:g} minutes"] = day_of_commits(target, call, target.interval)
            days[f"DCP at its best, every {best:g} s"] = day_of_commits(target, call, best)
        for restore, title in RESTORES.items():
            if losses := self.losses_of(name, restore):
                days[title] = day_of_snapshots(target, self.call_ms("snapshot"), losses)
        return days

    def days_with_replicas(self, name: str) -> dict[str, Day]:
        """With `"held"`."""
        if not (name in REPLICA_GB and self.comparings and (losses := self.losses_of(name, "held"))):
            return {}
        stalls = stalls_with_replicas(self.call_ms("snapshot"), self.comparing, REPLICA_GB[name])
        return {title: day_of_snapshots(self.target(name), ms, losses) for title, ms in stalls.items()}

    def losses_of(self, name: str, restore: str) -> dict[str, list[Loss]]:
        found = {key.split()[2]: each for key, each in self.losses.items() if key.startswith(f"{name} {restore} ")}
        if name != "second" or not self.rates:
            return found
        return {kind: [at_an_agents_rate(kind, each, mean(self.rates)) for each in found[kind]] for kind in found}

    def headline(self) -> Iterator[tuple[str, Day, int]]:
        """The days that have been measured, each with its limit."""
        for title, (name, place, most) in HEADLINE.items():
            if day := self.days_with_replicas(name).get(place):
                yield title, day, most
        if self.tenant:
            yield "A tenant", tenant.day_of(self.tenant), tenant.LOST_MAX


def report(results: Results) -> tuple[str, bool]:
    """Return the tables, with the headline last, and whether every limit is met."""
    costs = [(way, *(f"{mean(each):.1f}" for each in zip(*runs, strict=True))) for way, runs in results.costs.items()]
    failures = [_failures(key, losses) for key, losses in sorted(results.losses.items())]
    tables = [
        _markdown(("One call", *Cost._fields), costs),
        _markdown(("Seconds: mean (worst)", "Failures", "Back to a commit", "Redone", "Restore"), failures),
    ]
    limits = [
        (f"A call stops the trainer for {CALL_MS_MAX} ms", call := results.call_ms("snapshot"), call <= CALL_MS_MAX)
    ]
    for name, target in TARGETS.items():
        if not any(key.startswith(name) for key in results.losses):
            continue
        tables.append(_table_of(f"{target.title}, with no replicas", days := results.days(name)))
        theirs = [day.lost for title, day in days.items() if title.startswith("DCP")]
        if name == "first" and theirs and (ours := days.get(RESTORES["held"])):
            times = min(theirs) / ours.lost
            limits.append(
                (f"With no replicas, {TIMES_FEWER_MIN} times fewer than DCP", times, times >= TIMES_FEWER_MIN)
            )
        if days := results.days_with_replicas(name):
            tables.append(_table_of(f"{target.title}, with its replicas compared", days))
    verdicts = [(what, f"{figure:.1f}", _verdict(is_met)) for what, figure, is_met in limits]
    headline = list(results.headline())
    rows = [(title, *_seconds(day), f"{most:,} {_verdict(day.lost <= most)}") for title, day, most in headline]
    tables += [
        _markdown(("Limit", "Found", ""), verdicts),
        _markdown(("Input", "Value", "Source"), _inputs(results)),
        _markdown(("Seconds a day, as a model", "Stalls", "Redone", "Restores", "Lost", "Target"), rows),
    ]
    return "\n\n".join(tables), all(each[-1] for each in limits) and all(day.lost <= most for _, day, most in headline)


def _inputs(results: Results) -> Iterator[tuple[str, str, str]]:
    def pooled(title: str, found: Sequence[float], otherwise: float = math.nan) -> tuple[str, str, str]:
        return title, f"{mean(found or [otherwise]):.3g}", "measured" if found else "assumed"

    yield pooled("The host's part of a call on the path for devices (ms)", [c.device_call for c in results.comparings])
    yield "A device clones and hashes (GB/s)", str(DEVICE_GB_S), "assumed"
    for name in REPLICA_GB:
        target = TARGETS[name]
        yield pooled(
            f"The leader's part of a restart of {target.writers:,} (s)",
            results.leaders.get(target.writers, []),
            target.leader,
        )
    yield pooled(f"An agent with {AGENT_CORES} cores takes from its peers (GB/s)", results.rates, LINK_GB_S)
    yield "Redone work and restores of the first two targets", "above", "measured on scaled jobs"
    for title, (value, source) in tenant.inputs_of(results.tenant).items() if results.tenant else ():
        yield f"The tenant: {title}", f"{value:.3g}", source
    yield "Sizes, steps, links, commits and failures a day", "in model.py", "assumed"


def _verdict(is_met: bool) -> str:
    return "met" if is_met else "MISSED"


def _seconds(day: Day) -> Iterator[str]:
    return (f"{each:,.0f}" for each in (*day, day.lost))


def _table_of(heading: str, days: dict[str, Day]) -> str:
    rows = [(title, *_seconds(day)) for title, day in days.items()]
    return _markdown((heading, "Stalls", "Redone", "Restores", "Seconds lost a day"), rows)


def _failures(key: str, losses: list[Loss]) -> Sequence[str]:
    redone, *others = ([each for each in column if each is not None] for column in zip(*losses, strict=True))
    cells = (f"{mean(each):.1f} ({max(each):.1f})" if each else "" for each in (redone, *others))
    return key, str(len(losses)), str(len(losses) - len(redone)), *cells


def _markdown(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    return "\n".join(f"| {' | '.join(cells)} |" for cells in (header, ["---"] * len(header), *rows))
