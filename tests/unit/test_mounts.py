"""Folders on mounts that cache names, as NFS does, or that may create one twice, as some FUSE types do."""

import asyncio
import os
import random
from pathlib import Path

import msgspec
import pytest
from simulation.objects import FakeBucket, Weather

from shardline import linux
from shardline.catalog.run_log import RunLog
from shardline.errors import StorageError, UnavailableError
from shardline.format.records import Launch
from shardline.native import direct_io
from shardline.native.library import pointer_to
from shardline.objects import mounts
from shardline.objects.folder import Folder
from shardline.objects.mounts import Mount, mount_of
from shardline.objects.opening import make_store
from shardline.runtime.tasks import run_on_new_loop


def pretend(monkeypatch, folder, description):
    device = os.stat(folder).st_dev
    (table := folder / "mountinfo").write_text(
        f"1 0 999:1 / / rw - ext4 /dev/root rw\n2 1 {os.major(device)}:{os.minor(device)} / /mnt rw - {description}\n"
    )
    monkeypatch.setattr(mounts, "_MOUNTS", table)


@pytest.mark.parametrize("kind", ["nfs4", "lustre", "ext4", "fuseblk", "fuse.juicefs"])
def test_kernel_file_systems_and_known_fuse_types_are_trusted(tmp_path, monkeypatch, kind):
    pretend(monkeypatch, tmp_path, f"{kind} source rw")
    assert mount_of(str(tmp_path)) == Mount(kind, "source")


@pytest.mark.parametrize("kind", ["fuse", "fuse.seaweedfs"])
def test_another_fuse_type_is_trusted_once_the_user_does_what_the_error_says(tmp_path, monkeypatch, kind):
    pretend(monkeypatch, tmp_path, f"{kind} filer:8888:/ rw")
    (tmp_path / ".shardline-trusts-fuse.other").touch()
    mount = mount_of(str(tmp_path))
    assert mount.cache
    Path(mount.why_only_one_host(str(tmp_path)).partition("`touch ")[2].partition("`")[0]).touch()
    assert not mount_of(str(tmp_path)).cache


def test_each_folder_on_the_way_is_looked_at_afresh_before_it_is_believed(tmp_path, monkeypatch):
    """Here a file appears only once the "server" has been asked about its folder."""
    pending = {}

    def stat_afresh(path):
        if name := pending.pop(path, None):
            (path / name).write_bytes(b"new")
        os.stat(path)

    monkeypatch.setattr(linux, "stat_afresh", stat_afresh)
    (records := tmp_path / "run/records").mkdir(parents=True)
    (records / "1").write_bytes(b"old")

    async def check(folder):
        pending[records] = "2"
        assert list((await folder.list("run/records")).sizes) == ["1", "2"]
        pending[records] = "1"
        assert await folder.get("run/records/1") == b"new"
        pending[tmp_path.parent] = f"{tmp_path.name}/.shardline"
        assert await folder.get(".shardline") == b"new"

    run_on_new_loop(check(Folder(str(tmp_path))))


async def change(log, joins=None, leads=False, ends=False):
    """`joins` is "job", "import" or "reader"."""
    while True:
        entry = await log.newest()
        launches = [msgspec.structs.replace(each, has_ended=ends or each.has_ended) for each in entry.run.launches]
        launches += [Launch(token := f"{joins}-{len(launches)}", len(launches), 1, joins == "reader")] if joins else []
        guests = entry.guests | ({token: 1} if joins in ("import", "reader") else {})
        run = msgspec.structs.replace(entry.run, launches=launches)
        draft = msgspec.structs.replace(entry, run=run, guests=guests, term=entry.term + leads)
        if (await log.append(entry, draft))[0]:
            return


def on_two_mounts(script):
    bucket = FakeBucket(random.Random(0))
    bucket.weather = Weather(seconds=(0.0001, 0.0001))

    def log(cache):
        (objects := bucket.client()).mounted = Mount("fuse.some", "", cache)
        return RunLog(objects, "run")

    async def main():
        await make_store(bucket.client())
        await script(log)

    asyncio.run(main())


@pytest.mark.parametrize(
    ("first", "second", "is_refused"),
    [
        ("job", None, True),
        ("job", "import", True),
        ("job", "reader", True),
        ("reader", "reader", True),
        ("reader", None, False),
        ("import", "import", False),
    ],
)
def test_another_mount_writes_only_where_the_first_is_at_rest(first, second, is_refused):
    async def script(log):
        await change(log("a"), first)
        if is_refused:
            with pytest.raises(StorageError, match="Only one host may write") as raised:
                await change(log("b"), second)
            assert raised.value.is_of_the_mount
            await change(log("a"), ends=True)
        await change(log("b"), second)

    on_two_mounts(script)


@pytest.mark.parametrize("cache", ["a", ""], ids=["the same mount", "a trusted mount"])
def test_nothing_is_refused_beside_a_job_on(cache):
    async def script(log):
        await change(log("a"), "job")
        await change(log(cache), "reader")
        assert len((await log(cache).newest()).run.launches) == 2

    on_two_mounts(script)


@pytest.mark.parametrize("kind", ["job", "import"])
def test_a_restart_takes_the_run_to_its_host_and_the_old_writer_cannot_take_it_back(kind):
    async def script(log):
        await change(old := log("a"), kind)
        await change(log("b"), kind, leads=kind == "job")
        with pytest.raises(StorageError, match="open on another host"):
            await change(old)

    on_two_mounts(script)


def test_a_record_that_is_listed_but_does_not_open_yet_is_not_taken_for_lost():
    async def script(log):
        for _ in range(2):
            await change(log("a"))
        get = (objects := (reader := log("b")).objects).get
        objects.get = lambda name: get("absent" if "-00000002" in name else name)
        with pytest.raises(UnavailableError):
            await reader.newest()

    on_two_mounts(script)


def test_a_folder_moves_whole_pages_of_the_host_past_the_cache(tmp_path, monkeypatch):
    """Lustre refuses any other direct request. A piece that is no multiple of a page must not spoil the next."""
    page, piece, direct = 64 << 10, (1 << 20) + 8192, []
    data = random.Random(0).randbytes(3 * piece)

    def noting(call):
        def noted(fd, memory, offset):
            view = memory[0] if isinstance(memory, list) else memory
            if is_direct[-1]:
                direct.append((call.__name__, len(view), (len(view) | offset | pointer_to(view)) % page))
            return call(fd, memory, offset)

        return noted

    async def fill(number, buffer):
        buffer[:] = data[number * piece :][:piece]

    async def check(folder):
        await folder.put("run/a", [piece] * 3, fill)
        memory = memoryview(bytearray(piece + 3 * page))
        assert await folder.read("run/a", [(piece, piece)], memory[-pointer_to(memory) % page :]) == [
            data[piece:-piece]
        ]

    is_direct = []
    monkeypatch.setattr(direct_io, "PAGE_BYTES", page)
    monkeypatch.setattr(direct_io, "set_direct", lambda _, is_wanted: is_direct.append(is_wanted) or is_wanted)
    for name in "pwrite", "preadv":
        monkeypatch.setattr(os, name, noting(getattr(os, name)))
    run_on_new_loop(check(Folder(str(tmp_path))))
    assert [(name, rest) for name, _, rest in direct] == [("pwrite", 0)] * 3 + [("preadv", 0)]
    assert all(size > piece - 2 * page for _, size, _ in direct)


def test_a_large_folder_is_listed_whole_and_sorted(tmp_path):
    sizes = {f"{number:04}": number % 7 for number in range(2500)}
    for name, size in sizes.items():
        (tmp_path / name).write_bytes(bytes(size))
    assert list(run_on_new_loop(Folder(str(tmp_path)).list()).sizes.items()) == list(sizes.items())
