"""A worker that connects to its agent again has not died, and has not ended its restore."""

import asyncio
from collections.abc import Callable
from typing import Any

import pytest

from shardline.agent.conversation import Conversation
from shardline.agent.worker_channel import Messages
from shardline.coordinator.records import rules
from shardline.errors import UnavailableError
from shardline.protocol import agent_api as api
from simulation.cases.test_cases import finish
from simulation.cases.test_outages import change_leader, cut_off, restart, step_of
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.snapshot_checks import launches_on
from simulation.worker import Worker, _AgentEnd

SHAPE = Shape(domains=3, hosts=2, is_warm=False)


def hang_up_before_reading(
    patch: pytest.MonkeyPatch, seconds: float, then_raises: bool = False, says_so: bool = True
) -> None:
    """The agent hears what `AgentClient` sends when it hangs up, and nothing more for that long."""

    async def ask_later(self: Worker, make: Callable[[int], api.Ask], *arguments: Any) -> Any:
        if isinstance(make(0), api.Read) and (link := self._link):
            if says_so:
                self._send(api.HangingUp(), None)
            link.to_agent.put_nowait(None)
            self._link, link.close = None, lambda: None  # type: ignore[method-assign]
            await asyncio.sleep(seconds)
            if then_raises:
                raise UnavailableError("The worker has no descriptor.")
            link.to_worker.put_nowait(None)
        return await ask(self, make, *arguments)

    ask = Worker._ask
    patch.setattr(Worker, "_ask", ask_later)


def test_its_step_is_kept_though_retention_retires_it(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("save"), Action("save", after_seconds=5), Action("save")]
        await outcomes(writer := Job(cluster, history, MODEL, Program(actions, 1, keep_last=1)), 1)
        hang_up_before_reading(monkeypatch, 30)
        reader = Job(cluster, history, MODEL, Program([Action("restore")], 1, read_only=True))
        assert await outcomes(writer, 3) == ["committed"] * 3
        assert await step_of(reader, history, 60) == 1

    play(script, SHAPE)


@pytest.mark.parametrize("seconds_to_restart", [1, 900])
def test_a_restore_that_raises_meanwhile_discards_no_snapshot(
    seconds_to_restart: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("save"), Action("snapshot"), Action("restore", after_seconds=1), FOR_GOOD]
        await outcomes(job := Job(cluster, history, MODEL, Program(actions, 2, uses_all_hosts=True)), 2)
        with monkeypatch.context() as patch:
            hang_up_before_reading(patch, 3, then_raises=True)
            assert await job.changed.until(lambda: len(job.errors) == 2, 20)
        job.kill()
        await asyncio.sleep(seconds_to_restart)
        assert await step_of(restart(cluster, history), history, 20) == 2

    play(script, SHAPE)


def test_nor_does_one_that_raises_later_if_the_worker_could_not_say_that_it_hung_up(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("save"), Action("snapshot"), Action("restore", after_seconds=1), FOR_GOOD]
        await outcomes(job := Job(cluster, history, MODEL, Program(actions, 1, timeout=20)), 2)
        with monkeypatch.context() as patch:
            hang_up_before_reading(patch, 1, says_so=False)
            await asyncio.sleep(1.5)
            cut_off(cluster, cluster.hosts)
            assert await job.changed.until(lambda: job.errors, 60)
        heal(cluster)
        assert await step_of(restart(cluster, history), history, 20) == 2

    play(script, SHAPE)


def test_a_job_that_is_killed_in_its_rollback_keeps_its_snapshot(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("save"), Action("snapshot"), Action("restore", after_seconds=1), FOR_GOOD]
        await outcomes(job := Job(cluster, history, MODEL, Program(actions, 2, uses_all_hosts=True)), 2)
        with monkeypatch.context() as patch:
            hang_up_before_reading(patch, 30, says_so=False)
            await asyncio.sleep(1.5)
            job.kill()
        assert await step_of(restart(cluster, history), history, 5) == 2
        await asyncio.sleep(5)
        assert not launches_on(cluster, "host0") and len(history.commits) == 2

    play(script, SHAPE)


def test_a_snapshot_outlasts_a_worker_that_can_neither_say_that_it_hangs_up_nor_call_again(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("save"), Action("snapshot"), Action("restore", after_seconds=1), FOR_GOOD]
        await outcomes(job := Job(cluster, history, MODEL, Program(actions, 1)), 2)
        with monkeypatch.context() as patch:
            hang_up_before_reading(patch, 3, then_raises=True, says_so=False)
            assert await job.changed.until(lambda: job.errors, 20)
        assert await step_of(restart(cluster, history), history, 20) == 2

    play(script, SHAPE)


@pytest.mark.parametrize("verb", ["save", "snapshot"])
def test_saves_that_fail_meanwhile_are_not_blamed_on_the_program(verb: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def fail_at_each_save(self: _AgentEnd) -> Messages:
            """As `WorkerChannel.messages` does if it has no descriptor for a long message."""
            async for message, memory in messages(self):
                if isinstance(message, api.Hello):
                    rank = message.member.rank
                if isinstance(message, api.Staged) and rank == 1 and 2 < cluster.loop.now < 12:
                    self.has_failed = True
                    return
                yield message, memory

        messages = _AgentEnd.messages
        monkeypatch.setattr(_AgentEnd, "messages", fail_at_each_save)
        actions = [Action("save"), *[Action(verb, after_seconds=2)] * 8, Action("save", after_seconds=2)]
        job = Job(cluster, history, MODEL, Program(actions, 2, uses_all_hosts=True))
        assert await job.changed.until(lambda: job.is_over, 60) and not job.errors
        assert job.outcomes[-1] == "committed" and not any("closed or died" in each for each in job.outcomes)

    play(script, SHAPE)


def test_a_rollback_that_goes_on_afterwards_keeps_it_too(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("save"), Action("snapshot"), Action("restore", after_seconds=1), FOR_GOOD]
        await outcomes(job := Job(cluster, history, MODEL, Program(actions, 2, uses_all_hosts=True)), 2)
        with monkeypatch.context() as patch:
            hang_up_before_reading(patch, 30)
            await asyncio.sleep(40)
        assert not job.errors and [each.ended < cluster.loop.now for each in history.restores] == [True, True]
        job.kill()
        assert await step_of(restart(cluster, history), history, 5) == 2

    play(script, SHAPE)


@pytest.mark.parametrize("seconds_to_restart", [1, 70, 900])
def test_so_does_one_whose_worker_hangs_up_as_it_returns_and_dies(
    seconds_to_restart: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        def hear_no_end(self: Conversation, message: api.FromWorker, memory: None) -> None:
            hear(self, api.HangingUp() if isinstance(message, api.RestoreDone) else message, memory)

        actions = [Action("save"), Action("snapshot"), Action("restore", after_seconds=1), FOR_GOOD]
        await outcomes(job := Job(cluster, history, MODEL, Program(actions, 2, uses_all_hosts=True)), 2)
        with monkeypatch.context() as patch:
            hear = Conversation.hear
            patch.setattr(Conversation, "hear", hear_no_end)
            await asyncio.sleep(3)
        assert not job.errors and [each.ended < cluster.loop.now for each in history.restores] == [True, True]
        job.kill()
        await asyncio.sleep(seconds_to_restart)
        assert await step_of(restart(cluster, history), history, 20) == 2

    play(script, SHAPE)


@pytest.mark.parametrize("readers_come", ["meanwhile", "before a change of leader"])
def test_an_evaluator_that_has_hung_up_is_not_forgotten(readers_come: str, monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def read(count: int) -> None:
            for _ in range(count):
                await finish(Job(cluster, history, MODEL, Program([], 1, read_only=True)))

        await outcomes(Job(cluster, history, MODEL, Program([Action("save")], 1)), 1)
        cluster.hosts = ["host0"]
        actions = [Action("restore"), Action("restore", after_seconds=30), Action("restore", after_seconds=60)]
        with monkeypatch.context() as patch:
            hang_up_before_reading(patch, 100, says_so=readers_come == "meanwhile")
            evaluator = Job(cluster, history, MODEL, Program(actions, 1, read_only=True, ignores_errors=True))
            await asyncio.sleep(70)
        cluster.hosts = ["host1"]
        if readers_come == "meanwhile":
            await read(4)
        else:
            await asyncio.sleep(70)
            await read(4)
            cluster.processes["agent@host0"].pause()
            change_leader(cluster)
            await read(1)
            cluster.processes["agent@host0"].resume()
        assert not evaluator.is_over and await evaluator.changed.until(lambda: evaluator.is_over, 200)
        assert not any("forgotten" in each for each in evaluator.errors)
        assert not history.restores[-1].has_raised

    monkeypatch.setattr(rules.launches, "_LAUNCHES_KEPT", 2)
    play(script, SHAPE)
