"""`rm --all` gives up a dead job's snapshot wherever that is stuck, and `rm --lost` never does."""

import asyncio
from unittest import mock

import pytest

from shardline.coordinator.run.handlers import RunHandlers
from shardline.errors import RefusedError
from shardline.format.records import SaveId
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Remove, Rewind
from simulation.cases.test_outages import cut_off, set_full
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes
from simulation.cluster import Shape
from simulation.programs import Action
from simulation.serverless import story as serverless
from simulation.serverless.cluster import NEAR_DESK
from simulation.snapshot_checks import launches_on
from simulation.stories import Story, tell


@pytest.mark.parametrize(("trouble", "commits"), [("full disks", 0), ("full disks", 1), ("silent hosts", 0)])
def test_a_run_can_be_removed_though_a_dead_job_s_snapshot_cannot_commit(trouble: str, commits: int) -> None:
    async def script(story: Story) -> None:
        cluster, serials = story.cluster, [1] * commits
        story.start(*story.servers)
        job = story.job(*[Action("save")] * commits, Action("snapshot"), FOR_GOOD, ranks=2)
        assert (await outcomes(job, commits + 1))[-1] == "held"
        if trouble == "full disks":
            set_full(cluster, True)
        else:
            cut_off(cluster, cluster.hosts)
        if commits:
            await asyncio.sleep(90)
            with pytest.raises(RefusedError, match="is being written"):
                await story.call(Remove(MODEL.run, serials, True, "run"), Done)
        job.kill()
        await asyncio.sleep(90)
        for is_dry_run in (True, False):
            await story.call(Remove(MODEL.run, serials, is_dry_run, "run"), Done)
        heal(cluster)
        await asyncio.sleep(30)
        assert not any(launches_on(cluster, host) for host in cluster.hosts)
        assert await story.steps() == []

    tell(script, Shape(domains=3, hosts=2))


@pytest.mark.parametrize("do_hosts_return", [True, False])
def test_giving_up_the_latest_step_as_lost_ends_no_held_snapshot(do_hosts_return: bool) -> None:
    async def script(story):
        def ask(request):
            return story.operator.run(lambda router: router.call(request, Done, 120), NEAR_DESK)

        cluster = story.cluster
        job = story.job(Action("save"), Action("save"), Action("snapshot"), FOR_GOOD, ranks=2, keep_last=5)
        assert (await outcomes(job, 3))[-1] == "held"
        remove = Remove(serverless.RUN, [story.entry.run.checkpoints[-1].serial], False, "lost")
        for agent in (agents := [cluster.processes[f"agent@{host}"] for host in cluster.training_hosts]):
            agent.pause()
        job.kill()
        with pytest.raises(RefusedError, match="may hold a snapshot"):
            await ask(remove)
        if do_hosts_return:
            for agent in agents:
                agent.resume()
            await story.until(lambda: 3 in story.steps(), 120, "the rescue")
        else:
            await ask(Rewind(serverless.RUN, 1, False))
        story.auditor.removals[SaveId(serverless.RUN, *remove.serials)] += 1
        await ask(remove)
        assert story.steps() == ([1, 3] if do_hosts_return else [1])

    with mock.patch.object(RunHandlers, "_require_lost"):  # the checkers would object to a real loss
        serverless.tell(script)
