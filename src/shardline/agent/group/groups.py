"""The groups that one agent is in. It goes on combining for a group after its own part in the launch has ended."""

from collections.abc import Container

from shardline.agent.group.member import GroupMember
from shardline.errors import NotFoundError
from shardline.limits import QUEUED_SECONDS
from shardline.protocol.combiner_api import Request, WhoCombines
from shardline.protocol.coordinator_api import LaunchId
from shardline.protocol.messages import Message
from shardline.rpc.connection import Connection
from shardline.runtime.tasks import Notifier, TaskScope


class Groups:
    def __init__(self) -> None:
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
        if isinstance(request, WhoCombines):  # the workers of a restart may come a little later to this host
            await self._added.until(lambda: request.launch in self._members, QUEUED_SECONDS)
        if request.launch not in self._members:
            raise NotFoundError("That agent has no workers of this launch.")
        return await self._members[request.launch].serve(request, connection)

    async def tidy(self, running: Container[LaunchId]) -> None:
        """The newest that has had a group stays, for the sake of its run's restart."""
        kept = [name for name, member in self._members.items() if member.has_group()][-1:]
        for name, member in list(self._members.items()):
            if not (name in running or name in kept or member.is_combining):
                await self._members.pop(name).close()

    async def close(self) -> None:
        while self._members:
            await self._members.popitem()[1].close()
