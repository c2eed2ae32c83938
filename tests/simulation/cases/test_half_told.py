"""The leader has told only some hosts that a snapshot is whole, and the next one comes after the deadline."""

import asyncio

import pytest

from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes, restored_step
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.snapshot_checks import launches_on

SHAPE = Shape(domains=3, hosts=2)
DEADLINE = 6


def has_been_told(cluster: Cluster, host: str) -> list[bool]:
    return [bool(part.status) for each in launches_on(cluster, host) for part in each.saves.own.values()]


async def half_told(cluster: Cluster, history: History, mirror: bool, *then: Action) -> Job:
    """Step 1 has its outcome, and steps 2 and 3 take the other arenas. The leader stays dead."""
    burst = [Action("snapshot"), Action("snapshot", after_seconds=1, waits=False), Action("snapshot")]
    program = Program([*burst, *then, FOR_GOOD], 2, mirror=mirror, save_deadline=DEADLINE, uses_all_hosts=True)
    await outcomes(job := Job(cluster, history, MODEL, program), 1)
    await asyncio.sleep(0.8)
    cluster.processes["agent@host1"].pause()  # so that one status has both steps
    await asyncio.sleep(0.5)
    cluster.network.cuts.append(({"coordinator0"}, {"host1"}))
    cluster.processes["agent@host1"].resume()
    await asyncio.sleep(0.5)
    cluster.power_off("coordinator0")
    cluster.network.cuts.clear()
    await asyncio.sleep(5 * DEADLINE)
    assert [has_been_told(cluster, host) for host in cluster.hosts] == [[True] * 3, [True, False, False]]
    return job


@pytest.mark.parametrize("mirror", [False, True])
def test_a_new_leader_fails_no_snapshot_before_it_has_heard_the_host_that_knows_it_whole(mirror: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await half_told(cluster, history, mirror)
        cluster.network.cuts += [({"coordinator0"}, {"host0"}), ({"host0"}, {"coordinator0"})]
        cluster.power_on("coordinator0")
        await asyncio.sleep(3)
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        await outcomes(job, 3)
        assert job.outcomes == ["held" if mirror else "staged"] * 6
        job.kill()
        assert await restored_step(cluster, history) == 3

    play(script, SHAPE)


@pytest.mark.parametrize("mirror", [False, True])
def test_no_rank_hears_an_outcome_before_a_leader_has_freed_an_arena_for_its_next_snapshot(mirror: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await half_told(cluster, history, mirror, Action("snapshot"))
        assert len(job.outcomes) == 2
        cluster.power_on("coordinator0")
        await outcomes(job, 4)
        assert job.outcomes == ["held" if mirror else "staged"] * 8

    play(script, SHAPE)
