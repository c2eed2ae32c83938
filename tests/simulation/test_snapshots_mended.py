"""Bugs in snapshots that the simulator or a review has found. Each is cut down to the faults that matter."""

import asyncio

from simulation.cluster import Cluster, Shape
from simulation.faults import next_message
from simulation.history import History
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play

MODEL = Model("main")


def start(cluster: Cluster, history: History, *actions: Action) -> Job:
    """The job then goes on training for good, with one rank on each host."""
    program = Program([*actions, Action("snapshot", after_seconds=1e6)], len(cluster.hosts), uses_all_hosts=True)
    return Job(cluster, history, MODEL, program)


async def restored_step(cluster: Cluster, history: History) -> int | None:
    job = Job(cluster, history, MODEL, Program([Action("restore")], 2))
    assert await job.changed.until(lambda: job.is_over, 60) and not job.errors
    return version.step if (version := history.restores[-1].version) else None


def test_an_agent_and_its_replacement_do_not_count_as_two_hosts() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, Action("snapshot"), Action("snapshot", after_seconds=1))
        await job.on_outcome.until(lambda: len(job.outcomes) == 3, None)
        cluster.network.cuts.append(({"host0"}, {"host1", "host2"}))  # it can receive no more than a first packet
        cluster.network.cuts.append(({"host1", "host2"}, {"host0"}))
        await next_message(cluster, "BeginMirror", 5)
        for host in cluster.hosts:
            cluster.kill(f"agent@{host}")
        assert await job.on_outcome.until(lambda: len(job.outcomes) == 6, 20)
        assert job.outcomes == ["held"] * 3 + ["staged"] * 3

    play(script, Shape(domains=3, hosts=3))


def test_a_restart_does_not_take_a_failed_upload_for_a_lost_host() -> None:
    """The leader hears of the failure just before it looks at the restart's wait, which a second try would end."""

    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, Action("snapshot"))
        await job.on_outcome.until(lambda: job.outcomes == ["held"], None)
        cluster.etcd.write_seconds = 0.3
        for drive in cluster.drives.values():
            drive.sync_seconds, drive.fails_syncs = 1.5, True
        job.kill()
        restart = asyncio.create_task(restored_step(cluster, history))
        while not any("aborted step 1" in text for _, _, text in cluster.trace):
            await asyncio.sleep(0.1)
        for drive in cluster.drives.values():
            drive.sync_seconds, drive.fails_syncs = 0, False
        assert await restart == 1

    play(script, Shape(domains=3))
