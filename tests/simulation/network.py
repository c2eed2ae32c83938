"""TCP as its users see it: each connection delivers in order, late, or not at all. Frames and TLS are left out."""

import asyncio
import ctypes
import errno
import hashlib
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable
from typing import Any, NoReturn, TypeVar

import msgspec

from shardline.errors import AuthenticationError
from shardline.format.parsing import parse
from shardline.format.segments import Scattered
from shardline.limits import MESSAGE_BYTES_MAX, TRANSFER_SECONDS
from shardline.native.library import OnArrival
from shardline.protocol.messages import Identity, Message, Payload
from shardline.rpc.auth.handshake import require_identity
from shardline.rpc.auth.run_tokens import scope_of
from shardline.rpc.auth.tokens import is_job_token, job_token
from shardline.rpc.config import Tokens, parse_address, split_named
from shardline.rpc.connection import KEEPALIVE_SECONDS, Connection
from shardline.rpc.transport import TRANSPORT
from shardline.runtime.tasks import TaskScope
from simulation.loop import Loop, Process

M = TypeVar("M")

_Frame = tuple[bytes, bytes] | None
"""A message and its payload, or None for the end of the connection."""
_CRAWL_SECONDS = 0.25


class Listener:
    """Stands in for a listening socket."""

    def __init__(self, address: str) -> None:
        self.address = address

    def getsockname(self) -> tuple[str, int]:
        return parse_address(self.address)

    def close(self) -> None:
        pass


class Network:
    """Faults apply between machines. Each address is `machine:port`."""

    def __init__(self, loop: Loop, latency: float = 0.001) -> None:
        self.loop, self.latency = loop, latency
        self.cuts: list[tuple[set[str], set[str]]] = []
        """What the first machines send to the second ones is lost, and TCP sends it again after the cut."""
        self.dark: set[str] = set()
        """Machines without power. They do not even refuse a connection."""
        self.delays: defaultdict[str, float] = defaultdict(float)
        self.slow_senders: dict[str, float] = {}
        self.slow_receivers: dict[str, float] = {}
        """By machine, the seconds that each payload takes on its link. Small messages are not held up."""
        self.garbling: set[str] = set()
        """Machines that flip a bit in some of the payloads that they send."""
        self.garbled_share = 0.3
        self.on_garbled: list[Callable[[Message, bytes], None]] = []
        """These are given each message whose payload is damaged, and what that payload has become."""
        self.tap: Callable[[Process, str, Message], None] = lambda *_: None
        self.digest = hashlib.blake2b(digest_size=8)
        """Of every message and its time. Two runs with the same digest did the same."""
        self.pipes: dict[Pipe, None] = {}
        self.stalled: dict[Pipe, None] = {}
        self.servers: dict[str, Callable[[Pipe], None]] = {}

    def plug_in(self, process: Process) -> None:
        process.context.run(TRANSPORT.set, _Sockets(self, process))
        process.on_death.append(lambda: self._close_all(process))

    def passes(self, source: str, target: str) -> bool:
        if source in self.dark or target in self.dark:
            return False
        return source == target or not any(source in these and target in those for these, those in self.cuts)

    def delay(self, source: str, target: str) -> float:
        return (self.latency + self.delays[source] + self.delays[target]) * (0.2 + 1.6 * self.loop.random.random())

    def payload_seconds(self, source: str, target: str) -> float:
        return max(self.slow_senders.get(source, 0), self.slow_receivers.get(target, 0))

    def retransmit(self) -> None:
        """Call this when a cut or a power loss has ended."""
        stalled, self.stalled = self.stalled, {}
        for pipe in stalled:
            self.loop.call_later(self.loop.random.uniform(0, 1), pipe.transmit, context=self.loop.outside.context)
        self.loop.call_later(KEEPALIVE_SECONDS, self._reset_half_open, context=self.loop.outside.context)

    def reset(self, machine: str) -> None:
        """Break the machine's connections, as a firewall that has lost its table does."""
        for pipe in [pipe for pipe in self.pipes if machine in (pipe.here, pipe.there)]:
            pipe.unsent.clear()
            pipe.arrive(None)

    def _reset_half_open(self) -> None:
        """A keepalive reaches a machine that has forgotten its connection, and the answer is a reset."""
        for pipe in list(self.pipes):
            is_forgotten = pipe.has_keepalive and pipe.peer and pipe.peer.has_lost_power
            if is_forgotten and self.passes(pipe.here, pipe.there) and self.passes(pipe.there, pipe.here):
                pipe.arrive(None)

    def _close_all(self, process: Process) -> None:
        for pipe in [pipe for pipe in self.pipes if pipe.process is process]:
            if process.machine in self.dark:
                pipe.unsent.clear()
                pipe.is_closed = pipe.has_lost_power = True  # the peer finds out when it next sends something
                del self.pipes[pipe]
            pipe.close()


def fill(into: Scattered | memoryview, data: bytes | memoryview) -> None:
    into, data, start = into if isinstance(into, Scattered) else Scattered.of(into), bytes(data), 0
    assert into.size == len(data)
    for pointer, size in into.spans.tolist():
        ctypes.memmove(pointer, data[start : (start := start + size)], size)


class Pipe(Connection):
    """One end of a connection."""

    def __init__(self, network: Network, process: Process, there: str, silence_seconds: float) -> None:
        self.process, self.here, self.there = process, process.machine, there
        self.silence_seconds, self.unread, self.is_operator = silence_seconds, 0, False
        self.peer: Pipe | None = None
        self.address = ""
        """Of the server, on a client's end."""
        self.is_closed = self._is_reset = self.has_keepalive = self.has_lost_power = False
        self.unsent: deque[_Frame] = deque()
        self._network, self._clock = network, network.loop
        self._inbox: deque[_Frame] = deque()
        self._payload = b""
        self._last_message: Message | None = None
        """A `Payload` does not count, since it belongs to the request before it."""
        self._last_arrival = self._last_active = self._clock.now
        self._waiter: asyncio.Future[None] | None = None
        self._timer: asyncio.TimerHandle | None = None
        network.pipes[self] = None

    async def send(self, message: Message, *payload: memoryview) -> None:
        if self.is_closed or self._is_reset:
            raise ConnectionResetError(errno.ECONNRESET, "Connection reset by peer")
        body, data, network = msgspec.msgpack.encode(message), b"".join(payload), self._network
        network.digest.update(b"%a %b" % (self._clock.now, body))
        network.tap(self.process, self.there, message)
        self._last_message = self._last_message if isinstance(message, Payload) else message
        if data and self.here in network.garbling and self._clock.random.random() < network.garbled_share:
            at = self._clock.random.randrange(len(data))
            data = data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]
            for watch in network.on_garbled:
                watch(self._last_message or message, data)
        if data:
            await self._crawl()
        self.post((body, data))

    async def _crawl(self) -> None:
        """Bytes keep arriving meanwhile, so neither end takes the other for silent, unless the link is cut too."""
        network, share, moved_at = self._network, 0.0, self._clock.now
        while share < 1 and (seconds := network.payload_seconds(self.here, self.there)):
            await asyncio.sleep(pause := min(seconds, _CRAWL_SECONDS))
            if self._is_reset:
                raise ConnectionResetError(errno.ECONNRESET, "Connection reset by peer")
            if self.peer and self.peer.process.is_running and network.passes(self.here, self.there):
                share, moved_at = share + pause / seconds, self._clock.now
                self._clock.call_soon(self.peer._wait_anew, context=self.peer.process.context)
            elif self._clock.now - moved_at > self.silence_seconds:
                raise TimeoutError(f"no answer for {self.silence_seconds:g} s")

    def _wait_anew(self) -> None:
        if self._timer:
            self._timer.cancel()
        if self._waiter and not self._waiter.done():
            self._timer = self._clock.call_later(self.silence_seconds, self._give_up, self._waiter)

    async def receive(self, decoder: msgspec.msgpack.Decoder[M], most_bytes: int = MESSAGE_BYTES_MAX) -> M:
        body, self._payload = await self.next_frame()
        self.unread = len(self._payload)
        if len(body) > most_bytes:
            raise ConnectionError(f"a message of {len(body)} bytes is too large")
        try:
            return parse(decoder, body)
        except ValueError as error:
            raise ConnectionError(str(error)) from error

    async def until_delivered(self, while_needed: Callable[[], bool]) -> None:
        pass

    def set_keepalive(self, is_on: bool) -> None:
        self.has_keepalive = is_on

    def is_worn_out(self) -> bool:
        return False

    def is_stale(self) -> bool:
        return bool(self._inbox)

    def has_hung_up(self) -> bool:
        return bool(self._inbox) and self._inbox[0] is None

    def idle_seconds(self) -> float:
        return self._clock.now - self._last_active

    def bytes_moved(self) -> int:
        """Frames arrive whole, and even a slow one keeps moving."""
        return int(self._clock.now * (1 << 20))

    def close(self) -> None:
        if not self.is_closed:
            self.is_closed = True
            del self._network.pipes[self]
            self.post(None)

    async def _read_payload(self, into: Scattered, on_arrival: OnArrival | None) -> None:
        fill(into, self._payload)
        if on_arrival:
            on_arrival(len(self._payload))

    async def next_frame(self) -> tuple[bytes, bytes]:
        if not self._inbox:
            self._waiter = waiter = self._clock.create_future()
            self._wait_anew()
            try:
                await waiter
            finally:
                self._waiter = None
                self._wait_anew()
        if (frame := self._inbox[0]) is None:
            raise ConnectionResetError("the connection was closed")
        self._inbox.popleft()
        return frame

    def post(self, frame: _Frame) -> None:
        self.unsent.append(frame)
        if len(self.unsent) == 1:
            self.transmit()

    def transmit(self) -> None:
        network, clock = self._network, self._clock
        if not network.passes(self.here, self.there):
            network.stalled[self] = None
            return
        while self.unsent:
            self._last_active = clock.now
            self._last_arrival = max(self._last_arrival, clock.now + network.delay(self.here, self.there))
            clock.call_at(self._last_arrival, self._deliver, self.unsent.popleft(), context=clock.outside.context)

    def arrive(self, frame: _Frame) -> None:
        if not self._is_reset:
            self._is_reset, self._last_active = frame is None, self._clock.now
            self._inbox.append(frame)
            if self._waiter and not self._waiter.done():
                self._waiter.set_result(None)

    def _deliver(self, frame: _Frame) -> None:
        network = self._network
        if self.peer is None and frame and not self.is_closed and (accept := network.servers.get(self.address)):
            accept(self)
        if self.peer and not self.peer.is_closed:
            self.peer.arrive(frame)
        elif frame and network.passes(self.there, self.here):
            if self.peer:
                self.peer.post(None)  # behind what it had sent before it closed
            else:
                self.arrive(None)

    def _give_up(self, waiter: asyncio.Future[None]) -> None:
        if not waiter.done():
            waiter.set_exception(TimeoutError(f"no answer for {self.silence_seconds:g} s"))


class _Sockets:
    """One process's `Transport`."""

    def __init__(self, network: Network, process: Process) -> None:
        self._network, self._process = network, process

    async def connect(self, address: str, token: str, silence_seconds: float, role: str) -> Connection:
        name, address = split_named(address)
        pipe = Pipe(self._network, self._process, parse_address(address)[0], silence_seconds)
        pipe.address, pipe.has_keepalive = address, True
        try:
            pipe.post((token.encode(), b""))
            is_known, identity = await pipe.next_frame()
            if not is_known:
                raise AuthenticationError(f"{address} has another token than the one in SHARDLINE_TOKEN.")
            require_identity(msgspec.msgpack.decode(identity, type=Identity), Identity(role, name))
        except BaseException as error:
            is_refused = isinstance(error, ConnectionResetError) and pipe.peer is None
            pipe.close()
            if is_refused:
                raise ConnectionRefusedError(errno.ECONNREFUSED, "Connection refused") from None
            raise
        return pipe

    async def accept(
        self, listener: Any, token: Tokens, identity: Identity, attend: Callable[[Connection], Awaitable[None]]
    ) -> NoReturn:
        network, process = self._network, self._process
        connections, context = TaskScope(), process.context.copy()

        async def serve_one(pipe: Pipe) -> None:
            try:
                theirs = (await pipe.next_frame())[0].decode()
                tokens = (token, job_token(token)) if isinstance(token, str) else token()
                pipe.post((b"known" if theirs in tokens else b"", msgspec.msgpack.encode(identity)))
                if theirs in tokens:
                    pipe.is_operator, pipe.token = not is_job_token(theirs), theirs
                    pipe.scope = scope_of(theirs)
                    await attend(pipe)
            except OSError:
                pass
            finally:
                pipe.close()

        def take(client: Pipe) -> None:
            client.peer = pipe = Pipe(network, process, client.here, TRANSFER_SECONDS)
            pipe.peer = client
            context.run(connections.spawn, serve_one(pipe))

        def stop_listening() -> None:
            if network.servers.get(listener.address) is take:
                del network.servers[listener.address]

        network.servers[listener.address] = take
        process.on_death.append(stop_listening)
        try:
            while True:
                await network.loop.create_future()
        finally:
            stop_listening()
            await connections.close()
