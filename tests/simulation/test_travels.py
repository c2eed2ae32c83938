"""A few seeds of the random load of archives and copies."""

from collections import Counter

import pytest

from simulation.travels import travel


@pytest.mark.parametrize("first", [0, 10])
def test_an_archive_takes_exactly_the_steps_that_descend_from_its_latest(first):
    seen = sum(map(travel, range(first, first + 10)), Counter())
    assert seen.keys() == {"archived", "refused", "copied", "its store has retired the archive's latest"}
