"""A restart gives a minute only to hosts that may have a held snapshot."""

import asyncio

import pytest
from open_bugs import beside_a_control, demand

from shardline.coordinator.records.hosts import recorded
from simulation.cases.test_outages import change_leader, cut_off, restart, step_of
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes, start
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.stories import Story, tell

SHAPE = Shape(domains=3, hosts=3)


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_refused_start_under_the_name_of_a_job_that_has_closed_does_not_delay_the_next(ranks: int) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        cluster.hosts = ["host0"]
        job = Job(cluster, history, MODEL, Program([Action("restore"), Action("snapshot")], ranks))
        assert await job.changed.until(lambda: job.is_over, 10) and not job.errors
        await asyncio.sleep(1)
        cluster.hosts = ["host1"]
        stranger = Job(cluster, history, MODEL, Program([Action("restore")], ranks, reuses=job.launch.name))
        assert await stranger.changed.until(lambda: stranger.is_over, 10) and stranger.errors
        await asyncio.sleep(1)
        cluster.hosts = ["host0"]
        assert await step_of(restart(cluster, history), history, 5) == 1

    play(script, SHAPE)


def test_a_refused_start_under_the_name_of_a_dead_job_leaves_its_hosts_in_the_record() -> None:
    """The leader finds a host that does not call only at its recorded address."""

    async def script(story: Story) -> None:
        cluster, history = story.cluster, story.history
        cluster.start_servers()
        cluster.hosts = ["host0"]
        job = start(cluster, history, [Action("save"), Action("snapshot"), FOR_GOOD])
        await outcomes(job, 2)
        cut_off(cluster, ["host0"])
        job.kill()
        change_leader(cluster)
        await asyncio.sleep(3)
        cluster.hosts = ["host1"]
        stranger = Job(cluster, history, MODEL, Program([Action("restore")], 1, reuses=job.launch.name))
        assert await stranger.changed.until(lambda: stranger.is_over, 10) and stranger.errors
        await asyncio.sleep(1)
        assert story.auditor
        assert [each.name for each in recorded(story.auditor.runs[MODEL.run].launches[0])] == ["host0"]

    tell(script, SHAPE)


@beside_a_control("witness", "stays", "stops", "loses power", reason="A census forgets what a host has answered.")
def test_a_host_that_has_shown_that_a_snapshot_is_not_held_need_not_stay(witness: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("save"), Action("snapshot", after_seconds=1), FOR_GOOD])
        await outcomes(job, 1)
        cluster.network.cuts.append((set(cluster.hosts), set(cluster.hosts)))
        assert await outcomes(job, 2) == ["committed", "staged"]
        cluster.power_off("host2")
        job.kill()
        cluster.network.cuts.clear()
        change_leader(cluster)
        await asyncio.sleep(3)
        if witness == "stops":
            cluster.stop_agent("host0")
        await asyncio.sleep(5)
        cluster.hosts = ["host1"]
        new = restart(cluster, history)
        await asyncio.sleep(3)
        if witness == "loses power":
            cluster.power_off("host0")
        began = cluster.loop.now
        assert await step_of(new, history, 90) == 1
        demand(cluster.loop.now - began < 20, f"the restart waited for {cluster.loop.now - began:.0f} s")

    play(script, SHAPE)
