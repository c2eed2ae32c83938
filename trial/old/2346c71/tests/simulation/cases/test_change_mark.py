"""The change mark is stored like a run's record, and must disturb nobody."""

import asyncio

import pytest

from shardline.errors import CatalogLostError, InvalidInputError
from shardline.format.records import CHANGE_MARK_KEY, RUN_KEY_PREFIX
from shardline.protocol.coordinator_api import HostStatus, HostStatusReply, LaunchId
from shardline.protocol.operator_api import Recover, Recovered
from simulation.cases.test_catalog_copies import commit
from simulation.cases.test_kept import call, ls
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.scenario import play


def test_no_job_may_use_its_name() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        status = HostStatus(LaunchId(CHANGE_MARK_KEY.removeprefix(RUN_KEY_PREFIX), "launch"), 0, [])
        with pytest.raises(InvalidInputError, match="reserved"):
            await call(cluster, status, HostStatusReply)

    play(script, Shape(domains=3))


STOPS = pytest.mark.xfail(strict=True, raises=CatalogLostError, reason="Its mark could be that of a leader that runs.")


@pytest.mark.parametrize("coordinators", [1, pytest.param(2, marks=STOPS)])
def test_a_node_that_a_forced_recovery_gave_up_may_return_if_it_knows_of_no_further_commit(coordinators: int) -> None:
    async def script() -> None:
        cluster.start_servers()
        await commit(cluster, history)
        await asyncio.sleep(3)
        for name in ("node3", "node4"):
            cluster.kill(name)
        await asyncio.sleep(20)
        for name in (*cluster.coordinators, "node0", "node1", "node2"):
            cluster.kill(name)
        cluster.etcd.keys = {}
        for name in ("coordinator0", "node3", "node4"):
            cluster.start(name)
        await asyncio.sleep(5)
        assert (await call(cluster, Recover(force=True), Recovered)).is_done
        await asyncio.sleep(10)
        try:
            await ls(cluster)
        except CatalogLostError as error:
            raise AssertionError("The store must serve before the node returns.") from error
        cluster.start("node0")
        await asyncio.sleep(10)
        await ls(cluster)

    cluster, history = Cluster(Loop(0), Shape(domains=5, coordinators=coordinators)), History()
    cluster.loop.run(script())
