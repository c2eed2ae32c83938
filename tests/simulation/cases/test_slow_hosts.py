"""A slow host slows snapshots down and is named, but does not end their protection. A step takes 10 s."""

import asyncio

import pytest

from shardline.agent.save.upload import Uploader
from shardline.protocol.operator_api import GetStatus, Status
from shardline.protocol.peer_api import BeginMirror, GetBlocks
from simulation.cases.test_kept import call
from simulation.cases.test_outages import restart, step_of, warnings_of
from simulation.cases.test_snapshots import MODEL, outcomes, start
from simulation.cluster import Cluster, Shape
from simulation.faults import slow_down
from simulation.history import History
from simulation.programs import Action, Job, Program
from simulation.scenario import play

SHAPE = Shape(domains=3, hosts=6, coordinators=2)
SICK = "host1"


async def train(cluster: Cluster, history: History, commit_every: float = 1200) -> Job:
    """Return as the second step is held."""
    job = start(cluster, history, [Action("snapshot", 10, waits=False)] * 100, commit_every)
    assert await outcomes(job, 2) == ["held", "held"]
    return job


def newest(history: History, job: Job, status: str | None = None) -> int:
    own = (each for each in history.versions.values() if each.launch is job.launch)
    return max(each.step for each in own if status is None or any(one.status == status for one in each.calls))


async def most_steps_at_risk(history: History, job: Job, seconds: int) -> int:
    behind = []
    for _ in range(seconds):
        await asyncio.sleep(1)
        behind.append(newest(history, job) - newest(history, job, "held"))
    return max(behind)


async def warnings(cluster: Cluster, code: str) -> list[str]:
    status = await call(cluster, GetStatus(), Status)
    return [each.cause for each in status.warnings if each.code == code]


async def named(cluster: Cluster) -> list[str]:
    """The hosts that `status` blames."""
    causes = "".join(await warnings(cluster, "slow_host"))
    return [host for host in cluster.hosts if f"host {host!r}" in causes]


def restart_without(host: str, cluster: Cluster, history: History) -> Job:
    cluster.hosts.remove(host)
    job = restart(cluster, history)
    cluster.hosts.append(host)
    return job


@pytest.mark.parametrize(("way", "steps"), [("both ways", 16), ("sending", 16), ("receiving", 2)])
def test_snapshots_are_held_at_its_pace_and_it_is_named_until_it_is_well(way: str, steps: int) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await train(cluster, history)
        slow_down(cluster, SICK, way, 70)
        await asyncio.sleep(20)
        assert await named(cluster) == [SICK]
        assert await most_steps_at_risk(history, job, 240) <= steps
        assert await named(cluster) == [SICK]
        assert not history.commits  # a job that skips snapshots does not count as hung
        slow_down(cluster, SICK, way, 0)
        await asyncio.sleep(30)
        assert await named(cluster) == [] and await most_steps_at_risk(history, job, 30) <= 1

    play(script, SHAPE)


@pytest.mark.parametrize("hosts", [2, 3, 6])
def test_its_death_costs_the_steps_of_two_mirrors(hosts: int) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await train(cluster, history)
        slow_down(cluster, SICK, "both ways", 70)
        await asyncio.sleep(165)
        assert SICK in await named(cluster)
        cluster.power_off(SICK)
        job.kill()
        assert await step_of(restart(cluster, history), history, 30) >= newest(history, job) - 15

    play(script, Shape(domains=3, hosts=hosts))


def test_its_mirror_goes_on_under_a_new_leader() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await train(cluster, history)
        slow_down(cluster, SICK, "sending", 70)
        await asyncio.sleep(50)
        cluster.power_off(cluster.leader())
        await asyncio.sleep(40)
        assert newest(history, job, "held") == 3

    play(script, SHAPE)


@pytest.mark.parametrize("others_count", [1, 5])
def test_a_host_that_takes_no_connections_is_passed_over(others_count: int) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await train(cluster, history)
        del cluster.network.servers[next(each for each in cluster.network.servers if each.startswith(SICK))]
        cluster.network.reset(SICK)
        await asyncio.sleep(20)
        assert SICK in await named(cluster)
        if others_count == 1:
            assert job.outcomes[-1] == "staged"
        else:
            assert await most_steps_at_risk(history, job, 100) <= 1 and await named(cluster) == [SICK]
        cluster.power_off("host0")
        job.kill()
        assert await step_of(restart(cluster, history), history, 30) >= newest(history, job, "held")

    play(script, Shape(domains=3, hosts=1 + others_count))


@pytest.mark.parametrize("trouble", ["reaches no partner", "paused"])
def test_a_host_whose_part_gets_nowhere_is_named(trouble: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await train(cluster, history)
        if trouble == "paused":
            cluster.processes[f"agent@{SICK}"].pause()
        else:
            cluster.network.cuts.append(({SICK}, set(cluster.hosts)))
        await asyncio.sleep(25)
        assert await named(cluster) == [SICK]

    play(script, SHAPE)


@pytest.mark.parametrize("seconds_before", [0, 11, 100])
def test_a_restart_that_leaves_it_out_does_not_wait_for_it(seconds_before: float) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await train(cluster, history)
        slow_down(cluster, SICK, "both ways", 140)
        await asyncio.sleep(seconds_before)
        job.kill()
        assert await step_of(new := restart_without(SICK, cluster, history), history, 8) == 2
        assert bool(seconds_before) == any(f"needs host {SICK!r}" in each for each in warnings_of(cluster, new))

    play(script, SHAPE)


def test_nor_does_it_wait_under_a_new_leader_for_a_commit_that_needs_the_host() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await train(cluster, history, commit_every=1)
        slow_down(cluster, SICK, "sending", 140)
        await asyncio.sleep(25)
        cluster.power_off(cluster.leader())
        job.kill()
        assert await step_of(restart_without(SICK, cluster, history), history, 45) >= 2

    play(script, SHAPE)


def test_a_host_that_must_stop_is_not_taken_for_sick_and_its_notice_is_not_spent_on_two_commits(monkeypatch) -> None:
    async def upload_slowly(*arguments):
        await asyncio.sleep(30)
        return await upload(*arguments)

    upload = Uploader.upload
    monkeypatch.setattr(Uploader, "upload", upload_slowly)

    async def script(cluster: Cluster, history: History) -> None:
        job = await train(cluster, history)
        slow_down(cluster, SICK, "sending", 8)  # its mirror shares the link with the restart's reads
        await asyncio.sleep(10.5)
        job.kill()
        cluster.stop_agent(SICK)
        new = restart_without(SICK, cluster, history)
        await asyncio.sleep(3)
        slow_down(cluster, SICK, "sending", 0)
        assert await step_of(new, history, 30) == 3
        assert [each.attempt.step for each in history.commits] == [3]

    play(script, SHAPE)


@pytest.mark.parametrize("seed", range(6))
def test_a_restart_that_leaves_it_out_reads_its_part_from_the_mirror(seed: int) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job, asked = await train(cluster, history), []
        slow_down(cluster, SICK, "both ways", 140)
        await asyncio.sleep(14)
        job.kill()
        for drive in cluster.drives.values():
            drive.sync_seconds = 0.1
        cluster.taps.append(lambda _, host, message: isinstance(message, GetBlocks) and asked.append(host))
        cluster.hosts.remove(SICK)
        new = Job(cluster, history, MODEL, Program([Action("restore", is_held=True)], 3, uses_all_hosts=True))
        cluster.hosts.append(SICK)
        assert await step_of(new, history, 10) == 2
        assert asked and SICK not in asked

    play(script, Shape(domains=3, hosts=4, racks=("a", "b", "a", "b")), seed)


def test_its_partner_begins_no_vain_mirror_while_a_restart_that_leaves_it_out_needs_that_link(monkeypatch) -> None:
    monkeypatch.setattr(Uploader, "upload", lambda *_: asyncio.sleep(999))

    async def script(cluster: Cluster, history: History) -> None:
        job, begun = await train(cluster, history), []
        slow_down(cluster, SICK, "both ways", 140)
        await asyncio.sleep(10.5)
        job.kill()
        cluster.taps.append(lambda by, _, message: isinstance(message, BeginMirror) and begun.append(by.machine))
        cluster.hosts.remove(SICK)
        Job(cluster, history, MODEL, Program([Action("restore")], 5, uses_all_hosts=True))
        await asyncio.sleep(8)
        assert set(begun) <= {SICK}

    play(script, SHAPE)
