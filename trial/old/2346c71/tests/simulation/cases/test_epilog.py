"""A scheduler's epilog may kill all processes of a job's user, and so the agents, as soon as the job has ended."""

import asyncio

import pytest

from shardline.errors import NotSavedError
from simulation.cases.test_outages import SHAPE, hold_step_2, restart, step_of, warnings_of
from simulation.cluster import Cluster
from simulation.history import History
from simulation.scenario import play


@pytest.mark.parametrize(
    "stops_them_first",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=NotSavedError, reason="All copies die."))],
)
def test_a_held_snapshot_outlasts_an_epilog_that_kills_the_agents(stops_them_first: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        job.kill()
        if stops_them_first:
            for host in cluster.hosts:
                cluster.stop_agent(host)
            await asyncio.sleep(10)
            assert not cluster.living_agents()
        else:
            for host in cluster.hosts:
                cluster.kill(f"agent@{host}")
        if (step := await step_of(new := restart(cluster, history), history, 60)) != 2:
            assert step == 1 and warnings_of(cluster, new)
            raise NotSavedError(f"The restart has resumed from step {step}.")

    play(script, SHAPE)
