"""All ranks of a launch get the same answer to their n-th restore, however late they ask."""

import asyncio

import pytest

from simulation.cases.test_catalog_copies import latest_step_at
from simulation.cases.test_first_save import MODEL, finish
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program


def test_a_rewind_that_waits_for_a_majority_is_made_once_for_a_late_rank_too() -> None:
    async def script() -> None:
        cluster.start_servers()
        await finish(cluster, history, Program([Action("save")] * 3, 1, keep_last=3))
        actions = [Action("rewind", 5, step=1, only_by=0), Action("rewind", 30, step=1, only_by=1)]
        job = Job(cluster, history, MODEL, Program(actions, 2, uses_all_hosts=True))
        await asyncio.sleep(2)
        cluster.kill("node1")
        cluster.kill("node2")
        await asyncio.sleep(20)
        cluster.start_servers()
        assert await job.changed.until(lambda: job.is_over, 60)
        assert [each.version and each.version.step for each in history.restores] == [1, 1]
        assert await latest_step_at(cluster, "coordinator0") == 1

    cluster, history = Cluster(Loop(0), Shape(domains=3, hosts=2)), History()
    cluster.loop.run(script())


def restart(cluster: Cluster, *names: str) -> None:
    for name in names:
        cluster.kill(name)
    for name in names:
        cluster.start(name)


async def lose_a_host_and_the_leader(
    cluster: Cluster, history: History, restore: Action, commits: bool, leaders: int = 1
) -> Job:
    """Rank 1 of a reader makes this restore, after step 1 and a change of leader. Rank 0 has fallen silent by then."""
    cluster.start_servers()
    cluster.hosts = ["host1"]
    saves = [Action("save"), *[Action("save", 17)] * commits]
    await outcomes(Job(cluster, history, MODEL, Program(saves, 1)), 1)
    cluster.hosts = ["host0", "host1"]
    reader = Job(cluster, history, MODEL, Program([restore, FOR_GOOD], 2, read_only=True, uses_all_hosts=True))
    await asyncio.sleep(3)
    cluster.network.cuts += [({"host0"}, {"coordinator0"}), ({"coordinator0"}, {"host0"})]
    for _ in range(leaders):
        restart(cluster, "coordinator0")
        await asyncio.sleep(20)
    return reader


@pytest.mark.parametrize(
    ("named", "commits", "leaders", "step"),
    [(None, False, 1, 1), (1, True, 1, 1), (2, True, 1, 2), (None, True, 1, 2), (None, True, 2, 2)],
)
def test_a_rank_whose_fellows_are_silent_does_not_wait_for_them_after_a_change_of_leader(
    named: int | None, commits: bool, leaders: int, step: int
) -> None:
    async def script() -> None:
        restore = Action("restore older" if named else "restore", 45, step=named, only_by=1)
        reader = await lose_a_host_and_the_leader(cluster, history, restore, commits, leaders)
        assert await reader.changed.until(lambda: reader.action == 1 or reader.errors, 30)
        assert [each.version and each.version.step for each in history.restores] == [step]
        assert not reader.errors

    cluster, history = Cluster(Loop(0), Shape(domains=3, hosts=2)), History()
    cluster.loop.run(script())


@pytest.mark.parametrize("seconds_before", [8, 1.1, 0.9, 0.5, 0.1])
def test_no_leader_waits_for_a_rank_that_has_closed(seconds_before: float) -> None:
    async def script() -> None:
        cluster.start_servers()
        cluster.hosts = ["host1"]
        await outcomes(Job(cluster, history, MODEL, Program([Action("save"), Action("save", 17)], 1)), 1)
        cluster.hosts = ["host0", "host1"]
        actions = [Action("restore"), Action("restore", ends=0, only_by=0), Action("restore", 25)]
        program = Program(actions, 2, read_only=True, uses_all_hosts=True, is_in_lockstep=False)
        reader = Job(cluster, history, MODEL, program)
        end = cluster.loop.now + 30
        while sum(each.version is not None for each in history.restores) < 2:
            await asyncio.sleep(0.01)
        await asyncio.sleep(seconds_before)
        restart(cluster, "coordinator0", "node0")
        assert await reader.changed.until(lambda: reader.is_over, end - cluster.loop.now) and not reader.errors
        assert [each.version and each.version.step for each in history.restores] == [1, 1, 2]

    cluster, history = Cluster(Loop(0), Shape(domains=3, hosts=2)), History()
    cluster.loop.run(script())
