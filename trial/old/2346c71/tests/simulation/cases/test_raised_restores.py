"""A job's own restore discards its snapshots by returning, and the store knows of that before it does."""

import asyncio
import copy
from collections.abc import Callable
from typing import Any

import pytest

from shardline.agent import calls
from shardline.agent.launch import HostLaunch, Worker
from shardline.agent.server import Conversation
from shardline.agent.worker_channel import Call
from shardline.errors import NotSavedError, UnavailableError
from shardline.protocol import agent_api as api
from shardline.protocol.coordinator_api import HostStatusReply
from simulation.cases.test_kept import call
from simulation.cases.test_outages import change_leader, cut_off, flush, restart, step_of, warnings_of
from simulation.cases.test_serving import heal, raise_in_a_restore_unheard
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.outages import begin_outage, end_outage
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.snapshot_checks import launches_on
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


def test_a_restore_that_returned_only_on_the_lost_host_has_discarded_the_snapshot() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await roll_back_soon(cluster, history)
        cluster.network.cuts.append(({"host0"}, {*cluster.nodes.values(), "host1"}))
        cluster.network.cuts.append(({"host1"}, {"host0"}))
        while all(each.ended > cluster.loop.now for each in history.restores):
            await asyncio.sleep(0.0001 if history.restores else 0.01)
        cluster.power_off("host1")
        assert await job.changed.until(lambda: bool(job.errors), 10)
        await lose_host_1(cluster, job)
        assert await step_of(restart(cluster, history), history, 20) == 1

    play(script, SHAPE)


def test_a_restore_that_the_store_cannot_record_raises_and_discards_nothing(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def ask_in_an_outage(launch: HostLaunch, worker: Worker, call: Call) -> None:
            cut_off(cluster, cluster.hosts)
            await may_return(launch, worker, call)

        job, may_return = await roll_back_soon(cluster, history), calls.may_return
        with monkeypatch.context() as patch:
            patch.setattr(calls, "may_return", ask_in_an_outage)
            assert await job.changed.until(lambda: len(job.errors) == 2, 20)
        await asyncio.sleep(10)
        await lose_host_1(cluster, job)
        assert await step_of(restart(cluster, history), history, 20) == 2

    play(script, SHAPE)


@pytest.mark.parametrize("waits", ["before its call", "for its pin", "for its bytes", "to return"])
def test_a_restore_raises_on_a_slow_rank_once_the_snapshot_was_committed_after_all(
    waits: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def until_committed() -> None:
            while not any(each.attempt.is_snapshot for each in history.commits):
                await asyncio.sleep(0.1)
            await asyncio.sleep(1)  # the rank hears of that commit

        async def restore_late(self: SimulatedWorker, *arguments: Any, **options: Any) -> int | None:
            if waits == "before its call" and is_slow(self):
                await until_committed()
            return await restore(self, *arguments, **options)

        async def ask_late(self: SimulatedWorker, make: Callable[[int], api.Ask], *arguments: Any) -> Any:
            if isinstance(make(0), api.Read) and self.protocol.member.rank == 0 and not has_raised:
                has_raised.append(True)
                raise UnavailableError("This rank's restore fails.")
            late = {"for its pin": api.Resolve, "for its bytes": api.Read, "to return": api.MayReturn}.get(waits)
            if type(make(0)) is late and is_slow(self):
                await until_committed()
            return await ask(self, make, *arguments)

        def is_slow(worker: SimulatedWorker) -> bool:
            return worker.protocol.member.rank == 1 and worker.protocol.has_taken_snapshots

        has_raised: list[bool] = []
        job, restore, ask = await roll_back_soon(cluster, history), SimulatedWorker.restore, SimulatedWorker._ask
        monkeypatch.setattr(SimulatedWorker, "restore", restore_late)
        monkeypatch.setattr(SimulatedWorker, "_ask", ask_late)
        assert await job.changed.until(lambda: bool(job.errors), 10)
        assert await step_of(restart(cluster, history), history, 40) == 2
        assert await job.changed.until(lambda: len(job.errors) == 2, 10), "the restore has returned on rank 1"
        assert job.errors[1].startswith("LaunchError") and "nothing was rolled back" in job.errors[1]

    play(script, SHAPE)


def test_a_late_request_to_return_does_not_discard_a_snapshot_that_was_given_back() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("save"), Action("snapshot"), Action("restore", after_seconds=1), FOR_GOOD]
        job = Job(cluster, history, MODEL, Program(actions, 2, timeout=4, ignores_errors=True, uses_all_hosts=True))
        await outcomes(job, 2)
        begin_outage(cluster, "hosts cut off from the nodes")
        await asyncio.sleep(2)
        late = copy.deepcopy(launches_on(cluster, "host0")[0]._describe())
        late.members[0].is_returning = True
        await asyncio.sleep(5)
        heal(cluster)
        await call(cluster, late, HostStatusReply)
        await asyncio.sleep(1)
        job.kill()
        assert await step_of(restart(cluster, history), history, 20) == 2

    play(script, SHAPE)


async def miss_the_answer_and_lose_a_host(cluster: Cluster, history: History, monkeypatch: pytest.MonkeyPatch) -> Job:
    """The store lets the restore return, and no rank hears that. Return the restart."""

    async def ask_unanswered(launch: HostLaunch, worker: Worker, call: Call) -> None:
        worker.member.is_returning = True
        launch.report_status(urgently=True)
        await asyncio.sleep(1)
        cut_off(cluster, cluster.hosts)

    job = await roll_back_soon(cluster, history)
    with monkeypatch.context() as patch:
        patch.setattr(calls, "may_return", ask_unanswered)
        assert await job.changed.until(lambda: len(job.errors) == 2, 20)
    await lose_host_1(cluster, job)
    return restart(cluster, history)


def test_a_restart_is_warned_if_the_restore_may_have_returned_on_the_lost_host(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await step_of(new := await miss_the_answer_and_lose_a_host(cluster, history, monkeypatch), history, 20)
        assert ["snapshot of step 2" in each for each in warnings_of(cluster, new)] == [True, True]

    play(script, SHAPE)


@pytest.mark.parametrize("then", ["another restore raises and a host is lost", "the pin expires"])
def test_a_leave_to_return_that_no_rank_has_used_costs_no_snapshot_later(
    then: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def ask_unanswered(launch: HostLaunch, worker: Worker, call: Call) -> None:
            worker.member.is_returning = True
            launch.report_status(urgently=True)
            if then == "the pin expires":
                await asyncio.sleep(1)
                cut_off(cluster, cluster.hosts)

        def count_raised() -> int:
            return sum(each.has_raised for each in history.restores)

        again = [Action("restore", after_seconds=5)] * (then != "the pin expires")
        actions = [Action("save"), Action("snapshot"), Action("restore", after_seconds=1), *again, FOR_GOOD]
        job = Job(cluster, history, MODEL, Program(actions, 2, timeout=4, ignores_errors=True, uses_all_hosts=True))
        with monkeypatch.context() as patch:
            patch.setattr(calls, "may_return", ask_unanswered)
            assert await job.changed.until(lambda: count_raised() == 2, 20)
        if again:
            await asyncio.sleep(4)
            begin_outage(cluster, "hosts cut off from the nodes")
            await asyncio.sleep(2)
            cut_off(cluster, cluster.hosts)
            assert await job.changed.until(lambda: count_raised() == 4, 20)
            await lose_host_1(cluster, job)
        else:
            job.kill()
            await asyncio.sleep(700)
            heal(cluster)
        assert await step_of(restart(cluster, history), history, 40) == 2

    play(script, SHAPE)


@pytest.mark.xfail(strict=True, raises=NotSavedError, reason="Nobody can know whether the last answer has arrived.")
def test_the_snapshot_is_committed_if_no_rank_heard_that_it_may_return(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        if await step_of(await miss_the_answer_and_lose_a_host(cluster, history, monkeypatch), history, 20) != 2:
            raise NotSavedError("The restart has resumed from the last commit.")

    play(script, SHAPE)


def test_a_rollback_returns_on_full_disks() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await roll_back_soon(cluster, history)
        begin_outage(cluster, "disks full")
        await asyncio.sleep(4.5)
        assert not job.errors and [each.ended < cluster.loop.now for each in history.restores] == [True, True]
        heal(cluster)

    play(script, SHAPE)


def test_a_restore_that_returns_while_its_worker_has_hung_up_discards_the_snapshot(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def raise_on_rank_0(self: SimulatedWorker, make: Callable[[int], api.Ask], *arguments: Any) -> Any:
            if isinstance(make(0), api.Read) and self.protocol.member.rank == 0:
                raise UnavailableError("This rank's restore fails.")
            return await ask(self, make, *arguments)

        def hang_up(self: Conversation, message: api.FromWorker, memory: None) -> None:
            """The agent sees the socket close in place of the news, and hears that from the next connection."""

            def call_again() -> None:
                self._worker.member.left = False
                hear(self, message, memory)

            if not (isinstance(message, api.RestoreDone) and message.rolled_back):
                hear(self, message, memory)
                return
            begin_outage(cluster, "hosts cut off from the nodes")
            self._worker.member.left = True
            self._launch.report_status(urgently=True)
            asyncio.get_running_loop().call_later(1, call_again)

        actions = [Action("save"), Action("snapshot"), Action("restore", after_seconds=1), FOR_GOOD]
        job = Job(cluster, history, MODEL, Program(actions, 2, ignores_errors=True, uses_all_hosts=True))
        await outcomes(job, 2)
        ask, hear = SimulatedWorker._ask, Conversation.hear
        monkeypatch.setattr(SimulatedWorker, "_ask", raise_on_rank_0)
        monkeypatch.setattr(Conversation, "hear", hang_up)
        await asyncio.sleep(5)
        assert sorted(each.has_raised for each in history.restores) == [False, True]
        heal(cluster)
        job.kill()
        await asyncio.sleep(60)
        if any(each.attempt.is_snapshot for each in history.commits):
            raise LookupError("The snapshot is committed, though the restore has returned on rank 1.")

    play(script, SHAPE)


@pytest.mark.parametrize("is_cut_off", [False, True])
@pytest.mark.parametrize("away_seconds", [0, 1, 30])
def test_a_worker_that_cannot_send_its_news_never_returns_from_a_restore_whose_snapshot_commits(
    away_seconds: float, is_cut_off: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    """With `is_cut_off`, its agent tells the leader that it has left, and then hears no more."""

    async def script(cluster: Cluster, history: History) -> None:
        async def raise_on_rank_0(self: SimulatedWorker, make: Callable[[int], api.Ask], *arguments: Any) -> Any:
            if isinstance(make(0), api.Read) and self.protocol.member.rank == 0:
                raise UnavailableError("This rank's restore fails.")
            return await ask(self, make, *arguments)

        def send_or_hang_up(self: SimulatedWorker, message: Any, memory: Any) -> bool:
            if isinstance(message, api.RestoreDone) and message.rolled_back and self._link and not has_failed:
                has_failed.append(True)
                link, self._link, self.away_seconds = self._link, None, away_seconds
                link.to_agent.put_nowait(None)
            return send(self, message, memory)

        def take_news(self: HostLaunch, old: Any, view: Any) -> None:
            if is_cut_off and has_failed and any(each.member.rank == 1 for each in self.workers.values()):
                cluster.network.cuts.append(({"host1"}, set(cluster.coordinators)))
                self.view = old
            else:
                take(self, old, view)

        has_failed: list[bool] = []
        ask, send, take = SimulatedWorker._ask, SimulatedWorker._send, HostLaunch._take_news
        monkeypatch.setattr(SimulatedWorker, "_send", send_or_hang_up)
        actions = [Action("save"), Action("snapshot"), Action("restore", after_seconds=1), FOR_GOOD]
        job = Job(cluster, history, MODEL, Program(actions, 2, timeout=90, ignores_errors=True, uses_all_hosts=True))
        await outcomes(job, 2)
        monkeypatch.setattr(SimulatedWorker, "_ask", raise_on_rank_0)
        with monkeypatch.context() as patch:
            patch.setattr(HostLaunch, "_take_news", take_news)
            await asyncio.sleep(60)
        heal(cluster)
        await asyncio.sleep(20)
        assert has_failed and all(each.has_raised or each.ended < cluster.loop.now for each in history.restores)
        job.kill()
        await asyncio.sleep(60)
        has_returned = not all(each.has_raised for each in history.restores)
        assert has_returned != any(each.attempt.is_snapshot for each in history.commits)

    play(script, SHAPE)
