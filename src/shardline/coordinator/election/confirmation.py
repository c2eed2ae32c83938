"""Lets many requests share one check that this coordinator still leads, with the catalog or with the voters."""

import asyncio
from collections.abc import Awaitable, Callable

from shardline.errors import UnavailableError
from shardline.runtime.tasks import TaskScope


class SharedCheck:
    """Callers share the first check that begins after they came, so thousands of them cost no more than two."""

    def __init__(self, check: Callable[[], Awaitable[None]], background: TaskScope) -> None:
        self._check = check
        self._background = background
        self._one_at_a_time = asyncio.Lock()
        self._next: asyncio.Task[str] | None = None

    async def __call__(self) -> None:
        """Raise `UnavailableError` if the check fails."""
        task = self._next = self._next or self._background.spawn(self._run())
        await asyncio.wait([task])
        if trouble := "this coordinator no longer leads" if task.cancelled() else task.result():
            raise UnavailableError(trouble)

    async def _run(self) -> str:
        async with self._one_at_a_time:
            self._next = None
            try:
                await self._check()
            except UnavailableError as error:
                return str(error)
        return ""
