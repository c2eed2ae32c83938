"""Says when a worker that has had SIGTERM may die. Its host may be taken away as soon as it has."""

import contextlib
import logging
from collections import Counter
from collections.abc import Callable, Iterable

from shardline.agent import calls
from shardline.agent.launch import HostLaunch
from shardline.agent.worker_channel import Messages
from shardline.errors import ShardlineError
from shardline.limits import RETRY_SECONDS
from shardline.protocol.agent_api import Dying
from shardline.runtime.tasks import first_of

log = logging.getLogger(__name__)


class Notices:
    def __init__(
        self, launches: Callable[[], Iterable[HostLaunch]], on_change: Callable[[], None], hosts_its_store: bool
    ) -> None:
        self._launches, self._on_change, self._hosts_its_store = launches, on_change, hosts_its_store
        self._held = Counter[HostLaunch]()
        """How many workers of each launch wait to die."""

    def __bool__(self) -> bool:
        return bool(self._held)

    def covers(self, launch: HostLaunch) -> bool:
        """Whether some worker waits until this launch's work is safe."""
        return any(_goes_with(launch, each) for each in self._held)

    async def hold(self, launch: HostLaunch, dying: Dying, messages: Messages) -> None:
        """Return once the worker, which the launch has removed, may die or has died."""
        launch.report_status(urgently=True)
        await first_of(self._until_free(launch, dying), _until_silent(messages))

    async def _until_free(self, launch: HostLaunch, dying: Dying) -> None:
        if dying.is_restartable:
            # After a crash the signal is the launcher's own. It stays, and so does this agent.
            await self._until(launch, lambda: self._is_safe(launch) or _has_crashed(launch) is not None)
            if _has_crashed(launch):
                return
        log.info("A worker of run %r has had SIGTERM, and waits until this host's work is safe", launch.id.run)
        self._held[launch] += 1
        try:
            self._on_change()
            await self._until(launch, lambda: self._is_safe(launch))
            if self._hosts_its_store:
                with contextlib.suppress(ShardlineError):
                    await calls.await_end(launch.context, launch)
        finally:
            self._held -= Counter([launch])
            self._on_change()

    def _is_safe(self, launch: HostLaunch) -> bool:
        return not any(each.saves.may_yet_commit() for each in self._launches() if _goes_with(each, launch))

    async def _until(self, launch: HostLaunch, condition: Callable[[], bool]) -> None:
        while not await launch.changed.until(condition, RETRY_SECONDS):  # other launches' news does not wake it
            pass


def _goes_with(launch: HostLaunch, noticed: HostLaunch) -> bool:
    """A job may have resumed from an earlier launch's snapshot, which is still only in memory."""
    return launch is noticed or (launch.id.run == noticed.id.run and not launch.present())


def _has_crashed(launch: HostLaunch) -> bool | None:
    return launch.view.has_crashed if launch.view else None


async def _until_silent(messages: Messages) -> None:
    """The worker's other threads may still run, but nothing that they say counts."""
    async for _ in messages:
        pass
