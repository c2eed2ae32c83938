"""Finds the bytes of a state's tensors at each save, without working out again what has not changed.

A job may save after every step. Building Shards and arrays for all its tensors each time takes milliseconds, and
their number brings on garbage collections of the whole process. So each tensor's box is kept under its name, beside
everything that the box was worked out from, and that is compared at every save. Addresses on the host are never kept.
Nor is any tensor or storage, so the trainer's memory is freed exactly when it would be without a Checkpointer.
"""

import weakref
from typing import Any, NamedTuple

import numpy as np
from torch.distributed.tensor import DTensor

from shardline.torch import tensors
from shardline.torch.tensors import PLAIN_TYPES, InStorage, Sharder
from shardline.torch.tree import Tree
from shardline.worker.sources import LocatedState, Sources
from shardline.worker.state import Box, FlatState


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
        sources.add_arrays_of(FlatState(arrays))
        self._kept = kept
        return LocatedState(values, sources)

    def _add_with_kept_box(self, name: str, tensor: Any, sources: Sources) -> _Kept | None:
        """Return None, and add nothing, for a tensor that has to be worked out at every save."""
        local, placement = tensor, None
        if type(tensor) is DTensor:
            local, spec = tensor._local_tensor, tensor._spec
            placement = spec.mesh, spec.placements, spec.tensor_meta
        if type(local) not in PLAIN_TYPES:
            return None
        try:
            storage, pointer, shape, strides = local.untyped_storage(), local.data_ptr(), local.shape, local.stride()
        except RuntimeError:  # It is sparse or nested.
            return None
        view = None if tensors.is_on_host(local) else (weakref.ref(storage), storage.data_ptr(), pointer)
        signature = placement, local.dtype, strides, local.is_conj(), local.is_neg(), storage.nbytes(), view, *shape
        kept = self._kept.get(name)
        if kept is None or kept.signature != signature:
            boxes = FlatState({name: self._sharder.shards(name, tensor)}).boxes  # This refuses what cannot be saved.
            if len(boxes) != 1 or boxes[0].shape != shape or not (local.is_cpu or local.is_cuda):
                return None
            strides = tuple(stride * local.itemsize for stride in strides)
            kept = _Kept(signature, boxes[0], strides, InStorage(local) if view else None)
        if kept.on_device:
            sources.add_on_device(kept.box, kept.on_device, storage)
        else:
            sources.add_on_host(kept.box, pointer, kept.strides, storage)
        return kept
