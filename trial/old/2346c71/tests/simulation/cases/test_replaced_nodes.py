"""The catalog is put back to before most of the nodes were replaced."""

import asyncio

import pytest

from shardline.errors import CatalogLostError
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Drain, GetStatus, Recover, Recovered, Status
from simulation.cases.test_catalog_copies import commit, latest_step_at
from simulation.cases.test_kept import call
from simulation.cluster import Cluster, Shape
from simulation.disk import Drive
from simulation.history import History
from simulation.loop import Loop


async def replace_two_of_three_and_roll_back(cluster: Cluster) -> None:
    cluster.start_servers()
    await commit(cluster, history := History())
    await asyncio.sleep(2)
    backup = dict(cluster.etcd.keys)
    cluster.kill("coordinator0")
    cluster.start("coordinator0")
    for number in range(2):
        cluster.start_node(f"new{number}", f"new{number}", f"new{number}:7100", Drive(), cluster.store)
        await asyncio.sleep(3)
        await call(cluster, Drain(f"node{number}", True), Done)
        await asyncio.sleep(15)
        assert f"node{number}" in (await call(cluster, GetStatus(), Status)).drained
        cluster.kill(f"node{number}")
    await commit(cluster, history)
    cluster.kill("coordinator0")
    cluster.etcd.keys = backup
    cluster.start("coordinator0")
    await asyncio.sleep(20)


def test_a_forced_recovery_finds_the_last_commit() -> None:
    async def script() -> None:
        await replace_two_of_three_and_roll_back(cluster)
        assert (await call(cluster, Recover(force=True), Recovered)).is_done
        await asyncio.sleep(10)
        assert await latest_step_at(cluster, "coordinator0") == 2

    cluster = Cluster(Loop(0), Shape(domains=3))
    cluster.loop.run(script())


def test_the_store_says_that_its_catalog_is_rolled_back() -> None:
    async def script() -> None:
        await replace_two_of_three_and_roll_back(cluster)
        with pytest.raises(CatalogLostError):
            await call(cluster, GetStatus(), Status)

    cluster = Cluster(Loop(0), Shape(domains=3))
    cluster.loop.run(script())
