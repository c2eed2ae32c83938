"""Hosts return under a new leader with a held snapshot that restarts have gone on without."""

import asyncio

import pytest

from simulation.cases.test_given_up_too_soon import hold_beside_a_spare
from simulation.cases.test_outages import change_leader, restart, step_of, warnings_of
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import Shape
from simulation.programs import Action, Job, Program
from simulation.scenario import play


@pytest.mark.parametrize("has_held", [False, True])
def test_it_commits_only_if_no_restart_has_held_a_step(has_held):
    async def script(cluster, history):
        job, holders = await hold_beside_a_spare(cluster, history)
        for agent in (agents := [cluster.processes[f"agent@{host}"] for host in holders]):
            agent.pause()
        job.kill()
        for _ in range(2):
            assert await step_of(new := restart(cluster, history), history, 90) == 1 and warnings_of(cluster, new)
        if has_held:
            new = Job(cluster, history, MODEL, Program([Action("restore"), Action("snapshot"), FOR_GOOD], 2))
            assert await outcomes(new, 1) == ["held"]
        change_leader(cluster)
        for agent in agents:
            agent.resume()
        await asyncio.sleep(20)
        assert await step_of(restart(cluster, history, read_only=True), history, 5) == (1 if has_held else 2)

    play(script, Shape(domains=3, hosts=3))
