"""Turns the layouts of all hosts into one checked plan: who uploads what, and at which address.

A save has one address space. Each host's uploads lie end to end in it, from the start of a segment.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, replace
from itertools import pairwise
from typing import NoReturn

import numpy as np

from shardline.errors import InvalidInputError
from shardline.limits import SECTION_BYTES, SEGMENT_SECTIONS_MAX, SEGMENTS_AT_ONCE, SMALL_COPY_BYTES
from shardline.plan.boxes import (
    EMPTY_LIST,
    PER_RANK,
    VALUE,
    Boxes,
    Ints,
    Mask,
    Tensor,
    run_starts,
    shapes_of,
    starts_of,
)
from shardline.plan.copies import CopyCheck
from shardline.plan.layout import Holdings, Layout, combine, owned_parts, sizes_of
from shardline.plan.ranks import name_ranks
from shardline.plan.rows import PlannedRows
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
    layout, counted = _agree_on_tensors(combine(part for host in hosts for part in planned.add(host)), planned)
    shapes = _shapes_that_hold(layout, counted)
    _agree_on_may_differ(layout, counted, planned)
    rows, new_box = _group_identical(layout.boxes, shapes, np.flatnonzero(counted))
    chosen = _choose_uploaders(layout, rows, new_box)
    _check_tiling(layout, shapes, rows[new_box])

    owned = owned_parts(layout)
    sizes = sizes_of(owned)
    uploads = np.zeros(len(owned), np.bool_)
    uploads[chosen] = sizes[chosen] > 0
    copy_check = CopyCheck(layout, rows, new_box, uploads, planned)
    hashes = np.zeros(len(owned), np.bool_)
    hashes[copy_check.pairs.rows] = hashes[copy_check.pairs.originals] = True
    if (hashes & planned.are_joined()).any():
        raise InvalidInputError("A box that has copies cannot be joined, since they are compared one by one.")
    hashes &= layout.boxes.replicas == 1
    addresses, assignments = _assign_addresses(sizes * uploads, hashes, planned)
    chunks = Chunks(owned.tensor, owned.lo, owned.hi, owned.itemsize, addresses)
    return SavePlan(layout.tensors, chunks if uploads.all() else chunks[uploads], assignments, copy_check)


def _agree_on_tensors(layout: Layout, planned: PlannedRows) -> tuple[Layout, Mask]:
    """Leave one tensor for each name, in order of name. Also mark the boxes that are of that tensor."""
    agreed: dict[str, Tensor] = {}
    for tensor in layout.tensors:
        other = agreed.get(tensor.name)
        if other is None or other.dtype == EMPTY_LIST:
            agreed[tensor.name] = tensor
        elif tensor.dtype != EMPTY_LIST:
            views = (f"{each.describe()} on {_holders(layout, each, planned)}" for each in (other, tensor))
            raise InvalidInputError(f"The ranks disagree on {tensor.name!r}: it is {', but '.join(views)}.")
    if sum(math.prod(tensor.shape) for tensor in agreed.values()) >= 1 << 62:
        raise InvalidInputError("The tensors' global shapes add up to more than 2**62 items.")
    numbers = {name: number for number, name in enumerate(sorted(agreed))}
    renumbered = np.array([numbers[tensor.name] for tensor in layout.tensors], np.int64)
    # Beside a plain value, an empty list is one too, and is compared with it. Beside a tensor it holds no box.
    counted = np.array([agreed[each.name] is each or agreed[each.name].dtype == VALUE for each in layout.tensors], bool)
    boxes = replace(layout.boxes, tensor=renumbered[layout.boxes.tensor])
    return Layout([agreed[name] for name in numbers], boxes), counted[layout.boxes.tensor]


def _shapes_that_hold(layout: Layout, counted: Mask) -> Ints:
    """Workers check this too, but the leader cannot trust a layout that a job has sent."""
    boxes = layout.boxes
    if all(len(tensor.shape) <= boxes.dimensions for tensor in layout.tensors):
        shapes = shapes_of(layout.tensors, boxes.dimensions)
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
            f"{name_ranks(planned.holders(boxes, is_held & (boxes.may_differ > 0)))}, but not on "
            f"{name_ranks(planned.holders(boxes, is_held & (boxes.may_differ == 0)))}. "
            "Give every rank the same patterns."
        )


def _holders(layout: Layout, tensor: Tensor, planned: PlannedRows) -> str:
    ranks = planned.holders(layout.boxes, layout.boxes.tensor == layout.tensors.index(tensor))
    return name_ranks(ranks) if len(ranks) else "a rank whose box is empty"


def _group_identical(boxes: Holdings, shapes: Ints, rows: Ints) -> tuple[Ints, Mask]:
    """Sort `rows` so that identical boxes are adjacent, in order of replica and rank. Mark where each box begins."""
    items = ItemNumbers(shapes)
    first, last = items.of(boxes.tensor, boxes.lo), items.of(boxes.tensor, boxes.hi - 1)
    rows = rows[np.lexsort([key[rows] for key in (boxes.rank, boxes.replica, boxes.replicas, last, first)])]
    return rows, run_starts(first[rows], last[rows])


def _choose_uploaders(layout: Layout, rows: Ints, new_box: Mask) -> Ints:
    """Pick one holder for each replica number of each box. There are several if nobody declared the copies."""
    boxes = layout.boxes
    box = np.cumsum(new_box) - 1
    replicas = boxes.replicas[rows[new_box]]
    # Holders that declare different numbers of replicas cut the box differently. Use those with the lowest number.
    agreeing = boxes.replicas[rows] == replicas[box]
    rows, box = rows[agreeing], box[agreeing]
    starts = np.flatnonzero(run_starts(box, boxes.replica[rows]))
    for short in np.flatnonzero(np.bincount(box[starts], minlength=len(replicas)) != replicas)[:1]:
        raise InvalidInputError(_describe_absent_replica(layout, boxes[rows[box == short]]))

    candidates = np.diff(starts, append=len(rows))
    contested = np.flatnonzero(candidates > 1)
    sizes = sizes_of(boxes[rows[starts[contested]]])
    # Spread the bytes evenly over the holders. Small boxes, and those whose copies may differ, come from the lowest
    # rank, as users expect.
    position = (starts_of(sizes) + sizes / 2) / max(sizes.sum(), 1)
    position[(sizes < SMALL_COPY_BYTES) | (boxes.may_differ[rows[starts[contested]]] > 0)] = 0
    starts[contested] += (position * candidates[contested]).astype(np.int64)
    chosen: Ints = rows[starts]
    return chosen


def _describe_absent_replica(layout: Layout, copies: Holdings) -> str:
    tensor = layout.tensors[copies.tensor[0]]
    absent = min(set(range(len(copies) + 1)) - set(copies.replica.tolist()))
    return (
        f"No rank holds replica {absent} of the {copies.replicas[0]} declared for {tensor.name!r} at offset "
        f"{tuple(copies.lo[0, : len(tensor.shape)].tolist())}. That box is held only by {name_ranks(copies.rank)}."
    )


def _check_tiling(layout: Layout, shapes: Ints, distinct_rows: Ints) -> None:
    # Not every rank needs to have a PerRank value, so those may have gaps.
    must_tile = np.array([tensor.dtype != PER_RANK for tensor in layout.tensors], np.bool_)
    rows = distinct_rows[must_tile[layout.boxes.tensor[distinct_rows]]]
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


def _assign_addresses(sizes: Ints, hashes: Mask, planned: PlannedRows) -> tuple[Ints, list[UploadAssignment]]:
    addresses, assignments, section, segment = [], [], 0, 0
    edges = pairwise(np.cumsum([0, *map(np.count_nonzero, planned.is_planned)]).tolist())
    for is_planned, is_joined, (start, stop) in zip(planned.is_planned, planned.is_joined, edges, strict=True):
        # A joined box has no copies, so its host uploads all of it and hashes none of it.
        host_sizes, uploads, host_hashes = sizes[start:stop], is_joined.copy(), np.zeros_like(is_joined)
        uploads[is_planned], host_hashes[is_planned] = host_sizes > 0, hashes[start:stop]
        addresses.append(section * SECTION_BYTES + starts_of(host_sizes))
        assignments.append(share := UploadAssignment(uploads, host_hashes, segment, int(host_sizes.sum())))
        section += -(-share.size // SECTION_BYTES)
        segment += len(segment_starts(share.size))
    return np.concatenate(addresses), assignments
