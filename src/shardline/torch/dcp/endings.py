"""Keeps a `dcp.load` from counting as a restore until its objects have taken their state.

It calls their `load_state_dict` after a reader's last hook, in a loop over its list `keys`. So two keys that no state
has are put around the others, and note when they are looked up. A release of DCP that works otherwise looks neither up,
and its load counts once it has been read.
"""

import inspect
import traceback
from collections.abc import Callable
from typing import Self

import torch.distributed.checkpoint as dcp

from shardline.adapter import memory_of


class _Bell(str):
    ring: Callable[[], None]

    def __new__(cls, ring: Callable[[], None]) -> Self:
        bell = super().__new__(cls, "\0shardline")
        bell.ring = ring
        return bell

    def __hash__(self) -> int:
        self.ring()
        return super().__hash__()


class Load:
    """Make this before the read, and call `count_at_its_end` after it."""

    def __init__(self, store: str, run: str) -> None:
        self._memory = memory_of(store, run)
        self._before = self._memory.point

    def count_at_its_end(self) -> None:
        memory, before, after = self._memory, self._before, self._memory.point

        def take_back() -> None:
            if memory.point == after:  # otherwise a save has committed meanwhile
                memory.remember(before)

        def put_back() -> None:
            if memory.point == before:
                memory.remember(after)

        code = inspect.unwrap(dcp.load).__code__
        frame = next((frame for frame, _ in traceback.walk_stack(None) if frame.f_code is code), None)
        if frame and isinstance(keys := frame.f_locals.get("keys"), list):
            keys[:] = [_Bell(take_back), *keys, _Bell(put_back)]
