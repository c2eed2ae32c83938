"""Folds all fingerprints of a host into one number, its *tally*.

A large job's fingerprints take 100 MB for each snapshot. But each is multiplied by a number that stands for its box,
and the original's is also subtracted once for every copy. So the tallies of all hosts add up to zero if all copies are
equal. Otherwise they almost surely do not, and the leader asks for the fingerprints.
"""

from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray


class Weights(msgspec.Struct, frozen=True, array_like=True):
    """What a plan says of one host's rows. All are arrays of int32."""

    boxes: bytes
    """For each row, a number that it has in common with its copies. It is 0 for a row that is not to count."""
    originals: bytes
    """Pairs of a row that is an original, and how many rows of all hosts have its number."""

    @classmethod
    def of(cls, boxes: NDArray[np.int32], copies: NDArray[np.int32]) -> Self:
        originals = np.column_stack([rows := np.flatnonzero(copies), copies[rows]])
        return cls(*(each.astype("<i4").tobytes() for each in (boxes, originals)))

    def tally(self, samples: bytes) -> int | None:
        """Return None if the samples are not those of this layout."""
        boxes, originals = (np.frombuffer(each, "<i4") for each in msgspec.structs.astuple(self))
        if len(samples) != 8 * len(boxes):
            return None
        terms = _scrambled(np.frombuffer(samples, np.uint64)) * _factors(boxes)
        terms[originals[::2]] *= (1 - originals[1::2].astype(np.int64)).view(np.uint64)
        return int(terms.sum())


def cancel_out(tallies: list[int | None]) -> bool:
    return None not in tallies and sum(filter(None, tallies)) % (1 << 64) == 0


def _factors(boxes: NDArray[np.int32]) -> NDArray[np.uint64]:
    """They are odd, so that no single difference is ever multiplied to zero."""
    factors: NDArray[np.uint64] = (_scrambled(boxes.astype(np.uint64)) | np.uint64(1)) * (boxes > 0)
    return factors


def _scrambled(numbers: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """One to one, and each bit depends on all."""
    for factor in 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F:
        numbers = (numbers ^ numbers >> np.uint64(32)) * np.uint64(factor)
    return numbers ^ numbers >> np.uint64(29)
