"""Notes which parameter each number of an optimizer stands for, if its state is stored by position.

The state has no names for them then, but the process has, if one module has them all.
"""

import contextlib
from collections.abc import Callable, Mapping, Sequence
from functools import cached_property
from typing import Any
from weakref import WeakSet, ref

import torch
from torch.nn import Module
from torch.optim import Optimizer

from shardline.adapter import ITSELF, Note
from shardline.torch.instances import unfrozen_instances_of
from shardline.torch.optimizers import numbers_of, parameters_of, refuse_reordered

ORDER = "order"
"""The kind of a note that has the names."""


def note_name(optimizer: str) -> str:
    return f"{optimizer}.{ITSELF}{ORDER}"


class Search:
    """One save's or restore's. It goes through the process's objects at most once, when it is first asked."""

    @cached_property
    def _found(self) -> list[Any]:
        return unfrozen_instances_of(Module, Optimizer)

    @cached_property
    def optimizers(self) -> list[Optimizer]:
        return [each for each in self._found if issubclass(type(each), Optimizer)]

    @cached_property
    def _holders(self) -> dict[int, list[tuple[Module, dict[int, str]]]]:
        """By a parameter's `id`, the modules that have it, each with its names."""
        holders: dict[int, list[tuple[Module, dict[int, str]]]] = {}
        for module in (each for each in self._found if issubclass(type(each), Module)):
            for identity in (names := _names_in(module)):
                holders.setdefault(identity, []).append((module, names))
        return holders

    def smallest_with(self, ids: list[int]) -> Module | None:
        holders, sizes = self._holders.get(ids[0], []) if ids else [], {}
        for position, (_, names) in enumerate(holders):
            if all(map(names.__contains__, ids)):
                sizes[position] = len(names), sum(map(len, names.values())), sorted(names.values())
        return holders[min(sizes, key=sizes.__getitem__)][0] if sizes else None

    @cached_property
    def orders(self) -> list[tuple[Optimizer, list[str]]]:
        """Each optimizer with its parameters' names."""
        ids = ((each, list(map(id, _parameters(each)))) for each in self.optimizers)
        return [(each, _names(own, self.smallest_with(own))) for each, own in ids]


class Orders:
    """One Checkpointer's. It searches again only for another optimizer or other parameters, and keeps none alive."""

    def __init__(self) -> None:
        self._optimizers = WeakSet[Optimizer]()
        self._not_found = set[str]()
        self._models: dict[str, tuple[list[int], Callable[[], Module | None] | None]] = {}

    def notes(self, states: Mapping[str, Any], optimizers: Mapping[str, Optimizer]) -> dict[str, Note]:
        """Both are by name. `optimizers` lacks those of which the program gave only the `state_dict()`."""
        search, notes = Search(), dict[str, Note]()
        for name, state in states.items():
            notes |= self._note(name, optimizers.get(name), state, search)
        return notes

    def _note(self, name: str, optimizer: Optimizer | None, state: Any, search: Search) -> dict[str, Note]:
        if len(numbers_of(state)) < 2 or not state["state"]:
            return {}
        if optimizer is None and (optimizer := self._optimizer_of(name, state, search)) is None:
            return {}
        ids, (last_ids, model) = list(map(id, parameters_of(optimizer))), self._models.get(name, ([], None))
        if ids != last_ids or (model and model() is None):
            found = search.smallest_with(ids)
            self._models[name] = ids, (model := None if found is None else ref(found))
        names = _names(ids, model() if model else None)
        return {note_name(name): (ORDER, *names)} if len(names) == len(numbers_of(state)) else {}

    def _optimizer_of(self, name: str, state: Any, search: Search) -> Optimizer | None:
        if name not in self._not_found and not any(_has_given(each, state) for each in self._optimizers):
            self._optimizers.update(found := [each for each in search.optimizers if _has_given(each, state)])
            self._not_found |= set() if found else {name}
        return next((each for each in self._optimizers if _has_given(each, state)), None)


def saved_numbers(name: str, optimizer: Optimizer, state: Any, saved: Sequence[str], search: Search) -> dict[int, int]:
    """Return the number that each parameter had, by the one that it has. With other names, position decides."""
    ids = list(map(id, parameters_of(optimizer)))
    if sorted(names := _names(ids, search.smallest_with(ids))) != sorted(saved):
        return {}
    before = dict(zip(saved, numbers := numbers_of(state), strict=True))
    moved = {number: before[each] for number, each in zip(numbers, names, strict=True) if before[each] != number}
    if any(
        {moved.get(each, each) for each in group["params"]} != {*group["params"]} for group in state["param_groups"]
    ):
        refuse_reordered(name, saved, names)
    return moved


def optimizer_for(
    name: str, state: Any, saved: Sequence[str], is_held: Callable[[Any], bool], search: Search
) -> Optimizer | None:
    """Return the one that will load this `state_dict()`, if the state shows that. Raise if none has the saved order."""
    if len(saved) != len(numbers_of(state)):
        return None
    fitting = [(each, names) for each, names in search.orders if sorted(names) == sorted(saved)]
    beside = [(each, names) for each, names in fitting if all(map(is_held, _parameters(each)))]
    if (orders := [names for _, names in beside or fitting]) and list(saved) not in orders:
        refuse_reordered(name, saved, orders[0])
    return beside[0][0] if len(beside) == 1 else None


def _parameters(optimizer: Optimizer) -> list[torch.Tensor]:
    """One that a search has found may be half built, or only wrap another."""
    return [each for group in vars(optimizer).get("param_groups") or () for each in group.get("params", ())]


def _has_given(optimizer: Optimizer, state: Any) -> bool:
    """Torch's `state_dict()` has the very dicts in which the optimizer keeps each parameter's state."""
    own, parameters = vars(optimizer).get("state"), _parameters(optimizer)
    if not isinstance(own, dict) or len(parameters) != len(numbers := numbers_of(state)):
        return False
    return all(own.get(each) is state["state"].get(number) for each, number in zip(parameters, numbers, strict=True))


def _names(ids: list[int], model: Module | None) -> list[str]:
    names = {} if model is None else _names_in(model)
    return [names[each] for each in ids if each in names]


def _names_in(model: Module) -> dict[int, str]:
    """By each parameter's `id`. A tied one gets the name that sorts first."""
    with contextlib.suppress(Exception):  # It may be half built, or in use on another thread.
        pairs = [
            (f"{path}.{key}".removeprefix("."), id(each))
            for path, module in model.named_modules()
            for key, each in module._parameters.items()
            if each is not None
        ]
        return {identity: name for name, identity in sorted(pairs, reverse=True)}
    return {}
