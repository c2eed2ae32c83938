"""Folds all fingerprints of a host into one number, its *tally*.

A large job's fingerprints take 100 MB for each snapshot. But each is multiplied by a number that stands for its box,
and the original's is also subtracted once for every copy. So the tallies of all hosts add up to zero if all copies are
equal. Otherwise they almost surely do not, and the leader asks for the fingerprints.

Plain values of which each rank also stores its own have a sum of their own. They may differ in every step of a job.
"""

from collections.abc import Mapping, Sequence
from itertools import pairwise
from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from shardline.plan.boxes import Ints, Mask, members_of

Sums = tuple[int, int | None]
"""Of the copies that must agree, and of those that may differ. That is None if they do so within the host."""


class Weights(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a plan says of one host's rows. Each row that counts has a number, which it shares with its copies."""

    rows: int
    runs: bytes
    """Five int32 for each run of rows whose numbers rise by one.

    They are its first row, its length, its first number, for originals how many rows of all hosts have each number, and
    whether its copies may differ.
    """
    bundles: list[tuple[int, int]]
    """The rows at which each starts and stops."""

    @classmethod
    def of_hosts(
        cls,
        numbers: NDArray[np.int32],
        copies: NDArray[np.int32],
        may_differ: Mask,
        edges: list[int],
        bundles: list[list[tuple[int, int]]],
    ) -> list[Self]:
        """Take the rows of all hosts in turn. Those that are not to count have the number 0."""
        begins = np.ones(len(numbers) + 1, np.bool_)
        begins[1:-1] = (numbers[1:] - numbers[:-1] != (numbers[:-1] > 0)) | (copies[1:] != copies[:-1])
        begins[1:-1] |= may_differ[1:] != may_differ[:-1]
        begins[edges] = True
        starts = np.flatnonzero(begins)
        counts = numbers[starts[:-1]] > 0
        lengths, starts = np.diff(starts)[counts], starts[:-1][counts]
        firsts = starts.searchsorted(edges)
        rows = starts - np.repeat(edges[:-1], np.diff(firsts))
        runs = np.column_stack([rows, lengths, numbers[starts], copies[starts], may_differ[starts]]).astype("<i4")
        hosts = zip(np.diff(edges).tolist(), pairwise(firsts.tolist()), bundles, strict=True)
        return [cls(count, runs[first:stop].tobytes(), its) for count, (first, stop), its in hosts]

    def tally(self, samples: bytes, deviations: Mapping[int, Mapping[int, bytes]]) -> Sums | None:
        """Return None if the samples are not those of this layout, or copies that must agree differ within the host."""
        if len(samples) != 8 * self.rows:
            return None
        rows, lengths, numbers, copies, lenient = np.frombuffer(self.runs, "<i4").reshape(-1, 5).T.astype(np.int64)
        found, counted, may_differ = np.frombuffer(samples, np.uint64), members_of(rows, lengths), lenient > 0
        if deviations and not self._are_harmless(found, deviations, members_of(rows[may_differ], lengths[may_differ])):
            return None
        terms = _scrambled(found.take(counted))
        # The factors are odd, so that no single difference is ever multiplied to zero.
        terms *= _scrambled(members_of(numbers, lengths).view(np.uint64)) | np.uint64(1)
        terms *= (1 - copies).repeat(lengths).view(np.uint64)
        of_values = int(terms[may_differ.repeat(lengths)].sum())
        return (int(terms.sum()) - of_values) % (1 << 64), None if deviations else of_values

    def _are_harmless(
        self, found: NDArray[np.uint64], deviations: Mapping[int, Mapping[int, bytes]], may_differ: Ints
    ) -> bool:
        must_agree, spans = np.ones(self.rows, np.bool_), dict(enumerate(self.bundles))
        must_agree[may_differ] = False
        for bundle, others in deviations.items():
            usual, strict = (each[slice(*spans.get(bundle, (0, 0)))] for each in (found, must_agree))
            for own in others.values():
                if len(own) != usual.nbytes or (strict & (np.frombuffer(own, np.uint64) != usual)).any():
                    return False
        return True


def cancel_out(tallies: Sequence[Sums | None], with_values: bool) -> bool:
    """Whether all copies agree. Those that may differ count only `with_values`."""
    if None in tallies:
        return False
    columns = list(zip(*filter(None, tallies), strict=True))[: 1 + with_values]
    return all(None not in each and sum(each) % (1 << 64) == 0 for each in columns)


def _scrambled(numbers: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """One to one, and each bit depends on all."""
    for factor in 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F:
        numbers = (numbers ^ numbers >> np.uint64(32)) * np.uint64(factor)
    return numbers ^ numbers >> np.uint64(29)
