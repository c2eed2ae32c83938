"""The measurements of lost_time.py as a file, and as tables of Markdown."""

import json
from collections.abc import Iterable, Sequence
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Self

import msgspec
from lost_time_model import STEP, WEIGHTS, Day, Losses, Stall, System, Traffic, day_of, systems


@dataclass
class Results:
    """Only what was measured. A row's columns are the fields of its class in lost_time_model.py."""

    failures: int
    speedup: float
    worker_gb: float
    seed: int
    broken_jobs: int = 0
    stalls: dict[str, Stall] = field(default_factory=dict)
    traffic: dict[str, Traffic] = field(default_factory=dict)
    losses: dict[str, dict[str, Losses]] = field(default_factory=dict)

    @classmethod
    def read(cls, path: Path) -> Self:
        return msgspec.json.decode(path.read_bytes(), type=cls)

    def write(self, path: Path) -> None:
        rounded = json.loads(json.dumps(asdict(self)), parse_float=lambda text: float(f"{float(text):.4g}"))
        path.write_text(json.dumps(rounded, separators=(",", ":")) + "\n")

    def stall(self, call: str) -> Stall:
        """DCP gets the cheaper of its two ways to stage."""
        return min(stall for way, stall in self.stalls.items() if way.startswith(call))

    def systems(self) -> dict[str, System]:
        return systems(self.stall("dcp").mean)

    def days(self) -> dict[str, Day]:
        return {
            name: day_of(system, self.stall(system.call), self.losses[name], self.traffic[name])
            for name, system in self.systems().items()
        }


def report(results: Results) -> tuple[str, bool]:
    """Return the tables, and whether every limit is met."""
    limits = _limits(results)
    outcomes = [(what, figure, "met" if is_met else "MISSED") for what, figure, is_met in limits]
    tables = (
        _stalls_table(results),
        _links_table(results),
        _failures_table(results),
        _days_table(results),
        _markdown(("Mirrored snapshots", "Measured", ""), outcomes),
    )
    return "\n\n".join(tables), all(is_met for *_, is_met in limits)


def _limits(results: Results) -> list[tuple[str, str, bool]]:
    days, losses, broken = results.days(), results.losses["mirror"], results.broken_jobs
    ours, best = days["mirror"], days["dcp_best"]

    def ratio(what: str, theirs: Day, limit: int) -> tuple[str, str, bool]:
        transfers = f"restores transfer for {ours.transfers:.0f} s a day, and DCP's for {theirs.transfers:.0f} s"
        times = theirs.lost / ours.lost
        return f"{limit} times fewer seconds than {what}", f"{times:.1f} times ({transfers})", times >= limit

    def redone(what: str, kind: str, limit: int) -> tuple[str, str, bool]:
        steps, worst = losses[kind].redone / STEP, losses[kind].redone_worst / STEP
        return f"Steps redone when {what}: {limit} at most", f"{steps:.2f} (worst {worst:.2f})", worst <= limit

    return [
        ("Jobs of any system that broke down or restored a wrong byte: 0", str(broken), not broken),
        ratio("DCP every 20 minutes", days["dcp"], 8),
        ratio("DCP at its best interval", best, 4),
        (
            "... with fewer TB written a day",
            f"{ours.disk_tb:,.0f} against {best.disk_tb:,.0f}",
            ours.disk_tb < best.disk_tb,
        ),
        redone("only the workers are lost", "workers", 1),
        redone("a host is lost", "host", 2),
    ]


def _stalls_table(results: Results) -> str:
    rows = [
        (way, f"{1e3 * each.mean:.1f} ({1e3 * each.worst:.1f})", f"{1e3 * each.in_call:.1f}", f"{each.memory:.1f}")
        for way, each in results.stalls.items()
    ]
    title = f"One call at {results.worker_gb:g} GB a worker"
    return _markdown((title, "Cost in ms: mean (worst)", "... in the call", "Memory over the state"), rows)


def _links_table(results: Results) -> str:
    rows = [
        (system.title, *(f"{each:.2f}" for each in results.traffic[name])) for name, system in results.systems().items()
    ]
    return _markdown(("On the capped links", "Commit, s", "... bytes over the state", "Mirror, s", "... bytes"), rows)


def _failures_table(results: Results) -> str:
    rows = [
        (
            f"{system.title}: {kind}",
            str((each := results.losses[name][kind]).failures),
            f"{each.redone:.1f} ({each.redone_worst:.1f})",
            f"{each.wait:.1f} ({each.wait_worst:.1f})",
            f"{each.rescue_worst:.1f}",
            f"{each.transfer:.1f}",
        )
        for name, system in results.systems().items()
        for kind in WEIGHTS
    ]
    header = "Seconds: mean (worst)", "Failures", "Redone", "Wait beyond the restart", "Longest rescue", "Transfer"
    return _markdown(header, rows)


def _days_table(results: Results) -> str:
    titles = {name: system.title for name, system in results.systems().items()}
    rows = [
        (
            titles[name],
            *(f"{seconds:,.1f}" for seconds in (day.stalls, day.redone, day.waits, day.lost, day.transfers)),
            *(f"{size:,.0f}" for size in (day.disk_tb, day.network_tb)),
        )
        for name, day in results.days().items()
    ]
    seconds = "Stalls", "Redone", "Waits", "Seconds lost", "Transfers, not counted"
    return _markdown(("A day with two failures", *seconds, "TB to disk", "TB on the network"), rows)


def _markdown(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    return "\n".join(f"| {' | '.join(cells)} |" for cells in (header, ["---"] * len(header), *rows))
