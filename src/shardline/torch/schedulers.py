"""Fits a scheduler's lists, which have an item for each parameter group, to the groups that the optimizer has now."""

from collections.abc import Mapping
from typing import Any, NamedTuple

from torch.optim import lr_scheduler

from shardline import InvalidInputError
from shardline.torch.values import is_equal

_BY_GROUP = {
    lr_scheduler.LRScheduler: ("base_lrs", "_last_lr"),
    lr_scheduler.LambdaLR: ("lr_lambdas",),
    lr_scheduler.MultiplicativeLR: ("lr_lambdas",),
    lr_scheduler.ReduceLROnPlateau: ("min_lrs",),
    lr_scheduler.CyclicLR: ("max_lrs", "base_momentums", "max_momentums"),
}


class Regrouping(NamedTuple):
    """How an optimizer's groups differ from the saved ones."""

    saved_counts: set[int]
    """How many groups those ranks had, whose scheduler this rank may get."""
    origins: list[set[int]]
    """The numbers of each group's saved groups, or none if each stage of a pipeline has numbered its own."""
    rates: list[Any]
    rates_of_others: list[Any]
    """The first rates of these groups, and those of other stages, if this rank may get the scheduler of one."""
    last_rates: list[Any]
    """The rates that these groups had at the save, in that same case."""

    def apply(self, name: str, scheduler: Any, state: Any, versions: Mapping[str, list[Any]]) -> None:
        """`versions` has, by name, the values on which the ranks disagreed that saved this one's layers."""
        if not isinstance(state, dict):
            return
        known = [key for kind, keys in _BY_GROUP.items() if isinstance(scheduler, kind) for key in keys]
        misfits = self.saved_counts - {len(self.origins)}
        for key in (key for key in state if key not in known and _length_of(state[key]) in misfits):
            state[key] = self._own_list(f"{name}.{key}", state[key], scheduler.state_dict().get(key))
        for key in known:
            if not isinstance(saved := state.get(key), list):
                continue
            lists = versions.get(f"{name}.{key}", [saved])
            is_misfit = len(saved) in misfits
            if (is_misfit or lists[1:]) and (fitted := self.without_positions(key, lists)):
                state[key] = fitted
            elif is_misfit:
                state[key] = [self._item_for(f"{name}.{key}", saved, number) for number in range(len(self.origins))]
        if len(self.rates) == len(self.origins) and self._are_another_stage_s(state.get("base_lrs", [])):
            state["base_lrs"] = self.rates.copy()
        inner = zip(getattr(scheduler, "_schedulers", ()), state.get("_schedulers", ()), strict=False)
        for number, (each, its_state) in enumerate(inner):
            self.apply(f"{name}._schedulers.{number}", each, its_state, versions)

    def without_positions(self, key: str, lists: list[Any]) -> list[Any]:
        """Return the list for these groups if it does not matter where they were in the saved `lists`, or else none."""
        if not (any(key in keys for keys in _BY_GROUP.values()) and all(isinstance(each, list) for each in lists)):
            return []
        items = [item for each in lists for item in each]
        if all(is_equal(items[0], each) for each in items):
            return items[:1] * len(self.origins)
        known = {"_last_lr": self.last_rates, "base_lrs": self.rates if self._are_first_rates(lists) else []}
        return rates.copy() if len(rates := known.get(key, [])) == len(self.origins) else []

    def _are_first_rates(self, lists: list[Any]) -> bool:
        """Whether several stages saved the optimizer, and these lists have only rates that its groups began with."""
        first = self.rates + self.rates_of_others
        return bool(first) and all(any(is_equal(rate, each) for each in first) for rates in lists for rate in rates)

    def _are_another_stage_s(self, rates: list[Any]) -> bool:
        """The program may have changed them during the run."""

        def is_among(rate: Any, others: list[Any]) -> bool:
            return any(is_equal(rate, each) for each in others)

        foreign = [each for each in rates if not is_among(each, self.rates)] if self.rates_of_others else []
        return bool(foreign) and all(is_among(each, self.rates_of_others) for each in foreign)

    def _item_for(self, name: str, saved: list[Any], number: int) -> Any:
        items = [saved[each] for each in self.origins[number]]
        if not (items and all(is_equal(items[0], each) for each in items)):
            raise _unclear_error(name, len(saved), number)
        return items[0]

    def _own_list(self, name: str, saved: Any, own: Any) -> Any:
        """Any other list with an item for each saved group must keep its length, or have each group's value already."""
        if _length_of(own) == len(saved):
            return saved
        if _length_of(own) != len(self.origins):
            raise _unclear_error(name, len(saved), 0)
        for number, origins in enumerate(self.origins):
            if not all(is_equal(saved[each], own[number]) for each in origins or range(len(saved))):
                raise _unclear_error(name, len(saved), number)
        return own


def _length_of(value: Any) -> int | None:
    return len(value) if isinstance(value, list | tuple) or getattr(value, "ndim", 0) > 0 else None


def _unclear_error(name: str, count: int, number: int) -> InvalidInputError:
    return InvalidInputError(
        f"{name!r} was saved for {count} parameter groups, and the checkpoint does not say which value belongs to "
        f"what is now group {number}. Give the optimizer the groups that it had, or leave the scheduler out of the "
        "restore and make it anew with `last_epoch`."
    )
