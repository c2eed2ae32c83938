"""Watches the calls that a node makes to its disk, and says when the disk is sick.

A thread that waits for a disk cannot be interrupted, and the process around it goes on answering the network. So the
node times its own calls. Once they hang it starts no more of them, or each request would leave another thread behind.
"""

import asyncio
import errno
import logging
import math
from collections.abc import Callable
from typing import Literal, TypeVar

from shardline.errors import DiskError, UnavailableError
from shardline.limits import DISK_HUNG_SECONDS, DISK_SLOW_SECONDS
from shardline.protocol.node_api import DiskFault
from shardline.runtime.tasks import in_thread

T = TypeVar("T")

log = logging.getLogger(__name__)

Operation = Literal["write", "read", "listing"]
"""Each can hang while the others work. Listings come from the kernel's cache, and a frozen file system still reads."""

_HUNG_SECONDS: dict[Operation, float] = {
    "listing": DISK_SLOW_SECONDS,  # the leader has counted the node as down by then, and only lacks the cause
    "read": DISK_HUNG_SECONDS,
    "write": DISK_HUNG_SECONDS,
}
_TICK_SECONDS = 0.5
_STAYS_SLOW_SECONDS = 15.0
"""Writers avoid a slow disk, and with nothing to do it would look well at once."""


class _Calls:
    """The calls of one kind that are under way."""

    def __init__(self, operation: Operation, limit_seconds: float) -> None:
        self.complaint = f"has finished no {operation} for {limit_seconds:g} s"
        self._limit_seconds = limit_seconds
        self.began: dict[asyncio.Task[object] | None, float] = {}
        """By the task that waits for the call."""
        self.last_ended = 0.0

    def longest_wait(self, now: float) -> float:
        return now - min(self.began.values(), default=now)

    def are_hung(self, now: float) -> bool:
        return min(self.longest_wait(now), now - self.last_ended) >= self._limit_seconds


class DiskMonitor:
    def __init__(self) -> None:
        self._now = 0.0
        """Counts ticks and not the clock's seconds, so that a process that was paused does not blame its disk."""
        self._calls = {operation: _Calls(operation, seconds) for operation, seconds in _HUNG_SECONDS.items()}
        self._slow_until = -math.inf
        self._write_error: DiskFault | None = None

    async def run(self) -> None:
        said = None
        while True:
            await asyncio.sleep(_TICK_SECONDS)
            self._now += _TICK_SECONDS
            if self.longest_wait() >= DISK_SLOW_SECONDS:
                self._slow_until = self._now + _STAYS_SLOW_SECONDS
            if (fault := self.fault()) != said:
                log.log(logging.WARNING if fault else logging.INFO, "The disk %s", fault.detail if fault else "is well")
                said = fault

    def fault(self) -> DiskFault | None:
        """The worst that is true of the disk. The words do not change while the fault lasts."""
        for operation, calls in self._calls.items():
            if calls.are_hung(self._now):
                return DiskFault("hung" if operation == "write" else "unreadable", calls.complaint)
        slow = DiskFault("slow", f"takes over {DISK_SLOW_SECONDS:g} s to answer")
        return self._write_error or (slow if self._now < self._slow_until else None)

    def longest_wait(self) -> float:
        return max(calls.longest_wait(self._now) for calls in self._calls.values())

    def is_stuck(self, operation: Operation, task: asyncio.Task[object] | None = None) -> bool:
        """Whether all such calls hang, or this task's does. A request that depends on them must then fall silent."""
        calls = self._calls[operation]
        return calls.are_hung(self._now) or self._now - calls.began.get(task, self._now) >= _HUNG_SECONDS[operation]

    def has_stuck_write(self) -> bool:
        """Rebuilds and deletions wait for each other, so one write that hangs may hold up any of them."""
        return self._calls["write"].longest_wait(self._now) >= _HUNG_SECONDS["write"]

    def require(self, operation: Operation) -> None:
        """A disk that hangs may yet answer, so its fragments are unavailable and not lost."""
        if self._calls[operation].are_hung(self._now):
            raise UnavailableError(f"A node's disk {self._calls[operation].complaint}")

    async def call(self, operation: Operation, function: Callable[..., T], *arguments: object) -> T:
        self.require(operation)
        calls, key = self._calls[operation], asyncio.current_task()
        calls.began[key] = self._now
        try:
            return await in_thread(function, *arguments)
        except DiskError as error:
            if operation == "write" and isinstance(cause := error.__cause__, OSError):
                is_full = cause.errno in (errno.ENOSPC, errno.EDQUOT)
                self._write_error = DiskFault("full" if is_full else "failing", f"refuses writes ({cause.strerror})")
            raise
        finally:
            del calls.began[key]
            calls.last_ended = self._now

    async def probe(self, write: Callable[[], None]) -> None:
        """No save writes to a disk that is known to fail, so only this probe can show that it is well again."""
        if self._calls["write"].longest_wait(self._now) < DISK_SLOW_SECONDS:  # or its success would hide a hang
            await self.call("write", write)
            self._write_error = None
