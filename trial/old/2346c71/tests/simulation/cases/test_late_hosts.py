"""A new leader makes a restart wait for the hosts that have yet to tell it of their snapshot."""

import pytest

from simulation.cases.test_snapshots import MODEL
from simulation.cluster import Shape
from simulation.drills import Drill
from simulation.scenario import play


@pytest.mark.parametrize("coordinators", [1, 2])
def test_a_restart_that_is_first_to_reach_a_new_leader_resumes_from_the_snapshot(coordinators: int) -> None:
    shape = Shape(domains=3, hosts=3, coordinators=coordinators)
    play(lambda cluster, history: Drill(cluster, history, MODEL).run_with_late_hosts(), shape)
