"""Reduces the hosts' rows to those that the leader must plan, and remembers what each of those stands for.

torchtitan's 405B model has 30 million boxes on 2,048 ranks, and under a million are left. A bundle is planned only on
the first host that has it, and the neighbouring slices of a tensor that one host holds are joined into one box.
The rows of a series are all planned, but they share their boxes with those of the equal series.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, fields, replace
from functools import cached_property
from itertools import islice
from operator import attrgetter

import numpy as np

from shardline.errors import InvalidInputError
from shardline.plan.boxes import Ints, Mask, Table, Tensor, expand, shapes_of
from shardline.plan.bundles import Bundle, BundledLayout, Contents
from shardline.plan.layout import Combination, Holdings, Layout, continues_previous
from shardline.plan.series import Series

PLAN_BYTES_MAX = 1 << 30
"""The limit on a save's planned rows and names. It allows 13 million boxes of two axes, or 30 million in series."""
_OBJECT_BYTES, _SERIES_ROW_BYTES = 200, 32


@dataclass(frozen=True)
class Rows(Table):
    """The planned rows of all hosts in turn."""

    box: Ints
    """A row of `PlannedRows.layout`."""
    rank: Ints
    replica: Ints


class PlannedRows:
    """Its `layout` and `rows` are there once all hosts have been added."""

    def __init__(self, joins: bool) -> None:
        self.is_planned: list[Mask] = []
        """For each host and each of its rows, whether a planned row begins there."""
        self.is_joined: list[Mask] = []
        """For each host and each of its rows, whether it has been joined to the row before."""
        self.edges = [0]
        """Where each host's planned rows begin, and then where the last one's end."""
        self.bundle_rows: dict[Contents, range] = {}
        """Where each distinct bundle is among the planned rows."""
        self.bundles: list[Sequence[Bundle]] = []
        self._joins = joins
        self._combination = Combination()
        self._series: dict[int, tuple[int, Layout]] = {}
        """By the identity of each layout, its first box. The layout is kept, so that no other gets its identity."""
        self._runs: list[tuple[int, int, int, int]] = []
        """The rows, as a first box, a count, and what to add to the boxes' ranks and replica numbers."""
        self._rows = self._boxes = self._other_bytes = 0
        self._dimensions = 1

    @cached_property
    def layout(self) -> Layout:
        return self._combination.finish()

    @cached_property
    def rows(self) -> Rows:
        first, counts, ranks, replicas = np.array(self._runs, np.int64).T
        box, boxes = expand(first, counts)[1], self.layout.boxes
        return Rows(box, boxes.rank[box] + ranks.repeat(counts), boxes.replica[box] + replicas.repeat(counts))

    def add(self, host: Layout) -> None:
        bundles, series = (host.bundles, host.series) if isinstance(host, BundledLayout) else ((), ())
        self.bundles.append(bundles)
        self._other_bytes += sum(_OBJECT_BYTES + _SERIES_ROW_BYTES * len(each.layout.boxes) for each in series)
        self._require_room()
        is_joined, is_new_content = self._add_boxes(host, series), self._add_bundles(bundles)
        self.is_planned.append(np.concatenate([~is_joined, is_new_content]))
        self.is_joined.append(np.concatenate([is_joined, np.zeros_like(is_new_content)]))
        self.edges.append(self._rows)
        self._other_bytes += 2 * len(self.is_planned[-1]) + sum(_OBJECT_BYTES + 8 * len(ranks) for ranks, _ in bundles)
        self._require_room()

    def are_joined(self) -> Mask:
        """Mark the planned rows that stand for several boxes. A host's first row is never joined."""
        are_so: Mask = np.roll(np.concatenate(self.is_joined), -1)[np.concatenate(self.is_planned)]
        return are_so

    def holders(self, is_chosen_box: Mask) -> list[int]:
        """Return every rank that holds one of these boxes."""
        is_chosen = is_chosen_box[self.rows.box]
        found = {contents for contents, rows in self.bundle_rows.items() if is_chosen[rows.start : rows.stop].any()}
        others = (rank for bundles in self.bundles for ranks, each in bundles if each in found for rank in ranks)
        return [*np.unique(self.rows.rank[is_chosen]).tolist(), *others]

    def _add_boxes(self, host: Layout, series: Sequence[Series]) -> Mask:
        """Return for each of the host's rows, except those of its bundles, whether it has been joined."""
        is_joined, positions = continues_previous(host) & self._joins, [each.position for each in series]
        is_joined[[each for each in positions if each < len(is_joined)]] = False
        if is_joined.any():
            last = np.flatnonzero(~np.roll(is_joined, -1))
            host = Layout(host.tensors, replace(host.boxes[~is_joined], hi=host.boxes.hi.take(last, axis=0)))
        box, start, marks = self._keep(host), 0, list[Mask]()
        for position, rank, replica, layout in series:
            self._note_run(box, count := position - start - int(np.count_nonzero(is_joined[start:position])))
            if id(layout) not in self._series:
                self._series[id(layout)] = self._keep(layout, are_names_kept=True), layout
            self._note_run(self._series[id(layout)][0], length := len(layout.boxes), rank, replica)
            marks += is_joined[start:position], np.zeros(length, np.bool_)
            box, start = box + count, position
        self._note_run(box, int(np.count_nonzero(~is_joined[start:])))
        return np.concatenate([*marks, is_joined[start:]])

    def _add_bundles(self, bundles: Sequence[Bundle]) -> Mask:
        """Return for each of their rows whether no earlier bundle has the same contents."""
        are_new, row = [], self._rows
        for _, contents in bundles:
            are_new.append(contents not in self.bundle_rows)
            if are_new[-1]:
                self.bundle_rows[contents] = range(row, row := row + len(contents.tensors))
        if new := [bundle for bundle, is_new in zip(bundles, are_new, strict=True) if is_new]:
            self._note_run(self._keep(_as_boxes(new)), row - self._rows)
        return np.repeat(np.array(are_new, np.bool_), _lengths(bundles))

    def _keep(self, layout: Layout, are_names_kept: bool = False) -> int:
        """Return the number of its first box. With `are_names_kept`, those that are known stay in memory too."""
        known = len(names := self._combination.numbers)
        self._combination.add(layout)
        new = layout.tensors if are_names_kept else list(islice(reversed(names), len(names) - known))
        self._other_bytes += _OBJECT_BYTES * len(new) + _characters(new, "name") + _characters(new, "dtype")
        self._dimensions = max(self._dimensions, layout.boxes.dimensions)
        first, self._boxes = self._boxes, self._boxes + len(layout.boxes)
        return first

    def _note_run(self, first_box: int, count: int, rank: int = 0, replica: int = 0) -> None:
        self._runs.append((first_box, count, rank, replica))
        self._rows += count

    def _require_room(self) -> None:
        """Layouts compress so well that a small request could fill any leader."""
        box_bytes = 8 * (len(fields(Holdings)) + len(Holdings.BY_AXIS) * (self._dimensions - 1))
        if self._boxes * box_bytes + self._other_bytes > PLAN_BYTES_MAX:
            raise InvalidInputError(
                f"The state has too many pieces to plan: {self._rows:,} boxes of {len(self._combination.numbers):,} "
                f"tensors on its first {len(self.bundles)} hosts. Save fewer and larger shards."
            )


def _characters(tensors: Iterable[Tensor], field: str) -> int:
    return sum(map(len, map(attrgetter(field), tensors)))


def _lengths(bundles: Sequence[Bundle]) -> list[int]:
    return [len(bundle.contents.tensors) for bundle in bundles]


def _as_boxes(bundles: Sequence[Bundle]) -> Layout:
    tensors = [tensor for bundle in bundles for tensor in bundle.contents.tensors]
    itemsizes = np.array([itemsize for bundle in bundles for itemsize in bundle.contents.itemsizes], np.int64)
    ranks = np.repeat([bundle.ranks[0] for bundle in bundles], _lengths(bundles))
    hi, zero = shapes_of(tensors, max([1, *(len(tensor.shape) for tensor in tensors)])), np.zeros_like(itemsizes)
    return Layout(tensors, Holdings(np.arange(len(tensors)), hi * 0, hi, itemsizes, ranks, zero, zero + 1, zero))
