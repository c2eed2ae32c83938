"""Turns the layouts of all hosts into one checked plan: who uploads what, and at which address.

A save has one address space. Each host's uploads lie end to end in it, from the start of a segment.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from shardline.errors import InvalidInputError
from shardline.limits import PIECE_BYTES_MIN, SEGMENT_BYTES
from shardline.plan.boxes import EMPTY_LIST, PER_RANK, Boxes, Ints, Mask, Tensor, run_starts, shapes_of, starts_of
from shardline.plan.layout import Holdings, Layout, combine, cuts, owned_parts, sizes_of
from shardline.plan.ranks import name_ranks
from shardline.plan.tiling import ItemNumbers, find_flaw

_WARNINGS_MAX = 8


@dataclass(frozen=True)
class Chunks(Boxes):
    """Stored boxes. Each is contiguous and in C order."""

    itemsize: Ints
    address: Ints


@dataclass(frozen=True)
class Share:
    """One host's part in a save."""

    uploads: Mask
    """For each box of its layout, whether it uploads what was staged of it."""
    first_segment: int
    size: int


@dataclass(frozen=True)
class Twins:
    """Pairs of boxes that should hold the same bytes. Rows count through the layouts of all hosts."""

    rows: Ints
    other_rows: Ints
    tensor: Ints
    ranks: Ints
    is_cut: Mask


@dataclass(frozen=True)
class SavePlan:
    tensors: list[Tensor]
    """Sorted by name."""
    chunks: Chunks
    shares: list[Share]
    twins: Twins


def plan_save(hosts: Sequence[Layout]) -> SavePlan:
    """Raise `InvalidInputError` unless the hosts together hold every item of every tensor."""
    layout, counted = _agree_on_tensors(combine(hosts))
    shapes = shapes_of(layout.tensors, layout.boxes.dimensions)
    rows, new_box = _group_identical(layout.boxes, shapes, np.flatnonzero(counted))
    chosen = _choose_uploaders(layout, rows, new_box)
    _check_tiling(layout, shapes, rows[new_box])

    owned = owned_parts(layout)
    sizes = sizes_of(owned)
    uploads = np.zeros(len(owned), np.bool_)
    uploads[chosen] = sizes[chosen] > 0
    addresses, shares = _assign_addresses(sizes * uploads, [len(host.boxes) for host in hosts])
    chunks = Chunks(owned.tensor, owned.lo, owned.hi, owned.itemsize, addresses)[uploads]
    return SavePlan(layout.tensors, chunks, shares, _pair_twins(layout.boxes, rows, new_box))


def compare_copies(tensors: Sequence[Tensor], twins: Twins, samples: NDArray[np.uint64]) -> list[str]:
    """Return warnings about copies that differ. Raise if a box would be pieced together from such copies."""
    differing = np.flatnonzero(samples[twins.rows] != samples[twins.other_rows])

    def describe(pair: np.int64) -> str:
        return (
            f"{tensors[twins.tensor[pair]].name!r} differs between {name_ranks(twins.ranks[pair])}, which hold "
            "it as copies of each other. State that differs by rank belongs in PerRank(...)"
        )

    for pair in differing[twins.is_cut[differing]][:1]:
        raise InvalidInputError(f"{describe(pair)}. Each copy writes a part, so the result would be a blend.")
    _, firsts = np.unique(twins.tensor[differing], return_index=True)
    return [f"{describe(pair)}. Only one copy was saved." for pair in differing[firsts[:_WARNINGS_MAX]]]


def _agree_on_tensors(layout: Layout) -> tuple[Layout, Mask]:
    """Leave one tensor for each name, in order of name. Also mark the boxes that are of that tensor."""
    agreed: dict[str, Tensor] = {}
    for tensor in layout.tensors:
        other = agreed.get(tensor.name)
        if other is None or other.dtype == EMPTY_LIST:
            agreed[tensor.name] = tensor
        elif tensor.dtype != EMPTY_LIST:
            views = (f"{each.describe()} on {_holders(layout, each)}" for each in (other, tensor))
            raise InvalidInputError(f"The ranks disagree on {tensor.name!r}: it is {', but '.join(views)}.")
    if sum(math.prod(tensor.shape) for tensor in agreed.values()) >= 1 << 62:
        raise InvalidInputError("The tensors' global shapes add up to more than 2**62 items.")
    numbers = {name: number for number, name in enumerate(sorted(agreed))}
    renumbered = np.array([numbers[tensor.name] for tensor in layout.tensors], np.int64)
    counted = np.array([agreed[tensor.name] is tensor for tensor in layout.tensors], np.bool_)
    boxes = replace(layout.boxes, tensor=renumbered[layout.boxes.tensor])
    return Layout([agreed[name] for name in numbers], boxes), counted[layout.boxes.tensor]


def _holders(layout: Layout, tensor: Tensor) -> str:
    ranks = layout.boxes.rank[layout.boxes.tensor == layout.tensors.index(tensor)]
    return name_ranks(ranks) if len(ranks) else "a rank whose box is empty"


def _group_identical(boxes: Holdings, shapes: Ints, rows: Ints) -> tuple[Ints, Mask]:
    """Sort `rows` so that identical boxes are adjacent and in order of replica. Mark where each box begins."""
    items = ItemNumbers(shapes)
    first, last = items.of(boxes.tensor, boxes.lo), items.of(boxes.tensor, boxes.hi - 1)
    rows = rows[np.lexsort([key[rows] for key in (boxes.replica, boxes.replicas, last, first)])]
    return rows, run_starts(first[rows], last[rows])


def _choose_uploaders(layout: Layout, rows: Ints, new_box: Mask) -> Ints:
    """Pick one holder for each replica number of each box. There are several if nobody declared the copies."""
    boxes = layout.boxes
    box = np.cumsum(new_box) - 1
    replicas = boxes.replicas[rows[new_box]]
    # Holders that count the replicas differently cut differently. Those with the lowest count suffice.
    agreeing = boxes.replicas[rows] == replicas[box]
    rows, box = rows[agreeing], box[agreeing]
    starts = np.flatnonzero(run_starts(box, boxes.replica[rows]))
    for short in np.flatnonzero(np.bincount(box[starts], minlength=len(replicas)) != replicas)[:1]:
        raise InvalidInputError(_describe_absent_replica(layout, boxes[rows[box == short]]))

    candidates = np.diff(starts, append=len(rows))
    contested = np.flatnonzero(candidates > 1)
    sizes = sizes_of(boxes[rows[starts[contested]]])
    # Deal the bytes out evenly along the holders. Small things, where copies most often differ by
    # mistake, come from the lowest rank, as users expect.
    position = (starts_of(sizes) + sizes / 2) / max(sizes.sum(), 1)
    position[sizes < PIECE_BYTES_MIN // 64] = 0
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
    boxes = layout.boxes[distinct_rows[must_tile[layout.boxes.tensor[distinct_rows]]]]
    flaw = find_flaw(boxes, shapes * must_tile[:, None])
    if flaw is None:
        return
    tensor = layout.tensors[flaw.tensor]
    covering = (boxes.tensor == flaw.tensor) & ((boxes.lo <= flaw.position) & (flaw.position < boxes.hi)).all(axis=1)
    item = f"index {flaw.position[: len(tensor.shape)]} of {tensor.shape}"
    if covering.any():
        holders = name_ranks(boxes.rank[covering])
        raise InvalidInputError(f"Boxes of {tensor.name!r} overlap: {item} is in several, held by {holders}.")
    raise InvalidInputError(f"The boxes of {tensor.name!r} leave a gap: no rank holds {item}.")


def _assign_addresses(sizes: Ints, rows_by_host: Sequence[int]) -> tuple[Ints, list[Share]]:
    addresses, shares, segment = [], [], 0
    for host_sizes in np.split(sizes, np.cumsum(rows_by_host)[:-1]):
        addresses.append(segment * SEGMENT_BYTES + starts_of(host_sizes))
        shares.append(Share(host_sizes > 0, segment, int(host_sizes.sum())))
        segment += -(-shares[-1].size // SEGMENT_BYTES)
    return np.concatenate(addresses), shares


def _pair_twins(boxes: Holdings, rows: Ints, new_box: Mask) -> Twins:
    copies, originals = rows[~new_box], rows[new_box][np.cumsum(new_box)[~new_box] - 1]
    ranks = np.column_stack([boxes.rank[originals], boxes.rank[copies]])
    return Twins(copies, originals, boxes.tensor[copies], ranks, is_cut=cuts(boxes[originals])[1] > 1)
