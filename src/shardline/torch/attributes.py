"""Finds where an object keeps its tensors and arrays, without running any of its code."""

from collections import Counter, deque
from collections.abc import Iterable, Mapping
from itertools import islice
from types import MemberDescriptorType, ModuleType
from typing import Any

import numpy as np
import torch

from shardline import Keyed, PerRank, Shard
from shardline.adapter import SCALAR_TYPES
from shardline.torch.modules import is_module_state

Path = tuple[Any, ...]
"""Names of attributes, keys and positions."""

_ITEMS_MAX = 100_000
"""An object may lead to the whole process, and one list to a whole dataset. Each container gets a tenth of this."""
_VISITS_MAX = 4
"""One container may have several names, and may lead back to itself."""
_LEAVES = torch.Tensor, np.ndarray, PerRank, Keyed, Shard


def leaves_of(owner: object) -> list[tuple[Path, Any]]:
    """The nearest come first. Those that torch keeps for a module or an optimizer are left out."""
    found, pending, visits = list[tuple[Path, Any]](), [(Path(), owner)], Counter[int]()
    for path, value in pending:
        if issubclass(type(value), _LEAVES):
            found.append((path, value))
        elif type(value) not in SCALAR_TYPES and len(pending) < _ITEMS_MAX and visits[id(value)] < _VISITS_MAX:
            visits[id(value)] += 1
            within = _within(value)
            items: Iterable[Any] = dict.items(within) if isinstance(within, dict) else enumerate(within)
            pending += [((*path, key), item) for key, item in list(islice(items, _ITEMS_MAX // 10))]
    return found


def follow(owner: object, path: Path) -> Any:
    """Return what is there now, or None."""
    for key in path:
        if isinstance(within := _within(owner), dict):
            owner = dict.get(within, key)
        else:
            owner = within[key] if type(key) is int and 0 <= key < len(within) else None
    return owner


def _within(value: Any) -> Any:
    """Return a dict or a sequence."""
    if issubclass(kind := type(value), dict):
        return () if is_module_state(value) else value
    if issubclass(kind, list | tuple | deque):
        return value
    if issubclass(kind, type | ModuleType | torch.optim.Optimizer):
        return ()
    return {key: item for key, item in _attributes(value).items() if key not in ("_parameters", "_buffers")}


def _attributes(value: object) -> Mapping[str, Any]:
    kind = type(value)
    slots = (vars(each).items() for each in kind.__mro__ if "__slots__" in vars(each))
    names = [name for items in slots for name, slot in items if type(slot) is MemberDescriptorType]
    found = {name: _attribute(value, name) for name in names}
    return found | own if isinstance(own := _attribute(value, "__dict__"), dict) else found


def _attribute(value: object, name: str) -> Any:
    try:
        return object.__getattribute__(value, name)
    except AttributeError:
        return None
