"""What counts as a store that is serving, and what becomes of the work of hosts that are cut off from it."""

import asyncio
import math

import pytest

from shardline.agent.launch import HostLaunch
from shardline.errors import NotSavedError, ShardlineError, UnavailableError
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
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes, start
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.network import Pipe
from simulation.outages import begin_outage, end_outage
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play


def lose_the_hosts(cluster: Cluster, job: Job) -> None:
    for host in cluster.hosts:
        cluster.power_off(host)
    job.kill()
    cluster.hosts = ["spare"]


def heal(cluster: Cluster) -> None:
    end_outage(cluster)
    cluster.network.retransmit()


async def save_step_2_unheard(cluster: Cluster, history: History, hosts: list[str]) -> None:
    job = start(cluster, history, [Action("save"), Action("save", after_seconds=1), FOR_GOOD])
    await outcomes(job, 1)
    await asyncio.sleep(0.8)
    cut_off(cluster, hosts)
    await asyncio.sleep(0.6)
    job.kill()


def test_a_node_that_keeps_restarting_does_not_keep_a_restart_waiting_for_lost_hosts() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        lose_the_hosts(cluster, await hold_step_2(cluster, history))
        new, node = restart(cluster, history), min(cluster.nodes)
        for _ in range(18):
            cluster.kill(node)
            await asyncio.sleep(1)
            cluster.start(node)
            await asyncio.sleep(2.5)
        assert await step_of(new, history, 1) == 1

    play(script, Shape(domains=6, hosts=2))


def test_a_restore_times_out_if_the_store_never_serves_for_long_enough_to_give_hosts_up() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        lose_the_hosts(cluster, await hold_step_2(cluster, history))
        new, nodes = restart(cluster, history, timeout=20), sorted(cluster.nodes)[1:]
        for _ in range(8):
            await asyncio.sleep(5)
            for node in nodes:
                cluster.kill(node)
            await asyncio.sleep(2)
            for node in nodes:
                cluster.start(node)
        assert new.errors and all("UnavailableError" in each for each in new.errors)

    play(script, Shape(domains=6, hosts=2))


def test_a_store_with_a_bare_majority_serves_a_run_that_has_no_commit() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await asyncio.sleep(5)
        for node in sorted(cluster.nodes)[:2]:
            cluster.kill(node)
            await asyncio.sleep(10)
        job = start(cluster, history, [Action("snapshot"), FOR_GOOD])
        assert await outcomes(job, 1) == ["held"]
        lose_the_hosts(cluster, job)
        assert await step_of(restart(cluster, history), history, 65) is None

    play(script, Shape(domains=6, hosts=2))


def test_no_time_counts_while_only_small_packets_pass_between_hosts_and_nodes(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        def transmit(pipe: Pipe) -> None:
            """The model is tiny, so any payload stands for a large packet."""
            is_out = pipe.here in cluster.hosts and pipe.there in nodes
            if is_out and any(each and (each[1] or len(each[0]) > 1500) for each in pipe.unsent):
                cluster.network.stalled[pipe] = None
            else:
                original(pipe)

        job, nodes, original = await hold_step_2(cluster, history), set(cluster.nodes.values()), Pipe.transmit
        with monkeypatch.context() as patch:
            patch.setattr(Pipe, "transmit", transmit)
            job.kill()
            new = restart(cluster, history)
            await asyncio.sleep(345)
        heal(cluster)
        assert await step_of(new, history, 90) == 2

    play(script, SHAPE)


@pytest.mark.parametrize(("hosts", "stopping"), [(3, ["host0"]), (4, ["host0", "host2"])])
def test_agents_that_must_stop_do_not_cost_a_held_snapshot_whose_other_hosts_are_cut_off(
    hosts: int, stopping: list[str]
) -> None:
    """One agent can go, since its partner has its part. Two that have both copies of a part must wait."""

    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        cut_off(cluster, [each for each in cluster.hosts if each not in stopping])
        job.kill()
        agents = [cluster.stop_agent(host) for host in stopping]
        await asyncio.sleep(20)
        heal(cluster)
        await asyncio.sleep(15)
        assert not any(each.is_alive for each in agents)
        assert await step_of(restart(cluster, history), history, 15) == 2

    play(script, Shape(domains=3, hosts=hosts))


@pytest.mark.parametrize(
    ("seconds", "changes_leader"), [(0, False), (20, False), (20, True), (200, False), (200, True)]
)
@pytest.mark.parametrize("read_only", [False, True])
def test_a_restart_waits_for_a_save_of_which_no_host_could_tell_the_leader(
    seconds: float, changes_leader: bool, read_only: bool
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await save_step_2_unheard(cluster, history, cluster.hosts)
        if changes_leader:
            change_leader(cluster)
        await asyncio.sleep(seconds)
        cluster.hosts = ["spare"]
        new = restart(cluster, history, read_only=read_only)
        await asyncio.sleep(4)
        heal(cluster)
        assert await step_of(new, history, 15) == 2

    play(script, SHAPE)


@pytest.mark.parametrize("seconds", [5, 100])
def test_a_restart_does_not_outrun_the_news_of_a_save_on_its_own_hosts(
    seconds: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each launch finds the leader again by itself, and the old one may be in the middle of a call that times out."""

    async def script(cluster: Cluster, history: History) -> None:
        async def report_late(launch: HostLaunch) -> None:
            while any(each.step == 2 for each in launch.saves.own) and cluster.loop.now < found_at:
                await asyncio.sleep(0.1)
            await report(launch)

        report, found_at = HostLaunch._report_status_once, math.inf
        monkeypatch.setattr(HostLaunch, "_report_status_once", report_late)
        await save_step_2_unheard(cluster, history, cluster.hosts)
        found_at = cluster.loop.now + seconds + 6
        new = restart(cluster, history)
        await asyncio.sleep(seconds)
        end_outage(cluster)
        assert await step_of(new, history, 20) == 2

    play(script, SHAPE)


def test_only_the_first_restart_waits_for_the_lost_hosts_of_a_job_that_only_saves() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(job := start(cluster, history, [Action("save"), FOR_GOOD]), 1)
        lose_the_hosts(cluster, job)
        for seconds in 12, 1:
            assert await step_of(new := restart(cluster, history), history, seconds) == 1
            assert not warnings_of(cluster, new)

    play(script, SHAPE)


@pytest.mark.parametrize("read_only", [False, True])
def test_a_restore_beside_a_live_job_that_only_saves_does_not_wait_for_its_hosts(read_only: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(start(cluster, history, [Action("save"), FOR_GOOD]), 1)
        cluster.processes["agent@host1"].pause()
        cluster.hosts = ["spare"]
        await asyncio.sleep(0.5)
        assert await step_of(restart(cluster, history, read_only=read_only), history, 0.8) == 1
        cluster.processes["agent@host1"].resume()

    play(script, SHAPE)


@pytest.mark.parametrize("hosts", [["host1"], ["host0", "host1"]])
@pytest.mark.parametrize("returns", [True, False])
def test_a_flush_does_not_miss_a_save_whose_hosts_are_cut_off(hosts: list[str], returns: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await save_step_2_unheard(cluster, history, hosts)
        flushing = flush(cluster, timeout=20)
        await asyncio.sleep(4)
        if returns:
            heal(cluster)
        result = await asyncio.wait_for(flushing, 30)
        assert result == 2 if returns else isinstance(result, ShardlineError), result

    play(script, SHAPE)


def test_a_flush_fails_if_the_snapshot_was_lost_before_it_came() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        lose_the_hosts(cluster, await hold_step_2(cluster, history))
        assert await step_of(restart(cluster, history), history, 65) == 1
        assert isinstance(await asyncio.wait_for(flush(cluster), 5), NotSavedError)

    play(script, SHAPE)


def test_a_flush_times_out_if_the_upload_stands_still() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        begin_outage(cluster, "hosts cut off from the nodes")
        job.kill()
        done, _ = await asyncio.wait([flush(cluster, timeout=5)], timeout=17)
        assert done and isinstance(done.pop().result(), UnavailableError)

    play(script, SHAPE)


@pytest.mark.parametrize("cut_from", ["the store", "the nodes"])
def test_the_hosts_that_the_store_serves_keep_a_held_snapshot_while_the_others_are_cut_off(cut_from: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        if cut_from == "the store":
            cut_off(cluster, ["host1", "host3"])
        else:
            cluster.network.cuts.append(({"host1", "host3"}, set(cluster.nodes.values())))
        job.kill()
        await asyncio.sleep(900)
        heal(cluster)
        assert await step_of(restart(cluster, history), history, 60) == 2

    play(script, Shape(domains=3, hosts=4))


def test_a_held_snapshot_outlasts_a_long_outage_of_some_hosts_though_another_run_comes() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job, hosts = await hold_step_2(cluster, history), cluster.hosts
        cut_off(cluster, ["host1", "host3"])
        job.kill()
        await asyncio.sleep(650)
        cluster.hosts = ["host0", "host2"]
        program = Program([Action("save", after_seconds=5)], 2, uses_all_hosts=True)
        Job(cluster, history, Model("other"), program)
        await asyncio.sleep(30)
        heal(cluster)
        cluster.hosts = hosts
        if (step := await step_of(restart(cluster, history), history, 60)) != 2:
            raise NotSavedError(f"The restart has resumed from step {step}.")

    play(script, Shape(domains=3, hosts=4))


async def raise_in_a_restore_unheard(cluster: Cluster, history: History) -> None:
    actions = [Action("save"), Action("snapshot"), Action("restore", after_seconds=1), FOR_GOOD]
    job = Job(cluster, history, MODEL, Program(actions, 2, timeout=4, uses_all_hosts=True))
    assert await outcomes(job, 2) == ["committed", "held"]
    begin_outage(cluster, "hosts cut off from the nodes")
    await asyncio.sleep(2)
    cut_off(cluster, cluster.hosts)
    await job.changed.until(lambda: len(job.errors) == 2, 60)
    job.kill()


async def raise_in_a_restore_and_lose_a_host(cluster: Cluster, history: History) -> Job:
    """Return the restart."""
    await raise_in_a_restore_unheard(cluster, history)
    cluster.power_off("host1")
    cluster.network.cuts.clear()
    cluster.network.retransmit()
    await asyncio.sleep(5)
    cluster.hosts = ["host0"]
    return restart(cluster, history)


def test_a_restore_that_raised_in_an_outage_costs_no_snapshot_if_the_hosts_return_one_by_one() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await raise_in_a_restore_unheard(cluster, history)
        await asyncio.sleep(15)
        heal(cluster)
        cut_off(cluster, ["host1"])
        await asyncio.sleep(20)
        heal(cluster)
        assert await step_of(restart(cluster, history), history, 20) == 2

    play(script, Shape(domains=3, hosts=2, is_warm=False))


def test_a_restart_is_warned_if_a_restore_that_raised_and_a_lost_host_have_cost_a_snapshot() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        new = await raise_in_a_restore_and_lose_a_host(cluster, history)
        step = await step_of(new, history, 20)
        assert step == 2 or ["snapshot of step 2" in each for each in warnings_of(cluster, new)] == [True, True]

    play(script, Shape(domains=3, hosts=2, is_warm=False))


def test_a_restore_that_raised_on_every_rank_and_a_lost_host_do_not_cost_a_held_snapshot() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        assert await step_of(await raise_in_a_restore_and_lose_a_host(cluster, history), history, 20) == 2

    play(script, Shape(domains=3, hosts=2, is_warm=False))
