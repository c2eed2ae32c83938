"""Keeps a `dcp.load` from counting as a restore until its objects have taken their state.

It calls their `load_state_dict` after a reader's last hook, in a loop over its list `keys`. So two keys that no state
has are put around the others, and note when they are looked up. A release of DCP that works otherwise looks neither up,
and its load counts once it has been read.
"""

import traceback
from collections.abc import Callable
from types import FrameType
from typing import Self

from torch.distributed.checkpoint import state_dict_loader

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

        # Any `load` further out is not this read's, and may be in the middle of a loop over its keys.
        load, read = frame_of("load"), frame_of("_load_state_dict")
        if load and read and read.f_back is load and isinstance(keys := load.f_locals.get("keys"), list):
            keys[:] = [_Bell(take_back), *keys, _Bell(put_back)]


def frame_of(function: str) -> FrameType | None:
    """Find the nearest call of that function of DCP's loader, since DCP tells a reader nothing of it."""
    frames = (frame for frame, _ in traceback.walk_stack(None) if frame.f_globals is vars(state_dict_loader))
    return next((frame for frame in frames if frame.f_code.co_name == function), None)
