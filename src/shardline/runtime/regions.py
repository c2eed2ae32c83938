"""Memory for a private copy of a state, as DCP's `async_save` takes. New pages take longer to fault in than to fill.

So the memory of one save is used again by the next. Meanwhile it is marked as free, so that the kernel counts it as
available and takes it whenever it needs it. journal/going-wide-with-adapters.md has the figures.
"""

import contextlib
import mmap
import weakref
from collections import defaultdict

import numpy as np
from numpy.typing import NDArray

from shardline import linux
from shardline.limits import MIB

_REGION_BYTES = 64 * MIB
_ALIGNMENT = 64

_idle: list[mmap.mmap] = []


class ReusedMemory:
    """One save's. The regions that it does not use again are unmapped when it is dropped."""

    def __init__(self) -> None:
        self._by_size = defaultdict[int, list[mmap.mmap]](list)
        with contextlib.suppress(IndexError):
            while region := _idle.pop():
                self._by_size[len(region)].append(region)
        self._rest = np.empty(0, np.uint8)

    def take(self, size: int) -> NDArray[np.uint8]:
        """It holds anything. A region is used again only once all that was taken from it has been dropped."""
        if size > len(self._rest):
            self._rest = self._region_of(max(size, _REGION_BYTES))
        taken, self._rest = self._rest[:size], self._rest[size + -size % _ALIGNMENT :]
        return taken

    def _region_of(self, size: int) -> NDArray[np.uint8]:
        if self._by_size[size]:
            region = self._by_size[size].pop()
        else:
            region = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
            _advise(region, linux.MADV_HUGEPAGE)
        whole = np.frombuffer(region, np.uint8)  # Every view of it keeps it alive.
        weakref.finalize(whole, _give_back, region).atexit = False
        return whole


def _give_back(region: mmap.mmap) -> None:
    if _advise(region, linux.MADV_FREE):
        _idle.append(region)


def _advise(region: mmap.mmap, advice: int) -> bool:
    try:
        region.madvise(advice)
    except OSError:
        return False
    return True
