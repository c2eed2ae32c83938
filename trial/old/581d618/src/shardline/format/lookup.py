"""Plans a host's restore from a manifest in two steps, each naming the pages that the next one needs."""

from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np

from shardline.errors import NotFoundError, ShardlineError
from shardline.format.manifest import Root, read_tensor_pages
from shardline.plan.boxes import Boxes
from shardline.plan.index import Bucketing, bucket_keys
from shardline.plan.layout import Layout
from shardline.plan.restore import Pieces, find_pieces, match_tensors, unfilled_boxes


class Lookup:
    """One reader's mistake is its own: it gets an error in place of pieces, and the others go on."""

    def __init__(self, root: Root, readers: Sequence[Layout]) -> None:
        self._root = root
        self._readers = readers
        self._errors: dict[int, ShardlineError] = {}

    def tensor_pages(self) -> list[int]:
        return self._root.pages_of_names({tensor.name for reader in self._readers for tensor in reader.tensors})

    def chunk_pages(self, tensor_pages: Mapping[int, bytes]) -> list[int]:
        saved = read_tensor_pages(tensor_pages)
        tensors = {name: each.tensor for name, each in saved.items()}
        entries = {name: (each.number, *each.bucketing) for name, each in saved.items()}
        self._rows, wanted, bucketings = [], [], []
        for number, reader in enumerate(self._readers):
            try:
                rows = match_tensors(reader, tensors)
                found = np.array([entries[tensor.name] for tensor in reader.tensors], np.int64).reshape(-1, 4)
            except ShardlineError as error:
                self._errors[number] = error
                rows, found = np.zeros(0, np.int64), np.zeros((0, 4), np.int64)
            boxes = reader.boxes[rows]
            tensor, *bucketing = found[boxes.tensor].T
            lo, hi = boxes.lo[:, : self._root.dimensions], boxes.hi[:, : self._root.dimensions]
            self._rows.append(rows)
            wanted.append(Boxes(tensor, lo, hi).widened(self._root.dimensions))
            bucketings.append(Bucketing(*bucketing))
        self._wanted, self._bucketing = Boxes.concatenate(wanted), Bucketing.concatenate(bucketings)
        return self._root.pages_of_keys(bucket_keys(self._wanted, self._bucketing)[1])

    def pieces(self, chunk_pages: Sequence[bytes]) -> list[Pieces | ShardlineError]:
        pieces = find_pieces(self._wanted, self._bucketing, self._root.read_chunk_pages(chunk_pages))
        reader_of = np.repeat(np.arange(len(self._rows)), [len(rows) for rows in self._rows])
        row_of = np.concatenate(self._rows)
        for box in unfilled_boxes(self._wanted, pieces):
            layout, row = self._readers[reader_of[box]], row_of[box]
            name, rank = layout.tensors[layout.boxes.tensor[row]].name, layout.boxes.rank[row]
            self._errors[reader_of[box]] = NotFoundError(f"The checkpoint lacks rank {rank}'s part of {name!r}.")
        readers, pieces = reader_of[pieces.box], replace(pieces, box=row_of[pieces.box])
        return [self._errors.get(number) or pieces[readers == number] for number in range(len(self._readers))]
