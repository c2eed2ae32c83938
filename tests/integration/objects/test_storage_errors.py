"""A real folder and a real S3 server: passing faults cost time, and lasting ones get a clear error."""

import asyncio
import errno
import itertools
import os
import random
import re
import subprocess
import sys
import threading
from pathlib import Path
from unittest import mock

import pytest
from s3_proxy import LOSE_ANSWER, SLOW_DOWN, S3Proxy
from support.keepers import KeeperWithoutRecords

from shardline.errors import AuthenticationError, DataLossError, StorageError, UnavailableError, VersionError
from shardline.format.records import SaveId
from shardline.format.segments import spans_of
from shardline.format.store import RecordCopy
from shardline.limits import MIB, SECTION_BYTES
from shardline.objects import layout, multipart
from shardline.objects.opening import find_store, make_store, open_objects
from shardline.runtime.tasks import TaskScope

SAVE = SaveId("run", 1)
SMALL = random.Random(0).randbytes(MIB + 1)
LARGE = SMALL * 33


def run(address, script, patience_seconds=5):
    """Some patience is needed even with no fault, since MinIO resets a connection after refusing a condition."""

    async def main():
        objects, background = open_objects(address, patience_seconds), TaskScope()
        try:
            async with asyncio.timeout(60):
                return await script(objects, KeeperWithoutRecords(objects, background))
        finally:
            await background.close()

    return asyncio.run(main())


async def save(keeper, data, save=SAVE):
    (written,) = await keeper.writer(save).write_all([spans_of(data)], 0, 1)
    await keeper.confirm(save, [written.segment])
    return written.segment


async def load(keeper, segment):
    (placement,), out = await keeper.locate(SAVE, [segment]), bytearray(segment.size)
    for number in range(segment.sections):
        await keeper.reader.read(SAVE, placement, segment.section(number), memoryview(out)[number * SECTION_BYTES :])
    return out


def uploads_in(address):
    from obstore.store import S3Store

    bucket, prefix = address.removeprefix("s3://").split("/")
    return sorted(each.key.split("/")[-2] for each in multipart.list_uploads(S3Store(bucket), prefix))


@pytest.fixture
def proxy(s3_server, bucket, monkeypatch):
    with S3Proxy(s3_server.port) as proxy:
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint)
        yield proxy


@pytest.fixture
def small_disk(tmp_path):
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3m", "tmpfs", tmp_path]).returncode:
        pytest.skip("mounting a small disk needs root")
    yield tmp_path
    subprocess.run(["umount", "--lazy", tmp_path], check=True)


def test_throttling_errors_and_lost_answers_cost_only_time(bucket, proxy):
    fates = itertools.cycle([SLOW_DOWN, None, LOSE_ANSWER, None, None, (500, "InternalError"), None, None, None])
    proxy.meddle = lambda *_: next(fates)

    async def main():
        objects = open_objects(bucket)
        await make_store(objects)
        for number in range(4):
            assert await objects.create(f"run/records/{number}", b"mine")
            assert not await objects.create(f"run/records/{number}", b"theirs")
        keeper = KeeperWithoutRecords(objects, TaskScope())
        for data in SMALL, LARGE:
            assert await load(keeper, await save(keeper, data)) == data
        await objects.delete_folder("run")
        assert not (await objects.list()).folders

    asyncio.run(main())


def test_reads_make_fewer_requests_once_the_server_has_throttled(bucket, proxy):
    async def script(objects, keeper):
        segment, requests = await save(keeper, LARGE), []
        for expected in 5, 2:
            proxy.meddle = lambda _, path: requests.append(path)
            assert await load(keeper, segment) == LARGE and len(requests) == expected
            proxy.meddle, requests[:] = lambda *_: SLOW_DOWN, []
            with pytest.raises(UnavailableError, match="SlowDown"):
                await objects.get("a")

    run(bucket, script, patience_seconds=0)


def test_reads_keep_their_streams_after_a_throttled_write_and_regain_them_later(bucket, proxy, monkeypatch):
    monkeypatch.setattr("shardline.objects.bucket._THROTTLED_SECONDS", 3600)

    async def script(objects, keeper):
        segment = await save(keeper, LARGE)
        for call in objects.create("a", b""), objects.get("a"):
            proxy.meddle, requests = lambda *_: SLOW_DOWN, []
            with pytest.raises(UnavailableError, match="SlowDown"):
                await call
            proxy.meddle = lambda _, path, requests=requests: requests.append(path)
            assert await load(keeper, segment) == LARGE and len(requests) == 5
            monkeypatch.setattr("shardline.objects.bucket._THROTTLED_SECONDS", 0)

    run(bucket, script, patience_seconds=0)


@pytest.mark.parametrize(("silences", "uploads"), [(1, 1), (3, 2)])
def test_a_part_that_gets_no_answer_is_repeated_alone_and_then_with_more_time(
    bucket, proxy, monkeypatch, silences, uploads
):
    monkeypatch.setattr("shardline.objects.pace.BOUNDS_SECONDS", (4.0, 8.0))
    asked, has_ended = [], threading.Event()

    def meddle(_, path):
        asked.append(path)
        if "partNumber=2" in path and sum("partNumber=2" in each for each in asked) <= silences:
            has_ended.wait(120)

    async def fill(*_):
        pass

    async def script(objects, _):
        (pace := objects._objects._pace).note(5 * MIB, 0.01)
        pace.note, proxy.meddle = lambda *_: None, meddle
        await objects.put("run/a", [5 * MIB] * 2, fill)
        assert sum("?uploads" in each for each in asked) == uploads and pace.bound(5 * MIB) == 4 * uploads

    try:
        run(bucket, script, patience_seconds=30)
    finally:
        has_ended.set()


def test_an_upload_whose_completion_goes_unanswered_is_repeated(bucket, proxy):
    fates = iter([LOSE_ANSWER])
    proxy.meddle = lambda method, path: next(fates, None) if method == "POST" and "uploadId" in path else None

    async def script(_, keeper):
        assert await load(keeper, await save(keeper, LARGE)) == LARGE

    run(bucket, script)
    assert not list(fates)


def test_a_read_that_is_cancelled_neither_waits_for_the_server_nor_writes_later(bucket, proxy):
    async def script(objects, _):
        await objects.create("a", b"late")
        answering, buffer = threading.Event(), bytearray(4)
        proxy.meddle = lambda *_: answering.wait(60)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(objects.read("a", [(0, 4)], memoryview(buffer)), 0.2)
        answering.set()
        await asyncio.sleep(0.2)
        assert buffer == bytes(4)

    run(bucket, script)


_EXITS_AS_A_THREAD_LINGERS = """
import asyncio, sys, time
from shardline.objects.opening import make_store, open_objects

wake = asyncio.SelectorEventLoop._write_to_self
asyncio.SelectorEventLoop._write_to_self = lambda loop: (wake(loop), time.sleep(float(sys.argv[2])))
asyncio.run(make_store(open_objects(sys.argv[1])))
"""


def test_a_program_that_has_used_a_bucket_exits_cleanly(bucket):
    for seconds in "0.005", "0.01", "0.02", "0.03", "0.05":
        subprocess.run([sys.executable, "-c", _EXITS_AS_A_THREAD_LINGERS, bucket, seconds], check=True)


@pytest.mark.parametrize(
    ("fate", "error", "words"),
    [
        ((403, "AccessDenied"), AuthenticationError, "AccessDenied.*Check the credentials"),
        ((400, "ExpiredToken"), AuthenticationError, "ExpiredToken"),
        ((400, "XMinioAdminBucketQuotaExceeded"), StorageError, "raise the quota"),
        ((403, "QuotaExceeded"), StorageError, "raise the quota"),
        ((507, "XMinioStorageFull"), StorageError, "Free some space"),
    ],
)
def test_a_refused_upload_says_why_and_harms_nothing(bucket, proxy, monkeypatch, fate, error, words):
    monkeypatch.setattr("shardline.objects.bucket._PART_RETRIES", {"max_retries": 1})  # obstore repeats after a 507

    async def script(objects, keeper):
        segment = await save(keeper, SMALL)
        proxy.meddle = lambda method, _: fate if method == "PUT" else None
        with pytest.raises(error, match=words):
            await save(keeper, LARGE, SaveId("run", 2))
        with pytest.raises(error, match=words):
            await objects.create("run/records/1", b"record")
        assert await load(keeper, segment) == SMALL

    run(bucket, script)


@pytest.mark.parametrize("variable", ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"])
@pytest.mark.parametrize("opening", [make_store, find_store])
def test_a_wrong_key_is_named(bucket, monkeypatch, variable, opening):
    monkeypatch.setenv(variable, "wrong")
    with pytest.raises(AuthenticationError, match=r"InvalidAccessKeyId|SignatureDoesNotMatch"):
        run(bucket, lambda objects, _: opening(objects))


@pytest.mark.parametrize("opening", [make_store, find_store, lambda objects: objects.list()])
def test_a_missing_bucket_is_not_taken_for_an_empty_one(bucket, opening):
    with pytest.raises(StorageError, match="The bucket of s3://absent/ckpt does not exist"):
        run("s3://absent/ckpt", lambda objects, _: opening(objects))


def test_missing_credentials_are_named(bucket, proxy, monkeypatch):
    monkeypatch.setenv("AWS_METADATA_ENDPOINT", proxy.endpoint)
    for name in [name for name in os.environ if re.match("AWS_(?!.*(ENDPOINT|FILE))", name)]:
        monkeypatch.delenv(name)
    asked = []
    proxy.meddle = lambda _, path: asked.append(path) or (404, "NotACloud")
    with pytest.raises(AuthenticationError, match="There are no credentials"):
        run(bucket, lambda objects, _: find_store(objects))
    assert asked == ["/latest/api/token"]


@pytest.mark.parametrize(
    "answer",
    [
        (404, "NoRoute"),
        (400, "ThrottlingException"),
        (400, "KMS.ThrottlingException"),
        (400, "InvalidBlockList"),
        (400, "InvalidIdentityToken"),
        (400, "IDPCommunicationError"),
    ],
)
def test_a_passing_refusal_is_neither_a_loss_nor_a_failure(bucket, proxy, answer):
    async def script(objects, keeper):
        def refuse_twice():
            answers = iter([answer] * 2)
            proxy.meddle = lambda *_: next(answers, None)

        segment = await save(keeper, SMALL)
        refuse_twice()
        assert await load(keeper, segment) == SMALL
        refuse_twice()
        assert await objects.create("run/small", b"bytes")
        refuse_twice()
        assert await objects.get("run/small") == b"bytes"

    run(bucket, script, patience_seconds=30)


def test_a_server_that_is_down_may_come_back(bucket, proxy):
    proxy.__exit__()
    with pytest.raises(UnavailableError, match=f"Cannot read {bucket}.*[Cc]onnection refused"):
        run(bucket, lambda objects, _: find_store(objects), patience_seconds=0)


@pytest.fixture
def short_wait_for_the_folder(monkeypatch):
    monkeypatch.setattr("shardline.tiers.objects.tier.RESCUE_PATIENCE_SECONDS", 0.2)


def test_an_empty_mount_point_takes_no_bytes_and_denies_none(tmp_path, short_wait_for_the_folder):
    async def script(objects, keeper):
        await make_store(objects)
        segment = await save(keeper, SMALL)
        point.rename(tmp_path / "disk")
        point.mkdir()
        for call in save(keeper, SMALL), load(keeper, segment), objects.list("run/records"):
            with pytest.raises(StorageError, match="Check that it is mounted"):
                await call
        assert not list(point.iterdir())
        (tmp_path / "disk").rename(point)
        assert await load(keeper, segment) == SMALL

    run(str(point := tmp_path / "point"), script)


def test_a_missing_folder_is_made_only_by_a_writer_and_not_made_again_in_mid_run(tmp_path, short_wait_for_the_folder):
    async def script(objects, keeper):
        with pytest.raises(StorageError, match="does not exist"):
            await find_store(objects)
        assert not any(tmp_path.iterdir())
        await make_store(objects)
        (tmp_path / "a").rename(tmp_path / "unmounted")
        with pytest.raises(StorageError, match="that it is mounted"):
            await save(keeper, SMALL)
        assert not (tmp_path / "a").exists()

    run(str(tmp_path / "a/b"), script)


@pytest.mark.parametrize("below", ["", "/below"])
def test_a_file_is_no_folder(tmp_path, below):
    (tmp_path / "model.pt").write_text("mine")
    with pytest.raises(StorageError, match="A file is in the place of a folder"):
        run(f"{tmp_path}/model.pt{below}", lambda objects, _: make_store(objects))


@pytest.mark.parametrize(("marker", "error"), [("", StorageError), ('{"layout":2,"id":"a"}', VersionError)])
def test_a_marker_that_we_cannot_read_is_left_alone(tmp_path, marker, error):
    (tmp_path / ".shardline").write_text(marker)
    with pytest.raises(error):
        run(str(tmp_path), lambda objects, _: make_store(objects))
    assert (tmp_path / ".shardline").read_text() == marker


def test_a_full_or_read_only_disk_is_named_and_keeps_what_it_has(small_disk):
    async def script(objects, keeper):
        await make_store(objects)
        segment = await save(keeper, SMALL)
        with pytest.raises(StorageError, match=r"No space left on device\. Free some space"):
            await save(keeper, LARGE, SaveId("run", 2))
        await save(keeper, SMALL, SaveId("run", 3))  # the failed one takes no room
        subprocess.run(["mount", "-o", "remount,ro", small_disk], check=True)
        with pytest.raises(StorageError, match="Read-only file system"):
            await save(keeper, SMALL, SaveId("run", 4))
        await find_store(objects)
        assert await load(keeper, segment) == SMALL

    run(str(small_disk), script)


def test_a_folder_that_we_may_not_write_is_named(tmp_path):
    tmp_path.chmod(0o500)
    program = (
        "import asyncio, sys, shardline.objects.opening as o; asyncio.run(o.make_store(o.open_objects(sys.argv[1])))"
    )
    as_mortal = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []
    said = subprocess.run([*as_mortal, sys.executable, "-c", program, tmp_path], capture_output=True, text=True).stderr
    assert f"AuthenticationError: Cannot write to the folder {tmp_path}: Permission denied" in said


@pytest.mark.parametrize("number", [errno.EPERM, errno.ENOSYS, errno.EOPNOTSUPP])
def test_a_file_system_without_hard_links_is_refused(tmp_path, monkeypatch, number):
    monkeypatch.setattr(os, "link", mock.Mock(side_effect=OSError(number, os.strerror(number), "a", None, "b")))
    with pytest.raises(StorageError, match="must have hard links"):
        run(str(tmp_path), lambda objects, _: make_store(objects))
    assert not any(tmp_path.iterdir())


def test_a_link_that_nfs_has_repeated_counts_as_ours(tmp_path, monkeypatch):
    link = os.link
    monkeypatch.setattr(os, "link", lambda *paths: [link(*paths) for _ in range(2)])

    async def script(objects, keeper):
        assert await objects.create("run/records/1", b"mine")
        assert not await objects.create("run/records/1", b"theirs")
        assert await load(keeper, await save(keeper, SMALL)) == SMALL

    run(str(tmp_path), script)


def test_a_file_is_synced_before_it_has_its_name_and_its_folders_after(tmp_path, monkeypatch):
    calls, link = [], os.link
    monkeypatch.setattr(os, "fsync", lambda fd: calls.append(Path(f"/proc/self/fd/{fd}").readlink()))
    monkeypatch.setattr(os, "link", lambda *paths: (calls.append(paths[0]), link(*paths)))
    run(str(tmp_path), lambda objects, _: objects.create("run/records/1", b"mine"))
    assert calls[0] == calls[1] and calls[2:] == [tmp_path, tmp_path / "run", tmp_path / "run/records"]


@pytest.mark.parametrize("harm", ["missing or cut short", "damaged near byte 65,552"])
def test_a_restore_names_the_object_that_is_harmed(place, harm):
    async def script(objects, keeper):
        await make_store(objects)
        name = layout.segment("run", 1, (segment := await save(keeper, SMALL)).id)
        data = bytearray(await objects.get(name))
        data[100_000] ^= 1
        await objects.delete([name])
        await objects.create(name, bytes(data if "damaged" in harm else data[:1000]))
        with pytest.raises(DataLossError, match=f"{place}/{name} is {harm}"):
            await load(keeper, segment)

    run(place, script)


_DIES_IN_UPLOADS = """
import asyncio, os, sys
from shardline.objects.opening import open_objects

async def main():
    objects, halfway = open_objects(sys.argv[1]), asyncio.Barrier(3)

    async def fill(number, buffer):
        if number:
            await halfway.wait()
            os._exit(0)

    await objects.make()
    await asyncio.gather(*(objects.put(f"é +/saves/{serial}/a", [5 << 20] * 2, fill) for serial in (1, 2, 3)))

asyncio.run(main())
"""


def test_what_a_killed_host_was_uploading_goes_once_its_save_is_dead(place):
    def unfinished():
        return (
            uploads_in(place) if "://" in place else sorted(each.parent.name for each in Path(place).glob("*/*/*/.*"))
        )

    async def script(_, keeper):
        await keeper.delete_dead([RecordCopy("id", "run.é +", 1, b"", next_serial=3, live_serials=(2,))])
        await keeper.until_swept()

    subprocess.run([sys.executable, "-c", _DIES_IN_UPLOADS, place], check=True)
    assert unfinished() == ["1", "2", "3"]
    run(place, script)
    assert unfinished() == ["2", "3"]


def test_a_key_that_may_not_list_uploads_still_deletes_dead_saves(bucket, proxy, caplog):
    async def script(objects, keeper):
        await save(keeper, SMALL)
        proxy.meddle = lambda _, path: (403, "AccessDenied") if "?uploads" in path else None
        await keeper.delete_dead([RecordCopy("id", "run.run", 1, b"", next_serial=2)])
        await keeper.until_swept()
        assert not (await objects.list()).folders

    run(bucket, script)
    assert caplog.text.count("lifecycle rule") == 1


def test_an_upload_that_is_cancelled_aborts_itself(bucket):
    async def script(objects, _):
        halfway = asyncio.Event()

        async def fill(number, buffer):
            if number:
                halfway.set()
                await asyncio.Event().wait()

        putting = asyncio.create_task(objects.put("run/saves/1/a", [5 * MIB] * 2, fill))
        await halfway.wait()
        assert uploads_in(bucket) == ["1"]
        putting.cancel()
        while uploads_in(bucket):
            await asyncio.sleep(0.02)
        assert await objects.get("run/saves/1/a") is None

    run(bucket, script)
