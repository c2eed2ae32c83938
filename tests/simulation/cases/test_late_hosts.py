"""A host that lives keeps its held snapshot, however long it takes to find the leader."""

import asyncio

import pytest

from shardline.hosting.seats import unpack_seat
from shardline.limits import RESCUE_PATIENCE_SECONDS
from simulation import stories
from simulation.cases.test_snapshots import MODEL
from simulation.cluster import Shape
from simulation.drills import Drill
from simulation.programs import Action
from simulation.scenario import play
from simulation.serverless.story import tell

SNAPSHOTS = Action("restore"), Action("save"), Action("snapshot"), Action("snapshot", 20), Action("save", 9999)
PATIENT = {"timeout": 900}


async def hold_step_3(story, meanwhile=lambda hosts: None):
    """On all hosts but a spare. Return the job, the coordinator's host, the job's other hosts and the spare."""
    *hosts, spare = story.cluster.training_hosts
    job = story.job(*SNAPSHOTS, ranks=len(hosts), hosts=hosts)
    await story.until(lambda: job.outcomes.count("held") == len(hosts), 30, "the first snapshot")
    leader = unpack_seat(story.entry.seat).host
    meanwhile(others := [each for each in hosts if each != leader])
    await story.until(lambda: job.outcomes.count("held") == 2 * len(hosts), 30, "the second snapshot")
    return job, leader, others, spare


async def lose_the_coordinator(story, **options):
    """Its host is lost, and the storage answers none of the job's others. Return those, and the spare."""
    job, leader, others, spare = await hold_step_3(story, **options)
    story.cluster.cut_from_storage += others
    story.cluster.power_off(leader)
    job.kill()
    return others, spare


async def require_step_3_after(story, seconds, spare, is_held=False):
    new = story.job(Action("restore", is_held=is_held), hosts=[spare], **PATIENT)
    await asyncio.sleep(seconds)
    story.cluster.cut_from_storage.clear()
    await story.finish(new)
    assert story.restored(new) == [3]


@pytest.mark.parametrize("is_held", [False, True])
@pytest.mark.parametrize("are_all_late", [False, True])
def test_a_restart_waits_for_hosts_that_the_storage_keeps_from_the_new_coordinator(is_held, are_all_late):
    async def script(story):
        others, spare = await lose_the_coordinator(story)
        story.cluster.cut_from_storage[:] = others if are_all_late else others[:1]
        await require_step_3_after(story, 200, spare, is_held)

    tell(script, hosts=4)


def test_it_waits_for_agents_that_have_replaced_those_of_the_first_snapshot():
    async def script(story):
        def kill_agents(hosts):
            for host in hosts:
                story.cluster.kill(f"agent@{host}")

        _, spare = await lose_the_coordinator(story, meanwhile=kill_agents)
        await require_step_3_after(story, 100, spare)

    tell(script, hosts=4)


def test_it_waits_for_hosts_that_have_lost_sight_of_a_coordinator_that_lives():
    async def script(story):
        job, leader, others, spare = await hold_step_3(story)
        story.cluster.cut_from_storage += others
        story.cluster.network.cuts += [({leader}, set(others)), (set(others), {leader})]
        job.kill()
        await asyncio.sleep(15)
        story.cluster.network.cuts[:] = story.cluster.firewall
        await require_step_3_after(story, 100, spare)

    tell(script, hosts=4)


def test_a_host_that_dies_on_its_way_is_given_up_as_any_other_is():
    async def script(story):
        others, spare = await lose_the_coordinator(story)
        new = story.job(Action("restore"), hosts=[spare], **PATIENT)
        await asyncio.sleep(50)
        assert not new.is_over
        for host in others:
            story.cluster.power_off(host)
        await story.finish(new, 65)
        assert story.restored(new) == [1]

    tell(script, hosts=4)


def test_hosts_whose_mounts_stay_broken_get_as_long_as_a_commit_that_gets_no_further():
    async def script(story):
        _, spare = await lose_the_coordinator(story)
        new = story.job(Action("restore"), hosts=[spare], **PATIENT)
        await asyncio.sleep(RESCUE_PATIENCE_SECONDS)
        assert not new.is_over
        await story.finish(new, 30)
        assert story.restored(new) == [1]
        assert any("did not wait" in text and "not found the leader" in text for *_, text in story.cluster.trace)

    tell(script, hosts=4)


@pytest.mark.parametrize("trouble", ["slow mounts", "mounts that break"])
def test_it_waits_for_agents_that_have_come_back_at_other_addresses_since_the_job_died(trouble):
    async def script(story):
        cluster = story.cluster
        job, leader, others, spare = await hold_step_3(story)
        cluster.slow_mounts |= dict.fromkeys(others, 3)
        cluster.power_off(leader)
        job.kill()
        for host in others:
            cluster.kill(f"agent@{host}")
        if trouble == "mounts that break":
            await asyncio.sleep(8)
            cluster.cut_from_storage += others
        cluster.loop.call_later(100, cluster.slow_mounts.clear)
        await require_step_3_after(story, 100, spare)
        await asyncio.sleep(60)
        assert not [name for name in cluster.bucket.objects if "/hosts/" in name]

    tell(script, hosts=4, keeps_files=True)


def test_an_agent_at_another_address_that_cannot_use_the_storage_is_given_up_with_a_warning():
    """Nothing that the restart can see tells this from the loss of those hosts."""

    async def script(story):
        others, spare = await lose_the_coordinator(story)
        for host in others:
            story.cluster.kill(f"agent@{host}")
        await story.finish(new := story.job(Action("restore"), hosts=[spare], **PATIENT), 80)
        assert story.restored(new) == [1]
        assert any("did not wait" in text and "do not answer" in text for *_, text in story.cluster.trace)

    tell(script, hosts=4, keeps_files=True)


@pytest.mark.parametrize("are_agents_new", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_on_servers_it_waits_for_hosts_that_must_first_try_many_silent_coordinators(seed, are_agents_new):
    async def script(story):
        cluster, (first, *silent, last) = story.cluster, story.cluster.coordinators
        await story.begin(but=[*silent, last], host="host0")
        spare = cluster.hosts.pop()
        job = story.job(Action("restore"), Action("snapshot"), Action("save", 9999), ranks=2)
        assert await job.changed.until(lambda: job.outcomes == ["held"] * 2, 30)
        story.part((cluster.hosts, [first, *silent]))
        story.kill(first)
        job.kill()
        for host in cluster.hosts if are_agents_new else ():
            cluster.kill(f"agent@{host}")
        story.start(last)
        await story.finish(new := story.job(Action("restore"), host=spare, **PATIENT), 90)
        assert story.restored(new) == [2]

    stories.tell(script, Shape(domains=3, coordinators=9, hosts=3, keeps_files=are_agents_new), seed)


@pytest.mark.parametrize("coordinators", [1, 2])
def test_a_restart_that_is_first_to_reach_a_new_leader_resumes_from_the_snapshot(coordinators):
    shape = Shape(domains=3, hosts=3, coordinators=coordinators)
    play(lambda cluster, history: Drill(cluster, history, MODEL).run_with_late_hosts(), shape)
