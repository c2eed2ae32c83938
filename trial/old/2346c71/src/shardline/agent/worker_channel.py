"""The agent's end of one worker's channel."""

import asyncio
import contextlib
import logging
import socket
from collections.abc import AsyncIterator

import msgspec

from shardline.errors import ShardlineError
from shardline.protocol.agent_api import Answer, Content, FromWorker, Waiting
from shardline.protocol.messages import Failure, Message
from shardline.rpc.host_channel import Channel, SharedMemory
from shardline.runtime import clock

Messages = AsyncIterator[tuple[FromWorker, SharedMemory | None]]

log = logging.getLogger(__name__)

_DECODER: msgspec.msgpack.Decoder[FromWorker] = msgspec.msgpack.Decoder(FromWorker)


class WorkerChannel:
    has_failed = False
    """Whether a message could not be sent or received, though the worker may well live."""

    def __init__(self, sock: socket.socket) -> None:
        self.last_heard = clock.now()
        self._channel = Channel(sock, _DECODER)
        self.fd = sock.fileno()
        self._loop = asyncio.get_running_loop()
        self._readable = asyncio.Event()
        self.is_open = True
        self._has_hung_up = False

    async def messages(self) -> Messages:
        """Yield messages until `close` is called, or until the worker has gone and all that it sent has been read."""
        self._loop.add_reader(self.fd, self._readable.set)
        try:
            while self.is_open:
                await self._readable.wait()
                self._readable.clear()
                while self.is_open and (received := self._channel.receive()):
                    self.last_heard = clock.now()
                    yield received
        except (OSError, msgspec.DecodeError) as error:
            self.has_failed |= not isinstance(error, ConnectionError)

    def send(self, message: Message, memory: SharedMemory | None = None) -> None:
        """Never raises. If this fails, the worker gets no later message, connects again and repeats what matters."""
        if self.is_open and not self._has_hung_up:
            try:
                self._channel.send(message, memory)
                if self._channel.outbox:
                    self._loop.add_writer(self.fd, self._flush)
            except (OSError, MemoryError) as error:
                self._hang_up(error)

    def close(self) -> None:
        self.is_open = False
        self._readable.set()
        self._loop.remove_reader(self.fd)
        self._loop.remove_writer(self.fd)

    @property
    def is_backed_up(self) -> bool:
        return bool(self._channel.outbox)

    def _flush(self) -> None:
        try:
            self._channel.flush()
        except OSError as error:
            self._hang_up(error)
        if not self._channel.outbox:
            self._loop.remove_writer(self.fd)

    def _hang_up(self, error: Exception) -> None:
        """Only this direction ends, so that `messages` still yields all that the worker has sent."""
        if not isinstance(error, ConnectionError):  # otherwise the worker has gone
            log.warning("A message to a worker could not be sent, so the worker must connect again: %r", error)
            self.has_failed = True
        self._has_hung_up = True
        self._channel.outbox.clear()
        with contextlib.suppress(OSError):
            self._channel.socket.shutdown(socket.SHUT_WR)


class Call:
    """A worker's question, and the way to answer it."""

    def __init__(self, channel: WorkerChannel, number: int) -> None:
        self.number = number
        self._channel = channel

    def answer(self, content: Content, memory: SharedMemory | None = None) -> None:
        self._channel.send(Answer(self.number, content), memory)

    def still_waiting(self, error: ShardlineError | None) -> None:
        if not self._channel.is_backed_up:
            self.answer(Waiting(Failure.of(error) if error else None))
