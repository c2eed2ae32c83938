"""Keeps an overlapped save from committing values of the next step.

The local copy runs beside the next forward and backward pass. Parameters and optimizer state should stay as they are
until the optimizer steps, so they are left for that copy and watched. Other tensors are cloned before `save` returns.
"""

import gc
import math
from collections.abc import Container, Iterable
from dataclasses import replace
from functools import cache
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

import numpy as np
import torch
from numpy.typing import NDArray
from torch.optim.optimizer import register_optimizer_step_pre_hook

from shardline.errors import InvalidInputError
from shardline.limits import MIB
from shardline.torch.optimizers import parameters_of
from shardline.torch.tensors import OnDevice, parts_of, storage_id
from shardline.torch.tree import Tree
from shardline.worker import Shard
from shardline.worker.foreign import Typed
from shardline.worker.state import WatchedState

UNKNOWN_BYTES_MAX = 16 * MIB
"""How much is cloned of Shards, and of tensors that no known module or optimizer has, smallest first. The rest are
watched. Some trainers hold all their weights that way, and cloning those would need the model's memory twice."""
_SAMPLED_ITEMS = 16
_OWNERS = torch.nn.Module, torch.optim.Optimizer

_watches: WeakValueDictionary[int, "_Watch"] = WeakValueDictionary()
"""Those whose copy has not ended, by `id`."""


class OverlapGuard:
    """One Checkpointer's. It remembers the modules and optimizers that it has had to search for."""

    def __init__(self) -> None:
        self._found: WeakValueDictionary[int, Any] = WeakValueDictionary()
        self._searched_for: set[str] = set()

    def guard(self, tree: Tree) -> WatchedState:
        """Return the flat state to save, with clones in place of what the next forward pass may change."""
        to_clone, owners, unknown = self._classify(tree)
        if unknown and unknown != self._searched_for:
            # A `state_dict()` does not say whose tensors it has, and an object may keep its model anywhere.
            self._found = WeakValueDictionary({id(each): each for each in _find_modules_and_optimizers()})
            to_clone, owners, self._searched_for = self._classify(tree)
        watch = _Watch()
        for name, tensor in tree.tensors.items():
            if name not in to_clone:
                # What came from `.data`, or from detaching a DTensor, counts its versions apart from its owner.
                owner = owners.get(name, tensor)
                parts = parts_of(tensor) if owner is tensor else parts_of(owner) + parts_of(tensor)
                watch.add(name, parts, tree.flat[name])
        for name in sorted(tree.shards.keys() - to_clone):
            watch.add(name, [], tree.flat[name])
        return WatchedState(tree.flat | {name: _clone(tree.flat[name]) for name in to_clone}, watch.require_unchanged)

    def _classify(self, tree: Tree) -> tuple[set[str], dict[str, torch.Tensor], set[str]]:
        """Return what to clone, the parameter or optimizer state that each name stands for, and what is neither."""
        given = [each for each in tree.objects.values() if isinstance(each, _OWNERS)]
        inner = [module for each in given if isinstance(each, torch.nn.Module) for module in each.modules()]
        stepped, buffers = _tensors_of({id(each): each for each in (*given, *inner, *self._found.values())}.values())
        to_clone = {name for name, leaf in tree.flat.items() if isinstance(leaf, np.ndarray)}  # It has no version.
        sizes, owners = [(sum(map(_size_of, shards)), name) for name, shards in tree.shards.items()], {}
        for name, tensor in tree.tensors.items():
            if isinstance(tensor, torch.nn.Parameter):
                continue
            storage = storage_id(tensor)
            if storage in buffers or "_extra_state" in name:
                to_clone.add(name)
            elif storage in stepped:
                owners[name] = stepped[storage]
            elif tensor.is_inference():  # Nor has this.
                to_clone.add(name)
            else:
                sizes.append((sum(map(_size_of, tree.flat[name])), name))
        room, unknown = UNKNOWN_BYTES_MAX, set[str]()
        for size, name in sorted(sizes):
            room -= size
            (to_clone if room >= 0 else unknown).add(name)
        return to_clone, owners, unknown


class _Watched(NamedTuple):
    name: str
    parts: list[torch.Tensor]
    arrays: list[NDArray[Any]]
    versions: list[int]
    samples: list[bytes]


class _Watch:
    """Notices changes in three ways, since each misses some.

    A tensor's version counts most writes. It misses fused optimizers and foreach ones on DTensors, so optimizers'
    steps are noted too. Both miss a write through `.data` or NumPy, and one that is still under way, so a few items
    of each tensor on the host are compared as well.
    """

    def __init__(self) -> None:
        self._watched: list[_Watched] = []
        self._stepped: set[int] = set()
        _hook_all_optimizers()
        _watches[id(self)] = self

    def add(self, name: str, parts: list[torch.Tensor], shards: list[Shard]) -> None:
        arrays = [array for array in map(_data_of, shards) if isinstance(array, np.ndarray)]
        self._watched.append(_Watched(name, parts, arrays, _versions_of(parts), _samples_of(arrays)))

    def note_step(self, optimizer: torch.optim.Optimizer) -> None:
        self._stepped.update(map(storage_id, parameters_of(optimizer)), _tensors_of([optimizer])[0])

    def require_unchanged(self) -> None:
        _watches.pop(id(self), None)
        for name, parts, arrays, versions, samples in self._watched:
            is_stepped = bool(self._stepped and parts) and storage_id(parts[-1]) in self._stepped
            if is_stepped or _versions_of(parts) != versions or _samples_of(arrays) != samples:
                raise InvalidInputError(
                    f"{name!r} was changed while an overlapped save was copying it. Call `wait_before_step(optimizer)` "
                    "once for each optimizer, and `wait_staged()` before anything else changes it"
                )


@cache
def _hook_all_optimizers() -> None:
    """Have every optimizer in the process tell the watches when it begins a step."""

    @torch._disable_dynamo
    def note_step(optimizer: torch.optim.Optimizer, *_: object) -> None:
        for reference in _watches.valuerefs():
            if watch := reference():
                watch.note_step(optimizer)

    @torch._disable_dynamo
    def add_as_last_hook(optimizer: Any, *_: object) -> None:
        # Torch runs global hooks first, and the optimizer's own may yet wait for the copy, as `wait_before_step` does.
        if _watches:
            optimizer._optimizer_step_pre_hooks[__name__] = note_step
            optimizer._optimizer_step_pre_hooks.move_to_end(__name__)

    register_optimizer_step_pre_hook(add_as_last_hook)


def _find_modules_and_optimizers() -> list[Any]:
    """Look through all of the process's objects, which is too slow to do at every save."""
    objects = gc.get_objects()
    kinds = {kind for kind in set(map(type, objects)) if issubclass(kind, _OWNERS)}
    return [each for each in objects if type(each) in kinds]


def _tensors_of(owners: Iterable[Any]) -> tuple[dict[int, torch.Tensor], Container[int]]:
    """Return parameters and optimizer state by their storages, and the storages of buffers."""
    stepped: list[Any] = []
    buffers: list[Any] = []
    for attributes in map(vars, owners):  # One that was found may be half built, or in use on another thread.
        stepped += attributes.get("_parameters", {}).values()
        buffers += attributes.get("_buffers", {}).values()
        for group in attributes.get("param_groups", []):
            stepped += group["params"]
        if "param_groups" in attributes:
            for entries in list(attributes.get("state", {}).values()):
                stepped += entries.values() if isinstance(entries, dict) else [entries]
    return _by_storage(stepped), _by_storage(buffers)


def _by_storage(values: list[Any]) -> dict[int, torch.Tensor]:
    tensors = {id(each): each for each in values if isinstance(each, torch.Tensor)}
    return {storage_id(tensor): tensor for tensor in tensors.values()}


def _versions_of(parts: list[torch.Tensor]) -> list[int]:
    """With the storage's size, which shows that its memory was freed and must not be sampled."""
    sizes = [part.untyped_storage().nbytes() for part in parts[-1:]]
    return sizes + [part._version for part in parts if not part.is_inference()]


def _samples_of(arrays: list[NDArray[Any]]) -> list[bytes]:
    return [array.flat[:: array.size // _SAMPLED_ITEMS + 1].tobytes() for array in arrays]


def _data_of(shard: Shard) -> Any:
    return shard.data.array if isinstance(shard.data, Typed) else shard.data


def _size_of(shard: Shard) -> int:
    data = _data_of(shard)
    return int(math.prod(data.shape) * data.itemsize) if isinstance(data, np.ndarray | OnDevice) else 0


def _clone(leaf: NDArray[Any] | list[Shard]) -> Any:
    if isinstance(leaf, np.ndarray):
        return leaf.copy()
    return [replace(shard, data=_clone_data(shard.data)) for shard in leaf]


def _clone_data(data: Any) -> Any:
    if isinstance(data, Typed):
        return Typed(data.array.copy(), data.dtype)
    return data.clone() if isinstance(data, OnDevice) else data.copy() if isinstance(data, np.ndarray) else data
