"""An arena on the disk gives what was copied to it, or an error."""

import asyncio
import errno
import math
import os
from unittest import mock

import numpy as np
import pytest

from shardline.agent.save.sealed import CopyLostError, InFiles, require_digest
from shardline.errors import StagingError
from shardline.rpc.host_channel import Arena, SharedMemory
from shardline.worker.copy_thread import CopyThread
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
