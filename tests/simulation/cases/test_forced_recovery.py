"""`recover --force` gives up no commit that a node which answers knows of, unless the operator agrees."""

import asyncio

import pytest

from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Deletion, Drain, GetStatus, Recover, Recovered, Status
from simulation.cases.test_cases import MODEL, finish, start
from simulation.cases.test_catalog_copies import latest_step_at
from simulation.cases.test_kept import call
from simulation.cluster import Cluster, Shape
from simulation.disk import Folder
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program


async def leave_step_11_on_two_refused_nodes(cluster: Cluster, history: History) -> None:
    """Only three nodes hear of the term that commits it. The catalog then loses that term, and one of them its disk."""
    others = "node3", "node4", "node5"
    cluster.start_servers()
    assert await finish(start(cluster, history, Action("save"))) == ["committed"] * 2
    await asyncio.sleep(2)
    cluster.kill("node6")
    await asyncio.sleep(5)
    cluster.kill("coordinator0")
    before = dict(cluster.etcd.keys)
    for name in others:
        cluster.drives[name].is_read_only = True
    cluster.start("coordinator0")
    await asyncio.sleep(5)
    for name in others:
        cluster.kill(name)
        cluster.drives[name].is_read_only = False
    program = Program([Action("save")], 1, overwrite=True, first_step=10)
    assert await finish(Job(cluster, history, MODEL, program), 60) == ["committed"]
    for name in ("coordinator0", *cluster.nodes):
        cluster.kill(name)
    cluster.etcd.keys, cluster.drives["node0"].root = before, Folder()
    cluster.start_servers()
    await asyncio.sleep(20)


def test_a_commit_that_only_refused_nodes_know_of_is_listed_and_can_be_kept() -> None:
    async def script() -> None:
        await leave_step_11_on_two_refused_nodes(cluster, History())
        plan = await call(cluster, Recover(force=True), Recovered)
        assert (plan.is_done, plan.deletions) == (False, [Deletion("main", 11)])
        for name in sorted(cluster.nodes.keys() - {"node1", "node2"}):
            cluster.kill(name)
        await asyncio.sleep(2)
        assert (await call(cluster, Recover(force=True), Recovered)).is_done
        cluster.start_servers()
        await asyncio.sleep(10)
        assert await latest_step_at(cluster, "coordinator0") == 11

    cluster = Cluster(Loop(0), Shape(domains=7))
    cluster.loop.run(script())


_UNAWARE = pytest.mark.xfail(strict=True, raises=LookupError, reason="Their records do not say that they were drained.")


@pytest.mark.parametrize("were_down", [False, pytest.param(True, marks=_UNAWARE)])
def test_nodes_that_were_drained_long_ago_do_not_outvote_the_real_ones(were_down: bool) -> None:
    """The store has moved from six nodes to five. It then loses its catalog and a node, and the old ones boot."""
    old = [f"node{number}" for number in range(6)]

    async def script() -> None:
        cluster.start_servers()
        assert await finish(start(cluster, history, Action("save"))) == ["committed"] * 2
        for name in old:
            if were_down:
                cluster.kill(name)
                await asyncio.sleep(10)
            await call(cluster, Drain(name, True), Done)
            await asyncio.sleep(20)
        assert len((await call(cluster, GetStatus(), Status)).nodes) == 5
        for name in (*old, "coordinator0"):
            cluster.kill(name)
        cluster.start("coordinator0")
        assert await finish(start(cluster, history, Action("restore"), Action("save"))) == ["committed"] * 2
        for name in ("coordinator0", "node6"):
            cluster.kill(name)
        cluster.etcd.keys = {}
        for name in (*old, "coordinator0"):
            cluster.start(name)
        await asyncio.sleep(10)
        plan = await call(cluster, Recover(force=True), Recovered)
        if plan.deletions:
            raise LookupError(f"The drained nodes have won, and the plan gives up {plan.deletions}.")
        assert plan.is_done
        await asyncio.sleep(10)
        assert await latest_step_at(cluster, "coordinator0") == 2

    cluster, history = Cluster(Loop(0), Shape(domains=11, spares=6)), History()
    cluster.loop.run(script())
