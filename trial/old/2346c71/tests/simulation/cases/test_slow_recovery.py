"""`recover` when the leader is slow to read the catalog, or to write it."""

import asyncio
import contextlib

import pytest

from shardline.coordinator.records.store import Records
from shardline.errors import UnavailableError
from shardline.protocol.operator_api import Recover, Recovered
from simulation.cases.test_cases import MODEL, finish
from simulation.cases.test_catalog_copies import commit
from simulation.cases.test_kept import call, ls
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program


@pytest.mark.parametrize(("hitch", "delay"), [("a slow read", 0.05), ("a pause", 0.1)])
def test_a_forced_recovery_hears_the_nodes_that_are_up(
    hitch: str, delay: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    load = Records.load

    async def load_with_a_hitch(records: Records) -> None:
        monkeypatch.undo()
        if hitch == "a slow read":
            await asyncio.sleep(2.5)
        else:
            leader = cluster.processes["coordinator0"]
            for seconds, act in (0.15, leader.pause), (2.7, leader.resume):
                cluster.loop.call_later(seconds, act, context=cluster.loop.outside.context)
        await load(records)

    async def script() -> None:
        cluster.start_servers()
        await commit(cluster, history)
        await asyncio.sleep(2)
        backup = dict(cluster.etcd.keys)
        for name in ("node0", "coordinator0"):
            cluster.kill(name)
        cluster.start("coordinator0")
        await asyncio.sleep(20)
        await finish(Job(cluster, history, MODEL, Program([Action("restore"), Action("save")], 1)), 60)
        cluster.kill("coordinator0")
        cluster.etcd.keys = backup
        for machine in cluster.machines():
            if machine.startswith("server") and "node0" not in cluster.nodes_on(machine):
                cluster.network.delays[machine] = delay
        cluster.start("node0")
        monkeypatch.setattr(Records, "load", load_with_a_hitch)
        cluster.start("coordinator0")
        while True:
            with contextlib.suppress(UnavailableError):
                assert (await call(cluster, Recover(force=True), Recovered)).is_done
                break
        await asyncio.sleep(10)
        assert len(await ls(cluster)) == 2

    cluster, history = Cluster(Loop(0), Shape(domains=5)), History()
    cluster.loop.run(script())


def test_a_recovery_that_takes_long_still_says_what_it_has_recovered(monkeypatch: pytest.MonkeyPatch) -> None:
    recover = Records.recover

    async def recover_slowly(*arguments: object) -> None:
        await asyncio.sleep(20)
        await recover(*arguments)  # type: ignore[arg-type]

    async def script() -> None:
        cluster.start_servers()
        await commit(cluster, history)
        cluster.kill("coordinator0")
        cluster.etcd.keys = {}
        cluster.start("coordinator0")
        await asyncio.sleep(10)
        assert (await call(cluster, Recover(force=False), Recovered)).runs == ["main"]

    monkeypatch.setattr(Records, "recover", recover_slowly)
    cluster, history = Cluster(Loop(0), Shape(domains=3)), History()
    cluster.loop.run(script())


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="The leader sends keepalives though it is stuck.")
def test_a_recovery_that_is_stuck_times_out(monkeypatch: pytest.MonkeyPatch) -> None:
    async def hang(*arguments: object) -> None:
        await asyncio.Event().wait()

    async def script() -> None:
        cluster.start_servers()
        await commit(cluster, history)
        cluster.kill("coordinator0")
        cluster.etcd.keys = {}
        cluster.start("coordinator0")
        await asyncio.sleep(10)
        with contextlib.suppress(UnavailableError):
            async with asyncio.timeout(120):
                await call(cluster, Recover(force=False), Recovered)

    monkeypatch.setattr(Records, "recover", hang)
    cluster, history = Cluster(Loop(0), Shape(domains=3)), History()
    cluster.loop.run(script())
