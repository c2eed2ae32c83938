"""The optimizer within ZeRO's, through its own `state_dict`, `load_state_dict` and hooks.

It takes each flat partition for one parameter. Its moments have an item for each weight, and can be split anew. The
rest of its state, such as rates and counts, goes to the rank that saved it, or to any rank if all had the same.
"""

import contextlib
import copy
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

import torch

from shardline import InvalidInputError, PerRank
from shardline.adapter import Contents, pack_value
from shardline.deepspeed.partitions import Partition
from shardline.torch.comparing import to_compare
from shardline.torch.tensors import dtype_named
from shardline.torch.uncasting import load_state_dict_uncast
from shardline.torch.values import to_plain

Moments = dict[str, torch.Tensor]
_OF_PARAMETERS = "params", "param_names"


class InnerOptimizer:
    """Serves one save or one restore."""

    def __init__(self, name: str, engine: Any, partitions: list[Partition], names: dict[Any, str]) -> None:
        self._name, self._engine, self._partitions, self._names = name, engine, partitions, names
        self._optimizer = engine.optimizer.optimizer
        in_order = sorted(partitions, key=lambda each: each.group)
        self._numbers = {each.master: number for number, each in enumerate(in_order)}
        self._layout = engine.zero_optimization_partition_weights(), *(len(each.master) for each in partitions)

    def groups(self) -> tuple[dict[str, Any], ...]:
        """A tuple is one plain value."""
        groups: tuple[dict[str, Any], ...] = tuple({"names": []} for _ in self._optimizer.param_groups)
        for partition in self._partitions:
            groups[partition.group]["names"] += [self._names[piece.parameter] for piece in partition.pieces]
        return groups

    def present_moments(self) -> list[Moments]:
        """This does not ask for the state, which a fresh optimizer's own code may be unable to give."""
        return [self._moments_in(self._optimizer.state.get(each.master, {}), each) for each in self._partitions]

    def to_save(self) -> tuple[list[Moments], PerRank]:
        """Return each partition's moments, and the rest."""
        with self._with_partitions():
            state = dict(self._optimizer.state_dict())
        entries, moments, states = dict(state.pop("state", {})), [], defaultdict(list)
        for partition in self._partitions:
            own = entries.pop(self._numbers[partition.master], {})
            moments.append(self._moments_in(own, partition))
            states[partition.group].append({key: each for key, each in own.items() if key not in moments[-1]})
        groups = [
            {"options": {key: each[key] for key in each if key not in _OF_PARAMETERS}, "states": states[number]}
            for number, each in enumerate(state.pop("param_groups", []))
        ]
        return moments, PerRank({"layout": self._layout, "groups": groups, "state": entries, "others": state})

    def room_for_moments(self, contents: Contents) -> list[Moments]:
        """A partition with only weights that were frozen gets its group's step count, so it needs moments too."""
        dtypes = defaultdict[int, dict[str, torch.dtype]](dict)
        for partition in self._partitions:
            for piece in partition.pieces:
                for saved in contents.under(prefix := f"{self._name}.moments.{self._names[piece.parameter]}."):
                    if saved.is_array and (key := saved.name.removeprefix(prefix)) not in dtypes[partition.group]:
                        dtypes[partition.group][key] = dtype_named(saved.dtype, saved.name)
        return [
            {
                key: held[key] if key in held and held[key].dtype == dtype else torch.zeros_like(master, dtype=dtype)
                for key, dtype in dtypes[group].items()
            }
            for (group, master, _), held in zip(self._partitions, self.present_moments(), strict=True)
        ]

    def rest_to_fill(self, rank: int, world_size: int, will_any_do: bool) -> PerRank:
        def choose(rests: list[Any]) -> Any:
            if len(rests) == world_size and (own := rests[rank])["layout"] == self._layout:
                return own
            shared = [_for_any_layout(each) for each in rests]
            if not will_any_do and (len(set(map(_packed, shared))) > 1 or any(map(_differs_by_partition, rests))):
                raise InvalidInputError(
                    f"The optimizer of {self._name!r} had other values for each of its partitions, so it needs the "
                    "world size and the ZeRO settings that saved it. If the first partition's will do, give the "
                    f"Checkpointer `may_differ=['{self._name}.optimizer']`."
                )
            return shared[0]

        return PerRank(None, merge=choose, always_merge=True)

    def load(self, groups: tuple[dict[str, Any], ...], moments: list[Moments], rest: dict[str, Any]) -> None:
        self._take(groups, moments, rest)
        if hasattr(zero := self._engine.optimizer, "_hp_optimizer_states_linked"):
            zero._hp_optimizer_states_linked = False  # `safe_get_full_optimizer_state` reads these links.
            if any(moments):
                zero._lazy_init_hp_params_optimizer_state()

    def _take(self, groups: tuple[dict[str, Any], ...], moments: list[Moments], rest: dict[str, Any]) -> None:
        trained, entries, seen = self._trained_groups(groups), dict(rest.get("state", {})), defaultdict[int, int](int)
        for partition, own in zip(self._partitions, moments, strict=True):
            if partition.group in trained and rest["groups"]:
                states = rest["groups"][partition.group]["states"]
                own = own | copy.deepcopy(states[seen[partition.group] % len(states)])
                seen[partition.group] += 1
            entries |= {self._numbers[partition.master]: own} if own else {}
        with self._with_partitions():
            options = [
                own | saved["options"] | {"params": [self._numbers[each] for each in own["params"]]}
                for own, saved in zip(self._optimizer.param_groups, rest["groups"], strict=False)
            ]
            usual = {"state": entries, "param_groups": options} if options else {}
            load_state_dict_uncast(self._optimizer, rest.get("others", {}) | usual, lambda _: None)

    def _trained_groups(self, groups: tuple[dict[str, Any], ...]) -> set[int]:
        saved = {name: number for number, group in enumerate(groups) for name in group["names"]}
        present = {name: number for number, group in enumerate(self.groups()) for name in group["names"]}
        moved = [name for name, number in present.items() if saved.get(name, number) != number]
        if moved or len(groups) != len(self._optimizer.param_groups):
            how = f"{moved[0]!r} was in group {saved[moved[0]]}" if moved else f"It had {len(groups)}"
            raise InvalidInputError(f"The optimizer of {self._name!r} must have the groups that were saved. {how}.")
        return {number for name, number in present.items() if name in saved}

    def _moments_in(self, state: dict[str, Any], partition: Partition) -> Moments:
        moments = {key: each for key, each in state.items() if isinstance(each, torch.Tensor) and each.ndim > 0}
        for key, moment in moments.items():
            if moment.shape != partition.master.shape:
                raise InvalidInputError(
                    f"The optimizer of {self._name!r} has a {key!r} without one item for each weight, so it could not "
                    "be split anew."
                )
        return moments

    @contextlib.contextmanager
    def _with_partitions(self) -> Iterator[None]:
        """Between its steps, stage 3 leaves the optimizer's groups empty.

        They stay the same dicts through a load. ZeRO makes a second Adagrad on them, and a scheduler drives the first.
        """
        before = [(group, group["params"]) for group in self._optimizer.param_groups]
        try:
            for number, group in enumerate(self._optimizer.param_groups):
                group["params"] = [each.master for each in self._partitions if each.group == number]
            yield
        finally:
            for loaded, (group, parameters) in zip(self._optimizer.param_groups, before, strict=True):
                group.update(loaded, params=parameters)
            self._optimizer.param_groups[:] = [group for group, _ in before]


def _for_any_layout(rest: dict[str, Any]) -> dict[str, Any]:
    return rest | {"layout": (), "groups": [each | {"states": each["states"][:1]} for each in rest["groups"]]}


def _differs_by_partition(rest: dict[str, Any]) -> bool:
    return any(len(set(map(_packed, each["states"]))) > 1 for each in rest["groups"])


def _packed(value: Any) -> bytes:
    return pack_value(to_compare(to_plain("", value)))
