"""Lets a few transfers at a time onto a node's link, in order of arrival: the slower the link, the fewer.

Hundreds at once would move no more bytes. But they would fill the link's queues until heartbeats timed out, and all
finish at the very end, so that nobody could tell a slow node from a busy one. On a slow link even a dozen do that.
"""

import asyncio
import contextlib
import statistics
from collections import deque
from collections.abc import AsyncIterator, Callable

from shardline.limits import KIB, MIB
from shardline.rpc.connection import Connection
from shardline.rpc.server import sending_keepalives
from shardline.runtime import clock
from shardline.runtime.buffers import Buffers

AT_ONCE_MIN, AT_ONCE_MAX = 2, 12
_BRISK_BYTES_PER_SECOND = 2 * MIB
_START_SECONDS = 0.05
"""What even the smallest transfer may take."""
_PERMIT_SECONDS_MIN = 0.5
_TIMES_TYPICAL = 4
_CRAWL_BYTES_PER_SECOND, _CRAWL_SECONDS = 16 * KIB, 10.0
"""A transfer that is slower says nothing about the link, and is sure of its buffer only for this long."""


class AdmissionControl:
    def __init__(self, buffers: Buffers, is_stuck: Callable[[], bool] = bool) -> None:
        """While the buffers are stuck at a hung disk, those who wait hear nothing, and so give up."""
        self._buffers = buffers
        self._is_stuck = is_stuck
        self._permits = asyncio.Semaphore(AT_ONCE_MIN)
        self._at_once = AT_ONCE_MIN
        self._permits_to_withdraw = 0
        self._durations: deque[float] = deque([_PERMIT_SECONDS_MIN], maxlen=16)

    @property
    def is_link_scarce(self) -> bool:
        return self._permits.locked() or self._at_once < AT_ONCE_MAX

    @contextlib.asynccontextmanager
    async def enter(self, connection: Connection) -> AsyncIterator[tuple[memoryview, Callable[[int], None]]]:
        """Wait for a permit. Yield a buffer, and a function that releases the permit and is given the bytes moved.

        The permit also expires, so that a stalled client does not keep others out. A client that crawls loses its
        buffer too, once all are lent.
        """
        async with contextlib.AsyncExitStack() as stack:
            must_wait = self._permits.locked() or self._buffers.are_all_lent
            async with (
                sending_keepalives(connection, is_stuck=self._is_stuck) if must_wait else contextlib.nullcontext()
            ):
                await self._permits.acquire()
                permit = _Permit(connection, self._pass_on, self._durations)
                stack.callback(permit.release)
                buffer = await stack.enter_async_context(self._buffers.borrow())
            if must_wait and connection.is_stale():
                raise ConnectionResetError("the client has turned to another node")
            permit.watch(lambda: self._buffers.are_all_lent and not self._is_stuck())
            stack.callback(permit.stop_watching)
            yield buffer, lambda size: self._adapt(size, permit.end())

    def _adapt(self, size: int, seconds: float) -> None:
        """Each transfer moves the limit by at most one, so a few slow clients cannot throttle a fast link."""
        if seconds <= _START_SECONDS + size / _BRISK_BYTES_PER_SECOND:
            if self._at_once < AT_ONCE_MAX:
                self._at_once += 1
                self._pass_on()
        elif self._at_once > AT_ONCE_MIN:
            self._at_once -= 1
            self._permits_to_withdraw += 1

    def _pass_on(self) -> None:
        if self._permits_to_withdraw:
            self._permits_to_withdraw -= 1
        else:
            self._permits.release()


class _Permit:
    def __init__(self, connection: Connection, pass_on: Callable[[], None], durations: deque[float]) -> None:
        self._began = clock.now()
        self._connection, self._moved_before = connection, connection.bytes_moved()
        self._watching: asyncio.TimerHandle | None = None
        self._pass_on = pass_on
        self._durations = durations
        seconds = max(_PERMIT_SECONDS_MIN, _TIMES_TYPICAL * statistics.median(durations))
        self._expiry = asyncio.get_running_loop().call_later(seconds, self._run_out, connection, seconds)

    def end(self) -> float:
        self._durations.append(seconds := clock.now() - self._began)
        self.release()
        self.stop_watching()
        return seconds

    def watch(self, is_buffer_needed: Callable[[], bool]) -> None:
        def look() -> None:
            if is_buffer_needed() and self._crawls():
                self._connection.cut()
            else:
                self._watching = loop.call_later(_PERMIT_SECONDS_MIN, look)

        loop = asyncio.get_running_loop()
        self._watching = loop.call_later(_CRAWL_SECONDS, look)

    def stop_watching(self) -> None:
        if self._watching:
            self._watching.cancel()

    def _crawls(self) -> bool:
        moved = self._connection.bytes_moved() - self._moved_before
        return moved < _CRAWL_BYTES_PER_SECOND * (clock.now() - self._began)

    def _run_out(self, connection: Connection, seconds: float) -> None:
        """Expire the permit. If its bytes were still moving, the link is slow, so let later permits last longer."""
        self.release()
        if connection.idle_seconds() < seconds / 2 and not self._crawls():
            self._durations.append(seconds)

    def release(self) -> None:
        if not self._expiry.cancelled():
            self._expiry.cancel()
            self._pass_on()
