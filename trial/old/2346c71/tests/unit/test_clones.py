"""The memory of a save's clones goes to a later save, but only once the earlier copy is over."""

import ctypes

import numpy as np

from shardline.worker.sources import Sources
from shardline.worker.state import FlatState
from shardline.worker.taking import ClonesAndSamples


def test_the_memory_of_clones_is_used_again_once_it_is_free() -> None:
    flat = FlatState({"counts": (counts := np.zeros(1000, np.uint8))})
    (original := Sources()).add(flat.boxes, flat.arrays)
    clones = ClonesAndSamples(original, {"counts"})

    def clone(value: int) -> Sources:
        counts.fill(value)
        clones.clone(sources := original.copy())
        return sources

    first, second = clone(1), clone(2)
    address = first.pointers[0]
    assert ctypes.string_at(address, 1000) == bytes([1] * 1000)
    del first
    _would_take_freed_memory = [np.empty(1000, np.uint8) for _ in range(100)]
    assert clone(3).pointers[0] == address
    assert ctypes.string_at(second.pointers[0], 1000) == bytes([2] * 1000)
