"""Who hashes which bytes of a box, so that the coordinator can tell whether copies differ.

A box's *fingerprint* is the hash of all its bytes, and the hashes of its parts add up to that. The agent hashes what is
staged, and the trainer does not wait for it. A declared replica is staged only in part, so its worker hashes the rest
during the stall. Each byte is thus read once, and what a holder writes is what it has hashed. So if all fingerprints
are equal, the stored box is the one that every rank passed. journal/comparing-in-one-pass.md has the costs.
"""

import zlib
from hashlib import blake2b

import numpy as np
from numpy.typing import NDArray

from shardline.plan.boxes import Ints, Mask, c_strides, dot
from shardline.plan.layout import Holdings, Layout

NOT_TAKEN = np.uint64(2**64 - 1)
"""The fingerprint of a box that waits for its turn."""
TURNS = 16


def differ(fingerprints: NDArray[np.uint64], others: NDArray[np.uint64]) -> Mask:
    result: Mask = (fingerprints != others) & (fingerprints != NOT_TAKEN) & (others != NOT_TAKEN)
    return result


def turns_of(layout: Layout) -> Ints:
    """For each row, the turn at which all its holders compare it."""
    names = np.array([zlib.crc32(tensor.name.encode()) for tensor in layout.tensors], np.int64)
    turns: Ints = (names[layout.boxes.tensor] * 0x61C88647 >> 24) % TURNS
    return turns


def turn_at(step: int) -> int:
    """The steps are scrambled, since a job that took a snapshot at every 16th would otherwise keep to one turn."""
    return blake2b(str(step).encode(), digest_size=1).digest()[0] % TURNS


def is_compared_in_parts(held: Holdings) -> Mask:
    result: Mask = (held.replicas > 1) & (held.may_differ == 0)
    return result


def unstaged_parts(held: Holdings, owned: Holdings) -> tuple[Ints, Ints, Ints]:
    """Return the rows and the corners of what a worker hashes: that before and after its own part of each box."""
    rows = np.flatnonzero(is_compared_in_parts(held))
    lo, hi, own_lo, own_hi = held.lo[rows], held.hi[rows], owned.lo[rows], owned.hi[rows]
    is_cut = (own_lo != lo) | (own_hi != hi)
    lo, hi = np.vstack([lo, np.where(is_cut, own_hi, lo)]), np.vstack([np.where(is_cut, own_lo, hi), hi])
    is_kept = (hi > lo).all(axis=1) & np.tile(is_cut.any(axis=1), 2)
    order = np.argsort(rows := np.tile(rows, 2)[is_kept], kind="stable")
    return rows[order], lo[is_kept][order], hi[is_kept][order]


def positions_in(held: Holdings, lo: Ints) -> tuple[Ints, Ints]:
    """Return the position in each box of the part with that corner, and the strides of the positions."""
    strides = c_strides(held.hi - held.lo, held.itemsize)
    return dot(lo - held.lo, strides), strides
