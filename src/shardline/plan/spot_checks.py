"""Finds out that the copies of a tensor differ when a snapshot is taken, and not only when it is committed.

A commit compares a fingerprint of every box, which in a large job is too much to send the leader at every step. So for
each snapshot a host sends those of some tensors, chosen by name so that all hosts choose alike. In a small job that is
every tensor. journal/comparing-snapshots.md has the costs.
"""

import zlib
from collections.abc import Iterable

import numpy as np

from shardline.errors import InvalidInputError
from shardline.plan.boxes import Ints, c_strides, dot, run_starts, shapes_of
from shardline.plan.layout import Layout
from shardline.plan.ranks import name_ranks

Spot = tuple[str, int, int, int]
"""A tensor's name, the number of a box's first item in it, a rank that holds the box, and that copy's fingerprint."""

_BOXES_PER_JOB = 1 << 15
_BOXES_PER_HOST = 1 << 11
_HALF = (1 << 32) - 1


class SpotChooser:
    """Divides a host's boxes into turns, each of which is small enough to be checked at one snapshot."""

    def __init__(self, layout: Layout) -> None:
        tensors, self.boxes = layout.tensors, layout.boxes
        self._names = [each.name for each in tensors]
        tensor = self.boxes.tensor
        self._first = dot(self.boxes.lo, c_strides(shapes_of(tensors, self.boxes.dimensions))[tensor])
        self._hashes = np.array([zlib.crc32(name.encode()) for name in self._names], np.int64)
        is_array = np.array([each.is_array for each in tensors], np.bool_)
        rows = np.flatnonzero(is_array[tensor] & (self.boxes.may_differ == 0))
        self._rows = rows = rows[np.lexsort((self.boxes.rank[rows], self._first[rows], tensor[rows]))]
        self._distinct = int(run_starts(tensor[rows], self._first[rows]).sum())

    def rows(self, turns: Iterable[int], share_of_job: float) -> Ints:
        """Return the rows to check in these turns. `share_of_job` is the fraction of the job's ranks on this host."""
        allowed = max(1, min(_BOXES_PER_HOST, int(_BOXES_PER_JOB * share_of_job)))
        # With powers of two, a host that needs more turns than another checks a subset of what the other does.
        count = 1 << (max(self._distinct - 1, 0) // allowed).bit_length()
        is_chosen = np.isin(self._hashes % count, [turn % count for turn in turns])
        rows: Ints = self._rows[is_chosen[self.boxes.tensor[self._rows]]]
        return rows

    def spots(self, rows: Ints, fingerprints: Ints) -> list[Spot]:
        """Of the host's equal copies of a box, this lists only the first."""
        tensor, first = self.boxes.tensor[rows], self._first[rows]
        is_new = run_starts(tensor, first, fingerprints)
        numbers, *columns = (each[is_new].tolist() for each in (tensor, first, self.boxes.rank[rows], fingerprints))
        return list(zip([self._names[number] for number in numbers], *columns, strict=True))


def require_equal_copies(spots: Iterable[Spot]) -> None:
    """Raise if two copies of a box differ. As in `fingerprints.differ`, a half that is 0 has not been taken."""
    seen: dict[tuple[str, int], tuple[int, int]] = {}
    for name, first, rank, own in spots:
        other_rank, other = seen.setdefault((name, first), (rank, own))
        halves = ((own >> shift & _HALF, other >> shift & _HALF) for shift in (0, 32))
        if own != other and any(left and right and left != right for left, right in halves):
            raise InvalidInputError(
                f"{name!r} differs between {name_ranks([rank, other_rank])}, which hold it as copies of each other, so "
                "this snapshot could never be committed. If one rank's copy will do, name it in the Checkpointer's "
                "option `may_differ`. If each rank needs its own back, put it in PerRank(...)."
            )
