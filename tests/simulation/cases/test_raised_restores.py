"""A job's own restore only reads. However it ends, the held snapshot stays, and only timers pass it over."""

import asyncio
from collections.abc import Callable
from typing import Any

import pytest

from shardline.agent.conversation import Conversation
from shardline.agent.save.upload import Uploader
from shardline.errors import UnavailableError
from shardline.protocol import agent_api as api
from simulation.cases.test_late_commits import delay_uploads
from simulation.cases.test_outages import change_leader, cut_off, flush, restart, step_of, warnings_of
from simulation.cases.test_serving import heal, raise_in_a_restore_unheard
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.outages import begin_outage, end_outage
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.serverless.story import tell
from simulation.worker import Worker as SimulatedWorker

SHAPE = Shape(domains=3, hosts=2, is_warm=False)


async def roll_back_soon(cluster: Cluster, history: History) -> Job:
    actions = [Action("save"), Action("snapshot"), Action("restore", after_seconds=1), FOR_GOOD]
    job = Job(cluster, history, MODEL, Program(actions, 2, timeout=4, uses_all_hosts=True))
    assert await outcomes(job, 2) == ["committed", "held"]
    return job


async def lose_host_1(cluster: Cluster, job: Job) -> None:
    cluster.power_off("host1")
    job.kill()
    cluster.network.cuts.clear()
    cluster.network.retransmit()
    cluster.hosts = ["host0"]


@pytest.mark.parametrize("comes", ["a restart", "a reader", "a flush", "a stop"])
@pytest.mark.parametrize("changes_leader", [False, True])
def test_the_snapshot_is_committed_though_the_lost_host_never_said_that_its_restore_raised(
    comes: str, changes_leader: bool
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await raise_in_a_restore_unheard(cluster, history)
        cluster.power_off("host1")
        if changes_leader:
            change_leader(cluster)
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        cluster.hosts = ["host0"]
        if comes == "a flush":
            assert await asyncio.wait_for(flush(cluster), 40) == 2
        elif comes == "a stop":
            cluster.stop_agent("host0")
            await asyncio.sleep(40)
        new = restart(cluster, history, read_only=comes == "a reader")
        assert await step_of(new, history, 40) == 2 and not warnings_of(cluster, new)

    play(script, SHAPE)


def test_the_snapshot_outlasts_an_outage_in_which_the_restore_raises_and_its_pin_expires() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await raise_in_a_restore_unheard(cluster, history)
        await asyncio.sleep(700)
        cluster.hosts = ["spare"]
        new = restart(cluster, history)
        await asyncio.sleep(4)
        heal(cluster)
        assert await step_of(new, history, 20) == 2

    play(script, SHAPE)


@pytest.mark.parametrize("mirror", [True, False])
def test_it_outlasts_one_of_the_nodes_in_which_the_restore_raises_and_the_job_ends(mirror: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("save"), Action("snapshot"), Action("restore", after_seconds=1), FOR_GOOD]
        job = Job(cluster, history, MODEL, Program(actions, 2, timeout=30, uses_all_hosts=True, mirror=mirror))
        assert await outcomes(job, 2) == ["committed", "held" if mirror else "staged"]
        begin_outage(cluster, "all nodes off")
        await asyncio.sleep(40)
        assert len(job.errors) == 2
        job.kill()
        await asyncio.sleep(15)
        new = restart(cluster, history)
        end_outage(cluster)
        assert await step_of(new, history, 40) == 2

    play(script, SHAPE)


def test_a_restore_that_returned_only_on_the_lost_host_keeps_the_snapshot() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await roll_back_soon(cluster, history)
        cluster.network.cuts.append(({"host0"}, {*cluster.nodes.values(), "host1"}))
        cluster.network.cuts.append(({"host1"}, {"host0"}))
        while all(each.ended > cluster.loop.now for each in history.restores):
            await asyncio.sleep(0.0001 if history.restores else 0.01)
        cluster.power_off("host1")
        assert await job.changed.until(lambda: bool(job.errors), 10)
        await lose_host_1(cluster, job)
        assert await step_of(restart(cluster, history), history, 20) == 2

    play(script, SHAPE)


@pytest.mark.parametrize("message", [api.Resolve, api.Read, api.Copied, api.RestoreDone])
def test_it_outlasts_an_outage_at_any_moment_of_the_restore_and_then_a_lost_host(
    message: type, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        def hear_in_an_outage(self: Conversation, heard: api.FromWorker, memory: None) -> None:
            if isinstance(heard, message):
                cut_off(cluster, cluster.hosts)
            hear(self, heard, memory)

        job, hear = await roll_back_soon(cluster, history), Conversation.hear
        with monkeypatch.context() as patch:
            patch.setattr(Conversation, "hear", hear_in_an_outage)
            await asyncio.sleep(20)
        assert cluster.network.cuts
        await lose_host_1(cluster, job)
        assert await step_of(new := restart(cluster, history), history, 20) == 2 and not warnings_of(cluster, new)

    play(script, SHAPE)


@pytest.mark.parametrize("late", [api.Resolve, api.Read])
def test_a_slow_rank_gets_the_pinned_step_though_the_snapshot_is_committed_meanwhile(
    late: type, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def ask_late(self: SimulatedWorker, make: Callable[[int], api.Ask], *arguments: Any) -> Any:
            if isinstance(make(0), api.Read) and self.protocol.member.rank == 0:
                raise UnavailableError("This rank's restore fails.")
            while isinstance(make(0), late) and self.protocol.member.rank == 1 and len(history.commits) < 2:
                await asyncio.sleep(1)
            return await ask(self, make, *arguments)

        job, ask = await roll_back_soon(cluster, history), SimulatedWorker._ask
        with monkeypatch.context() as patch:
            patch.setattr(SimulatedWorker, "_ask", ask_late)
            await asyncio.sleep(10)
        assert len(job.errors) == 1 and [each.version.step for each in history.restores if each.version] == [1]
        assert await step_of(restart(cluster, history), history, 20) == 2

    play(script, SHAPE)


def committed_steps(history: History) -> list[int]:
    return [each.attempt.step for each in history.commits]


@pytest.mark.parametrize("cause", ["death", "close", "flush", "a lost mirror"])
@pytest.mark.parametrize("changes_leader", [False, True])
def test_no_timer_commits_it_after_the_restore_but(cause: str, changes_leader: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        last = Action("restore", after_seconds=100) if cause == "close" else FOR_GOOD
        actions = [Action("save"), Action("snapshot"), Action("restore", after_seconds=1), last]
        job = Job(cluster, history, MODEL, Program(actions, 2, keep_last=1, commit_every=10, uses_all_hosts=True))
        await asyncio.sleep(5)
        if changes_leader:
            change_leader(cluster)
        await asyncio.sleep(90)
        assert committed_steps(history) == [1]
        if cause == "death":
            job.kill()
        elif cause == "flush":
            assert await flush(cluster) == 2
        elif cause == "a lost mirror":
            cluster.kill("agent@host1")
        await asyncio.sleep(30)
        assert committed_steps(history) == [1, 2] and not job.close_errors
        reader = Job(cluster, history, MODEL, Program([Action("restore", step=1)], 1, read_only=True))
        assert await step_of(reader, history, 20) == 1, "it has retired the step that the job went back to"

    play(script, SHAPE)


def test_a_lost_mirror_commits_a_later_snapshot_too_though_a_restore_has_followed_that() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("save"), Action("snapshot"), Action("snapshot", 1, False), Action("restore"), FOR_GOOD]
        await outcomes(Job(cluster, history, MODEL, Program(actions, 2, uses_all_hosts=True)), 2)
        cluster.kill("agent@host1")
        cluster.agent("host1")[0].pause()  # until the restore has been answered
        await asyncio.sleep(1.5)
        cluster.processes["agent@host1"].resume()
        await asyncio.sleep(5)
        assert committed_steps(history) == [1, 3] and history.commits[-1].is_rescue

    play(script, Shape(domains=3, hosts=2))


@pytest.mark.parametrize("commit_every", [10, 1200])
@pytest.mark.parametrize("verb", ["restore", "rewind"])
def test_only_a_rewind_ends_the_commit_that_a_timer_has_begun(verb, commit_every, monkeypatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def upload_slowly(*arguments: Any) -> Any:
            begun.append(cluster.loop.now)
            await asyncio.sleep(40)
            return await upload(*arguments)

        actions = [Action("save"), Action("snapshot"), Action(verb, after_seconds=35, step=1), FOR_GOOD]
        await outcomes(Job(cluster, history, MODEL, Program(actions, 2, keep_last=1, commit_every=commit_every)), 2)
        upload, begun = Uploader.upload, list[float]()
        with monkeypatch.context() as patch:
            patch.setattr(Uploader, "upload", upload_slowly)
            await asyncio.sleep(200)
        assert begun and max(begun) < history.restores[0].began
        assert committed_steps(history) == ([1] if verb == "rewind" else [1, 2])
        reader = Job(cluster, history, MODEL, Program([Action("restore", step=1)], 1, read_only=True))
        assert await step_of(reader, history, 20) == 1, "it has retired the step that the job went back to"

    play(script, SHAPE)


@pytest.mark.parametrize("cause", ["a stop", "a flush"])
def test_frequent_restores_do_not_defeat_a_commit_that_somebody_needs(
    cause: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def upload_slowly(*arguments: Any) -> Any:
        await asyncio.sleep(5)
        return await upload(*arguments)

    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("save"), *[Action("snapshot", 1), Action("restore", 1, step=1)] * 20, FOR_GOOD]
        await outcomes(job := Job(cluster, history, MODEL, Program(actions, 2, keep_last=1, uses_all_hosts=True)), 2)
        if cause == "a flush":
            flush(cluster)
        for host in cluster.hosts if cause == "a stop" else ():
            cluster.stop_agent(host)
        await asyncio.sleep(9)
        assert committed_steps(history) == [1, 2] and history.commits[-1].is_rescue and not job.errors

    upload = Uploader.upload
    monkeypatch.setattr(Uploader, "upload", upload_slowly)
    play(script, SHAPE)


@pytest.mark.parametrize("step", [1, None])
def test_a_second_rollback_gets_its_step_though_a_commit_is_overdue(
    step: int | None, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def upload_slowly(*arguments: Any) -> Any:
        await asyncio.sleep(5)
        return await upload(*arguments)

    async def script(cluster: Cluster, history: History) -> None:
        back = Action("restore", step=step)
        actions = [Action("save"), Action("snapshot"), back, Action("snapshot", 12), back, FOR_GOOD]
        job = Job(cluster, history, MODEL, Program(actions, 2, keep_last=1, commit_every=10, uses_all_hosts=True))
        await asyncio.sleep(30)
        assert await outcomes(job, 3) == ["committed", "held", "held"] and not job.errors
        assert [each.version.step for each in history.restores] == [1] * 4
        assert [(each.attempt.restores, each.is_rescue) for each in history.commits] == [(0, False), (1, True)]

    upload = Uploader.upload
    monkeypatch.setattr(Uploader, "upload", upload_slowly)
    play(script, SHAPE)


def test_a_commit_that_stands_still_holds_up_no_restore_from_memory(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("save"), *[Action("snapshot", 2), Action("restore", is_held=True)] * 8, FOR_GOOD]
        job = Job(cluster, history, MODEL, Program(actions, 2, commit_every=1, uses_all_hosts=True))
        await outcomes(job, 1)
        monkeypatch.setattr(Uploader, "upload", lambda *_: asyncio.Event().wait())
        await asyncio.sleep(25)
        assert len(history.restores) == 16 and not job.errors

    play(script, SHAPE)


@pytest.mark.parametrize("delay", [0, 0.1])
@pytest.mark.parametrize("waits", [True, False])
@pytest.mark.parametrize("is_held", [True, False])
def test_a_job_that_restores_after_every_snapshot_still_commits(
    is_held: bool, waits: bool, delay: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def upload_slowly(*arguments: Any) -> Any:
        await asyncio.sleep(5)
        return await upload(*arguments)

    async def script(cluster: Cluster, history: History) -> None:
        read = Action("restore", is_held=True) if is_held else Action("restore", step=1)
        actions = [Action("save"), *[Action("snapshot", 2, waits), read] * 20, FOR_GOOD]
        job = Job(cluster, history, MODEL, Program(actions, 2, keep_last=9, commit_every=10, uses_all_hosts=True))
        cluster.network.delays["host1"] = delay  # so that host0 restores before the snapshot is whole
        await asyncio.sleep(45)
        assert not job.errors
        assert sum(each.attempt.is_snapshot for each in history.commits) >= 2, "the commits have stopped"

    upload = Uploader.upload
    monkeypatch.setattr(Uploader, "upload", upload_slowly)
    play(script, SHAPE)


@pytest.mark.parametrize(("then", "step"), [("snapshot", 2), ("save", 2), ("rewind", 1), ("a failed snapshot", 3)])
def test_only_a_later_step_or_a_rewind_takes_its_place(then: Any, step: int) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        later = Action("snapshot", overrun_by=0) if then == "a failed snapshot" else Action(then)
        actions = [Action("save"), Action("snapshot"), Action("snapshot"), Action("restore"), later, FOR_GOOD]
        job = Job(cluster, history, MODEL, Program(actions, 2, uses_all_hosts=True))
        await asyncio.sleep(10)
        job.kill()
        assert await step_of(restart(cluster, history), history, 20) == step

    play(script, SHAPE)


def test_a_rollback_returns_on_full_disks() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await roll_back_soon(cluster, history)
        begin_outage(cluster, "disks full")
        await asyncio.sleep(4.5)
        assert not job.errors and [each.ended < cluster.loop.now for each in history.restores] == [True, True]
        heal(cluster)

    play(script, SHAPE)


def test_a_commit_that_outlives_a_rollback_spares_the_rescue_that_the_job_went_back_to(monkeypatch):
    async def script(story):
        delay_uploads(monkeypatch, {3: 20})
        first = story.job(Action("save"), Action("snapshot"), FOR_GOOD, keep_last=1)
        await outcomes(first, 2)
        first.kill()
        await asyncio.sleep(30)
        actions = Action("restore"), Action("snapshot", 12), Action("restore", 5), FOR_GOOD
        job = story.job(*actions, commit_every=10, keep_last=1)
        await asyncio.sleep(90)
        assert story.restored(job) == [2, 2] and story.steps() == [1, 2, 3]

    tell(script)
