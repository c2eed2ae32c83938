"""Neither a new leader nor one that changes its witnesses relies on what a node said before it fell silent."""

import asyncio

from simulation.cases.test_catalog_copies import copy_etcd, first_commit, latest_step_at
from simulation.cases.test_snapshots import MODEL
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program


def test_a_leader_on_a_copy_does_not_begin_with_half_of_the_nodes_and_one_that_it_has_lost() -> None:
    async def script() -> None:
        cluster.start_servers()
        leader, standby = await first_commit(cluster, history)
        cluster.kill(standby)
        unreached = {leader, "server1", "server2", "server3"}
        cluster.network.cuts += [({standby}, unreached), (unreached, {standby})]
        cluster.start_coordinator(standby, copy_etcd(cluster), f"{standby}:7000", url="the store's etcd")
        await asyncio.sleep(20)
        unreached.add("server0")
        await asyncio.sleep(6)
        unreached -= {"server2", "server3"}
        await asyncio.sleep(20)
        assert await latest_step_at(cluster, standby) is None

    cluster, history = Cluster(Loop(0), Shape(domains=4, coordinators=2)), History()
    cluster.loop.run(script())


def test_a_leader_does_not_make_a_quorum_of_its_half_while_a_silent_node_still_counts_as_up() -> None:
    async def script() -> None:
        cluster.start_servers()
        leader, standby = await first_commit(cluster, history)
        cluster.kill(standby)
        unreached = {leader, "server1", "server2", "server3"}
        cluster.network.cuts += [({standby}, unreached), (unreached, {standby})]
        cluster.start_coordinator(standby, copy_etcd(cluster), f"{standby}:7000", url="the store's etcd")
        await asyncio.sleep(20)
        cluster.network.cuts += [({leader}, {"server3"}), ({"server3"}, {leader})]
        cluster.kill("node2")
        await asyncio.sleep(10)
        job = Job(cluster, history, MODEL, Program([Action("save")], 1, overwrite=True, first_step=10))
        await job.changed.until(lambda: job.is_over, 40)
        assert "committed" not in job.outcomes

    cluster, history = Cluster(Loop(0), Shape(domains=4, coordinators=2)), History()
    cluster.loop.run(script())
