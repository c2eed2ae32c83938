"""Agents that are told to stop may exit before their workers die, so no leader ever hears that the job has failed."""

import asyncio

import pytest

from simulation.cases.test_outages import change_leader, restart, step_of, warnings_of
from simulation.cases.test_snapshots import FOR_GOOD, outcomes, start
from simulation.cluster import Shape
from simulation.outages import begin_outage, end_outage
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


@pytest.mark.parametrize("outage", ["all nodes off", "etcd down"])
@pytest.mark.parametrize(("is_at_once", "status"), [(False, "held"), (True, "staged")])
def test_a_job_that_has_gone_on_with_new_agents_takes_snapshots_in_an_outage(is_at_once, status, outage):
    """Only a write takes back the record that nothing is left, and until then a later leader would not wait for it."""

    async def script(cluster, history):
        snapshots = [Action("snapshot", 20), *[Action("snapshot")] * 4, Action("snapshot", 60)]
        await outcomes(job := start(cluster, history, [Action("save"), Action("snapshot"), *snapshots, FOR_GOOD]), 2)
        stopped = asyncio.Event()
        for host in cluster.hosts:
            cluster.stop_agent(host).on_death.append(stopped.set)
        await stopped.wait()
        await asyncio.sleep(0 if is_at_once else 10)
        begin_outage(cluster, outage)
        await asyncio.sleep(40)
        assert history.commits[-1].attempt.step == 2
        assert job.outcomes[4:] == [status] * 10
        end_outage(cluster)
        assert (await outcomes(job, 8))[-1] == "held"

    play(script, SHAPE)
