"""Time counts against a failed job's snapshot only while the store is serving."""

import asyncio

import pytest

from shardline.admin.client import until_committed
from shardline.errors import ShardlineError, UnavailableError
from shardline.protocol import operator_api
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import AwaitRescue, Flushed, GetStatus, Status
from shardline.rpc.client import Client, LeaderClient
from simulation.cases.test_drain import add_spare
from simulation.cases.test_kept import call
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes, restored_step, start
from simulation.cluster import TOKEN, Cluster, Shape
from simulation.faults import fail_disks_in_the_next_commit, rot_snapshot, set_read_only
from simulation.history import History, Rewind
from simulation.outages import Outage, begin_outage, end_outage, play_outage
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.snapshot_checks import launches_on

SHAPE = Shape(domains=3, hosts=2)


async def hold_step_2(cluster: Cluster, history: History) -> Job:
    job = start(cluster, history, [Action("save"), Action("snapshot"), FOR_GOOD])
    assert await outcomes(job, 2) == ["committed", "held"]
    return job


def restart(cluster: Cluster, history: History, timeout: float = 600, read_only: bool = False) -> Job:
    return Job(cluster, history, MODEL, Program([Action("restore")], 2, timeout=timeout, read_only=read_only))


async def step_of(job: Job, history: History, seconds: float) -> int | None:
    assert await job.changed.until(lambda: job.is_over, seconds) and not job.errors
    return version.step if (version := history.restores[-1].version) else None


def warnings_of(cluster: Cluster, job: Job) -> list[str]:
    return [text for _, who, text in cluster.trace if who.startswith(f"{job.launch}/") and "did not wait" in text]


def cut_off(cluster: Cluster, hosts: list[str]) -> None:
    others = {*cluster.coordinators, *cluster.nodes.values()}
    cluster.network.cuts += [(set(hosts), others), (others, set(hosts))]


def change_leader(cluster: Cluster) -> None:
    cluster.kill("coordinator0")
    cluster.start("coordinator0")


def set_full(cluster: Cluster, is_full: bool) -> None:
    for drive in cluster.drives.values():
        drive.is_full = is_full


def flush(cluster: Cluster, timeout: float = 30) -> asyncio.Task[int | ShardlineError | None]:
    async def run() -> int | ShardlineError | None:
        try:
            return (await until_committed(LeaderClient(Client(TOKEN), cluster.store, timeout), MODEL.run)).step
        except ShardlineError as error:
            return error

    return cluster.new_process("flush", "laptop").spawn(run())


@pytest.mark.parametrize("changes_leader", [False, True])
@pytest.mark.parametrize(
    ("kind", "seconds"),
    [
        *[("hosts cut off", 15), ("hosts cut off", 75), ("all nodes off", 25), ("most nodes off", 50)],
        *[("disks full", 100), ("most nodes off", 340), ("hosts cut off from the nodes", 400)],
    ],
)
def test_an_outage_while_a_restart_waits_costs_only_time(kind: str, seconds: float, changes_leader: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await play_outage(cluster, history, MODEL, Outage(kind, seconds, 0, changes_leader))
        assert history.restores[-1].version and history.restores[-1].version.step == 2

    play(script, Shape(domains=6 if kind == "most nodes off" else 3, hosts=2))


@pytest.mark.parametrize(("seconds", "changes_leader"), [(20, False), (20, True), (70, False), (140, True)])
def test_a_restart_gives_the_old_hosts_time_to_return_after_an_outage(seconds: float, changes_leader: bool) -> None:
    """After a minute the leader has dropped the launch. A new one that comes then drops it without ever hearing it."""

    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        cut_off(cluster, cluster.hosts)
        job.kill()
        if changes_leader:
            change_leader(cluster)
        await asyncio.sleep(seconds)
        if changes_leader:
            change_leader(cluster)
            await asyncio.sleep(15)
        cluster.hosts = ["spare"]
        new = restart(cluster, history)
        await asyncio.sleep(4)
        end_outage(cluster)
        assert await step_of(new, history, 20) == 2 and not warnings_of(cluster, new)

    play(script, SHAPE)


def test_the_old_hosts_are_not_given_up_while_the_leader_hears_only_some_of_the_restart_s() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        cluster.network.cuts.append((set(old := cluster.hosts), set(cluster.nodes.values())))
        job.kill()
        cluster.hosts = [*old, "spare"]
        new = Job(cluster, history, MODEL, Program([Action("restore")], 3, uses_all_hosts=True))
        await asyncio.sleep(2)
        cut_off(cluster, old)
        await asyncio.sleep(30)
        end_outage(cluster)
        assert await step_of(new, history, 20) == 2

    play(script, SHAPE)


@pytest.mark.parametrize("kind", ["coordinators off", "most nodes off", "hosts cut off from the nodes"])
def test_the_agents_keep_a_snapshot_through_an_outage_of_a_quarter_of_an_hour(kind: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        begin_outage(cluster, kind)
        job.kill()
        await asyncio.sleep(900)
        end_outage(cluster)
        assert await restored_step(cluster, history) == 2

    play(script, Shape(domains=4, hosts=2))


def test_a_rescue_that_nobody_waits_for_is_tried_again_soon_after_the_trouble_has_ended() -> None:
    """The pause between tries grew to five minutes, and the agents dropped the snapshot in it."""

    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        set_read_only(cluster, True)
        job.kill()
        await asyncio.sleep(400)
        set_read_only(cluster, False)
        await asyncio.sleep(40)
        assert [each.attempt.step for each in history.commits] == [1, 2]

    play(script, SHAPE)


def test_a_restore_that_times_out_says_what_it_waits_for_and_the_next_one_finds_the_snapshot() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        add_spare(cluster, "server6")  # so that a majority is left
        await asyncio.sleep(2)
        for number in range(3):
            cluster.power_off(f"server{number}")
        set_full(cluster, True)
        job.kill()
        first = restart(cluster, history, timeout=60)
        assert await first.changed.until(lambda: first.is_over, 90)
        assert all("UnavailableError" in each and "snapshot of step 2" in each for each in first.errors), first.errors
        await asyncio.sleep(20)
        end_outage(cluster)
        assert first.errors and await restored_step(cluster, history) == 2

    play(script, Shape(domains=6, hosts=2))


@pytest.mark.parametrize(("timeout", "has_a_commit"), [(340, True), (15, True), (340, False)])
def test_on_full_disks_a_restart_raises_at_its_timeout_and_names_the_ways_on(
    timeout: float, has_a_commit: bool
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [*[Action("save")] * has_a_commit, Action("snapshot"), FOR_GOOD])
        step = len(await outcomes(job, 1 + has_a_commit))
        set_full(cluster, True)
        job.kill()
        began, words = cluster.loop.now, (f"snapshot of step {step}", "No space", "shardline rewind")
        while cluster.loop.now - began < 340:
            new = restart(cluster, history, timeout)
            assert await new.changed.until(lambda new=new: new.is_over, timeout + 30)  # type: ignore[misc]
            assert len(new.errors) == 2 and all(word in each for word in words for each in new.errors), new.errors
            await asyncio.sleep(5)
        set_full(cluster, False)
        assert await restored_step(cluster, history) == step

    play(script, SHAPE)


def test_on_full_disks_a_rewind_lets_a_restart_go_on_and_frees_the_snapshot() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        set_full(cluster, True)
        job.kill()
        new = restart(cluster, history)
        await asyncio.sleep(30)
        history.rewinds.append(Rewind(MODEL.run, 1, None, cluster.loop.now))
        await call(cluster, operator_api.Rewind(MODEL.run, 1, False), Done)
        assert await step_of(new, history, 5) == 1
        await asyncio.sleep(5)
        assert not any(launches_on(cluster, host) for host in cluster.hosts)

    play(script, SHAPE)


def test_a_restart_that_comes_just_after_long_trouble_waits_for_one_more_try() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        set_read_only(cluster, True)
        job.kill()
        await asyncio.sleep(400)
        set_read_only(cluster, False)
        assert await restored_step(cluster, history) == 2

    play(script, SHAPE)


@pytest.mark.parametrize("loss", ["hosts", "hosts, long ago", "damage"])
def test_every_rank_is_warned_of_a_snapshot_that_is_lost(loss: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        if loss == "damage":
            assert rot_snapshot(cluster, "host0", in_mirror=False) and rot_snapshot(cluster, "host1", in_mirror=True)
        for host in [] if loss == "damage" else cluster.hosts:
            cluster.power_off(host)
        job.kill()
        await asyncio.sleep(100 if loss == "hosts, long ago" else 5)
        cluster.hosts = ["spare"]
        for seconds in (2 if loss == "damage" else 62, 2):  # only the first restart waits for the hosts
            assert await step_of(new := restart(cluster, history), history, seconds) == 1
            assert ["snapshot of step 2" in each for each in warnings_of(cluster, new)] == [True, True]
        given_up = (await call(cluster, GetStatus(), Status)).runs[0].given_up
        assert given_up and given_up in warnings_of(cluster, new)[0]

    play(script, SHAPE)


@pytest.mark.parametrize("changes_leader", [False, True])
def test_a_restart_waits_for_a_rescue_whose_commit_is_stuck(changes_leader: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("save"), Action("snapshot", after_seconds=2), FOR_GOOD])
        await outcomes(job, 2)
        job.kill()
        await fail_disks_in_the_next_commit(cluster)
        if changes_leader:
            change_leader(cluster)
        new = restart(cluster, history)
        await asyncio.sleep(100)
        set_read_only(cluster, False)
        assert await step_of(new, history, 20) == 2

    play(script, SHAPE)


def test_a_reader_that_lists_names_first_is_not_kept_waiting_by_lost_hosts() -> None:
    """Its wait is longer than the leader holds one request."""

    async def script(cluster: Cluster, history: History) -> None:
        async def wait() -> None:
            leader = LeaderClient(Client(TOKEN), cluster.store, 30, 10)
            while not (await leader.call(AwaitRescue(MODEL.run, None), Flushed)).is_done:
                pass

        await hold_step_2(cluster, history)
        for host in cluster.hosts:
            cluster.power_off(host)
        await asyncio.sleep(20)
        began = cluster.loop.now
        await asyncio.wait_for(cluster.new_process("reader", "laptop").spawn(wait()), 62)
        assert cluster.loop.now - began > 60

    play(script, SHAPE)


@pytest.mark.parametrize("returns", [True, False])
def test_a_flush_does_not_take_a_job_that_has_long_been_cut_off_for_one_with_no_snapshot(returns: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        cut_off(cluster, cluster.hosts)
        job.kill()
        await asyncio.sleep(70)
        flushing = flush(cluster)
        await asyncio.sleep(15)
        if returns:
            end_outage(cluster)
        result = await asyncio.wait_for(flushing, 20)
        assert result == 2 if returns else isinstance(result, UnavailableError)

    play(script, SHAPE)


def test_a_flush_waits_for_full_disks_for_as_long_as_its_timeout() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await hold_step_2(cluster, history)
        set_full(cluster, True)
        result = await asyncio.wait_for(flush(cluster, timeout=5), 20)
        assert isinstance(result, UnavailableError) and "No space" in str(result)
        flushing = flush(cluster, timeout=100)
        await asyncio.sleep(60)
        set_full(cluster, False)
        assert await asyncio.wait_for(flushing, 40) == 2

    play(script, SHAPE)


def test_a_flush_waits_for_the_save_that_a_stopped_job_has_in_flight() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("save"), Action("save", after_seconds=1)])
        await outcomes(job, 1)
        cluster.network.delays.update(dict.fromkeys(cluster.nodes.values(), 0.4))
        await asyncio.sleep(1.5)
        job.kill()
        assert len(history.commits) == 1 and await asyncio.wait_for(flush(cluster), 30) == 2

    play(script, SHAPE)
