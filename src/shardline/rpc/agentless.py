"""A launch of one process that speaks to the leader itself, with no agent. For commands that must pin or commit."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import Any, TypeVar

from shardline.errors import NotFoundError, ShardlineError, UnavailableError
from shardline.format.records import IMPORT, Checkpoint, check_run_name
from shardline.limits import LOST_HOST_SECONDS
from shardline.protocol.census import Holding
from shardline.protocol.coordinator_api import (
    HostStatus,
    HostStatusReply,
    LaunchId,
    LaunchMember,
    LaunchView,
    NodeSet,
    Watch,
    Watched,
)
from shardline.protocol.query_api import Find, Found
from shardline.rpc.client import LeaderClient
from shardline.runtime import clock
from shardline.runtime.tasks import cancel_all

T = TypeVar("T")

_HOLD_SECONDS = 0.2
_JOIN_SECONDS = 600.0


class AgentlessLaunch:
    """The caller puts its status in `news`, and keeps calling `exchange` to send that and get the leader's view."""

    def __init__(
        self, leader: LeaderClient, run: str, read_only: bool, overwrite: bool = False, world_size: int = 1
    ) -> None:
        self._members = [
            LaunchMember(clock.new_id(), rank, world_size, read_only, overwrite=overwrite, is_import=not read_only)
            for rank in range(world_size)
        ]
        for member in self._members:
            member.awaits_rescue = False
        scope, name = leader.client.scope, ("" if read_only else IMPORT) + clock.new_name(8)
        self.news = HostStatus(
            LaunchId(check_run_name(run), scope.own_launch(run, name) if scope else name), 0, self._members
        )
        self.unknown_layouts: list[bytes] = []
        self.uploaded = 0, 0
        """As in `Watch`."""
        self._leader = leader
        self._view: LaunchView | None = None
        self._answered_at = 0.0

    async def exchange(self) -> LaunchView:
        status_reply = await self._leader.call(self.news, HostStatusReply)
        for refusal in status_reply.refused.values():
            raise refusal.error()
        if status_reply.admitted:
            self.news.epoch = status_reply.epoch
            for member in self._members:
                member.epoch = status_reply.epoch
        self.unknown_layouts, old = status_reply.unknown_layouts, self._view
        watch = Watch(self.news.launch, old.session if old else 0, old.version if old else 0, _HOLD_SECONDS, True)
        watch.uploaded, watch.last_answered_at = self.uploaded, self._answered_at
        watch.holding = Holding(tuple(range(len(self._members))), remembers=True) if old and old.summons else None
        watched = await self._leader.call(watch, Watched, _HOLD_SECONDS)
        self._view, self._answered_at = watched.view or old, watched.answered_at
        assert self._view is not None
        return self._view

    def nodes(self) -> NodeSet:
        return self._view.nodes if self._view else NodeSet({}, 0)

    async def during(self, job: Coroutine[Any, Any, T]) -> T:
        """Stay in touch while the job runs."""
        task = asyncio.create_task(job)
        try:
            while not task.done():
                await self.exchange()
            return task.result()
        finally:
            await cancel_all([task])

    @contextlib.asynccontextmanager
    async def joined(self) -> AsyncIterator[None]:
        deadline = clock.now() + (seconds := max(_JOIN_SECONDS, self._leader.patience))
        while not self.news.epoch:
            if clock.now() > deadline:
                raise UnavailableError(
                    f"The store has got no further with admitting this command in {seconds:g} s. Nothing was changed. "
                    "`shardline status` says what the store waits for."
                )
            await self.exchange()
        try:
            yield
        finally:
            for member in self._members:
                member.left = True
            with contextlib.suppress(ShardlineError):  # pins and open saves also expire
                await self._leader.call(self.news, HostStatusReply)
        with contextlib.suppress(ShardlineError, TimeoutError):
            async with asyncio.timeout(LOST_HOST_SECONDS):
                await self._until_over()

    async def _until_over(self) -> None:
        """A leader may die between hearing that the launch has left and recording it."""
        view = self._view
        assert view
        while True:
            watch = Watch(self.news.launch, view.session, view.version, _HOLD_SECONDS, False, is_done=True)
            if (watched := await self._leader.call(watch, Watched, _HOLD_SECONDS)).is_over:
                return
            if (view := watched.view or view).session != watch.session:
                await self._leader.call(self.news, HostStatusReply)


async def while_pinned(
    leader: LeaderClient, run: str, step: int | None, job: Callable[[Checkpoint], Coroutine[Any, Any, T]]
) -> T:
    """Run the job on a committed step, by default the latest, which retention spares meanwhile."""
    await leader.call(Find(run, step), Found)  # fail now, or joining would create a run with a mistyped name
    agentless = AgentlessLaunch(leader, run, read_only=True)
    async with agentless.joined():
        agentless.news.restores = {0: step}
        deadline = clock.now() + leader.patience
        while not (pins := (await agentless.exchange()).pins):
            if clock.now() > deadline:
                raise UnavailableError(f"The store did not pin a step of run {run!r} in time. See `shardline status`.")
        if (checkpoint := pins[0].checkpoint) is None:
            raise NotFoundError(f"Step {step} of run {run!r} has just been retired.")
        return await agentless.during(job(checkpoint))
