"""Searches the process for objects to which nothing in a state leads, such as the module that has a parameter.

Python does not list what `gc.freeze()` has frozen.
"""

import gc
from collections.abc import Iterator
from itertools import chain, compress, repeat, starmap, tee
from typing import Any

_PADDING = 256
"""More than `tee` keeps of the last items."""


def find_all(*bases: type) -> list[Any]:
    """Look through all of the process's objects, which is too slow to do at every save.

    Each pass runs wholly in C. If another thread ran while we held a tuple that it is building, it would get a
    `SystemError`.
    """
    kinds = {kind for kind in set(map(type, _all_objects())) if issubclass(kind, bases)}
    objects, the_same = tee(chain(_all_objects(), repeat(None, _PADDING)))
    return list(compress(objects, map(kinds.__contains__, map(type, the_same))))


def _all_objects() -> Iterator[Any]:
    """They are listed only once the first is asked for."""
    return chain.from_iterable(starmap(gc.get_objects, [()]))
