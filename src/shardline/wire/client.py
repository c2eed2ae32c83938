"""Calls to servers, over pooled connections."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator, Callable
from functools import cache
from typing import Any, TypeVar

import msgspec

from shardline import runtime
from shardline.errors import ShardlineError, UnavailableError
from shardline.limits import CONTROL_SECONDS, RETRY_SECONDS
from shardline.wire.config import family_of, parse_address, parse_store
from shardline.wire.connection import Connection
from shardline.wire.handshake import greet_server
from shardline.wire.messages import Failure, Message, Payload, Proceed, Queued
from shardline.wire.server import IDLE_SECONDS
from shardline.wire.tls import tls_from_environment
from shardline.wire.tokens import job_token
from shardline.wire.transport import TRANSPORT

R = TypeVar("R", bound=Message)

_IDLE_CONNECTIONS_MAX = 16
_NOTHING = memoryview(b"")


class Client:
    def __init__(self, token: str) -> None:
        self._token = token
        self._tls = tls_from_environment()
        self._idle: dict[str, list[tuple[Connection, float]]] = {}

    async def call(
        self,
        address: str,
        request: Message,
        reply_type: type[R],
        *,
        payload: memoryview = _NOTHING,
        into: memoryview | None = None,
        silence_seconds: float = CONTROL_SECONDS,
        on_heard: Callable[[Message], None] = lambda _: None,
    ) -> R:
        """Raise the server's error, or `UnavailableError`.

        `payload` is sent when the server asks for it. The reply's payload must fill `into` exactly.
        """
        async with self._connection(address, silence_seconds) as connection:
            await connection.send(request)
            while True:
                reply: R | Failure | Queued | Proceed = await connection.receive(_reply_decoder(reply_type))
                on_heard(reply)
                if isinstance(reply, Proceed):
                    await connection.send(Payload(), payload)
                elif not isinstance(reply, Queued):
                    break
            if into is not None and not isinstance(reply, Failure):
                await connection.receive_payload(into)
        if isinstance(reply, Failure):
            raise reply.error()
        return reply

    @contextlib.asynccontextmanager
    async def _connection(self, address: str, silence_seconds: float) -> AsyncIterator[Connection]:
        try:
            connection = self._reuse(address) or await self._connect(address, silence_seconds)
            connection.silence_seconds = silence_seconds
            try:
                yield connection
            except BaseException:
                connection.close()
                raise
        except ShardlineError:  # some of ours are OSErrors too
            raise
        except OSError as error:
            raise UnavailableError(f"{address}: {error.strerror or str(error) or 'no answer'}") from error
        idle = self._idle.setdefault(address, [])
        if connection.unread or len(idle) >= _IDLE_CONNECTIONS_MAX:
            connection.close()
        else:
            idle.append((connection, runtime.now()))

    def as_job(self) -> "Client":
        """For agents. They hold only the job token, and their addresses are a job's word."""
        return Client(job_token(self._token))

    def close(self) -> None:
        for address in list(self._idle):
            self.hang_up(address)

    def hang_up(self, address: str) -> None:
        for connection, _ in self._idle.pop(address, ()):
            connection.close()

    def close_unused(self, seconds: float = IDLE_SECONDS / 2) -> None:
        """A restore leaves a connection to each of hundreds of peers, and a repair to each node."""
        for address, idle in list(self._idle.items()):
            while idle and runtime.now() - idle[0][1] > seconds:
                idle.pop(0)[0].close()
            if not idle:
                del self._idle[address]

    def _reuse(self, address: str) -> Connection | None:
        idle = self._idle.get(address)
        while idle:
            connection, since = idle.pop()
            if runtime.now() - since < IDLE_SECONDS / 2 and not connection.is_stale():
                return connection
            connection.close()
        return None

    async def _connect(self, address: str, silence_seconds: float) -> Connection:
        if transport := TRANSPORT.get():
            return await transport.connect(address, self._token, silence_seconds)
        host, port = parse_address(address)
        sock = socket.socket(family_of(host))
        with contextlib.ExitStack() as on_failure:
            on_failure.enter_context(sock).setblocking(False)
            async with asyncio.timeout(silence_seconds):
                await asyncio.get_running_loop().sock_connect(sock, (host, port))
            connection = on_failure.enter_context(contextlib.closing(Connection(sock, silence_seconds)))
            await greet_server(connection, self._token, self._tls, address)
            on_failure.pop_all()
        return connection


@cache
def _reply_decoder(reply_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(reply_type | Failure | Queued | Proceed)


class Leader:
    """Finds the coordinator that leads. Every request to it is safe to repeat."""

    def __init__(self, client: Client, store: str, patience: float = 0, silence_seconds: float = CONTROL_SECONDS):
        """A call tries every coordinator once, and goes on trying for `patience` seconds."""
        self.client = client
        self._store = store
        self._addresses = parse_store(store)
        self._patience = patience
        self._silence_seconds = silence_seconds

    async def call(self, request: Message, reply_type: type[R], held_seconds: float = 0) -> R:
        """`held_seconds` is how long the request asks the leader to hold its answer back."""
        deadline, silence = runtime.now() + self._patience, self._silence_seconds + held_seconds
        while True:
            troubles = []
            for address in list(self._addresses):
                try:
                    reply = await self.client.call(address, request, reply_type, silence_seconds=silence)
                except UnavailableError as error:
                    troubles.append(str(error))
                else:
                    self._addresses.sort(key=address.__ne__)
                    return reply
            if runtime.now() >= deadline:
                raise UnavailableError(f"The store at {self._store} is unavailable: {'; '.join(troubles)}.")
            await asyncio.sleep(RETRY_SECONDS)
