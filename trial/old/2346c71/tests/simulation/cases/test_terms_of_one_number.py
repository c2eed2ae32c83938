"""A store and a clone of it have each begun a term of the same number, and some nodes have the clone's disks."""

import asyncio

import pytest

from shardline.admin.diagnosis import diagnose
from shardline.errors import CatalogLostError
from shardline.protocol.operator_api import GetStatus, Recover, Recovered, Status
from shardline.rpc.client import Client
from simulation.cases.test_catalog_copies import commit
from simulation.cases.test_kept import call
from simulation.cluster import TOKEN, Cluster, Shape
from simulation.history import History
from simulation.loop import Loop


async def start_with_a_clone_s_disks(cluster: Cluster, names: list[str], has_committed: bool, are_hung: bool) -> None:
    async def run_a_term(commits: bool) -> None:
        cluster.start_servers()
        if commits:
            await commit(cluster, history)
        await asyncio.sleep(10)
        for name in (*cluster.coordinators, *cluster.nodes):
            cluster.kill(name)

    history = History()
    await run_a_term(commits=True)
    keys, disks = dict(cluster.etcd.keys), {name: each.root.after_power_cut() for name, each in cluster.drives.items()}
    await run_a_term(commits=has_committed)
    clone_s = {name: cluster.drives[name].root for name in names}
    cluster.etcd.keys = keys
    for name, drive in cluster.drives.items():
        drive.root = disks[name]
    await run_a_term(commits=False)
    for name in names:
        cluster.drives[name].root = clone_s[name]
    for name in cluster.nodes:
        cluster.start(name)
    await asyncio.sleep(2)
    for name in names:
        cluster.drives[name].is_hung = are_hung
    cluster.start_servers()
    await asyncio.sleep(20)


STAYS_STOPPED = pytest.mark.xfail(strict=True, raises=CatalogLostError, reason="Hung disks cannot drop their term.")


@pytest.mark.parametrize("are_hung", [False, pytest.param(True, marks=STAYS_STOPPED)])
def test_a_recovery_ends_a_tie_with_three_of_six_disks(are_hung: bool) -> None:
    async def script() -> None:
        await start_with_a_clone_s_disks(cluster, ["node0", "node1", "node2"], has_committed=False, are_hung=are_hung)
        await call(cluster, Recover(force=False), Recovered)
        await asyncio.sleep(10)
        await call(cluster, GetStatus(), Status)

    cluster = Cluster(Loop(0), Shape(domains=6))
    cluster.loop.run(script())


class WaitsInVain(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=WaitsInVain, reason="It takes the refused nodes for ones that may yet start.")
def test_status_does_not_wait_for_nodes_that_are_refused_for_good() -> None:
    async def seconds_of_status() -> float:
        began = cluster.loop.now
        assert (await diagnose(Client(TOKEN), cluster.store, 120)).problems
        return cluster.loop.now - began

    async def script() -> None:
        await start_with_a_clone_s_disks(cluster, ["node0", "node1"], has_committed=True, are_hung=False)
        if await cluster.new_process("command", "desk").spawn(seconds_of_status()) > 30:
            raise WaitsInVain

    cluster = Cluster(Loop(0), Shape(domains=6))
    cluster.loop.run(script())
