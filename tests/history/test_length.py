"""A run that is in doubt goes on, and a store that is slow gains nothing by that."""

from collections import Counter

import pytest

from history.check import _floors, narrow_rates
from history.length import Length

RATE = "warm: kB from memory during a fault"


@pytest.mark.parametrize(
    ("shares_of_the_floor", "laps", "passes"),
    [
        ([2], 1, True),
        ([0.4, 3, 3], 3, True),
        ([0] * 30, 26, False),
        ([1.1, *[0.9] * 30], 26, False),
        ([0.9, 1.4, *[0.9] * 30], 26, False),
        ([1] * 30, 26, True),
    ],
)
def test_a_rate_is_judged_over_all_laps(shares_of_the_floor: list[float], laps: int, passes: bool) -> None:
    length = Length(planned=40, stores=1)
    for lap in range(1, 30):
        counts = Counter(faults=length.lap_ends_at)
        counts.update({name: 2 * least for name, least in _floors(counts).items()})
        counts[RATE] = round(4000 * shares_of_the_floor[0] + 2000 * sum(shares_of_the_floor[1:lap]))
        if not length.reasons_to_go_on(counts):
            break
    assert (counts["faults"], narrow_rates(counts, 0)) == (20 + 20 * laps, [] if passes else [RATE])


def test_a_case_that_never_comes_ends_the_run() -> None:
    length = Length(planned=50, stores=1)
    assert "warm: copies that overran" in length.reasons_to_go_on(Counter(faults=549))
    assert not length.reasons_to_go_on(Counter(faults=550))
