"""The agent's end of one worker's channel."""

import asyncio
import contextlib
import socket
import time
from collections.abc import AsyncIterator

import msgspec

from shardline.errors import ShardlineError
from shardline.wire.agent_api import Answer, Content, FromWorker, Waiting
from shardline.wire.local import Channel, SharedMemory
from shardline.wire.messages import Failure, Message

_DECODER: msgspec.msgpack.Decoder[FromWorker] = msgspec.msgpack.Decoder(FromWorker)


class Link:
    def __init__(self, sock: socket.socket) -> None:
        self.last_heard = time.monotonic()
        self._channel = Channel(sock, _DECODER)
        self._fd = sock.fileno()
        self._loop = asyncio.get_running_loop()
        self._is_open = True

    async def messages(self) -> AsyncIterator[tuple[FromWorker, SharedMemory | None]]:
        """Yield until the worker has gone, and all that it sent before is read."""
        readable = asyncio.Event()
        self._loop.add_reader(self._fd, readable.set)
        with contextlib.suppress(OSError, msgspec.DecodeError):
            while True:
                await readable.wait()
                readable.clear()
                while received := self._channel.receive():
                    self.last_heard = time.monotonic()
                    yield received

    def send(self, message: Message, memory: SharedMemory | None = None) -> None:
        """A worker that has gone is noticed by `messages`, so there is nothing to raise here."""
        if self._is_open:
            with contextlib.suppress(OSError):
                self._channel.send(message, memory)
                if self._channel.outbox:
                    self._loop.add_writer(self._fd, self._flush)

    def close(self) -> None:
        self._is_open = False
        self._loop.remove_reader(self._fd)
        self._loop.remove_writer(self._fd)

    @property
    def is_backed_up(self) -> bool:
        return bool(self._channel.outbox)

    def _flush(self) -> None:
        try:
            self._channel.flush()
        except OSError:
            self._channel.outbox.clear()
        if not self._channel.outbox:
            self._loop.remove_writer(self._fd)


class Call:
    """A worker's question, and the way to answer it."""

    def __init__(self, link: Link, number: int) -> None:
        self.number = number
        self._link = link

    def answer(self, content: Content, memory: SharedMemory | None = None) -> None:
        self._link.send(Answer(self.number, content), memory)

    def still_waiting(self, error: ShardlineError | None) -> None:
        if not self._link.is_backed_up:
            self.answer(Waiting(Failure.of(error) if error else None))
