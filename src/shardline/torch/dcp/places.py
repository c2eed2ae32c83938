"""Checks that DCP plans for the boxes that a rank really holds. Otherwise it moves wrong bytes in silence."""

from typing import Any

import torch
from torch.distributed.checkpoint.planner_helpers import _create_chunk_list, _create_write_items

from shardline import InvalidInputError
from shardline.torch.tensors import Sharder


def refuse_misplaced(planner: object) -> None:
    """DCP takes a strided shard for one box. Before 2.14 it also takes a `CheckpointableTensor` for a whole tensor."""
    sharder = Sharder()
    for name, tensor in getattr(planner, "state_dict", {}).items():
        if isinstance(tensor, torch.Tensor) and (views := sharder.views(name, tensor)):
            ours = {(tuple(each.global_shape), tuple(each.offset), tuple(each.data.shape)) for each in views}
            if any(all(sizes) for *_, sizes in ours ^ _boxes_by_dcp(name, tensor)):
                kind = "strided shards" if hasattr(tensor, "placements") else "shards"
                raise InvalidInputError(f"DCP misplaces the {kind} of {name!r}. Use shardline.torch.Checkpointer.")


def _boxes_by_dcp(name: str, tensor: torch.Tensor) -> set[tuple[tuple[int, ...], tuple[int, ...], tuple[int, ...]]]:
    items: Any = _create_write_items(name, tensor)
    shape = tuple(items[0].tensor_data.size if items else tensor.shape)
    return {(shape, tuple(chunk.offsets), tuple(chunk.sizes)) for chunk in _create_chunk_list(tensor)}
