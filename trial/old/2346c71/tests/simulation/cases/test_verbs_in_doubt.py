"""What `recover` and `rewind` say and do while the nodes cannot settle the matter."""

import asyncio
from copy import deepcopy

import pytest

from shardline.errors import UnavailableError
from shardline.protocol.coordinator_api import Find, Found
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Deletion, Recover, Recovered, Rewind
from simulation.cases.test_catalog_copies import commit
from simulation.cases.test_kept import call, ls
from simulation.cluster import Cluster, Shape
from simulation.etcd import Etcd
from simulation.history import History
from simulation.loop import Loop
from simulation.scenario import play


def restart(cluster: Cluster, *names: str) -> None:
    for name in names:
        cluster.kill(name)
        cluster.start(name)


async def leave_step_2_with_a_silent_node(cluster: Cluster, history: History) -> None:
    """node0 misses a whole term, node2 comes back with a disk from before it, and node1 is down."""
    await commit(cluster, history)
    await asyncio.sleep(2)
    old_disk = deepcopy(cluster.drives["node2"].root)
    cluster.kill("node0")
    restart(cluster, "coordinator0")
    await commit(cluster, history)
    for name in ("coordinator0", "node1", "node2"):
        cluster.kill(name)
    cluster.drives["node2"].root = old_disk
    restart(cluster, "coordinator0", "node0", "node2")
    await asyncio.sleep(5)


def test_two_outdated_nodes_do_not_overrule_an_intact_catalog_while_a_third_is_silent() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        cluster.start_servers()
        await leave_step_2_with_a_silent_node(cluster, history)
        with pytest.raises(UnavailableError, match="no word from node1"):
            await call(cluster, Recover(force=True, consent=[Deletion("main", 2)]), Recovered)
        with pytest.raises(UnavailableError, match="waiting for storage nodes"):
            await ls(cluster)
        cluster.start("node1")
        await asyncio.sleep(30)
        assert await ls(cluster) == [1, 1]
        await commit(cluster, history)
        assert [*cluster.violations, *history.check()] == []

    cluster = Cluster(Loop(0), Shape(domains=3))
    cluster.loop.run(script(cluster, History()))


def test_an_operator_gives_up_such_a_catalog_by_recovering_into_an_empty_one() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        cluster.start_servers()
        await leave_step_2_with_a_silent_node(cluster, history)
        cluster.etcd = Etcd(cluster.network)
        restart(cluster, "coordinator0")
        assert (await call(cluster, Recover(force=False), Recovered)).is_done
        assert (await call(cluster, Find("main", None), Found)).checkpoint.step == 1

    cluster = Cluster(Loop(0), Shape(domains=3))
    cluster.loop.run(script(cluster, History()))


def test_a_rewind_that_only_the_catalog_has_is_not_called_refused() -> None:
    """A rewind to the latest step is no commit, so it is written without witnesses at hand. It still fences the job."""

    async def script(cluster: Cluster, history: History) -> None:
        await commit(cluster, history)
        await commit(cluster, history)
        for drive in cluster.drives.values():
            drive.is_read_only = True
        await asyncio.sleep(15)
        with pytest.raises(UnavailableError, match="catalog has the change"):
            await call(cluster, Rewind("main", 2, False), Done)
        for drive in cluster.drives.values():
            drive.is_read_only = False
        await call(cluster, Rewind("main", 2, False), Done)

    play(script, Shape(domains=3))
