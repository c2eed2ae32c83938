"""When a part counts as late, so that its other holders upload it too."""

import pytest

from shardline.coordinator.launch.pace import Pace
from shardline.limits import RESCUE_PATIENCE_SECONDS

SIZE = 20 << 30
PACE = Pace(30, SIZE)


def late_after(speed: float, size: int = SIZE) -> int | None:
    """`speed` is 1 for a host that sends as fast as the others."""
    rate = speed * SIZE / PACE.seconds
    return next((at for at in range(int(size / rate)) if at > PACE.seconds_allowed(size, int(at * rate))), None)


@pytest.mark.parametrize(("speed", "size"), [(1, SIZE), (0.5, SIZE), (1, 4 * SIZE), (0.01, SIZE // 100)])
def test_a_part_is_not_sent_twice_if_its_partner_would_not_be_sooner(speed: float, size: int) -> None:
    assert late_after(speed, size) is None


def test_the_slower_a_host_is_the_sooner_its_part_is_late() -> None:
    assert [late_after(speed) for speed in (0.001, 0.05, 0.25)] == [33, 34, 43]


@pytest.mark.parametrize("pace", [Pace(0.01, 0), Pace(0.01, 100), Pace(500, SIZE)])
def test_a_part_that_stands_still_is_late_before_a_restart_loses_patience(pace: Pace) -> None:
    assert pace.seconds_allowed(SIZE, 3 * SIZE) < pace.seconds + RESCUE_PATIENCE_SECONDS / 2
