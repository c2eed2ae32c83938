"""Draws docs/lost-time.svg from benchmarks/results/lost_time.json. Needs matplotlib."""

import argparse
from pathlib import Path
from typing import Any

from lost_time_report import Results

HERE = Path(__file__).parent


def draw(results: Results) -> Any:
    days, titles = list(results.days().values()), [system.title for system in results.systems().values()]
    terms = {
        "work that is redone": ("#3b6ea5", [day.redone for day in days]),
        "stalls of the trainer": ("#e8a33d", [day.stalls for day in days]),
        "waits beyond the restart": ("#777777", [day.waits for day in days]),
    }
    figure, axes = plt.subplots(figsize=(9, 3.4), layout="constrained")
    ends = [0.0] * len(days)
    for label, (color, seconds) in terms.items():
        bars = axes.barh(titles, seconds, 0.62, left=ends, label=label, color=color)
        ends = [end + more for end, more in zip(ends, seconds, strict=True)]
    totals = axes.bar_label(bars, [f"{day.lost:,.0f} s" for day in days], padding=4)
    for text in (totals[-1], axes.get_yticklabels()[-1]):
        text.set_fontweight("bold")
    axes.invert_yaxis()
    axes.set(xlabel="seconds that each accelerator loses in a day with two failures", xlim=(0, 1.12 * max(ends)))
    axes.tick_params(axis="y", length=0)
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False, loc="lower right")
    return figure


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter).parse_args()
    import matplotlib.pyplot as plt  # only now, so that --help works without it

    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "lost-time"})
    draw(Results.read(HERE / "results/lost_time.json")).savefig(
        HERE.parent / "docs/lost-time.svg", metadata={"Date": None}
    )
