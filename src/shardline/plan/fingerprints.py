"""Who hashes how much of each box, so that the coordinator can tell whether copies differ.

A box that declares no replicas is staged whole, so the agent hashes all of it, and the trainer does not wait for that.
A declared replica is staged only in part. Only its worker sees the rest, during the stall, and cannot afford to read
it all. journal/comparing-copies.md has the costs.
"""

import numpy as np
from numpy.typing import NDArray

from shardline.limits import KIB, MIB
from shardline.native.copy import HASH_SAMPLE, HASH_WHOLE
from shardline.plan.boxes import Ints, Mask
from shardline.plan.layout import Holdings, sizes_of

SMALL_BYTES = 64 * KIB
"""Reading this much costs about what a sample does, so boxes up to this size are always hashed whole."""
BUDGET_BYTES = 16 * MIB
"""A worker hashes its declared replicas whole, smallest first, until it has read this much in one save."""


def hashed_by_worker(boxes: Holdings) -> Ints:
    """Return the mode of each box for `Copies.fingerprints`, which is 0 for those that the worker leaves alone."""
    return hashed_within_budget(sizes_of(boxes) * ((boxes.replicas > 1) & (boxes.may_differ == 0)))


def hashed_within_budget(sizes: Ints) -> Ints:
    order = np.argsort(sizes, kind="stable")
    is_whole = sizes <= SMALL_BYTES
    is_whole[order] |= np.cumsum(sizes[order]) <= BUDGET_BYTES
    return _modes(sizes, is_whole & (sizes > 0))


def hashed_by_agent(sizes: Ints) -> Ints:
    return _modes(sizes, np.ones(len(sizes), np.bool_))


def differ(fingerprints: NDArray[np.uint64], others: NDArray[np.uint64]) -> Mask:
    """Compare only the hashes that both holders have taken."""
    left, right = fingerprints.view(np.uint32), others.view(np.uint32)
    unequal = (left != right) & (left != 0) & (right != 0)
    result: Mask = unequal[0::2] | unequal[1::2]
    return result


def _modes(sizes: Ints, is_whole: Mask) -> Ints:
    # A large box is sampled even if it is hashed whole, since another holder's budget may not reach to it.
    modes: Ints = HASH_WHOLE * is_whole + HASH_SAMPLE * (sizes > SMALL_BYTES)
    return modes
