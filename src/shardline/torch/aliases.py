"""Notices entries of a state that are one and the same object now, but were saved with different values.

A program may begin with `best = model.state_dict()`, and make a real copy only later. A restore fills tensors and dicts
in place, so it would write both the best weights and the latest ones into the model, and keep whichever came last.
"""

import math
from collections import defaultdict
from collections.abc import Container, Mapping
from typing import Any

import numpy as np
import torch

from shardline.errors import InvalidInputError
from shardline.limits import MIB
from shardline.torch.tensors import identity_of, parts_of
from shardline.torch.values import is_equal
from shardline.worker import Shard
from shardline.worker.foreign import Typed

_COMPARED_BYTES = MIB
"""Only the first rows of a tensor are compared, since tied weights can be too large to hold twice."""


class Aliases:
    """Make it before the state is filled. It adds a box to `flat` for each tensor that it will compare."""

    def __init__(self, tensors: Mapping[str, torch.Tensor], flat: dict[str, Any]) -> None:
        self._flat = flat
        self.first_rows: dict[str, Shard] = {}
        by_memory = defaultdict(list)
        for name, tensor in tensors.items():
            local = parts_of(tensor)[-1]
            if len(flat[name]) == 1 and local.numel():
                by_memory[identity_of(tensor), local.shape, local.stride(), local.dtype].append(name)
        self._groups = [names for names in by_memory.values() if len(names) > 1]
        for names in self._groups:
            for name in names:
                self.first_rows[name] = _first_rows(flat[name][0])
                flat[name] = [*flat[name], self.first_rows[name]]

    def refuse_different(self, branches: Mapping[str, Any], values: Container[str]) -> None:
        """Call this when the state is filled. `branches` are its dicts and lists, and `values` its plain values."""
        for name in self.first_rows:
            self._flat[name] = self._flat[name][:1]
        for first, *others in self._groups:
            for other in others:
                if self.first_rows[first].data.array.tobytes() != self.first_rows[other].data.array.tobytes():
                    raise _refusal(first, other)
        first_names: dict[int, str] = {}
        for name, branch in branches.items():
            if (first := first_names.setdefault(id(branch), name)) != name:
                for key in branch if isinstance(branch, Mapping) else range(len(branch)):
                    left, right = f"{first}.{key}", f"{name}.{key}"
                    if left in values and right in values and not is_equal(self._flat[left], self._flat[right]):
                        raise _refusal(left, right)


def _first_rows(shard: Shard) -> Shard:
    """Return a box of the same tensor, in memory of its own."""
    array = shard.data.array if isinstance(shard.data, Typed) else shard.data
    shape = list(array.shape)
    for axis in range(len(shape)):
        shape[axis] = min(shape[axis], max(1, _COMPARED_BYTES // (array.itemsize * math.prod(shape[axis + 1 :]))))
    return Shard(Typed(np.zeros(shape, f"V{array.itemsize}"), shard.data.dtype), shard.global_shape, shard.offset)


def _refusal(first: str, other: str) -> InvalidInputError:
    return InvalidInputError(
        f"{first!r} and {other!r} are one object in this state, but were saved with different values. "
        "Give each its own, as `copy.deepcopy` does, before the restore."
    )
