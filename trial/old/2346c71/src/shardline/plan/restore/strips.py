"""Strips: the few bytes that a host wants of many blocks, as when rows become columns."""

from dataclasses import dataclass

import numpy as np

from shardline.plan.boxes import Ints, Table, product


@dataclass(frozen=True)
class Strips(Table):
    """Boxes in C order among a save's addresses. Only a box's bytes within its run count."""

    run: Ints
    """The number of that run. The rows are in order of it."""
    address: Ints
    itemsize: Ints
    counts: Ints
    strides: Ints

    def sizes(self) -> Ints:
        return product(self.counts) * self.itemsize

    def bytes_before(self, addresses: Ints) -> Ints:
        """How many of each box's bytes lie before the address that is given for it."""
        sizes, left = self.sizes(), addresses - self.address
        before: Ints = np.zeros_like(sizes)
        for count, stride in zip(self.counts.T, self.strides.T, strict=True):
            sizes //= count
            steps = np.minimum(np.maximum(left // stride, 0), count - 1)
            before += steps * sizes
            left -= steps * stride
        before += np.minimum(np.maximum(left, 0), sizes)
        return before
