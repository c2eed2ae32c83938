"""The minute for silent holders goes on under the next leader, and nobody waits it for agents known to be dead."""

import asyncio
import re

import pytest
from open_bugs import beside_a_control, demand

from shardline.coordinator.records.store import Records
from simulation.cases.test_epilog import kill_all
from simulation.cases.test_given_up_too_soon import hold_beside_a_spare, lose_both_holders
from simulation.cases.test_outages import change_leader, cut_off, hold_step_2, restart, set_full, step_of, warnings_of
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes, start
from simulation.cluster import Shape
from simulation.network import Listener
from simulation.programs import Action, Job, Program
from simulation.scenario import play


def test_the_terms_of_several_leaders_add_up_to_a_whole_minute():
    async def script(cluster, history):
        await lose_both_holders(cluster, history)
        new = restart(cluster, history)
        for _ in range(3):
            change_leader(cluster)
            await asyncio.sleep(20)
        assert not new.is_over
        assert await step_of(new, history, 25) == 1 and warnings_of(cluster, new)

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


@beside_a_control("read_only", True, False, reason="In an outage, the record's count of silence cannot be cleared.")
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
        gave_up.append(new.is_over)
        new.kill()

    gave_up = []
    try:
        play(script, Shape(domains=3, hosts=3))
    finally:  # The checker objects to that restart too.
        demand(not any(gave_up), "the restart has not waited its minute")


def test_no_snapshot_is_held_while_the_record_has_an_earlier_silence_of_its_hosts():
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
        await asyncio.sleep(60)
        assert len(job.outcomes) == 2 * len(holders), "the next leader would give this snapshot only 10 s"
        for name in cluster.nodes:
            cluster.start(name)
        assert (await outcomes(job, 3))[-1] == "held"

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
        recorded.extend(each.dies_with_agents for each in run.launches if each.takes_snapshots)
        return run_copy(self, run)

    recorded, run_copy = [], Records._run_copy
    monkeypatch.setattr(Records, "_run_copy", note)
    monkeypatch.setattr("simulation.cluster.Listener", lambda at: Listener(re.sub(r"^(host\d+):.*", r"\1:7200", at)))
    play(script, Shape(domains=3, hosts=2))


@beside_a_control("seconds", 100, 25, reason="Leaders record the silence only while they hear no host of the launch.")
def test_the_terms_add_up_too_if_another_host_of_the_job_still_calls(seconds):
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
        demand(new.is_over, "the restart still waits after 200 s")
        assert not new.errors

    play(script, Shape(domains=3, hosts=3))
