"""Trouble that has passed must not keep a sound job from its snapshots, or a host from its memory."""

import asyncio

import pytest

from shardline.agent.save import memory
from simulation.cases.test_outages import SHAPE, cut_off, hold_step_2, restart, step_of
from simulation.cases.test_snapshots import MODEL, outcomes, restored_step, start
from simulation.cluster import Cluster
from simulation.drills import Drill
from simulation.faults import rot_snapshot
from simulation.history import History
from simulation.outages import end_outage
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.snapshot_checks import launches_on


@pytest.mark.parametrize("seed", range(3))
def test_an_agent_that_must_stop_does_so_between_two_saves_of_a_job_that_saves_without_a_pause(seed: int) -> None:
    """It looked only once a second, and found a save in flight each time. Meanwhile it skipped every snapshot."""

    async def script(cluster: Cluster, history: History) -> None:
        cluster.network.delays.update(dict.fromkeys(cluster.nodes.values(), 0.1))
        await outcomes(start(cluster, history, [Action("save") for _ in range(100)]), 1)
        await asyncio.sleep(0.3)
        agent, commits = cluster.stop_agent("host0"), len(history.commits)
        while agent.is_alive:
            assert len(history.commits) <= commits + 1
            await asyncio.sleep(0.01)
        assert len(history.commits) == commits + 1

    play(script, SHAPE, seed)


@pytest.mark.parametrize("returns", [True, False])
def test_a_snapshot_with_a_damaged_mirror_is_kept_while_the_host_of_that_part_may_return(
    returns: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        cut_off(cluster, ["host1"])
        assert rot_snapshot(cluster, "host0", in_mirror=True)
        job.kill()
        if not returns:
            cluster.power_off("host1")
        await asyncio.sleep(60)
        assert launches_on(cluster, "host0")
        if returns:
            end_outage(cluster)
            assert await restored_step(cluster, history) == 2
        else:
            await Drill(cluster, history, MODEL).run([])  # its check of memory took the damaged mirror for a copy
            monkeypatch.setattr(memory, "available_bytes", lambda: 0)
            await asyncio.sleep(575)
            assert launches_on(cluster, "host0")  # the host may only be cut off
            cluster.hosts.remove("host1")
            assert await step_of(restart(cluster, history), history, 65) == 1

    play(script, SHAPE)


def test_a_job_is_not_blamed_for_the_skips_that_its_hosts_have_forgotten_in_an_outage(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """One host fails its waiting snapshots later than the other, so the two then stage different steps."""

    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("snapshot", after_seconds=0.05, waits=False) for _ in range(400)]
        job = Job(cluster, history, MODEL, Program(actions, 2, save_deadline=10, uses_all_hosts=True))
        await outcomes(job, 3)
        cluster.kill("coordinator0")
        await asyncio.sleep(9)
        cluster.processes["agent@host1"].pause()
        await asyncio.sleep(3)
        cluster.processes["agent@host1"].resume()
        await asyncio.sleep(3)
        cluster.start("coordinator0")
        assert await job.changed.until(lambda: job.is_over or job.errors, 60) and not job.errors
        assert job.outcomes[-1] == "held"

    monkeypatch.setattr("shardline.agent.save.endings._REFUSALS_KEPT", 8)
    play(script, SHAPE)
