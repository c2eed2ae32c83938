"""Shifts a little of each save from the nodes that had the longest queues in the last one to those with the shortest.

A save ends when its slowest node does, and nodes of one make can differ by a third.
"""

from collections.abc import Mapping
from statistics import median

from shardline.format.timeline import Timeline

_PACE_MIN, _PACE_MAX = 0.75, 1.15
_STEP_MAX = 1.15
_SAVE_SECONDS_MIN = 5.0
_REQUESTS_MIN = 100
"""A smaller save than this has little to gain, and its times are mostly chance."""


def adjust_paces(paces: Mapping[str, float], timeline: Timeline) -> dict[str, float]:
    """A pace is the factor by which a node's share differs from what the size of its disk would give it."""
    lanes = [lane for lane in timeline.nodes if lane.requests >= _REQUESTS_MIN and lane.mean_seconds > 0]
    adjusted = {lane.name: paces.get(lane.name, 1) for lane in timeline.nodes}
    if lanes and timeline.seconds >= _SAVE_SECONDS_MIN:
        typical = median(lane.mean_seconds for lane in lanes)
        for lane in lanes:
            adjusted[lane.name] *= _clamp((typical / lane.mean_seconds) ** 0.4, 1 / _STEP_MAX, _STEP_MAX)
        middle = median(adjusted.values())
        return {name: _clamp(pace / middle, _PACE_MIN, _PACE_MAX) for name, pace in adjusted.items()}
    return adjusted


def _clamp(value: float, least: float, most: float) -> float:
    return min(max(value, least), most)
