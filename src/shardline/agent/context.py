"""What the launches on a host share."""

import contextlib
import copy
import os
import socket
from collections.abc import Sequence
from typing import Self

from shardline.agent.link import HostLink
from shardline.agent.restore.peer_server import PeerServer
from shardline.agent.save.room import Folders, Room
from shardline.agent.save.warm_cache import WarmCache
from shardline.copying.archive import Archive, OpenArchive
from shardline.errors import InvalidInputError, ShardlineError, UnavailableError
from shardline.hosting.network import ADDRESS_VARIABLE, own_address
from shardline.objects.address import has_servers
from shardline.objects.interface import Objects
from shardline.protocol.agent_api import AgentTraffic, ArchiveSettings
from shardline.protocol.coordinator_api import PutTrace
from shardline.protocol.messages import Done, Message
from shardline.rpc.client import Client, LeaderClient
from shardline.rpc.config import family_of, parse_address, parse_store
from shardline.rpc.server import listen
from shardline.runtime import clock
from shardline.runtime.tasks import TaskScope
from shardline.tiers.choice import open_tier


class HostContext:
    def __init__(
        self,
        token: str,
        peer_address: str,
        is_warm: bool,
        host: str = "",
        folders: Folders | None = None,
        objects: Objects | None = None,
    ) -> None:
        self.host = host
        self.clock_offset = clock.monotonic_offset()
        self.peer_address = peer_address
        """Where the other hosts reach this one. Empty if it takes no part in sharing."""
        self.is_warm = is_warm
        self.link = HostLink()
        self.warm_cache = WarmCache()
        self.room = Room(folders or Folders(), self.warm_cache)
        self.client = Client(token)
        self.objects, self.tier = objects, open_tier(self.client, objects)
        self.traffic = AgentTraffic()
        self.open_archive: OpenArchive | None = None


class AgentContext:
    """What the launches with one leader share. On a store of servers those are all of the host's."""

    def __init__(self, shared: HostContext, leader: LeaderClient) -> None:
        self._shared = shared
        self.host, self.clock_offset = shared.host, shared.clock_offset
        self.warm_cache, self.room, self.traffic = shared.warm_cache, shared.room, shared.traffic
        self.tier, self.reader, self.link = shared.tier, shared.tier.reader, shared.link
        self.leader, self.client, self.objects = leader, leader.client, shared.objects
        self.peer_server = PeerServer(shared.peer_address, leader, self.reader, self.warm_cache, self.traffic)
        self._background = TaskScope()

    @classmethod
    def of_servers(cls, store: str, shared: HostContext) -> Self:
        return cls(shared, LeaderClient(shared.client, store))

    def through(self, leader: LeaderClient) -> Self:
        """Return the same context, with another way to the same leader."""
        context = copy.copy(self)
        context.leader = leader
        return context

    @property
    def peer_address(self) -> str:
        return self._shared.peer_address

    @property
    def warm_address(self) -> str:
        return self.peer_address if self._shared.is_warm else ""

    def open_archive(self, settings: ArchiveSettings) -> Archive:
        assert self._shared.open_archive
        return self._shared.open_archive(settings)

    def send_trace(self, put_trace: PutTrace) -> None:
        """Send this host's trace to the leader. If the message is lost, the timeline merely lacks this host."""
        self.send_to_leader(put_trace, Done)

    def send_to_leader(self, request: Message, reply_type: type[Message]) -> None:
        """Try once, and let nobody wait for it."""

        async def send() -> None:
            with contextlib.suppress(ShardlineError):
                await self.leader.call(request, reply_type)

        self._background.spawn(send())


def listen_for_peers(store: str, ports: str, preferred: Sequence[int] = ()) -> socket.socket:
    """Listen at the first free one of `ports`, such as "7200-7299". Those that are `preferred` come first."""
    first, _, last = ports.partition("-")
    if not (first.isdecimal() and (last or first).isdecimal()):
        raise InvalidInputError(f"{ports!r} is not a range of ports. Write it as 7200-7299, as 0 for any, or as off.")
    host = address_for_peers(store)
    allowed = [port for port in preferred if not int(first) or int(first) <= port <= int(last or first)]
    for port in *allowed, *range(int(first), int(last or first)):
        with contextlib.suppress(UnavailableError):
            return listen(f"{host}:{port}")
    return listen(f"{host}:{last or first}")


def address_for_peers(store: str) -> str:
    is_routed = has_servers(store) and not os.environ.get(ADDRESS_VARIABLE)
    return _own_address_towards(parse_store(store)) if is_routed else own_address()


def _own_address_towards(addresses: list[str]) -> str:
    for address in addresses:
        host, port = parse_address(address)
        with contextlib.suppress(OSError), socket.socket(family_of(host), socket.SOCK_DGRAM) as probe:
            probe.connect((host, port))  # sends nothing, but picks the route
            return str(probe.getsockname()[0])
    raise UnavailableError("There is no route to the store.")
