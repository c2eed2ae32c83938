"""A model's weights under torchtitan's names, without the all-gather that its own `state_dict()` makes.

torchtitan trains one fused attention weight, `wqkv`, and saves it as `wq`, `wk` and `wv`. To cut it up, it gathers the
whole weight on every rank, which would be most of a save's stall. Here each rank cuts up only the rows that it has.
"""

import contextlib
import math
from collections.abc import Iterable, Iterator
from functools import cache, partial
from typing import Any

import torch
from torch.distributed.tensor import DeviceMesh, DTensor, Placement, Replicate
from torch.distributed.tensor import Shard as Split
from torch.distributed.tensor._utils import compute_local_shape_and_global_offset
from torch.distributed.tensor.placement_types import _StridedShard
from torchtitan.models.common.attention import FusedQKVLinear

from shardline import Shard


class Weights:
    def __init__(self, model_parts: Iterable[torch.nn.Module]) -> None:
        self._parts = list(model_parts)
        modules: list[Any] = [module for part in self._parts for module in part.modules()]
        self._fused = [
            each for each in modules if getattr(each, "_split_qkv_on_save", None) is FusedQKVLinear._split_qkv_on_save
        ]

    def to_save(self) -> dict[str, Any]:
        """These are views of the model's own memory. All ranks call this, since other hooks may use collectives."""
        with contextlib.ExitStack() as hooks:
            for each in self._fused:
                # A child's hook runs before its parent's, and torchtitan's then finds nothing left to gather.
                hook = partial(_replace_fused, each.heads_per_kv * each.head_dim, each.head_dim)
                hooks.enter_context(each.wqkv.register_state_dict_post_hook(hook))
            return {name: value for part in self._parts for name, value in part.state_dict(keep_vars=True).items()}


def cut_rows(rows: range, query_rows: int, head_rows: int) -> Iterator[tuple[str, int, range]]:
    """For each run of these rows of a fused weight, yield the weight that it belongs to, its start there, and the run.

    The fused weight has a group of rows for each key head: those of its queries, then the key's, then the value's.
    """
    group_rows = query_rows + 2 * head_rows
    for group in range(rows.start // group_rows, -(-rows.stop // group_rows)):
        start = group * group_rows
        for name, length in ("wq", query_rows), ("wk", head_rows), ("wv", head_rows):
            if run := range(max(start, rows.start), min(start + length, rows.stop)):
                yield name, group * length + run.start - start, run
            start += length


def _replace_fused(query_rows: int, head_rows: int, _: object, state: dict[str, Any], prefix: str, __: object) -> None:
    for kind in ("weight", "bias"):
        fused = state.get(f"{prefix}{kind}")
        if not isinstance(fused, DTensor) or type(local := fused._local_tensor) not in (
            torch.Tensor,
            torch.nn.Parameter,
        ):
            continue
        if (place := _place(fused.shape, fused.device_mesh, fused.placements)) is None:
            continue
        del state[f"{prefix}{kind}"]
        (first, *corner), replica, replicas = place
        groups = fused.shape[0] // (query_rows + 2 * head_rows)
        for name, start, run in cut_rows(range(first, first + len(local)), query_rows, head_rows):
            shape = groups * (query_rows if name == "wq" else head_rows), *fused.shape[1:]
            data = local.detach()[run.start - first : run.stop - first]
            shards = state.setdefault(f"{prefix.removesuffix('wqkv.')}{name}.{kind}", [])
            shards.append(Shard(data, shape, (start, *corner), replica, replicas))


@cache
def _place(
    shape: torch.Size, mesh: DeviceMesh, placements: tuple[Placement, ...]
) -> tuple[tuple[int, ...], int, int] | None:
    """Return the offset of this rank's box, its replica and the number of replicas.

    Return None if some rank's part may not be one box. All ranks agree on that, and leave the weight to torchtitan.
    """
    replica, replicas = 0, 1
    for number, placement in enumerate(placements):
        if isinstance(placement, Replicate):
            replica, replicas = replica * mesh.size(number) + mesh.get_local_rank(number), replicas * mesh.size(number)
        elif isinstance(placement, _StridedShard):
            # FSDP has cut up what tensor parallelism, which comes later in the mesh, gave each rank.
            later = [n for n in range(number + 1, mesh.ndim) if placements[n] == Split(placement.dim)]
            parts = math.prod(map(mesh.size, later))
            if placement.split_factor != parts or shape[placement.dim] % (parts * mesh.size(number)):
                return None
        elif not isinstance(placement, Split):
            return None
    return compute_local_shape_and_global_offset(shape, mesh, placements)[1], replica, replicas
