"""Agents that are told to stop may exit before their workers die, so no leader ever hears that the job has failed."""

import asyncio

import pytest
from open_bugs import beside_a_control, demand

from simulation.cases.test_outages import change_leader, restart, step_of, warnings_of
from simulation.cases.test_snapshots import FOR_GOOD, outcomes, start
from simulation.cluster import Shape
from simulation.outages import begin_outage
from simulation.programs import Action
from simulation.scenario import play

SHAPE = Shape(domains=3, hosts=2)


def test_the_restart_waits_no_minute_for_machines_that_were_taken_after_the_commit():
    async def script(cluster, history):
        await outcomes(job := start(cluster, history, [Action("save"), Action("snapshot"), FOR_GOOD]), 2)
        for host in cluster.hosts:
            cluster.stop_agent(host).on_death.insert(0, lambda host=host: cluster.network.dark.add(host))
        await asyncio.sleep(5)
        assert cluster.network.dark == set(cluster.hosts)
        job.kill()
        change_leader(cluster)
        cluster.hosts = ["spare"]
        assert await step_of(new := restart(cluster, history), history, 25) == 2 and not warnings_of(cluster, new)

    play(script, SHAPE)


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_it_does_wait_if_the_job_has_gone_on_with_new_agents(has_new_leader):
    async def script(cluster, history):
        actions = [Action("save"), Action("snapshot"), Action("snapshot", 10), FOR_GOOD]
        await outcomes(job := start(cluster, history, actions), 2)
        for host in cluster.hosts:
            cluster.stop_agent(host)
        await asyncio.sleep(5)
        if has_new_leader:
            change_leader(cluster)
        assert await outcomes(job, 3) == ["committed", "held", "held"]
        for agent in (cluster.processes[f"agent@{host}"] for host in cluster.hosts):
            agent.pause()
            cluster.loop.call_later(40, agent.resume)
        job.kill()
        change_leader(cluster)
        cluster.hosts = ["spare"]
        assert await step_of(restart(cluster, history), history, 60) == 3

    play(script, SHAPE)


@beside_a_control("is_at_once", False, True, reason="Only a write takes back the record that nothing is left.")
def test_a_job_that_has_gone_on_with_new_agents_holds_snapshots_in_an_outage(is_at_once):
    async def script(cluster, history):
        actions = [Action("save"), Action("snapshot"), Action("snapshot", 20), FOR_GOOD]
        await outcomes(job := start(cluster, history, actions), 2)
        stopped = asyncio.Event()
        for host in cluster.hosts:
            cluster.stop_agent(host).on_death.append(stopped.set)
        await stopped.wait()
        await asyncio.sleep(0 if is_at_once else 10)
        begin_outage(cluster, "all nodes off")
        await asyncio.sleep(40)
        assert history.commits[-1].attempt.step == 2
        demand(job.outcomes.count("held") == 2 * job.outcomes.count("committed"), f"the outcomes are {job.outcomes}")

    play(script, SHAPE)
