import asyncio
import contextlib
import errno
import mmap
import os
import random
import shutil
import socket
from pathlib import Path

import pytest
from harness import PATIENCE, Cluster

from shardline import DataLossError, NotFoundError, VersionError
from shardline.admin.client import Admin
from shardline.errors import DiskError, UnavailableError
from shardline.format.records import RecordCopy, SaveId
from shardline.format.segments import Segment, encode, spans_of
from shardline.limits import BLOCK_BYTES, SECTION_BYTES
from shardline.node.disk import Disk, PartialFragment
from shardline.node.filesystem import FileSystem
from shardline.protocol.coordinator_api import Placement
from shardline.protocol.listing import DAMAGED, unpack_holdings
from shardline.protocol.messages import Done
from shardline.protocol.node_api import Fragment, GetRecords
from shardline.rpc.auth import handshake
from shardline.rpc.client import Client
from shardline.rpc.connection import Connection
from shardline.rpc.server import sending_keepalives, serve
from shardline.runtime.buffers import Buffers
from shardline.runtime.tasks import TaskScope
from shardline.storage.reader import SegmentReader


def fragment_of(serial: int) -> tuple[Fragment, memoryview]:
    segment, data = Segment(random.getrandbits(63), 100_000, 1, 1), random.randbytes(100_000)
    fragments = [memoryview(bytearray(segment.fragment_size)) for _ in range(2)]
    encode(segment, spans_of(data), fragments)
    return Fragment(SaveId("run", serial), segment, 0), fragments[0]


def put(disk: Disk, fragment: Fragment, records: memoryview) -> None:
    disk.append(PartialFragment(fragment), records)


def held(disk: Disk) -> set[int]:
    """The serials of the saves of which some fragment is listed as intact."""
    bits = {
        save_listing.save.serial: unpack_holdings([save_listing.holding or b""])[2]
        for save_listing in disk.page(None).save_listings
    }
    return {serial for serial, each in bits.items() if (each % (1 << DAMAGED)).any()}


@pytest.mark.parametrize(
    ("name", "is_damage"),
    [
        *((name, True) for name in ("EIO", "ENODATA", "EILSEQ", "EBADMSG", "EUCLEAN", "EREMOTEIO")),
        *((name, False) for name in ("EMFILE", "ENFILE", "ENOMEM")),
    ],
)
def test_a_fragment_that_cannot_be_read_is_damaged_unless_the_node_was_short_of_something(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, name: str, is_damage: bool
) -> None:
    def fail(*_: object) -> int:
        raise OSError(getattr(errno, name), name)

    disk, (fragment, records) = Disk(tmp_path), fragment_of(1)
    put(disk, fragment, records)
    monkeypatch.setattr(os, "preadv", fail)
    with contextlib.nullcontext() if is_damage else pytest.raises(UnavailableError, match=name):
        assert not disk.inspect(fragment, 0, memoryview(mmap.mmap(-1, SECTION_BYTES)))
    assert held(disk) == (set() if is_damage else {1})


def test_a_put_syncs_the_file_before_it_has_its_name_and_then_every_new_folder(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    disk, synced = Disk(tmp_path), []
    folder = tmp_path / "saves/run/1"

    def record(fd: int) -> None:
        synced.append((Path(os.readlink(f"/proc/self/fd/{fd}")), os.fstat(fd).st_size, any(folder.glob("*"))))

    monkeypatch.setattr(os, "fsync", record)
    fragment, data = fragment_of(1)
    put(disk, fragment, data)

    assert any(path.parent.name == "incoming" and size == len(data) and not named for path, size, named in synced)
    assert {tmp_path, folder.parents[1], folder.parent} <= {path for path, _, _ in synced}
    assert (synced[-1][0], synced[-1][2]) == (folder, True)


@pytest.mark.parametrize("failing_call", range(6))
def test_a_failed_fsync_is_never_acknowledged_or_listed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, failing_call: int
) -> None:
    disk, calls = Disk(tmp_path), iter(range(100))

    def fsync(_: int) -> None:
        if next(calls) == failing_call:
            raise OSError(5, "Input/output error")

    monkeypatch.setattr(os, "fsync", fsync)
    with pytest.raises(DiskError, match="Input/output"):
        put(disk, *fragment_of(1))
    assert held(disk) == set()


def test_a_node_that_queues_a_read_for_ever_is_read_around() -> None:
    fragment, records = fragment_of(1)
    out = memoryview(bytearray(fragment.segment.size))

    async def stuck(_: GetRecords, connection: Connection) -> None:
        async with sending_keepalives(connection):
            await asyncio.Event().wait()

    async def well(_: GetRecords, connection: Connection) -> None:
        await connection.send(Done(), records)

    async def read() -> None:
        nodes, holders = TaskScope(), []
        for index, handler in ((1, stuck), (0, well)):
            listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            nodes.spawn(serve(listener, "token", GetRecords, handler))
            holders.append((index, f"127.0.0.1:{listener.getsockname()[1]}"))
        with contextlib.closing(Client("token")) as client:
            async with asyncio.timeout(PATIENCE):
                await SegmentReader(client).read(
                    fragment.save, Placement(fragment.segment, holders), fragment.segment.blocks, out
                )
        await nodes.close()

    with contextlib.ExitStack() as stack:
        asyncio.run(read())
    assert out[:BLOCK_BYTES] == records[:BLOCK_BYTES]


def test_a_fragment_damaged_on_its_way_is_refused(tmp_path: Path) -> None:
    fragment, data = fragment_of(1)
    data[5] ^= 1
    with pytest.raises(DataLossError):
        put(Disk(tmp_path), fragment, data)


def test_only_saves_that_a_note_declares_dead_are_deleted(tmp_path: Path) -> None:
    disk = Disk(tmp_path)
    for serial in (1, 2, 3, 4):
        put(disk, *fragment_of(serial))

    disk.keep(RecordCopy("store", "run.other", 1, b"", next_serial=9))
    disk.keep(RecordCopy("store", "run.run", 5, b"", next_serial=4, live_serials=(2,)))
    disk.keep(RecordCopy("store", "run.run", 4, b"", next_serial=9))  # from a deposed leader

    assert held(disk) == {2, 4}
    with pytest.raises(NotFoundError):
        put(disk, *fragment_of(3))


def test_another_protocol_version_is_named(healthy: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(handshake, "PROTOCOL_VERSION", 99)
    with pytest.raises(VersionError, match="speaks 99"):
        Admin(healthy.store, healthy.token, 60).status()


def test_reserved_blocks_do_not_make_a_disk_look_full(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    blocks, unused, available = 100, 90, 30
    monkeypatch.setattr(os, "statvfs", lambda _: os.statvfs_result((1, 1, blocks, unused, available, 0, 0, 0, 0, 0)))
    assert Disk(tmp_path).usage() == (40, 10, 30)


def test_an_idle_buffer_s_memory_goes_back_though_something_still_refers_to_it() -> None:
    async def use_and_idle() -> memoryview:
        async with Buffers(1, SECTION_BYTES, idle_seconds=0.05).borrow() as buffer:
            buffer[:4] = b"used"
        await asyncio.sleep(0.5)
        return buffer

    assert asyncio.run(use_and_idle())[:4] == bytes(4)  # the pages are new


@pytest.mark.parametrize("resent", [2, 1])
@pytest.mark.parametrize("loss", ["emptied", "put back"])
def test_a_resent_record_copy_is_acknowledged_only_if_the_disk_has_it(tmp_path: Path, loss: str, resent: int) -> None:
    """A late request may bring an older version than the node remembers, which must not replace the newer one."""
    copies = {version: RecordCopy("store", "run.a", version, b"") for version in (1, 2)}
    disk, path = Disk(tmp_path), tmp_path / "notes" / "run.a"
    disk.keep(copies[1])
    old = path.read_bytes()
    disk.keep(copies[2])
    new = path.read_bytes()
    path.unlink()
    if loss == "put back":
        path.write_bytes(old)
    disk.keep(copies[resent])
    assert path.read_bytes() == new


def test_a_fragment_whose_folder_is_removed_during_its_sync_is_not_listed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The node acknowledges it, but a commit counts only the fragments that the nodes list afterwards."""
    disk, folder, sync_folder = Disk(tmp_path), tmp_path / "saves/run/1", FileSystem.sync_folder

    def sync_and_lose(files: FileSystem, path: Path) -> None:
        sync_folder(files, path)
        if path == folder:
            shutil.rmtree(folder)

    put(disk, *fragment_of(1))
    assert held(disk) == {1}
    monkeypatch.setattr(FileSystem, "sync_folder", sync_and_lose)
    put(disk, *fragment_of(1))
    assert held(disk) == set()
