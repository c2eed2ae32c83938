"""Divides the boxes that several ranks want among those ranks. It knows only sizes, and moves no bytes."""

import math
from bisect import bisect_right
from collections import Counter
from collections.abc import Hashable, Iterator, Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple

ALIGNMENT = 16
"""Each box begins at a multiple of this, which is one of every item's size. So no cut goes through an item."""
GRAIN_BYTES = 1 << 16
"""Shares are cut at multiples of this. A few small tensors then cost one fetch, and not one on every host."""


class Items(NamedTuple):
    """The items [start, stop) of a box, in C order. They lie `at` bytes into the stretch that was asked for."""

    box: int
    start: int
    stop: int
    at: int


class Shares:
    """Lays the boxes end to end, and gives each rank one stretch of that. Few boxes are cut, so fetches stay large."""

    def __init__(self, boxes: Sequence[tuple[Sequence[int], int]], hosts: Sequence[Hashable]) -> None:
        """A box is given by its shape and item size, and a rank by its host. All hosts get equally many bytes."""
        self._sizes = [(math.prod(shape), itemsize) for shape, itemsize in boxes]
        padded = (-(-count * itemsize // ALIGNMENT) * ALIGNMENT for count, itemsize in self._sizes)
        *self._starts, self.size = accumulate(padded, initial=0)
        counts = Counter(hosts)
        ends = accumulate(self.size / len(counts) / counts[host] for host in hosts[:-1])
        cuts = [0, *(min(round(end / GRAIN_BYTES) * GRAIN_BYTES, self.size) for end in ends), self.size]
        self.stretches = [range(*each) for each in pairwise(cuts)]
        """One for each rank."""

    def items_in(self, stretch: range) -> Iterator[Items]:
        for box in range(bisect_right(self._starts, stretch.start) - 1, bisect_right(self._starts, stretch.stop - 1)):
            (count, itemsize), first = self._sizes[box], self._starts[box]
            start, stop = max(stretch.start - first, 0) // itemsize, min((stretch.stop - first) // itemsize, count)
            if start < stop:
                yield Items(box, start, stop, first + start * itemsize - stretch.start)
