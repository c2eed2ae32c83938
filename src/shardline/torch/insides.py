"""Names that PyTorch keeps private, and that any release may move. A missing one stops only the call that uses it."""

import importlib
from typing import TYPE_CHECKING, Any, NoReturn

import torch

from shardline import VersionError

__all__ = ["ShardedTensor", "StridedShard", "find", "lacking", "private"]


def find(module: str, name: str) -> Any:
    """Return None if it is missing."""
    try:
        return getattr(importlib.import_module(module), name, None)
    except ImportError:
        return None


def private(module: str, name: str) -> Any:
    """Call this where the name is needed, and not on import."""
    if (found := find(module, name)) is None:
        raise lacking(f"{module}.{name}")
    return found


def lacking(name: str) -> VersionError:
    return VersionError(f"This needs {name}, which torch {torch.__version__} lacks. Use a release that is tested.")


def _private_class(module: str, name: str) -> Any:
    """If it is missing, return a class that has no instances."""

    def refuse(*_: object, **__: object) -> NoReturn:
        raise lacking(f"{module}.{name}")

    return find(module, name) or type(name, (), {"__init__": refuse})


if TYPE_CHECKING:
    from torch.distributed._shard.sharded_tensor import ShardedTensor
    from torch.distributed.tensor.placement_types import _StridedShard as StridedShard
else:
    ShardedTensor = _private_class("torch.distributed._shard.sharded_tensor", "ShardedTensor")
    StridedShard = _private_class("torch.distributed.tensor.placement_types", "_StridedShard")
