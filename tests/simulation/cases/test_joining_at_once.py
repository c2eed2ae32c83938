"""A join waits for no timer, and a large launch still tells the leader of each host's workers in one message."""

import asyncio

import pytest

from shardline.agent.launch import HostLaunch
from simulation.cluster import Shape
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.serverless.story import tell
from simulation.stories import MODEL


@pytest.mark.parametrize("is_large", [False, True])
def test_a_host_reports_its_last_worker_at_once(is_large, monkeypatch):
    monkeypatch.setenv("LOCAL_WORLD_SIZE", "4" if is_large else "")
    add, describe, came, told = HostLaunch.add, HostLaunch._describe, {}, {}

    def note_worker(launch, *arguments):
        came[launch] = asyncio.get_running_loop().time()
        return add(launch, *arguments)

    def note_status(launch):
        told.setdefault(launch, {}).setdefault(len(launch.workers), asyncio.get_running_loop().time())
        return describe(launch)

    monkeypatch.setattr(HostLaunch, "add", note_worker)
    monkeypatch.setattr(HostLaunch, "_describe", note_status)

    async def script(cluster, history):
        await asyncio.sleep(5)  # until a coordinator leads
        job = Job(cluster, history, MODEL, Program([Action("save")], 12, uses_all_hosts=True))
        assert await job.changed.until(lambda: job.is_over, 20) and not job.errors
        assert len(came) == 3
        for launch, last_came in came.items():
            assert told[launch][4] - last_came < 0.1
            assert not is_large or len(told[launch]) <= 2

    play(script, Shape(domains=3, hosts=3, **{"group_ranks": 4} if is_large else {}))


def test_no_host_sits_out_its_head_start_once_another_leads(monkeypatch):
    monkeypatch.setattr("shardline.hosting.follower._FIRST_RANKS", 1)
    monkeypatch.setattr("shardline.hosting.follower._HEAD_START_SECONDS", 20)

    async def script(story):
        await story.commit(ranks=2, seconds=60)
        for host in story.cluster.training_hosts:
            story.cluster.kill(f"agent@{host}")
        began, job = story.cluster.loop.now, await story.commit(ranks=2, seconds=60)
        assert job.launch.admitted - began < 10

    tell(script)
