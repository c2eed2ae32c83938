"""A reader that cannot write gets its pin through the job's leader."""

import asyncio

import pytest

from shardline.admin.client import remove_whole_run
from shardline.coordinator.records import rules
from shardline.coordinator.run.leases import LESSEES, Leases
from shardline.errors import PinExpiredError, RefusedError, StorageError
from shardline.format.records import SaveId
from shardline.limits import PIN_SECONDS
from shardline.protocol.door_api import Leased
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Remove
from simulation.programs import Action
from simulation.serverless.cluster import FAR_HOSTS, NEAR_DESK, READ_ONLY_HOST
from simulation.serverless.story import RUN, tell

JOB_HOSTS = ["host0", "host1"]


def start_job(story, first_pause=40, later=4):
    actions = Action("restore"), Action("save"), Action("save", first_pause), *[Action("save", 10)] * later
    return story.job(*actions, Action("save", 9999), ranks=2, hosts=JOB_HOSTS, keep_last=1)


async def read_slowly(story, host, spares_the_agent=False, restore=None):
    """Return the reader and its processes, which are paused at their first read of the step's files."""

    def pause_at_the_first_read(process, verb, name):
        if process.machine == host and verb == "read" and "/saves/" in name and not paused:
            paused.extend(each for each in story.processes_on(host) if not (spares_the_agent and each is process))
            for each in paused:
                each.pause()

    paused = []
    story.cluster.storage_taps.append(pause_at_the_first_read)
    reader = story.job(restore or Action("restore"), hosts=[host], read_only=True, timeout=3600)
    await story.until(lambda: paused, 60, "the first read")
    return reader, paused


async def wake(story, reader, paused):
    for each in paused:
        each.resume()
    assert await reader.changed.until(lambda: reader.is_over, 120)
    return story.restored(reader)


def leased_steps(story):
    launch = rules.find_launch(story.entry.run, LESSEES)
    return [pin.checkpoint.step for pin in launch.pins] if launch else []


def count_saves(story):
    return len({name.split("/")[2] for name in story.cluster.bucket.objects if "/saves/" in name})


@pytest.mark.parametrize("meanwhile", ["nothing", "the leader dies", "a far reader writes"])
@pytest.mark.parametrize("trouble", ["none", "read-only key", "full storage"])
def test_retention_spares_a_step_that_is_being_read(trouble, meanwhile):
    async def script(story):
        start_job(story)
        await asyncio.sleep(5)
        story.cluster.quota_objects = 1 if trouble == "full storage" else None
        reader, paused = await read_slowly(story, READ_ONLY_HOST if trouble == "read-only key" else "host2")
        story.cluster.quota_objects = None
        await story.until(lambda: story.steps() == [3], 100, "two more commits")
        if meanwhile == "the leader dies":
            for host in JOB_HOSTS:
                story.cluster.kill(f"agent@{host}")
        elif meanwhile != "nothing":
            await story.finish(story.job(Action("restore"), hosts=FAR_HOSTS[:1], read_only=True))
        await story.until(lambda: story.steps() == [6], 100, "the last commit")
        assert await wake(story, reader, paused) == [1] and not reader.errors
        # A reader that can write by now has moved to the leader, and has left its first pin to expire.
        seconds = PIN_SECONDS + 30 if trouble == "full storage" else 30
        await story.until(lambda: not leased_steps(story) and count_saves(story) == 1, seconds, "the release")

    tell(script, hosts=3)


@pytest.mark.parametrize("seconds", [0, 0.4, 0.8, 5, 100])
def test_it_does_so_if_the_commit_that_retires_the_step_was_waiting_for_room(seconds):
    async def script(story):
        def fill_before_the_commit(process, verb, name):
            uploads.extend([name] * ("/saves/" in name))
            if verb == "create" and "/records/" in name and uploads and not is_full:
                is_full.append(True)
                story.cluster.quota_objects = 1

        start_job(story, 10)
        await asyncio.sleep(8)
        story.cluster.storage_taps.append(fill_before_the_commit)
        uploads, is_full = [], []
        await story.until(lambda: is_full, 10, "the second save")
        reader, paused = await read_slowly(story, READ_ONLY_HOST)
        await asyncio.sleep(seconds)
        story.cluster.quota_objects = None
        await story.until(lambda: story.steps() == [6], 200, "the last commit")
        assert await wake(story, reader, paused) == [1] and not reader.errors

    tell(script, hosts=3)


def test_a_job_that_starts_during_the_restore_is_told_of_it():
    async def script(story):
        await story.commit(hosts=["host0"], keep_last=1)
        await asyncio.sleep(30)
        reader, workers = await read_slowly(story, READ_ONLY_HOST, spares_the_agent=True)
        story.job(Action("restore"), *[Action("save", 10)] * 4, hosts=["host0"], keep_last=1)
        await story.until(lambda: story.steps() == [5], 100, "the last commit")
        assert await wake(story, reader, workers) == [1]

    tell(script)


@pytest.mark.parametrize("meanwhile", ["nothing", "the job ends", "a far reader writes", "a verb writes"])
@pytest.mark.parametrize("delay", [0, 0.5, 1, 1.5])
def test_it_is_spared_though_that_job_commits_at_once(delay, meanwhile):
    async def script(story):
        await story.commit(hosts=["host0"], keep_last=1)
        await asyncio.sleep(100)
        reader, workers = await read_slowly(story, READ_ONLY_HOST, spares_the_agent=True)
        await asyncio.sleep(delay)
        later = [] if meanwhile == "the job ends" else [Action("save", 9999)]
        story.job(Action("restore"), Action("save"), *later, hosts=["host0"], keep_last=1)
        await story.until(lambda: story.steps() == [2], 10, "the commit")
        if meanwhile == "a far reader writes":
            await story.finish(story.job(Action("restore"), hosts=["host1"], read_only=True))
        elif meanwhile == "a verb writes":
            await story.operator.run(lambda router: router.sweep(RUN), NEAR_DESK)
        await asyncio.sleep(100)
        assert count_saves(story) == 2
        if meanwhile == "the job ends":
            with pytest.raises(RefusedError, match="being read"):
                await story.operator.run(lambda router: remove_whole_run(router, RUN, True, 0), NEAR_DESK)
        assert await wake(story, reader, workers) == [1] and not reader.errors
        await story.until(lambda: count_saves(story) == 1, 10, "the deletion")

    tell(script)


def test_with_no_reader_the_room_comes_back_within_seconds_though_the_job_has_ended():
    async def script(story):
        for _ in range(2):
            await asyncio.sleep(100)
            await story.finish(story.job(Action("restore"), Action("save"), hosts=["host0"], keep_last=1))
        await story.until(lambda: count_saves(story) == 1, 7, "the deletion")

    tell(script)


@pytest.mark.parametrize("hosts", [["host0"], ["host0", "host1"]])
def test_the_room_comes_back_though_a_new_job_begins_every_two_seconds(hosts):
    async def script(story):
        for host in hosts * (20 // len(hosts)):
            await story.finish(story.job(Action("restore"), Action("save"), hosts=[host], keep_last=1))
            await asyncio.sleep(2)
            assert count_saves(story) <= 4

    tell(script)


@pytest.mark.parametrize("stays_full", [False, True])
def test_a_save_waits_for_the_room_of_the_steps_that_a_new_job_spares(stays_full):
    async def script(story):
        def fill(_, verb, name):
            is_spared = any(each in story.cluster.bucket.objects for each in first)
            if verb == "put" and story.steps() == [3] and (is_spared or stays_full):
                raise StorageError("No space left on device.", is_full=True)

        await story.commit(hosts=["host0"], keep_last=1)
        await asyncio.sleep(100)
        first = [name for name in story.cluster.bucket.objects if "/saves/" in name]
        job = story.job(Action("restore"), *[Action("save")] * 3, hosts=["host0"], keep_last=1)
        story.cluster.storage_taps.append(fill)
        assert await job.changed.until(lambda: job.is_over, 20)
        last = "failed The upload of rank 0 failed. No space left on device." if stays_full else "committed"
        assert job.outcomes == ["committed", "committed", last]

    tell(script)


def test_it_is_spared_if_the_only_leader_that_knew_dies_on_full_storage():
    async def script(story):
        start_job(story, first_pause=9999)
        await asyncio.sleep(20)
        story.cluster.quota_objects = 1
        reader, workers = await read_slowly(story, READ_ONLY_HOST, spares_the_agent=True)
        for host in JOB_HOSTS:
            story.cluster.power_off(host)
        assert not leased_steps(story)
        story.cluster.quota_objects = None
        story.job(Action("save"), Action("save", 9999), hosts=["host2"], keep_last=1, first_step=1, overwrite=True)
        await story.until(lambda: story.steps() == [2], 200, "the commit")
        await asyncio.sleep(100)
        assert await wake(story, reader, workers) == [1] and not reader.errors

    tell(script, hosts=3)


def test_rm_refuses_a_step_whose_lease_a_stuck_leader_has_only_in_memory():
    async def script(story):
        story.job(Action("save"), Action("save"), *[Action("snapshot", 5)] * 99, hosts=["host0"])
        await asyncio.sleep(4)
        story.cluster.cut_from_storage.append("host0")
        await asyncio.sleep(60)
        reader, workers = await read_slowly(story, READ_ONLY_HOST, True, Action("restore", step=1))
        assert story.steps() == [1, 2] and not leased_steps(story)
        remove = Remove(RUN, [story.entry.run.checkpoints[0].serial], False)
        with pytest.raises(RefusedError, match="is being read"):
            await story.operator.run(lambda router: router.call(remove, Done), NEAR_DESK)
        assert await wake(story, reader, workers) == [1] and not reader.errors
        await asyncio.sleep(10)
        story.auditor.removals[SaveId(RUN, remove.serials[0])] += 1
        await story.operator.run(lambda router: router.call(remove, Done), NEAR_DESK)
        assert story.steps() == [2] and count_saves(story) == 1

    tell(script)


@pytest.mark.parametrize("seconds", [PIN_SECONDS - 100, PIN_SECONDS + 200])
@pytest.mark.parametrize("host", ["host2", READ_ONLY_HOST])
def test_a_silent_reader_has_its_pin_for_ten_minutes(host, seconds):
    async def script(story):
        start_job(story)
        await asyncio.sleep(5)
        reader, paused = await read_slowly(story, host)
        await asyncio.sleep(seconds)
        assert count_saves(story) == (2 if seconds < PIN_SECONDS else 1)
        if await wake(story, reader, paused) != [1]:
            assert seconds > PIN_SECONDS and PinExpiredError.__name__ in str(reader.errors)

    tell(script, hosts=3)


def test_a_reader_that_can_neither_write_nor_reach_the_job_raises():
    async def script(story):
        story.cluster.network.cuts.append(({READ_ONLY_HOST}, set(JOB_HOSTS)))
        start_job(story)
        await asyncio.sleep(5)
        reader, paused = await read_slowly(story, READ_ONLY_HOST)
        await story.until(lambda: story.steps() == [6], 200, "the last commit")
        assert not any(await wake(story, reader, paused)) and PinExpiredError.__name__ in str(reader.errors)

    tell(script)


def test_a_lease_on_full_storage_costs_the_job_no_snapshot():
    async def script(story):
        job = story.job(Action("save"), *[Action("snapshot", 2)] * 40, ranks=2, hosts=JOB_HOSTS)
        await asyncio.sleep(5)
        story.cluster.quota_objects = 1
        await story.finish(story.job(*[Action("restore", 3)] * 5, hosts=[READ_ONLY_HOST], read_only=True))
        await asyncio.sleep(30)
        story.cluster.quota_objects = None
        assert set(await story.finish(job, 100)) == {"committed", "held"}

    tell(script)


def test_a_job_that_has_ended_leaves_its_leader_until_the_reader_is_done_and_rm_waits_too():
    async def script(story):
        job = story.job(Action("save"), Action("save", 30), ranks=2, hosts=JOB_HOSTS, keep_last=1)
        await asyncio.sleep(5)
        reader, paused = await read_slowly(story, READ_ONLY_HOST)
        await story.finish(job)
        await asyncio.sleep(200)
        assert leased_steps(story) == [1]
        assert await wake(story, reader, paused) == [1]
        await story.until(lambda: not leased_steps(story) and count_saves(story) == 1, 30, "the release")
        await story.remove_run()

    tell(script)


def test_a_reader_chooses_again_if_its_step_has_gone_while_a_stuck_leader_granted_the_lease(monkeypatch):
    async def script(story):
        async def grant_late(_, request):
            monkeypatch.undo()
            await story.until(lambda: story.steps() == [2] and count_saves(story) == 1, 30, "the step's deletion")
            asked.append(request)
            return Leased(request.serials)

        start_job(story, first_pause=8, later=0)
        await asyncio.sleep(5)
        monkeypatch.setattr(Leases, "grant", grant_late)
        await story.finish(reader := story.job(Action("restore"), hosts=[READ_ONLY_HOST], read_only=True))
        assert asked and story.restored(reader) == [2]

    asked = []
    tell(script)
