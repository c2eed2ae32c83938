"""Frames over TCP: a header, a msgpack message, and an optional payload of raw bytes.

The event loop does all the waiting. Threads move large payloads, straight between socket and buffer, but
only while the socket keeps up: a stalled peer never holds one.
"""

import asyncio
import os
import select
import socket
import struct
import zlib
from collections.abc import Callable
from typing import NamedTuple, TypeVar

import msgspec

from shardline.limits import KIB, MESSAGE_BYTES_MAX
from shardline.wire.messages import Message
from shardline.wire.tasks import in_thread

M = TypeVar("M")

_HEADER = struct.Struct("<IIQ")  # the message's size and CRC-32, the payload's size
_BULK_BYTES = 256 * KIB
_THREAD_PATIENCE_MS = 5


class FileRange(NamedTuple):
    fd: int
    offset: int
    size: int


class Connection:
    """Any failure is an OSError, after which the connection must be closed."""

    def __init__(self, sock: socket.socket, silence_seconds: float) -> None:
        sock.setblocking(False)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket = sock
        self.silence_seconds = silence_seconds
        self.unread = 0
        """What is left of the last frame's payload."""

    async def send(self, message: Message, payload: memoryview | FileRange | None = None) -> None:
        body = msgspec.msgpack.encode(message)
        size = payload.size if isinstance(payload, FileRange) else len(payload or b"")
        await self.write(memoryview(_HEADER.pack(len(body), zlib.crc32(body), size) + body))
        if isinstance(payload, FileRange):
            fd, offset, _ = payload
            out = self._socket.fileno()
            await self._pump(lambda done: os.sendfile(out, fd, offset + done, size - done), size, select.POLLOUT, 0)
        elif payload:
            await self.write(payload)

    async def receive(self, decoder: msgspec.msgpack.Decoder[M]) -> M:
        size, checksum, self.unread = _HEADER.unpack(await self.read(_HEADER.size))
        if size > MESSAGE_BYTES_MAX:
            raise ConnectionError(f"a message of {size} bytes is too large")
        body = await self.read(size)
        if zlib.crc32(body) != checksum:
            raise ConnectionError("a message was damaged on its way")
        try:
            return decoder.decode(body)
        except msgspec.DecodeError as error:
            raise ConnectionError(f"a message is malformed: {error}") from error

    async def receive_payload(self, into: memoryview) -> None:
        if len(into) > self.unread:
            raise ConnectionError(f"a payload has {self.unread} bytes where {len(into)} are due")
        await self._read_into(into)
        self.unread -= len(into)

    async def discard_payload(self) -> None:
        while self.unread:
            await self.receive_payload(memoryview(bytearray(min(self.unread, _BULK_BYTES))))

    async def write(self, data: memoryview) -> None:
        await self._pump(lambda done: self._socket.send(data[done:]), len(data), select.POLLOUT)

    async def read(self, size: int) -> bytearray:
        data = bytearray(size)
        await self._read_into(memoryview(data))
        return data

    def is_stale(self) -> bool:
        """An idle connection has something to read only if the peer has hung up."""
        return self._poll(select.POLLIN, 0)

    def close(self) -> None:
        self._socket.close()

    async def _read_into(self, into: memoryview) -> None:
        await self._pump(lambda done: self._socket.recv_into(into[done:]), len(into), select.POLLIN)

    async def _pump(self, move: Callable[[int], int], size: int, event: int, bulk: int = _BULK_BYTES) -> None:
        done = 0
        while done < size:
            if size - done >= bulk:
                done = await in_thread(self._move, move, done, size, event, _THREAD_PATIENCE_MS)
            else:
                done = self._move(move, done, size, event, 0)
            if done < size:
                await self._until_ready(event)

    def _move(self, move: Callable[[int], int], done: int, size: int, event: int, patience_ms: int) -> int:
        # The bound on rounds lets a cancelled transfer end soon, even if its peer trickles.
        for _ in range(64):
            try:
                moved = move(done)
            except BlockingIOError:
                if patience_ms and self._poll(event, patience_ms):
                    continue
                break
            if not moved:
                raise ConnectionResetError("the connection was closed")
            done += moved
            if done == size:
                break
        return done

    def _poll(self, event: int, milliseconds: int) -> bool:
        poller = select.poll()
        poller.register(self._socket, event)
        return bool(poller.poll(milliseconds))

    async def _until_ready(self, event: int) -> None:
        loop = asyncio.get_running_loop()
        woken = loop.create_future()

        def wake(is_ready: bool) -> None:
            if not woken.done():
                woken.set_result(is_ready)

        reading, fd = event == select.POLLIN, self._socket.fileno()
        (loop.add_reader if reading else loop.add_writer)(fd, wake, True)
        timer = loop.call_later(self.silence_seconds, wake, False)
        try:
            # Look once more: if it was this process that stood still, the peer is not to blame.
            if not await woken and not self._poll(event, 0):
                raise TimeoutError(f"no answer for {self.silence_seconds:g} s")
        finally:
            timer.cancel()
            (loop.remove_reader if reading else loop.remove_writer)(fd)
