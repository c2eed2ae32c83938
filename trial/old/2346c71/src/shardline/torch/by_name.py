"""Stores an optimizer's state under its parameters' names, so that it fits any split of the layers.

PyTorch numbers the parameters of each optimizer from 0, so the stages of a pipeline would all have a `state.0`. Here a
parameter has the name of its entry in the rank's state, as in `optimizer.state.model.embed.weight.exp_avg`.

A parameter group is stored as `param_groups.<number>-<hash of its names>`. Ranks with the same group hold copies of
it, and ranks with other parameters do not collide. Its `params` is JSON, with a list of names for each parameter.
"""

import copy
import hashlib
import json
import operator
import re
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from functools import cached_property
from itertools import chain
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary, ref

import torch

from shardline import InvalidInputError
from shardline.adapter import SCALAR_TYPES, Contents, Tensor, outline_key
from shardline.torch.low_bit import is_low_bit
from shardline.torch.optimizers import (
    blank_option,
    blank_state,
    no_place,
    numbers_of,
    parameters_of,
    refuse_reordered,
)
from shardline.torch.outlines import LONE_ARRAY
from shardline.torch.searching import find_model, names_in
from shardline.torch.tensors import identity_of, parts_of
from shardline.torch.values import is_equal

ReadValues = Callable[[list[str]], Mapping[str, Any]]
"""Reads the plain values of these names from the checkpoint."""

_UNNAMED = "#"
"""Begins the name that is made up for a parameter which the state does not have."""
_OTHER_STATE = "shardline_other_state"
"""The entry for what an optimizer keeps in its `state` under keys that are not parameters."""
_MEMBERSHIP = "params", "param_names"


class Group(NamedTuple):
    key: str
    names: list[list[str]]
    """All the names of each parameter, since a tied one has several. Its state is stored under the first."""
    names_as_json: str

    @property
    def number(self) -> int:
        return int(self.key.partition("-")[0])


def name_groups(
    groups: Sequence[Sequence[Any]], tensors: Mapping[str, torch.Tensor], objects: Mapping[str, Any]
) -> list[Group]:
    """Look up each group's parameters among `tensors`. Those that share memory get only their own names, or none."""
    known = defaultdict(list)
    for name in sorted(tensors):
        known[identity_of(tensors[name])].append(name)
    found = [[[] if each is None else known[identity_of(each)] for each in group] for group in groups]
    holders = defaultdict[str, set[int]](set)
    for parameter, all_names in zip(chain(*groups), chain(*found), strict=True):
        if all_names:
            holders[all_names[0]].add(id(parameter))
    if shared := {name for name, held in holders.items() if len(held) > 1 and parts_of(tensors[name])[-1].numel()}:
        owners = {name: id(tensor) for name, tensor in tensors.items()} | _parameters_in(objects)
        for group, lists in zip(groups, found, strict=True):
            for position, all_names in enumerate(lists):
                if all_names and all_names[0] in shared:
                    lists[position] = [name for name in all_names if owners[name] == id(group[position])]
    named = []
    for number, names in enumerate(found):
        # A group with no names would hash alike on every pipeline stage, so hash all groups' names instead.
        digest = hashlib.blake2b(json.dumps(names if any(names) else found).encode(), digest_size=8).hexdigest()
        key = f"{number}-{digest}"
        names = [each or [f"{_UNNAMED}{key}-{position}"] for position, each in enumerate(names)]
        named.append(Group(key, names, json.dumps(names)))
    return named


def _parameters_in(objects: Mapping[str, Any]) -> dict[str, int]:
    """Return the `id` of each parameter of the modules in a state, by name."""
    return {
        f"{prefix}.{name}".replace("._checkpoint_wrapped_module.", "."): identity
        for prefix, each in objects.items()
        if isinstance(each, torch.nn.Module)
        for identity, name in names_in(each).items()
    }


def _order_of_unnamed(
    parameters: Iterable[Any], groups: list[Group], objects: Mapping[str, Any]
) -> dict[str, tuple[str, ...]]:
    """Return an entry like that of `order_in_model` for the modules' parameters that match no entry of the state."""
    pairs = zip(parameters, (names for group in groups for names in group.names), strict=True)
    unnamed = [id(parameter) for parameter, names in pairs if names[0].startswith(_UNNAMED)]
    known = {identity: name for name, identity in _parameters_in(objects).items()} if len(unnamed) > 1 else {}
    order = tuple(known[each] for each in unnamed if each in known)
    return {outline_key(order): order} if order else {}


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
        self._has_names = not all(name.startswith(_UNNAMED) for name in self._names)
        self._order = _order_of_unnamed(chain(*self._parameters), self._groups, objects)

    @classmethod
    def of(
        cls, optimizer: torch.optim.Optimizer, tensors: Mapping[str, torch.Tensor], objects: Mapping[str, Any]
    ) -> "Naming":
        naming = cls._latest.get(optimizer)
        if naming is None or not naming._is_current(optimizer, tensors):
            older, naming = naming, cls(optimizer, tensors, objects)
            if older and "_model" in vars(older) and older._has_parameters_of(optimizer):
                naming._model = older._model  # The search can take seconds.
            cls._latest[optimizer] = naming
        return naming

    def stored(self, state: Mapping[str, Any]) -> Mapping[str, Any]:
        """Return the `state_dict()` as it is saved: by name, or by position if the model is not in the state."""
        if not self._has_names:
            if not state["state"]:
                return state
            return {**state, **order_in_model(list(chain.from_iterable(self._parameters)), self._model)}
        others = dict(state["state"])
        pairs = zip(self._names, numbers_of(state), strict=True)
        stored = {**state, "state": {name: others.pop(number) for name, number in pairs if number in others}}
        stored["param_groups"] = {
            group.key: {**options, "params": group.names_as_json}
            for group, options in zip(self._groups, state["param_groups"], strict=True)
        }
        if others:
            stored[_OTHER_STATE] = (others,)  # A tuple is one plain value, so the keys come back with their types.
        if self._order and any(name.startswith(_UNNAMED) for name in stored["state"]):
            stored |= self._order
        return stored

    @cached_property
    def _model(self) -> ref[torch.nn.Module] | None:
        return find_model(list(chain.from_iterable(self._parameters)))

    def _is_current(self, optimizer: torch.optim.Optimizer, tensors: Mapping[str, torch.Tensor]) -> bool:
        if not self._has_parameters_of(optimizer) or list(tensors) != self._entries:
            return False
        # The same names may stand for other tensors now, as when a student and its teacher have changed places.
        for name, parameter in zip(self._names, chain.from_iterable(self._parameters), strict=True):
            entry = tensors.get(name, parameter)
            if entry is not parameter and identity_of(entry) != identity_of(parameter):
                return False
        return True

    def _has_parameters_of(self, optimizer: torch.optim.Optimizer) -> bool:
        if len(optimizer.param_groups) != len(self._parameters):
            return False
        pairs = zip(optimizer.param_groups, self._parameters, strict=True)
        return all(len(now["params"]) == len(old) and all(map(operator.is_, now["params"], old)) for now, old in pairs)


def order_in_model(parameters: list[torch.Tensor], model: ref[torch.nn.Module] | None) -> dict[str, tuple[str, ...]]:
    """Return the entry to save in an optimizer whose model is in the process, but not in the state.

    Its key depends on the names but not on their order, so a restore finds it unless some have been renamed.
    """
    module = model() if model else None
    known = {} if module is None else names_in(module)
    names = tuple(known.get(id(each), "") for each in parameters)
    return {outline_key(names): names} if known and all(names) else {}


def saved_group_keys(name: str, saved: Sequence[Tensor]) -> list[str]:
    """Return the keys of the optimizer's groups in a checkpoint, or none if that has it by position."""
    prefix = f"{name}.param_groups."
    keys = {each.name.removeprefix(prefix).partition(".")[0] for each in saved if each.name.startswith(prefix)}
    return sorted(key for key in keys if "-" in key and key.partition("-")[0].isdigit())


def optimizer_of_group(entry: str) -> str:
    """Return the optimizer's name if this entry of a checkpoint lists the parameters of a group by name, or else ""."""
    found = re.fullmatch(r"(.+)\.param_groups\.\d+-[0-9a-f]+\.params", entry)
    return found[1] if found else ""


class NamedTarget:
    """Restores an optimizer that was stored by name. The caller fills `stored`, and then asks for `state_dict`."""

    def __init__(
        self,
        name: str,
        state: dict[str, Any],
        optimizer: torch.optim.Optimizer | None,
        tensors: Mapping[str, torch.Tensor],
        saved: Sequence[Tensor],
        read_values: ReadValues,
        contents: Contents,
        objects: Mapping[str, Any],
    ) -> None:
        """`optimizer` is None if the program gave only its `state_dict()`."""
        self._name, self._state, self._numbers = name, state, numbers_of(state)
        self._contents = contents
        parameters: list[Any] = parameters_of(optimizer) if optimizer else [None] * len(self._numbers)
        remaining = iter(parameters)
        self._groups = name_groups(
            [[next(remaining) for _ in each["params"]] for each in state["param_groups"]], tensors, objects
        )
        self.order = _order_of_unnamed(parameters, self._groups, objects)
        keys = saved_group_keys(name, saved)
        self._has_positions_too = any(each.name == f"{name}.param_groups.0.params" for each in saved)
        self._saved_names = self._find_saved_names(keys, saved, read_values)
        held = [state["state"].get(number, {}) for number in self._numbers]
        owners = dict(zip(self._saved_names, zip(parameters, held, strict=True), strict=True))
        self.stored = {**state, "state": blank_state(name, optimizer, owners, saved)}
        last = dict(zip(self._saved_names, self._numbers, strict=True))
        self._untied = {
            number: _moments_like(parameter, own, self.stored["state"].get(saved_name, {}))
            for number, saved_name, parameter, own in zip(
                self._numbers, self._saved_names, parameters, held, strict=True
            )
            if number != last[saved_name]
        }
        """Parameters that were tied may be sharded differently now, so each reads the saved moments for itself."""
        self.stored["param_groups"] = {key: self._blank_group(key, saved) for key in keys}
        self._left_out = self._groups_left_out(keys, read_values)
        """Their lists of parameters are not asked for, so the restore reports them with all that it passes over."""
        for key in self._left_out:
            del self.stored["param_groups"][key]["params"]
        if any(each.name == f"{name}.{_OTHER_STATE}" for each in saved):
            self.stored[_OTHER_STATE] = (state["state"],)  # Tensors that it has already are filled in place.

    def untied_moments(self) -> Iterator[tuple[str, torch.Tensor]]:
        """Yield more tensors to fill, with the names of the entries in `stored` whose values they get."""
        for number, saved_name in zip(self._numbers, self._saved_names, strict=True):
            for key, moment in self._untied.get(number, {}).items():
                yield f"{self._name}.state.{saved_name}.{key}", moment

    def state_dict(self) -> dict[str, Any]:
        """Return what the optimizer can load. Raise if one of its parameters or groups has no counterpart."""
        stored = dict(self.stored)
        saved = [
            self._left_out.get(key) or self._parse(key, options["params"])
            for key, options in stored["param_groups"].items()
        ]
        sources = [self._sources_of(group, saved) for group in self._groups]
        (entries,) = stored.pop(_OTHER_STATE, ({},))
        for number, name in zip(self._numbers, self._saved_names, strict=True):
            if name in stored["state"]:
                entries[number] = stored["state"][name]
                if (own := self._untied.get(number)) is not None:  # It must share no state with the other parameter.
                    in_their_place = {id(entries[number][key]): own[key] for key in own if key in entries[number]}
                    entries[number] = copy.deepcopy(entries[number], in_their_place)
        groups = [
            self._restored_group(group, present, [source for source, _ in found], saved)
            for group, present, found in zip(self._groups, self._state["param_groups"], sources, strict=True)
        ]
        _share_as_before(groups, self._state["param_groups"])
        return stored | {"state": entries, "param_groups": groups}

    def _parse(self, key: str, names_as_json: str) -> Group:
        """A parameter counts as renamed only if its state is, or it would be matched and get no moments."""
        saved_as = self._contents.saved_name(f"{self._name}.param_groups.{key}.params").rpartition(".param_groups.")[0]
        names = [
            [self._contents.new_name(f"{saved_as}.state.{name}").removeprefix(f"{self._name}.state.") for name in each]
            for each in json.loads(names_as_json)
        ]
        return Group(key, names, names_as_json)

    def _find_saved_names(self, keys: list[str], saved: Sequence[Tensor], read_values: ReadValues) -> list[str]:
        """Return the name under which each parameter's state was stored, if it had any.

        The saved groups have the answer, but hosts cannot share blocks in a read that comes before the main one. So
        this reads them only if a group has changed, and one of its parameters has no state under its own names.
        """
        with_state = {each.name.removeprefix(f"{self._name}.state.").rpartition(".")[0] for each in saved}
        if all(_is_found(group, keys, with_state) for group in self._groups):
            lists = [names for group in self._groups for names in group.names]
            return [next((name for name in names if name in with_state), names[0]) for names in lists]
        groups = self._read_groups(keys, read_values)
        return [name for group in self._groups for _, name in self._sources_of(group, groups)]

    def _read_groups(self, keys: list[str], read_values: ReadValues) -> list[Group]:
        values = read_values([f"{self._name}.param_groups.{key}.params" for key in keys])
        return [self._parse(key, values[f"{self._name}.param_groups.{key}.params"]) for key in keys]

    def _groups_left_out(self, keys: list[str], read_values: ReadValues) -> dict[str, Group]:
        """If the optimizer has fewer groups than it had, return the saved ones of which it has no parameter."""
        if all(int(key.partition("-")[0]) < len(self._groups) for key in keys):
            return {}
        groups = self._read_groups(keys, read_values)
        used = {source.key for group in self._groups for source, _ in self._sources_of(group, groups)}
        used |= {key for key, options in self.stored["param_groups"].items() if len(options) == 1}  # None may be empty.
        return {each.key: each for each in groups if each.names and each.key not in used}

    def _sources_of(self, group: Group, saved: list[Group]) -> list[tuple[Group, str]]:
        """Return, for each parameter, the saved group that had it and the name under which its state was stored."""
        saved = [each for each in saved if each.key == group.key] or saved
        known = {name: (each, names[0]) for each in saved for names in each.names for name in names}
        alike = [each for each in saved if each.number == group.number]
        present = {name for each in self._groups for names in each.names for name in names}
        is_unique, sources = len(alike) == 1 and not self._has_positions_too, []
        for position, names in enumerate(group.names):
            source = next((known[name] for name in names if name in known), None)
            # Position decides only where one side has no name, and only if all ranks saved the same group.
            if source is None and is_unique and len(alike[0].names) == len(group.names):
                there = alike[0].names[position]
                if there[0].startswith(_UNNAMED) or (names[0].startswith(_UNNAMED) and present.isdisjoint(there)):
                    source = alike[0], there[0]
            if source is None:
                what = "a parameter that is not in the state" if names[0].startswith(_UNNAMED) else repr(names[0])
                raise InvalidInputError(
                    f"Group {group.number} of {self._name!r} has {what}, and the saved optimizer has no match for "
                    "that. Put the model in the state too, and add new parameters to the optimizer after the restore."
                )
            sources.append(source)
        return sources

    def _blank_group(self, key: str, saved: Sequence[Tensor]) -> dict[str, Any]:
        prefix, group = f"{self._name}.param_groups.{key}.", dict[str, Any]()
        for each in saved:
            if each.name.startswith(prefix) and not each.name.endswith(LONE_ARRAY[0]):
                option, is_nested, _ = each.name.removeprefix(prefix).partition(".")
                like = [present[option] for present in self._state["param_groups"] if option in present]
                if is_nested and not like:
                    raise no_place(each.name, "a fresh optimizer cannot be given nested options.")
                group[option] = copy.deepcopy(like[0]) if is_nested else blank_option(each, saved, *like[:1])
        return group

    def _restored_group(self, group: Group, present: Any, sources: list[Group], saved: list[Group]) -> dict[str, Any]:
        """A group takes its options from the saved groups that had its parameters, which must agree."""
        stored = self.stored["param_groups"]
        alike = [each for each in saved if each.number == group.number]
        origins = [stored[key] for key in sorted({each.key for each in sources or alike[:1]})] or [{}]
        options = {option: value for option, value in origins[0].items() if option not in _MEMBERSHIP}
        for other in origins[1:]:
            for option in sorted((options.keys() | other.keys()) - {*_MEMBERSHIP}):
                if not is_equal(options.get(option), other.get(option)):
                    raise InvalidInputError(
                        f"Group {group.number} of {self._name!r} has parameters that were saved with {option}="
                        f"{options.get(option)!r} and with {other.get(option)!r}. Put them in separate groups."
                    )
        # A scheduler lists its rates by group number, so a group that has moved would get another group's rate.
        rates = [stored[each.key].get("initial_lr") for each in alike]
        if "initial_lr" in options and not any(is_equal(options["initial_lr"], rate) for rate in rates):
            raise InvalidInputError(
                f"The parameters in group {group.number} of {self._name!r} were saved in group {sources[0].number}, "
                "so a scheduler would give them the wrong learning rate. Give the groups the order that they had."
            )
        if group.names and group.names[0][0].startswith(_UNNAMED):
            refuse_reordered(self._name, origins[0].get("param_names", []), present.get("param_names", []))
        for option, value in options.items():
            if isinstance(value, torch.Tensor) and isinstance(present.get(option), torch.Tensor):
                options[option] = value.to(present[option].device)
        return {**present, **copy.deepcopy(options)}


def _moments_like(
    parameter: torch.Tensor | None, own: Mapping[Any, Any], entries: Mapping[Any, Any]
) -> dict[Any, torch.Tensor]:
    """They begin as copies of the parameter's `own`, since `resize` leaves new rows as they are."""
    if parameter is None:
        return {}
    moments = {
        key: torch.zeros_like(parameter, dtype=each.dtype)
        for key, each in entries.items()
        if isinstance(each, torch.Tensor) and not is_low_bit(each) and key != "step" and each.shape == parameter.shape
    }
    for key, moment in moments.items():
        if type(old := own.get(key)) is type(moment) and old.shape == moment.shape:
            moment.copy_(old)
    return moments


def _share_as_before(restored: list[dict[str, Any]], present: list[dict[str, Any]]) -> None:
    """Groups that hold one object, as a rate that is a tensor, go on sharing it if their saved values are equal."""
    shared: defaultdict[int, list[Any]] = defaultdict(list)
    for group, before in zip(restored, present, strict=True):
        for option, old in before.items():
            if option not in _MEMBERSHIP and type(old) not in SCALAR_TYPES and group[option] is not old:
                new, known = group[option], shared[id(old)]
                group[option] = next((each for each in known if is_equal(each, new)), new)
                if group[option] is new:
                    known.append(new)


def _is_found(group: Group, keys: Container[str], with_state: Container[str]) -> bool:
    return group.key in keys or all(any(name in with_state for name in names) for names in group.names)
