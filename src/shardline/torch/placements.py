"""Works out from a DTensor's placements which boxes of it a rank holds. It does no I/O.

A strided placement has three meanings in PyTorch. For `distribute_tensor`, views and DCP it is a cut within each of so
many equal parts. For `redistribute` it is a plain cut that comes after some later ones. For FSDP it is a plain cut that
comes after all others. A rank takes the meaning that its local shape and FSDP's own records leave, and never chooses.
"""

from __future__ import annotations

import operator
from collections.abc import Iterator, Sequence
from itertools import accumulate, product
from typing import TYPE_CHECKING, NamedTuple

from shardline.torch import kinds
from shardline.torch.insides import (
    cuts_strides_at_once,
    may_have_met_fsdp,
    parameters_of_fsdp,
    parts_stated_by_fsdp,
    shard_order,
)

if TYPE_CHECKING:
    from torch.distributed.tensor._dtensor_spec import DTensorSpec

Runs = list[range]
"""The global indexes along one dimension that a rank holds, in the order in which it holds them."""


class Placing(NamedTuple):
    global_shape: tuple[int, ...]
    local_shape: tuple[int, ...]
    boxes: list[tuple[tuple[int, ...], tuple[slice, ...]]]
    """For each, its offset in the global tensor and its place in the local one."""
    replica: int
    replicas: int


class _Cut(NamedTuple):
    """Divides each of `parts` equal parts of a dimension among the ranks along one axis of the mesh."""

    axis: int
    ranks: int
    parts: int


Cuts = tuple[_Cut, ...]


def place(spec: DTensorSpec, coordinate: Sequence[int], held: Sequence[int]) -> Placing:
    """Place a tensor whose local part has the shape `held`. Raise ValueError unless that gives exactly one answer."""
    replica, replicas = 0, 1
    for placement, count, position in zip(spec.placements, spec.mesh.shape, coordinate, strict=True):
        if type(placement) is kinds.Replicate:
            replica, replicas = replica * count + position, replicas * count
        elif type(placement) not in (kinds.Shard, kinds.StridedShard):  # A subclass may cut in a way of its own.
            kind = type(placement).__name__
            raise ValueError(f"its placement is {kind}. Redistribute it to Shard or Replicate first")
    choices = [_choices(spec, dimension, coordinate, held) for dimension in range(spec.ndim)]
    # An empty part may have any shape, so it fits if any choice is empty.
    sides = [min(each, key=_length, default=[]) for each in choices]
    local_shape = tuple(map(_length, sides))
    if local_shape != tuple(held) and (all(held) or all(local_shape)):
        raise ValueError(
            f"it holds {tuple(held)} on this rank, which its placements do not give. If it is cut unevenly, give its "
            "local tensor a `__create_chunk_list__`, or put a `shardline.Shard` in its place"
        )
    if all(held) and any(_locate(runs) != _locate(each[0]) for each in choices for runs in each):
        raise ValueError(
            "PyTorch reads its strided placements in several ways, so they do not tell which rows this rank holds. If "
            "FSDP has cut it, keep its module alive. Otherwise put a list of `shardline.Shard` in its place"
        )
    boxes = [
        (tuple(start for start, _ in box), tuple(local for _, local in box)) for box in product(*map(_locate, sides))
    ]
    return Placing(tuple(spec.shape), local_shape, boxes, replica, replicas)


def may_be_of_fsdp(spec: DTensorSpec) -> bool:
    """FSDP needs a mesh with names."""
    return bool(spec.mesh.mesh_dim_names) and may_have_met_fsdp(spec.mesh)


def _choices(spec: DTensorSpec, dimension: int, coordinate: Sequence[int], held: Sequence[int]) -> list[Runs]:
    """Return what the rank may hold along this dimension."""

    def fitting(orders: list[Cuts]) -> list[Runs]:
        found = [_cut(spec.shape[dimension], order, coordinate) for order in orders]
        return [runs for runs in found if not all(held) or _length(runs) in held[dimension : dimension + 1]]

    cuts = _cuts_of(spec, dimension)
    choices = fitting(_orders_of(cuts))
    axes = [each.axis for each in cuts]
    for at, cut in enumerate(cuts):
        is_outer = any(each.ranks > 1 for each in cuts[at + 1 :]) and may_be_of_fsdp(spec)
        if is_outer and cut.parts == parts_stated_by_fsdp(spec, dimension, axes, axes[at + 1 :]):
            as_fsdp = fitting([(*order, cut._replace(parts=1)) for order in _orders_of(cuts[:at] + cuts[at + 1 :])])
            if as_fsdp and (spec.mesh, spec.shape[dimension], cuts, cut.axis) in _dimensions_of_fsdp():
                return as_fsdp
            choices += as_fsdp
    return choices


def _cuts_of(spec: DTensorSpec, dimension: int) -> Cuts:
    """They are in the order of the mesh, unless the tensor states another."""
    cuts = {
        axis: _Cut(axis, spec.mesh.size(axis), int(getattr(placement, "split_factor", 1)))
        for axis, placement in enumerate(spec.placements)
        if isinstance(placement, kinds.Shard | kinds.StridedShard) and placement.dim % spec.ndim == dimension
    }
    return tuple(cuts[axis] for axis in shard_order(spec).get(dimension, cuts))


def _orders_of(cuts: Cuts) -> list[Cuts]:
    """Return the cuts as they stand, and also as plain ones in another order if their parts spell one."""
    plain: list[_Cut] = []
    for cut in reversed(cuts):
        earlier = list(accumulate((each.ranks for each in plain), operator.mul, initial=1))
        if cut.parts not in earlier:
            return [cuts]
        plain.insert(earlier.index(cut.parts), cut._replace(parts=1))
    return [cuts, tuple(plain)]


def _dimensions_of_fsdp() -> Iterator[tuple[object, int, Cuts, int]]:
    """Yield the mesh, length and cuts of each dimension that FSDP has cut, and its own axis of that mesh.

    PyTorch pairs the items of tensors that agree in these, so the same holds for gradients, moments and copies.
    """
    for parameter in parameters_of_fsdp():
        spec, dimension = parameter._sharding_spec, parameter.fsdp_placement.dim
        for axis, name in enumerate(spec.mesh.mesh_dim_names or ()):
            if name == parameter.mesh_info.mesh.mesh_dim_names[-1]:
                yield spec.mesh, spec.shape[dimension], _cuts_of(spec, dimension), axis


def _cut(length: int, cuts: Cuts, coordinate: Sequence[int]) -> Runs:
    runs = [range(length)]
    for axis, ranks, parts in cuts:
        if parts > 1 and cuts_strides_at_once():
            pieces = range(coordinate[axis], parts * ranks, ranks)
            runs = [run for piece in pieces for run in _chunk(runs, piece, parts * ranks)]
        else:
            runs = [run for part in range(parts) for run in _chunk(_chunk(runs, part, parts), coordinate[axis], ranks)]
    return runs


def _length(runs: Runs) -> int:
    return sum(map(len, runs))


def _chunk(runs: Runs, position: int, count: int) -> Runs:
    """As `torch.chunk` cuts: 5 rows on 4 ranks are 2, 2, 1 and 0."""
    size = -(-_length(runs) // count)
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
