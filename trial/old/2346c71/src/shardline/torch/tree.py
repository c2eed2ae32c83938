"""A PyTorch state as the flat one that the worker's library takes, and the way back.

Names are those that DCP gives, so checkpoints can pass between the two. The exceptions are a list of plain dicts, which
is one value here, and an optimizer beside its model, which `by_name` describes.
"""

from collections.abc import Callable, Collection, Container, Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import chain, filterfalse
from typing import Any, cast

import numpy as np
import torch
from torch.nn.parameter import is_lazy

from shardline import InvalidInputError, Keyed, PerRank, Shard, State
from shardline.adapter import (
    PER_RANK,
    SCALAR_TYPES,
    AnyCopy,
    Contents,
    Filled,
    Tensor,
    by_full_name,
    gains_keys,
    is_outline,
    outline_key,
    require_saved_keys,
    same_name_error,
)
from shardline.torch.aliases import refuse_different_objects, refuse_different_values, refuse_different_wrappers
from shardline.torch.by_name import NamedTarget, Naming, ReadValues, order_in_model, saved_group_keys
from shardline.torch.extra_state import is_no_pickle, names_of_other_modules, require_safe_extra_state
from shardline.torch.first_step import forget_first_step, watch_first_step
from shardline.torch.low_bit import is_low_bit, low_bit_parts
from shardline.torch.optimizers import (
    PARAMETER_ORDER,
    blank,
    irregular_entries,
    is_numbered,
    is_optimizer_state,
    load_state_dict_uncast,
    no_place,
    numbers_of,
    parameter_order,
    parameters_of,
    refuse_reordered,
    refuse_reordered_groups,
    shape_by_position,
)
from shardline.torch.outlines import (
    LONE_ARRAY,
    OWN_FORM,
    PLAIN_MAPPINGS,
    Regrown,
    blank_array,
    branches_of,
    has_only_empty_dicts,
    has_saved_leaves,
    is_extra_state,
    is_of_another_rank,
    is_replaceable,
    order_of,
    outline_of,
    places_in,
    regrown,
    reorder,
    room_for,
)
from shardline.torch.searching import find_model
from shardline.torch.tensors import Sharder, data_of, name_of
from shardline.torch.values import from_plain, to_plain
from shardline.torch.wholes import may_be_whole, settle_whole

_LEAVES = torch.Tensor, np.ndarray, Shard, PerRank, Keyed
ReadOwn = Callable[[str], str | None]
"""Reads this rank's PerRank value. It gives "" if the rank saved none, and None if the world size has changed."""


class Tree:
    """A state as it is saved. Without a `sharder`, its tensors stay as they are in `flat`, for the `Locator`."""

    def __init__(self, state: State, sharder: Sharder | None = None) -> None:
        if not isinstance(state, Mapping):
            raise InvalidInputError(f"The state must be a dict, and is a {type(state).__name__}.")
        self.flat: dict[str, Any] = {}
        self.tensors: dict[str, torch.Tensor] = {}
        self.shards: dict[str, list[Shard]] = {}
        """The entries that the program gave as Shards."""
        self.shard_storages: list[tuple[str, torch.UntypedStorage]] = []
        """For each of those Shards whose data is a tensor, its name and that tensor's storage."""
        self.objects: dict[str, Any] = {}
        """Those whose `state_dict()` was taken."""
        self._numbered: dict[str, tuple[Any, Any]] = {}
        """Optimizers that number their parameters, with their state. They are visited last, when names are known."""
        self._sharder = sharder
        self._visit_entries("", state)
        self._visit_optimizers(dict(self.tensors))

    def _visit(self, name: str, value: Any) -> None:
        if isinstance(value, torch.Tensor):
            if is_low_bit(value):
                self._visit_low_bit(name, value)
                return
            self.tensors[name] = value
            self._add(name, self._sharder.shards(name, value) if self._sharder else value)
        elif type(value) is dict:  # An optimizer has one for each parameter, and the tests below are slow.
            self._enter(name, value)
        elif isinstance(value, np.ndarray):
            self._add(name, value)
            if is_extra_state(name) or name.rsplit(".", 3)[-3:-2] == ["param_groups"]:
                self._add_outline(name, value, LONE_ARRAY)
        elif _is_array(value):
            shards = [value] if isinstance(value, Shard) else value
            self.shards[name] = [self._viewed(name, each) for each in shards]
            self._add(name, self.shards[name])
        elif isinstance(value, PerRank):
            self._add(name, self._per_rank(name, value))
        elif entries := by_full_name(name, value):
            self._visit_keyed(name, entries)
        elif is_stateful(value):
            self._visit(name, self._state_of(name, value))
        elif self._is_branch(name, value):
            self._enter(name, value)
        else:
            self._add(name, self._plain(name, value))

    def _viewed(self, name: str, shard: Shard) -> Shard:
        """A program may give a Shard whose data is a tensor."""
        if not isinstance(shard.data, torch.Tensor):
            return shard
        data = data_of(name, shard.data)
        self.shard_storages.append((name, shard.data.untyped_storage()))
        return Shard(data, shard.global_shape, shard.offset, shard.replica, shard.replicas)

    def _visit_low_bit(self, name: str, tensor: torch.Tensor) -> None:
        for part in low_bit_parts(tensor):
            self.tensors[full_name := f"{name}.{part.attribute}"] = part.local
            self._add(full_name, self._sharder.shards(full_name, part) if self._sharder else part)

    def _visit_keyed(self, name: str, entries: list[tuple[str, Keyed]]) -> None:
        for full_name, keyed in entries:
            self._add(full_name, AnyCopy(self._per_rank(full_name, PerRank(keyed.value)).value, name))

    def _is_branch(self, name: str, value: Any) -> bool:
        """A list of plain values and plain dicts is one value, so it comes back at any length. So is any tuple."""
        if isinstance(value, list):
            return _holds_leaves(value) or (_is_fixed_list(name) and _holds_dicts(value))
        return isinstance(value, Mapping)

    def _enter(self, name: str, branch: Any) -> None:
        self._visit_entries(f"{name}.", branch)
        if is_extra_state(name):
            self._add_outline(name, branch, outline := outline_of(branch))
            if outline and has_only_empty_dicts(branch):
                self._add_outline(name, branch, (OWN_FORM, PerRank(outline[0])))
        elif type(branch) is not dict and self._keeps_order(name):
            self._add_outline(name, branch, order_of(branch))

    def _keeps_order(self, name: str) -> bool:
        """The program's own dicts stay as it made them. Extra state and optimizer state have whole outlines."""
        while name and name not in self.objects and not is_extra_state(name):
            name = name.rpartition(".")[0]
        return name in self.objects and name not in self._numbered

    def _add_outline(self, name: str, branch: Any, outline: tuple[str, Any] | None) -> None:
        if outline:
            self._add(f"{name}.{outline[0]}", outline[1])

    def _visit_entries(self, prefix: str, branch: Any) -> None:
        for key, item in _items(branch):
            self._visit(f"{prefix}{key}", item)

    def _add(self, name: str, leaf: object) -> None:
        if name in self.flat:
            raise same_name_error(name)
        self.flat[name] = leaf

    def _state_of(self, name: str, stateful: Any) -> Any:
        if self.objects.setdefault(name, stateful) is not stateful:
            raise same_name_error(name)
        if _has_only_torch_s_state_dict(stateful):
            return stateful.state_dict(keep_vars=True)  # Detaching every DTensor would take longer than all else here.
        if is_stateful(state := stateful.state_dict()):
            kind = type(state).__name__
            raise InvalidInputError(
                f"The `state_dict()` of {name!r} is a {kind}. Return its state, or put it in a dict."
            )
        return self._unless_numbered(name, stateful, state)

    def _unless_numbered(self, name: str, stateful: Any, state: Any) -> Any:
        is_usual = isinstance(stateful, torch.optim.Optimizer) and is_numbered(state)
        if not is_usual or len(numbers_of(state)) != len(parameters_of(stateful)):
            return state
        self._numbered[name] = stateful, state
        return {}

    def _visit_optimizers(self, tensors: dict[str, torch.Tensor]) -> None:
        for name, (optimizer, state) in list(self._numbered.items()):
            if not state["state"]:
                watch_first_step(optimizer)
            self._enter(name, stored := Naming.of(optimizer, tensors, self.objects).stored(state))
            for owner in irregular_entries(stored["state"]):
                entries = stored["state"][owner]
                self._add_outline(f"{name}.state.{owner}", entries, outline_of(entries))

    def _per_rank(self, name: str, wrapper: PerRank) -> PerRank:
        value = wrapper.value
        return PerRank(to_plain(name, value.state_dict() if is_stateful(value) else value))

    def _plain(self, name: str, value: Any) -> Any:
        return to_plain(name, value)


class TreeOutline(Tree):
    """For `prepare` when there is nothing to restore. Asking a fresh optimizer for its state can change it."""

    def _state_of(self, name: str, stateful: Any) -> Any:
        state = stateful.state_dict() if isinstance(stateful, torch.nn.Module) else {}
        return {key: value for key, value in state.items() if not is_lazy(value)}

    def _per_rank(self, name: str, wrapper: PerRank) -> PerRank:
        return PerRank(None)


class Template(Tree):
    """A state to be filled. Tensors are filled in place, and `settle` does the rest."""

    def __init__(
        self, state: State, sharder: Sharder, contents: Contents, read_values: ReadValues, read_own: ReadOwn
    ) -> None:
        self._state, self._read_own = state, read_own
        self.parts: dict[str, tuple[set[str], int]] = {}
        """For extra state that has only some of its saved leaves, those leaves and the number of all."""
        self._contents, self._checkpoint = contents.under, contents
        self._missing: Container[str] = ()
        self._may_cast = False
        self._read_values = read_values
        self._state_dicts: dict[str, Any] = {}
        self._branches: dict[str, Any] = {}
        self._entered: dict[tuple[str, int], Any] = {}
        """The branches by name and `id`. A name alone may be a plain value's too, as with the keys 0 and "0"."""
        self._saved_of_objects: set[str] = set()
        self._saved_of_short_branches: set[str] = set()
        self._orders: dict[str, Sequence[str | None]] = {}
        """The present order of an optimizer's parameters, under the name of the entry that has the saved one."""
        self._named: dict[str, NamedTarget] = {}
        self._values: set[str] = set()
        self._wholes: set[tuple[str, int]] = set()
        """By name and `id`, the arrays, lists and dicts that DCP saved as one value."""
        self._wrappers: dict[str, Any] = {}
        self._keyed_prefixes: list[str] = []
        self._stand_ins: dict[str, Any] = {}
        """What is filled in place of an entry that has not yet got the form in which it was saved."""
        self._stood_in_for: dict[str, Any] = {}
        """The branches within those entries, which the rest of the state may share."""
        self._key_orders: dict[tuple[str, int], str] = {}
        self._arrays_for_empty_lists: set[str] = set()
        self._never_unpickled: set[str] = set()
        self._after_loading: list[Callable[[], None]] = []
        super().__init__(state, sharder)
        self._filled = Filled(self._arrays())
        for name, branch in self._branches.items():
            if gains_keys(branch):  # A sibling with a dot in its key may have names under this one.
                saved = {each.name: each for each in self._contents(f"{name}.")}
                require_saved_keys(name, branch, [saved[each] for each in sorted(self._unasked(set(saved)))])
        unasked = {name for name in self._unasked(self._saved_of_objects) if not name.endswith(PARAMETER_ORDER)}
        for name in sorted(unasked):
            self._require_optional(name)
        self.passed_over = sorted(unasked | self._unasked(self._saved_of_short_branches) | self._arrays_for_empty_lists)
        """What objects, lists and empty dicts do not ask for now. Other ranks may, as the stages of a pipeline do."""

    def divide(self, names: Container[str]) -> None:
        """Of the extra state with these names, the rank is to get only the keys that it has."""
        for name in self.parts:
            self._stand_ins[name].is_divided = name in names

    def settle(self, missing: Collection[str] = (), may_cast: bool = False) -> None:
        """The entries that were `missing` from the checkpoint keep their values."""
        self._missing, self._may_cast = set(missing), may_cast
        entered = set(map(id, self._branches.values()))
        shared = {name: branch for name, branch in self._stood_in_for.items() if id(branch) in entered}
        refuse_different_values(self._branches | shared, self._values.difference(missing), self.flat)
        refuse_different_objects(self.objects, self._values, self.flat)
        refuse_different_wrappers(
            {name: self._wrappers[name] for name in self._wrappers if name not in self._missing}, self.flat
        )
        for name, branch in self._branches.items():
            refuse_reordered_groups(name, branch, self.flat)
        for name, order in self._orders.items():
            refuse_reordered(name.rpartition(".")[0], self.flat[name], order)
        for name, owner in self.objects.items():
            self._never_unpickled |= names_of_other_modules(name, owner)
        self._settle_branch("", self._state)
        for finish in self._after_loading:
            finish()
        require_safe_extra_state("", self._state, self._never_unpickled)

    def _visit(self, name: str, value: Any) -> None:
        if is_extra_state(name) and name not in self.objects:
            self._make_room_for_extra_state(name, value)
            if is_no_pickle(value):
                self._never_unpickled.add(name)
        elif isinstance(value, np.ndarray | list | dict) and self._was_saved_whole(name) and may_be_whole(value):
            if not (isinstance(value, np.ndarray) or value):
                self._saved_of_short_branches.add(name)
            elif not self._was_placeholder(name):
                self._wholes.add((name, id(value)))
                self._add(name, self._plain(name, None))
                return
        super()._visit(name, self._stand_ins.get(name, value))

    def _make_room_for_extra_state(self, name: str, value: Any) -> None:
        """`set_extra_state` takes whatever `get_extra_state` gave. A program's own dict stays if it fits."""
        saved, owner = [each for each in self._contents(f"{name}.") if each.name != f"{name}.{OWN_FORM}"], name
        saved = (own_form := self._own_form(name, value, saved)) or saved
        # Another rank may have saved None, where this one saved a dict.
        has_entries = any(branches_of(name, value)) and not all(is_outline(each.name) for each in saved)
        if (whole := self._checkpoint.get(name)) and not (has_entries or own_form):
            if is_replaceable(value):
                was_array = self._checkpoint.get(f"{name}.{LONE_ARRAY[0]}") and not isinstance(value, torch.Tensor)
                make: Any = blank_array if was_array else blank
                self._stand_ins[name] = room_for(whole, value, make, self._checkpoint)
            return
        while owner and owner not in self.objects and not hasattr(self._branches.get(owner), "_metadata"):
            owner = owner.rpartition(".")[0]
        may_replace = owner or not has_saved_leaves(name, value, saved)
        if may_replace and (grown := regrown(name, value, saved, blank, self._checkpoint)) is not None:
            self._stand_ins[name] = grown
            self._stood_in_for.update(branches_of(name, value))
            all_paths = set(filterfalse(is_outline, (each.name.removeprefix(f"{name}.") for each in saved)))
            if (paths := places_in(value, all_paths)) and paths != all_paths:
                grown.own = paths | {path[1:] for path, _ in branches_of("", value)}
                self.parts[name] = paths, len(all_paths)

    def _own_form(self, name: str, value: Any, saved: list[Tensor]) -> list[Tensor]:
        """If the ranks saved different forms with no leaves, return this rank's outline. No name tells which it is."""
        whole, forms = self._checkpoint.get(name), {each.name: each for each in saved}
        if len(forms) + bool(whole) < 2 or not all(map(is_outline, forms)):
            return []
        key = self._read_own(entry) if self._checkpoint.get(entry := f"{name}.{OWN_FORM}") else None
        own = f"{name}.{outline_key([]) if key == '' and not whole else key}"
        if own in forms:
            outlines = {each: outline[0] for each, outline in self._read_values(list(forms)).items()}
            if not is_of_another_rank(value, outlines[own], outlines.values()):
                return [forms[own]]
        return []

    def _was_saved_whole(self, name: str) -> bool:
        saved = self._checkpoint.get(name)
        return saved is not None and not (saved.is_array or saved.dtype == PER_RANK or self._contents(f"{name}."))

    def _was_placeholder(self, name: str) -> bool:
        """Whether something like None stood where a branch is now, whose entries may be skipped as missing."""
        may_skip = self._checkpoint.skips_missing
        return may_skip and not isinstance(self._read_values([name])[name], np.ndarray | list | dict)

    def _add_outline(self, name: str, branch: Any, outline: tuple[str, Any] | None) -> None:
        """Ask for an OrderedDict's order, if it was saved with the keys that it has now."""
        if outline and self._checkpoint.get(entry := f"{name}.{outline[0]}") and outline == order_of(branch):
            self._key_orders[name, id(branch)] = entry
            self._add(entry, None)

    def _unasked(self, saved: set[str]) -> set[str]:
        """The other keys of a Keyed are left out on purpose, so they do not count."""
        keyed = tuple(self._keyed_prefixes)
        return {name for name in saved - self.flat.keys() if not (is_outline(name) or name.startswith(keyed))}

    def _arrays(self) -> Iterator[Any]:
        for leaf in self.flat.values():
            if isinstance(leaf, np.ndarray):
                yield leaf
            elif isinstance(leaf, list) and _is_array(leaf):
                yield from (shard.data for shard in leaf)

    def _fitted_like(self, parameter: str, tensors: Mapping[str, torch.Tensor], saved: Tensor) -> Tensor:
        """A moment that was saved with its parameter's shape and dtype takes those that the parameter has now."""
        if parameter not in tensors or not saved.is_array or saved.name.endswith(".step"):
            return saved
        was = next((each for each in self._contents(parameter) if each.name == parameter), None)
        if was is None or was.shape != saved.shape:
            return saved
        now = tensors[parameter]
        return Tensor(saved.name, name_of(now.dtype) if saved.dtype == was.dtype else saved.dtype, tuple(now.shape))

    def _visit_optimizers(self, tensors: dict[str, torch.Tensor]) -> None:
        for name, (optimizer, state) in list(self._numbered.items()):
            if saved := self._contents(f"{name}."):
                forget_first_step(name, state, optimizer, saved)
            if saved_group_keys(name, saved):
                owners = (each.name.removeprefix(f"{name}.state.").rpartition(".")[0] for each in saved)
                saved = [self._fitted_like(owner, tensors, each) for owner, each in zip(owners, saved, strict=True)]
                self._named[name] = NamedTarget(
                    name, state, optimizer, tensors, saved, self._read_values, self._checkpoint, self.objects
                )
                self._enter(name, self._named[name].stored)
                for stored_as, moment in self._named[name].untied_moments():
                    self.flat[stored_as] = self.flat[stored_as] + cast(Sharder, self._sharder).shards(stored_as, moment)
                for key, present in self._named[name].order.items():
                    if self._checkpoint.get(entry := f"{name}.{key}"):
                        self._orders[entry] = present
                        self._add(entry, None)
                continue
            if saved:  # Otherwise the whole optimizer is missing, and must keep its moments if it is skipped.
                order = zip(numbers_of(state), parameter_order(optimizer, tensors), strict=True)
                names = {f"{name}.state.{number}": parameter or "" for number, parameter in order}
                saved = [
                    self._fitted_like(names.get(each.name.rpartition(".")[0], ""), tensors, each) for each in saved
                ]
                shape_by_position(name, state, optimizer, saved)
            self._enter(name, state)
            keys, orders = {each.name.removeprefix(f"{name}.") for each in saved}, dict[str, Any]()
            if PARAMETER_ORDER in keys:
                orders[PARAMETER_ORDER] = parameter_order(optimizer, tensors)
            elif any(is_outline(key) and "." not in key for key in keys):
                orders |= order_in_model(parameters := parameters_of(optimizer), find_model(parameters))
            for key in orders.keys() & keys:
                self._orders[f"{name}.{key}"] = orders[key]
                self._add(f"{name}.{key}", None)

    def _visit_keyed(self, name: str, entries: list[tuple[str, Keyed]]) -> None:
        self._keyed_prefixes.append(f"{name}.")
        super()._visit_keyed(name, entries)
        self._wrappers |= {full_name: _taker_of(keyed) for full_name, keyed in entries}

    def _is_branch(self, name: str, value: Any) -> bool:
        """DCP, and earlier versions of Shardline, store each entry of a list of plain dicts under its own name."""
        if not isinstance(value, list) or _holds_leaves(value) or not _holds_dicts(value):
            return super()._is_branch(name, value)
        if any(each.name == name for each in self._contents(name)):
            return False
        saved = [each.name for each in self._contents(f"{name}.")]
        if not _is_fixed_list(name):
            self._saved_of_objects.update(saved)  # A shorter list is then refused, and not cut short.
        return bool(saved) or _holds_only_empty_dicts(value)  # DCP stores nothing for those.

    def _enter(self, name: str, branch: Any) -> None:
        if is_optimizer_state(branch) and name not in self._state_dicts and name not in self._named:
            saved = [each.name for each in self._contents(f"{name}.") if each.name.startswith(f"{name}.state.")]
            refuse_fresh_optimizer(name, branch, saved)
            if is_numbered(branch) and saved_group_keys(name, self._contents(f"{name}.")):
                self._numbered[name] = None, branch
                return
            self._saved_of_objects.update(saved)
        if not gains_keys(branch) and (isinstance(branch, list) or (not branch and name not in self._state_dicts)):
            self._saved_of_short_branches.update(each.name for each in self._contents(f"{name}."))
        self._branches[name] = self._entered[name, id(branch)] = branch
        super()._enter(name, branch)

    def _state_of(self, name: str, stateful: Any) -> Any:
        self.objects[name] = stateful
        saved = self._contents(f"{name}.")
        self._saved_of_objects.update(each.name for each in saved)
        if isinstance(stateful, torch.nn.Module):
            _materialize(name, stateful, saved)
            for key, buffer in _self_sizing_buffers(name, stateful):
                if (was := self._checkpoint.get(key)) and was.is_array and was.shape != buffer.shape:
                    self._stand_ins[key] = buffer.new_empty(was.shape)
        state = stateful.state_dict()
        if isinstance(stateful, torch.optim.lr_scheduler.LRScheduler):
            state = _unshared(state)  # A fresh SequentialLR shares its `_last_lr` with its first scheduler.
        self._state_dicts[name] = state
        return self._unless_numbered(name, stateful, state)

    def _per_rank(self, name: str, wrapper: PerRank) -> PerRank:
        self._wrappers[name] = _taker_of(wrapper)
        if (merge := wrapper.merge) is None:
            return replace(wrapper, value=None)

        def merge_plain(values: list[Any]) -> Any:
            return to_plain(name, merge([from_plain(name, value) for value in values]))

        return replace(wrapper, value=None, merge=merge_plain)

    def _plain(self, name: str, value: Any) -> Any:
        self._values.add(name)
        # The caller's own empty list may mean "no boxes of this tensor". An object's asks for what was saved.
        if not isinstance(value, list) or value or name in self._saved_of_objects:
            return None
        if (saved := self._checkpoint.get(name)) and saved.is_array:
            self._arrays_for_empty_lists.add(name)
        return []

    def _require_optional(self, name: str) -> None:
        """A dict with other keys may be a subset on purpose. An empty one, or a shorter list, has yet to grow."""
        parent = name
        while parent not in self._branches and "." in parent:
            parent = parent.rpartition(".")[0]
        if isinstance(self.objects.get(parent), torch.nn.Module):
            return  # A stage of a pipeline may have no parameters at all.
        if parent.removesuffix(".state") in self._named:
            return  # Or none that have any state yet.
        if isinstance(branch := self._branches.get(parent), list) or not branch:
            raise no_place(name, f"{parent!r} is empty, or shorter than it was. Give it the entries that it had.")

    def _settle(self, name: str, value: Any) -> Any:
        """Return what belongs where `value` is."""
        held, value = value, self._stand_ins.get(name, value)
        if (name, id(value)) in self._wholes:
            is_object_s = name in self._saved_of_objects
            return settle_whole(name, value, self.flat[name], self._filled, self._checkpoint, is_object_s)
        is_branch = (name, id(value)) in self._entered
        if isinstance(value, torch.Tensor) or _is_array(value) or (name in self._missing and not is_branch):
            pass
        elif isinstance(value, PerRank):
            self._settle_wrapper(name, value)
        elif entries := by_full_name(name, value):
            for full_name, keyed in entries:
                self._settle_wrapper(full_name, keyed)
        elif is_stateful(value):
            require_safe_extra_state(name, state := self._settle(name, self._state_dicts[name]), self._never_unpickled)
            load_state_dict_uncast(value, state)
        elif name in self._named:
            self._settle_branch(f"{name}.", self._named[name].stored)
            value.update(self._named[name].state_dict())
        elif is_branch:
            self._settle_branch(f"{name}.", value)
            if isinstance(value, Regrown):
                branch = value.branch()
                self._after_loading.append(value.filler(held))
                return branch
            if entry := self._key_orders.get((name, id(value))):
                reorder(value, self.flat[entry])
        else:
            return from_plain(name, self.flat[name], value, self._filled)
        return value

    def _settle_wrapper(self, name: str, wrapper: PerRank | Keyed) -> None:
        if name in self._missing:
            return
        if is_stateful(wrapper.value):
            state = from_plain(name, self.flat[name].value)
            require_safe_extra_state(name, state, names_of_other_modules(name, wrapper.value))
            if self._may_cast:  # Only torch's own cast gives an optimizer's moments here their parameters' new dtype.
                wrapper.value.load_state_dict(state)
            else:
                load_state_dict_uncast(wrapper.value, state)
        else:
            wrapper.value = from_plain(name, self.flat[name].value, wrapper.value, self._filled)
            require_safe_extra_state(name, wrapper.value)

    def _settle_branch(self, prefix: str, branch: Any) -> None:
        for key, old in _items(branch):
            if (new := self._settle(f"{prefix}{key}", old)) is not old:
                branch[key] = new


def is_stateful(value: object) -> bool:
    return hasattr(value, "state_dict") and hasattr(value, "load_state_dict")


def _taker_of(wrapper: PerRank | Keyed) -> object:
    return wrapper.value if is_stateful(wrapper.value) else wrapper


def refuse_fresh_optimizer(name: str, value: Any, saved: Iterable[str]) -> None:
    """Its `state_dict()` asks for no moments, and would get none."""
    is_fresh = is_optimizer_state(value) and not value["state"]
    if is_fresh and (lost := [each for each in saved if each.startswith(f"{name}.state.")]):
        raise InvalidInputError(
            f"'{name}.state' is empty, so {lost[0]!r} and {len(lost) - 1} more would not be restored. Use torch's "
            "`get_state_dict`, or give the optimizer itself to `shardline.torch.Checkpointer`."
        )


def _has_only_torch_s_state_dict(stateful: Any) -> bool:
    """Whether no code of the program's would see the entries. If it got the parameters, it could change them."""
    # The method may have been replaced on the object itself, as torch's `_patch_model_state_dict` does.
    if getattr(stateful.state_dict, "__func__", None) is not torch.nn.Module.state_dict:
        return False
    usual = torch.nn.Module.state_dict, torch.nn.Module._save_to_state_dict
    modules, seen = [stateful.state_dict.__self__], set[int]()
    for module in modules:  # `modules()` would build a name for each.
        seen.add(id(module))
        kind, attributes = type(module), vars(module)
        if (kind.state_dict, kind._save_to_state_dict) != usual or "state_dict" in attributes:
            return False
        if "_modules" not in attributes or "_state_dict_hooks" not in attributes:  # TorchScript keeps them elsewhere.
            return False
        if attributes["_state_dict_hooks"] and not all(map(_only_renames, attributes["_state_dict_hooks"].values())):
            return False
        modules += [child for child in attributes["_modules"].values() if child is not None and id(child) not in seen]
    return True


def _only_renames(hook: object) -> bool:
    """Activation checkpointing gives most layers of a large model such a hook."""
    return getattr(hook, "__module__", None) == "torch.distributed.algorithms._checkpoint.checkpoint_wrapper"


def _materialize(name: str, module: torch.nn.Module, saved: list[Tensor]) -> None:
    """A lazy module's tensors have no shape until its first pass, so they take the saved one."""
    tensors: Any = chain(module.named_parameters(name), module.named_buffers(name))
    lazy = {_unwrapped(key): tensor for key, tensor in tensors if is_lazy(tensor)}
    for each in saved:
        if each.name in lazy:
            lazy[each.name].materialize(each.shape)


def _self_sizing_buffers(name: str, model: torch.nn.Module) -> Iterator[tuple[str, torch.Tensor]]:
    """Yield the buffers that get their size from the data, and from what is loaded, as those of an observer do."""
    for path, module in model.named_modules(prefix=name, remove_duplicate=False):
        if type(module)._load_from_state_dict is not torch.nn.Module._load_from_state_dict:
            is_observer = any(kind.__name__ in ("ObserverBase", "FakeQuantizeBase") for kind in type(module).__mro__)
            for key, buffer in module.named_buffers(path, recurse=False):
                if type(buffer) is torch.Tensor and (is_observer or not buffer.numel()):
                    yield _unwrapped(key), buffer


def _unwrapped(name: str) -> str:
    """The name in a `state_dict()`, which leaves out the wrappers of activation checkpointing and FSDP 1."""
    return name.replace("._checkpoint_wrapped_module.", ".").replace("._fsdp_wrapped_module.", ".")


def _unshared(value: Any) -> Any:
    """Return a copy in which no two entries are one tensor, list or dict."""
    if type(value) is dict:
        return {key: _unshared(item) for key, item in value.items()}
    if type(value) is list:
        return [_unshared(item) for item in value]
    return value.clone() if isinstance(value, torch.Tensor) else value


def _is_array(value: object) -> bool:
    """What the worker's library takes as it is."""
    if isinstance(value, list | tuple):
        return bool(value) and all(isinstance(item, Shard) for item in value)
    return isinstance(value, Shard | np.ndarray)


def _holds_leaves(value: Any) -> bool:
    """Whether a list or a dict has something in it, at any depth, that cannot be part of a plain value."""
    if type(value) in SCALAR_TYPES:
        return False
    if isinstance(value, list) or type(value) in PLAIN_MAPPINGS:
        return any(map(_holds_leaves, value.values() if isinstance(value, dict) else value))
    return isinstance(value, (*_LEAVES, Mapping)) or is_stateful(value) or _is_array(value)


def _is_fixed_list(name: str) -> bool:
    """Torch's own lists of plain dicts never grow, so they keep DCP's names, by which `dcp.load` asks for them."""
    return name.rpartition(".")[2] in ("param_groups", "_schedulers")


def _holds_dicts(items: list[Any]) -> bool:
    return any(isinstance(item, Mapping) or (isinstance(item, list) and _holds_dicts(item)) for item in items)


def _holds_only_empty_dicts(value: Any) -> bool:
    if isinstance(value, list):
        return bool(value) and all(map(_holds_only_empty_dicts, value))
    return isinstance(value, Mapping) and all(map(_holds_only_empty_dicts, value.values()))


def _items(branch: Any) -> list[tuple[Any, Any]]:
    """In order of name. Objects' `state_dict` and `load_state_dict` may use collectives, so ranks that had built their
    dicts in different orders would deadlock.
    """
    if isinstance(branch, Mapping):
        return sorted(branch.items(), key=lambda item: f"{item[0]}")
    return list(enumerate(branch))
