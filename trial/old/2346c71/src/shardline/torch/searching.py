"""Searches the process for objects to which nothing in a state leads, such as the module of a `state_dict()`.

Python does not list what `gc.freeze()` has frozen.
"""

import contextlib
import gc
from collections.abc import Callable, Iterator
from itertools import chain, compress, repeat, starmap, tee
from operator import itemgetter
from typing import Any
from weakref import ref

import torch

_PADDING = 256
"""More than `tee` keeps of the last items."""


def find_all(is_wanted: Callable[[type], bool]) -> list[Any]:
    """Look through all of the process's objects, which is too slow to do at every save.

    Each pass runs wholly in C. If another thread ran while we held a tuple that it is building, it would get a
    `SystemError`.
    """
    kinds = set(filter(is_wanted, set(map(type, _all_objects()))))
    objects, the_same = tee(chain(_all_objects(), repeat(None, _PADDING)))
    return list(compress(objects, map(kinds.__contains__, map(type, the_same))))


def _all_objects() -> Iterator[Any]:
    """They are listed only once the first is asked for."""
    return chain.from_iterable(starmap(gc.get_objects, [()]))


def is_owner(kind: type) -> bool:
    return issubclass(kind, torch.nn.Module | torch.optim.Optimizer)


def find_model(parameters: list[torch.Tensor]) -> ref[torch.nn.Module] | None:
    """Return the smallest module that has them all, or None if there is no such module."""
    wanted, candidates = set(map(id, parameters)), []
    for module in find_all(lambda kind: issubclass(kind, torch.nn.Module)) if len(wanted) > 1 else ():
        if wanted <= (names := names_in(module)).keys():
            found = tuple(names[id(each)] for each in parameters)
            candidates.append(((len(names), sum(map(len, found)), found), module))
    return ref(min(candidates, key=itemgetter(0))[1]) if candidates else None


def names_in(model: torch.nn.Module) -> dict[int, str]:
    """Return each parameter's name by its `id`. A module is visited only once, since a child may hold its parent."""
    with contextlib.suppress(Exception):  # It may be half built, or in use on another thread.
        pairs = (
            (f"{path}.{key}".removeprefix("."), id(each))
            for path, module in model.named_modules()
            for key, each in module._parameters.items()
            if each is not None
        )
        return {identity: name for name, identity in sorted(pairs)}
    return {}
