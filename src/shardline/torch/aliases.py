"""Does the check of worker/aliases.py for a PyTorch state, whose shared dicts and lists are lost in flattening."""

from collections.abc import Container, Mapping
from typing import Any

from shardline.adapter import one_object_error
from shardline.torch.values import is_equal


def refuse_different_values(branches: Mapping[str, Any], values: Container[str], flat: Mapping[str, Any]) -> None:
    """Call this when `flat` is filled. `branches` are the state's dicts and lists, and `values` its plain values."""
    first_names: dict[int, str] = {}
    for name, branch in branches.items():
        if (first := first_names.setdefault(id(branch), name)) != name:
            for key in branch if isinstance(branch, Mapping) else range(len(branch)):
                left, right = f"{first}.{key}", f"{name}.{key}"
                if left in values and right in values and not is_equal(flat[left], flat[right]):
                    raise one_object_error(left, right)
