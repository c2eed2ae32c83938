"""The minute for silent holders is waited where they may have the only copy of a part, and only once."""

import asyncio

import pytest

from simulation.cases.test_given_up_too_soon import hold_beside_a_spare, lose_both_holders
from simulation.cases.test_outages import change_leader, hold_step_2, restart, step_of, warnings_of
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import MODEL
from simulation.cluster import Shape
from simulation.crash_loops import CrashLoop
from simulation.drills import Drill, Plot
from simulation.faults import next_message
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.snapshot_checks import seconds_for_lost_holders


@pytest.mark.parametrize("read_only", [False, True])
def test_nobody_waits_again_for_unheard_hosts_that_a_restart_has_given_up_in_the_middle_of_a_commit(read_only):
    async def script(cluster, history):
        job, holders = await hold_beside_a_spare(cluster, history)
        job.kill()
        await next_message(cluster, "PutFragment", 10)
        for host in holders:
            cluster.power_off(host)
            cluster.power_on(host)
        change_leader(cluster)
        spare, cluster.hosts = cluster.hosts, holders
        first = Job(cluster, history, MODEL, Program([Action("restore")], 2, uses_all_hosts=True))
        assert await step_of(first, history, 20) == 1 and "step 2" in warnings_of(cluster, first)[0]
        cluster.hosts = spare
        second = restart(cluster, history, read_only=read_only)
        assert await step_of(second, history, 5) == 1

    play(script, Shape(domains=3, hosts=3))


@pytest.mark.parametrize("seconds", [0, 1])
def test_nor_if_it_gave_them_up_while_the_leader_was_recording_that_they_had_vanished(seconds):
    async def script(cluster, history):
        job, holders = await hold_beside_a_spare(cluster, history)
        for host in holders:
            cluster.power_off(host)
        job.kill()
        change_leader(cluster)
        await asyncio.sleep(seconds)
        first = restart(cluster, history)
        await asyncio.sleep(55)
        reader = restart(cluster, history, read_only=True)
        cluster.etcd.write_seconds = 2
        assert await reader.changed.until(lambda: reader.is_over, 30) and await step_of(first, history, 30) == 1
        cluster.etcd.write_seconds = 0
        assert await step_of(restart(cluster, history, read_only=True), history, 9) == 1

    play(script, Shape(domains=3, hosts=3))


@pytest.mark.parametrize("election", ["before the pin", "before the return", "after the return"])
def test_the_checks_allow_another_minute_only_under_a_leader_that_has_not_given_the_holders_up(election):
    async def script(cluster, history):
        await lose_both_holders(cluster, history)
        first = restart(cluster, history)
        if election == "before the return":
            await asyncio.sleep(50)
            assert await next_message(cluster, "GetManifestHeader", 30)
        elif election == "after the return":
            await step_of(first, history, 90)
        change_leader(cluster)
        assert await step_of(first, history, 90) == 1
        await asyncio.sleep(2)
        assert bool(seconds_for_lost_holders(cluster, history, MODEL.run)) == (election != "before the pin")

    play(script, Shape(domains=3, hosts=3))


def test_a_crash_loop_s_last_restart_may_wait_for_both_holders_of_a_part():
    async def script(cluster, history):
        await lose_both_holders(cluster, history)
        await CrashLoop(cluster, history, MODEL).run(launches=0)
        assert history.restores[-1].ended - history.restores[-1].began > 60

    play(script, Shape(domains=3, hosts=3))


@pytest.mark.parametrize("is_mirror_lost", [False, True])
def test_a_drill_s_restart_may_wait_for_a_host_that_is_cut_off_only_if_the_mirror_is_lost(is_mirror_lost):
    async def script(cluster, history):
        job, drill, plot = await hold_step_2(cluster, history), Drill(cluster, history, MODEL), Plot("host cut off")
        await drill._lose(plot, job, "host1")
        if is_mirror_lost:
            cluster.kill("agent@host0")
        await asyncio.sleep(1)
        assert bool(seconds_for_lost_holders(cluster, history, MODEL.run, cut_off={"host1"})) == is_mirror_lost
        cluster.loop.call_later(50, heal, cluster)
        await drill._restart(plot, cluster.loop.now)
        assert history.restores[-1].version.step == 2

    play(script, Shape(domains=3, hosts=2))
