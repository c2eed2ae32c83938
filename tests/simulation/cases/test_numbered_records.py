"""Scripted cases for a run's numbered records in a bucket, and for the coordinators that share them."""

import asyncio
import contextlib

import msgspec
import pytest

from shardline.admin import verification
from shardline.admin.access import Storage
from shardline.catalog.run_log import RunLog
from shardline.coordinator.records import rules
from shardline.coordinator.run.coordinator import RunCoordinator
from shardline.errors import AuthenticationError, RefusedError, UnavailableError
from shardline.format.run_log import pack_entry
from shardline.objects.opening import make_store
from shardline.objects.patient import Patient
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Flush, Flushed, Keep, Remove
from shardline.protocol.query_api import Find, Found
from shardline.rpc.client import Client
from simulation.faults import among
from simulation.loop import Loop
from simulation.objects import FakeBucket, Weather
from simulation.programs import Action, taken_names
from simulation.serverless import endings
from simulation.serverless.cluster import FAR_DESK, READ_ONLY_HOST
from simulation.serverless.faults import next_request
from simulation.serverless.story import RUN, tell


def on_a_bucket(script, seed=0):
    loop = Loop(seed)

    async def main():
        await make_store((bucket := FakeBucket(loop.random)).client())
        await script(bucket)

    loop.run(main())


async def add(log, after, *steps):
    """The kept steps stand for any change."""
    run = msgspec.structs.replace(after.run, kept_steps=[*after.run.kept_steps, *steps])
    is_made, newest = await log.append(after, msgspec.structs.replace(after, run=run))
    with contextlib.suppress(UnavailableError):
        await log.compact()
    return is_made, newest


async def grow(log, count):
    entry = await log.newest()
    for _ in range(count):
        _, entry = await add(log, entry)
    return entry


@pytest.mark.parametrize("seed", range(10))
def test_racing_writers_agree_on_one_history(seed):
    async def script(bucket):
        random, made, unmade, seen = bucket.random, [], [], []
        bucket.weather = Weather(refused=0.05, unanswered=0.1, late=0.1, late_seconds=5)

        async def write(writer):
            log = RunLog(Patient(bucket.client()), RUN)
            entry = await log.newest()
            for change in range(100 * writer, 100 * writer + 40):
                await asyncio.sleep(random.choice([0, 0, 0, 3]) * random.random())
                before = list(made)
                is_made, entry = await add(log, entry, change)
                (made if is_made else unmade).append(change)
                assert set(before) <= set(entry.run.kept_steps), "a stray is reported as made"
                seen.append(entry.run.kept_steps)

        await asyncio.gather(*map(write, range(4)))
        await asyncio.sleep(5)
        history = (await RunLog(Patient(bucket.client()), RUN).newest()).run.kept_steps
        assert sorted(history) == sorted(made) and len(made) > 20 and len(unmade) > 20
        assert all(each == history[: len(each)] for each in seen)

    on_a_bucket(script, seed)


def test_a_writer_that_is_far_behind_says_that_it_cannot_tell():
    async def script(bucket):
        old = await grow(log := RunLog(bucket.client(), RUN), 3)
        await grow(RunLog(bucket.client(), RUN), 70)
        with pytest.raises(UnavailableError, match="too often"):
            await add(log, old, 1)
        assert (await log.newest()).run.kept_steps == []

    on_a_bucket(script)


def test_a_writer_that_pauses_does_not_believe_its_stray():
    async def script(bucket):
        old = await grow(log := RunLog(objects := bucket.client(), RUN), 3)

        async def create_after_a_pause(name, data):
            await grow(RunLog(bucket.client(), RUN), 20)
            assert await bucket.client().create(name, data)
            return True

        objects.create = create_after_a_pause
        is_made, newest = await add(log, old, 1)
        assert not is_made and newest.number == old.number + 20, "a stray is reported as made"

    on_a_bucket(script)


def test_a_reader_passes_over_a_stray_in_the_place_of_its_record():
    async def script(bucket):
        listed, reader = await grow(writer := RunLog(bucket.client(), RUN), 3), bucket.client()
        get, name = reader.get, bucket.under(f"{RUN}/records")[-2]

        async def get_after_a_pause(wanted):
            if wanted == name:
                await grow(writer, 20)
                assert name not in bucket.objects
                stray = msgspec.structs.replace(listed, seat="stray")
                bucket.write(name, pack_entry(stray))
            return await get(wanted)

        reader.get = get_after_a_pause
        assert (await RunLog(reader, RUN).newest()).number == listed.number + 20, "a stray is believed"

    on_a_bucket(script)


def test_what_a_change_costs_does_not_grow_with_the_history():
    async def script(bucket):
        log, costs = RunLog(bucket.client(), RUN), []
        for count in 24, 600:
            await grow(log, count)
            bucket.requests.clear()
            await grow(RunLog(bucket.client(), RUN), 6)
            costs.append(dict(bucket.requests))
            assert len(bucket.under(RUN)) <= 13
        assert costs[0] == costs[1]

    on_a_bucket(script)


async def beside(story, name="stale"):
    process = story.cluster.new_process(name, FAR_DESK)
    return await RunCoordinator.beside(story.cluster.objects_of(process), RUN, may_write=True)


def test_a_coordinator_answers_from_the_newest_record():
    async def script(story):
        await story.commit()
        stale = await beside(story)
        await story.commit()
        async with stale.running(Client("")):
            assert (await stale.handle(Find(RUN, None))).checkpoint.step == 2, "an old record has answered"

    tell(script)


def test_a_refusal_is_of_the_newest_record():
    async def script(story):
        await story.commit()
        stale = await beside(story)
        await story.commit()
        async with stale.running(Client("")):
            await stale._records.update(RUN, lambda run: rules.set_kept(run, 2, True))
        assert story.entry.run.kept_steps == [2]

    tell(script)


def test_a_leader_that_wakes_after_its_successor_changes_nothing():
    async def script(story):
        await story.commit()
        process = story.cluster.new_process("agent", "host0")
        await process.spawn(lead(story, story.cluster.objects_of(process)))

    async def lead(story, objects):
        old = await RunCoordinator.take_over(objects, RUN, 1, story.entry.seat)
        assert await RunCoordinator.take_over(objects, RUN, 1, story.entry.seat) is None
        async with old.running(Client("")):
            assert await RunCoordinator.take_over(objects, RUN, 2, story.entry.seat)
            with contextlib.suppress(UnavailableError):
                await old._records.update(RUN, lambda run: rules.set_kept(run, 1, True))
            assert old.failure and not story.entry.run.kept_steps, "a deposed leader goes on"

    tell(script)


def test_a_job_in_an_existing_store_writes_only_within_its_run():
    async def script(story):
        await make_store(story.cluster.bucket.client())
        written = []
        story.cluster.storage_taps.append(lambda _, verb, name: verb in ("create", "put") and written.append(name))
        await story.commit(ranks=2)
        assert {name.partition("/")[0] for name in written} == {RUN}

    tell(script)


def test_a_run_that_may_not_be_read_hides_no_other():
    async def script(story):
        await story.commit()
        bucket, objects = story.cluster.bucket, story.cluster.bucket.client()
        bucket.objects["private/records/origin"], closed = b"1000000000\n", ["private"]

        async def list_unless_closed(folder=""):
            if folder.partition("/")[0] in closed:
                raise AuthenticationError("Permission denied.")
            return await bucket.client().list(folder)

        objects.list = list_unless_closed
        assert [each.run for each in await Storage(objects, 5).checkpoints(None)] == [RUN]
        assert any("Run 'private' is left out" in text for *_, text in story.cluster.trace)
        closed.append(RUN)
        with pytest.raises(AuthenticationError):
            await Storage(objects, 5).checkpoints(None)

    tell(script)


def test_a_commit_whose_answers_are_lost_is_not_called_failed():
    async def script(story):
        cluster, job = story.cluster, story.job(Action("save"), ranks=2)
        await story.until(lambda: RUN in story.auditor.newest and rules.open_serials(story.entry.run), 5, "opening")
        leader = await next_request(cluster, "create", "/records/", 5)
        cluster.cut_from_storage.append(leader.machine)  # the record is on its way
        await story.until(lambda: story.entry.term > 1 and job.outcomes, 45, "replacing the leader")
        cluster.cut_from_storage.clear()
        await job.changed.until(lambda: job.is_over, 60)
        assert await story.finish(reader := story.job(Action("restore"), read_only=True)) == []
        assert job.outcomes == ["committed"] * 2 and story.restored(reader) == [1], "final outcome"

    tell(script)


@pytest.mark.parametrize("verb", ["put", "create"])
@pytest.mark.parametrize("delay", [0, 0.02, 0.05])
def test_a_job_goes_on_when_its_coordinator_dies_in_a_commit(verb, delay):
    async def script(story):
        job = story.job(Action("save"), Action("save"), Action("save"), ranks=3, keep_last=9)
        await story.until(lambda: len(job.outcomes) == 3, 5, "a commit")
        await story.until(lambda: rules.open_serials(story.entry.run), 5, "opening")
        leader = msgspec.json.decode(story.entry.seat)["host"]
        await next_request(story.cluster, verb, RUN, 5)
        await asyncio.sleep(delay)
        story.cluster.kill(f"agent@{leader}")
        assert set(await story.finish(job)) == {"committed"} and story.steps() == [1, 2, 3]

    tell(script, hosts=3)


def test_a_reader_out_of_reach_keeps_its_step_and_deposes_nobody():
    async def script(story):
        await story.commit()
        await endings.reader_out_of_reach(story)

    tell(script)


def test_a_dead_readers_pin_ends():
    async def script(story):
        await story.commit()
        await endings.dead_reader(story)
        await story.until(lambda: not story.auditor.garbage(), 10, "deleting its step")

    tell(script)


@pytest.mark.parametrize("is_manifest_read", [False, True])
def test_a_reader_that_may_not_write_gets_the_whole_step_or_an_error(is_manifest_read):
    def verify(router):
        return verification.verify(router, RUN, None, lambda *_: None, verification.reading_from(router.objects))

    async def script(story):
        def cut_off(process, verb, _):
            story.cluster.cut_from_storage += [process.machine] * (verb == "read")

        await story.commit(keep_last=1)
        await asyncio.sleep(10)
        before = dict(story.cluster.bucket.objects)
        await story.finish(first := story.job(Action("restore"), hosts=[READ_ONLY_HOST], read_only=True))
        assert story.restored(first) == [1] and story.cluster.bucket.objects == before
        if not is_manifest_read:
            story.cluster.kill(f"agent@{READ_ONLY_HOST}")
        overtaken = story.job(Action("restore"), hosts=[READ_ONLY_HOST], read_only=True)
        with among(story.cluster.storage_taps, cut_off):
            await story.until(lambda: story.cluster.cut_from_storage, 5, "a read")
        await story.commit(keep_last=1)
        await asyncio.sleep(6 + 1)  # a new leader waits that long for readers, and this one cannot find it
        story.cluster.cut_from_storage.clear()
        await overtaken.changed.until(lambda: overtaken.is_over, 30)
        assert "PinExpiredError" in overtaken.errors[0], overtaken.errors
        with pytest.raises(AuthenticationError):
            await story.operator.run(lambda router: router.call(Keep(RUN, 2, True), Done), READ_ONLY_HOST)
        assert (await story.operator.run(verify, READ_ONLY_HOST)).bytes_read > story.model.size

    tell(script)


def test_verbs_out_of_reach_of_a_job_change_the_run_and_refuse_what_they_cannot_know():
    async def script(story):
        async def ask(request, reply_type=Done):
            return await story.operator.run(lambda router: router.call(request, reply_type), FAR_DESK)

        await story.commit(3, keep_last=9)
        job = story.job(Action("rewind", step=1), Action("snapshot"), Action("snapshot", 100), keep_last=9)
        await story.until(lambda: job.outcomes, 10, "a snapshot")
        term = story.entry.term
        await ask(Keep(RUN, 1, True))
        with pytest.raises(RefusedError, match="may be making it again"):
            await ask(Keep(RUN, 2, True))
        with pytest.raises(UnavailableError, match="cannot be flushed from here"):
            await ask(Flush(RUN), Flushed)
        story.auditor.expect_removal(RUN)
        await ask(Remove(RUN, [(await ask(Find(RUN, 3), Found)).checkpoint.serial], False))
        with pytest.raises(RefusedError, match="is being written"):
            await story.operator.remove_run(RUN, FAR_DESK)
        assert (story.entry.term, story.entry.run.kept_steps) == (term, [1]) and 3 not in story.steps()

    tell(script)


def test_half_an_upload_of_a_dead_job_can_be_removed():
    async def script(story):
        story.job(Action("save"), ranks=2)
        await story.until(lambda: story.cluster.bucket.under(f"{RUN}/saves"), 5, "an upload")
        await endings.removal_after_dead_jobs(story)

    tell(script)


def test_a_save_that_fills_the_quota_is_aborted_and_deleted():
    async def script(story):
        bucket = story.cluster.bucket
        await story.commit(3)
        job = story.job(Action("restore"), Action("save"), Action("save", 5), ranks=2)
        await story.until(lambda: rules.open_serials(story.entry.run), 5, "opening")
        (serial,) = rules.open_serials(story.entry.run)
        await story.until(lambda: bucket.under(f"{RUN}/saves/{serial}"), 5, "an upload")
        story.cluster.quota_objects = len(bucket.objects)
        await story.until(lambda: job.outcomes, 10, "an outcome")
        assert "failed" in job.outcomes[0] and "quota" in job.outcomes[0]
        await story.until(lambda: not bucket.under(f"{RUN}/saves/{serial}"), 3, "deleting the upload")
        story.cluster.quota_objects = None
        assert (await story.finish(job))[-1] == "committed"

    tell(script)


def test_the_ranks_of_a_fenced_launch_restore_one_step_though_they_reach_no_leader():
    async def script(story):
        cluster, (*old_hosts, new_host) = story.cluster, story.cluster.training_hosts
        old = story.job(Action("save"), Action("restore", 20), ranks=2, hosts=old_hosts, is_in_lockstep=False)
        await story.until(lambda: len(old.outcomes) == 2, 5, "a commit")
        cluster.network.cuts += [(set(old_hosts), {new_host}), ({new_host}, set(old_hosts))]
        (late := cluster.processes[f"{old.launch}/1"]).pause()
        story.job(Action("restore"), *(Action("save", 1) for _ in range(60)), hosts=[new_host], keep_last=1)
        await story.until(lambda: any(story.restored(old)), 40, "a restore")
        await asyncio.sleep(5)
        late.resume()
        await story.finish(old)
        first, second = story.restored(old)
        assert 1 < first == second < story.steps()[-1]

    tell(script, hosts=3)


def test_a_restore_gets_the_latest_step_though_its_host_has_cached_an_old_listing():
    """A file system that breaks its promise drops that cache at the latest when the host creates a file."""

    async def script(story):
        cluster, folder = story.cluster, f"{RUN}/records"
        await story.commit()
        cached = await cluster.bucket.client().list(folder)
        old = {name: cluster.bucket.objects[name] for name in cluster.bucket.under(folder)}
        await story.commit(8)
        objects, is_stale = cluster.bucket.client(), True
        fresh_list, fresh_get, fresh_create = objects.list, objects.get, objects.create

        async def create(name, data):
            nonlocal is_stale
            is_stale = False
            return await fresh_create(name, data)

        objects.list = lambda name: asyncio.sleep(0, cached) if is_stale else fresh_list(name)
        objects.get = lambda name: asyncio.sleep(0, old[name]) if is_stale else fresh_get(name)
        objects.create = create
        guest = await RunCoordinator.beside(objects, RUN, may_write=True)
        assert guest._records.entry.run.checkpoints[-1].step == 1

        def pin(run):
            rules.begin_launch(run, "reader", 1, True, ())
            rules.pin_restore(run, "reader", 0, None)

        await guest._records.update(RUN, pin)
        assert story.entry.run.launches[-1].pins[0].checkpoint.step == 9 and story.auditor.strays == 1

    tell(script)


@pytest.mark.parametrize("dies", [False, True])
def test_a_long_outage_of_the_storage_costs_no_held_snapshot_and_stops_no_job(dies):
    async def script(story):
        cluster = story.cluster
        job = story.job(Action("save"), *(Action("snapshot", 20, waits=False) for _ in range(50)), ranks=2)
        await story.until(lambda: "held" in job.outcomes, 30, "a snapshot")
        cluster.cut_from_storage += cluster.training_hosts
        await asyncio.sleep(100)
        if dies:
            job.kill()
        await asyncio.sleep(800)
        cluster.cut_from_storage.clear()
        if dies:
            held = [each.step for each in story.history.versions.values() if each.calls[0].status == "held"]
            assert story.restored(await story.commit(seconds=60))[0] >= held[-1] > 1
        else:
            assert (await story.finish(job, 200))[-1] == "held" and story.steps()[-1] == 51

    tell(script)


def test_a_reader_that_cannot_write_leaves_its_name_free():
    async def script(story):
        first = await story.commit()
        await story.finish(reader := story.job(Action("restore"), hosts=[READ_ONLY_HOST], read_only=True))
        assert taken_names(story.history, story.jobs) == [first.launch.name]
        await story.finish(story.job(reuses=reader.launch.name))
        refused = story.job(reuses=first.launch.name)
        await story.until(lambda: refused.is_over, 30, "the refusal")
        assert refused.errors[0].startswith("LaunchError")

    tell(script)
