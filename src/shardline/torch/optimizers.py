"""Keeps an optimizer's state with the right parameters, and in the types that were saved."""

import contextlib
from collections import deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import Any

import torch

from shardline import InvalidInputError


def is_optimizer_state(value: object) -> bool:
    return isinstance(value, Mapping) and "state" in value and "param_groups" in value


def is_numbered(state: Any) -> bool:
    """Whether this is an optimizer's state that lists parameters by position, as torch's own optimizers do."""
    groups = state["param_groups"] if is_optimizer_state(state) else []
    if not (groups and isinstance(groups, list) and isinstance(state["state"], Mapping)):
        return False
    lists = [group.get("params") if isinstance(group, Mapping) else None for group in groups]
    return all(isinstance(each, list) and all(isinstance(number, int) for number in each) for each in lists)


def is_usual(stateful: object, state: Any) -> bool:
    """Whether this is an optimizer whose `state_dict()` has a number for each of its parameters."""
    if not (isinstance(stateful, torch.optim.Optimizer) and is_numbered(state)):
        return False
    return len(numbers_of(state)) == len(parameters_of(stateful))


def parameters_of(optimizer: torch.optim.Optimizer) -> list[torch.Tensor]:
    """Some wrappers derive from Optimizer and never initialise it."""
    return [parameter for group in getattr(optimizer, "param_groups", []) for parameter in group["params"]]


def numbers_of(state: Any) -> list[int]:
    return [number for group in state["param_groups"] for number in group["params"]]


def refuse_fresh_optimizer(name: str, value: Any, saved: Iterable[str]) -> None:
    """Under `dcp.load`, its `state_dict()` asks for no moments, and would get none."""
    is_fresh = is_optimizer_state(value) and not value["state"]
    if is_fresh and (lost := [each for each in saved if each.startswith(f"{name}.state.")]):
        raise InvalidInputError(
            f"'{name}.state' is empty, so {lost[0]!r} and {len(lost) - 1} more would not be restored. Use torch's "
            "`get_state_dict`, or give the optimizer itself to `shardline.torch.Checkpointer`."
        )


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


def load_state_dict_uncast(stateful: Any, state: Any, former_dtype: Callable[[torch.Tensor], object]) -> None:
    """Load the state and undo torch's cast to each parameter's dtype, which would round float32 master weights.

    If the restore has cast a parameter from a `former_dtype`, the entries that had that dtype stay cast.
    """
    is_cast = isinstance(stateful, torch.optim.Optimizer) and is_numbered(state)
    entries = [state["state"].get(number) for number in (numbers_of(state) if is_cast else [])]
    is_module = isinstance(stateful, torch.nn.Module) and not isinstance(stateful, torch.jit.ScriptModule)
    hook = partial(_expect_own_keys, state)
    with stateful.register_load_state_dict_post_hook(hook) if is_module else contextlib.nullcontext():
        stateful.load_state_dict(state)
    for parameter, saved in zip(parameters_of(stateful) if is_cast else [], entries, strict=False):
        if parameter in stateful.state:
            stateful.state[parameter] = _uncast(former_dtype(parameter), saved, stateful.state[parameter])


def _expect_own_keys(state: Any, module: torch.nn.Module, keys: Any) -> None:
    """A layer of bitsandbytes has entries that its own load does not know. That is no error if it has their values."""
    own = module.state_dict() if keys.unexpected_keys else {}
    for key in list(keys.unexpected_keys):
        has, wanted = own.get(key), state.get(key)
        if type(has) is torch.Tensor and type(wanted) is torch.Tensor and torch.equal(has.cpu(), wanted.cpu()):
            keys.unexpected_keys.remove(key)


def _uncast(former: object, saved: Any, loaded: Any) -> Any:
    if isinstance(saved, torch.Tensor) and isinstance(loaded, torch.Tensor):
        return loaded if saved.dtype in (loaded.dtype, former) else saved.to(loaded.device)
    if isinstance(saved, dict) and isinstance(loaded, dict):
        loaded.update({key: _uncast(former, saved[key], item) for key, item in loaded.items() if key in saved})
    elif type(saved) in (list, tuple, deque) and type(loaded) is type(saved) and len(loaded) == len(saved):
        items = map(partial(_uncast, former), saved, loaded)
        return deque(items, saved.maxlen) if type(saved) is deque else type(saved)(items)
    return saved if isinstance(saved, str) else loaded  # Torch rebuilds a string from a generator, and gets its repr.
