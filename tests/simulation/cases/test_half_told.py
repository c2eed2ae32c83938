"""The leader has told only some hosts that a snapshot is whole, and the next one comes after the deadline."""

import asyncio

import pytest

from shardline.errors import UnavailableError
from simulation.cases.test_from_memory import start, upload_seconds  # noqa: F401 (a fixture)
from simulation.cases.test_outages import step_of
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes, restored_step
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.serverless.story import tell
from simulation.snapshot_checks import launches_on

SHAPE = Shape(domains=3, hosts=2)
DEADLINE = 6


def has_been_told(cluster: Cluster, host: str) -> list[bool]:
    return [bool(part.status) for each in launches_on(cluster, host) for part in each.saves.own.values()]


async def half_told(cluster: Cluster, history: History, mirror: bool, *then: Action) -> Job:
    """Step 1 has its outcome, and steps 2 and 3 take the other arenas. The leader stays dead."""
    burst = [Action("snapshot"), Action("snapshot", after_seconds=1, waits=False), Action("snapshot")]
    program = Program([*burst, *then, FOR_GOOD], 2, mirror=mirror, save_deadline=DEADLINE, uses_all_hosts=True)
    await outcomes(job := Job(cluster, history, MODEL, program), 1)
    await asyncio.sleep(0.8)
    cluster.processes["agent@host1"].pause()  # so that one status has both steps
    await asyncio.sleep(0.5)
    cluster.network.cuts.append(({"coordinator0"}, {"host1"}))
    cluster.processes["agent@host1"].resume()
    await asyncio.sleep(0.5)
    cluster.power_off("coordinator0")
    cluster.network.cuts.clear()
    await asyncio.sleep(5 * DEADLINE)
    assert [has_been_told(cluster, host) for host in cluster.hosts] == [[True] * 3, [True, False, False]]
    return job


@pytest.mark.parametrize("mirror", [False, True])
def test_a_new_leader_fails_no_snapshot_before_it_has_heard_the_host_that_knows_it_whole(mirror: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await half_told(cluster, history, mirror)
        cluster.network.cuts += [({"coordinator0"}, {"host0"}), ({"host0"}, {"coordinator0"})]
        cluster.power_on("coordinator0")
        await asyncio.sleep(3)
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        await outcomes(job, 3)
        assert job.outcomes == ["held" if mirror else "staged"] * 6
        job.kill()
        assert await restored_step(cluster, history) == 3

    play(script, SHAPE)


@pytest.mark.parametrize("mirror", [False, True])
def test_no_rank_hears_an_outcome_before_a_leader_has_freed_an_arena_for_its_next_snapshot(mirror: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await half_told(cluster, history, mirror, Action("snapshot"))
        assert len(job.outcomes) == 2
        cluster.power_on("coordinator0")
        await outcomes(job, 4)
        assert job.outcomes == ["held" if mirror else "staged"] * 8

    play(script, SHAPE)


def keep_the_outcome_from(cluster: Cluster, host: str, step: int) -> None:
    """No answer of the present leader that has this step's outcome reaches the host."""

    async def call_in_vain(*arguments, **options):
        view = getattr(reply := await call(*arguments, **options), "view", None)
        if view and view.session == session:
            decided = [*view.outcomes, *(each for each in view.snapshots if each.outcome)]
            if any(each.attempt.step == step for each in decided):
                raise UnavailableError("The connection was lost.")
        return reply

    launch = launches_on(cluster, host)[-1]
    call, session, launch.group.call = launch.group.call, launch.view.session, call_in_vain


@pytest.mark.parametrize("is_held", [False, True])
@pytest.mark.parametrize("has_servers", [False, True])
@pytest.mark.usefixtures("upload_seconds")
def test_a_restart_gets_the_snapshot_that_only_a_lost_host_has_heard_to_be_held(has_servers, is_held) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("save"), Action("snapshot"), Action("snapshot", after_seconds=1), FOR_GOOD]
        *hosts, spare = cluster.hosts
        await outcomes(job := start(cluster, history, hosts, actions), 2)
        leader = next(who for _, who, text in cluster.trace if "committed step" in text).removeprefix("agent@")
        hosts.remove(told := "host0" if has_servers else leader)
        for host in hosts:
            keep_the_outcome_from(cluster, host, 3)
        assert await job.on_outcome.until(lambda: job.outcomes[6:] == ["held"], 5)
        cluster.power_off(leader), cluster.power_off(told), job.kill()
        for host in hosts:  # so that the restart is the first to reach the next leader
            cluster.processes[f"agent@{host}"].pause()
        if has_servers:
            cluster.power_on(leader)
        new = start(cluster, history, [spare], [Action("restore", is_held=is_held)])
        assert await new.changed.until(lambda: new.action == 0, 30)
        await asyncio.sleep(1)
        for host in hosts:
            cluster.processes[f"agent@{host}"].resume()
        assert await step_of(new, history, 200) == 3

    if has_servers:
        play(script, Shape(domains=3, hosts=4))
    else:
        tell(lambda story: script(story.cluster, story.history), hosts=4)


@pytest.mark.parametrize("late", [[], ["host1"], ["host2"]])
def test_a_later_snapshot_that_lacks_the_lost_host_does_not_take_the_place_of_that_one(late) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("save"), Action("snapshot", after_seconds=1, waits=False), Action("snapshot"), FOR_GOOD]
        await outcomes(job := start(cluster, history, cluster.hosts, actions), 1)
        keep_the_outcome_from(cluster, "host1", 2), keep_the_outcome_from(cluster, "host2", 2)
        cluster.network.delays["host0"] = 0.2  # so that step 3 is whole before step 2 is held
        assert await job.on_outcome.until(lambda: job.outcomes[3:] == ["held"], 10)
        cluster.power_off("coordinator0"), cluster.power_off("host0")
        cluster.network.cuts += [({"coordinator0"}, {*late}), ({*late}, {"coordinator0"})]
        cluster.power_on("coordinator0")
        await asyncio.sleep(25)  # the other workers hang in a collective
        cluster.network.cuts.clear(), cluster.network.retransmit(), job.kill()
        assert await restored_step(cluster, history) == 2

    play(script, Shape(domains=3, hosts=3))


def test_a_rank_soon_hears_of_a_failure_that_a_dead_leader_has_told_only_the_others() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("snapshot"), Action("snapshot", after_seconds=3, spoilt_by=0), FOR_GOOD]
        await outcomes(job := start(cluster, history, cluster.hosts, actions), 1)
        keep_the_outcome_from(cluster, "host1", 2)
        assert await job.on_outcome.until(lambda: len(job.outcomes) == 3, 5)
        cluster.power_off("coordinator0"), cluster.power_on("coordinator0")
        async with asyncio.timeout(60):
            await job.on_outcome.until(lambda: len(job.outcomes) == 4, None)

    play(script, SHAPE)


def test_a_rank_that_has_heard_of_a_failure_and_rolled_back_gets_the_others_no_error() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        snapshots = [Action("snapshot"), Action("snapshot", 3, spoilt_by=0), Action("snapshot", waits=False)]
        program = Program([*snapshots, Action("restore"), FOR_GOOD], 2, is_in_lockstep=False, uses_all_hosts=True)
        await outcomes(job := Job(cluster, history, MODEL, program), 1)
        keep_the_outcome_from(cluster, "host1", 2)
        assert await job.on_outcome.until(lambda: len(job.outcomes) == 3, 5)
        cluster.power_off("coordinator0"), cluster.power_on("coordinator0")
        await asyncio.sleep(60)
        assert not job.errors and job.action == 4

    play(script, SHAPE)
