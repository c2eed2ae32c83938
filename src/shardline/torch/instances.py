"""Finds the objects of a class in this process, even after `gc.freeze()`, which hides them from Python's searches."""

import gc
import inspect
import sys
import traceback
from types import FrameType
from typing import Any


def instances_of(kind: Any) -> list[Any]:
    """This is for a weight's engine or optimizer, to which the weight does not lead back."""
    kinds = [kind]
    for each in kinds:
        kinds += each.__subclasses__()
    holders = gc.get_referrers(*kinds)
    found = {id(each): each for each in holders if type(each) in kinds}
    if not any(each is kind.__mro__ for each in holders):  # The class is frozen, so its objects may be too.
        found |= _within_reach(set(map(id, kinds)))
    return list(found.values())


def _within_reach(kinds: set[int]) -> dict[int, Any]:
    """Follow all references from the modules and from this thread's callers."""
    level = [sys.modules, *(each for frame, _ in traceback.walk_stack(sys._getframe(1)) for each in _variables(frame))]
    seen, found = set[int](), dict[int, Any]()
    while level:
        new = {id(each): each for each in filter(gc.is_tracked, level) if id(each) not in seen}
        seen.update(new)
        found |= {key: each for key, each in new.items() if id(type(each)) in kinds}
        level = gc.get_referents(*new.values())
    return found


def _variables(frame: FrameType) -> list[Any]:
    values = list((variables := frame.f_locals).values())
    # Before Python 3.13 a function keeps this copy, so its `del` would free nothing. The program may hold it too.
    if frame.f_code.co_flags & inspect.CO_OPTIMIZED and isinstance(variables, dict) and sys.getrefcount(variables) == 3:
        variables.clear()
    return values
