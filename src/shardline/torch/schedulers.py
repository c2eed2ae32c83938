"""Fits a scheduler's lists, which have an item for each parameter group, to another number of groups."""

from collections.abc import Sequence
from typing import Any

from shardline import InvalidInputError
from shardline.torch.values import is_equal

_BY_GROUP = "base_lrs", "_last_lr", "lr_lambdas", "min_lrs", "max_lrs", "base_momentums", "max_momentums"
"""Those of torch's schedulers."""


def regrouped(name: str, state: Any, origins: Sequence[set[int]], rates: list[Any]) -> Any:
    """`origins` has the positions that each group's parameters had in the saved lists, where those are known.

    If the state may be that of another stage of a pipeline, `rates` has the groups' own first rates.
    """
    if not isinstance(state, dict):
        return state
    if len(rates) == len(origins) and "base_lrs" in state:
        state["base_lrs"] = rates.copy()
    for key in _BY_GROUP:
        if isinstance(saved := state.get(key), list) and saved and len(saved) != len(origins):
            state[key] = [_item_for(f"{name}.{key}", saved, number, each) for number, each in enumerate(origins)]
    for number, inner in enumerate(state.get("_schedulers", ())):
        regrouped(f"{name}._schedulers.{number}", inner, origins, rates)
    return state


def _item_for(name: str, saved: list[Any], number: int, positions: set[int]) -> Any:
    first, *others = [saved[each] for each in positions] if positions and max(positions) < len(saved) else saved
    if not all(is_equal(first, each) for each in others):
        raise InvalidInputError(
            f"{name!r} was saved with different values for {len(saved)} parameter groups, and no single one of those "
            f"belongs to what is now group {number}. Give the optimizer the groups that it had."
        )
    return first
