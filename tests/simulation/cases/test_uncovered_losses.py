"""Faults beyond one host or one rack, after a snapshot was `held`. Those that destroy all copies lose it."""

import asyncio

import pytest

from simulation.cases.test_from_memory import HELD, restored, start, upload_seconds  # noqa: F401 (a fixture)
from simulation.cases.test_notice import COMMIT_SECONDS, links, preempt  # noqa: F401 (a fixture)
from simulation.cases.test_outages import change_leader, hold_step_2, restart, step_of, warnings_of
from simulation.cases.test_slow_hosts import SHAPE, SICK, train
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
from simulation.cluster import Shape
from simulation.programs import Action
from simulation.scenario import play


async def check_restart(cluster, history, step=2):
    """Step 2 is held. A restart that gets the last commit, or finds none, must say why."""
    assert await step_of(new := restart(cluster, history), history, 300) == step
    assert bool(warnings_of(cluster, new)) == (step != 2)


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
        await check_restart(cluster, history)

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
        await check_restart(cluster, history)

    play(script, Shape(domains=3, hosts=4, racks=tuple("abab")))


@pytest.mark.parametrize(("seconds_between", "step"), [(250, 2), (60, 1)])
@pytest.mark.usefixtures("upload_seconds")
def test_a_second_host_may_be_lost_once_the_snapshot_that_the_job_has_resumed_from_is_committed(seconds_between, step):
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
        await check_restart(cluster, history, step)

    play(script, Shape(domains=3, hosts=3))


@pytest.mark.parametrize(("racks", "status", "lost"), [("aaaab", "held", 4), ("aaaaab", "staged", 1)])
def test_a_snapshot_is_called_held_only_if_it_survives_the_largest_rack(racks, status, lost):
    async def script(cluster, history):
        await outcomes(job := start(cluster, history, cluster.hosts, [Action("save"), Action("snapshot"), FOR_GOOD]), 2)
        assert [each.split()[0] for each in job.outcomes[len(racks) :]] == [status] * len(racks)
        for host in cluster.hosts[:lost]:
            cluster.power_off(host)
        job.kill()
        await check_restart(cluster, history)

    play(script, Shape(domains=3, hosts=len(racks), racks=tuple(racks)))


@pytest.mark.parametrize(("is_named", "step"), [(True, 2), (False, 1)])
def test_a_held_snapshot_survives_the_loss_of_a_rack_only_if_the_job_has_named_it(is_named, step):
    async def script(cluster, history):
        job = await hold_step_2(cluster, history)
        for host in cluster.hosts[::2]:
            cluster.power_off(host)
        job.kill()
        await check_restart(cluster, history, step)

    play(script, Shape(domains=3, hosts=4, racks=tuple("abab") if is_named else ()))


@pytest.mark.parametrize(("commits", "step"), [(1.5, 2), (0.5, None), (0, None)])
@pytest.mark.usefixtures("links")
def test_a_held_snapshot_survives_a_preemption_only_if_the_agents_get_the_time_of_its_commit(commits, step):
    async def script(cluster, history):
        await preempt(cluster, await train(cluster, history), commits * COMMIT_SECONDS)
        await check_restart(cluster, history, step)

    play(script, SHAPE)


@pytest.mark.parametrize(("other", "step"), [("host2", 2), ("host4", None)])
def test_it_survives_one_with_two_slow_links_unless_those_have_both_copies_of_a_part(links, other, step):  # noqa: F811
    async def script(cluster, history):
        job = await train(cluster, history)
        links.update({SICK: 600, other: 600})
        await preempt(cluster, job, 3 * COMMIT_SECONDS)
        await check_restart(cluster, history, step)

    play(script, SHAPE)


@pytest.mark.parametrize(("keeps_files", "step"), [(True, 2), (False, 1)])
def test_a_held_snapshot_survives_the_kill_of_all_agents_only_in_memory_folders(keeps_files, step):
    async def script(cluster, history):
        job = await hold_step_2(cluster, history)
        for host in cluster.hosts:
            cluster.kill(f"agent@{host}")
        job.kill()
        await check_restart(cluster, history, step)

    play(script, Shape(domains=3, hosts=2, keeps_files=keeps_files))
