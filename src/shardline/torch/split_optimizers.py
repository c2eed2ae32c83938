"""Stands in for the optimizers whose state is split among the ranks in a way that their tensors do not show.

A stand-in gives this rank's part under the model's own parameters, and needs no collective. So it is stored by name as
any other optimizer is, and a job can resume it on another world size, or with another kind of data parallelism.
"""

import copy
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from itertools import count, islice
from typing import Any, NamedTuple

import torch
from torch.optim import Optimizer

from shardline import InvalidInputError, Shard
from shardline.adapter import Contents, Tensor
from shardline.torch.modules import unwrapped_modules
from shardline.torch.optimizers import numbers_of, parameters_of
from shardline.torch.tensors import dtype_named
from shardline.torch.uncasting import load_state_dict_uncast
from shardline.torch.values import is_equal


def stand_in_for_zero(name: str, stateful: Any, is_restoring: bool) -> Any:
    """Return the object itself, unless it is a ZeroRedundancyOptimizer, whose own `state_dict` needs a gather."""
    if getattr(stateful.state_dict, "__qualname__", "") != "ZeroRedundancyOptimizer.state_dict":
        return stateful
    if stateful.state_dict.__self__._overlap_with_ddp:
        raise InvalidInputError(f"{name!r} has `overlap_with_ddp`, with which PyTorch cannot give its state.")
    return _Zero(stateful.state_dict.__self__, is_restoring)


def stand_in_for_fsdp(
    name: str, optimizer: Any, objects: Mapping[str, Any], tensors: Mapping[str, torch.Tensor], saved: Contents | None
) -> Optimizer | None:
    """Return None unless this is an optimizer of FSDP 1. `objects` and `tensors` are those of the whole state."""
    if not (flattened := [each for each in parameters_of(optimizer) if hasattr(each, "_fsdp_flattened")]):
        return None
    ranges = _ranges_in(objects, tensors)
    is_by_position = saved is not None and any(
        each.removeprefix(prefix).rpartition(".")[0].isdigit()
        for prefix in [f"{name}.state."]
        for each in saved.names_under(prefix)
    )
    if not is_by_position and all(id(each) in ranges for each in flattened):
        return _Flat(name, optimizer, ranges, saved.under(f"{name}.state.") if saved is not None else ())
    if any(each.ndim > 1 or each.shape == getattr(each, "_unpadded_unsharded_size", None) for each in flattened):
        return None  # FSDP has not split it.
    if is_by_position:
        raise InvalidInputError(f"FSDP has split {name!r}, but it was not saved in parts. Restore without it.")
    raise InvalidInputError(
        f"FSDP has split {name!r}, and only its model knows how. Put the FullyShardedDataParallel module itself in the "
        "state. If it is there, give `get_optimizer_state_dict(model, optimizer)` in place of the optimizer."
    )


def groups_of_all_ranks(optimizer: Any) -> list[list[torch.Tensor]] | None:
    """Return each group's parameters if this stand-in lists only one rank's."""
    return [group["params"] for group in optimizer._outer.param_groups] if isinstance(optimizer, _Zero) else None


class _Zero(Optimizer):
    """Each rank has the state of some whole parameters. At a restore it lists only those, so that it reads no more."""

    def __init__(self, outer: Any, is_restoring: bool) -> None:
        self._outer, self._numbers = outer, {id(each): number for number, each in enumerate(parameters_of(outer))}
        self.state, self.param_groups = outer.optim.state, (outer.optim if is_restoring else outer).param_groups

    def state_dict(self) -> Any:
        """A scheduler changes the outer groups, which the local ones follow only at the next step."""
        local, numbers = self._outer.optim.state_dict(), self._numbers
        pairs = zip(self._outer.param_groups, self.param_groups, strict=True)
        groups = [outer | {"params": [numbers[id(each)] for each in listed["params"]]} for outer, listed in pairs]
        entries = {outer: local["state"][own] for own, outer in self._paired(local) if own in local["state"]}
        return local | {"state": entries, "param_groups": groups}

    def load_state_dict(self, state: Any) -> None:
        local = self._outer.optim.state_dict()
        entries = {own: state["state"][outer] for own, outer in self._paired(local) if outer in state["state"]}
        _load(self._outer.optim, local, state, entries)
        self.state = self._outer.optim.state
        for outer, group in zip(self._outer.param_groups, state["param_groups"], strict=True):
            outer.update(_with_members(group, outer["params"]))

    def _paired(self, local: Any) -> Iterator[tuple[int, int]]:
        """Pair each local parameter's number in the local optimizer with that in the outer one."""
        outer = (self._numbers[id(each)] for each in parameters_of(self._outer.optim))
        return zip(numbers_of(local), outer, strict=True)


class _Range(NamedTuple):
    """Some items of one of the model's entries, counted in C order, within a flat tensor of this rank."""

    name: str
    entry: torch.Tensor
    start: int
    part: slice

    def shards_of(self, flat: torch.Tensor) -> list[Shard]:
        return Shard.flat(flat.view(-1)[self.part], tuple(self.entry.size()), self.start)


def _ranges_in(objects: Mapping[str, Any], tensors: Mapping[str, torch.Tensor]) -> dict[int, list[_Range]]:
    """Return them by the `id` of the parameter that holds them. Pass over what is not a plain range of an entry."""
    modules: dict[int, tuple[str, Any]] = {}
    for name in sorted(objects):
        for prefix, _, module in unwrapped_modules(objects[name]) if isinstance(objects[name], torch.nn.Module) else ():
            modules.setdefault(id(module), (f"{name}.{prefix}", module))
    ranges = defaultdict[int, list[_Range]](list)
    for _, module in modules.values():
        if (flat := getattr(vars(module).get("_handle"), "flat_param", None)) is None:
            continue
        names = [modules[id(each.module)][0] + each.param_name for each in flat._param_infos]
        is_plain = all(flat._contiguities) and all(each is None for each in flat._param_extensions)
        if is_plain and all(name in tensors for name in names):
            for at, (name, place) in enumerate(zip(names, flat._shard_param_infos, strict=True)):
                holder, first = (flat._params[at], 0) if flat._params else (flat, place.offset_in_shard or 0)
                part = slice(first, first + (place.numel_in_shard or 0))
                ranges[id(holder)].append(_Range(name, tensors[name], place.intra_param_start_idx or 0, part))
    return ranges


class _Flat(Optimizer):
    """For an optimizer of FSDP 1, each of whose parameters holds ranges of the model's."""

    def __init__(self, name: str, optimizer: Any, ranges: Mapping[int, list[_Range]], saved: Sequence[Tensor]) -> None:
        self._name, self._optimizer, self._ranges, self.state = name, optimizer, ranges, defaultdict(dict)
        self.param_groups = [
            _with_members(group, [entry for each in group["params"] for entry in self._entries_of(each)])
            for group in optimizer.param_groups
        ]
        self._saved = defaultdict[str, dict[str, Tensor]](dict)
        for each in saved:
            owner, _, key = each.name.removeprefix(f"{name}.state.").rpartition(".")
            self._saved[owner][key] = each
        self._moments: dict[int, dict[str, torch.Tensor]] = {}
        """The flat tensors of which `state_dict` has given views, by their parameter's `id`."""

    def state_dict(self) -> Any:
        own, entries = self._optimizer.state_dict(), list[Any]()
        for number, parameter in zip(numbers_of(own), parameters_of(self._optimizer), strict=True):
            held = own["state"].get(number, {})
            if not (ranges := self._ranges.get(id(parameter))):  # FSDP ignores it.
                entries.append(held)
                continue
            moments = self._moments[id(parameter)] = self._moments_of(parameter, held, ranges)
            for each in ranges:  # Each has its own count of steps, or another kind of optimizer would get a shared one.
                shards = {key: each.shards_of(moment) for key, moment in moments.items()}
                entries.append({key: None if key in shards else copy.deepcopy(held[key]) for key in held} | shards)
        numbers = count()
        groups = [_with_members(group, list(islice(numbers, len(group["params"])))) for group in self.param_groups]
        return own | {"state": {number: each for number, each in enumerate(entries) if each}, "param_groups": groups}

    def load_state_dict(self, state: Any) -> None:
        own, entries = self._optimizer.state_dict(), {}
        given = (state["state"].get(number, {}) for number in numbers_of(state))
        for number, parameter in zip(numbers_of(own), parameters_of(self._optimizer), strict=True):
            parts = list(islice(given, len(self._entries_of(parameter))))
            if any(parts) and parameter.numel():
                entries[number] = self._joined(parameter, parts) if id(parameter) in self._ranges else parts[0]
        _load(self._optimizer, own, state, entries)

    def _joined(self, parameter: torch.Tensor, parts: list[Any]) -> dict[str, Any]:
        """Return the state of a flat parameter, given that of the model's parameters in it."""
        moments, first = self._moments[id(parameter)], parts[0]
        for each, part in zip(self._ranges[id(parameter)], parts, strict=True):
            # Under other names than ours, as from `get_state_dict`, moments come whole.
            for key, whole in ((key, value) for key, value in part.items() if _has_items(value)):
                if key not in moments:
                    moments[key] = torch.zeros_like(parameter.data, dtype=whole.dtype)
                (target := moments[key].view(-1)[each.part]).copy_(whole.reshape(-1)[each.start :][: len(target)])
        for part in parts:
            others = first.keys() - moments
            if part.keys() != first.keys() or not all(is_equal(first[key], part[key]) for key in others):
                raise InvalidInputError(
                    f"FSDP has joined parameters whose state in {self._name!r} was saved with different keys or counts "
                    "of steps. Give it `use_orig_params=True`."
                )
        return {key: moments.get(key, value) for key, value in first.items()}

    def _entries_of(self, parameter: torch.Tensor) -> list[torch.Tensor]:
        return [each.entry for each in self._ranges.get(id(parameter), ())] or [parameter]

    def _moments_of(self, parameter: torch.Tensor, held: Any, ranges: list[_Range]) -> dict[str, torch.Tensor]:
        """Return the state that has an item for each of the parameter's, with room for what the checkpoint has."""
        moments = {key: each for key, each in held.items() if _has_items(each)}
        if any(each.shape != parameter.shape for each in moments.values()):
            raise InvalidInputError(f"{self._name!r} has state of another shape than its parameter. Put it in PerRank.")
        for each in ranges:
            for key, saved in self._saved[each.name].items():
                if key not in moments and saved.is_array and saved.shape:
                    moments[key] = torch.zeros_like(parameter.data, dtype=dtype_named(saved.dtype, saved.name))
        return moments


def _has_items(value: object) -> bool:
    return isinstance(value, torch.Tensor) and value.ndim > 0


def _load(optimizer: Optimizer, own: Any, restored: Any, entries: dict[int, Any]) -> None:
    """Load these entries, and the restored options into the groups of its `own` state."""
    pairs = zip(own["param_groups"], restored["param_groups"], strict=True)
    groups = [_with_members(group, present["params"]) for present, group in pairs]
    load_state_dict_uncast(optimizer, restored | {"state": entries, "param_groups": groups}, lambda _: None)


def _with_members(group: Mapping[str, Any], members: list[Any]) -> dict[str, Any]:
    return {key: value for key, value in group.items() if key != "param_names"} | {"params": members}
