"""Who goes first on a host's link. A job waits for its restore, so a rescue gives way to that."""

import asyncio
import contextlib
from collections.abc import Iterator

from shardline.limits import BULK_BYTES, LOST_HOST_SECONDS, RETRY_SECONDS
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier

_GAP_SECONDS = RETRY_SECONDS
"""A reader's next request comes within this time of its last reply."""
_WAIT_SECONDS_MAX = LOST_HOST_SECONDS
"""A rescue sends a section at least this often, so that no reader can make it look stuck."""


class HostLink:
    def __init__(self) -> None:
        self._replies = 0
        self._free_at = 0.0
        self._taken = Notifier()

    @contextlib.contextmanager
    def serving_a_restore(self, size: int) -> Iterator[None]:
        """A small reply is not worth a pause."""
        self._replies += (is_large := size >= BULK_BYTES)
        self._taken.fire()
        try:
            yield
        finally:
            self._replies -= is_large
            self._free_at = clock.now() + _GAP_SECONDS if is_large else self._free_at

    async def until_taken(self) -> None:
        await self._taken.until(lambda: self._replies, None)

    async def give_way(self) -> None:
        give_up = clock.now() + _WAIT_SECONDS_MAX
        while (self._replies or clock.now() < self._free_at) and clock.now() < give_up:
            await asyncio.sleep(_GAP_SECONDS / 2)
