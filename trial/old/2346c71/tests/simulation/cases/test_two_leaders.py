"""What an earlier leader has said or done, unknown to the present one."""

import asyncio

import pytest

from shardline.agent.save.state import StateOnHost
from shardline.catalog import ABSENT
from shardline.coordinator.election.leadership import campaign
from shardline.errors import UnavailableError
from shardline.format.records import SaveId
from shardline.protocol.coordinator_api import Describe, Described
from shardline.rpc.client import Client
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes, restored_step, start
from simulation.cluster import TOKEN, Cluster, Shape
from simulation.faults import next_message
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.snapshot_checks import launches_on

LEADER_KEY = b"shardline/leader"


def test_a_deposed_leader_does_not_call_the_pin_of_a_checkpoint_that_it_does_not_know_expired() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(start(cluster, history, [Action("save")]), 1)
        value, revision = cluster.etcd.keys[LEADER_KEY]
        cluster.etcd.keys[LEADER_KEY] = value, revision + 1

        async def describe() -> None:
            with pytest.raises(UnavailableError):
                await Client(TOKEN).call("coordinator0:7000", Describe(SaveId(MODEL.run, 2)), Described)

        await cluster.new_process("reader", "desk").spawn(describe())

    play(script, Shape(domains=3))


def test_a_leader_steps_down_if_a_rolled_back_catalog_has_given_its_revision_to_another() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await asyncio.sleep(2)
        cluster.etcd.keys[LEADER_KEY] = b"coordinator1:7000", cluster.etcd.keys[LEADER_KEY][1]
        await asyncio.sleep(1)
        assert any(text == "No longer leading" for _, _, text in cluster.trace)

    play(script, Shape(domains=3))


@pytest.mark.parametrize("successor", ["coordinator0:7000", "coordinator1:7000"])
@pytest.mark.parametrize("action", ["write", "answer"])
def test_a_leader_can_do_nothing_once_a_rolled_back_catalog_has_given_its_revision_to_another(
    successor: str, action: str
) -> None:
    """The deposed leader acts before its next regular look at the leader key."""

    async def elect_twice(cluster: Cluster) -> None:
        catalog, client = cluster.etcd.catalog("desk"), Client(TOKEN)
        deposed = await campaign(catalog, client, "coordinator0:7000")
        cluster.etcd.keys, cluster.etcd.revision = {}, 1
        leader = await campaign(catalog, client, successor)
        assert leader.claim.revision == deposed.claim.revision
        with pytest.raises(UnavailableError):
            await (deposed.write("key", ABSENT, b"deposed") if action == "write" else deposed.confirm())
        await leader.write("key", ABSENT, b"leader")
        await leader.confirm()

    async def script(cluster: Cluster) -> None:
        await cluster.new_process("candidates", "desk").spawn(elect_twice(cluster))

    cluster = Cluster(Loop(0), Shape(domains=3))
    cluster.loop.run(script(cluster))


def test_the_leader_does_not_wait_for_the_upload_of_a_snapshot_that_its_hosts_have_dropped() -> None:
    """The script drops it from the hosts as a deposed leader's word does, just as the leader opens it."""

    async def script(cluster: Cluster, history: History) -> None:
        actions = [
            Action("snapshot"),
            Action("snapshot", after_seconds=3),
            Action("snapshot", after_seconds=1),
            FOR_GOOD,
        ]
        job = Job(cluster, history, MODEL, Program(actions, 1, commit_every=2))
        await outcomes(job, 1)
        await next_message(cluster, "PutRecordCopies", 5)
        for launch in launches_on(cluster, "host0"):
            launch.saves.own.popitem()[1].move(StateOnHost.DONE)
        await asyncio.sleep(10)
        assert history.commits and history.commits[-1].attempt.step == 3

    play(script, Shape(domains=3, hosts=1))


def test_a_new_leader_keeps_a_snapshot_that_only_a_lost_host_had_heard_to_be_held() -> None:
    """The other host takes step 1 for the newest held one, and step 3 was never mirrored."""

    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("snapshot"), Action("snapshot", after_seconds=1, waits=False), Action("snapshot"), FOR_GOOD]
        job = start(cluster, history, actions)
        await outcomes(job, 1)
        cluster.network.cuts.append(({"host0"}, {"host1"}))
        await asyncio.sleep(1.5)
        cluster.network.cuts[:] = [({"coordinator0"}, {"host1"})]
        cluster.network.retransmit()
        assert await job.on_outcome.until(lambda: job.outcomes == ["held"] * 3, 5)
        cluster.power_off("coordinator0")
        cluster.network.cuts.clear()
        cluster.power_off("host0")
        cluster.power_on("coordinator0")
        await asyncio.sleep(13)  # the new leader has stopped waiting for host0
        job.kill()
        cluster.hosts = ["host1"]
        assert await restored_step(cluster, history) == 2

    play(script, Shape(domains=3, hosts=2))


def test_the_same_if_the_job_takes_no_further_snapshot() -> None:
    """The host then has no news of its own, and no later snapshot whose listing would show the gap."""

    async def script(cluster: Cluster, history: History) -> None:
        job = Job(cluster, history, MODEL, Program([Action("snapshot"), FOR_GOOD], 1, commit_every=3))
        await outcomes(job, 1)
        await asyncio.sleep(1)
        (launch,) = launches_on(cluster, "host0")
        launch.saves.own.popitem()[1].move(StateOnHost.DONE)
        await asyncio.sleep(10)
        assert launch.view and not launch.view.upload and not launch.view.snapshots

    play(script, Shape(domains=3, hosts=1))
