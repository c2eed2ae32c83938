"""An arena on the disk gives what was copied to it, or an error."""

import asyncio
import contextlib
import errno
import math
import os
import threading
import time
from unittest import mock

import numpy as np
import pytest
from open_bugs import demand, open_bug

from shardline import DeviceArray, Shard
from shardline.adapter import LocatedState, Scalars, Sources, pack_plain
from shardline.agent.save.sealed import CopyLostError, InFiles, SealedPart, require_digest
from shardline.agent.save.state import HostSaveState, Staging
from shardline.agent.save.upload import fingerprints
from shardline.agent.save.warm_cache import WarmCache
from shardline.errors import StagingError
from shardline.format.segments import Segment
from shardline.format.values import Unreadable
from shardline.protocol.agent_api import Staged
from shardline.rpc.host_channel import Arena, SharedMemory
from shardline.worker.copy_thread import CopyThread
from shardline.worker.save import fetching
from shardline.worker.save.staging import Stager
from shardline.worker.save.written import PageWatch


@pytest.fixture
def stager(tmp_path):
    stager = Stager(0, 1, thread := CopyThread())
    stager.offer_file(0, SharedMemory(os.open(tmp_path / "arena", os.O_RDWR | os.O_CREAT)))
    yield stager
    stager.release()
    thread.close()


def state_of(seed, rows=700):
    return {"w": np.random.default_rng(seed).integers(0, 255, (rows, 1001), np.uint8).T, "x": np.ones(70_001), "n": 1}


@pytest.mark.parametrize("overlap", [False, True])
def test_rot_between_the_copy_and_the_checksums_is_noticed(stager, overlap):
    for seed, rows in (1, 700), (2, 3):  # The second must not count what the first has left behind.
        copy, watch = stager.plan(state_of(seed, rows), seed, overlap=overlap), PageWatch()
        assert (copy.begin(watch, math.inf) if overlap else copy).make(math.inf) is not None
        watch.close()
        assert copy.arena.is_on_disk
        asyncio.run(require_digest(seen := Arena.of(copy.arena), copy.arena.digest))
        assert seen.generation == copy.arena.generation
    seen.view[5000] ^= 1
    with pytest.raises(CopyLostError, match="damaged"):
        asyncio.run(require_digest(seen, copy.arena.digest))


class OnDevice(DeviceArray):
    def __init__(self, array, after_reading):
        self.dtype, self.shape, self.itemsize = array.dtype.name, array.shape, array.itemsize
        self.bytes, self.after_reading = array[..., None].view(np.uint8), after_reading

    @staticmethod
    def plan_reads(arrays):
        def read(transfers, deadline):
            for array, part, target, _ in transfers:
                target[...] = array.bytes[part]
                array.after_reading(target.size)
            return True

        return read

    target_for, identity, write = staticmethod(lambda host: host), lambda self: id(self), None


@pytest.mark.parametrize("most", [1, 100, 1000, 1 << 20])
@pytest.mark.parametrize(("replica", "replicas"), [(0, 1), (1, 2)])
def test_bytes_from_a_device_reach_the_disk_through_little_memory(stager, monkeypatch, most, replica, replicas):
    def staged(wrap, slot):
        state = {"w": Shard(wrap(array), array.shape, (0, 0, 0), replica, replicas), "n": 1}
        state["s"] = Shard(wrap(np.array(7)), (), ())
        copy = stager.plan(state, 1, slot=slot)
        assert copy.make(math.inf) is not None
        return copy.arena

    monkeypatch.setattr(fetching, "_PASSING_BYTES", most)
    array, sizes = np.arange(6 * 7 * 11).reshape(6, 7, 11), []
    arena = staged(lambda each: OnDevice(each, sizes.append), 0)
    assert arena.is_on_disk and arena.view[: stager.size] == staged(lambda each: each, 1).view[: stager.size]
    assert replicas > 1 or max(sizes) <= max(most, 8)
    asyncio.run(require_digest(Arena.of(arena), arena.digest))


@pytest.mark.parametrize("is_spoiled", [False, True])
@pytest.mark.parametrize("source", ["device", "arriving"])
def test_a_disk_that_spoils_a_device_s_bytes_at_once_is_noticed(stager, source, is_spoiled):
    def spoil(_):
        if is_spoiled and (at := bytes(copy.arena.view).find(b"right")) >= 0:
            os.pwrite(copy.arena.fd, b"wrong", at)

    def arrive(deadline):
        late[:] = right
        return True

    right, late = np.frombuffer(b"right", np.uint8), np.ones(5, np.uint8)
    state = {"w": Shard(OnDevice(right, lambda _: None), (5,), (0,))}
    if source == "arriving":
        state = LocatedState({"w": (Unreadable(late.data),)}, Sources(), Scalars().pack(pack_plain, {}))
        state.wait_for_values = arrive
    copy = stager.plan(state, 1)
    with mock.patch("os.fdatasync", spoil):
        assert copy.make(math.inf) is not None
    assert (b"wrong" if is_spoiled else b"right") in bytes(copy.arena.view)
    with pytest.raises(CopyLostError, match="damaged") if is_spoiled else contextlib.nullcontext():
        asyncio.run(require_digest(Arena.of(copy.arena), copy.arena.digest))


def test_another_slot_that_is_reserved_meanwhile_leaves_the_file_alone(stager):
    assert not stager.plan(state_of(1), 1, slot=2).arena.is_on_disk
    stager.reserve(1)
    assert stager.plan(state_of(1), 1).arena.is_on_disk


def test_a_disk_that_fails_raises_no_signal(stager):
    copy = stager.plan(state_of(1), 1)
    with mock.patch("os.fdatasync", side_effect=OSError(errno.EIO, "Bad")), pytest.raises(StagingError, match="Bad"):
        copy.make(math.inf)
    content = InFiles.end_to_end(copy.arena, 4096)
    os.ftruncate(copy.arena.fd, 0)
    with pytest.raises(CopyLostError, match="cut short"):
        asyncio.run(content.read(0, 4096))
    with pytest.raises(StagingError, match="SHARDLINE_SPILL_DIR has failed"):
        copy.arena.copy(copy.parts, math.inf)


def test_an_arena_that_the_disk_cannot_give_raises_no_signal_in_the_agent(stager):
    """A page beyond the end of a file faults as one on a bad sector does."""
    copy = stager.plan({"w": np.ones(70_001)}, 1)
    samples = copy.make(math.inf)
    staged = Staged(attempt := mock.Mock(), copy.layout, samples, 0, False, (), digest=copy.arena.digest)
    staged.generation, (arena := Arena.of(copy.arena)).is_on_disk = copy.arena.generation, True
    (part := HostSaveState(attempt)).add(0, Staging(None, staged, arena))
    everything = np.ones(len(part.pack(None)), np.bool_)
    assert asyncio.run(fingerprints(part, everything)) and not part.is_overwritten
    copy.arena.begin_overwriting()
    assert part.is_overwritten
    os.ftruncate(arena.fd, 0)
    assert not part.is_overwritten
    with pytest.raises(CopyLostError, match="cannot be read"):
        asyncio.run(fingerprints(part, everything))
    with pytest.raises(CopyLostError, match="cut short"):
        asyncio.run(require_digest(arena, staged.digest))


def test_an_arena_on_the_disk_is_lent_to_no_reader_that_would_map_it(stager):
    copy, cache, segment = stager.plan(state_of(1), 1), WarmCache(), Segment(1, 4096, 1, 1, seal=7)
    assert copy.make(math.inf) is not None
    part = SealedPart(mock.Mock(id=7, size=4096), InFiles.end_to_end(copy.arena, 4096), np.zeros(1, np.uint64))
    cache.snapshots, out = lambda _: [part], memoryview(bytearray(4096))
    assert cache.locate("run", segment, [0]) is None
    assert asyncio.run(cache.read("run", segment, [0], out)) and out == copy.arena.view[:4096]


@open_bug("A write to a disk that hangs holds the copy, and nothing stops waiting for that.")
def test_a_disk_that_hangs_holds_a_copy_only_until_its_deadline(stager):
    def hang(*_):
        is_mended.wait(2)
        has_answered.set()

    copy, is_mended, has_answered = stager.plan(state_of(1), 1), threading.Event(), threading.Event()
    with mock.patch("os.pwrite", hang), contextlib.suppress(StagingError):
        copy.make(time.monotonic() + 0.1)
    has_waited = has_answered.is_set()
    is_mended.set()
    demand(not has_waited, "the copy has waited for the disk")
