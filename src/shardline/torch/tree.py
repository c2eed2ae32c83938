"""A PyTorch state as the flat one that the worker's library takes, and the way back.

Names are those that DCP gives, so checkpoints can pass between the two.
"""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace
from typing import Any

import numpy as np
import torch
from torch.distributed.tensor import DTensor

from shardline.errors import InvalidInputError
from shardline.plan.boxes import Tensor
from shardline.torch.optimizers import (
    PARAMETER_ORDER,
    is_numbered,
    is_optimizer_state,
    load_state_dict_uncast,
    parameter_orders,
    refuse_reordered,
    refuse_reordered_groups,
)
from shardline.torch.tensors import Sharder, dtype_named
from shardline.torch.values import from_plain, to_plain
from shardline.worker import PerRank, Shard
from shardline.worker.state import State, gains_keys, require_saved_keys

Contents = Callable[[str], list[Tensor]]
"""What a checkpoint has under a prefix."""


class Tree:
    """A state as it is saved."""

    def __init__(self, state: State, sharder: Sharder) -> None:
        if not isinstance(state, Mapping):
            raise InvalidInputError(f"The state must be a dict, and is a {type(state).__name__}.")
        self.flat: dict[str, Any] = {}
        self.dtensors: dict[str, DTensor] = {}
        self.tensors: dict[str, torch.Tensor] = {}
        self.shards: dict[str, list[Shard]] = {}
        """The entries that the program gave as Shards."""
        self.objects: dict[str, Any] = {}
        """Those whose `state_dict()` was taken."""
        self._numbered: dict[str, torch.optim.Optimizer] = {}
        """The optimizers whose state goes by their parameters' positions."""
        self._sharder = sharder
        for key, value in _items(state):
            self._visit(f"{key}", value)
        self._add_parameter_orders()

    def _visit(self, name: str, value: Any) -> None:
        if isinstance(value, torch.Tensor):
            self.tensors[name] = value
            if isinstance(value, DTensor):
                self.dtensors[name] = value
            self._add(name, self._sharder.shards(name, value))
        elif isinstance(value, np.ndarray):
            self._add(name, value)
        elif _is_array(value):
            self.shards[name] = [value] if isinstance(value, Shard) else list(value)
            self._add(name, self.shards[name])
        elif isinstance(value, PerRank):
            self._add(name, self._per_rank(name, value))
        elif is_stateful(value):
            self._visit(name, self._state_of(name, value))
        elif _is_branch(value):
            self._enter(name, value)
        else:
            self._add(name, self._plain(name, value))

    def _enter(self, name: str, branch: Any) -> None:
        for key, item in _items(branch):
            self._visit(f"{name}.{key}", item)

    def _add(self, name: str, leaf: object) -> None:
        if name in self.flat:
            raise InvalidInputError(f"Two entries of the state are both named {name!r}.")
        self.flat[name] = leaf

    def _state_of(self, name: str, stateful: Any) -> Any:
        self.objects[name] = stateful
        # The method may have been replaced on the object itself, as torch's `_patch_model_state_dict` does.
        if getattr(stateful.state_dict, "__func__", None) is torch.nn.Module.state_dict:
            return stateful.state_dict(keep_vars=True)  # Detaching every DTensor would take longer than all else here.
        state = stateful.state_dict()
        if isinstance(stateful, torch.optim.Optimizer) and is_numbered(state):
            self._numbered[name] = stateful
        return state

    def _add_parameter_orders(self) -> None:
        for name, order in parameter_orders(self._numbered, self.tensors).items():
            self._add(f"{name}.{PARAMETER_ORDER}", order)

    def _per_rank(self, name: str, wrapper: PerRank) -> PerRank:
        value = wrapper.value
        return PerRank(to_plain(name, value.state_dict() if is_stateful(value) else value))

    def _plain(self, name: str, value: Any) -> Any:
        return to_plain(name, value)


class Outline(Tree):
    """For `prepare` when there is nothing to restore. Asking a fresh optimizer for its state can change it."""

    def _state_of(self, name: str, stateful: Any) -> Any:
        return stateful.state_dict() if isinstance(stateful, torch.nn.Module) else {}

    def _per_rank(self, name: str, wrapper: PerRank) -> PerRank:
        return PerRank(None)


class Template(Tree):
    """A state to be filled. Tensors are filled in place, and `settle` does the rest."""

    def __init__(self, state: State, sharder: Sharder, contents: Contents) -> None:
        self._state = state
        self._contents = contents
        self._state_dicts: dict[str, Any] = {}
        self._branches: dict[str, Any] = {}
        self._saved_of_objects: set[str] = set()
        self._orders: dict[str, list[str | None]] = {}
        super().__init__(state, sharder)
        unasked = self._saved_of_objects - self.flat.keys()
        self.passed_over = sorted(name for name in unasked if not name.endswith(f".{PARAMETER_ORDER}"))
        """What objects saved and do not ask for now. Other ranks may, as the stages of a pipeline do."""
        for name in self.passed_over:
            self._require_optional(name)

    def settle(self) -> None:
        for name, branch in self._branches.items():
            refuse_reordered_groups(name, branch, self.flat)
        for name, order in self._orders.items():
            refuse_reordered(name, self.flat[f"{name}.{PARAMETER_ORDER}"], order)
        self._settle_branch("", self._state)

    def _add_parameter_orders(self) -> None:
        for name, order in parameter_orders(self._numbered, self.tensors).items():
            if f"{name}.{PARAMETER_ORDER}" in self._saved_of_objects:
                self._orders[name] = order
                self._add(f"{name}.{PARAMETER_ORDER}", None)

    def _enter(self, name: str, branch: Any) -> None:
        if is_optimizer_state(branch) and name not in self._state_dicts:
            saved = [each.name for each in self._contents(f"{name}.state.")]
            refuse_fresh_optimizer(name, branch, saved)
            self._saved_of_objects.update(saved)
        if gains_keys(branch):
            require_saved_keys(name, branch, self._contents(f"{name}."))
        self._branches[name] = branch
        super()._enter(name, branch)

    def _state_of(self, name: str, stateful: Any) -> Any:
        self.objects[name] = stateful
        self._state_dicts[name] = state = stateful.state_dict()
        saved = self._contents(f"{name}.")
        self._saved_of_objects.update(each.name for each in saved)
        if isinstance(stateful, torch.optim.Optimizer) and is_numbered(state):
            self._numbered[name] = stateful
            _shape_as_saved(stateful, state, name, saved)
        return state

    def _per_rank(self, name: str, wrapper: PerRank) -> PerRank:
        if (merge := wrapper.merge) is None:
            return replace(wrapper, value=None)

        def merge_plain(values: list[Any]) -> Any:
            return to_plain(name, merge([from_plain(name, value) for value in values]))

        return replace(wrapper, value=None, merge=merge_plain)

    def _plain(self, name: str, value: Any) -> Any:
        # The caller's own empty list may mean "no boxes of this tensor". An object's asks for what was saved.
        return [] if isinstance(value, list) and not value and name not in self._saved_of_objects else None

    def _require_optional(self, name: str) -> None:
        """A dict with other keys may be a subset on purpose. An empty one, or a shorter list, has yet to grow."""
        parent = name
        while parent not in self._branches and "." in parent:
            parent = parent.rpartition(".")[0]
        if isinstance(self.objects.get(parent), torch.nn.Module):
            return  # A stage of a pipeline may have no parameters at all.
        if isinstance(branch := self._branches.get(parent), list) or not branch:
            raise _no_place(name, f"{parent!r} is empty, or shorter than it was. Give it the entries that it had.")

    def _settle(self, name: str, value: Any) -> Any:
        """Return what belongs where `value` is."""
        if isinstance(value, torch.Tensor) or _is_array(value):
            pass
        elif isinstance(value, PerRank) and is_stateful(value.value):
            value.value.load_state_dict(from_plain(name, self.flat[name].value))
        elif isinstance(value, PerRank):
            value.value = from_plain(name, self.flat[name].value, value.value)
        elif is_stateful(value):
            load_state_dict_uncast(value, self._settle(name, self._state_dicts[name]))
        elif _is_branch(value):
            self._settle_branch(f"{name}.", value)
        else:
            return from_plain(name, self.flat[name], value)
        return value

    def _settle_branch(self, prefix: str, branch: Any) -> None:
        for key, old in _items(branch):
            if (new := self._settle(f"{prefix}{key}", old)) is not old:
                branch[key] = new


def is_stateful(value: object) -> bool:
    return hasattr(value, "state_dict") and hasattr(value, "load_state_dict")


def refuse_fresh_optimizer(name: str, value: Any, saved: Iterable[str]) -> None:
    """Its `state_dict()` asks for no moments, and would get none."""
    is_fresh = is_optimizer_state(value) and not value["state"]
    if is_fresh and (lost := [each for each in saved if each.startswith(f"{name}.state.")]):
        raise InvalidInputError(
            f"'{name}.state' is empty, so {lost[0]!r} and {len(lost) - 1} more would not be restored. Use torch's "
            "`get_state_dict`, or give the optimizer itself to `shardline.torch.Checkpointer`."
        )


def _shape_as_saved(optimizer: torch.optim.Optimizer, state: Any, name: str, contents: list[Tensor]) -> None:
    """An optimizer makes a parameter's state at its first step, and schedulers add keys to its groups.

    So the checkpoint says which entries there are. Those that exist already are filled in place.
    """
    groups = {str(number): group for number, group in enumerate(state["param_groups"])}
    numbers = [number for group in groups.values() for number in group["params"]]
    parameters = [parameter for group in optimizer.param_groups for parameter in group["params"]]
    owners = {str(number): parameter for number, parameter in zip(numbers, parameters, strict=True)}
    held, state["state"] = state["state"], {}
    for saved in contents:
        match saved.name.removeprefix(f"{name}.").split("."):
            case ["state", owner, key, *deeper] if owner in owners:
                entries = state["state"].setdefault(int(owner), dict(held.get(int(owner), {})))
                if key not in entries:
                    if deeper:
                        raise _no_place(saved.name, "a fresh optimizer cannot be given nested state.")
                    entries[key] = _blank(saved, owners[owner])
            case ["state", *_]:
                raise _no_place(saved.name, "it is of another optimizer, or was saved by way of `get_state_dict`.")
            case ["param_groups", number, key] if number in groups and key not in groups[number]:
                groups[number][key] = _blank(saved)


def _no_place(name: str, reason: str) -> InvalidInputError:
    return InvalidInputError(f"The state has no place for {name!r}: {reason}")


def _blank(saved: Tensor, parameter: torch.Tensor | None = None) -> torch.Tensor | None:
    """Moments are sharded as their parameter is."""
    if not saved.is_array:
        return None
    dtype = dtype_named(saved.dtype, saved.name)
    if parameter is not None and saved.shape == parameter.shape and not saved.name.endswith(".step"):
        return torch.empty_like(parameter, dtype=dtype)
    return torch.empty(saved.shape, dtype=dtype, device="cpu")


def _is_array(value: object) -> bool:
    """What the worker's library takes as it is."""
    if isinstance(value, list | tuple):
        return bool(value) and all(isinstance(item, Shard) for item in value)
    return isinstance(value, Shard | np.ndarray)


def _is_branch(value: object) -> bool:
    """As in DCP, a list of plain values is one value, and so is any tuple."""
    if isinstance(value, list):
        leaves = torch.Tensor | np.ndarray | Shard | PerRank
        return any(isinstance(item, leaves) or is_stateful(item) or _is_branch(item) for item in value)
    return isinstance(value, Mapping)


def _items(branch: Any) -> list[tuple[Any, Any]]:
    """In order of name. Objects' `state_dict` and `load_state_dict` may use collectives, so ranks that had built their
    dicts in different orders would deadlock.
    """
    if isinstance(branch, Mapping):
        return sorted(branch.items(), key=lambda item: f"{item[0]}")
    return list(enumerate(branch))
