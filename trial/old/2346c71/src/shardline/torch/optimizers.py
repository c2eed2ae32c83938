"""Keeps an optimizer's state with the right parameters, and in the types that were saved."""

from collections.abc import Iterable, Mapping, Sequence
from functools import partial
from itertools import chain
from typing import Any

import numpy as np
import torch

from shardline import InvalidInputError
from shardline.adapter import Tensor, is_outline
from shardline.torch.low_bit import blank_low_bit
from shardline.torch.outlines import LONE_ARRAY, blank_array, regrown
from shardline.torch.tensors import dtype_named, identity_of

PARAMETER_ORDER = "shardline_parameter_order"
"""The entry, beside an optimizer's `state`, that has the name of the parameter at each position.

Only older checkpoints have it. An optimizer whose parameters have names is now stored under those names.
"""


def is_optimizer_state(value: object) -> bool:
    return isinstance(value, Mapping) and "state" in value and "param_groups" in value


def is_numbered(state: Any) -> bool:
    """Whether this is an optimizer's state that lists parameters by position, as torch's own optimizers do."""
    groups = state["param_groups"] if is_optimizer_state(state) else []
    if not groups or not isinstance(groups, list):
        return False
    lists = [group.get("params") if isinstance(group, Mapping) else None for group in groups]
    return all(isinstance(each, list) and all(isinstance(number, int) for number in each) for each in lists)


def parameters_of(optimizer: torch.optim.Optimizer) -> list[torch.Tensor]:
    """Some wrappers derive from Optimizer and never initialise it."""
    return [parameter for group in getattr(optimizer, "param_groups", []) for parameter in group["params"]]


def numbers_of(state: Any) -> list[int]:
    return [number for group in state["param_groups"] for number in group["params"]]


def parameter_order(optimizer: torch.optim.Optimizer, tensors: Mapping[str, torch.Tensor]) -> list[str | None]:
    """Return each parameter's name among `tensors`. A tied parameter gets the name that sorts first."""
    names = {identity_of(tensors[name]): name for name in sorted(tensors, reverse=True)}
    return [names.get(identity_of(each)) for each in parameters_of(optimizer)]


def shape_by_position(name: str, state: Any, optimizer: torch.optim.Optimizer, saved: Sequence[Tensor]) -> None:
    """Give a `state_dict()` the entries that the checkpoint has. Schedulers add keys to an optimizer's groups."""
    groups = {str(number): group for number, group in enumerate(state["param_groups"])}
    pairs = zip(numbers_of(state), parameters_of(optimizer), strict=True)
    owners = {str(number): (parameter, state["state"].get(number, {})) for number, parameter in pairs}
    for each in saved:
        match each.name.removeprefix(f"{name}.").split("."):
            case ["state", owner, _, *_] if owner in owners:
                pass
            case ["state", *_]:
                raise no_place(each.name, "it is of another optimizer, or was saved by way of `get_state_dict`.")
            case ["param_groups", number, key] if number in groups and key not in groups[number]:
                groups[number][key] = blank_option(each, saved)
    state["state"] = {int(owner): entries for owner, entries in blank_state(name, optimizer, owners, saved).items()}


def blank_state(
    name: str, optimizer: object, owners: Mapping[str, tuple[Any, Any]], saved: Sequence[Tensor]
) -> dict[str, Any]:
    """Return the `state` to fill. `owners` has each parameter and its present entries, under its stored name.

    An optimizer makes a parameter's state at its first step, so the checkpoint must say which entries there are.
    Those that exist already are filled in place. Nested ones take the form that their outline has.
    """
    by_owner: dict[str, list[Tensor]] = {}
    for each in saved:
        owner = path = each.name.removeprefix(f"{name}.state.")
        while owner not in owners and "." in owner:
            owner = owner.rpartition(".")[0]
        if path != each.name and owner != path and owner in owners:
            by_owner.setdefault(owner, []).append(each)
    return {
        owner: _blank_entries(f"{name}.state.{owner}", optimizer, *owners[owner], under)
        for owner, under in by_owner.items()
    }


def _blank_entries(name: str, optimizer: object, parameter: Any, held: Any, saved: list[Tensor]) -> dict[Any, Any]:
    if (outlined := regrown(name, held, saved, partial(blank, parameter=parameter))) is not None:
        return outlined
    entries, keys = dict(held), set(map(str, held))
    for each in saved:
        key, is_nested, _ = each.name.removeprefix(f"{name}.").partition(".")
        if key not in keys and not is_outline(key):
            keys.add(key)
            entries[key] = blank_low_bit(each.name, optimizer, parameter, key) if is_nested else blank(each, parameter)
            if is_nested and entries[key] is None:
                raise no_place(each.name, "a fresh optimizer cannot be given nested state. Let it step once first.")
    return entries


def irregular_entries(state: Mapping[Any, Any]) -> list[Any]:
    """Return the keys of those parameters' entries that names alone could not bring back to a fresh optimizer."""
    dicts = [entries for entries in state.values() if type(entries) is dict]
    if _is_regular(set(chain.from_iterable(dicts)), chain.from_iterable(map(dict.values, dicts))):
        return []  # This is usual, and much quicker than a look at each of thousands.
    return [key for key, each in state.items() if type(each) is dict and not _is_regular(each, each.values())]


def _is_regular(keys: Iterable[Any], values: Iterable[Any]) -> bool:
    is_flat = not any(issubclass(kind, Mapping | list | np.ndarray) for kind in set(map(type, values)))
    return is_flat and all(type(key) is str and "." not in key for key in keys)


def blank(saved: Tensor, parameter: torch.Tensor | None = None) -> torch.Tensor | None:
    """Return an empty tensor to restore into, or None for a plain value. A moment is sharded like its parameter."""
    if not saved.is_array:
        return None
    dtype = dtype_named(saved.dtype, saved.name)
    if parameter is not None and saved.shape == parameter.shape and not saved.name.endswith(".step"):
        return torch.zeros_like(parameter, dtype=dtype)  # A resized restore leaves new padding as it is.
    return torch.empty(saved.shape, dtype=dtype, device="cpu")


def blank_option(option: Tensor, saved: Sequence[Tensor], present: Any = None) -> Any:
    """A group's option that was a NumPy array is saved with a mark. In older checkpoints, the present one tells."""
    if option.is_array:
        mark = f"{option.name}.{LONE_ARRAY[0]}"
        if isinstance(present, np.ndarray) or any(each.name == mark for each in saved):
            return blank_array(option)
    return blank(option)


def no_place(name: str, reason: str) -> InvalidInputError:
    return InvalidInputError(f"The state has no place for {name!r}: {reason}")


def refuse_reordered(name: str, saved: Sequence[str | None], present: Sequence[str | None]) -> None:
    """Raise if a parameter has moved to another position. A name that only one side has may just be a renaming."""
    positions = {parameter: position for position, parameter in enumerate(saved) if parameter is not None}
    for position, parameter in enumerate(present):
        is_in_place = position < len(saved) and saved[position] == parameter  # Two groups may use one name.
        if parameter in positions and not is_in_place:
            raise InvalidInputError(
                f"{parameter!r} was parameter {positions[parameter]} of {name!r} and is now parameter {position}, so "
                "it would get another's state. Give the optimizer its parameters in the order that they had. An "
                "optimizer that is saved and restored beside its model goes by name, and allows any order."
            )


def refuse_reordered_groups(name: str, state: Any, restored: Mapping[str, Any]) -> None:
    """Compare the `param_names` in an optimizer's `state_dict()`, if `state` is one, with those that were read."""
    if is_numbered(state):
        saved, present = list[str](), list[str]()
        for number, group in enumerate(state["param_groups"]):
            saved += restored.get(f"{name}.param_groups.{number}.param_names") or []
            present += group.get("param_names") or []
        refuse_reordered(name, saved, present)


def load_state_dict_uncast(stateful: Any, state: Any) -> None:
    """Load the state and undo torch's cast to each parameter's dtype, which would round float32 master weights."""
    is_cast = isinstance(stateful, torch.optim.Optimizer) and is_numbered(state)
    numbers = numbers_of(state) if is_cast else []
    entries = [state["state"].get(number) for number in numbers]
    stateful.load_state_dict(state)
    if is_cast:
        for parameter, saved in zip(parameters_of(stateful), entries, strict=False):
            if parameter in stateful.state:
                stateful.state[parameter] = _uncast(saved, stateful.state[parameter])


def _uncast(saved: Any, loaded: Any) -> Any:
    if isinstance(saved, torch.Tensor) and isinstance(loaded, torch.Tensor):
        return loaded if loaded.dtype == saved.dtype else saved.to(loaded.device)
    if isinstance(saved, dict) and isinstance(loaded, dict):
        loaded.update({key: _uncast(saved[key], item) for key, item in loaded.items() if key in saved})
    elif type(saved) in (list, tuple) and type(loaded) is type(saved) and len(loaded) == len(saved):
        return type(saved)(map(_uncast, saved, loaded))
    return saved if isinstance(saved, str) else loaded  # Torch rebuilds a string from a generator, and gets its repr.
