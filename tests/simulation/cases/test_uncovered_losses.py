"""Faults that go beyond one host or one rack, after a snapshot's outcome was `held`. Some of them still lose it."""

import asyncio

import pytest
from open_bugs import beside_a_control, demand

from simulation.cases.test_from_memory import HELD, restored, start, upload_seconds  # noqa: F401 (a fixture)
from simulation.cases.test_notice import COMMIT_SECONDS, links, preempt  # noqa: F401 (a fixture)
from simulation.cases.test_outages import change_leader, hold_step_2, restart, step_of
from simulation.cases.test_slow_hosts import SHAPE, SICK, train
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
from simulation.cluster import Shape
from simulation.programs import Action
from simulation.scenario import play


async def demand_step_2(cluster, history):
    step = await step_of(restart(cluster, history), history, 300)
    demand(step == 2, f"step 2 was held, and the restart got {step}")


@pytest.mark.parametrize("seconds_between", [120, 60, 5])
@pytest.mark.usefixtures("upload_seconds")
def test_a_host_may_be_lost_a_minute_after_its_partner_s_agent_has_died(seconds_between):
    """A commit takes 100 s, and a mirror only a moment."""

    async def script(cluster, history):
        job = await hold_step_2(cluster, history)
        cluster.kill("agent@host1")
        await asyncio.sleep(seconds_between)
        cluster.power_off("host0")
        job.kill()
        await demand_step_2(cluster, history)

    play(script, Shape(domains=3, hosts=2))


@pytest.mark.parametrize("leader_changes", [False, True])
@pytest.mark.usefixtures("upload_seconds")
def test_a_rack_may_be_lost_after_all_agents_have_died_in_turn(leader_changes):
    async def script(cluster, history):
        job = await hold_step_2(cluster, history)
        for host in cluster.hosts:
            cluster.kill(f"agent@{host}")
            if leader_changes:
                change_leader(cluster)
            await asyncio.sleep(15)
        for host in cluster.hosts[::2]:
            cluster.power_off(host)
        job.kill()
        await demand_step_2(cluster, history)

    play(script, Shape(domains=3, hosts=4, racks=tuple("abab")))


@beside_a_control("seconds_between", 250, 60, reason="A part that a lost host has left with one copy gets no second.")
@pytest.mark.usefixtures("upload_seconds")
def test_a_second_host_may_be_lost_a_minute_after_the_job_has_resumed_from_memory(seconds_between):
    async def script(cluster, history):
        job = start(cluster, history, ["host0", "host1"], [Action("save"), Action("snapshot"), FOR_GOOD])
        assert await outcomes(job, 2) == ["committed", "held"]
        cluster.power_off("host0")
        job.kill()
        job = start(cluster, history, ["host1", "host2"], [HELD, FOR_GOOD])
        assert await restored(job, history, 30) == [2, 2]
        await asyncio.sleep(seconds_between)
        cluster.power_off("host1")
        job.kill()
        await demand_step_2(cluster, history)

    play(script, Shape(domains=3, hosts=3))


@pytest.mark.parametrize(("racks", "status", "lost"), [("aaaab", "held", 4), ("aaaaab", "staged", 1)])
def test_a_snapshot_is_called_held_only_if_it_survives_the_largest_rack(racks, status, lost):
    async def script(cluster, history):
        await outcomes(job := start(cluster, history, cluster.hosts, [Action("save"), Action("snapshot"), FOR_GOOD]), 2)
        assert [each.split()[0] for each in job.outcomes[len(racks) :]] == [status] * len(racks)
        for host in cluster.hosts[:lost]:
            cluster.power_off(host)
        job.kill()
        await demand_step_2(cluster, history)

    play(script, Shape(domains=3, hosts=len(racks), racks=tuple(racks)))


@beside_a_control("is_named", True, False, reason="Only the job can say which hosts share a rack.")
def test_a_held_snapshot_survives_the_loss_of_a_rack_that_nobody_has_named(is_named):
    async def script(cluster, history):
        job = await hold_step_2(cluster, history)
        for host in cluster.hosts[::2]:
            cluster.power_off(host)
        job.kill()
        await demand_step_2(cluster, history)

    play(script, Shape(domains=3, hosts=4, racks=tuple("abab") if is_named else ()))


@beside_a_control("commits", 1.5, 0.5, 0, reason="A snapshot dies with agents that get less time than its commit.")
@pytest.mark.usefixtures("links")
def test_a_held_snapshot_survives_a_scheduler_that_gives_the_agents_little_grace(commits):
    async def script(cluster, history):
        await preempt(cluster, await train(cluster, history), commits * COMMIT_SECONDS)
        await demand_step_2(cluster, history)

    play(script, SHAPE)


@beside_a_control("other", "host2", "host4", reason="Only the two hosts that have a part can upload it.")
def test_a_held_snapshot_survives_a_preemption_while_two_links_are_slow(links, other):  # noqa: F811
    """A partner of the slow host is slow too. In the control, the two share no part."""

    async def script(cluster, history):
        job = await train(cluster, history)
        links.update({SICK: 600, other: 600})
        await preempt(cluster, job, 3 * COMMIT_SECONDS)
        await demand_step_2(cluster, history)

    play(script, SHAPE)


@beside_a_control("keeps_files", True, False, reason="By default an agent's copies die with it.")
def test_a_held_snapshot_survives_a_scheduler_that_kills_the_agents_with_their_job(keeps_files):
    async def script(cluster, history):
        job = await hold_step_2(cluster, history)
        for host in cluster.hosts:
            cluster.kill(f"agent@{host}")
        job.kill()
        await demand_step_2(cluster, history)

    play(script, Shape(domains=3, hosts=2, keeps_files=keeps_files))
