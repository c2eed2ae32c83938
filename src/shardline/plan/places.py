"""Finds the rows that hold the same box, and says which of them uploads each part of it."""

from dataclasses import replace
from itertools import pairwise

import numpy as np

from shardline.errors import InvalidInputError
from shardline.limits import SMALL_COPY_BYTES, WORLD_SIZE_MAX
from shardline.plan.boxes import BOXES_AT_ONCE, Boxes, Ints, Mask, members_of, run_starts, starts_of
from shardline.plan.layout import Holdings, corners_of_parts, cuts, part_numbers, sizes_of
from shardline.plan.ranks import name_ranks
from shardline.plan.rows import PlannedRows
from shardline.plan.tensors import Tensors
from shardline.plan.tiling import ItemNumbers


class AbsentReplicaError(InvalidInputError):
    pass


class Places:
    """Groups the rows by their boxes, and raises unless each replica that a box declares has a holder.

    Each distinct box has a *place* for each of its replica numbers. Several rows share one if nobody declared them.
    A large job has ten times as many rows as boxes, so all that can be is worked out by box.
    """

    def __init__(self, tensors: Tensors, held: Holdings, shapes: Ints, counted: Mask, rows: PlannedRows) -> None:
        self._tensors, self._held, self._rows = tensors, held, rows
        self._group, self._replicas = group, replicas = _group_identical(held, shapes, np.flatnonzero(counted))
        # Holders that declare different numbers of replicas cut the box differently. Use those with the lowest number.
        self._agrees = held.replicas == np.append(replicas, 0)[group]
        self._uses = rows.uses()
        self._require_all_replicas(np.flatnonzero(self._rows_by_group(self._agrees) < replicas))
        self._first_place, count = starts_of(replicas), int(replicas.sum())
        place = rows.replicas()
        place += np.where(self._agrees, np.append(self._first_place, 0)[group], count).take(rows.box)
        if not self._agrees.all():
            np.minimum(place, count, out=place)  # the others all go to one more place
        holders = np.bincount(place, minlength=count)[:count]
        self._require_all_replicas(self._first_place.searchsorted(np.flatnonzero(holders == 0), "right") - 1)
        self._choose_holders(place, holders)
        self._original_boxes = chosen = rows.box.take(self._originals)
        self.boxes = Boxes(held.tensor, held.lo, held.hi)[chosen]
        """The distinct ones, in order of tensor."""

    def first_holders(self, is_chosen: Mask) -> Ints:
        """For each of these `boxes`, the lowest rank with its first replica."""
        return self._rows.ranks_of(self._originals[is_chosen])

    def copies_by_box(self) -> tuple[Ints, Ints]:
        """For each of the rows' boxes, return the row with which it is compared, and how many are compared with that.

        They are -1 and 0 for one that may differ.
        """
        is_compared = (self._held.may_differ == 0) & (self._group >= 0)
        group = np.where(is_compared, self._group, -1)
        return np.append(self._originals, -1)[group], np.append(self._rows_by_group(is_compared), 0)[group]

    def cut_into_chunks(self) -> tuple[Boxes, Ints, Ints]:
        """Return the chunks, their item sizes, and the row that uploads each."""
        boxes, is_shared = self.boxes, self._replicas > 1
        shared = self._held[self._original_boxes[is_shared]]
        axis, parts, first_part = np.zeros((3, len(boxes)), np.int64)
        parts += 1
        axis[is_shared], parts[is_shared] = cuts(shared)
        first_part[is_shared] = part_numbers(self._tensors.names, replace(shared, replica=0 * shared.replica))
        edges = np.append(0, np.cumsum(parts))
        (lo, hi), uploaders = np.empty((2, edges[-1], boxes.dimensions), np.int64), np.empty(edges[-1], np.int64)
        for first, stop in pairwise([*np.unique(edges.searchsorted(range(0, edges[-1], BOXES_AT_ONCE))), len(boxes)]):
            some, chunks, counts = slice(first, stop), slice(edges[first], edges[stop]), parts[first:stop]
            numbers = members_of(0 * counts, counts)
            lo[chunks], hi[chunks] = corners_of_parts(boxes[some], axis[some], counts, numbers, counts)
            replica = numbers - first_part[some].repeat(counts)
            replica += (replica < 0) * self._replicas[some].repeat(counts)
            uploaders[chunks] = self._uploaders.take(replica + self._first_place[some].repeat(counts))
        itemsize = self._held.itemsize.take(self._rows.box.take(uploaders))
        return Boxes(boxes.tensor.repeat(parts), lo, hi), itemsize, uploaders

    def _rows_by_group(self, is_counted: Mask) -> Ints:
        counts = np.bincount(self._group + 1, self._uses * is_counted, len(self._replicas) + 1)
        return counts[1:].astype(np.int64)

    def _choose_holders(self, place: Ints, holders: Ints) -> None:
        """Find for each box the row of the lowest rank in its first place, and for each place the row that uploads."""
        self._uploaders = chosen = np.empty(len(holders) + 1, np.int64)
        chosen[place] = np.arange(len(place))
        contested = np.flatnonzero(is_contested := holders > 1)
        rivals = np.flatnonzero(np.append(is_contested, False).take(place)) if len(contested) else contested
        rivals = rivals[np.argsort(place[rivals] * WORLD_SIZE_MAX + self._rows.ranks_of(rivals), kind="stable")]
        starts = starts_of(candidates := holders[contested])
        chosen[contested] = rivals[starts]
        self._originals = chosen[self._first_place]
        sizes = sizes_of(boxes := self._held[self._rows.box[rivals[starts]]])
        # Spread the bytes evenly over the holders. Small boxes, and those whose copies may differ, come from the lowest
        # rank, as users expect.
        position = (starts_of(sizes) + sizes / 2) / max(sizes.sum(), 1)
        position[(sizes < SMALL_COPY_BYTES) | (boxes.may_differ > 0)] = 0
        chosen[contested] = rivals[starts + (position * candidates).astype(np.int64)]

    def _require_all_replicas(self, short_groups: Ints) -> None:
        for short in short_groups[:1]:
            rows = np.flatnonzero(((self._group == short) & self._agrees)[self._rows.box])
            box = self._held[self._rows.box[rows[:1]]]
            tensor = self._tensors[box.tensor[0]]
            absent = min(set(range(len(rows) + 1)) - set(self._rows.replicas()[rows].tolist()))
            raise AbsentReplicaError(
                f"No rank holds replica {absent} of the {box.replicas[0]} declared for {tensor.name!r} at offset "
                f"{tuple(box.lo[0, : len(tensor.shape)].tolist())}. That box is held only by "
                f"{name_ranks(self._rows.ranks_of(rows))}."
            )


def _group_identical(boxes: Holdings, shapes: Ints, rows: Ints) -> tuple[Ints, Ints]:
    """Number the distinct ones of these boxes, and give the others -1. Also return the fewest replicas of each."""
    items, group = ItemNumbers(shapes), np.full(len(boxes), -1)
    first = items.of(boxes.tensor, boxes.lo)[rows]
    rows, first = rows[order := np.argsort(first)], first[order]
    is_new = run_starts(first)
    ties = np.flatnonzero(~(is_new & np.roll(is_new, -1)))  # few boxes begin at the same item
    last = items.of(boxes.tensor[tied := rows[ties]], boxes.hi[tied] - 1)
    order = np.lexsort([boxes.replicas[tied], last, first[ties]])
    rows[ties], is_new[ties] = tied[order], run_starts(first[ties], last[order])
    group[rows] = np.cumsum(is_new) - 1
    return group, boxes.replicas[rows[is_new]]
