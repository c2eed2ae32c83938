"""A leader that has been replaced on a copy of its etcd learns so from the nodes, before it names the latest step."""

import asyncio
from collections.abc import Sequence

import pytest

from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.nodes.registry import NodeRegistry
from shardline.format.records import SaveId
from shardline.runtime import clock
from simulation.cases.test_catalog_copies import PAIR, commit, copy_etcd, first_commit, latest_step_at, restart
from simulation.cases.test_snapshots import MODEL
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program
from simulation.scenario import play


async def commit_on_a_copy(cluster: Cluster, history: History, leader: str, standby: str) -> None:
    cluster.processes[leader].pause()
    restart(cluster, standby, copy_etcd(cluster), "the store's etcd")
    await commit(cluster, history, 40)


@pytest.mark.parametrize("seed", range(3))
def test_it_does_not_list_an_older_step_as_the_latest(seed: int) -> None:
    async def script() -> int | None:
        cluster.start_servers()
        leader, standby = await first_commit(cluster, history)
        await commit_on_a_copy(cluster, history, leader, standby)
        asking = asyncio.create_task(latest_step_at(cluster, leader))
        await asyncio.sleep(0.1)
        cluster.processes[leader].resume()
        return await asking

    cluster, history = Cluster(Loop(seed), PAIR), History()
    assert cluster.loop.run(script()) is None


def test_it_does_not_give_a_restore_an_older_step(monkeypatch: pytest.MonkeyPatch) -> None:
    """The old leader's polls bring it no news, as is so in the time between two of them."""
    poll = NodeRegistry.poll

    async def script() -> None:
        cluster.start_servers()
        leader, standby = await first_commit(cluster, history)

        async def poll_without_news(registry: NodeRegistry, node: NodeState, wanted: Sequence[SaveId] = ()) -> None:
            if clock.CURRENT.get() is cluster.processes[leader]:
                node.last_seen = clock.now()
            else:
                await poll(registry, node, wanted)

        program = Program([Action("restore", 30)], 1, read_only=True, timeout=10, uses_all_hosts=True)
        reader = Job(cluster, history, MODEL, program)
        await asyncio.sleep(2)
        monkeypatch.setattr(NodeRegistry, "poll", poll_without_news)
        old, new = {leader, "host0"}, {standby, "host1"}
        cluster.network.cuts += [(old, new), (new, old)]
        cluster.hosts = ["host1"]
        restart(cluster, standby, copy_etcd(cluster), "the store's etcd")
        await commit(cluster, history, 25)
        assert await reader.changed.until(lambda: reader.is_over, 60)
        assert [each.version for each in history.restores if each.launch is reader.launch] == [None]

    cluster, history = Cluster(Loop(0), Shape(domains=3, coordinators=2, hosts=2)), History()
    cluster.loop.run(script())


def test_a_listing_does_not_wait_for_a_node_that_has_just_fallen_silent() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await commit(cluster, history)
        cluster.processes["node0"].pause()
        began = cluster.loop.now
        assert await asyncio.gather(*(latest_step_at(cluster, "coordinator0") for _ in range(20))) == [1] * 20
        assert cluster.loop.now - began < 0.5

    play(script, Shape(domains=3))


@pytest.mark.xfail(strict=True, raises=LookupError, reason="It cannot tell this from the death of the other nodes.")
def test_it_does_not_list_an_older_step_if_it_reaches_only_a_node_that_its_successor_does_not() -> None:
    async def script() -> None:
        cluster.start_servers()
        leader, standby = await first_commit(cluster, history)
        old, new = {leader, "server0"}, {standby, "server1", "server2", *cluster.hosts}
        cluster.network.cuts += [(old, new), (new, old)]
        restart(cluster, standby, copy_etcd(cluster), "the store's etcd")
        await commit(cluster, history, 60)
        assert await latest_step_at(cluster, standby) == 2
        if await latest_step_at(cluster, leader) == 1:
            raise LookupError("The old leader gave step 1 as the latest after step 2 was committed.")

    cluster, history = Cluster(Loop(0), Shape(domains=3, coordinators=2)), History()
    cluster.loop.run(script())
