"""`recover` that is run while the nodes are starting."""

import asyncio
import contextlib

import pytest

from shardline.errors import CatalogLostError, UnavailableError
from shardline.protocol.operator_api import Recover, Recovered
from simulation.cases.test_cases import MODEL
from simulation.cases.test_catalog_copies import commit
from simulation.cases.test_kept import call, ls
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program


@pytest.mark.parametrize("lateness", [0.7, 1.5, 3])
def test_one_recovery_is_enough_though_the_last_node_to_start_has_a_write_that_the_others_lack(lateness: float) -> None:
    recover_as_nodes_start(lateness, recoveries=1)


@pytest.mark.xfail(strict=True, raises=CatalogLostError, reason="Its write looks like the trace of a rollback.")
def test_one_recovery_is_enough_though_that_node_starts_much_later() -> None:
    recover_as_nodes_start(30, recoveries=1)


def test_a_second_recovery_then_mends_the_store() -> None:
    recover_as_nodes_start(30, recoveries=2)


def recover_as_nodes_start(lateness: float, recoveries: int) -> None:
    async def recover() -> None:
        while True:
            with contextlib.suppress(UnavailableError):
                assert (await call(cluster, Recover(force=False), Recovered)).is_done
                return
            await asyncio.sleep(0.1)

    async def script() -> None:
        cluster.start_servers()
        await commit(cluster, history)
        await asyncio.sleep(2)
        for name in ("node0", "node1"):
            cluster.kill(name)
        reader = Job(cluster, history, MODEL, Program([Action("restore")], 1, read_only=True))
        await asyncio.sleep(0.5)
        reader.kill()
        for name in ("coordinator0", "node2"):
            cluster.kill(name)
        cluster.etcd.keys = {}
        cluster.start("coordinator0")
        await asyncio.sleep(5)
        recovering = asyncio.create_task(recover())
        for name in ("node0", "node1"):
            cluster.start(name)
        await asyncio.sleep(lateness)
        cluster.start("node2")
        await recovering
        await asyncio.sleep(10)
        for _ in range(recoveries - 1):
            await recover()
            await asyncio.sleep(10)
        assert await ls(cluster) == [1]

    cluster, history = Cluster(Loop(0), Shape(domains=3)), History()
    cluster.loop.run(script())
