"""`verify` gives an answer when an operator needs it most."""

import asyncio

import pytest

from shardline.admin.verification import Verification, verify
from shardline.coordinator.launch.state import LaunchState
from shardline.errors import UnavailableError
from shardline.rpc.client import Client, LeaderClient
from simulation.cases.test_outages import hold_step_2
from simulation.cases.test_snapshots import MODEL
from simulation.cluster import TOKEN, Cluster, Shape
from simulation.history import History
from simulation.scenario import play


async def verify_step_1(cluster: Cluster) -> Verification:
    leader = LeaderClient(Client(TOKEN), cluster.store, patience=5)
    verifying = cluster.new_process("verify", "desk").spawn(verify(leader, MODEL.run, 1, lambda *_: None))
    return await asyncio.wait_for(verifying, 30)


def test_it_says_that_a_step_is_unreadable_though_the_job_has_vanished() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        for host in cluster.hosts:
            cluster.power_off(host)
        job.kill()
        for node in ("node0", "node1", "node2"):
            cluster.kill(node)
            await asyncio.sleep(5)
        assert (await verify_step_1(cluster)).tolerates < 0

    play(script, Shape(domains=6))


def test_its_wait_for_a_pin_has_an_end(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def never(_: LaunchState) -> bool:
            return False

        await hold_step_2(cluster, history)
        monkeypatch.setattr(LaunchState, "_is_latest_known", never)
        with pytest.raises(UnavailableError, match="did not pin"):
            await verify_step_1(cluster)

    play(script, Shape(domains=3))
