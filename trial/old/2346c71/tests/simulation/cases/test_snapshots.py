"""The main scenarios for snapshots. `play` checks each against all the promises, the fifth among them."""

import asyncio
from itertools import pairwise

import pytest

from simulation.cluster import Cluster, Shape
from simulation.drills import LOSSES, MOMENTS, Drill, Plot
from simulation.faults import next_message
from simulation.history import History
from simulation.mistakes import MISTAKES, check_mistake
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play

MODEL = Model("main")
SHAPE = Shape(domains=3, hosts=3, coordinators=2)
FOR_GOOD = Action("snapshot", after_seconds=1e6)
"""As a last action, it keeps the job alive and idle."""


def start(cluster: Cluster, history: History, actions: list[Action], commit_every: float = 1200) -> Job:
    program = Program(actions, len(cluster.hosts), keep_last=1, commit_every=commit_every, uses_all_hosts=True)
    return Job(cluster, history, MODEL, program)


async def outcomes(job: Job, steps: int) -> list[str]:
    """Wait for that many steps, and return the outcome of each."""
    size = job.launch.world_size
    assert await job.on_outcome.until(lambda: len(job.outcomes) >= steps * size, 60)
    return job.outcomes[::size]


async def restored_step(cluster: Cluster, history: History) -> int | None:
    job = Job(cluster, history, MODEL, Program([Action("restore")], 2))
    assert await job.changed.until(lambda: job.is_over, 60) and not job.errors
    return version.step if (version := history.restores[-1].version) else None


def drill(plot: Plot) -> None:
    play(lambda cluster, history: Drill(cluster, history, MODEL).run([plot]), SHAPE)


@pytest.mark.parametrize("loss", LOSSES)
def test_a_restart_resumes_from_the_newest_held_snapshot_after(loss: str) -> None:
    drill(Plot(loss))


@pytest.mark.parametrize("moment", MOMENTS)
def test_a_host_and_the_leader_are_lost_in_each_state_of_a_snapshot(moment: str) -> None:
    drill(Plot("host", moment, leader_fault="power loss", commit_every=0.01, node_delay=0.05))


@pytest.mark.parametrize("moment", ["Watched", "GetUploadAssignment", "PutFragment", "PollNode", "PutRecordCopies"])
def test_the_leader_is_lost_in_each_state_of_a_rescue(moment: str) -> None:
    drill(Plot("host", leader_fault="restart", leader_moment=moment, restart_seconds=0))


@pytest.mark.parametrize("mirror", [True, False])
def test_a_commit_causes_no_skip_and_a_snapshot_that_is_not_committed_is_free(mirror: bool) -> None:
    play(lambda cluster, history: Drill(cluster, history, MODEL).run_undisturbed(mirror), SHAPE)


def test_a_partner_that_cannot_be_reached_is_replaced() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("snapshot", after_seconds=1) for _ in range(4)])
        source, partner = await next_message(cluster, "BeginMirror", 5)
        await outcomes(job, 1)
        cluster.network.cuts.append(({source}, {partner}))
        assert await outcomes(job, 4) == ["held", "staged", "held", "held"]

    play(script, Shape(domains=3, hosts=4))


def test_a_slow_mirror_does_not_hold_up_a_commit() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        cluster.network.cuts.append(({"host0"}, {"host1", "host2"}))
        job = start(cluster, history, [Action("snapshot"), FOR_GOOD], commit_every=0.01)
        await next_message(cluster, "GetUploadAssignment", 10)
        await asyncio.sleep(1)
        assert [each.attempt.step for each in history.commits] == [1] and not job.outcomes
        assert await outcomes(job, 1) == ["staged"]

    play(script, SHAPE)


def test_a_job_that_hangs_has_its_last_snapshot_rescued_and_keeps_its_ordinary_checkpoint() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(start(cluster, history, [Action("save"), Action("snapshot"), FOR_GOOD]), 2)
        await asyncio.sleep(35)
        assert [(each.attempt.step, each.is_rescue) for each in history.commits] == [(1, False), (2, True)]
        reader = Job(cluster, history, MODEL, Program([Action("restore older", step=1)], 1, read_only=True))
        assert await reader.changed.until(lambda: reader.is_over, 10) and history.restores[-1].version

    play(script, SHAPE)


def test_a_launch_s_own_restore_discards_its_snapshots() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("save"), Action("snapshot"), Action("restore"), FOR_GOOD])
        await job.changed.until(lambda: job.action == 3, None)
        job.kill()
        assert await restored_step(cluster, history) == 1

    play(script, SHAPE)


@pytest.mark.parametrize(("before", "after", "step"), [(0, 0, 2), (1, 0, 1), (0, 1, 1)])
def test_a_restore_of_a_step_that_is_not_there_discards_no_snapshot(before: int, after: int, step: int) -> None:
    """Nor does it bring back one that another restore has discarded, or protect one from the next."""

    async def script(cluster: Cluster, history: History) -> None:
        restores = [*[Action("restore")] * before, Action("restore", step=99), *[Action("restore")] * after]
        job = start(cluster, history, [Action("save"), Action("snapshot"), *restores, FOR_GOOD])
        await job.changed.until(lambda: job.action == 2 + len(restores), None)
        job.kill()
        assert await restored_step(cluster, history) == step

    play(script, SHAPE)


def test_a_save_is_skipped_when_it_could_only_take_a_snapshot_that_may_be_needed() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        pending = Action("snapshot", after_seconds=0.5, waits=False)
        job = start(cluster, history, [Action("snapshot"), *[pending] * 3, *[Action("save")] * 2, FOR_GOOD])
        await outcomes(job, 1)
        cluster.network.cuts.append((set(cluster.hosts), set(cluster.hosts)))
        await outcomes(job, 6)
        statuses = [{call.status for call in version.calls} for version in history.versions.values()]
        assert statuses == [{"held"}, {"staged"}, {"staged"}, {"skipped"}, {"skipped"}, {"committed"}]

    play(script, SHAPE)


def test_a_damaged_mirror_of_a_lost_host_means_an_older_step() -> None:
    drill(Plot("rot in a mirror and its source", moment="PollNode", step_seconds=1, save_every=2))


def test_a_restart_does_not_give_the_snapshot_up_while_the_nodes_restart() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("save"), Action("snapshot"), FOR_GOOD])
        await outcomes(job, 2)
        for name in cluster.nodes:
            cluster.kill(name)
        job.kill()
        restart = asyncio.create_task(restored_step(cluster, history))
        await asyncio.sleep(12)
        cluster.start_servers()
        assert await restart == 2

    play(script, SHAPE)


def test_the_held_snapshot_is_kept_while_newer_ones_are_only_staged() -> None:
    drill(Plot("host", prelude="no mirrors", prelude_seconds=30))


def test_an_evaluator_beside_a_live_job_causes_no_commit() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(start(cluster, history, [Action("save"), *[Action("snapshot", after_seconds=1)] * 60]), 3)
        for _ in range(3):
            reader = Job(cluster, history, MODEL, Program([Action("restore")], 1, read_only=True))
            assert await reader.changed.until(lambda reader=reader: reader.is_over, 4)  # type: ignore[misc]
        assert len(history.commits) == 1

    play(script, SHAPE)


def test_commits_keep_their_clock_though_the_leader_changes_more_often() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        start(cluster, history, [Action("snapshot", after_seconds=1)] * 100, commit_every=20)
        for _ in range(6):
            await asyncio.sleep(12)
            cluster.kill(leader := cluster.leader())
            cluster.start(leader)
        times = [0, *(each.time for each in history.commits)]
        assert len(times) == 4 and all(20 <= later - earlier < 26 for earlier, later in pairwise(times))
        assert not any(each.is_rescue for each in history.commits)

    play(script, SHAPE)


@pytest.mark.parametrize("mistake", MISTAKES)
def test_a_mistake_in_every_snapshot_is_not_silent(mistake: str) -> None:
    assert play(lambda cluster, history: check_mistake(cluster, history, mistake, has_snapshots=True), SHAPE).errors
