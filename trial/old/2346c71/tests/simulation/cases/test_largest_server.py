"""One server has four of a store's seven nodes, and dies."""

import asyncio

import pytest

from shardline.admin.client import _until_drained
from shardline.errors import RefusedError
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Diagnose, Diagnosis, Drain, Recover, Recovered
from shardline.rpc.client import Client, LeaderClient
from simulation.cases.test_cases import finish, start
from simulation.cases.test_catalog_copies import commit
from simulation.cases.test_drain import add_spare, drained
from simulation.cases.test_kept import call
from simulation.cases.test_outages import change_leader
from simulation.cluster import TOKEN, Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action

LARGE = "node0", "node1", "node2", "node3"


async def lose_the_server(cluster: Cluster, history: History) -> None:
    cluster.nodes |= dict.fromkeys(LARGE, "server0")
    cluster.start_servers()
    await commit(cluster, history)
    await asyncio.sleep(3)
    for node in LARGE:
        cluster.kill(node)
    await asyncio.sleep(10)


def test_status_and_drain_give_the_remedy_and_it_works() -> None:
    async def wait() -> None:
        with pytest.raises(RefusedError, match="recover --force"):
            async with asyncio.timeout(120):
                await _until_drained(LeaderClient(Client(TOKEN), cluster.store), "node0", lambda _: None)

    async def script() -> None:
        await lose_the_server(cluster, history)
        warnings = [each.code for each in (await call(cluster, Diagnose(), Diagnosis)).problems]
        for node in LARGE:
            await call(cluster, Drain(node, True), Done)
        add_spare(cluster, "server9")
        await cluster.new_process("drain", "desk").spawn(wait())
        assert warnings == ["no_failover"]
        await call(cluster, Recover(force=True), Recovered)
        await asyncio.sleep(20)
        assert sorted(await drained(cluster)) == list(LARGE)
        change_leader(cluster)
        await commit(cluster, history)

    cluster, history = Cluster(Loop(0), Shape(domains=7)), History()
    cluster.loop.run(script())


@pytest.mark.xfail(strict=True, raises=LookupError, reason="A term commits only once half of the witnesses know it.")
def test_the_next_leader_commits_without_an_operator() -> None:
    async def script() -> None:
        await lose_the_server(cluster, history)
        change_leader(cluster)
        (outcome,) = await finish(start(cluster, history, Action("restore"), Action("save"), ranks=1), 60)
        if "half of the witnesses" in outcome:
            raise LookupError(outcome)
        assert outcome == "committed"

    cluster, history = Cluster(Loop(0), Shape(domains=7)), History()
    cluster.loop.run(script())
