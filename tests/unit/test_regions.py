"""Memory that one save has given back serves the next, and never one that overlaps with it."""

import numpy as np

from shardline.runtime import regions
from shardline.runtime.regions import ReusedMemory


def taken_by_a_save(value):
    memory = ReusedMemory()
    arrays = [memory.take(size) for size in (0, 1, 5000, 70_000, 40_000, 40_000)]
    for array in arrays:
        array.fill(value)
    return arrays


def places(arrays):
    return sorted(each.ctypes.data for each in arrays[1:])


def test_memory_is_used_again_only_once_all_of_it_is_dropped(monkeypatch):
    monkeypatch.setattr(regions, "_REGION_BYTES", 1 << 16)
    monkeypatch.setattr(regions, "_idle", [])
    kept = taken_by_a_save(1)[2][10:20].view(np.uint16)
    second, third = taken_by_a_save(2), taken_by_a_save(3)
    assert (kept == 0x0101).all() and all((each == 2).all() for each in second)
    large = third[3].ctypes.data
    del third
    assert len(regions._idle) == 4
    assert (fourth := taken_by_a_save(4))[3].ctypes.data == large and not regions._idle
    assert all((each == 4).all() for each in fourth) and all(place % 64 == 0 for place in places(fourth))
