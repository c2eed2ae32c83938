"""Boxes that many ranks hold alike, described so that the leader reads and checks them once for all those ranks.

Each of the 16,384 ranks of a large mixture of experts has 400 replicas, and 32 ranks have the same ones. Those make
seven million rows, but only 520 different series.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from shardline.plan.boxes import run_starts
from shardline.plan.layout import Layout, are_whole, without

ROWS_MIN = 32
"""Fewer rows cost the leader less as they are."""


class Series(NamedTuple):
    """Consecutive rows of a host's layout that have one rank and one replica number."""

    position: int
    """How many of the host's rows that are in no series come before it."""
    rank: int
    replica: int
    layout: Layout
    """Its ranks and replica numbers are zero. The leader reads equal bytes into one object."""


def take_series(host: Layout) -> tuple[Layout, list[Series]]:
    """Return the rest of the layout too. Only declared replicas and whole tensors are likely to recur."""
    boxes = host.boxes
    may_recur = (boxes.replicas > 1) | are_whole(host)
    starts = np.flatnonzero(run_starts(may_recur * 1, boxes.rank, boxes.replica, boxes.replicas, boxes.itemsize))
    lengths = np.diff(starts, append=len(boxes))
    is_series, series, taken = may_recur[starts] & (lengths >= ROWS_MIN), [], 0
    for start, length in zip(starts[is_series].tolist(), lengths[is_series].tolist(), strict=True):
        rows = boxes[start : start + length]
        numbers, tensor = np.unique(rows.tensor, return_inverse=True)
        alike = replace(rows, tensor=tensor, rank=rows.rank * 0, replica=rows.replica * 0)
        layout = Layout([host.tensors[number] for number in numbers.tolist()], alike)
        series.append(Series(start - taken, int(rows.rank[0]), int(rows.replica[0]), layout))
        taken += length
    return without(host, np.repeat(is_series, lengths)), series
