"""A successor on a copy of the etcd is paused as it begins, and the old leader forces its list or gets new nodes."""

import asyncio

import pytest

from shardline.coordinator.records.store import Records
from shardline.errors import UnavailableError
from shardline.protocol.operator_api import Recover, Recovered
from shardline.rpc.client import Client
from simulation.cases.test_catalog_copies import copy_etcd, first_commit, restart
from simulation.cases.test_snapshots import MODEL
from simulation.cluster import TOKEN, Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program

ALL = set(range(7))


class BothCommit(Exception):
    pass


class Rivals:
    def __init__(self, monkeypatch: pytest.MonkeyPatch, first_nodes: int) -> None:
        shape = Shape(domains=len(ALL), spares=len(ALL) - first_nodes, coordinators=2, hosts=2)
        self.cluster, self.history = Cluster(Loop(0), shape), History()
        self.leader = self.successor = ""
        self._monkeypatch, self._first_nodes = monkeypatch, first_nodes

    async def start(self) -> None:
        for name in (*self.cluster.coordinators, *list(self.cluster.nodes)[: self._first_nodes]):
            self.cluster.start(name)
        self.leader, self.successor = await first_commit(self.cluster, self.history)
        self.cluster.kill(self.successor)
        self.reach(ALL, ALL)

    async def start_and_pause_the_successor(self) -> None:
        restart(self.cluster, self.successor, copy_etcd(self.cluster), url="the store's etcd")
        await self.until_a_term_is_about_to_begin()
        self.cluster.processes[self.successor].pause()

    async def until_a_term_is_about_to_begin(self) -> None:
        async def call_and_tell(records: Records, seconds: float, is_overdue: bool) -> bool:
            result = await method(records, seconds, is_overdue)
            is_so.set()
            await asyncio.sleep(0.001)
            return result

        is_so, method = asyncio.Event(), Records.witness_inherited_commits
        with self._monkeypatch.context() as patch:
            patch.setattr(Records, "witness_inherited_commits", call_and_tell)
            await asyncio.wait_for(is_so.wait(), 60)

    def reach(self, old: set[int], new: set[int]) -> None:
        network = self.cluster.network
        ours, theirs = {self.leader, "host0"}, {self.successor, "host1"}
        network.cuts[:] = [(ours, theirs), (theirs, ours)]
        for side, numbers in (ours, old), (theirs, new):
            lost = {f"server{number}" for number in ALL - numbers}
            network.cuts += [(side, lost), (lost, side)]
        network.retransmit()

    async def recover(self, coordinator: str, force: bool) -> None:
        async def ask() -> None:
            await Client(TOKEN).call(f"{coordinator}:7000", Recover(force=force), Recovered)

        await self.cluster.new_process(f"command{self.cluster.random.random()}", "desk").spawn(ask())

    async def require_that_just_one_commits(self) -> None:
        await asyncio.sleep(20)
        for host, step in ("host0", 10), ("host1", 20):
            self.cluster.hosts = [host]
            program = Program([Action("save")], 1, overwrite=True, first_step=step, save_deadline=20)
            job = Job(self.cluster, self.history, MODEL, program)
            await job.changed.until(lambda job=job: job.is_over, 40)  # type: ignore[misc]
        steps = {11, 21} & {each.step for each in self.history.committed()}
        assert steps
        if len(steps) > 1:
            raise BothCommit

    async def force_the_list_and_wake_the_successor(self) -> None:
        self.reach({0, 1, 2}, set())
        await asyncio.sleep(15)
        await self.recover(self.leader, force=True)
        await asyncio.sleep(5)
        self.reach({0, 1}, ALL - {0, 1})
        self.cluster.processes[self.successor].resume()


def test_they_do_not_both_commit_if_the_old_leader_s_list_was_forced(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script() -> None:
        await rivals.start()
        await rivals.start_and_pause_the_successor()
        await rivals.force_the_list_and_wake_the_successor()
        await rivals.require_that_just_one_commits()

    rivals = Rivals(monkeypatch, first_nodes=7)
    rivals.cluster.loop.run(script())


@pytest.mark.xfail(strict=True, raises=BothCommit, reason="A leader that has yet to displace the last writes no mark.")
def test_nor_if_most_disks_could_not_store_that_leader_s_term(monkeypatch: pytest.MonkeyPatch) -> None:
    def set_read_only(is_so: bool) -> None:
        for number in ALL - {0, 1, 2}:
            cluster.drives[f"node{number}"].is_read_only = is_so

    async def script() -> None:
        await rivals.start()
        set_read_only(True)
        cluster.kill(rivals.leader)
        cluster.start(rivals.leader)
        await asyncio.sleep(10)
        await rivals.start_and_pause_the_successor()
        await rivals.force_the_list_and_wake_the_successor()
        set_read_only(False)
        await rivals.require_that_just_one_commits()

    cluster = (rivals := Rivals(monkeypatch, first_nodes=7)).cluster
    cluster.loop.run(script())


async def move_to_new_nodes_and_wake_the_successor(rivals: Rivals) -> None:
    await rivals.start()
    await rivals.start_and_pause_the_successor()
    for name in rivals.cluster.nodes:
        rivals.cluster.start(name)
    await asyncio.sleep(10)
    rivals.reach({0, 4, 5, 6}, set())
    await asyncio.sleep(15)
    rivals.reach({4, 5, 6}, {0, 1, 2, 3})
    rivals.cluster.processes[rivals.successor].resume()
    await asyncio.sleep(20)


def test_a_recovery_waits_for_witnesses_that_joined_after_the_copy_was_made(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script() -> None:
        await move_to_new_nodes_and_wake_the_successor(rivals)
        refusals = []
        for _ in range(3):
            try:
                await rivals.recover(rivals.successor, force=False)
            except UnavailableError as error:
                refusals.append(str(error))
            await asyncio.sleep(10)
        await rivals.require_that_just_one_commits()
        assert all("no word from node4, node5, node6," in each for each in refusals)

    rivals = Rivals(monkeypatch, first_nodes=4)
    rivals.cluster.loop.run(script())


@pytest.mark.xfail(strict=True, raises=BothCommit, reason="The recovered catalog keeps its own list of witnesses.")
def test_they_do_not_both_commit_if_the_successor_loses_those_just_after_its_recovery(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def script() -> None:
        await move_to_new_nodes_and_wake_the_successor(rivals)
        rivals.reach({4, 5, 6}, ALL)
        await asyncio.sleep(10)
        await rivals.recover(rivals.successor, force=False)
        rivals.reach({4, 5, 6}, {0, 1, 2, 3})
        await rivals.require_that_just_one_commits()

    rivals = Rivals(monkeypatch, first_nodes=4)
    rivals.cluster.loop.run(script())
