"""Each leader gives silent holders a minute of its own, and nobody waits it for agents known to be dead."""

import asyncio
import re

import pytest

from shardline.coordinator.records import hosts
from shardline.coordinator.records.store import Records
from simulation.cases.test_epilog import kill_all
from simulation.cases.test_given_up_too_soon import hold_beside_a_spare, lose_both_holders
from simulation.cases.test_outages import change_leader, cut_off, hold_step_2, restart, set_full, step_of, warnings_of
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes, start
from simulation.cluster import Shape
from simulation.network import Listener
from simulation.programs import Action, Job, Program
from simulation.scenario import play


def test_the_minute_begins_anew_under_each_leader():
    async def script(cluster, history):
        await lose_both_holders(cluster, history)
        new = restart(cluster, history)
        for _ in range(3):
            change_leader(cluster)
            await asyncio.sleep(50)
        assert not new.is_over
        assert await step_of(new, history, 20) == 1 and warnings_of(cluster, new)

    play(script, Shape(domains=3, hosts=3))


def test_holders_that_have_called_an_earlier_leader_get_a_new_minute():
    async def script(cluster, history):
        job, holders = await hold_beside_a_spare(cluster, history)
        set_full(cluster, True)
        job.kill()
        new = restart(cluster, history)
        for _ in range(2):
            cut_off(cluster, holders)
            change_leader(cluster)
            await asyncio.sleep(50)
            cluster.network.cuts.clear()
            cluster.network.retransmit()
            await asyncio.sleep(6)
        set_full(cluster, False)
        assert await step_of(new, history, 60) == 2

    play(script, Shape(domains=3, hosts=3))


async def wait_in_vain(cluster, history, read_only=False):
    waiter = restart(cluster, history, read_only=read_only)
    await asyncio.sleep(50)
    waiter.kill()


@pytest.mark.parametrize("read_only", [True, False])
def test_holders_that_have_called_in_an_outage_get_a_new_minute(read_only):
    async def script(cluster, history):
        job, holders = await hold_beside_a_spare(cluster, history)
        cut_off(cluster, holders)
        change_leader(cluster)
        await wait_in_vain(cluster, history, read_only)
        for name in cluster.nodes:
            cluster.kill(name)
        await asyncio.sleep(5)
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        await asyncio.sleep(20)
        job.kill()
        cut_off(cluster, holders)
        change_leader(cluster)
        for name in cluster.nodes:
            cluster.start(name)
        new = restart(cluster, history)
        await asyncio.sleep(35)
        assert not new.is_over, "the restart has not waited its minute"
        heal(cluster)
        assert await step_of(new, history, 20) == 2

    play(script, Shape(domains=3, hosts=3))


def test_hosts_that_return_in_an_outage_after_a_restart_has_waited_for_them_hold_snapshots():
    async def script(cluster, history):
        spare = cluster.hosts.pop()
        job = start(cluster, history, [Action("save"), Action("snapshot"), Action("snapshot", 100), FOR_GOOD])
        assert await outcomes(job, 2) == ["committed", "held"]
        holders, cluster.hosts = cluster.hosts, [spare]
        cut_off(cluster, holders)
        change_leader(cluster)
        await wait_in_vain(cluster, history)
        for name in cluster.nodes:
            cluster.kill(name)
        await asyncio.sleep(5)
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        await asyncio.sleep(50)
        tasks = len(asyncio.all_tasks())
        await asyncio.sleep(20)
        assert len(asyncio.all_tasks()) < tasks + 50, "the leader piles up tasks that await the same write"
        assert job.outcomes[2 * len(holders) :] == ["held"] * len(holders)

    play(script, Shape(domains=3, hosts=3))


@pytest.mark.parametrize("changes_leader", [False, True])
@pytest.mark.parametrize("is_in_touch", [False, True])
def test_an_evaluator_s_agent_shows_that_the_holder_on_its_machine_is_dead(is_in_touch, changes_leader):
    async def script(cluster, history):
        kill_all(cluster, await hold_step_2(cluster, history))
        if changes_leader:
            change_leader(cluster)
        cluster.hosts = ["host1"]
        Job(cluster, history, MODEL, Program([FOR_GOOD], 1, read_only=True))
        await asyncio.sleep(10)
        if not is_in_touch:
            cluster.processes["agent@host1"].pause()
        cluster.hosts = ["host0"]
        new = restart(cluster, history)
        assert await new.changed.until(lambda: new.is_over, 15) == is_in_touch
        assert await step_of(new, history, 60) == 1 and warnings_of(cluster, new)

    play(script, Shape(domains=3, hosts=2))


def test_a_leader_that_records_a_new_agent_does_not_forget_that_the_unheard_had_no_memory_folder():
    async def script(cluster, history):
        job = await hold_step_2(cluster, history)
        cluster.power_off("host1")
        cluster.power_on("host1")
        cluster.kill("agent@host0")
        change_leader(cluster)
        await asyncio.sleep(8)
        assert "agent@host0" in cluster.processes, "the worker has not replaced its agent"
        job.kill()
        cluster.kill("agent@host0")
        change_leader(cluster)
        await asyncio.sleep(10)
        new = Job(cluster, history, MODEL, Program([Action("restore")], 2, uses_all_hosts=True))
        assert await step_of(new, history, 15) == 1 and warnings_of(cluster, new)

    play(script, Shape(domains=3, hosts=2))


def test_an_agent_that_returns_to_its_port_with_a_memory_folder_is_not_taken_for_emptied(monkeypatch):
    async def script(cluster, history):
        job = start(cluster, history, [Action("save"), Action("snapshot"), Action("snapshot", 40), FOR_GOOD])
        assert await outcomes(job, 2) == ["committed", "held"]
        cluster.host_folders._keeps_files = True
        for host in cluster.hosts:
            cluster.kill(f"agent@{host}")
            await asyncio.sleep(15)
        assert (await outcomes(job, 3))[-1] == "held"
        assert recorded[0] and not recorded[-1]

    def note(self, run):
        recorded.extend(
            not any(host.folder for host in hosts.recorded(each)) for each in run.launches if each.takes_snapshots
        )
        return run_copy(self, run)

    recorded, run_copy = [], Records._run_copy
    monkeypatch.setattr(Records, "_run_copy", note)
    monkeypatch.setattr("simulation.cluster.Listener", lambda at: Listener(re.sub(r"^(host\d+):.*", r"\1:7200", at)))
    play(script, Shape(domains=3, hosts=2))


@pytest.mark.parametrize("seconds", [100, 25])
def test_one_leader_s_minute_is_enough_if_another_host_of_the_job_still_calls(seconds):
    async def script(cluster, history):
        program = Program([Action("save"), Action("snapshot"), FOR_GOOD], 3, uses_all_hosts=True)
        job = Job(cluster, history, MODEL, program)
        assert await outcomes(job, 2) == ["committed", "held"]
        for _ in range(2):
            cluster.power_off(cluster.hosts.pop())
        job.kill()
        new = restart(cluster, history)
        for _ in range(200 // seconds):
            change_leader(cluster)
            if await new.changed.until(lambda: new.is_over, seconds):
                break
        assert new.is_over == (seconds > 60)
        assert await step_of(new, history, 45) == 1 and warnings_of(cluster, new)

    play(script, Shape(domains=3, hosts=3))
