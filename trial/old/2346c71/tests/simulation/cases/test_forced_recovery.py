"""`recover --force` gives up no commit that a node which answers knows of, unless the operator agrees."""

import asyncio

import msgspec
import pytest

from shardline.errors import RefusedError, UnavailableError
from shardline.format.records import Store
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
from simulation.scenario import _foreign_disk
from simulation.witnesses import note_in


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


OLD = [f"node{number}" for number in range(6)]


async def move_and_lose_the_catalog(cluster: Cluster, were_down: bool, lost: list[str]) -> None:
    """The store has moved from six nodes to five. It then loses its catalog and some nodes, and the old ones boot."""
    history = History()
    cluster.start_servers()
    assert await finish(start(cluster, history, Action("save"))) == ["committed"] * 2
    for name in OLD:
        if were_down:
            cluster.kill(name)
            await asyncio.sleep(10)
        await call(cluster, Drain(name, True), Done)
        await asyncio.sleep(20)
    assert len((await call(cluster, GetStatus(), Status)).nodes) == 5
    for name in (*OLD, "coordinator0"):
        cluster.kill(name)
    cluster.start("coordinator0")
    assert await finish(start(cluster, history, Action("restore"), Action("save"))) == ["committed"] * 2
    for name in ("coordinator0", *lost):
        cluster.kill(name)
    cluster.etcd.keys = {}
    for name in (*OLD, "coordinator0"):
        cluster.start(name)
    await asyncio.sleep(10)


async def recover_step_2(cluster: Cluster) -> None:
    plan = await call(cluster, Recover(force=True), Recovered)
    if plan.deletions:
        raise LookupError(f"The drained nodes have won, and the plan gives up {plan.deletions}.")
    assert plan.is_done
    await asyncio.sleep(10)
    assert await latest_step_at(cluster, "coordinator0") == 2


@pytest.mark.parametrize("were_down", [False, True])
def test_nodes_that_were_drained_long_ago_do_not_outvote_the_real_ones(were_down: bool) -> None:
    async def script() -> None:
        await move_and_lose_the_catalog(cluster, were_down, ["node6"])
        await recover_step_2(cluster)

    cluster = Cluster(Loop(0), Shape(domains=11, spares=6))
    cluster.loop.run(script())


def test_nor_do_they_if_most_of_the_real_ones_are_lost() -> None:
    """The one that is left could be a clone's, so the operator must say who is right, by stopping the others."""

    async def script() -> None:
        await move_and_lose_the_catalog(cluster, True, ["node6", "node7", "node8", "node9"])
        with pytest.raises(RefusedError, match=r"The records of node10 at .* say that .*node5 at .* were drained"):
            await call(cluster, Recover(force=True), Recovered)
        for name in OLD:
            cluster.kill(name)
        await asyncio.sleep(10)
        await recover_step_2(cluster)

    cluster = Cluster(Loop(0), Shape(domains=11, spares=6))
    cluster.loop.run(script())


def test_it_does_not_choose_another_store_because_more_of_its_disks_answer() -> None:
    """Three of six nodes are dead, and two of the others have been started on another store's disks."""
    disk = _foreign_disk()

    async def script() -> None:
        cluster.start_servers()
        assert await finish(start(cluster, History(), Action("save"))) == ["committed"] * 2
        for name in ("coordinator0", *cluster.nodes):
            cluster.kill(name)
        cluster.etcd.keys = {}
        for name in ("node0", "node1"):
            cluster.drives[name].root = disk.after_power_cut()
        for name in ("coordinator0", "node0", "node1", "node2"):
            cluster.start(name)
        await asyncio.sleep(5)
        with pytest.raises(UnavailableError, match="The disks of node2 are of a different store"):
            await call(cluster, Recover(force=True), Recovered)
        cluster.kill("node0")
        cluster.kill("node1")
        await asyncio.sleep(5)
        assert (await call(cluster, Recover(force=True), Recovered)).is_done
        await asyncio.sleep(10)
        assert await latest_step_at(cluster, "coordinator0") == 1

    cluster = Cluster(Loop(0), Shape(domains=6))
    cluster.loop.run(script())


def test_nor_if_the_real_node_that_answers_has_the_name_of_one_of_those() -> None:
    other = Cluster(Loop(1), Shape(domains=6))

    async def use_the_other_store() -> None:
        other.start_servers()
        assert await finish(start(other, History(), Action("save"))) == ["committed"] * 2

    async def script() -> None:
        cluster.start_servers()
        assert await finish(start(cluster, History(), Action("save"))) == ["committed"] * 2
        for name in ("coordinator0", *cluster.nodes):
            cluster.kill(name)
        cluster.etcd.keys = {}
        cluster.start("coordinator0")
        for number in (0, 1):
            drive = cluster.drives[f"node{number + 4}"]
            drive.root = other.drives[f"node{number}"].root.after_power_cut()
            cluster.start_node(
                f"stray{number}", f"node{number}", cluster.address_of(f"node{number + 4}"), drive, cluster.store
            )
        await asyncio.sleep(5)
        cluster.start("node0")
        await asyncio.sleep(5)
        with pytest.raises(UnavailableError, match=r"The disks of node0 at \S+ are of a different store"):
            await call(cluster, Recover(force=True), Recovered)

    other.loop.run(use_the_other_store())
    cluster = Cluster(Loop(0), Shape(domains=6))
    cluster.loop.run(script())


def test_it_changes_nothing_in_the_record_of_the_store_but_the_quorums_and_the_maintenance() -> None:
    """A new field of the record must be given a value here, or else be named as one that a forced recovery resets."""
    reset = {"quorum", "former_quorum", "maintenance"}

    def fields() -> dict[str, object]:
        body = note_in(cluster.etcd.keys[b"shardline/records/store"][0]).body
        store = msgspec.structs.asdict(msgspec.msgpack.decode(body, type=Store))
        return {name: value for name, value in store.items() if name not in reset}

    async def script() -> None:
        cluster.start_servers()
        assert await finish(start(cluster, History(), Action("save"))) == ["committed"] * 2
        cluster.processes["node7"].pause()
        await asyncio.sleep(5)
        await call(cluster, Drain("node7", True), Done)
        await asyncio.sleep(30)
        await call(cluster, Drain("node6", True), Done)
        cluster.kill("coordinator0")
        before, files = fields(), len(list(cluster.drives["node7"].root.durable_files()))
        assert all(before.values())
        cluster.etcd.keys = {}
        cluster.start("coordinator0")
        await asyncio.sleep(5)
        assert (await call(cluster, Recover(force=True), Recovered)).is_done
        assert fields() == before
        cluster.processes["node7"].resume()
        await asyncio.sleep(10)
        assert len(list(cluster.drives["node7"].root.durable_files())) >= files

    cluster = Cluster(Loop(0), Shape(domains=8, spares=2))
    cluster.loop.run(script())
