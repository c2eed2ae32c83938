"""Seeds that fail for a bug which is open."""

import pytest
from open_bugs import demand, open_bug

from simulation.scenario import simulate

SAME_STEPS = open_bug("The store stops if all voters get old disks, though those have the catalog's steps.")


@SAME_STEPS
@pytest.mark.parametrize("seed", [100006470, 100007803])
def test_a_seed_that_has_failed_breaks_no_promise(seed):
    violations = simulate(seed).violations
    assert all(each.name == "storm: false catalog loss" for each in violations), violations
    demand(not violations, str(violations))
