"""A held snapshot has two copies of each part, on two hosts, and no agent drops one that the leader counts on."""

import asyncio
from typing import Any

import pytest

from shardline.agent.launch import HostLaunch
from shardline.errors import InternalError
from shardline.protocol.operator_api import GetStatus, Status
from simulation import network
from simulation.cases.test_kept import call
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes, restored_step, start
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.programs import Action, Job, Program
from simulation.scenario import play


def test_a_host_that_reaches_itself_at_its_partner_s_address_holds_no_mirror(monkeypatch: pytest.MonkeyPatch) -> None:
    """So it is behind a tunnel or NAT, where all hosts announce the same address."""
    connect = network._Sockets.connect

    async def connect_to_own_agent(sockets: Any, address: str, *rest: Any, **options: Any) -> Any:
        name, at, place = address.rpartition("@")
        if place.startswith("host"):
            place = next(each for each in sockets._network.servers if each.startswith(f"{sockets._process.machine}:"))
        return await connect(sockets, name + at + place, *rest, **options)

    async def script(cluster: Cluster, history: History) -> None:
        assert await outcomes(start(cluster, history, [Action("snapshot"), FOR_GOOD]), 1) == ["staged"]

    monkeypatch.setattr(network._Sockets, "connect", connect_to_own_agent)
    play(script, Shape(domains=3, hosts=2))


@pytest.mark.parametrize("leader_changes", [False, True])
def test_a_snapshot_whose_mirror_died_with_an_agent_survives_the_loss_of_a_host(leader_changes: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("snapshot"), FOR_GOOD])
        assert await outcomes(job, 1) == ["held"]
        cluster.kill("agent@host1")
        if leader_changes:
            cluster.kill("coordinator0")
            cluster.start("coordinator0")
        await asyncio.sleep(15)
        cluster.power_off("host0")
        job.kill()
        cluster.hosts = ["host1"]
        assert await restored_step(cluster, history) == 1

    play(script, Shape(domains=3, hosts=2))


def test_status_does_not_call_a_snapshot_held_that_has_lost_a_mirror() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(start(cluster, history, [Action("snapshot"), FOR_GOOD]), 1)
        cluster.network.cuts.append((set(cluster.hosts), set(cluster.nodes.values())))  # so that it cannot commit
        cluster.network.cuts.append(({"host0"}, {"host1"}))  # nor be mirrored again
        cluster.kill("agent@host1")
        await asyncio.sleep(3)
        assert [each.held_step for each in (await call(cluster, GetStatus(), Status)).runs] == [None]
        cluster.network.cuts.pop()
        cluster.network.retransmit()
        await asyncio.sleep(3)
        assert [each.held_step for each in (await call(cluster, GetStatus(), Status)).runs] == [1]
        cluster.network.cuts.clear()
        cluster.network.retransmit()

    play(script, Shape(domains=3, hosts=2))


def test_a_new_leader_commits_no_snapshot_early_that_still_has_its_mirrors() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(start(cluster, history, [Action("snapshot"), FOR_GOOD]), 1)
        cluster.kill("coordinator0")
        cluster.start("coordinator0")
        await asyncio.sleep(15)
        assert not history.commits

    play(script, Shape(domains=3, hosts=3))


def test_an_internal_error_spares_a_snapshot_for_which_the_leader_has_released_the_one_before(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    note_trouble = HostLaunch._note_trouble

    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("snapshot"), Action("snapshot", after_seconds=1), FOR_GOOD]
        await outcomes(job := Job(cluster, history, MODEL, Program(actions, 2)), 1)
        cluster.network.cuts.append(({"coordinator0"}, {"host0"}))  # the host is heard, but hears no answer
        monkeypatch.setattr(HostLaunch, "_note_trouble", lambda launch, _: note_trouble(launch, InternalError("a bug")))
        await asyncio.sleep(15)
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        await asyncio.sleep(5)
        job.kill()
        assert await restored_step(cluster, history) == 2

    play(script, Shape(domains=3, hosts=1))


def test_an_agent_can_stop_after_a_job_has_lost_a_host_and_its_leader_during_a_rollback() -> None:
    """The new leader never heard of that host's rank, and waited for it to say whether its restore had raised."""

    async def script(cluster: Cluster, history: History) -> None:
        job = start(
            cluster, history, [Action("save"), Action("snapshot"), Action("restore", after_seconds=1), FOR_GOOD]
        )
        await outcomes(job, 2)
        cluster.network.cuts.append((set(cluster.hosts), set(cluster.nodes.values())))  # so that the restore lasts
        await asyncio.sleep(2)
        cluster.kill("coordinator0")
        cluster.power_off("host0")
        job.kill()
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        cluster.start("coordinator0")
        agent = cluster.stop_agent("host1")
        await asyncio.sleep(30)
        assert not agent.is_alive

    play(script, Shape(domains=3, hosts=2, is_warm=False))
