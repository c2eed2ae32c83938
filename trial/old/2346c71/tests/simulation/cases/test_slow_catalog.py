"""Two coordinators settle on a leader, and saves commit, while etcd takes seconds over every write."""

import asyncio
from functools import partial

import pytest

from shardline.catalog.gateway import CALL_SECONDS
from simulation.cases.test_cases import finish, start
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.programs import Action
from simulation.scenario import play

OUTAGE_SECONDS = 30
SHAPE = Shape(domains=3, coordinators=2)


async def restart_all_coordinators(least: float, most: float, cluster: Cluster, history: History) -> float:
    """Return how long it took until a read-only job had joined."""

    async def vary() -> None:
        while True:
            cluster.etcd.write_seconds = cluster.random.uniform(least, most)
            await asyncio.sleep(0.1)

    await finish(start(cluster, history, Action("save")))
    varying, began = asyncio.create_task(vary()), cluster.loop.now
    for name in ("coordinator0", "coordinator1"):
        cluster.kill(name)
        cluster.start(name)
    job = start(cluster, history, Action("restore"), Action("save"))
    assert await job.changed.until(lambda: job.action >= 0, OUTAGE_SECONDS)
    waited = cluster.loop.now - began
    assert await finish(job, OUTAGE_SECONDS) == ["committed"] * 2
    varying.cancel()
    return waited


@pytest.mark.parametrize(("least", "most"), [(1.1, 1.1), (2, 2), (4, 4), (0, 4)])
def test_a_leader_is_found_and_a_save_commits(least: float, most: float) -> None:
    for seed in range(10):
        play(partial(restart_all_coordinators, least, most), SHAPE, seed)


def test_a_write_that_outlasts_the_wait_for_it_is_found_and_costs_no_term() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await finish(start(cluster, history, Action("save")))
        term = cluster.etcd.keys[b"shardline/leader"]
        cluster.etcd.write_seconds = CALL_SECONDS + 0.05
        assert await finish(start(cluster, history, Action("restore")), 120) == []
        assert cluster.etcd.keys[b"shardline/leader"] == term

    play(script, SHAPE)
