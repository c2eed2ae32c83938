"""The tenant's day as a model, from the lines that its rows have printed. Those of several runs are pooled."""

from statistics import mean
from typing import Any

from benchmarks.lost_time.model import TENANT, Day, Loss, day_of_a_tenant

LOST_MAX = 1200


def inputs_of(found: list[dict[str, Any]]) -> dict[str, tuple[float, str]]:
    """Each is measured, or else assumed. A restore's time is multiplied by `--faster`, and so are its fixed costs."""

    def of(row: str, key: str, **chosen: object) -> list[float]:
        lines = [each for each in found if each["row"] == row and key in each and chosen.items() <= each.items()]
        return [each[key] * (each["faster"] if key == "restore_seconds" else 1) for each in lines]

    def pooled(values: list[float], otherwise: float) -> tuple[float, str]:
        return (mean(values), "measured") if values else (otherwise, "assumed")

    stalls, copies = of("memory", "stall_seconds", free=1.2), of("plain", "plain_copy_seconds")
    ratios = [max(1, each / mean(copies)) for each in stalls if copies]
    return {
        "the stall, over a plain copy, but at least 1": pooled(ratios, 1.25),
        "whole steps redone after a notice": pooled(of("notice", "redone_steps", restores="held"), 0),
        "a restore from the hosts' disks (s)": pooled(of("notice", "restore_seconds", restores="held"), TENANT.disk),
        "a restore from the bucket (s)": pooled(of("little", "restore_seconds"), TENANT.commit),
    }


def day_of(found: list[dict[str, Any]]) -> Day:
    ratio, redone, restore, download = (value for value, _ in inputs_of(found).values())
    return day_of_a_tenant(ratio, Loss(redone * TENANT.step, restore), download)
