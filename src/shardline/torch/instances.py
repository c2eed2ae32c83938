"""Finds the objects of a class in this process, even after `gc.freeze()`, which hides them from Python's searches."""

import gc
import inspect
import sys
import traceback
from itertools import chain, compress, starmap
from types import FrameType
from typing import Any


def instances_of(*bases: Any) -> list[Any]:
    """This is for a weight's module, engine or optimizer, to which the weight does not lead back."""
    found = {id(each): each for each in unfrozen_instances_of(*bases)}
    if not any(each is bases[0].__mro__ for each in gc.get_referrers(bases[0])):  # It is frozen, as its objects may be.
        found |= _within_reach(set(map(id, _with_subclasses(bases))))
    return list(found.values())


def unfrozen_instances_of(*bases: Any) -> list[Any]:
    """This takes a single pass over the process's objects."""
    kinds, objects = set(map(id, _with_subclasses(bases))), list[Any]()
    # A thread that ran while we held a tuple that it is building would get a `SystemError`. So the last line fills,
    # searches and empties the list wholly in C. It hashes no class and sets off no collection, which could run Python.
    filling, emptying = map(objects.extend, starmap(gc.get_objects, [()])), starmap(objects.clear, [()])
    found = compress(objects, map(kinds.__contains__, map(id, map(type, objects))))
    return list(chain(filling, found, emptying))[1:-1]


def _with_subclasses(bases: tuple[Any, ...]) -> list[Any]:
    kinds = list(bases)
    for each in kinds:
        kinds += type.__subclasses__(each)
    return kinds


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
