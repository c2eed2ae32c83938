"""A held snapshot outlasts a silence of under a minute, and full disks for any time."""

import asyncio

import pytest

from shardline.errors import AuthenticationError, StorageError
from simulation.cases.test_epilog import kill_all
from simulation.cases.test_late_hosts import PATIENT, hold_step_3, lose_the_coordinator, require_step_3_after
from simulation.cases.test_outages import (
    change_leader,
    cut_off,
    hold_step_2,
    restart,
    set_full,
    step_of,
    warnings_of,
)
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import MODEL
from simulation.cluster import Shape
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.serverless.cluster import _Connection
from simulation.serverless.story import tell

SILENCES = pytest.mark.parametrize("seconds", [3, 40])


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
@pytest.mark.parametrize("is_long", [False, True])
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


async def lose_both_holders(cluster, history):
    job, holders = await hold_beside_a_spare(cluster, history)
    for host in holders:
        cluster.power_off(host)
    job.kill()


def test_restarts_that_are_cut_short_add_up_to_the_minute():
    async def script(cluster, history):
        await lose_both_holders(cluster, history)
        for _ in range(2):
            new = restart(cluster, history)
            await asyncio.sleep(25)
            assert not new.is_over
            new.kill()
            await asyncio.sleep(100)
        new = restart(cluster, history)
        assert await step_of(new, history, 15) == 1 and warnings_of(cluster, new)

    play(script, Shape(domains=3, hosts=3))


def test_a_restart_with_a_short_timeout_sits_the_minute_out():
    async def script(cluster, history):
        await lose_both_holders(cluster, history)
        new = restart(cluster, history, timeout=15)
        await asyncio.sleep(60)
        assert not new.is_over and await step_of(new, history, 12) == 1

    play(script, Shape(domains=3, hosts=3))


def test_only_the_first_reader_waits_the_minute_and_it_frees_nothing():
    async def script(cluster, history):
        job, holders = await hold_beside_a_spare(cluster, history)
        cut_off(cluster, holders)
        job.kill()
        for seconds in 72, 5:
            assert await step_of(restart(cluster, history, read_only=True), history, seconds) == 1
            await asyncio.sleep(100)
        heal(cluster)
        assert await step_of(restart(cluster, history), history, 20) == 2

    play(script, Shape(domains=3, hosts=3))


def test_holders_that_have_called_in_between_get_a_new_minute():
    async def script(cluster, history):
        job, holders = await hold_beside_a_spare(cluster, history)
        set_full(cluster, True)
        job.kill()
        new = restart(cluster, history)
        for _ in range(2):
            cut_off(cluster, holders)
            await asyncio.sleep(45)
            cluster.network.cuts.clear()
            cluster.network.retransmit()
            await asyncio.sleep(6)
        set_full(cluster, False)
        assert await step_of(new, history, 60) == 2

    play(script, Shape(domains=3, hosts=3))


def test_an_outage_is_no_part_of_the_minute():
    async def script(cluster, history):
        job, holders = await hold_beside_a_spare(cluster, history)
        cut_off(cluster, holders)
        job.kill()
        new = restart(cluster, history)
        await asyncio.sleep(8)
        for node in (nodes := sorted(cluster.nodes)[1:]):
            cluster.kill(node)
        await asyncio.sleep(100)
        for node in nodes:
            cluster.start(node)
        await asyncio.sleep(35)
        heal(cluster)
        assert await step_of(new, history, 30) == 2

    play(script, Shape(domains=3, hosts=3))


@pytest.mark.parametrize("changes_leader", [False, True])
def test_a_restart_does_not_wait_the_minute_for_agents_that_died_on_its_hosts_with_no_memory_folder(changes_leader):
    async def script(cluster, history):
        kill_all(cluster, await hold_step_2(cluster, history))
        if changes_leader:
            change_leader(cluster)
            await asyncio.sleep(10)
        new = Job(cluster, history, MODEL, Program([Action("restore")], 2, uses_all_hosts=True))
        assert await step_of(new, history, 15) == 1 and warnings_of(cluster, new)

    play(script, Shape(domains=3, hosts=2))


def test_holders_that_call_but_reach_no_node_get_five_minutes():
    async def script(cluster, history):
        job, holders = await hold_beside_a_spare(cluster, history)
        cluster.network.cuts.append((set(holders), set(cluster.nodes.values())))
        job.kill()
        new = restart(cluster, history)
        await asyncio.sleep(300)
        assert not new.is_over and await step_of(new, history, 135) == 1  # the first try takes two minutes to fail
        assert "cannot upload it" in warnings_of(cluster, new)[0]

    play(script, Shape(domains=3, hosts=3))


@pytest.mark.parametrize(("error", "step"), [(AuthenticationError("Expired."), 1), (StorageError("Full."), 3)])
def test_a_reader_gives_up_on_holders_whose_key_is_refused_and_nobody_on_a_full_bucket(error, step, monkeypatch):
    """A restart would upload for those holders, as test_refused_writes.py shows."""

    async def script(story):
        async def put_or_refuse(connection, name, *rest):
            if "/saves/" in name and connection._process.machine != spare:
                raise error
            return await put(connection, name, *rest)

        job, *_, spare = await hold_step_3(story)
        with monkeypatch.context() as patch:
            put = _Connection.put
            patch.setattr(_Connection, "put", put_or_refuse)
            job.kill()
            new = story.job(Action("restore"), hosts=[spare], read_only=step == 1, **PATIENT)
            await asyncio.sleep(300)
            assert not new.is_over
            if step == 1:  # the checker cannot see that these hosts are shut out
                story.cluster.memory_losses += [(story.cluster.loop.now, host) for host in sorted(job.launch.hosts)]
            await asyncio.sleep(100)
        await story.finish(new, 60)
        assert story.restored(new) == [step]
        assert bool(warnings_of(story.cluster, new)) or step != 1

    tell(script, hosts=3)


def test_a_held_snapshot_outlasts_hung_disks():
    async def script(cluster, history):
        job = await hold_step_2(cluster, history)
        job.kill()
        new = restart(cluster, history, timeout=900)
        for is_hung, seconds in (True, 450), (False, 0):
            for drive in cluster.drives.values():
                drive.is_hung = is_hung
            await asyncio.sleep(seconds)
        assert await step_of(new, history, 120) == 2

    play(script, Shape(domains=3, hosts=2))
