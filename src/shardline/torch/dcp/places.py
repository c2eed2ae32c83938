"""Checks that DCP plans for the boxes that a rank really holds. Otherwise it moves wrong bytes in silence."""

import re
import zlib
from collections.abc import Iterable
from typing import Any

import torch
from torch.distributed.checkpoint.planner_helpers import _create_chunk_list, _create_write_items

from shardline import InvalidInputError
from shardline.torch.protocols import refuse_placeholder, says_where_it_lies
from shardline.torch.tensors import PLAIN_TYPES, Sharder, bytes_of

_MOMENT_BY_POSITION = re.compile(r"(.+\.)?state\.\d+\.\w+")
_DIGESTED_ITEMS = 1024


def refuse_misplaced(planner: object) -> None:
    """DCP takes a strided shard for one box. Before 2.14 it also takes a `CheckpointableTensor` for a whole tensor."""
    sharder = Sharder()
    for name, tensor in getattr(planner, "state_dict", {}).items():
        if type(tensor) in PLAIN_TYPES and not says_where_it_lies(tensor):  # Both take it for one whole box.
            refuse_placeholder(name, tensor)
        elif isinstance(tensor, torch.Tensor) and (views := sharder.views(name, tensor)):
            ours = {(tuple(each.global_shape), tuple(each.offset), tuple(each.data.shape)) for each in views}
            if any(all(sizes) for *_, sizes in ours ^ _boxes_by_dcp(name, tensor)):
                kind = "strided shards" if hasattr(tensor, "placements") else "shards"
                raise InvalidInputError(f"DCP misplaces the {kind} of {name!r}. Use shardline.torch.Checkpointer.")


def digests_of_moments(planner: object) -> dict[str, int]:
    """DCP keeps one rank's copy of a plain tensor. Under FSDP 1 and ZeRO, an optimizer's are no copies, but parts."""
    digests, state = {}, getattr(planner, "state_dict", {})
    for name, tensor in state.items():
        found = type(tensor) in PLAIN_TYPES and tensor.layout == torch.strided and _MOMENT_BY_POSITION.fullmatch(name)
        if found and f"{found[1] or ''}param_groups.0.params" in state:
            items = tensor.reshape(-1)[:: tensor.numel() // _DIGESTED_ITEMS + 1]
            digests[name] = zlib.crc32(bytes_of(items).cpu().numpy().tobytes())
    return digests


def first_to_differ(digests_of_ranks: Iterable[dict[str, int]]) -> str | None:
    first: dict[str, int] = {}
    pairs = (pair for digests in digests_of_ranks for pair in digests.items())
    return next((name for name, digest in pairs if first.setdefault(name, digest) != digest), None)


def split_optimizer_error(name: str) -> InvalidInputError:
    return InvalidInputError(
        f"{name!r} differs between the ranks, and DCP would keep only one rank's. Save "
        "`get_optimizer_state_dict(model, optimizer)`, or use shardline.torch.Checkpointer."
    )


def _boxes_by_dcp(name: str, tensor: torch.Tensor) -> set[tuple[tuple[int, ...], tuple[int, ...], tuple[int, ...]]]:
    items: Any = _create_write_items(name, tensor)
    shape = tuple(items[0].tensor_data.size if items else tensor.shape)
    return {(shape, tuple(chunk.offsets), tuple(chunk.sizes)) for chunk in _create_chunk_list(tensor)}
