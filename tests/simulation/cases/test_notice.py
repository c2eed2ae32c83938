"""All agents get SIGTERM just as one host's link turns slow. The storage needs 30 s for a commit, and a link 6 s."""

import asyncio
from collections import Counter

import pytest

from shardline.agent.save.upload import Uploader
from shardline.tiers.stats import STORAGE
from simulation.cases.test_outages import restart, step_of
from simulation.cases.test_slow_hosts import SHAPE, SICK, newest, train
from simulation.cases.test_snapshots import MODEL
from simulation.faults import slow_down
from simulation.programs import Action, Job, Program
from simulation.scenario import play

COMMIT_SECONDS, LINK_SECONDS, TICK = 30, 6, 0.25


@pytest.fixture
def links(monkeypatch):
    """By host, the seconds that its link needs for a part. Uploads share the links and the storage evenly."""

    async def write_at_the_pace_of_the_links(self, save, sealed, first_segment, stats):
        sending[host := self._context.host] += 1
        try:
            share = 0.0
            while share < 1:
                await asyncio.sleep(TICK)
                in_storage = COMMIT_SECONDS * sending.total() / SHAPE.hosts
                before, share = share, share + TICK / max(seconds.get(host, LINK_SECONDS) * sending[host], in_storage)
                stats.add(STORAGE, int(share * sealed.seal.size) - int(before * sealed.seal.size))
        finally:
            sending[host] -= 1
        return await write(self, save, sealed, first_segment, stats)

    write, sending, seconds = Uploader._write, Counter(), {}
    monkeypatch.setattr(Uploader, "_write", write_at_the_pace_of_the_links)
    return seconds


async def preempt(cluster, job, grace):
    job.kill()
    await asyncio.sleep(0.2)
    agents = [cluster.stop_agent(host) for host in cluster.hosts]
    await asyncio.sleep(grace)
    for agent in agents:
        agent.kill()
    slow_down(cluster, SICK, "both ways", 0)


@pytest.mark.parametrize("part_seconds", [70, 600])
@pytest.mark.parametrize("staged", [2, 3])
def test_the_held_snapshot_is_committed_within_the_grace_of_one_and_a_half_commits(links, staged, part_seconds):
    async def script(cluster, history):
        job = await train(cluster, history)
        for host in cluster.hosts:
            cluster.network.slow_receivers[host] = LINK_SECONDS
        slow_down(cluster, SICK, "both ways", links.setdefault(SICK, part_seconds))
        await asyncio.sleep(10.5 * (staged - 2))
        assert (newest(history, job), newest(history, job, "held")) == (staged, 2)
        await preempt(cluster, job, 1.5 * COMMIT_SECONDS)
        cluster.network.slow_receivers.clear()
        assert await step_of(restart(cluster, history), history, 30) == 2

    play(script, SHAPE)


def test_the_snapshot_whose_mirror_the_notice_has_cut_short_is_committed_next_if_the_grace_allows(links):
    async def script(cluster, history):
        job = await train(cluster, history)
        slow_down(cluster, SICK, "receiving", 1.5)
        await asyncio.sleep(10.5)
        for host in cluster.hosts:
            cluster.stop_agent(host)
        await asyncio.sleep(5)
        assert (newest(history, job, "staged"), newest(history, job, "held")) == (3, 2)
        await preempt(cluster, job, 2 * COMMIT_SECONDS)
        assert [each.attempt.step for each in history.commits] == [2, 3]

    play(script, SHAPE)


@pytest.mark.parametrize(("is_left_out", "step", "commits"), [(True, 2, 1), (False, 3, 2)])
def test_a_restart_waits_for_that_second_commit_only_if_it_keeps_the_hosts_that_stop(links, is_left_out, step, commits):
    async def script(cluster, history):
        job = await train(cluster, history)
        slow_down(cluster, SICK, "receiving", 1.5)
        await asyncio.sleep(10.5)
        job.kill()
        for host in (hosts := cluster.hosts)[2:]:
            cluster.stop_agent(host)
        await asyncio.sleep(1)
        slow_down(cluster, SICK, "receiving", 0)
        cluster.hosts = hosts[:2] if is_left_out else hosts
        new = Job(
            cluster, history, MODEL, Program([Action("restore")], len(cluster.hosts), uses_all_hosts=True, timeout=600)
        )
        cluster.hosts = hosts
        assert await step_of(new, history, commits * COMMIT_SECONDS + 5) == step

    play(script, SHAPE)
