"""A leader that has been replaced on a copy of its etcd learns so from the nodes, before it names the latest step."""

import asyncio
from collections.abc import Sequence

import pytest

from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.nodes.registry import NodeRegistry
from shardline.format.records import SaveId
from shardline.protocol.operator_api import Recover, Recovered
from shardline.runtime import clock
from simulation.cases.test_cases import finish
from simulation.cases.test_catalog_copies import PAIR, commit, copy_etcd, first_commit, latest_step_at, restart
from simulation.cases.test_kept import call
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


async def part_from_a_successor(cluster: Cluster, history: History, count: int) -> str:
    """The old leader is left with `count` nodes. Its successor has heard them, but they could not store its term."""
    cluster.start_servers()
    leader, standby = await first_commit(cluster, history)
    few, most = range(count), range(count, len(cluster.nodes))
    for number in few:
        cluster.drives[f"node{number}"].is_read_only = True
    old, new = {leader, "host0"}, {standby, "host1", *(f"server{number}" for number in most)}
    cluster.network.cuts += [(old, new), (new, old)]
    cluster.processes[leader].pause()
    restart(cluster, standby, copy_etcd(cluster), "the store's etcd")
    cluster.hosts = ["host1"]
    await commit(cluster, history, 60)
    old.update(f"server{number}" for number in few)
    await asyncio.sleep(5)
    for number in few:
        cluster.drives[f"node{number}"].is_read_only = False
    cluster.hosts = ["host0"]
    return leader


@pytest.mark.parametrize("count", [2, 3])
@pytest.mark.parametrize("are_restarted", [False, True])
def test_nor_if_it_reaches_only_nodes_that_could_not_store_the_term_of_its_successor(
    count: int, are_restarted: bool
) -> None:
    async def script() -> None:
        leader = await part_from_a_successor(cluster, history, count)
        for number in range(count if are_restarted else 0):
            cluster.kill(f"node{number}")
            cluster.start(f"node{number}")
        cluster.processes[leader].resume()
        for _ in range(5):
            assert await latest_step_at(cluster, leader) is None
            await asyncio.sleep(5)

    cluster, history = Cluster(Loop(0), Shape(domains=6, coordinators=2, hosts=2)), History()
    cluster.loop.run(script())


def test_nor_does_it_commit_on_those_nodes() -> None:
    async def script() -> None:
        leader = await part_from_a_successor(cluster, history, 2)
        cluster.processes[leader].resume()
        await asyncio.sleep(10)
        program = Program([Action("save")], 1, overwrite=True, first_step=10, save_deadline=60)
        (outcome,) = await finish(Job(cluster, history, MODEL, program), 100)
        assert outcome.startswith("failed") and "another leader" in outcome

    cluster, history = Cluster(Loop(0), Shape(domains=6, coordinators=2, hosts=2)), History()
    cluster.loop.run(script())


@pytest.mark.parametrize(
    ("domains", "dead", "coordinators"),
    [*((*each, count) for each in [(2, 1), (3, 1), (4, 2), (6, 3), (6, 4)] for count in (1, 2)), (3, 2, 1), (6, 5, 1)],
)
def test_the_only_leader_lists_its_steps_though_many_nodes_have_died_at_once(
    domains: int, dead: int, coordinators: int
) -> None:
    async def script() -> None:
        cluster.start_servers()
        await commit(cluster, history)
        for number in range(dead):
            cluster.kill(f"node{number}")
        for _ in range(3):
            assert await latest_step_at(cluster, cluster.leader()) == 1
            await asyncio.sleep(5)

    cluster, history = Cluster(Loop(0), Shape(domains=domains, coordinators=coordinators)), History()
    cluster.loop.run(script())


def test_it_needs_an_operator_for_that_if_the_few_that_are_left_were_restarted() -> None:
    async def script() -> None:
        cluster.start_servers()
        await commit(cluster, history)
        for name in cluster.nodes:
            cluster.kill(name)
        cluster.start("node0")
        cluster.start("node1")
        await asyncio.sleep(10)
        assert await latest_step_at(cluster, cluster.leader()) is None
        assert (await call(cluster, Recover(force=True), Recovered)).is_done
        assert await latest_step_at(cluster, cluster.leader()) == 1

    cluster, history = Cluster(Loop(0), Shape(domains=6, coordinators=2)), History()
    cluster.loop.run(script())


@pytest.mark.xfail(strict=True, raises=LookupError, reason="It cannot tell this from the death of the other nodes.")
def test_a_lone_coordinator_gives_no_older_step_once_most_of_its_nodes_were_given_to_another() -> None:
    async def script() -> None:
        cluster.start_servers()
        cluster.hosts = ["host0"]
        await commit(cluster, history)
        await asyncio.sleep(5)
        old, new = {"coordinator0", "server0"}, {"successor", "server1", "server2", "host1"}
        cluster.network.cuts += [(old, new), (new, old)]
        cluster.store, cluster.hosts = "shardline://successor:7000", ["host1"]
        cluster.start_coordinator("successor", copy_etcd(cluster), "successor:7000", url="the store's etcd")
        for name in ("node1", "node2"):
            cluster.kill(name)
            cluster.start(name)
        await commit(cluster, history, 60)
        if await latest_step_at(cluster, "coordinator0") == 1:
            raise LookupError("The old leader gave step 1 as the latest after step 2 was committed.")

    cluster, history = Cluster(Loop(0), Shape(domains=3, hosts=2)), History()
    cluster.loop.run(script())
