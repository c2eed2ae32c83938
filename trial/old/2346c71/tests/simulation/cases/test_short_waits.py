"""Restores and flushes wait for what they may miss, and for nothing else."""

import asyncio
import copy

import pytest

from shardline.errors import ShardlineError
from shardline.protocol.coordinator_api import HostStatus, HostStatusReply
from shardline.protocol.messages import Message
from simulation.cases.test_kept import call
from simulation.cases.test_outages import (
    SHAPE,
    change_leader,
    cut_off,
    flush,
    hold_step_2,
    restart,
    step_of,
    warnings_of,
)
from simulation.cases.test_serving import heal, lose_the_hosts
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes, start
from simulation.cluster import Cluster, Shape
from simulation.faults import among
from simulation.history import History
from simulation.loop import Process
from simulation.programs import Action, Job, Program
from simulation.scenario import play


async def seconds_of_a_restore(cluster: Cluster, history: History, read_only: bool) -> float:
    assert await step_of(restart(cluster, history, read_only=read_only), history, 15) == 1
    return history.restores[-1].ended - history.restores[-1].began


@pytest.mark.parametrize(("read_only", "is_whole"), [(True, True), (True, False), (False, False)])
def test_a_restore_beside_a_live_save_waits_for_no_heartbeat(read_only: bool, is_whole: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        second = Action("save", after_seconds=1, left_out_by=None if is_whole else 1)
        await outcomes(job := start(cluster, history, [Action("save"), second, FOR_GOOD]), 1)
        cluster.network.cuts.append(({"host0"}, set(cluster.nodes.values())))  # so that the upload lasts
        await asyncio.sleep(1.5)
        cluster.hosts = ["spare"]
        assert await seconds_of_a_restore(cluster, history, read_only) < (0.4 if read_only else 0.9)
        job.kill()
        heal(cluster)

    play(script, Shape(domains=3, hosts=2, is_warm=False))


@pytest.mark.parametrize("changes_leader", [False, True])
def test_a_restart_does_not_wait_for_a_lost_host_whose_part_is_mirrored(changes_leader: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        cluster.power_off("host2")
        job.kill()
        if changes_leader:  # a new leader gives all hosts 10 s to call
            change_leader(cluster)
        await asyncio.sleep(15 if changes_leader else 3)
        assert await step_of(restart(cluster, history), history, 1) == 2

    play(script, Shape(domains=3, hosts=3))


def test_a_second_flush_does_not_count_the_time_that_the_first_has_waited() -> None:
    """The first waits for the hosts of another launch, and a save is staged unheard before the second begins."""

    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("save"), Action("save", after_seconds=9), FOR_GOOD]
        await outcomes(job := start(cluster, history, actions), 1)
        hosts, cluster.hosts = cluster.hosts, ["spare"]
        lost = Job(cluster, history, MODEL, Program([Action("restore"), FOR_GOOD], 1))
        await asyncio.sleep(1)
        cut_off(cluster, ["spare"])
        lost.kill()
        cluster.hosts = hosts
        flush(cluster)
        await asyncio.sleep(7.8)
        cut_off(cluster, hosts)
        await asyncio.sleep(0.6)
        job.kill()
        second = flush(cluster)
        await asyncio.sleep(0.2)
        cluster.network.cuts[:2] = []  # only the other launch's host returns
        cluster.network.retransmit()
        await asyncio.sleep(4)
        heal(cluster)
        assert await asyncio.wait_for(second, 30) == 2

    play(script, SHAPE)


def test_a_flush_finds_nothing_to_wait_for_after_a_job_has_closed_and_lost_its_agents_and_its_leader() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("save"), Action("snapshot")])
        assert await job.changed.until(lambda: job.is_over, 30) and not job.close_errors
        await asyncio.sleep(0.2)
        lose_the_hosts(cluster, job)
        change_leader(cluster)
        assert await asyncio.wait_for(flush(cluster), 5) == 2

    play(script, SHAPE)


@pytest.mark.parametrize("takes_snapshots", [False, True])
def test_a_flush_that_cannot_hear_the_hosts_says_how_to_go_on(takes_snapshots: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("save"), *[Action("snapshot")] * takes_snapshots]
        await outcomes(job := start(cluster, history, [*actions, FOR_GOOD]), len(actions))
        lose_the_hosts(cluster, job)
        await asyncio.sleep(3)
        error = await asyncio.wait_for(flush(cluster, timeout=5), 10)
        assert isinstance(error, ShardlineError) and "If no agent runs" in str(error)

    play(script, SHAPE)


def test_a_status_that_arrives_after_the_end_of_its_launch_does_not_bring_that_back_to_life() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        def note(sender: Process, _: str, message: Message) -> None:
            if isinstance(message, HostStatus) and sender.machine == "host0" and message.saves:
                statuses.append(copy.deepcopy(message))

        statuses: list[HostStatus] = []
        with among(cluster.taps, note):
            job = await hold_step_2(cluster, history)
        job.kill()
        await asyncio.sleep(2)
        await call(cluster, statuses[-1], HostStatusReply)
        await asyncio.sleep(5)
        assert await asyncio.wait_for(flush(cluster, timeout=5), 10) == 2
        assert await step_of(new := restart(cluster, history), history, 1) == 2 and not warnings_of(cluster, new)

    play(script, SHAPE)
