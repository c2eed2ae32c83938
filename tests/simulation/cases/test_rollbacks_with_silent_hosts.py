"""A job's own restore of "held" gives silent holders as much time as a restart would."""

import asyncio

import pytest

from simulation.cases.test_snapshots import MODEL, outcomes
from simulation.cluster import Shape
from simulation.programs import Action, Job, Program
from simulation.scenario import play

AWAY = "host1", "host2"


async def hold_before_a_rollback(cluster, history):
    actions = [Action("save"), Action("snapshot"), Action("restore", 0.5, is_held=True)]
    job = Job(cluster, history, MODEL, Program(actions, 3, uses_all_hosts=True, is_in_lockstep=False, timeout=600))
    assert await outcomes(job, 2) == ["committed", "held"]
    return job


@pytest.mark.parametrize("seconds", [5, 20, 50])
def test_a_rollback_waits_for_holders_that_are_paused(seconds):
    async def script(cluster, history):
        job = await hold_before_a_rollback(cluster, history)
        for agent, _ in map(cluster.agent, AWAY):
            agent.pause()
            cluster.loop.call_later(seconds, agent.resume)
        assert await job.changed.until(lambda: job.is_over, seconds + 20) and not job.errors
        assert [each.version.step for each in history.restores] == [2] * 3

    play(script, Shape(domains=3, hosts=3))


def test_the_survivor_gets_the_last_commit_after_a_minute():
    async def script(cluster, history):
        await hold_before_a_rollback(cluster, history)
        for host in AWAY:
            cluster.power_off(host)
        for seconds, steps in (60, []), (15, [1]):
            await asyncio.sleep(seconds)
            assert [each.version.step for each in history.restores if each.version] == steps

    play(script, Shape(domains=3, hosts=3))
