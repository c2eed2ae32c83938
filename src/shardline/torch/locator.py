"""Finds the bytes of a state's tensors at each save, without working out again what has not changed.

A job may save after every step. Building Shards and arrays for all its tensors each time takes milliseconds, and
their number brings on garbage collections of the whole process. So each tensor's box is kept under its name, beside
everything that the box was worked out from, and that is compared at every save. Addresses on the host are never kept.
Nor is any tensor or storage, so the trainer's memory is freed exactly when it would be without a Checkpointer.
"""

import weakref
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.distributed.tensor import DTensor

from shardline.torch import tensors
from shardline.torch.tensors import PLAIN_TYPES, InStorage, Sharder
from shardline.torch.tree import Tree
from shardline.worker.sources import LocatedState, Sources
from shardline.worker.state import Box, Flat


class _Kept(NamedTuple):
    """A tensor of which this rank holds exactly one box, in ordinary memory."""

    signature: tuple[object, ...]
    box: Box
    strides: tuple[int, ...]
    on_device: InStorage | None


class Locator:
    """One Checkpointer's. It remembers only the tensors of the last state that it was given."""

    def __init__(self, sharder: Sharder) -> None:
        self._sharder = sharder
        self._kept: dict[str, _Kept] = {}

    def locate(self, tree: Tree) -> LocatedState:
        sources, values, arrays, kept = Sources(), dict[str, Any](), dict[str, Any](), dict[str, _Kept]()
        for name, leaf in tree.flat.items():
            if name not in tree.tensors:
                (arrays if name in tree.shards or isinstance(leaf, np.ndarray) else values)[name] = leaf
            elif found := self._add_with_kept_box(name, leaf, sources):
                kept[name] = found
            else:
                shards = self._sharder.shards(name, leaf)
                (arrays if shards else values)[name] = shards  # An empty list says that this rank holds no part.
        sources.add_arrays_of(Flat(arrays))
        self._kept = kept
        return LocatedState(values, sources)

    def _add_with_kept_box(self, name: str, tensor: Any, sources: Sources) -> _Kept | None:
        """Return None, and add nothing, for a tensor that has to be worked out at every save."""
        local, placement = tensor, None
        if type(tensor) is DTensor:
            local, placement = tensor._local_tensor, (tensor._spec.mesh, tensor._spec.placements, *tensor.shape)
        if type(local) not in PLAIN_TYPES or local.layout is not torch.strided or local.is_nested:
            return None
        storage, is_on_host = local.untyped_storage(), tensors.is_on_host(local)
        signature = (
            placement,
            local.dtype,
            *local.shape,
            local.stride(),
            local.is_conj(),
            local.is_neg(),
            storage.nbytes(),
            None if is_on_host else (weakref.ref(storage), local.storage_offset()),
        )
        kept = self._kept.get(name)
        if kept is None or kept.signature != signature:
            boxes = Flat({name: self._sharder.shards(name, tensor)}).boxes  # This refuses what cannot be saved.
            if len(boxes) != 1 or boxes[0].shape != local.shape or not (local.is_cpu or local.is_cuda):
                return None
            strides = tuple(stride * local.itemsize for stride in local.stride())
            kept = _Kept(signature, boxes[0], strides, None if is_on_host else InStorage(local))
        if kept.on_device:
            sources.add_on_device(kept.box, kept.on_device, storage)
        else:
            sources.add_on_host(kept.box, local.data_ptr(), kept.strides, storage)
        return kept
