"""Followers and branches under scripted faults, on servers and on a bucket."""

import asyncio
from functools import partial

import numpy as np
import pytest

from shardline.errors import RefusedError
from shardline.format.following import Cursor
from shardline.format.records import Parent
from shardline.objects.opening import make_store
from shardline.protocol.agent_api import AskToStartFrom
from shardline.protocol.coordinator_api import LaunchId, LaunchMember
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Remove
from shardline.runtime import clock
from simulation import stories
from simulation.cluster import Shape
from simulation.programs import Action, Job, Model, Program
from simulation.serverless import story as on_a_bucket
from simulation.worker import Worker

MAIN, BRANCH = Model("main"), Model("branch")
PIN_SECONDS = TIMEOUT = 60


@pytest.fixture(params=["servers", "bucket"])
def tell(request, monkeypatch):
    monkeypatch.setattr("shardline.coordinator.run.coordinator.PIN_SECONDS", PIN_SECONDS)

    def on_servers(script, seed=0):
        async def begin(story):
            story.start(*story.servers)
            await script(story)

        stories.tell(begin, Shape(3, coordinators=2, hosts=2, pin_seconds=PIN_SECONDS), seed)

    def in_a_bucket(script, seed=0):
        async def begin(story):
            await make_store(story.cluster.bucket.client())
            await script(story)

        on_a_bucket.tell(begin, seed=seed)

    return on_servers if request.param == "servers" else in_a_bucket


class Ranks:
    """A launch with one rank on each host."""

    async def join(self, story, run, read_only):
        async def join(rank, process):
            member = LaunchMember(clock.new_id(), rank, len(self.processes), read_only)
            await (worker := Worker(story.cluster, process, LaunchId(run, name), member, TIMEOUT)).join()
            return worker

        self._story, self.warnings, name = story, [], clock.new_name(4)
        self.processes = [story.cluster.new_process(f"{name}/{host}", host) for host in story.cluster.hosts[:2]]
        self._workers = await asyncio.gather(*(each.spawn(join(n, each)) for n, each in enumerate(self.processes)))
        return self

    def each(self, action):
        return [process.spawn(action(worker)) for process, worker in zip(self.processes, self._workers, strict=True)]

    def kill(self):
        for process in self.processes:
            process.kill()

    async def follow(self, every=1):
        async def read(worker):
            await asyncio.sleep(self._story.cluster.random.uniform(0, 2))
            pin = await worker.follow(state := MAIN.state(0, 0, 1, 0), cursor)
            if pin.checkpoint:
                versions = (each for each in self._story.history.versions.values() if each.step == pin.checkpoint.step)
                assert np.array_equal(state["w"].data, MAIN.state(0, 0, 1, [*versions][-1].number)["w"].data)
            return pin

        cursor = Cursor(every)
        while True:
            (pin,) = set(await asyncio.gather(*self.each(read)))
            self.warnings += filter(None, [pin.warning])
            cursor = cursor.at(pin.checkpoint.number, pin.checkpoint.step) if pin.checkpoint else cursor.waiting()
            if pin.checkpoint:
                yield pin.checkpoint.step


def train(story, count, seconds=1):
    return story.job(Action("restore"), *(Action("save", seconds) for _ in range(count)), ranks=2, keep_last=1)


def steps(story):
    return [each.step for each in story.auditor.runs[MAIN.run].checkpoints]


def replace_leader(story):
    if isinstance(story, stories.Story):
        story.restart(*story.cluster.coordinators)
    else:
        for host in story.cluster.hosts:
            story.cluster.agent(host)[0].kill()


async def remove_branch(story):
    if isinstance(story, stories.Story):
        await story.call(Remove(BRANCH.run, [], False, "run"), Done)
    else:
        story.auditor.expect_removal(BRANCH.run)
        await story.operator.remove_run(BRANCH.run)


def claim(ranks, step):
    return ranks.each(lambda worker: worker.change(partial(AskToStartFrom, parent=Parent(MAIN.run, step))))


@pytest.mark.parametrize("seed", range(2))
def test_a_slow_follower_misses_nothing_while_leaders_change(tell, seed):
    async def script(story):
        await story.finish(train(story, 1))
        loop = (ranks := await Ranks().join(story, MAIN.run, True)).follow(every=2)
        seen, job = [await anext(loop)], train(story, 11, seconds=3)
        while seen[-1] < 12:
            seen.append(await anext(loop))
            await asyncio.sleep(story.cluster.random.uniform(5, 20))
            replace_leader(story)
        await story.finish(job, 60)
        assert (seen, ranks.warnings) == ([1, 2, 4, 6, 8, 10, 12], [])

    tell(script, seed=seed)


def test_a_follower_outwaits_its_timeout_and_a_dead_one_spares_nothing(tell):
    async def script(story):
        loop = (ranks := await Ranks().join(story, MAIN.run, True)).follow()
        first = asyncio.ensure_future(anext(loop))
        await asyncio.sleep(70)
        await story.finish(train(story, 3))
        assert (await first, steps(story)) == (1, [1, 2, 3])
        ranks.kill()
        await asyncio.sleep(10)
        await story.finish(train(story, 1))
        assert steps(story) == [4]

    tell(script)


def test_a_follower_whose_hosts_are_lost_is_given_up_by_a_later_leader(tell):
    async def script(story):
        await story.finish(train(story, 1))
        ranks = await Ranks().join(story, MAIN.run, True)
        assert await anext(ranks.follow()) == 1
        for host in story.cluster.hosts:
            story.cluster.agent(host)[0].kill()
        ranks.kill()
        replace_leader(story)
        job = train(story, 8, seconds=12)
        await job.on_outcome.until(lambda: len(job.outcomes) == 4, PIN_SECONDS)
        assert steps(story) == [1, 2, 3]
        await story.finish(job, 120)
        assert steps(story) == [9]

    tell(script)


@pytest.mark.parametrize(("ending", "seed"), [("commit", 0), ("commit", 1), ("removal", 2)])
def test_a_dead_branch_keeps_its_step_until_it_commits_or_is_removed(tell, ending, seed):
    async def script(story):
        await story.finish(train(story, 1))
        claims = claim(ranks := await Ranks().join(story, BRANCH.run, False), 1)
        while not story.auditor.runs[BRANCH.run].branch_id:
            await asyncio.sleep(0.0005)
        replace_leader(story)
        await asyncio.gather(*claims)
        with pytest.raises(RefusedError, match="is being written"):
            await remove_branch(story)
        ranks.kill()
        await story.finish(train(story, 2, seconds=40), 120)
        assert steps(story) == [1, 3] and len(story.auditor.runs[MAIN.run].branches) == 1
        if ending == "commit":
            await story.finish(Job(story.cluster, story.history, BRANCH, Program([Action("save")], 1)))
        else:
            await remove_branch(story)
        replace_leader(story)
        await story.finish(train(story, 1), 60)
        assert steps(story) == [4] and not story.auditor.runs[MAIN.run].branches

    tell(script, seed=seed)


def test_a_follower_reads_the_steps_that_take_the_place_of_those_which_a_forced_recovery_has_lost():
    async def script(story):
        await story.begin()
        loop = (ranks := await Ranks().join(story, MAIN.run, True)).follow()
        assert await anext(loop) == 1
        await asyncio.sleep(5)
        story.kill("node3", "node4")
        await asyncio.sleep(10)
        await story.finish(train(story, 2))
        assert [await anext(loop), await anext(loop)] == [2, 3]
        story.kill(*story.servers)
        story.put_back({})
        story.start("coordinator0", "node3", "node4")
        await asyncio.sleep(5)
        assert (await story.recover(force=True)).is_done
        assert [await story.commits(step) for step in (2, 3, 4)] == [True] * 3
        async with asyncio.timeout(TIMEOUT):
            assert [await anext(loop) for _ in range(3)] == [2, 3, 4]
        (warning,) = ranks.warnings
        assert "forced recovery" in warning

    stories.tell(script, Shape(5, hosts=2))
