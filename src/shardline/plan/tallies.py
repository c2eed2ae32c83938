"""Folds all fingerprints of a host into one number, its *tally*.

A large job's fingerprints take 100 MB for each snapshot. But each is multiplied by a number that stands for its box,
and the original's is also subtracted once for every copy. So the tallies of all hosts add up to zero if all copies are
equal. Otherwise they almost surely do not, and the leader asks for the fingerprints.
"""

from itertools import pairwise
from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from shardline.plan.boxes import members_of


class Weights(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a plan says of one host's rows. Each row that counts has a number, which it shares with its copies."""

    rows: int
    runs: bytes
    """Four int32 for each run of rows whose numbers rise by one.

    They are its first row, its length, its first number, and for originals how many rows of all hosts have each number.
    """

    @classmethod
    def of_hosts(cls, numbers: NDArray[np.int32], copies: NDArray[np.int32], edges: list[int]) -> list[Self]:
        """Take the rows of all hosts in turn. Those that are not to count have the number 0."""
        begins = np.ones(len(numbers) + 1, np.bool_)
        begins[1:-1] = (numbers[1:] - numbers[:-1] != (numbers[:-1] > 0)) | (copies[1:] != copies[:-1])
        begins[edges] = True
        starts = np.flatnonzero(begins)
        counts = numbers[starts[:-1]] > 0
        lengths, starts = np.diff(starts)[counts], starts[:-1][counts]
        firsts = starts.searchsorted(edges)
        rows = starts - np.repeat(edges[:-1], np.diff(firsts))
        runs = np.column_stack([rows, lengths, numbers[starts], copies[starts]]).astype("<i4")
        hosts = zip(np.diff(edges).tolist(), pairwise(firsts.tolist()), strict=True)
        return [cls(count, runs[first:stop].tobytes()) for count, (first, stop) in hosts]

    def tally(self, samples: bytes) -> int | None:
        """Return None if the samples are not those of this layout."""
        if len(samples) != 8 * self.rows:
            return None
        rows, lengths, numbers, copies = np.frombuffer(self.runs, "<i4").reshape(-1, 4).T.astype(np.int64)
        terms = _scrambled(np.frombuffer(samples, np.uint64).take(members_of(rows, lengths)))
        # The factors are odd, so that no single difference is ever multiplied to zero.
        terms *= _scrambled(members_of(numbers, lengths).view(np.uint64)) | np.uint64(1)
        return int((terms * (1 - copies).repeat(lengths).view(np.uint64)).sum())


def cancel_out(tallies: list[int | None]) -> bool:
    return None not in tallies and sum(filter(None, tallies)) % (1 << 64) == 0


def _scrambled(numbers: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """One to one, and each bit depends on all."""
    for factor in 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F:
        numbers = (numbers ^ numbers >> np.uint64(32)) * np.uint64(factor)
    return numbers ^ numbers >> np.uint64(29)
