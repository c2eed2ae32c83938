"""A dead job's snapshot that lacks some hosts stays on the others until a restart or an operator gives it up."""

import asyncio

import pytest

from shardline.admin.client import until_committed
from shardline.agent.save import memory
from shardline.errors import NotFoundError, NotSavedError, RefusedError
from shardline.limits import MIB
from shardline.protocol.coordinator_api import HostStatus
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Remove
from shardline.rpc.client import Client, LeaderClient
from simulation.cases.test_from_memory import start
from simulation.cases.test_kept import call
from simulation.cases.test_outages import change_leader, cut_off, flush, hold_step_2, restart, step_of, warnings_of
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import TOKEN, Cluster, Shape
from simulation.history import History
from simulation.outages import begin_outage
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play
from simulation.snapshot_checks import bytes_held_on, launches_on
from simulation.stories import Story, tell

SHAPE = Shape(domains=3, hosts=3)


def has_a_snapshot(cluster: Cluster) -> bool:
    return bytes_held_on(cluster, "host0", MODEL.run) > 0


async def strand(cluster: Cluster, history: History, seconds: float) -> None:
    job = await hold_step_2(cluster, history)
    cut_off(cluster, ["host1", "host2"])
    job.kill()
    await asyncio.sleep(seconds)
    cluster.hosts = ["host0"]


@pytest.mark.parametrize(("mirror", "seconds"), [(True, 3700), (False, 700)])
def test_a_snapshot_outlasts_a_long_outage_of_some_hosts(mirror: bool, seconds: float) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        program = Program([Action("save"), Action("snapshot"), FOR_GOOD], 3, mirror=mirror, uses_all_hosts=True)
        await outcomes(job := Job(cluster, history, MODEL, program), 2)
        cut_off(cluster, ["host1", "host2"])
        job.kill()
        await asyncio.sleep(seconds)
        assert has_a_snapshot(cluster)
        heal(cluster)
        assert await step_of(restart(cluster, history), history, 60) == 2

    play(script, SHAPE)


def test_it_is_freed_once_a_restart_gives_it_up_and_not_for_lack_of_memory(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await strand(cluster, history, 20)
        with monkeypatch.context() as patch:
            patch.setattr(memory, "available_bytes", lambda: 0)
            await asyncio.sleep(650)
        assert cluster.host_folders.files("spill/host0/*/bytes") and not has_a_snapshot(cluster)
        for host in ("host1", "host2"):
            cluster.power_off(host)
        assert await step_of(new := restart(cluster, history), history, 65) == 1 and warnings_of(cluster, new)
        await asyncio.sleep(5)
        assert not launches_on(cluster, "host0") and not cluster.host_folders.files("spill/host0/**/*")

    play(script, SHAPE)


def test_it_outlasts_a_job_that_needs_its_memory(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        def available_bytes() -> int:
            return memory.RESERVE_BYTES + (3 if has_a_snapshot(cluster) else 64) * MIB

        await strand(cluster, history, 650)
        monkeypatch.setattr(memory, "available_bytes", available_bytes)
        job = Job(cluster, history, Model("other", (512, 512)), Program([Action("snapshot", after_seconds=5)], 1))
        await asyncio.sleep(4)
        assert has_a_snapshot(cluster)
        assert await outcomes(job, 1) == ["held"] and not has_a_snapshot(cluster)
        heal(cluster)
        assert await step_of(restart(cluster, history), history, 60) == 2

    play(script, SHAPE)


def test_it_is_not_freed_for_lack_of_memory_once_its_hosts_have_returned(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        begin_outage(cluster, "disks full")
        cut_off(cluster, ["host1", "host3"])
        job.kill()
        await asyncio.sleep(625)
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        await asyncio.sleep(20)
        with monkeypatch.context() as patch:
            patch.setattr(memory, "available_bytes", lambda: 0)
            await asyncio.sleep(3)
        heal(cluster)
        assert await step_of(restart(cluster, history), history, 60) == 2

    play(script, Shape(domains=3, hosts=4))


@pytest.mark.parametrize("how", ["with the job", "after the job", "and the leader changes", "beside live workers"])
def test_the_run_can_be_removed_a_minute_after_its_job_has_died_and_a_host_is_lost(how: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        program = Program([Action("save"), Action("snapshot"), FOR_GOOD], 3, mirror=False, uses_all_hosts=True)
        await outcomes(job := Job(cluster, history, MODEL, program), 2)
        if how == "after the job":
            begin_outage(cluster, "disks full")
            job.kill()
            await asyncio.sleep(2)
        cluster.power_off("host1")
        if how == "beside live workers":
            job._ranks[2].process.kill()
        else:
            job.kill()
        heal(cluster)
        if how == "and the leader changes":
            change_leader(cluster)
        remove = Remove(MODEL.run, [1], is_dry_run=False, gives_up="run")
        await asyncio.sleep(45)
        with pytest.raises(RefusedError, match="is being written"):
            await call(cluster, remove, Done)
        await asyncio.sleep(30)
        if how == "beside live workers":
            with pytest.raises(RefusedError, match="is being written"):
                await call(cluster, remove, Done)
            job.kill()
            await asyncio.sleep(65)
        await call(cluster, remove, Done)
        await asyncio.sleep(3)
        assert not launches_on(cluster, "host0")
        assert "step 1 of main is gone" in str(cluster.violations.pop())  # the auditor knows nothing of `rm --all`

    play(script, SHAPE)


def test_rm_frees_it_in_a_run_that_has_no_commit() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        program = Program([Action("snapshot"), FOR_GOOD], 3, uses_all_hosts=True)
        await outcomes(job := Job(cluster, history, MODEL, program), 1)
        cut_off(cluster, ["host1", "host2"])
        job.kill()
        await asyncio.sleep(90)
        assert has_a_snapshot(cluster)
        for is_dry_run in (True, False, False):
            await call(cluster, Remove(MODEL.run, [], is_dry_run, "run"), Done)
        await asyncio.sleep(15)
        assert not launches_on(cluster, "host0")
        with pytest.raises(NotFoundError, match="has no checkpoint"):
            await call(cluster, Remove(MODEL.run, [], True, "run"), Done)
        heal(cluster)

    play(script, SHAPE)


def test_a_held_snapshot_outlasts_a_long_outage_of_some_hosts_though_the_others_lack_memory(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        cut_off(cluster, ["host1", "host3"])
        job.kill()
        with monkeypatch.context() as patch:
            patch.setattr(memory, "available_bytes", lambda: 0)
            await asyncio.sleep(650)
        heal(cluster)
        if (step := await step_of(restart(cluster, history), history, 60)) != 2:
            raise NotSavedError(f"The restart has resumed from step {step}.")

    play(script, Shape(domains=3, hosts=4))


def test_a_second_reader_does_not_wait_again() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        program = Program([Action("save"), Action("snapshot"), FOR_GOOD], 3, mirror=False, uses_all_hosts=True)
        await outcomes(job := Job(cluster, history, MODEL, program), 2)
        cluster.power_off("host1")
        job.kill()
        cluster.hosts = ["host0"]
        assert await step_of(restart(cluster, history, read_only=True), history, 20) == 1
        await asyncio.wait_for(step_of(restart(cluster, history, read_only=True), history, 20), 5)

    play(script, SHAPE)


def test_a_restore_gives_silent_hosts_up_though_a_rank_that_was_closing_is_silent_too() -> None:
    async def script(story: Story) -> None:
        await story.begin()
        story.cluster.hosts = ["host0", "host1"]
        job = story.job(Action("restore"), Action("snapshot"), Action("restore", 5, ends=0), ranks=2)
        await asyncio.sleep(2)
        story.job(FOR_GOOD, host="host2")
        await asyncio.sleep(1)
        story.cluster.power_off("host2")
        await story.until_sent(
            lambda _, message: isinstance(message, HostStatus) and any(each.is_closing for each in message.members),
            lambda: None,
        )
        story.cluster.power_off("host0")
        await story.finish(job, 30)
        assert len(story.restored(job)) == 3

    tell(script, SHAPE)


@pytest.mark.parametrize("has_called_again", [False, True])
def test_one_reader_waits_only_once_for_hosts_that_stay_silent(has_called_again: bool) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        job = story.job(Action("restore"), Action("save", 30), FOR_GOOD, host="host1")
        await asyncio.sleep(1)
        cut_off(story.cluster, ["host1"])
        reader = story.job(Action("restore"), Action("restore", 25), host="host0", read_only=True)
        await asyncio.sleep(15)
        if has_called_again:
            heal(story.cluster)
        await asyncio.sleep(10)
        cut_off(story.cluster, ["host1"])
        await asyncio.sleep(6)
        job.kill()
        await asyncio.sleep(7)
        assert reader.is_over != has_called_again
        heal(story.cluster)
        await story.finish(reader)
        assert story.restored(reader) == [1, 1 + has_called_again]

    tell(script, SHAPE)


def test_a_flush_reports_what_it_has_committed_while_it_waited_for_another_launch() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(start(cluster, history, ["host0", "host1"], [Action("save"), Action("snapshot"), FOR_GOOD]), 2)
        second = start(cluster, history, ["host2"], [FOR_GOOD])
        assert await second.changed.until(lambda: second.action == 0, 5)
        cut_off(cluster, ["host2"])
        leader = LeaderClient(Client(TOKEN), cluster.store, 30)
        flushing = cluster.new_process("flush", "laptop").spawn(until_committed(leader, MODEL.run))
        await asyncio.sleep(3)
        assert history.commits[-1].attempt.step == 2 and not flushing.done()
        heal(cluster)
        assert (await flushing).target

    play(script, SHAPE)


def test_a_flush_commits_a_live_job_s_snapshot_beside_a_launch_whose_hosts_are_lost() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(start(cluster, history, ["host0", "host1"], [Action("save"), Action("snapshot"), FOR_GOOD]), 2)
        second = start(cluster, history, ["host2"], [FOR_GOOD])
        assert await second.changed.until(lambda: second.action == 0, 5)
        cluster.power_off("host2")
        if isinstance(answer := await flush(cluster), NotSavedError) and len(history.commits) == 1:
            raise answer
        assert history.commits[-1].attempt.step == 2

    play(script, SHAPE)
