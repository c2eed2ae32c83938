"""Turns the layouts of all hosts into one checked plan: who uploads what, and at which address.

A save has one address space. Each host's uploads lie end to end in it, from the start of a segment.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, replace
from itertools import pairwise
from operator import attrgetter, mul, ne
from typing import NoReturn

import numpy as np

from shardline.errors import InvalidInputError
from shardline.limits import SECTION_BYTES, SEGMENT_SECTIONS_MAX, SEGMENTS_AT_ONCE, SMALL_COPY_BYTES, WORLD_SIZE_MAX
from shardline.plan.boxes import (
    EMPTY_LIST,
    PER_RANK,
    VALUE,
    Boxes,
    Ints,
    Mask,
    Tensor,
    distinct,
    expand,
    padded,
    run_starts,
    starts_of,
)
from shardline.plan.copies import CopyCheck
from shardline.plan.layout import (
    ABSENT_REPLICA,
    ANY_SHAPE,
    Holdings,
    Layout,
    corners_of_parts,
    cuts,
    part_numbers,
    sizes_of,
)
from shardline.plan.ranks import name_ranks
from shardline.plan.rows import PlannedRows, Rows
from shardline.plan.tiling import Flaw, ItemNumbers, find_flaw

BOXES_AT_ONCE = 1 << 15
"""This many boxes fit in the CPU's cache, and need no fresh memory however large the job is."""


@dataclass(frozen=True)
class Chunks(Boxes):
    """Stored boxes. Each is contiguous and in C order."""

    itemsize: Ints
    address: Ints


@dataclass(frozen=True)
class UploadAssignment:
    """One host's part in a save."""

    uploads: Mask
    """For each row of its layout, whether it uploads what was staged of it."""
    hashes: Mask
    """For each row, whether its agent hashes it: it declares no replicas, and yet it has a copy."""
    first_segment: int
    size: int
    host: int
    tensors: Ints
    """The numbers of those that it uploads any bytes of, rising. Its figures come in that order."""


@dataclass(frozen=True)
class SavePlan:
    tensors: list[Tensor]
    """Sorted by name."""
    chunks: Chunks
    assignments: list[UploadAssignment]
    copy_check: CopyCheck


def plan_save(hosts: Iterable[Layout], joins: bool = False) -> SavePlan:
    """Raise `InvalidInputError` unless the hosts together hold every item of every tensor.

    With `joins`, a host's neighbouring slices are planned as one box. If those boxes cover each item once, so do the
    slices. But an error then proves nothing, since hosts may have joined their copies of a slice differently.
    """
    planned = PlannedRows(joins)
    for host in hosts:
        planned.add(host)
    layout, counted = _agree_on_tensors(planned)
    shapes = _shapes_that_hold(layout, counted)
    _agree_on_may_differ(layout, counted, planned)
    copies, rows = _Copies(layout, shapes, counted, planned.rows), planned.rows
    _check_tiling(Layout(layout.tensors, copies.boxes), shapes)

    chunks, uploaders = copies.cut_into_chunks()
    sizes = np.zeros(len(rows), np.int64)
    sizes[uploaders] = chunks.volumes() * chunks.itemsize
    originals = copies.originals_by_row()
    hashes = originals != np.arange(len(rows))
    hashes[originals[hashes]] = True
    if (hashes & planned.are_joined()).any():
        raise InvalidInputError("A box that has copies cannot be joined, since they are compared one by one.")
    hashes &= (layout.boxes.replicas == 1)[rows.box]
    addresses, assignments = _assign_addresses(sizes, hashes, layout.boxes.tensor, planned)
    chunks = replace(chunks, address=addresses[uploaders])
    copy_check = CopyCheck(layout, planned, originals)
    return SavePlan(
        layout.tensors, chunks if chunks.itemsize.all() else chunks[chunks.itemsize > 0], assignments, copy_check
    )


def _agree_on_tensors(planned: PlannedRows) -> tuple[Layout, Mask]:
    """Leave one tensor for each name, in order of name. Also mark the boxes that are of that tensor."""
    tensors, boxes = planned.layout.tensors, planned.layout.boxes
    names = list(map(attrgetter("name"), tensors))
    order = sorted(range(len(names)), key=names.__getitem__)
    names = list(map(names.__getitem__, order))
    is_new = np.fromiter(map(ne, names, [None, *names]), np.bool_, len(names))
    numbers, counted = np.empty(len(names), np.int64), np.ones(len(names), np.bool_)
    numbers[order] = np.cumsum(is_new) - 1
    agreed, namesakes = (np.array(order, np.int64)[each].tolist() for each in (is_new, ~is_new))
    lowest_ranks = _lowest_ranks_of_any_shape(planned) if namesakes else {}
    for later in sorted(namesakes):
        pair = agreed[numbers[later]], later
        kept, other = pair[::-1] if tensors[pair[0]].dtype == EMPTY_LIST else pair
        if kept in lowest_ranks and other in lowest_ranks:
            kept, other = sorted(pair, key=lowest_ranks.__getitem__)
        elif tensors[other].dtype != EMPTY_LIST:
            views = (f"{tensors[each].describe()} on {_holders(each, planned)}" for each in pair)
            raise InvalidInputError(f"The ranks disagree on {tensors[kept].name!r}: it is {', but '.join(views)}.")
        # Beside a plain value, an empty list is one too, and is compared with it. Beside a tensor it holds no box.
        agreed[numbers[later]], counted[other] = kept, tensors[kept].dtype == VALUE
    layout = Layout(list(map(tensors.__getitem__, agreed)), replace(boxes, tensor=numbers[boxes.tensor]))
    return layout, counted[boxes.tensor]


def _lowest_ranks_of_any_shape(planned: PlannedRows) -> dict[int, int]:
    """Return the lowest holder of each tensor whose boxes all allow `ANY_SHAPE`."""
    boxes, lowest = planned.layout.boxes, np.full(len(planned.layout.tensors), WORLD_SIZE_MAX)
    is_free = boxes.may_differ == ANY_SHAPE
    rows = planned.rows[is_free[planned.rows.box]]
    np.minimum.at(lowest, boxes.tensor[rows.box], rows.rank)
    lowest[boxes.tensor[~is_free]] = WORLD_SIZE_MAX
    return {tensor: int(lowest[tensor]) for tensor in np.flatnonzero(lowest < WORLD_SIZE_MAX).tolist()}


def _shapes_that_hold(layout: Layout, counted: Mask) -> Ints:
    """Workers check this too, but the leader cannot trust a layout that a job has sent."""
    boxes, (different, numbers) = layout.boxes, distinct(map(attrgetter("shape"), layout.tensors))
    if sum(map(mul, map(math.prod, different), np.bincount(numbers).tolist())) >= 1 << 62:
        raise InvalidInputError("The tensors' global shapes add up to more than 2**62 items.")
    if all(len(shape) <= boxes.dimensions for shape in different):
        shapes = padded(different, boxes.dimensions, 1).take(numbers, axis=0)
        if not ((boxes.hi > shapes.take(boxes.tensor, axis=0)) & counted[:, None]).any():
            return shapes
    raise InvalidInputError("A box does not fit in its tensor.")


def _agree_on_may_differ(layout: Layout, counted: Mask, planned: PlannedRows) -> None:
    """Replicas that disagreed on this would cut a box differently, and leave some of it unwritten."""
    boxes = layout.boxes
    is_named = np.zeros(len(layout.tensors), np.bool_)
    is_named[boxes.tensor[boxes.may_differ > 0]] = True
    for row in np.flatnonzero(is_named[boxes.tensor] & (boxes.may_differ == 0) & counted)[:1]:
        is_held = (boxes.tensor == boxes.tensor[row]) & counted
        raise InvalidInputError(
            f"The option `may_differ` names {layout.tensors[boxes.tensor[row]].name!r} on "
            f"{name_ranks(planned.holders(is_held & (boxes.may_differ > 0)))}, but not on "
            f"{name_ranks(planned.holders(is_held & (boxes.may_differ == 0)))}. "
            "Give every rank the same patterns."
        )


def _holders(tensor: int, planned: PlannedRows) -> str:
    ranks = planned.holders(planned.layout.boxes.tensor == tensor)
    return name_ranks(ranks) if len(ranks) else "a rank whose box is empty"


class _Copies:
    """Groups the rows by their boxes, and raises unless each replica that a box declares has a holder.

    Each distinct box has a *place* for each of its replica numbers. Several rows share one if nobody declared them.
    """

    def __init__(self, layout: Layout, shapes: Ints, counted: Mask, rows: Rows) -> None:
        self._layout, self._rows = layout, rows
        self._group, replicas = _group_identical(layout.boxes, shapes, np.flatnonzero(counted))
        # Holders that declare different numbers of replicas cut the box differently. Use those with the lowest number.
        self._agreeing = np.flatnonzero((layout.boxes.replicas == np.append(replicas, 0)[self._group])[rows.box])
        group = self._group[rows.box[self._agreeing]]
        self._require_all_replicas(np.flatnonzero(np.bincount(group) < replicas))
        self._first_place = starts_of(replicas)
        place = self._first_place[group] + rows.replica[self._agreeing]
        holders = np.bincount(place, minlength=replicas.sum())
        self._require_all_replicas(self._first_place.searchsorted(np.flatnonzero(holders == 0), "right") - 1)
        lowest, self._uploaders = self._choose_holders(place, holders)
        self._originals = lowest[self._first_place]
        held = rows[self._originals]
        self.boxes = replace(layout.boxes[held.box], rank=held.rank, replica=held.replica)
        """The distinct boxes in order of tensor, as the lowest rank with their first replica holds them."""

    def cut_into_chunks(self) -> tuple[Chunks, Ints]:
        """Return them without addresses, and the row that uploads each."""
        boxes = self.boxes
        group, number = expand(np.zeros(len(boxes), np.int64), cuts(boxes)[1])
        first_part, is_shared = np.zeros(len(boxes), np.int64), boxes.replicas > 1
        first_part[is_shared] = part_numbers(self._layout.tensors, boxes[is_shared])
        uploaders = self._uploaders[self._first_place[group] + (number - first_part[group]) % boxes.replicas[group]]
        itemsize = self._layout.boxes.itemsize[self._rows.box[uploaders]]
        return Chunks(boxes.tensor[group], *corners_of_parts(boxes, group, number), itemsize, itemsize), uploaders

    def originals_by_row(self) -> Ints:
        """The row with which each is compared. For one that is no copy, or may differ, that is itself."""
        by_box = np.where(self._layout.boxes.may_differ > 0, -1, np.append(self._originals, -1)[self._group])
        originals: Ints = by_box[self._rows.box]
        alone = np.flatnonzero(originals < 0)
        originals[alone] = alone
        return originals

    def _choose_holders(self, place: Ints, holders: Ints) -> tuple[Ints, Ints]:
        """Return for each place the row of its lowest rank, and the row that uploads it."""
        rows, lowest = self._rows, np.empty(len(holders), np.int64)
        lowest[place] = self._agreeing
        is_contested = holders > 1
        rivals = np.flatnonzero(is_contested[place])
        by_rank = np.argsort(place[rivals] * WORLD_SIZE_MAX + rows.rank[self._agreeing[rivals]], kind="stable")
        rivals, starts = self._agreeing[rivals[by_rank]], starts_of(candidates := holders[is_contested])
        lowest[is_contested] = rivals[starts]
        sizes = sizes_of(boxes := self._layout.boxes[rows.box[rivals[starts]]])
        # Spread the bytes evenly over the holders. Small boxes, and those whose copies may differ, come from the lowest
        # rank, as users expect.
        position = (starts_of(sizes) + sizes / 2) / max(sizes.sum(), 1)
        position[(sizes < SMALL_COPY_BYTES) | (boxes.may_differ > 0)] = 0
        uploaders = lowest.copy()
        uploaders[is_contested] = rivals[starts + (position * candidates).astype(np.int64)]
        return lowest, uploaders

    def _require_all_replicas(self, short_groups: Ints) -> None:
        for short in short_groups[:1]:
            held = self._rows[self._agreeing[self._group[self._rows.box[self._agreeing]] == short]]
            box = self._layout.boxes[held.box[:1]]
            tensor = self._layout.tensors[box.tensor[0]]
            absent = min(set(range(len(held) + 1)) - set(held.replica.tolist()))
            raise InvalidInputError(
                f"{ABSENT_REPLICA} {absent} of the {box.replicas[0]} declared for {tensor.name!r} at offset "
                f"{tuple(box.lo[0, : len(tensor.shape)].tolist())}. That box is held only by {name_ranks(held.rank)}."
            )


def _group_identical(boxes: Holdings, shapes: Ints, rows: Ints) -> tuple[Ints, Ints]:
    """Number the distinct ones of these boxes, and give the others -1. Also return the fewest replicas of each."""
    items, group = ItemNumbers(shapes), np.full(len(boxes), -1)
    first, last = items.of(boxes.tensor, boxes.lo), items.of(boxes.tensor, boxes.hi - 1)
    rows = rows[np.lexsort([key[rows] for key in (boxes.replicas, last, first)])]
    group[rows] = np.cumsum(is_new := run_starts(first[rows], last[rows])) - 1
    return group, boxes.replicas[rows[is_new]]


def _check_tiling(layout: Layout, shapes: Ints) -> None:
    # Not every rank needs to have a PerRank value, so those may have gaps.
    must_tile = np.array([tensor.dtype != PER_RANK for tensor in layout.tensors], np.bool_)
    rows = np.flatnonzero(must_tile[layout.boxes.tensor])
    # The rows are in order of tensor, and a tensor is checked whole.
    tensor_of_row, tiled_shapes = layout.boxes.tensor[rows], shapes * must_tile[:, None]
    for first, stop in pairwise(np.unique([0, *tensor_of_row[::BOXES_AT_ONCE], len(shapes)])):
        boxes = layout.boxes[rows[slice(*np.searchsorted(tensor_of_row, [first, stop]))]]
        if flaw := find_flaw(replace(boxes, tensor=boxes.tensor - first), tiled_shapes[first:stop]):
            _raise_flaw(layout, boxes, Flaw(flaw.tensor + first, flaw.position))


def _raise_flaw(layout: Layout, boxes: Holdings, flaw: Flaw) -> NoReturn:
    tensor = layout.tensors[flaw.tensor]
    covering = (boxes.tensor == flaw.tensor) & ((boxes.lo <= flaw.position) & (flaw.position < boxes.hi)).all(axis=1)
    item = f"index {flaw.position[: len(tensor.shape)]} of {tensor.shape}"
    if covering.any():
        holders = name_ranks(boxes.rank[covering])
        raise InvalidInputError(f"Boxes of {tensor.name!r} overlap: {item} is in several, held by {holders}.")
    raise InvalidInputError(f"The boxes of {tensor.name!r} leave a gap: no rank holds {item}.")


def segment_starts(share_size: int) -> range:
    """Where a host cuts its upload into segments. They come in full waves, so that no last stream runs alone."""
    sections = max(1, -(-share_size // SECTION_BYTES))
    waves = -(-sections // (SEGMENTS_AT_ONCE * SEGMENT_SECTIONS_MAX))
    return range(0, share_size, -(-sections // (waves * SEGMENTS_AT_ONCE)) * SECTION_BYTES)


def _assign_addresses(
    sizes: Ints, hashes: Mask, tensor_of_box: Ints, planned: PlannedRows
) -> tuple[Ints, list[UploadAssignment]]:
    addresses, assignments, section, segment = [], list[UploadAssignment](), 0, 0
    edges = pairwise(planned.edges)
    for is_planned, is_joined, (start, stop) in zip(planned.is_planned, planned.is_joined, edges, strict=True):
        # A joined box has no copies, so its host uploads all of it and hashes none of it.
        host_sizes, uploads, host_hashes = sizes[start:stop], is_joined.copy(), np.zeros_like(is_joined)
        uploads[is_planned], host_hashes[is_planned] = host_sizes > 0, hashes[start:stop]
        addresses.append(section * SECTION_BYTES + starts_of(host_sizes))
        size = int(host_sizes.sum())
        tensors = np.sort(tensor_of_box[planned.rows.box[start:stop][host_sizes > 0]])
        tensors = tensors[run_starts(tensors)]
        assignments.append(share := UploadAssignment(uploads, host_hashes, segment, size, len(assignments), tensors))
        section += -(-share.size // SECTION_BYTES)
        segment += len(segment_starts(share.size))
    return np.concatenate(addresses), assignments
