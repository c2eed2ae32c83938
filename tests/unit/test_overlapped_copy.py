"""An overlapped copy stages the bytes that a blocking one would have, or it raises."""

import math
import mmap
import random
from functools import partial
from hashlib import sha256

import numpy as np
import pytest
from overlapping import SettledWatch, needs_watched_pages

from shardline import InvalidInputError, Shard
from shardline.worker.copy_thread import CopyThread
from shardline.worker.save import written
from shardline.worker.save.staging import Stager

pytestmark = needs_watched_pages


@pytest.fixture
def stager():
    yield Stager(0, 3, thread := CopyThread())
    thread.close()


def staged(stager, state, change=None):
    """With a change, the copy is overlapped, and the change comes between its two halves."""
    copy, watch = stager.plan(state, 1, overlap=bool(change)), SettledWatch()
    (arena := np.asarray(copy.arena.view)[: copy.arena.capacity]).fill(0)
    try:
        if change:
            copy = copy.begin(watch, math.inf)
            change()
        return copy.make(math.inf), sha256(arena).digest()
    finally:
        watch.close()


def random_array(rng):
    """Return it, and the memory that it is a view of."""
    shape = [rng.randint(1, 40) for _ in range(rng.randint(0, 2))]
    shape.insert(rng.randint(0, len(shape)), rng.randint(10, 300_000) // math.prod(shape) + 1)
    dtype = np.dtype(rng.choice(["u1", "f4", "V3", np.dtype("u1,i4", align=True)]))
    memory = np.frombuffer(bytearray(rng.randbytes(math.prod(shape) * dtype.itemsize + 9000)), np.uint8)
    array = np.ndarray(shape, dtype, memory, rng.randrange(9000)).transpose(rng.sample(range(len(shape)), len(shape)))
    return rng.choice([array] * 5 + [array[::-1], array[::2], np.broadcast_to(array, (2, *array.shape))]), memory


def test_random_writes_to_and_beside_random_arrays(stager, monkeypatch):
    monkeypatch.setattr("shardline.plan.layout.PIECE_BYTES_MIN", 1000)  # so that a replica stages only a part
    failures = 0
    for seed in range(100):
        rng = random.Random(seed)
        (array, memory), replicas = random_array(rng), rng.randint(1, 3)
        state = {"w": Shard(array, array.shape, (0,) * array.ndim, rng.randrange(replicas), replicas), "step": seed}
        first, stop = (edge - memory.ctypes.data for edge in getattr(np.lib, "array_utils", np).byte_bounds(array))
        head, tail = -(memory.ctypes.data + first) % mmap.PAGESIZE, (memory.ctypes.data + stop) % mmap.PAGESIZE
        ends, anywhere = (
            np.r_[: min(first + head, stop), max(stop - tail, first) : len(memory)],
            rng.randrange(first, stop),
        )
        for places in (np.r_[:first, stop : len(memory)], ends, anywhere):
            expected = staged(stager, state)
            try:
                found = staged(stager, state, partial(memory.put, places, ~memory[places]))
                assert found[1] == expected[1], seed
                # A replica is hashed later, so a write to its ends can still fail the comparison of copies.
                assert found[0] == expected[0] or (replicas > 1 and (places is ends or places is anywhere)), seed
            except InvalidInputError as error:
                assert places is anywhere and "'w' was changed" in str(error), seed
                failures += 1
    assert failures > 30


def test_a_write_that_is_undone_still_fails_the_copy(stager):
    array = np.ones(1 << 16)
    with pytest.raises(InvalidInputError, match="'w' was changed"):
        staged(stager, {"w": array}, lambda: (array.put(9001, 7), array.put(9001, 1)))


def test_a_scan_that_fails_counts_as_a_write(stager, monkeypatch):
    state = {"w": np.ones(1 << 16)}
    with pytest.raises(InvalidInputError, match="'w' was changed"):
        staged(stager, state, lambda: monkeypatch.setattr(written, "_SCAN_BYTES", 0))
    # If the first scan fails, nothing is left for the second.
    assert staged(stager, state) == staged(stager, state, lambda: state["w"].fill(7))


@pytest.mark.parametrize("replica", [0, 2])
def test_memory_that_goes_back_to_the_kernel_fails_the_copy(stager, replica):
    from_the_heap = []  # Earlier tests may have left room there, and that memory would not go back.
    while (array := np.ones(40 << 20, np.uint8)).ctypes.data % mmap.PAGESIZE != 16:
        from_the_heap.append(array)
    with pytest.raises(InvalidInputError, match="'w' was changed"):
        staged(stager, {"w": Shard(array, array.shape, (0,), replica, 3)}, lambda: array.resize(1, refcheck=False))


def test_pages_that_are_discarded_fail_the_copy(stager):
    (memory := mmap.mmap(-1, 1 << 20, mmap.MAP_PRIVATE)).write(b"x" * (1 << 20))
    with pytest.raises(InvalidInputError, match="'w' was changed"):
        staged(stager, {"w": np.frombuffer(memory)}, lambda: memory.madvise(mmap.MADV_DONTNEED, 1 << 16, 1 << 16))
