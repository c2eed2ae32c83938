"""The leader's machine loses power as a job restarts."""

import asyncio

import pytest

from shardline.limits import CONTROL_SECONDS
from simulation.cases.test_from_memory import start
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import Shape
from simulation.drills import Drill, Plot
from simulation.programs import Action
from simulation.progress import CALL_SECONDS
from simulation.scenario import play


@pytest.mark.parametrize("after_seconds", [0, 0.4])
def test_a_standby_that_takes_the_lead_stops_relaying_to_the_dead_leader(after_seconds):
    async def script(cluster, history):
        cluster.kill("coordinator0")
        await outcomes(start(cluster, history, ["host0"], [Action("save")]), 1)
        cluster.start("coordinator0")
        await asyncio.sleep(10)
        cluster.power_off("coordinator1")
        await asyncio.sleep(after_seconds)
        job = start(cluster, history, ["host1"], [FOR_GOOD])
        await asyncio.sleep(15)
        assert job.launch.admitted - history.last_election < CONTROL_SECONDS + 0.5

    play(script, Shape(domains=3, hosts=2, coordinators=2))


def test_a_drill_does_not_count_the_time_in_which_no_coordinator_runs():
    async def script(cluster, history):
        await outcomes(start(cluster, history, ["host0"], [Action("save")]), 1)
        cluster.power_off("coordinator0")
        cluster.loop.call_later(CALL_SECONDS, cluster.power_on, "coordinator0")
        await Drill(cluster, history, MODEL)._restart(Plot("workers"), cluster.loop.now)
        assert 0 < cluster.waits["restart"] < CALL_SECONDS / 2

    play(script, Shape(domains=3))
