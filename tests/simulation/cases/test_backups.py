"""A bucket that is put back, copied or out of sight while its agents live."""

import asyncio
import contextlib

import pytest

from shardline.catalog.run_log import RunLog
from shardline.errors import DataLossError, UnavailableError
from shardline.objects.opening import make_store
from shardline.objects.patient import Patient
from simulation.cases.test_numbered_records import add, grow, on_a_bucket
from simulation.objects import FakeBucket, FakeObjects
from simulation.programs import Action
from simulation.serverless.backups import put_back_under_a_job, require_whole
from simulation.serverless.faults import next_request
from simulation.serverless.story import RUN, tell


@pytest.mark.parametrize("seed", range(20))
def test_a_bucket_that_is_put_back_under_a_job_keeps_all_that_it_lists(seed):
    tell(put_back_under_a_job, hosts=2 + seed % 2, seed=seed)


@pytest.mark.parametrize("moment", ["before the change", "as the record is sent"])
def test_a_writer_leaves_no_record_beyond_a_backup(moment):
    async def script(bucket):
        await grow(log := RunLog(objects := bucket.client(), RUN), 4)
        backup, entry = dict(bucket.objects), await grow(log, 3)

        async def create(name, data):
            assert moment != "before the change", "a writer that died now would leave an orphan"
            bucket.objects = dict(backup)
            return await bucket.client().create(name, data)

        objects.create = create
        if moment == "before the change":
            bucket.objects = dict(backup)
        with pytest.raises(UnavailableError, match="put back"):
            await add(log, entry, 1)
        assert bucket.objects == backup

    on_a_bucket(script)


def test_a_writer_notices_another_history_of_the_same_length():
    async def script(bucket):
        await grow(log := RunLog(bucket.client(), RUN), 4)
        backup, entry = dict(bucket.objects), await grow(log, 3)
        bucket.objects = backup
        theirs = await grow(RunLog(bucket.client(), RUN), 3)
        with pytest.raises(UnavailableError, match="put back"):
            await add(log, entry, 1)
        assert await log.newest() == theirs and theirs.number == entry.number

    on_a_bucket(script)


@pytest.mark.parametrize("records_since", [0, 3])
def test_no_reader_believes_an_orphan(records_since):
    async def script(bucket):
        await grow(log := RunLog(bucket.client(), RUN), 4)
        backup, _ = dict(bucket.objects), await grow(log, 4)
        orphan = bucket.objects[name := bucket.under(f"{RUN}/records")[-2]]
        bucket.objects = backup
        newest = await grow(reader := RunLog(bucket.client(), RUN), records_since)
        bucket.write(name, orphan)
        with pytest.raises(DataLossError, match=f"{name} was made from a record that the run does not have"):
            await reader.newest()
        bucket.remove([name])
        assert await reader.newest() == newest

    on_a_bucket(script)


def test_compacting_spares_the_records_of_a_backup():
    async def script(bucket):
        entry, backup = await grow(log := RunLog(bucket.client(), RUN), 4), dict(bucket.objects)
        while entry.number < 12:
            _, entry = await log.append(entry, entry)
        bucket.objects = dict(backup)
        await log.compact()
        assert bucket.objects == backup

    on_a_bucket(script)


def test_a_run_with_saves_and_no_records_is_not_empty():
    async def script(bucket):
        entry = await grow(log := RunLog(bucket.client(), RUN), 4)
        bucket.write(f"{RUN}/saves/{entry.origin}/segment", b"bytes")
        bucket.remove(bucket.under(f"{RUN}/records")[:-1])
        with pytest.raises(DataLossError, match="has saves"):
            await log.newest()

    on_a_bucket(script)


def test_damage_to_the_record_before_the_newest_does_no_harm():
    async def script(bucket):
        entry = await grow(RunLog(bucket.client(), RUN), 4)
        bucket.write(bucket.under(f"{RUN}/records")[-3], b"rotten")
        assert await RunLog(bucket.client(), RUN).newest() == entry

    on_a_bucket(script)


def test_an_agent_that_wakes_spares_a_newer_job_s_saves():
    async def script(story):
        await story.commit(3, hosts=["host0"])
        await asyncio.sleep(5)
        backup = story.auditor.back_up(RUN)
        old = story.job(Action("restore"), *[Action("save")] * 9, Action("save", 999), hosts=["host0"])
        await story.until(lambda: len(old.outcomes) == 9, 30, "committing")
        await asyncio.sleep(1)
        (agent := story.cluster.processes["agent@host0"]).pause()
        old.kill()
        story.put_back(backup)
        await story.commit(2, hosts=["host1"])
        await asyncio.sleep(35)
        agent.resume()
        await asyncio.sleep(10)
        await require_whole(story)

    tell(script)


def test_a_deletion_that_has_failed_is_not_repeated_on_a_backup(monkeypatch):
    async def script(story):
        await story.commit(keep_last=1)
        await asyncio.sleep(5)
        backup = story.auditor.back_up(RUN)

        async def fail_once(*_):
            monkeypatch.undo()
            story.put_back(backup)
            raise UnavailableError("The server is starting.")

        monkeypatch.setattr(FakeObjects, "_delete_in_batches", fail_once)
        story.job(Action("restore"), Action("save"), keep_last=1)
        await asyncio.sleep(60)
        assert story.steps() == [1]
        await require_whole(story)

    tell(script)


@pytest.mark.parametrize("stops_agents", [True, False])
@pytest.mark.parametrize("request_kind", ["deletion", "commit"])
def test_a_request_that_a_backup_overtakes_harms_it_only_if_the_agents_run(monkeypatch, request_kind, stops_agents):
    async def script(story):
        await story.commit(keep_last=1)
        story.job(Action("restore"), Action("save"), keep_last=1)
        await next_request(story.cluster, "put", "/saves/", 30)
        backup, method = story.auditor.back_up(RUN), "create" if request_kind == "commit" else "delete_listed"
        send = getattr(FakeObjects, method)

        async def send_late(objects, name, *rest):
            if request_kind == "commit" or "/saves/" in name:
                monkeypatch.undo()
                is_decided.set()
                await is_put_back.wait()
            return await send(objects, name, *rest)

        is_decided, is_put_back = asyncio.Event(), asyncio.Event()
        monkeypatch.setattr(FakeObjects, method, send_late)
        await is_decided.wait()
        for process in list(story.cluster.processes.values()) if stops_agents else ():
            process.kill()
        story.put_back(backup)
        is_put_back.set()
        await asyncio.sleep(60)
        await require_whole(story)

    with contextlib.nullcontext() if stops_agents else pytest.raises(DataLossError, match="is missing"):
        tell(script)


@pytest.mark.parametrize("newcomer", ["nobody", "a reader", "another store"])
def test_a_store_that_is_out_of_sight_is_an_outage(newcomer):
    async def script(story):
        bucket, hosts = story.cluster.bucket, ["host0", "host1"]
        steps = Action("save"), Action("snapshot"), Action("snapshot", 30), Action("save", 999)
        job = story.job(*steps, ranks=2, hosts=hosts)
        await asyncio.sleep(10)
        hidden, bucket.objects = bucket.objects, {}
        if newcomer == "a reader":
            reader = story.job(Action("restore"), hosts=["host2"], read_only=True, timeout=5)
            await story.until(lambda: reader.is_over, 15, "the reader's timeout")
            assert "not a Shardline store" in reader.errors[0] and not bucket.objects
        elif newcomer == "another store":
            await make_store(bucket.client())
        await story.until(lambda: job.outcomes.count("held") == 4, 30, "a snapshot")
        job.kill()
        await asyncio.sleep(100)
        assert not bucket.under(RUN)
        bucket.objects = hidden
        assert story.restored(await story.commit(seconds=60, hosts=hosts)) == [3]

    tell(script, hosts=3)


@pytest.mark.parametrize(
    "fate",
    [
        "copied",
        "copied to the same address on another server",
        pytest.param(
            "moved",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="agents do not follow a store that moves"
            ),
        ),
    ],
)
def test_a_job_resumes_from_a_store_that_is_elsewhere_now(fate):
    """The story's own bucket is the new place. The first job's agents keep the old one."""

    async def script(story):
        cluster, objects_of, clients = story.cluster, story.cluster.objects_of, []

        def of_the_old_place(_):
            clients.append(cluster.bucket.client())
            return Patient(clients[-1])

        cluster.objects_of = of_the_old_place
        job = story.job(Action("save"), Action("snapshot"), Action("save", 999), ranks=2, hosts=["host0", "host1"])
        await asyncio.sleep(10)
        cluster.objects_of, old_place = objects_of, FakeBucket(cluster.random)
        old_place.objects = {} if fate == "moved" else dict(cluster.bucket.objects)
        cluster.bucket.address += "-2" * ("same address" not in fate)
        for client in clients:
            client._bucket = old_place
        if fate == "moved":
            job.kill()
        await story.finish(other := story.job(Action("restore"), hosts=["host2"], timeout=120), 100)
        assert story.restored(other) == [2 if fate == "moved" else 1]
        story.history.restores.clear()  # the checkers know of one store, whose held snapshot that restore would owe

    tell(script, hosts=3)
