"""Pools the lines that the measurements have printed, and makes tables of Markdown from them."""

import json
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from statistics import mean

from benchmarks.lost_time.model import (
    TARGETS,
    Comparing,
    Cost,
    Day,
    Loss,
    best_interval,
    day_of_commits,
    day_of_snapshots,
    stalls_with_replicas,
)

RESULTS = Path(__file__).parents[1] / "results" / "lost_time.jsonl"
RESTORES = {"default": "`snapshot` and `restore(state)`", "held": '`snapshot` and `restore(state, "held")`'}
LIMITS = {"first": 80, "second": 450}
LIMITS_WITH_REPLICAS = {"On an accelerator": 100, "On an accelerator, in turns": 80}
CALL_MS_MAX, TIMES_FEWER_MIN = 10, 6


class Results:
    """The lines of one commit, or those that name none."""

    def __init__(self, path: Path, commit: str | None = None) -> None:
        self.costs, self.losses = defaultdict[str, list[Cost]](list), defaultdict[str, list[Loss]](list)
        self.comparings: list[Comparing] = []
        # DCP's background processes print a few lines of their own.
        for line in (json.loads(text) for text in path.read_text().splitlines() if text.startswith("{")):
            if line.get("older") == commit:
                for way, cost in line.get("calls", {}).items():
                    self.costs[way].append(Cost(*cost))
                self.comparings += [Comparing(*line["replicas"])] if "replicas" in line else []
                for key, losses in line.get("failures", {}).items():
                    self.losses[key] += [Loss(*each) for each in losses]

    def call_ms(self, way: str) -> float:
        """The time for which the trainer cannot run. An accelerator does not share the bandwidth of the host's memory.

        Each part is the slowest rank's, so their sum can be more than the whole.
        """
        return mean(min(each.whole, each.in_call + each.waiting + each.off_core) for each in self.costs[way])

    def days(self, name: str) -> dict[str, Day]:
        """DCP gets the cheaper of its ways to stage."""
        target, days = TARGETS[name], {}
        if ways := [way for way in self.costs if way.startswith("dcp")]:
            best = best_interval(target, call := min(map(self.call_ms, ways)))
            days[f"DCP every {target.interval / 60:g} minutes"] = day_of_commits(target, call, target.interval)
            days[f"DCP at its best, every {best:g} s"] = day_of_commits(target, call, best)
        for restore, title in RESTORES.items():
            if losses := self.losses_of(name, restore):
                days[title] = day_of_snapshots(target, self.call_ms("snapshot"), losses)
        return days

    def days_with_replicas(self) -> dict[str, Day]:
        """Those of the first target, with `"held"`."""
        if not (self.comparings and (losses := self.losses_of("first", "held"))):
            return {}
        stalls = stalls_with_replicas(
            self.call_ms("snapshot"), Comparing(*map(mean, zip(*self.comparings, strict=True)))
        )
        return {title: day_of_snapshots(TARGETS["first"], ms, losses) for title, ms in stalls.items()}

    def losses_of(self, name: str, restore: str) -> dict[str, list[Loss]]:
        return {key.split()[2]: each for key, each in self.losses.items() if key.startswith(f"{name} {restore} ")}


def report(results: Results) -> tuple[str, bool]:
    """Return the tables, and whether every limit is met."""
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
        days = results.days(name)
        tables.append(_table_of(target.title, days))
        if name in LIMITS and (ours := days.get(RESTORES["held"])):
            limits.append((f"The {name} target loses {LIMITS[name]} s", ours.lost, ours.lost <= LIMITS[name]))
            if name == "first" and (theirs := [day.lost for title, day in days.items() if title.startswith("DCP")]):
                times = min(theirs) / ours.lost
                limits.append((f"... {TIMES_FEWER_MIN} times fewer than DCP", times, times >= TIMES_FEWER_MIN))
    if days := results.days_with_replicas():
        tables.append(_table_of("The first target with its replicas compared", days))
        for title, most in LIMITS_WITH_REPLICAS.items():
            limits.append((f"{title}, with replicas, it loses {most} s", days[title].lost, days[title].lost <= most))
    verdicts = [(what, f"{figure:.1f}", "met" if is_met else "MISSED") for what, figure, is_met in limits]
    return "\n\n".join([*tables, _markdown(("Limit", "Found", ""), verdicts)]), all(each[-1] for each in limits)


def _table_of(heading: str, days: dict[str, Day]) -> str:
    rows = [(title, *(f"{each:,.0f}" for each in (*day, day.lost))) for title, day in days.items()]
    return _markdown((heading, "Stalls", "Redone", "Restores", "Seconds lost a day"), rows)


def _failures(key: str, losses: list[Loss]) -> Sequence[str]:
    redone, *others = ([each for each in column if each is not None] for column in zip(*losses, strict=True))
    cells = (f"{mean(each):.1f} ({max(each):.1f})" if each else "" for each in (redone, *others))
    return key, str(len(losses)), str(len(losses) - len(redone)), *cells


def _markdown(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    return "\n".join(f"| {' | '.join(cells)} |" for cells in (header, ["---"] * len(header), *rows))
