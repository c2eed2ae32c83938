"""Searches the process for objects to which nothing in a state leads, such as the module of a `state_dict()`.

Python does not list what `gc.freeze()` has frozen, and has no hook for that call. So the function is wrapped, and notes
the modules, optimizers and parameters of FSDP first.
"""

import contextlib
import gc
from collections.abc import Callable
from functools import wraps
from typing import Any
from weakref import WeakValueDictionary

import torch

_frozen: WeakValueDictionary[int, Any] = WeakValueDictionary()


def find_all(is_wanted: Callable[[type], bool]) -> list[Any]:
    """Look through all of the process's objects, which is too slow to do at every save."""
    objects = gc.get_objects() + list(_frozen.values())
    kinds = set(filter(is_wanted, set(map(type, objects))))
    return list({id(each): each for each in objects if type(each) in kinds}.values())


def is_owner(kind: type) -> bool:
    return issubclass(kind, torch.nn.Module | torch.optim.Optimizer)


def is_fsdp_parameter(kind: type) -> bool:
    return kind.__name__ == "FSDPParam"


@wraps(_freeze := gc.freeze)
def _note_and_freeze() -> None:
    for each in find_all(lambda kind: is_owner(kind) or is_fsdp_parameter(kind)):
        with contextlib.suppress(TypeError):  # It takes no weak reference.
            _frozen[id(each)] = each
    _freeze()


gc.freeze = _note_and_freeze
