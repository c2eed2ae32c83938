"""Who goes first on a host's link. A job waits for its restore, so a rescue gives way to that."""

import asyncio
import contextlib
import math
from collections.abc import Iterator

from shardline.limits import BULK_BYTES, LOST_HOST_SECONDS, RETRY_SECONDS
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier

_GAP_SECONDS = RETRY_SECONDS
"""A reader's next request comes within this time of its last reply."""
WAIT_SECONDS_MAX = LOST_HOST_SECONDS
"""A rescue sends a section at least this often, so that no reader can make it look stuck."""


class HostLink:
    def __init__(self) -> None:
        self._takers = 0
        self._free_at = 0.0
        self._taken = Notifier()

    def serving_a_restore(self, size: int) -> contextlib.AbstractContextManager[None]:
        """A small reply is not worth a pause."""
        return self.taken() if size >= BULK_BYTES else contextlib.nullcontext()

    @contextlib.contextmanager
    def taken(self) -> Iterator[None]:
        self._takers += 1
        self._taken.fire()
        try:
            yield
        finally:
            self._takers -= 1
            self._free_at = clock.now() + _GAP_SECONDS

    async def until_taken(self) -> None:
        await self._taken.until(lambda: self._takers, None)

    async def give_way(self, give_up: float = math.inf) -> None:
        give_up = min(give_up, clock.now() + WAIT_SECONDS_MAX)
        while (self._takers or clock.now() < self._free_at) and clock.now() < give_up:
            await asyncio.sleep(_GAP_SECONDS / 2)
