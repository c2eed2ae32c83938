"""Reduces the hosts' rows to those that the leader must plan, and remembers what each of those stands for.

torchtitan's 405B model has 30 million boxes on 2,048 ranks, and under a million are left. A bundle is planned only on
the first host that has it, and the neighbouring slices of a tensor that one host holds are joined into one box.
The rows of a series are all planned, but they share their boxes with those of the equal series.
"""

from collections.abc import Sequence
from dataclasses import dataclass, fields, replace
from functools import cached_property
from itertools import accumulate
from operator import attrgetter

import numpy as np

from shardline.errors import InvalidInputError
from shardline.plan.boxes import BOXES_AT_ONCE, Ints, Mask, Table, members_of, shapes_of, starts_of
from shardline.plan.bundles import Bundle, BundledLayout, Contents
from shardline.plan.layout import Holdings, Layout, continues_previous
from shardline.plan.tensors import Numbering, Tensors

PLAN_BYTES_MAX = 1 << 30
"""The limit on a save's planned rows and names. It allows 13 million boxes of two axes, or 30 million in series."""
_OBJECT_BYTES, _SERIES_ROW_BYTES = 200, 32


@dataclass(frozen=True)
class Stretches(Table):
    """Consecutive rows that have consecutive boxes."""

    first: Ints
    count: Ints
    rank: Ints
    replica: Ints
    """These two are added to the boxes' own."""


class PlannedRows:
    """The *planned rows* are those of all hosts in turn. All properties are there once every host has been added."""

    def __init__(self, joins: bool) -> None:
        self.told_edges = [0]
        """Where each host begins among all rows that the hosts have told, and then where the last one ends."""
        self.bundles: list[Sequence[Bundle]] = []
        self._joins = joins
        self._numbering = Numbering()
        self._series: dict[int, tuple[int, int, Layout]] = {}
        """By the identity of each layout, its first box and length. It is kept, so that no other gets its identity."""
        self._bundle_stretches: dict[Contents, int] = {}
        self._stretches: list[tuple[int, int, int, int, bool]] = []
        """The told rows, by boxes that are not yet joined, and whether they are planned."""
        self._host_stretches = [0]
        self._waiting: list[Layout] = []
        """A call of NumPy costs as much as a small host's boxes, so these are taken in together."""
        self._may_join: list[tuple[int, int]] = []
        """Ranges of the waiting boxes."""
        self._tables: list[Holdings] = []
        self._are_joined: list[Mask] = []
        self._told_boxes = self._waiting_boxes = self._waiting_names = self._boxes = self._other_bytes = 0
        self._dimensions = 1

    def add(self, host: Layout) -> None:
        bundles, series = (host.bundles, host.series) if isinstance(host, BundledLayout) else ((), ())
        self.bundles.append(bundles)
        waiting, box, start, stretches = self._waiting_boxes, self._keep(host), 0, self._stretches
        for position, rank, replica, layout in series:
            if id(layout) not in self._series:
                self._series[id(layout)] = self._keep(layout), len(layout.boxes), layout
                self._other_bytes += _OBJECT_BYTES * len(names := Tensors.of(layout.tensors).names) + len(
                    "".join(names)
                )
            self._may_join.append((waiting + start, waiting + position))
            stretches.append((box + start, position - start, 0, 0, True))
            first, length, _ = self._series[id(layout)]
            stretches.append((first, length, rank, replica, True))
            self._other_bytes += _OBJECT_BYTES + _SERIES_ROW_BYTES * length
            start = position
        self._may_join.append((waiting + start, waiting + len(host.boxes)))
        stretches.append((box + start, len(host.boxes) - start, 0, 0, True))
        self._add_bundles(bundles)
        self.told_edges.append(self.told_edges[-1] + sum(each[1] for each in stretches[self._host_stretches[-1] :]))
        self._host_stretches.append(len(stretches))
        self._other_bytes += 2 * (self.told_edges[-1] - self.told_edges[-2])
        if self._waiting_boxes + self._waiting_names > BOXES_AT_ONCE or self._lacks_room():
            self._take_in()

    @cached_property
    def layout(self) -> Layout:
        self._take_in()
        boxes = Holdings.concatenate(self._tables).as_int64()
        self._tables.clear()
        return Layout(self._numbering.tensors, boxes)

    @cached_property
    def stretches(self) -> Stretches:
        """Of the planned rows."""
        first, count, rank, replica, is_planned = self._told
        box = np.append(0, np.cumsum(~self._is_joined_box))
        return Stretches(box[first], (box[first + count] - box[first]) * is_planned, rank, replica)

    @cached_property
    def box(self) -> Ints:
        """For each planned row, a row of `layout`."""
        return members_of(self.stretches.first, self.stretches.count)

    @cached_property
    def edges(self) -> Ints:
        """Where each host's planned rows begin, and then where the last one's end."""
        return self._stretch_edges[self._host_stretches]

    @cached_property
    def bundle_rows(self) -> dict[Contents, range]:
        """Where each distinct bundle is among the planned rows."""
        return {each: range(*self._stretch_edges[at : at + 2].tolist()) for each, at in self._bundle_stretches.items()}

    @cached_property
    def is_joined(self) -> Mask:
        """For each told row, whether it has been joined to the row before."""
        first, count, *_ = self._told
        is_joined, has_joins = np.zeros(self.told_edges[-1], np.bool_), self.stretches.count * self._told[-1] != count
        for row, box, length in np.column_stack([starts_of(count), first, count])[has_joins].tolist():
            is_joined[row : row + length] = self._is_joined_box[box : box + length]
        return is_joined

    @cached_property
    def is_planned(self) -> Mask:
        """For each told row, whether a planned row begins there."""
        is_planned: Mask = self._told[-1].astype(np.bool_).repeat(self._told[1]) & ~self.is_joined
        return is_planned

    def are_joined(self) -> Mask:
        """Mark the boxes that stand for several. The first of all is never joined."""
        are_so: Mask = np.roll(self._is_joined_box, -1)[~self._is_joined_box]
        return are_so

    def uses(self) -> Ints:
        """For each box, how many planned rows have it."""
        first, size = self.stretches.first, len(self.layout.boxes) + 1
        changes = np.bincount(first, minlength=size) - np.bincount(first + self.stretches.count, minlength=size)
        return np.cumsum(changes[:-1])

    def replicas(self) -> Ints:
        """The replica number of each planned row."""
        return self.layout.boxes.replica.take(self.box) + self.stretches.replica.repeat(self.stretches.count)

    def ranks_of(self, rows: Ints) -> Ints:
        added = self.stretches.rank[self._stretch_edges.searchsorted(rows, "right") - 1]
        return self.layout.boxes.rank[self.box[rows]] + added

    def holders(self, is_chosen_box: Mask) -> list[int]:
        """Return every rank that holds one of these boxes."""
        is_chosen = is_chosen_box[self.box]
        found = {contents for contents, rows in self.bundle_rows.items() if is_chosen[rows.start : rows.stop].any()}
        others = (rank for bundles in self.bundles for ranks, each in bundles if each in found for rank in ranks)
        return [*np.unique(self.ranks_of(np.flatnonzero(is_chosen))).tolist(), *others]

    @cached_property
    def _told(self) -> Ints:
        return np.array(self._stretches, np.int64).T

    @cached_property
    def _is_joined_box(self) -> Mask:
        self._take_in()
        return np.concatenate(self._are_joined)

    @cached_property
    def _stretch_edges(self) -> Ints:
        return np.append(0, np.cumsum(self.stretches.count))

    def _add_bundles(self, bundles: Sequence[Bundle]) -> None:
        new, box = list[Bundle](), self._told_boxes
        for bundle in bundles:
            at, length = len(self._stretches), len(bundle.contents.tensors)
            is_new = self._bundle_stretches.setdefault(bundle.contents, at) == at
            first = box if is_new else self._stretches[self._bundle_stretches[bundle.contents]][0]
            self._stretches.append((first, length, 0, 0, is_new))
            self._other_bytes += _OBJECT_BYTES + 8 * len(bundle.ranks)
            new += [bundle] * is_new
            box += length * is_new
        if new:
            self._keep(_as_boxes(new))

    def _keep(self, layout: Layout) -> int:
        """Return the number of its first box."""
        self._waiting.append(layout)
        self._dimensions = max(self._dimensions, layout.boxes.dimensions)
        self._waiting_names += len(layout.tensors)
        self._waiting_boxes += (count := len(layout.boxes))
        self._told_boxes += count
        return self._told_boxes - count

    def _take_in(self) -> None:
        """Number the waiting layouts' tensors, and join their boxes."""
        if not (layouts := self._waiting):
            return
        lists = {id(each.tensors): each.tensors for each in layouts}
        firsts = dict(zip(lists, accumulate(map(len, lists.values()), initial=0), strict=False))
        columns, boxes = list(map(Tensors.of, lists.values())), Holdings.concatenate([each.boxes for each in layouts])
        listed = boxes.tensor + np.repeat([firsts[id(x.tensors)] for x in layouts], [len(x.boxes) for x in layouts])
        numbers = self._numbering.add(columns)
        boxes, is_joined = replace(boxes, tensor=numbers[listed]), np.zeros(len(boxes), np.bool_)
        if self._joins:
            for start, stop in self._may_join:
                is_joined[start + 1 : stop] = True
            is_joined &= continues_previous(boxes)
        if is_joined.any():
            is_joined &= self._numbering.tensors.marks(attrgetter("is_array"))[boxes.tensor]
            boxes = replace(boxes[~is_joined], hi=boxes.hi[~np.roll(is_joined, -1)])
        self._tables.append(boxes.narrowed())
        self._are_joined.append(is_joined)
        self._boxes += len(boxes)
        self._waiting, self._may_join, self._waiting_boxes, self._waiting_names = [], [], 0, 0
        if self._lacks_room():
            raise InvalidInputError(
                f"The state has too many pieces to plan: {self.told_edges[-1]:,} boxes of {len(self._numbering):,} "
                f"tensors on its first {len(self.bundles)} hosts. Save fewer and larger shards."
            )

    def _lacks_room(self) -> bool:
        """Layouts compress so well that a small request could fill any leader."""
        box_bytes = 8 * (_COLUMNS + len(Holdings.BY_AXIS) * (self._dimensions - 1))
        names = _OBJECT_BYTES * (len(self._numbering) + self._waiting_names) + self._numbering.characters
        return (self._boxes + self._waiting_boxes) * box_bytes + names + self._other_bytes > PLAN_BYTES_MAX


_COLUMNS = len(fields(Holdings))


def _as_boxes(bundles: Sequence[Bundle]) -> Layout:
    tensors = [tensor for bundle in bundles for tensor in bundle.contents.tensors]
    itemsizes = np.array([itemsize for bundle in bundles for itemsize in bundle.contents.itemsizes], np.int64)
    ranks = np.repeat([bundle.ranks[0] for bundle in bundles], [len(each.contents.tensors) for each in bundles])
    hi, zero = shapes_of(tensors, max([1, *(len(tensor.shape) for tensor in tensors)])), np.zeros_like(itemsizes)
    return Layout(tensors, Holdings(np.arange(len(tensors)), hi * 0, hi, itemsizes, ranks, zero, zero + 1, zero))
