"""Stores an optimizer's state under its parameters' names, so that it fits any split of the layers.

PyTorch numbers the parameters of each optimizer from 0, so the stages of a pipeline would all have a `state.0`. Here a
parameter has the name of its entry in the rank's state, as in `optimizer.state.model.embed.weight.exp_avg`.

A parameter group is stored as `param_groups.<number>-<hash of its names>`. Ranks with the same group hold copies of
it, and ranks with other parameters do not collide. Its `params` is JSON, with a list of names for each parameter.
"""

import hashlib
import json
import operator
import re
from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import chain
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

import torch

from shardline.torch.modules import parameter_names
from shardline.torch.optimizers import numbers_of
from shardline.torch.tensors import extent_of, parts_of

UNNAMED = "#"
"""Begins the name that is made up for a parameter which the state does not have."""
OTHER_STATE = "shardline_other_state"
"""The entry for what an optimizer keeps in its `state` under keys that are not parameters."""


class Group(NamedTuple):
    key: str
    number: int
    names: list[list[str]]
    """All the names of each parameter, since a tied one has several. Its state is stored under the first."""
    names_as_json: str = ""


def name_groups(
    groups: Sequence[Sequence[Any]], tensors: Mapping[str, torch.Tensor], objects: Mapping[str, Any]
) -> list[Group]:
    """Look up each group's parameters among `tensors`. Those that share memory get only their own names, or none."""
    known = defaultdict(list)
    for name in sorted(tensors):
        known[extent_of(tensors[name])].append(name)
    found = [[[] if each is None else known[extent_of(each)] for each in group] for group in groups]
    holders = defaultdict[str, set[int]](set)
    for parameter, all_names in zip(chain(*groups), chain(*found), strict=True):
        if all_names:
            holders[all_names[0]].add(id(parameter))
    shared = {name for name, held in holders.items() if len(held) > 1 and parts_of(tensors[name])[-1].numel()}
    if shared or not all(chain(*found)):  # A hook may have put a copy of a parameter in its module's state.
        own = defaultdict(list)
        for name, owner in sorted(
            ({name: id(each) for name, each in tensors.items()} | parameter_names(objects)).items()
        ):
            own[owner].append(name)
        for group, lists in zip(groups, found, strict=True):
            for position, all_names in enumerate(lists):
                if not all_names or all_names[0] in shared:
                    lists[position] = own[id(group[position])]
    named = []
    for number, names in enumerate(found):
        # A group with no names would hash alike on every pipeline stage, so hash all groups' names instead.
        digest = hashlib.blake2b(json.dumps(names if any(names) else found).encode(), digest_size=8).hexdigest()
        key = f"{number}-{digest}"
        names = [each or [f"{UNNAMED}{key}-{position}"] for position, each in enumerate(names)]
        named.append(Group(key, number, names, json.dumps(names)))
    return named


class Naming:
    """The names of one optimizer's parameters. Looking them up takes milliseconds, so saves share the result."""

    _latest: WeakKeyDictionary[torch.optim.Optimizer, "Naming"] = WeakKeyDictionary()

    def __init__(
        self, optimizer: torch.optim.Optimizer, tensors: Mapping[str, torch.Tensor], objects: Mapping[str, Any]
    ) -> None:
        self._parameters = [list(group["params"]) for group in optimizer.param_groups]
        self._entries = list(tensors)
        self._groups = name_groups(self._parameters, tensors, objects)
        self._names = [names[0] for group in self._groups for names in group.names]
        named = zip(self._names, chain.from_iterable(self._parameters), strict=True)
        self.unsaved = {name: each for name, each in named if name not in tensors and not name.startswith(UNNAMED)}
        """The parameters that their modules save in another form, such as a view for each expert."""
        self._has_names = not all(name.startswith(UNNAMED) for name in self._names)

    @classmethod
    def of(
        cls, optimizer: torch.optim.Optimizer, tensors: Mapping[str, torch.Tensor], objects: Mapping[str, Any]
    ) -> "Naming":
        naming = cls._latest.get(optimizer)
        if naming is None or not naming._is_current(optimizer, tensors):
            naming = cls._latest[optimizer] = cls(optimizer, tensors, objects)
        return naming

    def stored(self, state: Mapping[str, Any]) -> Mapping[str, Any]:
        """Return the `state_dict()` as it is saved: by name, or by position if the model is not in the state."""
        if not self._has_names:
            return state
        names, entries = dict(zip(numbers_of(state), self._names, strict=True)), state["state"]
        others = {key: entries[key] for key in entries if key not in names}
        stored = {**state, "state": {names[key]: entries[key] for key in entries if key in names}}
        stored["param_groups"] = {
            group.key: {**options, "params": group.names_as_json}
            for group, options in zip(self._groups, state["param_groups"], strict=True)
        }
        if others:
            stored[OTHER_STATE] = (others,)  # A tuple is one plain value, so the keys come back with their types.
        return stored

    def _is_current(self, optimizer: torch.optim.Optimizer, tensors: Mapping[str, torch.Tensor]) -> bool:
        if not self._has_parameters_of(optimizer) or list(tensors) != self._entries:
            return False
        # The same names may stand for other tensors now, as when a student and its teacher have changed places.
        for name, parameter in zip(self._names, chain.from_iterable(self._parameters), strict=True):
            entry = tensors.get(name, parameter)
            if entry is not parameter and extent_of(entry) != extent_of(parameter):
                return False
        return True

    def _has_parameters_of(self, optimizer: torch.optim.Optimizer) -> bool:
        if len(optimizer.param_groups) != len(self._parameters):
            return False
        pairs = zip(optimizer.param_groups, self._parameters, strict=True)
        return all(len(now["params"]) == len(old) and all(map(operator.is_, now["params"], old)) for now, old in pairs)


def optimizer_of_group(entry: str) -> str:
    """Return the optimizer's name if this entry of a checkpoint lists the parameters of a group by name, or else ""."""
    found = re.fullmatch(r"(.+)\.param_groups\.\d+-[0-9a-f]+\.params", entry)
    return found[1] if found else ""
