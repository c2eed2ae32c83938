"""Plans a host's restore from a manifest in two steps, each naming the pages that the next one needs."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace

import numpy as np

from shardline.errors import NotFoundError, ShardlineError
from shardline.format.manifest import Root, read_tensor_pages
from shardline.plan.boxes import PER_RANK, Boxes, Ints, run_starts
from shardline.plan.index import Bucketing
from shardline.plan.layout import Layout
from shardline.plan.restore.merged_boxes import MergedBoxes
from shardline.plan.restore.overlaps import Overlaps
from shardline.plan.restore.pieces import Pieces, WantedBoxes, match_tensors

_PAGES_AT_ONCE = 16


class Lookup:
    """A mistake in one reader's layout is recorded in `errors`, and does not stop the other readers."""

    def __init__(self, root: Root, readers: Sequence[Layout]) -> None:
        self._root = root
        self._readers = readers
        self.errors: dict[int, ShardlineError] = {}

    def tensor_pages(self) -> list[int]:
        return self._root.pages_of_names({tensor.name for reader in self._readers for tensor in reader.tensors})

    def keys(self, tensor_pages: Mapping[int, bytes]) -> Ints:
        saved = read_tensor_pages(tensor_pages)
        positions = {tensor.name: position for position, tensor in enumerate(saved.tensors)}
        rows_by_reader, wanted, bucketings, replicas = [], [], [], []
        matched = None  # The ranks of a host mostly have the same tensors.
        for number, reader in enumerate(self._readers):
            if reader.tensors != matched:
                found, matched = np.array([positions.get(each.name, -1) for each in reader.tensors], np.int64), None
                try:
                    were = [saved.tensors[each] if each >= 0 else None for each in found.tolist()]
                    is_read, matched = match_tensors(reader.tensors, were), reader.tensors
                except ShardlineError as error:
                    self.errors[number], is_read = error, np.zeros(len(found), np.bool_)
            boxes = reader.boxes[rows := np.flatnonzero(is_read[reader.boxes.tensor])]
            position = found[boxes.tensor]
            lo, hi = boxes.lo[:, : self._root.dimensions], boxes.hi[:, : self._root.dimensions]
            rows_by_reader.append(rows)
            replicas.append(boxes.replicas)
            wanted.append(Boxes(saved.numbers[position], lo, hi).widened(self._root.dimensions))
            bucketings.append(saved.bucketing[position])
        self._reader_of = np.repeat(np.arange(len(rows_by_reader)), [len(rows) for rows in rows_by_reader])
        self._row_of = np.concatenate(rows_by_reader)
        bucketing = Bucketing.concatenate(bucketings)
        self._merged_boxes = MergedBoxes(Boxes.concatenate(wanted), self._reader_of, bucketing.axis)
        self._wanted = WantedBoxes(self._merged_boxes.boxes, bucketing[self._merged_boxes.first_member])
        self._replicas = np.concatenate(replicas)[self._merged_boxes.first_member]
        return self._wanted.keys[run_starts(self._wanted.keys)]

    def overlaps(self, chunk_pages: Sequence[bytes]) -> Overlaps:
        firsts = range(0, max(len(chunk_pages), 1), _PAGES_AT_ONCE)
        tables = (self._root.read_chunk_pages(chunk_pages[first : first + _PAGES_AT_ONCE]) for first in firsts)
        overlaps = Overlaps(self._wanted, self._merged_boxes.weights(), tables, self._replicas)
        for box in np.flatnonzero(np.isin(self._merged_boxes.of_member, overlaps.unfilled_boxes, kind="table")):
            reader, row = int(self._reader_of[box]), self._row_of[box]
            layout = self._readers[reader]
            tensor, rank = layout.tensors[layout.boxes.tensor[row]], layout.boxes.rank[row]
            if tensor.dtype != PER_RANK:  # Not every rank saves such a value. The worker sees which it was not sent.
                self.errors[reader] = NotFoundError(f"The checkpoint lacks rank {rank}'s part of {tensor.name!r}.")
        return overlaps

    def by_reader(self, pieces: Pieces) -> Iterator[Pieces]:
        """Each reader's part of a round's pieces, with their boxes numbered as in its layout."""
        return (
            replace(each, box=self._row_of[each.box]) for each in self._merged_boxes.divide(pieces, len(self._readers))
        )
