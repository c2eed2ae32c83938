"""Keeps a save or a restore that walks a large state from setting off a garbage collection of the whole process.

Such a call makes a few objects for each tensor, and drops them at its end. Python takes those that outlive two young
collections for lasting ones, and enough of those start a full collection, which stops a trainer for half a second.
"""

import gc
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


def without_collections(job: Callable[[], T]) -> T:
    if not gc.isenabled():
        return job()
    try:
        gc.disable()
        return job()
    finally:
        gc.enable()
