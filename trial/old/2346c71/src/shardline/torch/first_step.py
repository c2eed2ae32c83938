"""Takes back what an optimizer's first step has added to its groups, in a rollback to before that step.

An option that the program has added must stay, and afterwards the two look alike. So the step itself is watched.
"""

import weakref
from collections.abc import Sequence
from functools import cache
from typing import Any, NamedTuple

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook

from shardline.adapter import Tensor

_Options = set[tuple[int, Any]]
"""Each has the number of its group."""


class _Watch(NamedTuple):
    gained: _Options
    """Within steps that began with no state."""
    begun: list[_Options | None]
    """What there was as each running step began. A subclass's step runs the hooks again if it calls its base's."""


_watches: dict[int, _Watch] = {}
"""By the optimizer's `id`."""


def watch_first_step(optimizer: torch.optim.Optimizer) -> _Watch:
    """Call this for an optimizer that is saved with no state, or restored to none."""
    hook_all_optimizers()
    if id(optimizer) not in _watches:
        weakref.finalize(optimizer, _watches.pop, id(optimizer), None)
    return _watches.setdefault(id(optimizer), _Watch(set(), []))


def forget_first_step(name: str, state: Any, optimizer: Any, saved: Sequence[Tensor]) -> None:
    """`step` goes even if nobody saw it come, since FusedAdam and its like count in their groups under that name."""
    paths = [each.name.removeprefix(f"{name}.").split(".") for each in saved]
    if any(path[0] == "state" for path in paths):
        return
    groups, gained = state["param_groups"], set() if optimizer is None else watch_first_step(optimizer).gained.copy()
    if state["state"] and "step" not in getattr(optimizer, "defaults", ()):
        gained |= {(number, "step") for number in range(len(groups))}
    were_saved = {option for path in paths for option in path[2:3]}
    if gained := {(number, key) for number, key in gained if f"{key}".partition(".")[0] not in were_saved}:
        state["param_groups"] = [
            {key: group[key] for key in group if (number, key) not in gained} for number, group in enumerate(groups)
        ]


@cache
def hook_all_optimizers() -> None:
    """An optimizer's own hooks would not do, since they may add options too, and cannot grow while one of them saves.

    These do nothing in a compiled step, which must not get another graph for them.
    """

    def begin_step(optimizer: torch.optim.Optimizer, *_: object) -> None:
        if not torch.compiler.is_compiling() and (watch := _watches.get(id(optimizer))):
            watch.begun.append(None if getattr(optimizer, "state", True) else _options_of(optimizer))

    def end_step(optimizer: torch.optim.Optimizer, *_: object) -> None:
        watch = None if torch.compiler.is_compiling() else _watches.get(id(optimizer))
        if watch and watch.begun and (before := watch.begun.pop()) is not None:
            watch.gained.update(_options_of(optimizer) - before)

    register_optimizer_step_pre_hook(begin_step)
    register_optimizer_step_post_hook(end_step)


def _options_of(optimizer: torch.optim.Optimizer) -> _Options:
    return {(number, key) for number, group in enumerate(optimizer.param_groups) for key in group}
