"""Making sure that the last leader cannot go on does not stop a store that has no second leader."""

import asyncio

import pytest

from shardline.protocol.messages import Done
from shardline.protocol.operator_api import GetTicket, Keep, Ticket
from shardline.rpc.client import Client
from simulation.cases.test_catalog_copies import commit, first_commit, latest_step_at
from simulation.cases.test_rewind_fences import set_read_only
from simulation.cases.test_snapshots import MODEL
from simulation.cluster import TOKEN, Cluster, Shape
from simulation.history import History
from simulation.loop import Loop


async def kill_in_turn(cluster: Cluster, *names: str) -> None:
    for name in names:
        cluster.kill(name)
        await asyncio.sleep(5)


@pytest.mark.parametrize("coordinators", [1, 2])
def test_a_leader_serves_that_inherits_a_change_of_the_witnesses_which_no_disk_could_store(coordinators: int) -> None:
    async def script() -> None:
        cluster.start_servers()
        await commit(cluster, history)
        await asyncio.sleep(5)
        set_read_only(cluster, True)
        await kill_in_turn(cluster, "node0", "node1", old := cluster.leader())
        cluster.start(old)
        await asyncio.sleep(10)
        assert await latest_step_at(cluster, cluster.leader()) == 1
        set_read_only(cluster, False)
        await asyncio.sleep(5)
        await commit(cluster, history)

    cluster, history = Cluster(Loop(0), Shape(domains=6, coordinators=coordinators)), History()
    cluster.loop.run(script())


def test_so_does_one_that_holds_less_than_half_while_the_silent_domains_are_too_few_for_a_commit() -> None:
    async def script() -> None:
        cluster.nodes |= {f"node{number}": "server0" for number in range(9)}
        cluster.start_servers()
        leader, standby = await first_commit(cluster, history)
        for number in range(9):
            cluster.kill(f"node{number}")
        await kill_in_turn(cluster, leader)
        await asyncio.sleep(10)
        await kill_in_turn(cluster, "node9", "node10")
        assert await latest_step_at(cluster, standby) == 1

    cluster, history = Cluster(Loop(0), Shape(domains=16, coordinators=2)), History()
    cluster.loop.run(script())


_RESTARTS = pytest.mark.xfail(strict=True, raises=LookupError, reason="They may have served the last leader meanwhile.")


@pytest.mark.parametrize("event", ["the old leader wakes", pytest.param("two more restart", marks=_RESTARTS)])
def test_so_does_one_whose_term_no_disk_could_store_with_two_of_six_nodes_dead(event: str) -> None:
    async def script() -> None:
        cluster.start_servers()
        leader, standby = await first_commit(cluster, history)
        set_read_only(cluster, True)
        cluster.processes[leader].pause()
        await asyncio.sleep(15)
        await kill_in_turn(cluster, "node0", "node1")
        assert await latest_step_at(cluster, standby) == 1
        if event == "the old leader wakes":
            cluster.processes[leader].resume()
        else:
            for name in ("node2", "node3"):
                cluster.kill(name)
                cluster.start(name)
        await asyncio.sleep(10)
        if await latest_step_at(cluster, standby) is None:
            raise LookupError("The leader names no step, with four of six nodes up.")

    cluster, history = Cluster(Loop(0), Shape(domains=6, coordinators=2)), History()
    cluster.loop.run(script())


def test_keep_is_confirmed_though_the_nodes_take_over_two_seconds_to_answer(monkeypatch: pytest.MonkeyPatch) -> None:
    async def keep(address: str) -> None:
        ticket = await (client := Client(TOKEN)).call(address, GetTicket(), Ticket)
        await client.call(address, Keep(MODEL.run, 1, True, ticket=ticket), Done, silence_seconds=30)

    async def script() -> None:
        cluster.start_servers()
        leader, _ = await first_commit(cluster, history)
        delay, servers = cluster.network.delay, set(cluster.nodes.values())
        monkeypatch.setattr(cluster.network, "delay", lambda *ends: 1.1 if servers & set(ends) else delay(*ends))
        await asyncio.sleep(10)
        await cluster.new_process("keep", "desk").spawn(keep(f"{leader}:7000"))

    cluster, history = Cluster(Loop(0), Shape(domains=3, coordinators=2)), History()
    cluster.loop.run(script())
