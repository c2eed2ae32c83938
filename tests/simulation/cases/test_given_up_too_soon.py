"""A held snapshot should outlast a silence of under a minute, and full disks for any time. These are open bugs."""

import asyncio

import pytest

from simulation.cases.test_epilog import kill_all
from simulation.cases.test_late_hosts import PATIENT, hold_step_3, lose_the_coordinator, require_step_3_after
from simulation.cases.test_outages import cut_off, hold_step_2, restart, set_full, step_of
from simulation.cases.test_serving import heal
from simulation.cluster import Shape
from simulation.programs import Action
from simulation.scenario import play
from simulation.serverless.story import tell

TEN_SECONDS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="A restart gives silent hosts only 10 s.")
TIMERS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="A timer ends a rescue that gets no further.")
SILENCES = pytest.mark.parametrize("seconds", [3, pytest.param(40, marks=TEN_SECONDS)])


async def hold_beside_a_spare(cluster, history):
    """Return the job and its hosts. Later jobs run on the spare."""
    spare = cluster.hosts.pop()
    job = await hold_step_2(cluster, history)
    holders, cluster.hosts = cluster.hosts, [spare]
    return job, holders


@SILENCES
def test_a_restart_waits_for_holders_that_are_cut_off(seconds):
    async def script(cluster, history):
        job, holders = await hold_beside_a_spare(cluster, history)
        cut_off(cluster, holders)
        job.kill()
        cluster.loop.call_later(seconds, heal, cluster)
        assert await step_of(restart(cluster, history), history, 120) == 2

    play(script, Shape(domains=3, hosts=3))


@SILENCES
def test_a_restart_waits_for_an_agent_that_is_slow_to_return_to_its_memory_folder(seconds):
    async def script(cluster, history):
        job = await hold_step_2(cluster, history)
        kill_all(cluster, job)
        agent, _ = cluster.agent("host0")
        agent.pause()
        cluster.loop.call_later(seconds, agent.resume)
        cluster.hosts = ["host1"]
        assert await step_of(restart(cluster, history), history, 120) == 2

    play(script, Shape(domains=3, hosts=1, keeps_files=True))


@SILENCES
def test_without_servers_it_waits_for_agents_at_other_addresses_that_cannot_use_the_storage(seconds):
    async def script(story):
        others, spare = await lose_the_coordinator(story)
        for host in others:
            story.cluster.kill(f"agent@{host}")
        await require_step_3_after(story, seconds, spare)

    tell(script, hosts=4, keeps_files=True)


@SILENCES
def test_without_servers_it_waits_for_agents_that_it_cannot_reach(seconds):
    async def script(story):
        job, leader, others, spare = await hold_step_3(story)
        network, holders = story.cluster.network, {leader, *others}
        network.cuts += [({spare}, holders), (holders, {spare})]
        story.cluster.cut_from_storage += [leader, *others]
        job.kill()
        new = story.job(Action("restore"), hosts=[spare], **PATIENT)
        await asyncio.sleep(seconds)
        network.cuts[:] = story.cluster.firewall
        story.cluster.cut_from_storage.clear()
        await story.finish(new)
        assert story.restored(new) == [3]

    tell(script, hosts=4)


@pytest.mark.parametrize("is_awaited", [True, False])
@pytest.mark.parametrize("is_long", [False, pytest.param(True, marks=TIMERS)])
def test_a_held_snapshot_outlasts_full_disks(is_long, is_awaited):
    async def script(cluster, history):
        job = await hold_step_2(cluster, history)
        set_full(cluster, True)
        job.kill()
        new = restart(cluster, history) if is_awaited else None
        await asyncio.sleep((400 if is_awaited else 700) if is_long else 30)
        set_full(cluster, False)
        assert await step_of(new or restart(cluster, history), history, 120) == 2

    play(script, Shape(domains=3, hosts=2))
