"""Bugs in snapshots that the simulator or a review has found. Each is cut down to the faults that matter."""

import asyncio

from simulation.cluster import Cluster, Shape
from simulation.faults import next_message
from simulation.history import History
from simulation.programs import Action
from simulation.scenario import play
from simulation.test_snapshots import FOR_GOOD, outcomes, restored_step, start


def test_an_agent_and_its_replacement_do_not_count_as_two_hosts() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("snapshot"), Action("snapshot", after_seconds=1), FOR_GOOD])
        await outcomes(job, 1)
        cluster.network.cuts.append(({"host0"}, {"host1", "host2"}))
        await next_message(cluster, "BeginMirror", 5)
        for host in cluster.hosts:
            cluster.kill(f"agent@{host}")
        assert await outcomes(job, 2) == ["held", "staged"]

    play(script, Shape(domains=3, hosts=3))


def test_a_restart_does_not_take_a_failed_upload_for_a_lost_host() -> None:
    """The leader hears of the failure just before it looks at the restart's wait, which a second try would end."""

    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("snapshot"), FOR_GOOD])
        await outcomes(job, 1)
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


def test_snapshots_after_different_numbers_of_restores_stop_the_job_at_once() -> None:
    """The leader took those of the ranks that were behind for a rollback, so only the deadline ended the others."""

    async def script(cluster: Cluster, history: History) -> None:
        snapshots = [Action("snapshot", after_seconds=2, waits=False)] * 20
        job = start(cluster, history, [Action("restore"), Action("restore", only_by=1), *snapshots])
        assert await job.changed.until(lambda: job.errors, 8)
        assert "different numbers of restores" in job.errors[0]

    play(script, Shape(domains=3, hosts=2))
