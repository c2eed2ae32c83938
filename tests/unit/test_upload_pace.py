"""The bound on one request of an upload follows the others."""

from shardline.limits import MIB
from shardline.objects.pace import Pace

PART = 32 * MIB


def test_it_falls_by_halves_and_rises_at_once():
    bounds = [(pace := Pace()).bound(PART)]
    for seconds in 1, 30, 1, 1, 1:
        pace.note(PART, seconds)
        pace.note(100, 0.001)
        bounds.append(pace.bound(PART))
    assert bounds == [240, 20, 160, 80, 40, 20]


def test_requests_that_run_out_of_time_together_double_it_once():
    (pace := Pace()).note(PART, 1)
    for bound, doubled in (20, 40), (40, 80), (80, 160), (160, 240), (240, 240):
        for _ in range(10):
            pace.note_too_short(PART, bound)
        assert pace.bound(PART) == doubled
