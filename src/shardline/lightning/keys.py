"""Relates the keys of the weights that hooks see to the names in a step, and to the module's own keys."""

import copy
import re
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import chain
from typing import Any

import torch
from torch.nn.parameter import is_lazy

from shardline.adapter import beginnings
from shardline.torch.modules import unwrapped_modules, unwrapped_state
from shardline.torch.tensors import identity_of

KEYS = "shardline_keys"
"""Where a step's "rest" has its `Keys`."""


@dataclass
class Keys:
    wrapped: dict[str, str] = field(default_factory=dict)
    """The key of each saved name, if that had a wrapper in it, such as `_orig_mod`."""
    moved: dict[str, str] = field(default_factory=dict)
    """The module's name for each tensor that a hook has saved under another."""
    are_unhooked: bool = False
    """Whether the step has the module's own weights, and not those that a hook has left."""

    @classmethod
    def of(cls, module: torch.nn.Module, entries: Any) -> "Keys":
        saved, own = unwrapped_state("model", module, entries), defaultdict(list)
        for prefix, _, layer in unwrapped_modules(module):
            for key, tensor in chain(layer._parameters.items(), layer._buffers.items()):
                if tensor is not None and _has_data(tensor):
                    own[identity_of(tensor)].append(prefix + key)
        held = {name: identity_of(each) for name, each in saved.items() if _has_data(each)}
        in_place = {each for name, each in held.items() if name in own[each]}
        return cls(
            {name: key for name, key in zip(saved, entries, strict=True) if name != key},
            {name: own[each].pop(0) for name, each in held.items() if own[each] and each not in in_place},
        )

    def present(self, module: torch.nn.Module, entries: Any) -> dict[str, str]:
        """Return the keys of restored entries, which have the module's wrappers, by their keys at the save."""
        names = unwrapped_state("model", module, entries)
        return {self.wrapped.get(name, name): key for name, key in zip(names, entries, strict=True)}

    def own_name(self, name: str) -> str:
        """Return what an entry of the step would be called if no hook had moved its tensor or its parameter."""
        if self.moved and (parts := re.fullmatch(r"((?:optimizers\.\d+\.state\.)?model\.)(.+)", name)):
            for each in beginnings(parts[2]):
                if each in self.moved:
                    return parts[1] + self.moved[each] + parts[2].removeprefix(each)
        return name


def _has_data(value: Any) -> bool:
    return torch.is_tensor(value) and not is_lazy(value) and value.numel() > 0


def with_keys(entries: Any, keys: list[str]) -> Any:
    changed = copy.copy(entries)  # That keeps the versions of the layers.
    changed.clear()
    changed.update(zip(keys, entries.values(), strict=True))
    return changed
