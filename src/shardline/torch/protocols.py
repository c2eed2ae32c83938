"""Tensors that say themselves where their shards lie, by one of DCP's two protocols, and those that hide it.

In one protocol a tensor, or the local part of a DTensor, has methods that list its chunks. In the other, which is
`CheckpointableTensor`, a plain tensor has attributes that say which boxes of a larger one it holds.
"""

import sys
from itertools import chain
from typing import Any

import torch

from shardline import InvalidInputError, Shard
from shardline.torch import kinds

_CHUNKS, _ITEMS, _PART = "__create_chunk_list__", "__create_write_items__", "__get_tensor_shard__"
_FIELDS = "global_shape", "global_offsets", "local_offsets", "local_sizes"
_REALLY_EMPTY = "_shardline_is_really_empty"
MARKS = frozenset({_CHUNKS, _ITEMS, "local_sizes"})
"""A tensor of PyTorch's own types follows a protocol only if it has one of these attributes, or its local part has."""


def says_where_it_lies(tensor: torch.Tensor) -> bool:
    local = tensor._local_tensor if type(tensor) is kinds.DTensor else tensor
    if type(local) in (torch.Tensor, torch.nn.Parameter) and MARKS.isdisjoint(chain(vars(tensor), vars(local))):
        return False
    return _has_own(tensor, _CHUNKS) or _has_own(tensor, _ITEMS) or all(hasattr(tensor, each) for each in _FIELDS)


def as_it_says(name: str, tensor: Any) -> list[Shard]:
    """Return Shards whose data are views of the tensor."""
    try:
        return _of_chunks(name, tensor) if hasattr(tensor, _CHUNKS) or hasattr(tensor, _ITEMS) else _of_fields(tensor)
    except (ValueError, TypeError) as error:
        raise InvalidInputError(f"{name!r} does not hold the shards that it describes: {error}") from error


def as_no_placeholder(tensor: torch.Tensor) -> torch.Tensor:
    """For an adapter that knows the tensor to be no weight."""
    if tensor.shape == (0,):
        vars(tensor := tensor.detach())[_REALLY_EMPTY] = True
    return tensor


def refuse_placeholder(name: str, tensor: torch.Tensor) -> None:
    """ZeRO-3 leaves an empty tensor in each parameter's place. In a `state_dict()`, nothing tells that from others."""
    if tensor.shape != (0,) or not tensor.is_floating_point() or _REALLY_EMPTY in vars(tensor):
        return
    zero = sys.modules.get("deepspeed.runtime.zero.partition_parameters")
    if any(key.startswith("ds_") for key in vars(tensor)) or (zero and zero.Init.param_id):
        raise InvalidInputError(
            f"{name!r} is empty, and DeepSpeed's ZeRO-3 has partitioned this process's parameters. Shardline cannot "
            "find their bytes. Give the engine itself to `shardline.deepspeed.Checkpointer`."
        )


def _has_own(tensor: torch.Tensor, method: str) -> bool:
    """A DTensor's own methods only repeat its placements, unless its local part has the same."""
    if not isinstance(tensor, kinds.DTensor):
        return hasattr(tensor, method)
    is_replaced = getattr(getattr(tensor, method), "__func__", None) is not getattr(kinds.DTensor, method)
    return is_replaced or hasattr(tensor._local_tensor, method)


def _of_chunks(name: str, tensor: Any) -> list[Shard]:
    from torch.distributed.checkpoint.metadata import MetadataIndex  # Whoever follows its protocol has imported it.

    items = [each.tensor_data for each in getattr(tensor, _ITEMS)(name, tensor)] if _has_own(tensor, _ITEMS) else []
    chunks = getattr(tensor, _CHUNKS)() if _has_own(tensor, _CHUNKS) else [each.chunk for each in items]
    shape, shards = tuple(items[0].size if items else tensor.shape), []
    part_at = getattr(tensor, _PART, lambda _: tensor)
    for number, chunk in enumerate(chunks):
        if all(chunk.sizes):
            part = part_at(MetadataIndex(name, chunk.offsets, number))
            if part.shape != tuple(chunk.sizes):
                raise ValueError(f"the one at {tuple(chunk.offsets)} is {tuple(part.shape)}, not {tuple(chunk.sizes)}.")
            shards.append(Shard(part, shape, tuple(chunk.offsets)))
    return shards


def _of_fields(tensor: Any) -> list[Shard]:
    shards = []
    for offset, starts, sizes in zip(tensor.global_offsets, tensor.local_offsets, tensor.local_sizes, strict=True):
        sides = list(zip(starts, sizes, tensor.shape, strict=True))
        if not all(0 <= start <= start + size <= length for start, size, length in sides):
            raise ValueError(f"{tuple(sizes)} at {tuple(starts)} is not within {tuple(tensor.shape)}.")
        part = tensor.detach()[tuple(slice(start, start + size) for start, size, _ in sides)]
        shards.append(Shard(part, tuple(tensor.global_shape), tuple(offset)))
    return shards
