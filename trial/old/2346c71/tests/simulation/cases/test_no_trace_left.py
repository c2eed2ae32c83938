"""Faults that leave nothing in reach which knows better. journal/bug-no-trace-left.md has the proofs."""

import asyncio

import pytest

from shardline.coordinator.records.store import Records
from shardline.errors import InvalidInputError
from shardline.protocol.coordinator_api import ListSteps, Steps
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Diagnose, Diagnosis, GetStatus, Remove, Status
from simulation.cases.test_catalog_copies import commit, latest_step_at
from simulation.cases.test_kept import call
from simulation.cases.test_snapshots import MODEL
from simulation.cluster import Cluster, Shape
from simulation.etcd import Etcd
from simulation.history import History
from simulation.loop import Loop


@pytest.mark.xfail(strict=True, raises=LookupError, reason="Only the catalog could store the removal.")
def test_a_rollback_does_not_undo_a_removal_that_was_made_while_no_node_could_write() -> None:
    async def script() -> None:
        cluster.start_servers()
        for _ in range(2):
            await commit(cluster, history)
        await asyncio.sleep(5)
        backup = dict(cluster.etcd.keys)
        for drive in cluster.drives.values():
            drive.is_read_only = True
        await call(cluster, Remove(MODEL.run, [1], is_dry_run=False), Done)
        for name in ("coordinator0", *cluster.nodes):
            cluster.kill(name)
        cluster.etcd.keys = backup
        cluster.start_servers()
        if 1 in (await call(cluster, ListSteps(MODEL.run), Steps)).steps:
            raise LookupError("The step that was removed is listed again.")

    cluster, history = Cluster(Loop(0), Shape(domains=3)), History()
    cluster.loop.run(script())


_UNNOTICED = pytest.mark.xfail(strict=True, raises=LookupError, reason="All that answers is as before the commit.")


@pytest.mark.parametrize("old_disks", [1, pytest.param(2, marks=_UNNOTICED)])
def test_a_rollback_is_noticed_though_a_node_is_silent_and_others_have_old_disks(old_disks: int) -> None:
    async def script() -> None:
        cluster.start_servers()
        await commit(cluster, history)
        await asyncio.sleep(5)
        backup = dict(cluster.etcd.keys)
        disks = {f"node{number}": cluster.drives[f"node{number}"].root.after_power_cut() for number in range(old_disks)}
        await commit(cluster, history)
        await asyncio.sleep(5)
        for name in ("coordinator0", *cluster.nodes):
            cluster.kill(name)
        cluster.etcd.keys = backup
        for name, disk in disks.items():
            cluster.drives[name].root = disk
        for name in ("coordinator0", "node0", "node1"):
            cluster.start(name)
        await asyncio.sleep(10)
        if await latest_step_at(cluster, "coordinator0") == 1:
            raise LookupError("The store gives step 1 as the latest after step 2 was committed.")

    cluster, history = Cluster(Loop(0), Shape(domains=3)), History()
    cluster.loop.run(script())


def test_only_one_of_two_coordinators_on_two_empty_etcds_begins_a_store() -> None:
    async def script() -> None:
        cluster.start_coordinator("coordinator1", other := Etcd(cluster.network), "coordinator1:7000")
        cluster.start_servers()
        await asyncio.sleep(20)
        if all(b"shardline/records/store" in each.keys for each in (cluster.etcd, other)):
            raise LookupError("Both have begun a store, and the nodes are split between the two.")
        assert "another --etcd" in str((await call(cluster, Diagnose(), Diagnosis)).problems)
        cluster.kill("coordinator1")
        await commit(cluster, History())

    cluster = Cluster(Loop(0), Shape(domains=4, coordinators=2))
    cluster.loop.run(script())


@pytest.mark.xfail(strict=True, raises=LookupError, reason="A coordinator that is paused polls no node.")
def test_nor_do_they_divide_the_nodes_if_one_is_paused_as_it_begins(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script() -> None:
        has_decided, may_go_on = asyncio.Event(), asyncio.Event()

        async def begin_late(records: Records) -> None:
            has_decided.set()
            await may_go_on.wait()
            await begin_term(records)

        monkeypatch.setattr(Records, "begin_term", begin_late)
        for name in ("coordinator0", *cluster.nodes):
            cluster.start(name)
        await has_decided.wait()
        cluster.processes["coordinator0"].pause()
        cluster.start_coordinator("coordinator1", Etcd(cluster.network), "coordinator1:7000")
        await asyncio.sleep(10)
        for name, far in (("coordinator0", {"server2", "server3"}), ("coordinator1", {"server0", "server1"})):
            cluster.network.cuts.append(({name}, far))
        cluster.processes["coordinator0"].resume()
        may_go_on.set()
        await asyncio.sleep(10)
        cluster.network.cuts.clear()
        await asyncio.sleep(10)
        try:
            await call(cluster, GetStatus(), Status)
        except InvalidInputError as error:
            assert "names two stores" in str(error)
            raise LookupError("Both have begun a store, and the nodes are split between the two.") from error

    cluster, begin_term = Cluster(Loop(0), Shape(domains=4, coordinators=2)), Records.begin_term
    cluster.loop.run(script())
