"""Two leaders on copies of an etcd never both confirm a change, however closely the one follows the other."""

import asyncio
from collections.abc import Callable, Sequence

import pytest

from shardline.coordinator.election.leadership import Leadership
from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.nodes.registry import NodeRegistry
from shardline.coordinator.records.store import Records
from shardline.errors import ShardlineError
from shardline.format.records import STORE_KEY, RecordCopy, SaveId
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import GetTicket, Keep, Ticket
from shardline.rpc.client import Client
from shardline.runtime import clock
from simulation.cases.test_catalog_copies import copy_etcd, first_commit, latest_step_at
from simulation.cases.test_snapshots import MODEL
from simulation.cluster import TOKEN, Cluster, Shape
from simulation.etcd import Etcd
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program


class Halves:
    """Four nodes, a leader, and a successor on a copy whose polls of all but node0 are held up."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch) -> None:
        self.cluster, self.history = Cluster(Loop(0), Shape(domains=4, coordinators=2, hosts=2)), History()
        self._monkeypatch = monkeypatch

    async def start(self) -> None:
        cluster, poll = self.cluster, NodeRegistry.poll
        cluster.start_servers()
        self.leader, self.standby = await first_commit(cluster, self.history)
        self.lets_polls_through, self.has_polled_node0 = asyncio.Event(), asyncio.Event()

        async def poll_late(registry: NodeRegistry, node: NodeState, wanted: Sequence[SaveId] = ()) -> None:
            is_successor = clock.CURRENT.get() is cluster.processes.get(self.standby)
            if is_successor and node.name != "node0":
                await self.lets_polls_through.wait()
            await poll(registry, node, wanted)
            if is_successor and node.name == "node0":
                self.has_polled_node0.set()

        self._monkeypatch.setattr(NodeRegistry, "poll", poll_late)
        self.old, self.new = {self.leader, "host0"}, {self.standby, "host1"}
        cluster.network.cuts += [(self.old, self.new), (self.new, self.old)]
        self.old.add("server1")
        cluster.kill(self.standby)

    async def elect_the_successor(self, copy: Etcd) -> None:
        self.cluster.start_coordinator(self.standby, copy, f"{self.standby}:7000", url="the store's etcd")
        await asyncio.wait_for(self.has_polled_node0.wait(), 20)

    def let_the_successor_begin(self) -> None:
        self.new.update({"server2", "server3"})
        self.cluster.start("node3")
        self.lets_polls_through.set()

    def save(self, host: str, first_step: int) -> Job:
        self.cluster.hosts = [host]
        program = Program([Action("save")], 1, overwrite=True, first_step=first_step, save_deadline=20)
        return Job(self.cluster, self.history, MODEL, program)

    async def commits(self, job: Job) -> bool:
        await job.changed.until(lambda: job.is_over, 40)
        return "committed" in job.outcomes

    async def who_commits(self) -> list[bool]:
        return [await self.commits(self.save("host0", 10)), await self.commits(self.save("host1", 20))]

    def begin_just_before(self, is_the_change: Callable[[RecordCopy, bool], bool]) -> None:
        """The leader has written the change to its catalog. The successor begins, but node0 misses its term."""
        witness, has_come, copies = Records._witness, asyncio.Event(), [copy_etcd(self.cluster)]

        async def witness_late(records: Records, record_copy: RecordCopy, is_commit: bool) -> None:
            if not has_come.is_set() and is_the_change(record_copy, is_commit):
                has_come.set()
                await self.elect_the_successor(copies[-1])
                self.cluster.drives["node0"].is_read_only = True
                self.let_the_successor_begin()
                await asyncio.sleep(0.7)
                self.old.add("server0")
                self.cluster.drives["node0"].is_read_only = False
            copies.append(copy_etcd(self.cluster))
            await witness(records, record_copy, is_commit)

        self._monkeypatch.setattr(Records, "_witness", witness_late)


def test_not_if_the_successor_loses_a_node_just_before_it_begins_and_that_node_restarts(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def script() -> None:
        await halves.start()
        await halves.elect_the_successor(copy_etcd(halves.cluster))
        await asyncio.sleep(5)
        halves.has_polled_node0.clear()
        await halves.has_polled_node0.wait()
        halves.old.add("server0")
        halves.cluster.kill("node0")
        halves.cluster.start("node0")
        await asyncio.sleep(1.4)
        halves.let_the_successor_begin()
        await asyncio.sleep(10)
        assert not all(await halves.who_commits())

    halves = Halves(monkeypatch)
    halves.cluster.loop.run(script())


def test_not_if_it_begins_while_a_commit_is_on_its_way_to_the_witnesses(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script() -> None:
        await halves.start()
        halves.begin_just_before(lambda _, is_commit: is_commit)
        assert await halves.who_commits() == [False, True]

    halves = Halves(monkeypatch)
    halves.cluster.loop.run(script())


def test_nor_while_an_operator_s_keep_is(monkeypatch: pytest.MonkeyPatch) -> None:
    async def keep() -> None:
        client, address = Client(TOKEN), f"{halves.leader}:7000"
        ticket = await client.call(address, GetTicket(), Ticket)
        with pytest.raises(ShardlineError, match="The catalog has the change"):
            await client.call(address, Keep(MODEL.run, 1, True, ticket=ticket), Done, silence_seconds=30)

    async def script() -> None:
        await halves.start()
        halves.begin_just_before(lambda record_copy, _: record_copy.key != STORE_KEY)
        await halves.cluster.new_process("keep", "desk").spawn(keep())
        assert await halves.commits(halves.save("host1", 20))

    halves = Halves(monkeypatch)
    halves.cluster.loop.run(script())


def test_nor_while_a_shorter_list_of_witnesses_is(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script() -> None:
        await halves.start()
        halves.begin_just_before(lambda record_copy, _: record_copy.key == STORE_KEY)
        halves.cluster.kill("node3")
        await asyncio.sleep(25)
        assert await halves.who_commits() == [False, True]

    halves = Halves(monkeypatch)
    halves.cluster.loop.run(script())


def test_a_coordinator_that_was_paused_before_it_read_the_catalog_does_not_weaken_the_next_leader(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """It reads the next leader's term, and polls the nodes before it finds itself deposed."""

    async def script() -> None:
        cluster.start_servers()
        leader, standby = await first_commit(cluster, history)
        is_elected, may_load = asyncio.Event(), asyncio.Event()

        async def load_late(records: Records) -> None:
            is_elected.set()
            await may_load.wait()
            await load(records)

        with monkeypatch.context() as patch:
            patch.setattr(Records, "load", load_late)
            cluster.kill(leader)
            await is_elected.wait()
        cluster.processes[standby].pause()
        cluster.start(leader)
        await asyncio.sleep(15)
        assert await latest_step_at(cluster, leader) == 1
        with monkeypatch.context() as patch:
            patch.setattr(Leadership, "_confirm", lambda _: None)
            may_load.set()
            cluster.processes[standby].resume()
            await asyncio.sleep(0.2)
        await asyncio.sleep(10)
        for number in range(3):
            cluster.kill(f"node{number}")
        await asyncio.sleep(10)
        assert await latest_step_at(cluster, leader) == 1

    cluster, history, load = Cluster(Loop(0), Shape(domains=6, coordinators=2)), History(), Records.load
    cluster.loop.run(script())
