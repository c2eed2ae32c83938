"""Draws the seconds lost a day at the three targets."""

from pathlib import Path

import matplotlib.pyplot as plt

from benchmarks.lost_time.model import TARGETS, Day
from benchmarks.lost_time.report import Results
from benchmarks.tenant.day import day_of

_TERMS = {
    "redone": ("work that is redone", "#3b6ea5"),
    "stalls": ("stalls of the trainer", "#e8a33d"),
    "restores": ("joining and restoring", "#777777"),
}


def _panels(results: Results) -> dict[str, dict[str, Day]]:
    panels = {}
    for name in "first", "second":
        days = {title: day for title, day in results.days(name).items() if title.startswith("DCP")}
        heading = f"{TARGETS[name].title}, {sum(TARGETS[name].failures.values()):.0f} restarts a day"
        panels[heading] = days | {"Shardline": results.days_with_replicas(name)["On an accelerator"]}
    return panels | {
        "A tenant with 64 writers, 5.4 TB and too little memory for DCP": {"Shardline": day_of(results.tenant)}
    }


def draw(results: Results, path: Path) -> None:
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "lost-time"})
    shown = _panels(results)
    heights = [len(days) for days in shown.values()]
    figure, panels = plt.subplots(len(shown), figsize=(9, 4.8), layout="constrained", height_ratios=heights)
    for axes, (heading, days) in zip(panels, shown.items(), strict=True):
        titles, ends = list(days), [0.0] * len(days)
        for term, (label, color) in _TERMS.items():
            seconds = [getattr(day, term) for day in days.values()]
            bars = axes.barh(titles, seconds, 0.62, left=ends, label=label, color=color)
            ends = [end + more for end, more in zip(ends, seconds, strict=True)]
        totals = axes.bar_label(bars, [f"{end:,.0f} s" for end in ends], padding=4)
        for text in (totals[-1], axes.get_yticklabels()[-1]):
            text.set_fontweight("bold")
        axes.invert_yaxis()
        axes.set_title(heading, loc="left", size=11)
        axes.set(xlim=(0, 1.12 * max(ends)))
        axes.tick_params(axis="y", length=0)
        axes.spines[["top", "right"]].set_visible(False)
    panels[0].legend(frameon=False, loc="lower right")
    panels[-1].set(xlabel="seconds that each accelerator loses in a day (a model)")
    figure.savefig(path, metadata={"Date": None})
