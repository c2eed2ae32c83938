"""What the check in worker/aliases.py cannot see of a PyTorch state once that has been made flat."""

from collections import defaultdict
from collections.abc import Container, Mapping
from typing import Any

import torch

from shardline.torch.tensors import identity_of
from shardline.torch.values import is_equal
from shardline.worker.aliases import one_object_error


def tied_names(tensors: Mapping[str, torch.Tensor]) -> list[str]:
    """Return the names of the tensors that the state has more than once."""
    by_memory = defaultdict(list)
    for name, tensor in tensors.items():
        by_memory[identity_of(tensor)].append(name)
    return [name for names in by_memory.values() if len(names) > 1 for name in names]


def refuse_different_values(branches: Mapping[str, Any], values: Container[str], flat: Mapping[str, Any]) -> None:
    """Call this when `flat` is filled. `branches` are the state's dicts and lists, and `values` its plain values."""
    first_names: dict[int, str] = {}
    for name, branch in branches.items():
        if (first := first_names.setdefault(id(branch), name)) != name:
            for key in branch if isinstance(branch, Mapping) else range(len(branch)):
                left, right = f"{first}.{key}", f"{name}.{key}"
                if left in values and right in values and not is_equal(flat[left], flat[right]):
                    raise one_object_error(left, right)
