"""The tier of a folder or a bucket on virtual time: storms, outages, late writers, and what its requests come to."""

import asyncio
import random

import pytest
from simulation.loop import Loop, Process
from simulation.objects import STORM, FakeBucket, Weather
from support.keepers import KeeperWithoutRecords

from shardline.errors import DataLossError, StorageError
from shardline.format.records import SaveId
from shardline.format.segments import Scattered, checksum_blocks, spans_of
from shardline.format.store import RecordCopy
from shardline.limits import BLOCK_BYTES
from shardline.objects.opening import make_store
from shardline.objects.patient import Patient
from shardline.plan.save import segment_starts
from shardline.runtime.tasks import TaskScope
from shardline.tiers.objects.tier import ObjectTier
from shardline.tiers.stats import NodeStats

DATA = random.Random(0).randbytes(2 * BLOCK_BYTES + 3)


def simulate(script, seed=0):
    loop = Loop(seed)

    async def main():
        bucket = FakeBucket(random.Random(seed))
        keeper = KeeperWithoutRecords(Patient(bucket.client()), TaskScope())
        await Process(loop, "leader").spawn(script(bucket, keeper))

    loop.run(main())


def record(next_serial, *live, **more):
    return [RecordCopy("id", "run.run", next_serial, b"", next_serial, live, **more)]


async def save(keeper, serial):
    (written,) = await keeper.writer(SaveId("run", serial)).write_all([spans_of(DATA)], 0, 1)
    await keeper.confirm(SaveId("run", serial), [written.segment])
    return written.segment


def serials(bucket):
    return sorted({int(name.split("/")[2]) for name in bucket.under("run/saves")})


@pytest.mark.parametrize("seed", range(10))
def test_a_storm_loses_no_live_save_and_leaves_no_dead_one(seed):
    async def script(bucket, keeper):
        bucket.weather, out = STORM, bytearray(len(DATA))
        for serial in range(1, 21):
            await keeper.delete_dead(record(serial + 1, 1, serial))
            (placement,) = await keeper.locate(SaveId("run", serial), [await save(keeper, serial)])
            await keeper.reader.read(SaveId("run", serial), placement, range(3), memoryview(out))
            assert out == DATA
        await asyncio.sleep(600)
        assert serials(bucket) == [1, 20] and len(bucket.objects) == 2 and bucket.faults > 10

    simulate(script, seed)


def test_what_a_paused_host_writes_to_a_dead_save_days_later_is_swept():
    async def script(bucket, keeper):
        await keeper.delete_dead(record(3, 2))
        await asyncio.sleep(86400)
        assert keeper.is_idle() and bucket.requests["list"] < 200
        for serial in 1, 2:
            await save(keeper, serial)
        await asyncio.sleep(700)
        assert serials(bucket) == [2]

    simulate(script)


def test_nothing_that_no_record_has_issued_is_deleted():
    async def script(bucket, keeper):
        others = {f"run/saves/{name}/a": b"" for name in ("5", "1001", "01000", "notes", "-1", "²")}
        bucket.objects = {"run/saves/1000/a": b"", "run/saves/999": b"", **others}
        keeper.note(dead := record(1001, skipped_serials=((0, 900),)))
        await asyncio.sleep(3600)
        assert keeper.is_dead(SaveId("run", 1000)) and not bucket.requests
        await keeper.delete_dead(dead)
        await keeper.until_swept()
        assert set(bucket.objects) == {"run/saves/999", *others}

    simulate(script)


def test_a_commit_lists_only_the_saves_that_it_makes_and_retires():
    async def script(bucket, keeper):
        kept, listed, under = range(1, 5000), [], bucket.under
        await keeper.delete_dead(record(5001, *kept, 5000))
        await keeper.until_swept()
        bucket.under = lambda folder: listed.append(folder) or under(folder)
        await keeper.delete_dead(record(5002, *kept, 5000, 5001))
        await save(keeper, 5001)
        await keeper.delete_dead(record(5002, *kept, 5001))
        await asyncio.sleep(5)
        assert listed == ["run/saves/5001", "run/saves/5000"]

    simulate(script)


def test_an_outage_delays_an_upload_counts_as_no_progress_and_is_noticed():
    async def script(bucket, keeper):
        bucket.weather, stats = Weather(refused=1), NodeStats()
        writer = ObjectTier(Patient(bucket.client())).writer(SaveId("run", 1), keeper.targets, stats)
        writing, looks = asyncio.create_task(writer.write_all([spans_of(DATA)], 0, 1)), []
        for second in range(300):
            bucket.weather.refused = second < 240
            looks.append(keeper.is_readable(SaveId("run", 1)))
            await asyncio.sleep(1)
        assert not any(looks[5:240]) and all(looks[250:])
        assert stats.total_bytes == writing.result()[0].segment.fragment_size
        assert bucket.requests["put"] < 200

    simulate(script)


def test_a_sealed_part_keeps_its_checksums_and_must_not_change_between_tries():
    async def script(bucket, keeper):
        tier, contents = ObjectTier(bucket.client()), [DATA, DATA, DATA[::-1]]

        async def read(address, size):
            bucket.weather.late = len(contents) == 2
            return Scattered.of(contents.pop(0))

        writer, spans = tier.writer(SaveId("run", 1), keeper.targets, read=read, seal=7), spans_of(DATA)
        spans[0, 0] = 5 * BLOCK_BYTES
        (written,) = await writer.write_all([spans], 0, 1)
        assert list(written.checksums) == list(checksum_blocks(7, 5 * BLOCK_BYTES, spans_of(DATA)))
        with pytest.raises(DataLossError, match="changed between two tries"):
            await writer.write_all([spans], 0, 1)

    simulate(script)


def test_a_server_that_ignores_the_condition_is_refused():
    async def script(bucket, _):
        bucket.honours_conditions = False
        with pytest.raises(StorageError, match="If-None-Match"):
            await make_store(bucket.client())
        assert not bucket.objects

    simulate(script)


def test_five_terabytes_from_256_hosts_are_fewer_than_5000_objects():
    assert 256 * len(segment_starts(5 * 10**12 // 256)) == 2560


def test_folders_that_are_listed_for_ever_cost_little_and_hide_no_late_write():
    async def script(bucket, _):
        async def list_with_emptied(folder=""):
            found = await list_plainly(folder)
            return found._replace(folders=[*map(str, range(1, 26_000))]) if folder == "run/saves" else found

        objects = bucket.client()
        list_plainly, objects.list = objects.list, list_with_emptied
        await (keeper := KeeperWithoutRecords(objects, TaskScope())).delete_dead(record(26_000))
        await asyncio.sleep(1)
        await save(keeper, 25_950)
        await asyncio.sleep(3600)
        assert not serials(bucket) and bucket.requests["list"] < 400

    simulate(script)
