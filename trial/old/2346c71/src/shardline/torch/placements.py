"""Works out from a DTensor's placements which boxes of it a rank holds. It does no I/O."""

import operator
from collections.abc import Callable, Sequence
from itertools import accumulate, product
from typing import Any, NamedTuple

from torch.distributed.tensor.placement_types import Placement, Replicate, Shard, _StridedShard

Runs = list[range]
"""The global indexes along one axis that a rank holds, in the order in which it holds them."""


class Placing(NamedTuple):
    global_shape: tuple[int, ...]
    local_shape: tuple[int, ...]
    boxes: list[tuple[tuple[int, ...], tuple[slice, ...]]]
    """For each, its offset in the global tensor and its place in the local one."""
    replica: int
    replicas: int


def place_held(
    shape: Sequence[int],
    placements: Sequence[Placement],
    mesh_shape: Sequence[int],
    coordinate: Sequence[int],
    held: Sequence[int],
    is_of_fsdp: Callable[[], bool],
) -> Placing:
    """Place a tensor whose local part has the shape `held`.

    PyTorch reads a strided placement in two ways, which can differ where the rows do not divide evenly. FSDP and
    `redistribute` take it for a later cut, within each tensor-parallel rank's own rows. `distribute_tensor` cuts in the
    order of the mesh. The local part's shape tells which was used. On a few layouts it fits both, with other rows, and
    then only a tensor that FSDP has cut can be placed.
    """
    in_mesh_order = place(shape, placements, mesh_shape, coordinate)
    if order := _order_of_cuts(placements, mesh_shape):
        plain = [Shard(each.dim) if isinstance(each, _StridedShard) else each for each in placements]
        cuts: Any = ([column[axis] for axis in order] for column in (plain, mesh_shape, coordinate))
        placing = place(shape, *cuts)
        if not (all(placing.local_shape) or all(held)):
            return placing
        if placing.local_shape == tuple(held):
            if in_mesh_order.local_shape == tuple(held) and in_mesh_order.boxes != placing.boxes and not is_of_fsdp():
                raise ValueError(
                    "its rows do not divide evenly, so its strided placement does not tell which of them this rank "
                    "holds. Pad it, or make it with `Shard` placements only"
                )
            return placing
    return in_mesh_order


def _order_of_cuts(placements: Sequence[Placement], mesh_shape: Sequence[int]) -> list[int] | None:
    """Return the axes of the mesh in the order for which strided placements stand, or None if they stand for none."""
    if not any(isinstance(each, _StridedShard) for each in placements):
        return None
    by_dimension: dict[int | None, list[int]] = {}
    for axis, placement in reversed(list(enumerate(placements))):
        later = by_dimension.setdefault(getattr(placement, "dim", None), [])
        products = list(accumulate((mesh_shape[each] for each in later), operator.mul, initial=1))
        if (factor := int(getattr(placement, "split_factor", 1))) not in products:
            return None
        later.insert(products.index(factor), axis)
    return [axis for axes in by_dimension.values() for axis in axes]


def place(
    shape: Sequence[int], placements: Sequence[Placement], mesh_shape: Sequence[int], coordinate: Sequence[int]
) -> Placing:
    """Cut in the order of the mesh. Raise ValueError for a placement that does not stand for boxes."""
    axes = [[range(length)] for length in shape]
    replica, replicas = 0, 1
    for placement, count, position in zip(placements, mesh_shape, coordinate, strict=True):
        if isinstance(placement, Replicate):
            replica, replicas = replica * count + position, replicas * count
        elif isinstance(placement, _StridedShard):
            factor = int(placement.split_factor)
            splits = (_chunk(axes[placement.dim], part, factor) for part in range(factor))
            axes[placement.dim] = [run for split in splits for run in _chunk(split, position, count)]
        elif isinstance(placement, Shard):
            axes[placement.dim] = _chunk(axes[placement.dim], position, count)
        else:
            raise ValueError(f"its placement is {placement!r}. Redistribute it to Shard or Replicate first")
    boxes = [
        (tuple(start for start, _ in sides), tuple(local for _, local in sides))
        for sides in product(*map(_locate, axes))
    ]
    return Placing(tuple(shape), tuple(sum(map(len, runs)) for runs in axes), boxes, replica, replicas)


def _chunk(runs: Runs, position: int, count: int) -> Runs:
    """As `torch.chunk` cuts: 5 rows on 4 ranks are 2, 2, 1 and 0."""
    size = -(-sum(map(len, runs)) // count)
    start, stop = position * size, (position + 1) * size
    parts = (run[max(start - before, 0) : max(stop - before, 0)] for run, before in _with_starts(runs))
    return [part for part in parts if part]


def _locate(runs: Runs) -> list[tuple[int, slice]]:
    """Join adjacent runs. Return where each begins globally, and where it is locally; one empty run if none."""
    joined: Runs = []
    for run in runs:
        if joined and joined[-1].stop == run.start:
            joined[-1] = range(joined[-1].start, run.stop)
        else:
            joined.append(run)
    return [(run.start, slice(before, before + len(run))) for run, before in _with_starts(joined or [range(0)])]


def _with_starts(runs: Runs) -> list[tuple[range, int]]:
    return list(zip(runs, accumulate(map(len, runs), initial=0), strict=False))
