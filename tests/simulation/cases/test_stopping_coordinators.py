"""An agent that has been told to stop may host the run's coordinator, which then ends with it."""

import asyncio

import pytest

from simulation.programs import Action
from simulation.serverless.story import tell


@pytest.mark.parametrize("is_held", [False, True])
@pytest.mark.parametrize("seconds_per_request", [0, 0.05, 0.3])
def test_a_restart_waits_no_second_minute_when_giving_a_snapshot_up_lets_the_leader_exit(is_held, seconds_per_request):
    async def script(story):
        cluster = story.cluster
        *hosts, spare = cluster.training_hosts
        job = story.job(Action("save"), Action("snapshot"), Action("snapshot", 10_000), ranks=4, hosts=hosts)
        await story.until(lambda: "held" in job.outcomes, 30, "a snapshot")
        await asyncio.sleep(1)
        survivor = next(host for host in hosts if host not in story.entry.seat)
        for host in (each for each in hosts if each != survivor):
            cluster.power_off(host)
        job.kill()
        agent = cluster.stop_agent(survivor)
        await asyncio.sleep(30)
        assert agent.is_alive and survivor in story.entry.seat
        cluster.slow_mounts[survivor] = seconds_per_request
        await story.finish(new := story.job(Action("restore", is_held=is_held), Action("save"), hosts=[spare]), 90)
        assert story.restored(new) == [1] and not agent.is_alive

    tell(script, hosts=5)


@pytest.mark.parametrize("seconds_hung", [5, 100])
def test_storage_that_hangs_does_not_keep_the_leader_s_agent_from_stopping(seconds_hung):
    async def script(story):
        cluster, (host, _) = story.cluster, story.cluster.training_hosts
        job = story.job(Action("save"), Action("save", 10_000), hosts=[host])
        await story.until(lambda: job.outcomes, 30, "a commit")
        cluster.slow_mounts[host] = 10_000
        await asyncio.sleep(seconds_hung)
        agent = cluster.stop_agent(host)
        await story.until(lambda: not agent.is_alive, 4, "the agent's exit")

    tell(script)
