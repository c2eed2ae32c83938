"""Which launches there are. The runs share their steps and tensor names, and launches reuse each other's steps."""

import random
from collections.abc import Sequence
from typing import NamedTuple

from history.record import WARM, Launch


class Run(NamedTuple):
    rows: int
    keep_last: int
    saves: range
    """How many a launch makes."""
    rest_seconds: float
    """Between its writers."""


RUNS = {
    "brief": Run(rows=40, keep_last=1, saves=range(5, 40), rest_seconds=0),
    "busy": Run(rows=100, keep_last=3, saves=range(5, 40), rest_seconds=0),
    # Its checkpoints stay long enough to need repair, and are large enough for replicas to be cut up.
    "cold": Run(rows=600, keep_last=2, saves=range(1, 2), rest_seconds=45),
    # Only these overlap their saves and have them kept in memory, which would hide what is wrong with the nodes.
    # The first overwrites that memory under its readers. The second leaves it to agents that have no workers.
    f"swift{WARM}": Run(rows=300, keep_last=2, saves=range(2, 16), rest_seconds=2),
    f"calm{WARM}": Run(rows=200, keep_last=1, saves=range(1, 3), rest_seconds=6),
}


def draw_launch(
    draw: random.Random, number: int, run: str, writes: bool, hosts: Sequence[str], recent_steps: Sequence[int]
) -> Launch:
    ranks = sorted(draw.choices(hosts, k=draw.choice([1, 2, 3, 4, 4, 6])))
    restores = [draw.choice([None, draw.choice(recent_steps or [1])]) for _ in range(3)]
    first, count = draw.randrange(1, 20), draw.choice(RUNS[run].saves) if writes else 0
    saves = list(range(first, first + count))
    return Launch(number, run, ranks, RUNS[run].keep_last, [None] if writes else restores, saves, draw.getrandbits(32))
