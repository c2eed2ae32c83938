"""The groups that one agent is in. It goes on combining for a group after its own part in the launch has ended."""

import asyncio
import contextlib
from collections.abc import Container

from shardline.agent.group.member import GroupMember
from shardline.errors import NotFoundError, UnavailableError
from shardline.limits import CONTROL_SECONDS, QUEUED_SECONDS, RETRY_SECONDS
from shardline.protocol.combiner_api import AskTheLeader, Request
from shardline.protocol.coordinator_api import LaunchId
from shardline.protocol.group_api import Combining, FindCombiner
from shardline.protocol.messages import Message
from shardline.rpc.connection import Connection
from shardline.rpc.server import sending_keepalives
from shardline.runtime.tasks import Notifier, TaskScope

_TAKEOVER_SECONDS = 2 * CONTROL_SECONDS
"""How long the hosts of a restart are kept from calling the coordinators themselves, while no leader answers."""


class Groups:
    def __init__(self, has_one_leader: bool) -> None:
        """In a folder or a bucket, two launches of a run may have different coordinators."""
        self._has_one_leader = has_one_leader
        self._asking, self._named = asyncio.Lock(), dict[tuple[LaunchId, int], Combining]()
        self._members: dict[LaunchId, GroupMember] = {}
        """The newest comes last."""
        self._added = Notifier()
        self._background = TaskScope()

    def add(self, launch: LaunchId, member: GroupMember) -> None:
        for earlier in (each for name, each in self._members.items() if name.run == launch.run):
            member.succeed(earlier)
        if ended := self._members.pop(launch, None):
            self._background.spawn(ended.close())
        self._members[launch] = member
        self._added.fire()

    async def serve(self, request: Request, connection: Connection) -> Message:
        if isinstance(request, AskTheLeader):
            async with sending_keepalives(connection):
                return await self._ask_once(request.request)
        if request.launch not in self._members:
            raise NotFoundError("That agent has no workers of this launch.")
        return await self._members[request.launch].serve(request, connection)

    async def _ask_once(self, request: FindCombiner) -> Combining:
        """The hosts of one group all get the answer that the first of them has asked for."""
        launch, key = request.launch, (request.launch, request.group)
        if not self._has_one_leader:  # the workers of a restart may come a little later to this host
            await self._added.until(lambda: launch in self._members, QUEUED_SECONDS)
        if not (able := [each for name, each in self._members.items() if name == launch or self._has_one_leader]):
            raise NotFoundError("That agent has no workers of this launch.")
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_TAKEOVER_SECONDS), self._asking:
                while key not in self._named:
                    try:
                        self._named[key] = await self._members.get(launch, able[-1]).ask_for(request)
                    except UnavailableError:
                        await asyncio.sleep(RETRY_SECONDS)
                return self._named[key]
        raise UnavailableError("The coordinator does not answer that agent.")

    async def tidy(self, running: Container[LaunchId]) -> None:
        """The newest that has had a group stays, for the sake of its run's restart."""
        self._named.clear()
        kept = [name for name, member in self._members.items() if member.has_group()][-1:]
        for name, member in list(self._members.items()):
            member.shelves.forget_idle()
            if not (name in running or name in kept or member.is_combining):
                await self._members.pop(name).close()

    async def close(self) -> None:
        while self._members:
            await self._members.popitem()[1].close()
