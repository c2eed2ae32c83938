"""Scripted faults around a job's archive, on a bucket and on servers. The archive is a second bucket."""

import asyncio
from collections import Counter
from functools import partial
from unittest import mock

import pytest

from shardline.admin.access import Storage
from shardline.admin.archive import StoreAsArchive
from shardline.admin.transfer.copying import copy
from shardline.admin.verification import reading_from, verify
from shardline.agent.archiver import Archiver
from shardline.agent.server import Agent
from shardline.catalog.run_log import RunLog
from shardline.coordinator.records import rules
from shardline.coordinator.records.interface import copy_of
from shardline.coordinator.status import copies
from shardline.errors import UnavailableError
from shardline.format.records import Checkpoint
from shardline.format.segments import Segment
from shardline.objects.opening import make_store
from shardline.objects.patient import Patient
from shardline.protocol.agent_api import ArchiveSettings
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Keep
from shardline.runtime import clock
from shardline.worker.link.protocol import WorkerProtocol
from simulation import stories
from simulation.cases.test_kept import call
from simulation.cluster import Shape
from simulation.loop import Loop
from simulation.objects import STORM, FakeBucket, FakeObjects, Weather
from simulation.programs import Action, Job, Model, Program
from simulation.serverless import story as on_a_bucket
from simulation.serverless.cluster import BucketCluster
from simulation.travels import _Travels

RUN = "main"
DEAD = Weather(refused=1)


class _Connection(FakeObjects):
    def __init__(self, archive):
        super().__init__(archive.bucket)
        self._archive = archive

    async def put(self, name, *content):
        self._archive.puts[host := clock.CURRENT.get().machine] += 1
        await self._archive.before_put(host)
        await super().put(name, *content)


class Archive:
    """Every job of the story has it. No worker checks it at the start, so the first copy makes the store."""

    def __init__(self, story, monkeypatch):
        self.cluster, self.puts = story.cluster, Counter()
        self.bucket = FakeBucket(self.cluster.random, "s3://simulated/archive")
        self.before_put = lambda host: asyncio.sleep(0.5)
        self._patch = monkeypatch.setattr
        for module in "simulation.cluster", "simulation.serverless.cluster":
            self._patch(f"{module}.Agent", partial(Agent, open_archive=self._open))

    def make(self, every):
        settings = ArchiveSettings(self.bucket.address, every)
        self._patch("simulation.worker.WorkerProtocol", partial(WorkerProtocol, archive=settings))
        return self

    async def run(self):
        return (await RunLog(Patient(self.bucket.client()), RUN).newest()).run

    async def until_has(self, step, seconds):
        """Return its steps, once that one is the latest. Every byte of it must be intact."""
        async with asyncio.timeout(seconds):
            while (steps := [each.step for each in (await self.run()).checkpoints])[-1:] != [step]:
                await asyncio.sleep(1)

        async def check():
            async with Storage(objects := Patient(self.bucket.client()), 30).connect() as router:
                return await verify(router, RUN, step, lambda *_: None, reading_from(objects))

        found = await (process := self.cluster.new_process(f"verify{clock.now()}", "desk")).spawn(check())
        process.kill()
        assert found.bytes_read and not found.damaged
        return steps

    def _open(self, settings):
        return StoreAsArchive(settings, Patient(_Connection(self), 10))


def saves(count, seconds):
    return [Action("restore"), *(Action("save", seconds) for _ in range(count))]


def troubles(story):
    return [each.cause for each in copies.warnings({RUN: story.entry.run})]


@pytest.mark.parametrize("seed", range(3))
def test_all_hosts_write_it_at_most_so_often_and_it_gets_the_last_commit(monkeypatch, seed):
    async def script(story):
        archive = Archive(story, monkeypatch).make(every=100)
        archive.bucket.weather = STORM if seed else Weather()
        await story.finish(story.job(*saves(12, 20), ranks=6, keep_last=9), 300)
        steps = await archive.until_has(12, 100)
        assert steps[0] == 1 and 3 <= len(steps) <= 4 and len(archive.puts) == 3
        await story.until(lambda: story.entry.run.launches[0].has_ended, 30, "the launch's end")
        assert not any(each.pins for each in story.entry.run.launches)

    on_a_bucket.tell(script, hosts=3, seed=seed)


def test_in_one_that_exists_a_job_writes_only_within_its_run(monkeypatch):
    async def script(story):
        archive, tops = Archive(story, monkeypatch).make(every=100), set()
        await make_store(archive.bucket.client())
        archive.bucket.on_change = lambda name, _: tops.add(name.partition("/")[0])
        await story.commit()
        await archive.until_has(1, 100)
        assert tops == {RUN}

    on_a_bucket.tell(script)


def test_a_job_whose_hosts_have_combiners_writes_it_too(monkeypatch):
    async def script(story):
        archive = Archive(story, monkeypatch).make(every=100)
        await story.finish(story.job(*saves(3, 20), ranks=8), 100)
        assert await archive.until_has(3, 100) == [1, 3] and not troubles(story)

    on_a_bucket.tell(script, hosts=4, group_ranks=4)


@pytest.mark.parametrize("ailment", ["dead", "hung", "slow"])
def test_a_sick_one_is_said_holds_nothing_up_and_catches_up(monkeypatch, ailment):
    async def script(story):
        archive = Archive(story, monkeypatch).make(every=30)
        if ailment == "slow":
            archive.before_put = lambda host: asyncio.sleep(400)
        else:
            archive.bucket.weather = DEAD if ailment == "dead" else Weather(seconds=(500, 500))
        actions = [Action("snapshot" if number % 2 else "save", 20) for number in range(1, 41)]
        job, most_saves, longest, last = story.job(Action("restore"), *actions, ranks=2), 0, 0, clock.now()
        while len(job.outcomes) < 2 * 35:
            count = len(job.outcomes)
            await story.until(lambda count=count: len(job.outcomes) > count, 25, "a call")
            most_saves = max(most_saves, len(rules.readable(story.entry.run)))
            longest, last = max(longest, clock.now() - last), clock.now()
        assert set(job.outcomes) == {"committed", "held"} and longest < 23 and most_saves <= 3
        (trouble,) = troubles(story)
        assert ("too slow" if ailment == "slow" else "fails") in trouble
        archive.bucket.weather, archive.before_put = Weather(), lambda host: asyncio.sleep(0)
        await story.finish(job, 200)
        await archive.until_has(40, 400)
        await story.until(lambda: not troubles(story), 10, "the end of the warning")

    on_a_bucket.tell(script)


@pytest.mark.parametrize("victim", range(3))
def test_the_rescue_is_archived_whichever_host_is_lost_in_a_copy(monkeypatch, victim):
    """One of them has the leader, and one is the archivist."""

    async def script(story):
        archive = Archive(story, monkeypatch).make(every=3600)
        archive.before_put = lambda host: asyncio.sleep(8)
        job = story.job(*saves(1, 0), Action("snapshot", 1), Action("snapshot", 500), ranks=3)
        await story.until(lambda: archive.puts and "held" in job.outcomes, 10, "the copy's start")
        story.cluster.power_off(story.cluster.hosts[victim])
        job.kill()
        await archive.until_has(2, 150)
        assert story.steps() == [1, 2] and not troubles(story)

    on_a_bucket.tell(script, hosts=3)


def test_a_new_leader_costs_a_copy_no_finished_segment(monkeypatch):
    async def script(story):
        archive = Archive(story, monkeypatch).make(every=3600)
        archive.before_put = lambda host: asyncio.sleep(40 if host == story.cluster.hosts[0] else 1)
        story.start(*story.servers)
        story.job(*saves(1, 0), Action("save", 500), ranks=3)
        await asyncio.sleep(15)
        assert archive.puts and not (await archive.run()).checkpoints
        story.kill(story.cluster.leader())
        await archive.until_has(1, 150)
        assert "archive_failing" not in await story.problems() and archive.puts.total() <= 3 + 1 + 2

    stories.tell(script, Shape(domains=3, coordinators=2, hosts=3))


def test_it_follows_a_rewind_and_a_job_that_was_replaced_cannot_undo_that(monkeypatch):
    async def script(story):
        archive = Archive(story, monkeypatch).make(every=1)
        old, new = story.cluster.hosts
        story.job(*saves(3, 10), Action("save", 900), hosts=[old], keep_last=9)
        await archive.until_has(2, 30)
        archive.before_put = lambda host: asyncio.sleep(30 if host == old else 0)
        await story.until(lambda: story.steps() == [1, 2, 3], 20, "the third commit")
        await asyncio.sleep(3)
        await story.finish(story.job(Action("rewind", step=1), hosts=[new], keep_last=9))
        await archive.until_has(1, 20)
        await asyncio.sleep(200)
        run = await archive.run()
        assert [each.step for each in run.checkpoints] == [2, 1] and not run.arrivals

    on_a_bucket.tell(script)


def test_it_takes_nothing_more_from_the_first_store_once_a_job_has_gone_on_in_it(monkeypatch):
    async def script(story):
        archive = Archive(story, monkeypatch).make(every=1)
        story.job(*saves(2, 30), Action("save", 900))
        await archive.until_has(1, 60)
        log = RunLog(archive.bucket.client(), RUN)
        await asyncio.sleep(5)
        draft = copy_of(entry := await log.newest())
        own = Checkpoint(draft.run.next_serial, 7, 0, 1, 1, (Segment(7, 1, 1, 0),))
        rules.add_checkpoint(draft.run, own, rules.Intent())
        assert (await log.append(entry, draft))[0]
        await story.until(lambda: troubles(story), 60, "the refusal")
        assert "does not continue" in troubles(story)[0]
        assert [each.step for each in (await archive.run()).checkpoints] == [1, 7]

    on_a_bucket.tell(script)


@pytest.mark.parametrize("last", ["save", "snapshot"])
def test_a_restart_does_not_wait_for_the_dead_job_s_copy(monkeypatch, last):
    async def script(story):
        archive = Archive(story, monkeypatch).make(every=3600)
        archive.before_put = lambda host: asyncio.sleep(20)
        job = story.job(*saves(1, 0), Action(last, 1), Action(last, 500), ranks=2)
        await story.until(lambda: len(job.outcomes) == 4, 10, "the second call")
        job.kill()
        restart = story.job(*saves(1, 0), ranks=2)
        assert set(await story.finish(restart, seconds=4)) == {"committed"} and story.restored(restart) == [2, 2]
        await archive.until_has(3, 150)
        await asyncio.sleep(10)
        assert not (await archive.run()).arrivals and not any(each.pins for each in story.entry.run.launches)

    on_a_bucket.tell(script)


def test_it_takes_copies_again_after_a_job_was_killed_in_it():
    async def script():
        first, archive, _ = (travels := _Travels(cluster)).stores
        cluster.bucket, cluster.store = archive.bucket, archive.bucket.address
        job = Job(cluster, travels.history, Model(RUN), Program([*saves(1, 0), Action("save", 9999)], 2))
        assert await job.changed.until(lambda: job.outcomes, 30)
        await travels._stop_all()

        async def copy_back():
            async with archive.access().connect() as router:
                await copy(router, first.access(), RUN, None, lambda *_: None)

        def open_archive(settings):
            return StoreAsArchive(settings, Patient(archive.bucket.client(), 10))

        await travels._command(copy_back)
        cluster.bucket, cluster.store = first.bucket, first.bucket.address
        settings = ArchiveSettings(archive.bucket.address, 0)
        with (
            mock.patch("simulation.serverless.cluster.Agent", partial(Agent, open_archive=open_archive)),
            mock.patch("simulation.worker.WorkerProtocol", partial(WorkerProtocol, archive=settings)),
        ):
            Job(cluster, travels.history, Model(RUN), Program([*saves(1, 0), Action("save", 9999)], 2))
            await asyncio.sleep(300)
        assert [each.step for each in await archive.checkpoints()] == [1, 2]

    (cluster := BucketCluster(Loop(0), 2)).loop.run(script())


def test_a_commit_during_the_copy_of_a_rewind_s_target_causes_no_refusal(monkeypatch):
    async def script(story):
        archive = Archive(story, monkeypatch).make(every=1)
        for step in 1, 2:
            await story.finish(story.job(*saves(1, 0)))
            await archive.until_has(step, 30)
        monkeypatch.setattr(StoreAsArchive, "prepare", lambda *_: asyncio.sleep(20))
        story.job(Action("rewind", step=1), Action("save", 10), Action("save", 900))
        for _ in range(100):
            await asyncio.sleep(1)
            assert not troubles(story)
        assert (await archive.run()).checkpoints[-1].identity == story.entry.run.checkpoints[-1].identity

    on_a_bucket.tell(script)


async def with_older_tries(story, monkeypatch, kept, every):
    """The archive has steps 1 to 3. The store has saved 2 and 3 again, and is at step 4."""
    archive = Archive(story, monkeypatch).make(every=1)
    story.start(*story.servers)
    await story.finish(story.job(*saves(3, 20), keep_last=99), 100)
    assert await archive.until_has(3, 60) == [1, 2, 3]
    monkeypatch.setattr("simulation.worker.WorkerProtocol", WorkerProtocol)
    await story.finish(story.job(Action("rewind", step=1), *saves(3, 1)[1:], keep_last=99))
    for step in kept:
        await call(story.cluster, Keep(RUN, step, True), Done)
    return archive.make(every)


def test_the_last_commit_does_not_wait_for_the_copy_of_an_earlier_step(monkeypatch):
    async def script(story):
        archive = await with_older_tries(story, monkeypatch, [2], every=3600)
        archive.before_put = lambda host: asyncio.sleep(1000 if copies_begun[-1] == 2 else 0)
        await story.finish(story.job(*saves(2, 20), keep_last=99), 100)
        await archive.until_has(6, 20)
        assert copies_begun[3:6] == [5, 2, 6]

    async def noted(archiver, target, terms, before, checkpoint, copy=Archiver._copy):
        copies_begun.append(checkpoint.step)
        return await copy(archiver, target, terms, before, checkpoint)

    copies_begun = []
    monkeypatch.setattr(Archiver, "_copy", noted)
    stories.tell(script, Shape(domains=3))


def test_an_earlier_step_gets_its_turn_while_commits_outpace_copies(monkeypatch):
    async def script(story):
        archive = await with_older_tries(story, monkeypatch, [2], every=0)
        archive.before_put = lambda host: asyncio.sleep(2)
        story.job(*saves(60, 1), keep_last=99)
        await asyncio.sleep(40)
        assert (await archive.run()).kept_steps == [2]

    stories.tell(script, Shape(domains=3))


def test_an_earlier_step_that_is_out_of_reach_does_not_bar_a_lower_one(monkeypatch):
    async def script(story):
        archive = await with_older_tries(story, monkeypatch, [2, 3], every=3600)
        await story.finish(story.job(*saves(1, 1), keep_last=99))
        await asyncio.sleep(40)
        assert (await archive.run()).kept_steps == [2]

    async def unless_third(archiver, target, terms, before, checkpoint, copy=Archiver._copy):
        if terms.purpose == "earlier" and checkpoint.step == 3:
            raise UnavailableError("A node that has a fragment is down.")
        return await copy(archiver, target, terms, before, checkpoint)

    monkeypatch.setattr(Archiver, "_copy", unless_third)
    stories.tell(script, Shape(domains=3))


def test_a_kept_step_that_the_archive_lacks_is_in_the_record_until_it_is_there(monkeypatch):
    async def script(story):
        async def trouble():
            return "".join(each.cause for each in (await story.status()).warnings if each.code == "archive_failing")

        archive = await with_older_tries(story, monkeypatch, [2], every=1)
        story.job(*saves(20, 10), keep_last=99)
        await asyncio.sleep(30)
        for _ in range(40):  # copies of the latest step succeed meanwhile
            assert "may lack a step" in await trouble()
            await asyncio.sleep(1)
        is_failing.clear()
        await asyncio.sleep(30)
        assert not await trouble() and (await archive.run()).kept_steps == [2]

    async def copy_badly(archiver, target, terms, before, checkpoint, copy=Archiver._copy):
        if terms.purpose == "earlier" and is_failing:
            raise UnavailableError("A node that has a fragment is down.")
        return await copy(archiver, target, terms, before, checkpoint)

    is_failing = [True]
    monkeypatch.setattr(Archiver, "_copy", copy_badly)
    stories.tell(script, Shape(domains=3))


def test_a_closing_host_waits_for_a_keep_that_its_view_does_not_show_yet(monkeypatch):
    async def script(story):
        archive = await with_older_tries(story, monkeypatch, [], every=3600)
        story.job(*saves(1, 1), Action("save", 900), keep_last=99)
        await archive.until_has(5, 60)
        await asyncio.sleep(20)
        archiver, process = followed[-1]
        await call(story.cluster, Keep(RUN, 2, True), Done)
        assert not archiver.lacks_earlier
        await process.spawn(archiver.await_earlier(lambda _: None))
        assert (await archive.run()).kept_steps == [2]

    def follow_late(archiver, view, is_fenced, follow=Archiver.follow):
        followed.append((archiver, clock.CURRENT.get()))
        asyncio.get_running_loop().call_later(3, follow, archiver, view, is_fenced)

    followed = []
    monkeypatch.setattr(Archiver, "follow", follow_late)
    stories.tell(script, Shape(domains=3))


def test_a_closing_host_outlasts_an_outage_that_meets_a_kept_step(monkeypatch):
    async def script(story):
        archive = await with_older_tries(story, monkeypatch, [], every=3600)
        story.job(*saves(1, 1), Action("save", 900), keep_last=99)
        await archive.until_has(5, 60)
        await asyncio.sleep(5)
        archiver, process = followed[-1]
        archive.bucket.weather = DEAD
        await call(story.cluster, Keep(RUN, 4, True), Done)
        closing = process.spawn(archiver.await_earlier(troubles.append))
        await asyncio.sleep(100)
        assert troubles and not closing.done()
        archive.bucket.weather = Weather()
        await asyncio.wait_for(closing, 60)
        assert (await archive.run()).kept_steps == [4]

    def note(archiver, *news, follow=Archiver.follow):
        followed.append((archiver, clock.CURRENT.get()))
        follow(archiver, *news)

    followed, troubles = [], []
    monkeypatch.setattr(Archiver, "follow", note)
    stories.tell(script, Shape(domains=3))


@pytest.mark.parametrize("seed", range(4))
def test_restarts_at_any_moment_leave_nothing_in_doubt(monkeypatch, seed):
    async def script(story):
        archive = Archive(story, monkeypatch).make(every=0)
        for _ in range(15):
            job = story.job(*saves(20, 1.5), ranks=2, keep_last=2)
            await asyncio.sleep(story.cluster.random.uniform(2, 9))
            job.kill()
        await story.finish(story.job(*saves(1, 0), ranks=2, keep_last=2), 100)
        assert len(await archive.until_has(story.steps()[-1], 150)) == 2 and not (await archive.run()).doubted

    on_a_bucket.tell(script, seed=seed)
