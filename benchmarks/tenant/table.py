"""The tenant's figures beside their goals, and its day as a model. A line is left out if its rows were not run."""

import contextlib
from collections.abc import Callable
from functools import partial
from typing import Any

from benchmarks.lost_time.model import TENANT
from benchmarks.tenant.day import LOST_MAX, day_of, inputs_of
from benchmarks.tenant.rows import Figures


def table(found: list[Figures]) -> str:
    def one(row: str, key: str, **chosen: object) -> Any:
        return next(each for each in found if each["row"] == row and chosen.items() <= each.items())[key]

    def held_in(**chosen: object) -> float:
        return float(one("memory", "peak_shares", **chosen)) if one("memory", "held", **chosen) else float("nan")

    def kills(is_dcp: bool) -> str:
        jobs = [each for each in found if each["row"] == "kills" and (each["way"] == "dcp") == is_dcp]
        unfinished = sum(not each["is_finished"] for each in jobs)
        return f"{sum(each['kills'] > 0 for each in jobs)} of {len(jobs)}, {unfinished} unfinished" if jobs else ""

    def stall(row: str, **chosen: object) -> float:
        return float(one(row, "stall_seconds", free=1.2, **chosen) / one("plain", "plain_copy_seconds"))

    def line(title: str, goal: object, ours: Callable[[], object], theirs: Callable[[], object] = str) -> str:
        cells = [title, _cell(ours), _cell(theirs), str(goal)]
        return f"| {' | '.join(cells)} |\n" if cells[1] or cells[2] else ""

    text = "\n| | Shardline | DCP's `async_save` | Goal |\n|---|---|---|---|\n"
    text += line("Shares for held snapshots, with no disk", 4, lambda: held_in(free=4.4))
    text += line(
        "... with a disk", 1.2, lambda: held_in(free=1.2, has_disk=True), lambda: one("dcp", "peak_shares", free=8)
    )
    text += line(
        "1.2 free: the stall, over a plain copy",
        1.25,
        lambda: stall("memory"),
        lambda: "killed" if one("dcp", "kills", free=1.2) else stall("dcp"),
    )
    for title, is_in_a_copy in ("... steps redone after a crash", False), ("... in the middle of a copy", True):
        figure = one("crash", "redone_steps", is_in_a_copy=is_in_a_copy) if _has(found, "crash") else ""
        text += line(title, "1, and two writes", figure.__str__)
    text += line(
        "0.4 free: a commit, over plain writes",
        1.5,
        lambda: one("little", "commit_seconds") / one("plain", "plain_write_seconds"),
        lambda: "killed" if one("dcp", "kills", free=0.4) else "not killed",
    )
    text += line(
        "... a restore, over plain reads",
        2,
        lambda: one("little", "restore_seconds") / one("plain", "plain_read_seconds"),
    )
    text += line("SIGTERM with time for a commit: steps redone", 1, lambda: one("evicted", "redone_steps"))
    text += line("... with time only for the disk", 1, lambda: one("notice", "redone_steps"))
    for title, restores in ("... that restore (s)", "default"), ('... with "held" (s)', "held"):
        text += line(title, "", partial(one, "notice", "restore_seconds", restores=restores))
    text += line("All is killed: steps redone", "1, and two writes", lambda: one("killed", "redone_steps", free=1.2))
    text += line("Jobs with a process killed for memory", 0, lambda: kills(False), lambda: kills(True))

    inputs, day = inputs_of(found), day_of(found)
    text += f"\nThe day is a model. These are assumed: {TENANT}\n"
    text += "".join(f"- {title}: {value:.3g}, {how}\n" for title, (value, how) in inputs.items())
    text += f"Stalls {day.stalls:.0f} s, redone work {day.redone:.0f} s, restores {day.restores:.0f} s.\n"
    text += f"If `overlap` hid the whole copy, which is assumed, it would be {day.lost - day.stalls:.0f} s.\n"
    return text + f"Seconds lost a day: {day.lost:.0f}, against a goal of {LOST_MAX}."


def _has(found: list[Figures], row: str) -> bool:
    return any(each["row"] == row for each in found)


def _cell(figure: Callable[[], object]) -> str:
    with contextlib.suppress(StopIteration, KeyError, TypeError):
        return f"{value:.2f}" if isinstance(value := figure(), float) else str(value)
    return ""
