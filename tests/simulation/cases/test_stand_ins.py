"""Other storage answers at a store's address, for a while or for good."""

import asyncio

import pytest

from shardline.catalog.run_log import RunLog
from shardline.coordinator.branches import without_ended
from shardline.coordinator.run.records import LogRecords
from shardline.errors import StorageError
from shardline.format.records import Branch, Checkpoint, Run
from shardline.limits import SNAPSHOT_KEPT_SECONDS
from shardline.objects import layout
from shardline.runtime.tasks import TaskScope
from simulation.cases.test_numbered_records import grow, on_a_bucket
from simulation.programs import Action
from simulation.serverless.backups import require_whole
from simulation.serverless.cluster import _Connection
from simulation.serverless.faults import next_request
from simulation.serverless.story import RUN, tell

ANOTHER_STORE = {layout.MARKER: b'{"layout": 1, "id": "another"}'}


async def stand_in(story, objects, seconds):
    bucket = story.cluster.bucket
    hidden, bucket.objects = bucket.objects, dict(objects)
    await asyncio.sleep(seconds)
    bucket.objects = hidden


@pytest.mark.parametrize("objects", [{}, ANOTHER_STORE], ids=["empty", "another store"])
def test_a_save_that_was_uploaded_to_a_stand_in_does_not_commit(objects):
    async def script(story):
        await story.commit(keep_last=1)
        job = story.job(Action("restore"), Action("save"), keep_last=1)
        assert await next_request(story.cluster, "put", "/saves/", 30)
        await stand_in(story, objects, 20)
        await story.until(lambda: job.is_over, 60, "the save")
        assert "committed" not in job.outcomes and story.steps() == [1]
        await require_whole(story)

    tell(script)


@pytest.mark.parametrize("pause", [60, 15])
def test_an_agent_that_restarts_beside_a_stand_in_commits_to_the_real_store(pause):
    async def script(story):
        job = story.job(Action("save"), Action("save", pause), hosts=["host0"])
        await asyncio.sleep(5)
        story.cluster.kill("agent@host0")
        await stand_in(story, ANOTHER_STORE, 30)
        assert await story.finish(job, 90) == ["committed"] * 2

    tell(script)


def test_agents_keep_a_dead_job_s_snapshot_while_another_store_stands_in():
    async def script(story):
        job = story.job(Action("save"), Action("snapshot"), Action("save", 9999), ranks=2)
        await asyncio.sleep(10)
        story.cluster.loop.call_soon(job.kill)
        await stand_in(story, ANOTHER_STORE, SNAPSHOT_KEPT_SECONDS + 120)
        await story.finish(new := story.job(Action("restore")), 90)
        assert story.restored(new) == [2]

    tell(script)


def test_a_run_that_is_away_costs_no_held_snapshot_and_ends_no_launch():
    async def script(story):
        job = story.job(Action("save"), Action("snapshot"), Action("save", 9999), ranks=2)
        reader = story.job(Action("restore", 3), Action("restore", 15), read_only=True)
        await asyncio.sleep(10)
        await stand_in(story, {layout.MARKER: story.cluster.bucket.objects[layout.MARKER]}, 20)
        await story.finish(reader)
        job.kill()
        await story.finish(new := story.job(Action("restore")), 90)
        assert story.restored(reader) == [1, 1] and story.restored(new) == [2] and not job.errors

    tell(script)


def test_a_late_upload_of_a_deleted_run_does_not_keep_it_from_being_made_anew():
    async def script(bucket):
        old = await grow(RunLog(bucket.client(), RUN), 2)
        bucket.remove(bucket.under(RUN))
        bucket.write(f"{RUN}/saves/{old.origin}/segment", b"bytes")
        assert (await grow(RunLog(bucket.client(), RUN), 2)).origin != old.origin

    on_a_bucket(script)


def test_a_reader_of_a_place_with_other_files_is_refused_at_once():
    async def script(story):
        story.cluster.bucket.objects = {"model.pt": b"bytes"}
        reader = story.job(Action("restore"), read_only=True, timeout=60)
        await story.until(lambda: reader.is_over, 10, "the refusal")
        assert "holds other files" in reader.errors[0]

    tell(script)


def test_a_save_waits_for_a_run_that_is_being_put_back():
    async def script(story):
        job = story.job(Action("save"), Action("save", 10))
        await asyncio.sleep(5)
        await stand_in(story, {layout.MARKER: story.cluster.bucket.objects[layout.MARKER]}, 10)
        assert await story.finish(job, 90) == ["committed"] * 2

    tell(script)


@pytest.mark.parametrize("objects", [{}, ANOTHER_STORE], ids=["empty", "another store"])
def test_a_branch_that_a_stand_in_lacks_keeps_its_step(objects):
    async def script(bucket):
        await grow(RunLog(bucket.client(), "branch"), 2)
        entry = await grow(log := RunLog(bucket.client(), RUN), 2)
        records = LogRecords(log, entry, 1, TaskScope())
        parent = Run(RUN, branches=[Branch("branch", 7, Checkpoint(1, 1, 1, 1, 1, ()))])
        hidden, bucket.objects = bucket.objects, dict(objects)
        assert (await without_ended(records, parent)).branches
        bucket.objects = hidden  # The real record has another id, so that branch has ended.
        assert not (await without_ended(records, parent)).branches

    on_a_bucket(script)


@pytest.mark.parametrize("seconds", [0, 5])
def test_an_upload_waits_for_a_folder_that_is_briefly_away(monkeypatch, seconds):
    async def script(story):
        async def put_unless_away(*arguments, put=_Connection.put, **options):
            times.append(story.cluster.loop.now)
            if times[-1] < times[0] + seconds:
                raise StorageError("The folder does not exist.", is_absent=True)
            return await put(*arguments, **options)

        times = []
        await story.commit()
        monkeypatch.setattr(_Connection, "put", put_unless_away)
        outcomes = await story.finish(story.job(Action("restore"), Action("save")), 90)
        assert times
        assert outcomes == ["committed"]

    tell(script)
