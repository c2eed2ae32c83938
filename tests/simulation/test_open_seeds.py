"""Seeds that fail for a bug which is open."""

import pytest
from open_bugs import demand, open_bug

from simulation.scenario import simulate

SAME_STEPS = open_bug("The store stops if all voters get old disks, though those have the catalog's steps.")


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(100006470, marks=SAME_STEPS),
        pytest.param(100007803, marks=SAME_STEPS),
        pytest.param(100009940, marks=open_bug("The store stops if all voters go back past a commit.")),
    ],
)
def test_a_seed_that_has_failed_breaks_no_promise(seed):
    violations = simulate(seed).violations
    assert all(each.name == "storm: false catalog loss" for each in violations), violations
    demand(not violations, str(violations))
