"""Tells a disk that hangs from one that is only slow."""

import asyncio
import errno
import math
from collections.abc import Callable
from typing import Any, TypeVar

from shardline.runtime import clock

T = TypeVar("T")


class Calls:
    """A call is left behind once none has ended for a while. Until it ends, all others fail at once."""

    def __init__(self) -> None:
        self._overdue: asyncio.Future[Any] | None = None
        self._last_ended = -math.inf

    @property
    def is_hung(self) -> bool:
        return self._overdue is not None

    async def make(self, begin: Callable[[], asyncio.Future[T]], seconds: float) -> T:
        """Raise an OSError if the disk hangs. A call that has begun runs on, even if this is cancelled."""
        if not self.is_hung:
            (future := begin()).add_done_callback(self._note_end)
            began = clock.now()
            try:
                since = -math.inf
                while since < (since := max(began, self._last_ended)):  # A disk that ends other calls is only slow.
                    if (await asyncio.wait([future], timeout=since + seconds - clock.now()))[0]:
                        return future.result()
                self._overdue = future
            finally:
                del future  # It holds its error, whose traceback holds this frame. That cycle would keep the arenas.
        raise OSError(errno.EIO, f"The disk has not answered for {seconds:g} s")

    def _note_end(self, future: asyncio.Future[Any]) -> None:
        self._last_ended = clock.now()
        if future is self._overdue:
            self._overdue = None
        if not future.cancelled():
            future.exception()  # Its caller may have gone, and asyncio would log the error.
