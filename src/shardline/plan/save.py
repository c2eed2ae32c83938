"""Turns the layouts of all hosts into one checked plan: who uploads what, and at which address.

A save has one address space. Each host's uploads lie end to end in it, from the start of a segment.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, replace
from itertools import pairwise
from operator import mul, ne
from typing import NoReturn

import msgspec
import numpy as np
from numpy.typing import NDArray

from shardline.errors import InvalidInputError
from shardline.limits import SECTION_BYTES, SEGMENT_SECTIONS_MAX, SEGMENTS_AT_ONCE, WORLD_SIZE_MAX
from shardline.plan.boxes import (
    BOXES_AT_ONCE,
    EMPTY_LIST,
    PER_RANK,
    VALUE,
    Boxes,
    Ints,
    Mask,
    run_starts,
)
from shardline.plan.copies import CopyCheck
from shardline.plan.layout import ANY_SHAPE, Holdings, Layout
from shardline.plan.places import Places
from shardline.plan.ranks import name_ranks
from shardline.plan.rows import PlannedRows
from shardline.plan.tensors import Tensors
from shardline.plan.tiling import Flaw, find_flaw


@dataclass(frozen=True)
class Chunks(Boxes):
    """Stored boxes. Each is contiguous and in C order."""

    itemsize: Ints
    address: Ints


class UploadAssignment(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One host's part in a save."""

    uploads: bytes
    """A bit for each row of its layout, which is set if it uploads what was staged of it."""
    hashes: bytes
    """The same, for the rows that its agent hashes: they declare no replicas, and yet they have a copy."""
    first_segment: int
    size: int
    host: int
    packed_tensors: bytes

    @property
    def tensors(self) -> NDArray[np.int32]:
        """The numbers of those that it uploads any bytes of, rising. Its figures come in that order."""
        return np.frombuffer(self.packed_tensors, "<i4")


@dataclass(frozen=True)
class SavePlan:
    tensors: Tensors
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
    tensors, boxes, counted = _agree_on_tensors(planned)
    shapes = _shapes_that_hold(tensors, boxes, counted)
    _agree_on_may_differ(tensors, boxes, counted, planned)
    places = Places(tensors, boxes, shapes, counted, planned)
    _check_tiling(tensors, places, shapes)
    originals, copies = places.copies_by_box()
    if ((copies > 1) & planned.are_joined()).any():
        raise InvalidInputError("A box that has copies cannot be joined, since they are compared one by one.")

    parts, itemsize, uploaders = places.cut_into_chunks()
    sizes = np.zeros(len(planned.box), np.int64)
    sizes[uploaders] = parts.volumes() * itemsize
    addresses, assignments = _assign_addresses(sizes, (copies > 1) & (boxes.replicas == 1), boxes.tensor, planned)
    chunks = Chunks(parts.tensor, parts.lo, parts.hi, itemsize, addresses.take(uploaders))
    copy_check = CopyCheck.of(tensors, boxes, planned, originals, copies)
    return SavePlan(tensors, chunks if itemsize.all() else chunks[itemsize > 0], assignments, copy_check)


def _agree_on_tensors(planned: PlannedRows) -> tuple[Tensors, Holdings, Mask]:
    """Leave one tensor for each name, in order of name. Also mark the boxes that are of that tensor."""
    tensors, boxes = Tensors.of(planned.layout.tensors), planned.layout.boxes
    order = np.fromiter(sorted(range(len(tensors)), key=tensors.names.__getitem__), np.int64, len(tensors))
    in_order = tensors.take(order)
    is_new = np.fromiter(map(ne, in_order.names, [None, *in_order.names]), np.bool_, len(order))
    numbers, counted = np.empty(len(order), np.int64), np.ones(len(order), np.bool_)
    numbers[order] = np.cumsum(is_new) - 1
    agreed, namesakes = order[is_new], sorted(order[~is_new].tolist())
    lowest_ranks = _lowest_ranks_of_any_shape(planned) if namesakes else {}
    for later in namesakes:
        pair = int(agreed[numbers[later]]), later
        kept, other = pair[::-1] if tensors[pair[0]].dtype == EMPTY_LIST else pair
        if kept in lowest_ranks and other in lowest_ranks:
            kept, other = sorted(pair, key=lowest_ranks.__getitem__)
        elif tensors[other].dtype != EMPTY_LIST:
            views = (f"{tensors[each].describe()} on {_holders(each, planned)}" for each in pair)
            raise InvalidInputError(f"The ranks disagree on {tensors[kept].name!r}: it is {', but '.join(views)}.")
        # Beside a plain value, an empty list is one too, and is compared with it. Beside a tensor it holds no box.
        agreed[numbers[later]], counted[other] = kept, tensors[kept].dtype == VALUE
    in_order = tensors.take(agreed) if namesakes else in_order
    return in_order, replace(boxes, tensor=numbers[boxes.tensor]), counted[boxes.tensor]


def _lowest_ranks_of_any_shape(planned: PlannedRows) -> dict[int, int]:
    """Return the lowest holder of each tensor whose boxes all allow `ANY_SHAPE`."""
    boxes, lowest = planned.layout.boxes, np.full(len(planned.layout.tensors), WORLD_SIZE_MAX)
    is_free = boxes.may_differ == ANY_SHAPE
    rows = np.flatnonzero(is_free[planned.box])
    np.minimum.at(lowest, boxes.tensor[planned.box[rows]], planned.ranks_of(rows))
    lowest[boxes.tensor[~is_free]] = WORLD_SIZE_MAX
    return {tensor: int(lowest[tensor]) for tensor in np.flatnonzero(lowest < WORLD_SIZE_MAX).tolist()}


def _shapes_that_hold(tensors: Tensors, boxes: Boxes, counted: Mask) -> Ints:
    """Workers check this too, but the leader cannot trust a layout that a job has sent."""
    different = [shape for _, shape in tensors.kinds]
    if sum(map(mul, map(math.prod, different), np.bincount(tensors.kind).tolist())) >= 1 << 62:
        raise InvalidInputError("The tensors' global shapes add up to more than 2**62 items.")
    if all(len(shape) <= boxes.dimensions for shape in different):
        shapes = tensors.shapes(boxes.dimensions)
        if not counted[np.flatnonzero(boxes.hi > shapes.take(boxes.tensor, axis=0)) // boxes.dimensions].any():
            return shapes
    raise InvalidInputError("A box does not fit in its tensor.")


def _agree_on_may_differ(tensors: Tensors, boxes: Holdings, counted: Mask, planned: PlannedRows) -> None:
    """Replicas that disagreed on this would cut a box differently, and leave some of it unwritten."""
    is_named = np.zeros(len(tensors), np.bool_)
    is_named[boxes.tensor[boxes.may_differ > 0]] = True
    for row in np.flatnonzero(is_named[boxes.tensor] & (boxes.may_differ == 0) & counted)[:1]:
        is_held = (boxes.tensor == boxes.tensor[row]) & counted
        raise InvalidInputError(
            f"The option `may_differ` names {tensors.names[boxes.tensor[row]]!r} on "
            f"{name_ranks(planned.holders(is_held & (boxes.may_differ > 0)))}, but not on "
            f"{name_ranks(planned.holders(is_held & (boxes.may_differ == 0)))}. "
            "Give every rank the same patterns."
        )


def _holders(tensor: int, planned: PlannedRows) -> str:
    ranks = planned.holders(planned.layout.boxes.tensor == tensor)
    return name_ranks(ranks) if len(ranks) else "a rank whose box is empty"


def _check_tiling(tensors: Tensors, places: Places, shapes: Ints) -> None:
    # Not every rank needs to have a PerRank value, so those may have gaps.
    must_tile = tensors.marks(lambda tensor: tensor.dtype != PER_RANK)
    # The boxes are in order of tensor, and a tensor is checked whole.
    tensor_of_box, tiled_shapes = places.boxes.tensor, shapes * must_tile[:, None]
    for first, stop in pairwise(np.unique([0, *tensor_of_box[::BOXES_AT_ONCE], len(shapes)])):
        boxes = places.boxes[slice(*np.searchsorted(tensor_of_box, [first, stop]))]
        boxes = boxes if must_tile[first:stop].all() else boxes[must_tile[boxes.tensor]]
        if flaw := find_flaw(replace(boxes, tensor=boxes.tensor - first), tiled_shapes[first:stop]):
            _raise_flaw(tensors, places, Flaw(flaw.tensor + first, flaw.position))


def _raise_flaw(tensors: Tensors, places: Places, flaw: Flaw) -> NoReturn:
    tensor, boxes = tensors[flaw.tensor], places.boxes
    covering = (boxes.tensor == flaw.tensor) & ((boxes.lo <= flaw.position) & (flaw.position < boxes.hi)).all(axis=1)
    item = f"index {flaw.position[: len(tensor.shape)]} of {tensor.shape}"
    if covering.any():
        holders = name_ranks(places.first_holders(covering))
        raise InvalidInputError(f"Boxes of {tensor.name!r} overlap: {item} is in several, held by {holders}.")
    raise InvalidInputError(f"The boxes of {tensor.name!r} leave a gap: no rank holds {item}.")


def segment_starts(share_size: int) -> range:
    """Where a host cuts its upload into segments. They come in full waves, so that no last stream runs alone."""
    sections = max(1, -(-share_size // SECTION_BYTES))
    waves = -(-sections // (SEGMENTS_AT_ONCE * SEGMENT_SECTIONS_MAX))
    return range(0, share_size, -(-sections // (waves * SEGMENTS_AT_ONCE)) * SECTION_BYTES)


def _assign_addresses(
    sizes: Ints, is_hashed: Mask, tensor_of_box: Ints, planned: PlannedRows
) -> tuple[Ints, list[UploadAssignment]]:
    """Turn the rows' `sizes` into their addresses. `is_hashed` is by box."""
    # A joined box has no copies, so its host uploads all of it and hashes none of it.
    has_bytes, uploads, hashes = sizes > 0, planned.is_joined.copy(), np.zeros_like(planned.is_joined)
    uploads[planned.is_planned], hashes[planned.is_planned] = has_bytes, is_hashed.take(planned.box)
    tensor_of_row = tensor_of_box.astype("<i4").take(planned.box)
    assignments, section, segment = list[UploadAssignment](), 0, 0
    for (start, stop), told in zip(pairwise(planned.edges.tolist()), pairwise(planned.told_edges), strict=True):
        ends, tensors = sizes[start:stop].cumsum(), tensor_of_row[start:stop].compress(has_bytes[start:stop])
        sizes[start:stop] = ends - sizes[start:stop] + section * SECTION_BYTES
        tensors.sort()
        size, bits = int(ends[-1]) if stop > start else 0, (np.packbits(x[slice(*told)]) for x in (uploads, hashes))
        uploaded, hashed, packed = (each.tobytes() for each in (*bits, tensors[run_starts(tensors)]))
        assignments.append(UploadAssignment(uploaded, hashed, segment, size, len(assignments), packed))
        section += -(-size // SECTION_BYTES)
        segment += len(segment_starts(size))
    return sizes, assignments
