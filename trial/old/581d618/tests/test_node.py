import os
import random
import socket
from pathlib import Path

import pytest
from harness import Cluster

from shardline import AuthenticationError, DataLossError, NotFoundError, VersionError
from shardline.errors import DiskError
from shardline.format.records import Note, SaveId
from shardline.format.segments import Segment, encode, spans_of
from shardline.node.disk import Disk
from shardline.wire import handshake, operator
from shardline.wire.coordinator_api import GetStatus, Status
from shardline.wire.node_api import Fragment


def fragment_of(serial: int) -> tuple[Fragment, memoryview]:
    segment, data = Segment(random.getrandbits(63), 100_000, 1, 1), random.randbytes(100_000)
    fragments = [memoryview(bytearray(segment.fragment_size)) for _ in range(2)]
    encode(segment, spans_of(data), fragments)
    return Fragment(SaveId("run", serial), segment, 0), fragments[0]


def held(disk: Disk) -> set[int]:
    return {shelf.save.serial for shelf in disk.shelves([]) if shelf.intact}


def test_a_put_syncs_the_file_before_it_has_its_name_and_then_every_new_folder(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    disk, synced = Disk(tmp_path), []
    folder = tmp_path / "saves/run/1"

    def record(fd: int) -> None:
        synced.append((Path(os.readlink(f"/proc/self/fd/{fd}")), os.fstat(fd).st_size, any(folder.glob("*"))))

    monkeypatch.setattr(os, "fsync", record)
    fragment, data = fragment_of(1)
    disk.put(fragment, data)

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
        disk.put(*fragment_of(1))
    assert held(disk) == set()


def test_a_fragment_damaged_on_its_way_is_refused(tmp_path: Path) -> None:
    fragment, data = fragment_of(1)
    data[5] ^= 1
    with pytest.raises(DataLossError):
        Disk(tmp_path).put(fragment, data)


def test_only_saves_that_a_note_declares_dead_are_deleted(tmp_path: Path) -> None:
    disk = Disk(tmp_path)
    for serial in (1, 2, 3, 4):
        disk.put(*fragment_of(serial))

    disk.keep(Note("store", "run.other", 1, b"", next_serial=9))
    disk.keep(Note("store", "run.run", 5, b"", next_serial=4, live_serials=(2,)))
    disk.keep(Note("store", "run.run", 4, b"", next_serial=9))  # from a deposed leader

    assert held(disk) == {2, 4}
    with pytest.raises(NotFoundError):
        disk.put(*fragment_of(3))


@pytest.mark.parametrize("name", ["node-0", "coordinator-0"])
def test_servers_answer_nobody_without_the_token(healthy: Cluster, name: str) -> None:
    port = healthy.local.process(name).port
    with pytest.raises(AuthenticationError):
        operator.ask(f"shardline://127.0.0.1:{port}", "wrong", GetStatus(), Status, 60)
    with socket.create_connection(("127.0.0.1", port)) as stranger, stranger.makefile("rb") as heard:
        greeting = heard.read(27)
        stranger.sendall(greeting + bytes(32))
        assert heard.read() == bytes(32)


def test_another_protocol_version_is_named(healthy: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(handshake, "PROTOCOL_VERSION", 99)
    with pytest.raises(VersionError, match="speaks 99"):
        operator.status(healthy.store, healthy.token, 60)
