"""Does the check of worker/aliases.py for a PyTorch state, whose shared dicts and lists are lost in flattening."""

from collections.abc import Container, Iterable, Mapping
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


def refuse_different_objects(objects: Mapping[str, Any], values: Iterable[str], flat: Mapping[str, Any]) -> None:
    """An object under two names gives a new dict for each, and would keep the plain values that it was given last."""
    first_names: dict[int, str] = {}
    for name, stateful in objects.items():
        if (first := first_names.setdefault(id(stateful), name)) != name:
            for right in values:
                left = first + right.removeprefix(name)
                if f"{right}.".startswith(f"{name}.") and left in flat and not is_equal(flat[left], flat[right]):
                    raise one_object_error(left, right)


def refuse_different_wrappers(wrappers: Mapping[str, Any], flat: Mapping[str, Any]) -> None:
    """`wrappers` has what takes the value of each PerRank and Keyed: its Stateful object, or else the wrapper."""
    first_names: dict[int, str] = {}
    for name, taker in wrappers.items():
        first = first_names.setdefault(id(taker), name)
        if first != name and not is_equal(flat[first].value, flat[name].value):
            raise one_object_error(first, name)
