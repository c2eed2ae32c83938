"""Cases that the rule for giving a snapshot up could misjudge. Each has its control."""

import asyncio

import pytest
from open_bugs import beside_a_control, demand

from shardline.errors import UnavailableError
from simulation.cases.test_late_hosts import PATIENT, hold_step_3
from simulation.cases.test_outages import change_leader, flush, hold_step_2, restart, step_of, warnings_of
from simulation.cluster import Shape
from simulation.programs import Action
from simulation.scenario import play
from simulation.serverless.cluster import _Connection
from simulation.serverless.story import tell


@pytest.mark.parametrize("takes_probes", [False, True])
def test_a_bucket_that_fails_all_uploads_costs_no_snapshot(takes_probes, monkeypatch):
    async def script(story):
        async def put_or_refuse(connection, name, sizes, fill):
            if "/saves/" in name and not (takes_probes and sizes == [4096]):
                raise UnavailableError("SlowDown")
            return await put(connection, name, sizes, fill)

        job, *_, spare = await hold_step_3(story)
        put = _Connection.put
        monkeypatch.setattr(_Connection, "put", put_or_refuse)
        job.kill()
        new = story.job(Action("restore"), hosts=[spare], **PATIENT)
        assert not await new.changed.until(lambda: new.is_over, 400), "the restart has gone on without the snapshot"

    tell(script, hosts=3)


@pytest.mark.parametrize("is_lost", [False, True])
def test_one_lost_host_costs_no_minute_if_the_last_snapshot_was_committed_before(is_lost):
    async def script(cluster, history):
        job = await hold_step_2(cluster, history)
        assert await flush(cluster) == 2
        if is_lost:
            cluster.power_off(cluster.hosts.pop())
        job.kill()
        await asyncio.sleep(15)
        change_leader(cluster)
        new = restart(cluster, history)
        assert await new.changed.until(lambda: new.is_over, 25), "the restart still waits"

    play(script, Shape(domains=3, hosts=2))


@beside_a_control("is_deleted", False, True, reason="An agent cannot tell a deleted store from a lost mount.")
def test_agents_let_go_of_a_snapshot_whose_store_is_deleted(is_deleted):
    async def script(story):
        job, *_ = await hold_step_3(story)
        if is_deleted:
            story.cluster.bucket.objects.clear()
        job.kill()
        await asyncio.sleep(700)
        launches = (each for agent in story.cluster.living_agents().values() for each in agent._launches.values())
        demand(not any(each.saves.has_work() for each in launches), "the agents still keep the snapshot")

    tell(script, hosts=3)


@pytest.mark.parametrize("seconds", [90, 15])
def test_a_restart_gives_lost_holders_up_once_a_leader_lasts_a_minute(seconds):
    async def script(cluster, history):
        job = await hold_step_2(cluster, history)
        for host in cluster.hosts:
            cluster.power_off(host)
        job.kill()
        cluster.hosts = ["spare"]
        new = restart(cluster, history)
        for _ in range(540 // seconds):
            await asyncio.sleep(seconds)
            change_leader(cluster)
        assert new.is_over == (seconds > 60)
        assert await step_of(new, history, 70) == 1 and warnings_of(cluster, new)

    play(script, Shape(domains=3, hosts=2))
