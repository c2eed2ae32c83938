"""Copies what a restore has filled, for a `load_state_dict` that is not torch's own.

An object's own tensors are filled in place, since one that was written for DCP loads only its plain values. Others may
clear or reorder their tensors while they read the loaded ones, so the two must share no memory.
"""

import copy
from dataclasses import replace
from typing import Any

import torch

from shardline import InvalidInputError, Keyed, PerRank, Shard
from shardline.adapter import by_full_name, shards_in
from shardline.torch import kinds
from shardline.torch.tensors import PLAIN_TYPES
from shardline.torch.tree import is_stateful


def is_wrapper(name: str, entry: Any) -> bool:
    """Whether it is a PerRank, a Keyed or a Shard, or a list of one of the last two."""
    return bool(isinstance(entry, PerRank) or by_full_name(name, entry) or shards_in(entry))


class Copies:
    """What is one object or one storage in the state is one among the copies too."""

    def __init__(self) -> None:
        self._memo: dict[int, Any] = {}
        self._originals: list[Any] = []
        """While they live, nothing else gets their `id`."""

    def exempt(self, made: Any) -> Any:
        """A tensor that the restore has made is nobody's yet, and stands for itself."""
        return self._memo.setdefault(id(made), made)

    def of(self, name: str, entry: Any, owner: str) -> Any:
        try:
            return self._of(name, entry)
        except torch.OutOfMemoryError:
            raise InvalidInputError(
                f"The device has no room for a copy of {name!r}, so {owner!r} is not loaded. Its `load_state_dict` "
                "needs copies, as from `torch.load`, in case it changes its own tensors first. In its place, give "
                "`restore` a dict with its modules and optimizers under the same keys, or its `state_dict()`. Those "
                "are filled in place."
            ) from None

    def release(self) -> None:
        """The first step needs the memory, and may come before a garbage collection."""
        self._memo.clear()
        self._originals.clear()

    def _of(self, name: str, entry: Any) -> Any:
        if isinstance(entry, torch.Tensor):
            if id(entry) not in self._memo:
                self._originals.append(entry)
                self._memo[id(entry)] = self._of_tensor(name, entry)
            return self._memo[id(entry)]
        if isinstance(entry, Shard):
            return replace(entry, data=self._of(name, entry.data))
        if isinstance(entry, PerRank | Keyed):
            return entry if is_stateful(entry.value) else replace(entry, value=self._of(name, entry.value))
        if is_wrapper(name, entry):
            return type(entry)(self._of(name, each) for each in entry)
        return copy.deepcopy(entry, self._memo)

    def _of_tensor(self, name: str, tensor: Any) -> Any:
        if isinstance(tensor, kinds.ShardedTensor):
            return copy.deepcopy(tensor)
        if type(tensor) in PLAIN_TYPES:
            return copy.deepcopy(tensor if tensor.is_leaf else tensor.detach().requires_grad_(), self._memo)
        # `deepcopy` refuses many subclasses, and would copy a DTensor's mesh, and its bytes twice.
        if hasattr(tensor, "__tensor_flatten__"):
            attributes, context = (detached := tensor.detach()).__tensor_flatten__()
            parts = {each: getattr(detached, each) for each in attributes}
            parts |= {each: self._of(name, part) for each, part in parts.items() if torch.is_tensor(part)}
            made = type(tensor).__tensor_unflatten__(parts, context, tensor.shape, tensor.stride())
        else:
            made = tensor.detach().clone()
        vars(made).update(vars(tensor) | vars(made))
        return made.requires_grad_() if tensor.requires_grad else made
