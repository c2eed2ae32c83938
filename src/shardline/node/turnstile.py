"""Lets a few transfers at a time onto a node's link, in order of arrival.

Hundreds at once would move no more bytes. But they would fill the link's queues until heartbeats timed out, and all
finish at the very end, so that nobody could tell a slow node from a busy one.
"""

import asyncio
import contextlib
import statistics
import time
from collections import deque
from collections.abc import AsyncIterator, Callable

from shardline.storage.buffers import Buffers
from shardline.wire.connection import Connection
from shardline.wire.server import reassuring

_AT_ONCE = 12
_TURN_SECONDS_MIN = 0.5
_TIMES_TYPICAL = 4


class Turnstile:
    def __init__(self, buffers: Buffers) -> None:
        self._buffers = buffers
        self._turns = asyncio.Semaphore(_AT_ONCE)
        self._durations: deque[float] = deque([_TURN_SECONDS_MIN], maxlen=16)

    @property
    def has_queue(self) -> bool:
        return self._turns.locked()

    @contextlib.asynccontextmanager
    async def enter(self, connection: Connection) -> AsyncIterator[tuple[memoryview, Callable[[], None]]]:
        """Yield a buffer, and a function that gives up the turn early. A client that stalls loses its turn anyway."""
        async with contextlib.AsyncExitStack() as stack:
            must_wait = self.has_queue or self._buffers.are_all_lent
            async with reassuring(connection) if must_wait else contextlib.nullcontext():
                await self._turns.acquire()
                turn = _Turn(self._turns, self._durations)
                stack.callback(turn.release)
                buffer = await stack.enter_async_context(self._buffers.borrow())
            if must_wait and connection.is_stale():
                raise ConnectionResetError("the client has turned to another node")
            yield buffer, turn.end


class _Turn:
    def __init__(self, turns: asyncio.Semaphore, durations: deque[float]) -> None:
        self._began = time.monotonic()
        self._turns = turns
        self._durations = durations
        seconds = max(_TURN_SECONDS_MIN, _TIMES_TYPICAL * statistics.median(durations))
        self._expiry = asyncio.get_running_loop().call_later(seconds, self.end)

    def end(self) -> None:
        """A turn that runs out counts as a duration too. If all do, it is the link that is slow, and turns grow."""
        self._durations.append(time.monotonic() - self._began)
        self.release()

    def release(self) -> None:
        if not self._expiry.cancelled():
            self._expiry.cancel()
            self._turns.release()
