"""Decides which of the parts that dead agents have left this agent takes, in a folder or a bucket.

A part that it has locked is hidden from all other agents, and to commit it the agent may take the lead of its run. So
it takes none of another store, and a job's agent leaves other jobs' parts on a shared disk to their own restarts.
"""

import contextlib
from collections.abc import Callable, Iterable
from typing import NamedTuple

from shardline.agent.save.files import Owner
from shardline.catalog.run_log import RunLog
from shardline.errors import ShardlineError
from shardline.hosting.offices import Offices
from shardline.objects.opening import require_store
from shardline.runtime import clock
from shardline.runtime.tasks import TaskScope

_ASK_AGAIN_SECONDS = 600.0
_REMOUNT_SECONDS = 30.0
"""A service outlasts mounts. So it takes another store's parts this often, for as long as a look at the store takes."""


class Caller(NamedTuple):
    """A launch whose workers have come to this agent."""

    run: str
    may_write: bool


class Claims:
    def __init__(self, offices: Offices, callers: Callable[[], Iterable[Caller]], background: TaskScope) -> None:
        self._offices, self._callers, self._background = offices, callers, background
        self._has_been_called = self._may_write = False
        self._asked_at: dict[Owner, float] = {}
        self._void: set[Owner] = set()

    def allow(self, owner: Owner, is_service: bool, is_of_this_host: bool) -> bool:
        """What lies in a folder of this host alone takes the room of its next job, whose agent must thus see to it."""
        may_be_remounted = is_service and clock.now() - self._offices.store_seen_at > _REMOUNT_SECONDS
        if self._offices.store_id not in ("", owner.store_id) and not may_be_remounted:
            return False
        callers = list(self._callers())
        self._has_been_called |= bool(callers)
        self._may_write |= any(each.may_write for each in callers)
        if is_service or Caller(owner.launch.run, True) in callers:
            return True
        if is_of_this_host:
            return self._may_write or not self._has_been_called
        return self._may_write and self._is_void(owner)

    def _is_void(self, owner: Owner) -> bool:
        """No restart will ask for such a part, and its run may never come to this disk again."""

        async def ask() -> None:
            with contextlib.suppress(ShardlineError):
                if await require_store(offices.objects) == owner.store_id:
                    entry = await RunLog(offices.objects, owner.launch.run, owner.store_id).newest()
                    records = (each for each in entry.run.launches if each.token == owner.launch.token)
                    if entry.number and all(offices.coordinators.is_void(entry.run, each) for each in records):
                        self._void.add(owner)

        offices, now = self._offices, clock.now()
        self._asked_at = {each: at for each, at in self._asked_at.items() if now - at < _ASK_AGAIN_SECONDS}
        self._void.intersection_update(self._asked_at)
        if owner not in self._asked_at:
            self._asked_at[owner] = now
            self._background.spawn(ask())
        return owner in self._void
