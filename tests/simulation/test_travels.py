"""A few seeds of the random load of archives and copies."""

from collections import Counter

import pytest

from simulation.travels import travel


@pytest.mark.parametrize("first", [0, 10])
def test_an_archive_takes_what_it_should_and_loses_no_other_store_s_work(first):
    seen = sum(map(travel, range(first, first + 10)), Counter())
    kinds = "archived", "archived in doubt", "refused", "copied", "its store has retired the archive's latest"
    assert seen.keys() == set(kinds)
