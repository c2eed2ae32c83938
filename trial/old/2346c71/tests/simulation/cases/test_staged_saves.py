"""A restore first waits for another launch's save that all its ranks have staged."""

import asyncio

import pytest

from simulation.cases.test_outages import SHAPE, restart, step_of
from simulation.cases.test_snapshots import FOR_GOOD, outcomes, start
from simulation.cluster import Cluster
from simulation.history import History
from simulation.outages import end_outage
from simulation.programs import Action
from simulation.scenario import play


@pytest.mark.parametrize("fault", ["cut", "pause", "power loss"])
def test_a_restart_waits_for_word_from_a_host_that_has_not_reported_its_part_of_a_save(fault: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("save"), Action("save", after_seconds=1), FOR_GOOD])
        await outcomes(job, 1)
        await asyncio.sleep(0.8)
        agent = cluster.processes["agent@host1"]
        if fault == "cut":
            cluster.network.cuts.append(({"host1"}, {"coordinator0"}))
        else:
            agent.pause() if fault == "pause" else cluster.power_off("host1")
        await asyncio.sleep(0.6)
        job.kill()
        cluster.hosts = ["spare"]
        new = restart(cluster, history)
        await asyncio.sleep(4)
        end_outage(cluster)
        if fault == "pause":
            agent.resume()
        assert await step_of(new, history, 8) == (1 if fault == "power loss" else 2)

    play(script, SHAPE)


@pytest.mark.parametrize("is_frozen", [True, False])
def test_a_read_only_restore_waits_for_the_save_of_a_job_that_hangs_but_not_of_one_that_lives(is_frozen: bool) -> None:
    """A trainer that restarts through `dcp.load` joins as a read-only launch."""

    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("save"), Action("save", after_seconds=1), FOR_GOOD])
        await outcomes(job, 1)
        cluster.network.cuts.append((set(cluster.hosts), set(cluster.nodes.values())))
        await asyncio.sleep(1.5)
        for rank in range(2 * is_frozen):
            cluster.processes[f"{job.launch}/{rank}"].pause()
        cluster.hosts = ["spare"]
        reader = restart(cluster, history, read_only=True)
        await asyncio.sleep(5)
        end_outage(cluster)
        assert await step_of(reader, history, 10 * is_frozen) == (2 if is_frozen else 1)

    play(script, SHAPE)
