"""What the benchmark measures, and how the figures of many ranks or machines become one."""

from collections.abc import Iterable

from shardline.errors import ShardlineError

Figures = dict[str, float]

SUMMED = {"held_bytes", "chunks", "delivered_bytes", "agents_cpu_seconds"}


class BenchError(ShardlineError):
    """The run is void: a worker or machine failed, or a restore gave a wrong byte."""


def combine(reports: Iterable[Figures]) -> Figures:
    """Add up amounts. Of anything else keep the largest: a job waits for its slowest worker."""
    total: Figures = {}
    for report in reports:
        for name, value in report.items():
            so_far = total.get(name, 0)
            total[name] = so_far + value if name in SUMMED else max(so_far, value)
    return total
