"""Seeds that fail for a cause which no directed case shows yet."""

import pytest
from open_bugs import demand, open_bug

from simulation.scenario import simulate


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(100009940, marks=open_bug("The store stops if all voters go back past a commit.")),
    ],
)
def test_a_seed_that_has_failed_breaks_no_promise(seed):
    violations = simulate(seed).violations
    demand(not violations, str(violations))
