"""A copy of a store that runs at other addresses leaves the real one alone, even if it has the same token."""

import asyncio
import contextlib
import copy

import pytest

from shardline.errors import UnavailableError
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Remove
from shardline.rpc.client import Client, LeaderClient
from simulation.cases.test_catalog_copies import commit, copy_etcd, latest_step_at
from simulation.cluster import TOKEN, Cluster, Shape
from simulation.disk import Drive
from simulation.history import History
from simulation.loop import Loop

REHEARSAL = "shardline://rehearsal:7000"


def start_copy(cluster: Cluster, advertises: str = "rehearsal:7000") -> None:
    cluster.start_coordinator("rehearsal", copy_etcd(cluster), advertises, url="the store's etcd")
    for name in cluster.nodes:
        drive = Drive()
        drive.root = copy.deepcopy(cluster.drives[name].root)
        cluster.start_node(f"copy of {name}", name, f"copy-of-{name}:7100", drive, REHEARSAL)


def real_files(cluster: Cluster) -> list[str]:
    paths = (str(path) for drive in cluster.drives.values() for path, _ in drive.root.durable_files())
    return sorted(path for path in paths if "saves" in path)


@pytest.mark.parametrize("real_leader", ["answers", "is paused"])
def test_removing_a_run_from_the_copy_removes_nothing_from_the_real_store(real_leader: str) -> None:
    async def remove() -> None:
        await LeaderClient(Client(TOKEN), REHEARSAL, patience=20).call(
            Remove("main", [1], is_dry_run=False, gives_up="run"), Done
        )

    async def script() -> None:
        cluster.start_servers()
        await commit(cluster, History())
        await asyncio.sleep(5)
        assert (before := real_files(cluster))
        if real_leader == "is paused":
            cluster.processes["coordinator0"].pause()
        start_copy(cluster)
        await asyncio.sleep(5)
        with (
            pytest.raises(UnavailableError, match="another token")
            if real_leader == "answers"
            else contextlib.nullcontext()
        ):
            await cluster.new_process("rm", "desk").spawn(remove())
        await asyncio.sleep(5)
        if real_leader == "is paused":
            cluster.processes["coordinator0"].resume()
        await asyncio.sleep(5)
        assert real_files(cluster) == before
        assert await latest_step_at(cluster, "coordinator0") == 1

    cluster = Cluster(Loop(0), Shape(domains=3))
    cluster.loop.run(script())


def test_a_node_that_has_another_name_for_its_coordinator_is_used() -> None:
    async def script() -> None:
        cluster.start_coordinator("coordinator0", cluster.etcd, "another-name:7000")
        cluster.start_servers()
        await commit(cluster, History())

    cluster = Cluster(Loop(0), Shape(domains=3))
    cluster.loop.run(script())


def test_a_copy_whose_coordinator_has_the_same_name_at_another_site_leaves_the_real_nodes_alone() -> None:
    """The real nodes list "coordinator0:7000", which at the copy's site means another machine, as 127.0.0.1 does."""

    async def remove() -> None:
        await LeaderClient(Client(TOKEN), REHEARSAL, patience=20).call(
            Remove("main", [1], is_dry_run=False, gives_up="run"), Done
        )

    async def script() -> None:
        cluster.start_servers()
        await commit(cluster, History())
        await asyncio.sleep(5)
        assert (before := real_files(cluster))
        cluster.kill("coordinator0")
        start_copy(cluster, advertises="coordinator0:7000")
        await asyncio.sleep(10)
        await cluster.new_process("rm", "desk").spawn(remove())
        await asyncio.sleep(10)
        assert real_files(cluster) == before

    cluster = Cluster(Loop(0), Shape(domains=3))
    cluster.loop.run(script())
