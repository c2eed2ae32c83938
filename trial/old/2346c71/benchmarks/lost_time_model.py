"""The job that lost_time.py models, the systems that it compares, and the arithmetic from measurements to a day.

Times are seconds of the real job, unless a name says that they are scaled.
"""

import math
import random
from dataclasses import dataclass
from typing import Literal, NamedTuple

STEP, MIRROR, COMMIT, RESTART, INTERVAL = 20, 10, 37, 60, 1200
DAY, FAILURES_A_DAY = 86_400, 2
STATE_TB, WORKER_GB = 5, 2.44
STORED_RATIO = 1.5
"""A commit takes 37 s with 4+2 parity. DCP is charged the same, since its checkpoints must survive a lost node too."""
WEIGHTS = {"workers": 0.79, "host": 0.20, "many": 0.01}
"""The share of failures that take only the workers, one host, and many hosts."""


@dataclass(frozen=True)
class System:
    title: str
    call: Literal["dcp", "save", "staged", "held"]
    """The last two are snapshots, without and with the mirror."""
    interval: int
    """Between commits."""

    @property
    def takes_snapshots(self) -> bool:
        return self.call in ("staged", "held")

    @property
    def seconds_between_calls(self) -> int:
        return STEP if self.takes_snapshots else self.interval


def systems(dcp_stall: float) -> dict[str, System]:
    best = best_interval(dcp_stall)
    return {
        "dcp": System("DCP async_save every 20 min", "dcp", INTERVAL),
        "dcp_best": System(f"DCP async_save every {best} s, its best", "dcp", best),
        "saves": System("Shardline saves every 20 min", "save", INTERVAL),
        "often": System("Shardline saves every 4 min", "save", 240),
        "no_mirror": System("Snapshots with no mirror, a commit every 4 min", "staged", 240),
        "mirror": System("Mirrored snapshots, a commit every 20 min", "held", INTERVAL),
    }


def best_interval(stall: float) -> int:
    """The whole number of steps, no shorter than a commit, at which stalls and redone work add up to the least."""
    intervals = range(STEP * math.ceil(COMMIT / STEP), INTERVAL + 1, STEP)
    return min(intervals, key=lambda interval: DAY / interval * stall + FAILURES_A_DAY * interval / 2)


class Failure(NamedTuple):
    kind: str
    after: float
    """Since the launch began to train."""


def draw_failures(system: System, count: int, seed: int) -> list[Failure]:
    """For each kind, cut one cycle of commits into `count` equal parts, and draw a random moment from each.

    A launch begins at a step that is committed already. In a long run that commit would have taken 37 s, so the cycle
    begins then. Snapshots are committed by a clock that starts before training does. Where that is a notable part of
    the interval, one cycle goes by first.
    """
    chance = random.Random(seed)
    start = COMMIT + (system.interval if system.takes_snapshots and system.interval < INTERVAL else 0)
    return [
        Failure(kind, start + system.interval * (part + chance.random()) / count)
        for kind in WEIGHTS
        for part in range(count)
    ]


class Stall(NamedTuple):
    """What one call costs the slowest rank, at the real size."""

    mean: float
    worst: float
    in_call: float
    memory: float
    """The shared memory that the system has taken, over the size of the state."""


class Losses(NamedTuple):
    """The failures of one kind."""

    failures: int
    redone: float
    redone_worst: float
    wait: float
    """From the end of the restart until the restore knows its step."""
    wait_worst: float
    transfer: float
    rescue_worst: float
    """From the failure until the restored step was committed, or 0 if none was committed after it."""


class Traffic(NamedTuple):
    """One commit and one mirror on the capped links. Bytes are multiples of the state's size."""

    commit_seconds: float
    commit_bytes: float
    mirror_seconds: float
    mirror_bytes: float


class Day(NamedTuple):
    stalls: float
    redone: float
    waits: float
    transfers: float
    """Not part of `lost`."""
    disk_tb: float
    network_tb: float

    @property
    def lost(self) -> float:
        return self.stalls + self.redone + self.waits


def day_of(system: System, stall: Stall, losses: dict[str, Losses], traffic: Traffic) -> Day:
    def in_failures(field: str) -> float:
        return FAILURES_A_DAY * sum(weight * float(getattr(losses[kind], field)) for kind, weight in WEIGHTS.items())

    calls = DAY / system.seconds_between_calls
    commits = DAY / system.interval + (FAILURES_A_DAY if system.takes_snapshots else 0)
    disk_tb = commits * traffic.commit_bytes * STATE_TB
    network_tb = disk_tb + calls * traffic.mirror_bytes * STATE_TB
    redone, waits, transfers = map(in_failures, ("redone", "wait", "transfer"))
    return Day(calls * stall.mean, redone, waits, transfers, disk_tb, network_tb)
