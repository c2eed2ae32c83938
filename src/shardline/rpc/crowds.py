"""Thousands of hosts meet their coordinator at the same moment, and each handshake costs it a millisecond.

They say that they can wait, and the server then takes them a few at a time, between all its other work. So no other
job queues behind them, and none of them gives up and connects anew.
"""

import asyncio
import contextlib
from collections.abc import Iterator
from contextvars import ContextVar

from shardline.limits import GROUP_RANKS

_RANKS_PER_SECOND = 1024
_TURNS_AT_ONCE = 4

PATIENCE = ContextVar("patience", default=0.0)
"""For how long a coordinator that has greeted this task may put its handshake off."""


@contextlib.contextmanager
def in_a_crowd(world_size: int) -> Iterator[None]:
    earlier = PATIENCE.set(world_size / _RANKS_PER_SECOND if world_size > GROUP_RANKS else 0)
    try:
        yield
    finally:
        PATIENCE.reset(earlier)


class Line:
    """The clients of one listener that can wait."""

    def __init__(self) -> None:
        self._turns = asyncio.Semaphore(_TURNS_AT_ONCE)

    async def until_next(self) -> None:
        """A turn ends with the pass of the event loop, so a client that then falls silent holds up nobody."""
        async with self._turns:
            await asyncio.sleep(0)
