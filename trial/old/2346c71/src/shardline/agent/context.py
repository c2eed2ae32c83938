"""What all launches on a host share."""

import contextlib
import socket
from collections.abc import Callable

from shardline.agent.restore.peer_server import PeerServer
from shardline.agent.save.warm_cache import WarmCache
from shardline.errors import InvalidInputError, ShardlineError, UnavailableError
from shardline.protocol.agent_api import AgentTraffic
from shardline.protocol.coordinator_api import LaunchId, PutTrace
from shardline.protocol.messages import Done, Message
from shardline.rpc.client import Client, LeaderClient
from shardline.rpc.config import family_of, parse_address, parse_store
from shardline.rpc.server import listen
from shardline.runtime import clock
from shardline.runtime.tasks import TaskScope
from shardline.storage.reader import SegmentReader
from shardline.storage.writer import coding_buffers


class AgentContext:
    def __init__(self, store: str, token: str, peer_address: str, is_warm: bool, host: str = "") -> None:
        self.host = host
        self.clock_offset = clock.monotonic_offset()
        self.peer_address = peer_address
        """Where the other hosts reach this one. Empty if it takes no part in sharing."""
        self._is_warm = is_warm
        self.warm_cache = WarmCache()
        self.client = Client(token)
        self.leader = LeaderClient(self.client, store)
        self.reader = SegmentReader(self.client)
        self.traffic = AgentTraffic()
        self.peer_server = PeerServer(peer_address, self.leader, self.reader, self.warm_cache, self.traffic)
        self.coding_buffers = coding_buffers()
        self.others_hold_memory: Callable[[LaunchId], bool] = lambda _: False
        """Whether another launch has snapshots on this host, whose memory may soon be free."""
        self.another_run_saves: Callable[[str], bool] = lambda _: False
        """Whether a job of another run than this one has workers on this host, and may save."""
        self.free_stranded_snapshots: Callable[[], None] = lambda: None
        self._background = TaskScope()

    def free_spare_memory(self) -> None:
        """Call this when a live job lacks memory."""
        self.free_stranded_snapshots()
        self.warm_cache.forget_ended_launches()

    @property
    def warm_address(self) -> str:
        return self.peer_address if self._is_warm else ""

    def set_peer_address(self, address: str) -> None:
        self.peer_address = self.peer_server.address = address

    def send_trace(self, put_trace: PutTrace) -> None:
        """Send this host's trace to the leader. If the message is lost, the timeline merely lacks this host."""
        self.send_to_leader(put_trace, Done)

    def send_to_leader(self, request: Message, reply_type: type[Message]) -> None:
        """Try once, and let nobody wait for it."""

        async def send() -> None:
            with contextlib.suppress(ShardlineError):
                await self.leader.call(request, reply_type)

        self._background.spawn(send())


def listen_for_peers(store: str, ports: str) -> socket.socket:
    """Listen on the interface that leads to the store, at the first free one of `ports`, such as "7200-7299"."""
    first, _, last = ports.partition("-")
    if not (first.isdecimal() and (last or first).isdecimal()):
        raise InvalidInputError(f"{ports!r} is not a range of ports. Write it as 7200-7299, as 0 for any, or as off.")
    host = _own_address_towards(parse_store(store))
    for port in range(int(first), int(last or first)):
        with contextlib.suppress(UnavailableError):
            return listen(f"{host}:{port}")
    return listen(f"{host}:{last or first}")


def _own_address_towards(addresses: list[str]) -> str:
    for address in addresses:
        host, port = parse_address(address)
        with contextlib.suppress(OSError), socket.socket(family_of(host), socket.SOCK_DGRAM) as probe:
            probe.connect((host, port))  # sends nothing, but picks the route
            return str(probe.getsockname()[0])
    raise UnavailableError("There is no route to the store.")
