"""Compares the fingerprints of the boxes that several ranks hold."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from shardline.errors import DataLossError, InvalidInputError
from shardline.plan.boxes import Ints, Mask, Table
from shardline.plan.fingerprints import differ
from shardline.plan.layout import Holdings, Layout, cut_rows
from shardline.plan.ranks import name_ranks
from shardline.plan.rows import Deviations, PlannedRows

_WARNINGS_MAX = 8


@dataclass(frozen=True)
class ReplicaPairs(Table):
    """Pairs of boxes that should hold the same bytes. Rows count through the planned rows of all hosts."""

    rows: Ints
    originals: Ints
    tensor: Ints
    rank: Ints
    original_rank: Ints


class CopyCheck:
    """Knows which copies of a plan must agree. It serves every save of that plan."""

    def __init__(self, layout: Layout, rows: Ints, new_box: Mask, uploads: Mask, planned: PlannedRows) -> None:
        """In `rows`, identical boxes are adjacent, and `new_box` marks the first of each, which is the original."""
        boxes, copies = layout.boxes, rows[~new_box]
        originals = np.arange(len(boxes))
        originals[copies] = rows[new_box][np.cumsum(new_box)[~new_box] - 1]
        self.pairs = _pair(boxes, copies[boxes.may_differ[copies] == 0], originals)
        self._bundled = {each: _pair(boxes, np.r_[rows], originals) for each, rows in planned.bundle_rows.items()}
        self._tensors, self._planned = layout.tensors, planned
        cut, edges = cut_rows(boxes), np.cumsum([0, *map(np.count_nonzero, planned.is_planned)])
        self._balances: list[int] = np.diff(np.searchsorted(cut, edges)).tolist()
        """How many balances follow each host's fingerprints. Only those of the holders that upload are added up."""
        self._is_writer, self._writers = uploads[cut], _pair(boxes, cut[uploads[cut]], originals)
        self._box_of_writer = np.unique(self._writers.originals, return_inverse=True)[1]

    def compare(self, samples: Sequence[bytes], deviations: Sequence[Deviations]) -> list[str]:
        """Take each host's fingerprints, and raise if a tensor's copies differ. Return warnings about plain values."""
        rows = list(map(len, self._planned.is_planned))
        if [8 * sum(each) for each in zip(rows, self._balances, strict=True)] != list(map(len, samples)):
            raise DataLossError("A host did not sample every box of its layout.")
        split = (np.split(np.frombuffer(each, np.uint64), [count]) for each, count in zip(samples, rows, strict=True))
        by_host, balances = zip(*split, strict=True)
        found = np.concatenate([each[rows] for each, rows in zip(by_host, self._planned.is_planned, strict=True)])
        # Each finding has pairs, a mask of those that differ, and for a bundle the ranks that hold this version.
        findings = [(self.pairs, differ(found[self.pairs.rows], found[self.pairs.originals]), list[int]())]
        for (contents, fingerprints), ranks in self._planned.versions(by_host, deviations).items():
            pairs = self._bundled[contents]
            if (differs := differ(np.frombuffer(fingerprints, np.uint64), found[pairs.originals])).any():
                findings.append((pairs, differs, ranks))
        is_differing = np.zeros(len(self._tensors), np.bool_)
        for pairs, differs, _ in findings:
            is_differing[pairs.tensor[differs]] = True
        # A sum cannot tell which writer is at fault, so it speaks only of tensors in which nothing else was found.
        sums = np.zeros(len(self._writers), np.uint64)
        np.add.at(sums, self._box_of_writer, np.concatenate(balances)[self._is_writer])
        is_blend = (sums[self._box_of_writer] != 0) & ~is_differing[self._writers.tensor]
        findings.append((self._writers, is_blend, []))
        is_differing[self._writers.tensor[is_blend]] = True
        tensors, numbers = self._tensors, np.flatnonzero(is_differing).tolist()

        def describe(number: int) -> str:
            holders: set[int] = set()
            for pairs, differs, ranks in findings:
                if (chosen := differs & (pairs.tensor == number)).any():
                    holders.update(pairs.original_rank[chosen].tolist(), ranks or pairs.rank[chosen].tolist())
            name = tensors[number].name
            return f"{name!r} differs between {name_ranks(holders)}, which hold it as copies of each other."

        if arrays := [number for number in numbers if tensors[number].is_array]:
            others = f" {len(arrays) - 1} more differ, up to {tensors[arrays[-1]].name!r}." if arrays[1:] else ""
            raise InvalidInputError(
                f"{describe(arrays[0])}{others} If one rank's copy will do, as for batch-norm statistics, name it in "
                "the Checkpointer's option `may_differ`. If each rank needs its own back, put it in PerRank(...), or "
                "give each pipeline stage's state a name of its own."
            )
        advice = "Only one copy was saved. State that differs by rank belongs in PerRank(...)."
        return [f"{describe(number)} {advice}" for number in numbers[:_WARNINGS_MAX]]


def _pair(boxes: Holdings, rows: Ints, originals: Ints) -> ReplicaPairs:
    return ReplicaPairs(rows, originals[rows], boxes.tensor[rows], boxes.rank[rows], boxes.rank[originals[rows]])
