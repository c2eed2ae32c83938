"""Who hashes how much of each box, so that the coordinator can tell whether copies differ.

A box that declares no replicas is staged whole, so the agent hashes all of it, and the trainer does not wait for that.
A declared replica is staged only in part. Only its worker sees the rest, so that hashes all of it during the
stall. journal/comparing-copies.md has the costs.

So that a box which several replicas write is never a blend of their copies, each part is hashed twice: as it is staged,
by its writer's agent, and by one other holder. The writer of the first part checks all the others, and the writer of
the second checks the first. A holder's *balance* for the box is the hash of the part that it has staged, less those of
the parts that it has checked. If the balances add up to zero, the stored box equals the first writer's copy.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from shardline.limits import KIB
from shardline.native.copy import HASH_SAMPLE, HASH_WHOLE
from shardline.plan.boxes import Ints, Mask, expand
from shardline.plan.layout import Holdings, Layout, cut_rows, cuts, part_numbers, parts_of, sizes_of

SMALL_BYTES = 64 * KIB
"""A larger box has a second hash, of a sample of its items."""


class CheckedParts:
    """The parts that a worker hashes, though other replicas write them."""

    def __init__(self, layout: Layout) -> None:
        cut = cut_rows(layout.boxes)
        own, counts = part_numbers(layout.tensors, boxes := layout.boxes[cut]), cuts(boxes)[1]
        self._balance_of_part, self._numbers = expand((own == 0) * 1, np.where(own == 0, counts - 1, own == 1))
        self._cut, self._own = cut, own
        self.rows: Ints = cut[self._balance_of_part]
        """The row of the box that each part is of."""
        self.boxes = parts_of(layout.boxes[self.rows], self._numbers)

    def samples(self, found: NDArray[np.uint64], instead: Iterable[tuple[int, np.uint64, np.uint64]] = ()) -> bytes:
        """Take the fingerprints of all rows and then of these parts. Return the former, and then the balances.

        `instead` has rows with the fingerprint that the agent will take of the staged part, and the one to count.
        """
        rows, balances = len(found) - len(self.rows), np.zeros(len(self._cut), np.uint64)
        for row, taken, counted in instead:
            own = self._own[is_row := self._cut == row]
            balances[is_row] = weighted(np.array([counted]), own) - weighted(np.array([taken]), own)
        np.subtract.at(balances, self._balance_of_part, weighted(found[rows:], self._numbers))
        return found[:rows].tobytes() + balances.tobytes()


def weighted(fingerprints: NDArray[np.uint64], numbers: Ints) -> NDArray[np.uint64]:
    """What parts of these numbers count for in a balance. With equal weights, two parts' differences could cancel."""
    weights = (numbers.astype(np.uint64) + np.uint64(1)) * np.uint64(0x9E3779B185EBCA87)
    weights = (weights ^ weights >> np.uint64(32)) * np.uint64(0xC2B2AE3D27D4EB4F)
    result: NDArray[np.uint64] = (fingerprints >> np.uint64(32)) * (weights ^ weights >> np.uint64(29) | np.uint64(1))
    return result


def hashed_by_worker(boxes: Holdings) -> Ints:
    """Return the mode of each box for `Copies.fingerprints`, which is 0 for those that the worker leaves alone."""
    sizes = sizes_of(boxes) * ((boxes.replicas > 1) & (boxes.may_differ == 0))
    return _modes(sizes, sizes > 0)


def hashed_by_agent(sizes: Ints) -> Ints:
    return _modes(sizes, np.ones(len(sizes), np.bool_))


def differ(fingerprints: NDArray[np.uint64], others: NDArray[np.uint64]) -> Mask:
    """Compare only the hashes that both holders have taken."""
    left, right = fingerprints.view(np.uint32), others.view(np.uint32)
    unequal = (left != right) & (left != 0) & (right != 0)
    result: Mask = unequal[0::2] | unequal[1::2]
    return result


def _modes(sizes: Ints, is_whole: Mask) -> Ints:
    modes: Ints = HASH_WHOLE * is_whole + HASH_SAMPLE * (sizes > SMALL_BYTES)
    return modes
