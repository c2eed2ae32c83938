"""Shows Lightning's hooks the optimizers' states, which a step has apart from the rest of the checkpoint.

Few hooks look at them, so a state is made or read only when one does. What a hook leaves as it was is still saved and
restored in place.
"""

import json
from collections import OrderedDict
from collections.abc import Callable, Iterator, Mapping
from itertools import count
from typing import Any

import torch

from shardline import InvalidInputError, Pinned
from shardline.adapter import items_of
from shardline.torch.by_name import OTHER_STATE
from shardline.torch.optimizers import is_numbered
from shardline.torch.split_optimizers import stand_in_for_zero
from shardline.torch.template import TorchTemplate
from shardline.torch.tensors import PLAIN_TYPES, Sharder, bytes_of, parts_of

WITHOUT_MOMENTS = "shardline_without_moments"
"""Marks a state in which a hook has changed only other entries than "state". That one is left out."""
_DICT_METHODS = """__contains__ __delitem__ __eq__ __getitem__ __ior__ __iter__ __len__ __ne__ __or__ __repr__
__reversed__ __ror__ __setitem__ clear copy get items keys pop popitem setdefault update values"""


class ShownState(dict[str, Any]):
    """An optimizer's state, which fills itself at its first use."""

    _make: Callable[[], dict[str, Any]]
    _traces: dict[str, Any]
    was_used: bool
    is_changed: bool

    def __new__(cls, *arguments: Any, **keywords: Any) -> Any:
        """Code that maps a collection, as Lightning's does, calls its type with the new items."""
        return dict(*arguments, **keywords)

    @classmethod
    def of(cls, make: Callable[[], dict[str, Any]], is_changed: bool = False) -> "ShownState":
        """It `is_changed` from the start if a hook has changed it at the save."""
        state = dict.__new__(cls)
        state._make, state._traces, state.was_used, state.is_changed = make, {}, False, is_changed
        return state

    def fill(self) -> None:
        if not self.was_used:
            dict.update(self, state := self._make())
            self._traces, self.was_used = {key: list(_trace_of(each)) for key, each in state.items()}, True

    def changed_keys(self, left: Mapping[str, Any]) -> set[str]:
        """`left` is what the hooks have left in its place. New containers around the same leaves are no change."""
        if left is self and not self.was_used:
            return set()
        keys = self._traces.keys() | left.keys()
        return {key for key in keys if key not in left or not _is_as_traced(left[key], self._traces.get(key, []))}

    def __reduce_ex__(self, _: object) -> Any:
        """By default `torch.load` calls no other mapping's type."""
        return OrderedDict, (self.copy(),)


def _filling_first(name: str) -> Callable[..., Any]:
    def method(state: ShownState, *arguments: Any, **keywords: Any) -> Any:
        state.fill()
        return getattr(dict, name)(state, *arguments, **keywords)

    return method


for _name in _DICT_METHODS.split():
    setattr(ShownState, _name, _filling_first(_name))


def _trace_of(value: Any) -> Iterator[tuple[Any, Any]]:
    """Yield all that is in it, each with what a change in place would alter."""
    if isinstance(value, dict | list | tuple):
        yield None, [key for key, _ in items_of(value)]
        for _, item in items_of(value):
            yield from _trace_of(item)
    else:
        yield value, value._version if torch.is_tensor(value) else None


def _is_as_traced(value: Any, trace: list[tuple[Any, Any]]) -> bool:
    now = list(_trace_of(value))
    return len(now) == len(trace) and all(
        mark == old_mark if leaf is old else _is_only_moved(old, leaf) and old._version == old_mark
        for (leaf, mark), (old, old_mark) in zip(now, trace, strict=True)
    )


def _is_only_moved(old: Any, new: Any) -> bool:
    """Whether a hook has put the same tensor on another device."""
    if not (torch.is_tensor(old) and type(new) is type(old) and (old.dtype, old.shape) == (new.dtype, new.shape)):
        return False
    pair = [parts_of(each)[-1] for each in (old, new)]
    is_readable = all(type(each) in PLAIN_TYPES and each.layout == torch.strided and not each.is_meta for each in pair)
    return is_readable and pair[0].device != pair[1].device and torch.equal(*(bytes_of(each.cpu()) for each in pair))


class StatesToSave:
    """Those of one checkpoint. A hook on one rank may look, so none takes a collective to make."""

    def __init__(self, are_sharded: bool) -> None:
        self._are_sharded = are_sharded
        self._shown: dict[int, tuple[ShownState, bool]] = {}
        """By the `id` of each optimizer, with whether it has only this rank's part."""

    def show(self, optimizer: Any) -> ShownState:
        own = stand_in_for_zero("optimizers", optimizer, is_restoring=False)
        state = ShownState.of(lambda: _with_own_containers(own.state_dict()))
        self._shown[id(optimizer)] = state, own is not optimizer or self._are_sharded
        return state

    def settle(self, checkpoint: dict[str, Any], optimizers: list[Any]) -> None:
        """Leave in the checkpoint only what the hooks have changed."""
        shown, self._shown, states = self._shown, {}, checkpoint.get("optimizer_states", [])
        for number, (state, optimizer) in enumerate(zip(states, optimizers, strict=False)):
            if (isinstance(state, ShownState) and not state.was_used) or not state:
                states[number] = {}
            elif id(optimizer) in shown:
                states[number] = self._changes_in(state, *shown[id(optimizer)])

    def _changes_in(self, left: Any, shown: ShownState, is_part: bool) -> dict[str, Any]:
        if not shown.was_used:  # The hook has brought a state of its own.
            return {**left}
        if not (changed := shown.changed_keys(left)):
            return {}
        has_its_moments = "state" in left and "state" not in changed
        if self._are_sharded or (is_part and not has_its_moments):
            raise InvalidInputError(
                "A hook has changed `optimizer_states`, and this optimizer is split among the ranks and saved in "
                "place. Change the optimizer itself, or put what you add under a key of your own."
            )
        if has_its_moments:
            return {key: each for key, each in left.items() if key != "state"} | {WITHOUT_MOMENTS: True}
        return {**left}


def with_changes(changes: dict[str, Any], whole: dict[str, Any]) -> dict[str, Any]:
    """Return what a file has, given what `settle` has left and the optimizer's state, which some ranks may lack."""
    if WITHOUT_MOMENTS not in changes or not whole:
        return whole
    return {"state": whole["state"]} | {key: each for key, each in changes.items() if key != WITHOUT_MOMENTS}


def _with_own_containers(value: Any) -> Any:
    """A `state_dict()` has the optimizer's own dicts, which a hook that changes the checkpoint must not reach."""
    if type(value) is dict:
        return {key: _with_own_containers(each) for key, each in value.items()}
    return list(map(_with_own_containers, value)) if type(value) is list else value


class _Taker:
    def __init__(self, state: dict[str, Any]) -> None:
        self.state = state

    def state_dict(self) -> dict[str, Any]:
        return self.state

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.state = state


def read_state(pinned: Pinned, name: str) -> dict[str, Any]:
    """Return all of an optimizer's state as a file has it, with numbers for its parameters."""
    pinned.reader = pinned.reader._replace(may_differ={name})  # A file has the first rank's values too.
    contents, prefix = pinned.contents(), f"{name}.param_groups."
    lists = pinned.read_aside(each for each in contents.names_under(prefix) if each.endswith(".params")).values()
    keys = [names[0] for each in lists if isinstance(each, str) for names in json.loads(each)]
    # What only some ranks saved goes only to a state that has a place for it.
    places: dict[str, Any] = {key: {} for key in keys if contents.has_under(f"{name}.state.{key}.")}
    TorchTemplate(pinned, state := {name: (taker := _Taker({"state": places}))}, {}, Sharder(), None).restore(state)
    if is_numbered(saved := taker.state):
        return saved
    numbers, groups, entries = count(), list[Any](), dict[Any, Any]()
    for group in saved["param_groups"].values():
        members = {next(numbers): names[0] for names in json.loads(group["params"])}
        groups.append(group | {"params": list(members)})
        entries |= {number: saved["state"][key] for number, key in members.items() if key in saved["state"]}
    (others,) = saved.pop(OTHER_STATE, ({},))
    return saved | {"state": entries | others, "param_groups": groups}
