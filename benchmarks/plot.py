"""Draws journal/performance.svg from the figures in benchmarks/results. Needs matplotlib."""

import argparse
import json
from pathlib import Path
from statistics import median
from typing import Any

HERE = Path(__file__).parent


def load(name: str) -> Any:
    return json.loads((HERE / "results" / name).read_text())


def full_count(axes: Any) -> None:
    reports = load("full_count.json")
    bars = {
        "first commit": [report["saves"][0]["commit_seconds"] for report in reports.values()],
        "last commit": [report["saves"][-1]["commit_seconds"] for report in reports.values()],
        "restore on 1,536": [report["restores"][0]["restore_seconds"] for report in reports.values()],
        "restore on 3,072": [report["restores"][1]["restore_seconds"] for report in reports.values()],
    }
    for number, (label, seconds) in enumerate(bars.items()):
        places = [model + (number - 1.5) * 0.2 for model in range(len(reports))]
        axes.bar_label(axes.bar(places, seconds, 0.2, label=label), fmt="%.0f", fontsize=8)
    axes.set_xticks(range(len(reports)), list(reports))
    axes.set(title="2,048 writers on one 32-core machine", ylabel="seconds, slowest worker")


def scaling(axes: Any) -> None:
    runs = [run for run in load("machines.json") if run["variant"] == "scaling"]
    nodes = [run["nodes"] for run in runs]
    axes.plot(nodes, [run["nodes"] * run["mbit"] / 8 for run in runs], "--", color="grey", label="the links' limit")
    axes.plot(nodes, [run["node_bytes_in"] / run["commit_seconds"] / 1e6 for run in runs], "o-", label="save")
    axes.plot(nodes, [run["node_bytes_out"] / run["restore_seconds"] / 1e6 for run in runs], "s-", label="restore")
    axes.set(title="Separate machines, capped links", xlabel="storage nodes", ylabel="MB/s", xticks=nodes, ylim=0)


def headroom(axes: Any) -> None:
    runs = [json.loads(line) for line in (HERE / "results/headroom.jsonl").read_text().splitlines()]
    writers = sorted({run["writers"] for run in runs})

    def medians(name: str) -> list[float]:
        return [median(run[name] for run in runs if run["writers"] == count) for count in writers]

    for phase in ("first_save", "later_save", "restore_plan"):
        seconds = medians(f"{phase}_coordinator_cpu_seconds")
        axes.plot(writers, seconds, "o-", label=f"coordinator: {phase.replace('_', ' ')}")
    axes.plot(writers, medians("host_planning_cpu_seconds"), "s-", label="one host's planning")
    axes.set(title="Metadata only", xlabel="writers", ylabel="CPU seconds", xscale="log", yscale="log")
    axes.set_xticks(writers, [f"{count:,}" for count in writers])
    axes.tick_params(axis="x", which="minor", bottom=False, labelbottom=False)


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter).parse_args()
    import matplotlib.pyplot as plt  # only now, so that --help works without it

    plt.rcParams["svg.fonttype"] = "none"
    figure, panels = plt.subplots(1, 3, figsize=(13, 3.8), layout="constrained")
    for draw, panel in zip((full_count, scaling, headroom), panels, strict=True):
        draw(panel)
        panel.legend(frameon=False, fontsize=8)
        panel.spines[["top", "right"]].set_visible(False)
    figure.savefig(HERE.parent / "journal/performance.svg", metadata={"Date": None})
