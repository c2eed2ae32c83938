"""Keeps an optimizer's state with the right parameters, and in the types that were saved."""

from collections.abc import Mapping, Sequence
from typing import Any

import torch

from shardline.errors import InvalidInputError
from shardline.torch.tensors import parts_of, storage_id

PARAMETER_ORDER = "shardline_parameter_order"
"""The entry, beside an optimizer's `state`, that has the name of the parameter at each position."""


def is_optimizer_state(value: object) -> bool:
    return isinstance(value, Mapping) and "state" in value and "param_groups" in value


def is_numbered(state: Any) -> bool:
    """As torch's own optimizers have it: parameters go by their positions."""
    groups = state["param_groups"] if is_optimizer_state(state) else []
    if not groups or not isinstance(groups, list):
        return False
    lists = [group.get("params") if isinstance(group, Mapping) else None for group in groups]
    return all(isinstance(each, list) and all(isinstance(number, int) for number in each) for each in lists)


def parameters_of(optimizer: torch.optim.Optimizer) -> list[torch.Tensor]:
    """Some wrappers derive from Optimizer and never initialise it."""
    return [parameter for group in getattr(optimizer, "param_groups", []) for parameter in group["params"]]


def parameter_orders(
    optimizers: Mapping[str, torch.optim.Optimizer], tensors: Mapping[str, torch.Tensor]
) -> dict[str, list[str | None]]:
    """Return, for each optimizer, the names that its parameters have among `tensors`. A tied one has its least."""
    own = tuple(f"{name}.state." for name in optimizers)
    others = [name for name in tensors if not name.startswith(own)] if optimizers else []
    names = {_identity_of(tensors[name]): name for name in sorted(others, reverse=True)}
    orders = {name: [names.get(_identity_of(each)) for each in parameters_of(optimizers[name])] for name in optimizers}
    return {name: order for name, order in orders.items() if any(order)}


def _identity_of(tensor: torch.Tensor) -> object:
    """Equal for a parameter and its entry in a `state_dict()`. Parameters may be views of one flat buffer."""
    local = parts_of(tensor)[-1]
    return storage_id(local), local.storage_offset(), local.numel()


def refuse_reordered(name: str, saved: Sequence[str | None], present: Sequence[str | None]) -> None:
    """Raise if a parameter has moved to another position. Names that only one side has may just have been changed."""
    positions = {parameter: position for position, parameter in enumerate(saved) if parameter is not None}
    for position, parameter in enumerate(present):
        is_in_place = position < len(saved) and saved[position] == parameter  # Two groups may use one name.
        if parameter in positions and not is_in_place:
            raise InvalidInputError(
                f"{parameter!r} was parameter {positions[parameter]} of {name!r} and is now parameter {position}, so "
                "it would get another's state. Give the optimizer its parameters in the order that they had. State "
                "that is saved by way of torch's `get_state_dict` goes by name, and allows any order."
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
    """Torch's optimizers cast what they load to each parameter's dtype, which would round float32 master weights."""
    is_cast = isinstance(stateful, torch.optim.Optimizer) and is_numbered(state)
    numbers = [number for group in state["param_groups"] for number in group["params"]] if is_cast else []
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
