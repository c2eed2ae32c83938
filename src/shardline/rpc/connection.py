"""Frames over TLS: a header, a msgpack message, and an optional payload of raw bytes.

The event loop does all the waiting. Pumps move the bytes, and take a thread for a large payload.
"""

import asyncio
import contextlib
import fcntl
import select
import socket
import struct
import termios
import time
from collections.abc import Callable
from typing import TypeVar

import msgspec

from shardline.errors import InvalidInputError
from shardline.format.parsing import parse
from shardline.format.segments import Scattered
from shardline.limits import BULK_BYTES, KIB, MESSAGE_BYTES_MAX
from shardline.native.library import OnArrival
from shardline.native.openssl import Context
from shardline.protocol.messages import Continue, Message, Payload, Proceed, Received
from shardline.protocol.scope import Scope
from shardline.rpc.pump import Inflow, Outflow
from shardline.rpc.stream import RECORD_BYTES, Stream
from shardline.runtime.tasks import in_thread

M = TypeVar("M")

_HEADER = struct.Struct("<IQ")  # the sizes of the message and of the payload
_LAST_DATA = struct.Struct("44xI4xI")  # in tcp_info: the milliseconds since data was sent, and since it was received
_UNACKNOWLEDGED_BYTES = 64 * KIB  # a receiver may sit on its last acknowledgement
_KEY_BYTES_MAX = 256 << 30
KEEPALIVE_SECONDS = 2
_KEEPALIVES_MAX = 127  # the most that Linux allows, so that `silence_seconds` ends a wait before the kernel does
_TCP_RTO_MAX_MS, _RETRANSMIT_MS_MAX = 44, 3000  # Python has no name for this option
_CAN_WAIT = b"w"  # no record of TLS begins so
_PAYLOAD_DECODER = msgspec.msgpack.Decoder(Payload)
_CONTINUE_DECODER = msgspec.msgpack.Decoder(Continue)


def limit_tcp_pauses(sock: socket.socket) -> None:
    """A machine that loses power closes no connection, but once it is back it resets those on which it gets a packet.

    So a client that waits for an answer keeps sending packets: keepalives, or repeats of what is unacknowledged.
    """
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_SECONDS)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, KEEPALIVE_SECONDS)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, _KEEPALIVES_MAX)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
    limit_retransmission_pauses(sock)


def limit_retransmission_pauses(sock: socket.socket) -> None:
    """Otherwise whoever sent during a bad spell of the link stays silent for long after it."""
    with contextlib.suppress(OSError):  # before Linux 6.15, the pause between repeats goes on doubling
        sock.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MAX_MS, _RETRANSMIT_MS_MAX)


class Connection:
    """Any failure is an OSError, after which the connection must be closed."""

    def __init__(self, sock: socket.socket, silence_seconds: float) -> None:
        self._stream = Stream(sock)
        self._fd = sock.fileno()
        self._loop = asyncio.get_running_loop()
        self._ahead = bytearray()
        self._reading: asyncio.Future[None] | None = None
        self._is_listening = False
        self._on_thread = asyncio.Lock()
        self.silence_seconds = silence_seconds
        self.unread = 0
        """What is left of the last frame's payload."""
        self.has_clear_payloads = False
        """Whether both ends have been told not to encrypt payloads."""
        self.is_operator = False
        """On a server: whether the client has proved the operator's token."""
        self.token = ""
        """On a server: the one that the client has proved."""
        self.scope: Scope | None = None
        """On a server: the runs that the client's token opens, or None for all."""

    async def offer_to_wait(self, seconds: float) -> None:
        """Call this between the greeting and TLS. The server may then be silent for that much longer."""
        self.silence_seconds += seconds
        await self.write(_CAN_WAIT)

    async def can_wait(self) -> bool:
        """Whether the client has called `offer_to_wait`."""
        await self._until_ready(select.POLLIN)
        sock = self._stream.socket
        return sock.recv(1, socket.MSG_PEEK) == _CAN_WAIT and bool(sock.recv(1))

    async def start_tls(self, context: Context, is_server: bool) -> bytes:
        """Return a secret that only the two ends of this session have."""
        if self._ahead:  # these plain bytes would be mistaken for ones that came through TLS
            raise ConnectionError("the peer spoke out of turn")
        self._stop_listening()
        # A session takes 40 kB, which a client that says nothing need not have.
        if is_server and not self._is_ready(select.POLLIN):
            await self._until_ready(select.POLLIN)
        self._stream.begin_tls(context, is_server)
        while True:
            with contextlib.suppress(BlockingIOError):
                return self._stream.shake_hands()
            await self._until_ready(select.POLLOUT if self._stream.has_unsent else select.POLLIN)

    async def send(self, message: Message, *payload: memoryview) -> None:
        if self._on_thread.locked():  # A keepalive goes between two turns, or it would hold up the loop until then.
            async with self._on_thread:
                pass
        body, payload_size = msgspec.msgpack.encode(message), sum(map(len, payload))
        await self.write(_HEADER.pack(len(body), payload_size) + body, has_more=payload_size > 0)
        if payload_size:
            await self._pump_out(Outflow(self._stream, Scattered.of(*payload), self.has_clear_payloads))

    async def receive(self, decoder: msgspec.msgpack.Decoder[M], most_bytes: int = MESSAGE_BYTES_MAX) -> M:
        size, self.unread = _HEADER.unpack(await self.read(_HEADER.size))
        if size > most_bytes:
            raise ConnectionError(f"a message of {size} bytes is too large")
        body = await self.read(size)
        try:
            return parse(decoder, body)
        except InvalidInputError as error:
            raise ConnectionError(str(error)) from error

    async def receive_payload(self, into: memoryview | Scattered, on_arrival: OnArrival | None = None) -> None:
        """Take the whole payload. If this raises, `into` may hold bytes that a stranger has chosen."""
        if isinstance(into, memoryview):
            if into.readonly:
                raise TypeError("A payload cannot be received into read-only memory.")
            into = Scattered.of(into)
        if into.size != self.unread:
            raise ConnectionError(f"a payload has {self.unread} bytes where {into.size} are due")
        if self.unread:
            await self._read_payload(into, on_arrival)
            self.unread = 0

    async def fetch_payload(self, into: memoryview, on_arrival: OnArrival | None = None) -> None:
        """Ask the client for its request's payload."""
        await self.send(Proceed())
        await self.receive(_PAYLOAD_DECODER, KIB)
        await self.receive_payload(into, on_arrival)

    async def has_more_payload(self, patience_seconds: float) -> bool:
        """Acknowledge one part of a streamed payload, and wait until the client has the next or ends the stream."""
        await self.send(Received())
        usual, self.silence_seconds = self.silence_seconds, patience_seconds
        has_more = (await self.receive(_CONTINUE_DECODER, KIB)).has_more
        self.silence_seconds = usual
        return has_more

    async def until_delivered(self, while_needed: Callable[[], bool]) -> None:
        """The kernel takes megabytes from `send` at once. Wait until nearly all of that has really arrived."""
        pause, give_up = 0.001, time.monotonic() + self.silence_seconds
        while while_needed() and time.monotonic() < give_up and not self.is_stale():
            (undelivered,) = struct.unpack("i", fcntl.ioctl(self._fd, termios.TIOCOUTQ, bytes(4)))
            if undelivered <= _UNACKNOWLEDGED_BYTES:
                return
            await asyncio.sleep(pause := min(2 * pause, 0.05))

    async def write(self, data: bytes, has_more: bool = False) -> None:
        """Less than `BULK_BYTES` is taken at once, so a call that is cancelled leaves no half of a message."""
        if len(data) >= BULK_BYTES:
            return await self._pump_out(Outflow(self._stream, Scattered.of(data), is_clear=False))
        while True:
            try:
                return self._stream.send(data, has_more)
            except BlockingIOError:
                data = b""
            await self._until_ready(select.POLLOUT)

    async def read(self, size: int) -> bytearray:
        if size > RECORD_BYTES:
            data = bytearray()
            while len(data) < size:  # the size is only a claim, so memory follows the bytes that really come
                part = bytearray(min(size - len(data), max(len(data), 4 * RECORD_BYTES)))
                await self._pump_in(Inflow(self._stream, Scattered.of(part), is_clear=False, on_arrival=None))
                data += part
            return data
        while len(self._ahead) < size:
            await self._until_read_ahead()
        data = self._ahead[:size]
        del self._ahead[:size]
        return data

    def set_keepalive(self, is_on: bool) -> None:
        """It is off between calls, since a node may have idle connections from thousands of hosts."""
        self._stream.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, is_on)

    def is_worn_out(self) -> bool:
        """AES-GCM loses its margin of safety if one key seals much more than this (RFC 8446, section 5.5)."""
        return self._stream.moved > _KEY_BYTES_MAX

    def is_stale(self) -> bool:
        """An idle connection has something to read only if the peer has hung up."""
        return bool(self._ahead or self._stream.pending) or self._is_ready(select.POLLIN)

    def has_hung_up(self) -> bool:
        """Whether the peer has closed the connection, and all that it has sent has been read."""
        if self._ahead or self._stream.pending or not self._is_ready(select.POLLIN):
            return False
        return fcntl.ioctl(self._fd, termios.FIONREAD, bytes(4)) == bytes(4)

    def idle_seconds(self) -> float:
        """Since the kernel last sent or received any data."""
        info = self._stream.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA.size)
        return float(min(_LAST_DATA.unpack(info))) / 1000

    def bytes_moved(self) -> int:
        """About how many bytes have arrived, at either end. Only the difference of two calls matters."""
        (undelivered,) = struct.unpack("i", fcntl.ioctl(self._fd, termios.TIOCOUTQ, bytes(4)))
        return self._stream.moved - int(undelivered)

    def cut(self) -> None:
        """Make the task that uses this connection fail. That task closes it."""
        with contextlib.suppress(OSError):
            self._stream.socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self._stop_listening()
        self._stream.socket.close()

    async def _read_payload(self, into: Scattered, on_arrival: OnArrival | None) -> None:
        await self._pump_in(Inflow(self._stream, into, self.has_clear_payloads, on_arrival))

    async def _pump_in(self, pump: Inflow) -> None:
        pump.take(self._ahead)
        if pump.left >= BULK_BYTES:
            self._stop_listening()
        while (left := pump.left) and not await self._turn(pump):
            if not BULK_BYTES <= pump.left < left:  # While bytes keep coming, the next turn waits for them itself.
                self._stop_listening()
                await self._until_ready(select.POLLIN)

    async def _pump_out(self, pump: Outflow) -> None:
        while not await self._turn(pump):
            await self._until_ready(select.POLLOUT)

    async def _turn(self, pump: Inflow | Outflow) -> bool:
        """Return whether all has moved. If not, the socket must be waited for."""
        try:
            if pump.left < BULK_BYTES:
                pump.turn(patient=False)
            else:
                async with self._on_thread:
                    await in_thread(pump.turn, True)
        except BlockingIOError:
            return False
        return True

    async def _until_read_ahead(self) -> None:
        if self._stream.pending:
            with contextlib.suppress(BlockingIOError):
                self._ahead += self._stream.receive()
                return
        if not self._is_listening:
            self._loop.add_reader(self._fd, self._on_readable)
            self._is_listening = True
        self._reading = self._loop.create_future()
        try:
            await self._wait(self._reading, select.POLLIN)
        finally:
            self._reading = None

    def _on_readable(self) -> None:
        """Stays registered from one message to the next, since registering costs more than most messages do."""
        if self._reading is None or self._reading.done():
            self._stop_listening()
            return
        try:
            self._ahead += self._stream.receive()
            self._reading.set_result(None)
        except BlockingIOError:  # It was only a part of a record, but the peer is not silent.
            self._reading.set_result(None)
        except OSError as error:
            self._reading.set_exception(error)
        except MemoryError:  # bytes may have been taken from the socket and lost, so nothing after them can be read
            self._reading.set_exception(ConnectionAbortedError("there was no memory for what had arrived"))

    def _stop_listening(self) -> None:
        if self._is_listening:
            self._loop.remove_reader(self._fd)
            self._is_listening = False

    async def _until_ready(self, event: int) -> None:
        loop, ready, is_writing = self._loop, self._loop.create_future(), event == select.POLLOUT
        watch, unwatch = (loop.add_writer, loop.remove_writer) if is_writing else (loop.add_reader, loop.remove_reader)
        watch(self._fd, lambda ready: None if ready.done() else ready.set_result(None), ready)
        try:
            await self._wait(ready, event)
        finally:
            unwatch(self._fd)
            del ready

    async def _wait(self, waiting: asyncio.Future[None], event: int) -> None:
        """No frame may keep the future. Its error holds the frames, and collecting such cycles pauses a server."""

        def give_up(waiting: asyncio.Future[None]) -> None:
            # Look once more: if it was this process that stood still, the peer is not to blame.
            if not waiting.done() and self._is_ready(event):
                waiting.set_result(None)
            elif not waiting.done():
                waiting.set_exception(TimeoutError(f"no answer for {self.silence_seconds:g} s"))

        timer = self._loop.call_later(self.silence_seconds, give_up, waiting)
        try:
            await waiting
        finally:
            timer.cancel()
            del waiting

    def _is_ready(self, event: int) -> bool:
        poller = select.poll()
        poller.register(self._fd, event)
        return bool(poller.poll(0))
