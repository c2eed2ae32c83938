"""`recover`, `drain` and `import` in a store that has other trouble too."""

import asyncio
from typing import Any

import msgspec
import pytest

from shardline.admin.transfer.importing import Importer, Incoming
from shardline.errors import RefusedError, UnavailableError
from shardline.format.records import STORE_KEY
from shardline.protocol import node_api
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Deletion, Drain, Recover, Recovered
from shardline.rpc.client import Client, LeaderClient
from shardline.worker.state import Box
from simulation.cases.test_cases import MODEL, finish
from simulation.cases.test_catalog_copies import commit, latest_step_at
from simulation.cases.test_imports import begin_import
from simulation.cases.test_kept import call, ls
from simulation.cases.test_stuck_commits import fill_disks_in_the_next_commit, set_full
from simulation.cluster import ROOT, TOKEN, Cluster, Shape
from simulation.disk import Folder
from simulation.faults import next_message
from simulation.history import History
from simulation.loop import Loop
from simulation.network import Pipe
from simulation.programs import Action, Job, Program
from simulation.scenario import play


@pytest.mark.parametrize("catalog", ["lost", "from the backup"])
@pytest.mark.parametrize("current", [1, 2])
@pytest.mark.parametrize("is_saving", [False, True])
def test_recover_asks_before_it_retires_the_steps_of_a_backup_that_most_disks_come_from(
    is_saving: bool, current: int, catalog: str
) -> None:
    async def script() -> None:
        cluster.start_servers()
        await commit(cluster, history)
        await asyncio.sleep(2)
        saves = [Action("save")] * (1 if is_saving else 4)
        job = Job(cluster, history, MODEL, Program([Action("restore"), *saves], 1, keep_last=1))
        if is_saving:  # the backup has the record that opens the save, and none of its data
            assert await next_message(cluster, "PutFragment", 60)
            cluster.network.cuts.append((set(cluster.hosts), set(cluster.nodes.values())))
            await asyncio.sleep(0.5)
        backup = {name: drive.root.after_power_cut() for name, drive in sorted(cluster.drives.items())[current:]}
        keys = dict(cluster.etcd.keys)
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        await finish(job)
        await asyncio.sleep(2)
        for name in ("coordinator0", *cluster.nodes):
            cluster.kill(name)
        cluster.etcd.keys = {} if catalog == "lost" else keys
        for name, root in backup.items():
            cluster.drives[name].root = root
        cluster.start_servers()
        await asyncio.sleep(5)
        plan = await call(cluster, Recover(force=False), Recovered)
        assert (plan.is_done, plan.deletions) == (False, [Deletion("main", 1)])
        for name in sorted(cluster.nodes.keys() - backup.keys()):  # as the manual says
            cluster.kill(name)
            cluster.drives[name].root = Folder()
        cluster.start_servers()
        await asyncio.sleep(5)
        assert (await call(cluster, Recover(force=False), Recovered)).is_done
        await asyncio.sleep(40)
        assert await latest_step_at(cluster, "coordinator0") == 1 and await ls(cluster) == [2]

    cluster, history = Cluster(Loop(0), Shape(domains=6)), History()
    cluster.loop.run(script())


def test_a_drain_that_would_leave_one_live_domain_is_refused() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await commit(cluster, history)
        cluster.kill("node2")
        await asyncio.sleep(10)
        with pytest.raises(RefusedError, match="node2"):
            await call(cluster, Drain("node0", True), Done)
        await commit(cluster, history)
        await call(cluster, Drain("node2", True), Done)
        await commit(cluster, history)

    play(script, Shape(domains=3))


def import_step_2(cluster: Cluster) -> asyncio.Task[None]:
    importer = Importer([Incoming(Box("w", "uint8", (3,), (0,), (3,), 1), lambda: [b"new"])])
    leader = LeaderClient(Client(TOKEN), cluster.store, patience=30)
    return cluster.new_process("second", "laptop").spawn(importer.run(leader, "run", 2, lambda _: None))


def test_an_import_whose_commit_is_stuck_ends_and_says_that_it_may_yet_commit() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        progress: list[int] = []
        importing = begin_import(cluster, progress)
        while not progress:
            await asyncio.sleep(0.0001)
        await fill_disks_in_the_next_commit(cluster)
        await asyncio.sleep(20)
        second = import_step_2(cluster)
        assert not (await asyncio.wait([importing], timeout=570))[0]
        with pytest.raises(UnavailableError, match="may yet"):
            await asyncio.wait_for(importing, 300)
        with pytest.raises(UnavailableError, match="got no further"):
            await asyncio.wait_for(second, 60)
        set_full(cluster, False)
        await asyncio.sleep(20)
        assert await ls(cluster) == [1]

    play(script, Shape(domains=3))


def test_an_import_that_is_never_admitted_ends(monkeypatch: pytest.MonkeyPatch) -> None:
    async def call_unadmitted(self: LeaderClient, request: Any, *arguments: Any) -> Any:
        reply = await call_leader(self, request, *arguments)
        return msgspec.structs.replace(reply, admitted=[]) if hasattr(reply, "admitted") else reply

    async def script(cluster: Cluster, history: History) -> None:
        with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="admitting"):
            patch.setattr(LeaderClient, "call", call_unadmitted)
            await asyncio.wait_for(import_step_2(cluster), 700)

    call_leader = LeaderClient.call
    play(script, Shape(domains=3))


@pytest.mark.parametrize("emptied", ["a node", "the catalog"])
def test_records_that_together_exceed_a_message_reach(emptied: str, monkeypatch: pytest.MonkeyPatch) -> None:
    async def script() -> None:
        cluster.start_servers()
        for number in range(runs):
            await finish(Job(cluster, history, MODEL._replace(run=f"run{number}"), Program([Action("save")], 1)))
        await asyncio.sleep(2)
        receive = Pipe.receive

        async def receive_little(self: Pipe, *arguments: Any) -> Any:
            message = await receive(self, *arguments)
            if hasattr(message, "record_copies") and len(msgspec.msgpack.encode(message)) > 2000:
                raise ConnectionError("a message is too large")
            return message

        monkeypatch.setattr(Pipe, "receive", receive_little)
        monkeypatch.setattr(node_api, "RECORD_BATCH_BYTES", 1000, raising=False)
        cluster.kill(name := "node0" if emptied == "a node" else "coordinator0")
        if emptied == "a node":
            cluster.drives[name].root = Folder()
        else:
            cluster.etcd.keys = {}
        cluster.start(name)
        await asyncio.sleep(10)
        assert (await call(cluster, Recover(force=False), Recovered)).is_done
        assert cluster.drives["node0"].root.durable_file(f"{ROOT}/notes/{STORE_KEY}")
        assert len(await ls(cluster)) == runs

    cluster, history, runs = Cluster(Loop(0), Shape(domains=3)), History(), 12
    cluster.loop.run(script())
