"""Calls to servers, over pooled connections."""

import asyncio
import contextlib
import socket
import time
from collections.abc import AsyncIterator
from functools import cache
from typing import Any, TypeVar

import msgspec

from shardline.errors import ShardlineError, UnavailableError
from shardline.limits import CONTROL_SECONDS, RETRY_SECONDS
from shardline.wire.config import parse_address, parse_store
from shardline.wire.connection import Connection
from shardline.wire.handshake import greet_server
from shardline.wire.messages import Failure, Message
from shardline.wire.server import IDLE_SECONDS

R = TypeVar("R", bound=Message)

_IDLE_CONNECTIONS_MAX = 16


class Client:
    def __init__(self, token: str) -> None:
        self._token = token
        self._idle: dict[str, list[tuple[Connection, float]]] = {}

    async def call(
        self,
        address: str,
        request: Message,
        reply_type: type[R],
        *,
        payload: memoryview | None = None,
        into: memoryview | None = None,
        silence_seconds: float = CONTROL_SECONDS,
    ) -> R:
        """Raise the server's error, or `UnavailableError`. The reply's payload must fill `into` exactly."""
        async with self.connection(address, silence_seconds) as connection:
            await connection.send(request, payload)
            reply: R | Failure = await connection.receive(reply_decoder(reply_type))
            if into is not None and not isinstance(reply, Failure):
                await connection.receive_payload(into)
        if isinstance(reply, Failure):
            raise reply.error()
        return reply

    @contextlib.asynccontextmanager
    async def connection(self, address: str, silence_seconds: float) -> AsyncIterator[Connection]:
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
            idle.append((connection, time.monotonic()))

    def close(self) -> None:
        for idle in self._idle.values():
            for connection, _ in idle:
                connection.close()
        self._idle.clear()

    def _reuse(self, address: str) -> Connection | None:
        idle = self._idle.get(address)
        while idle:
            connection, since = idle.pop()
            if time.monotonic() - since < IDLE_SECONDS / 2 and not connection.is_stale():
                return connection
            connection.close()
        return None

    async def _connect(self, address: str, silence_seconds: float) -> Connection:
        host, port = parse_address(address)
        sock = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET)
        try:
            connection = Connection(sock, silence_seconds)
            async with asyncio.timeout(silence_seconds):
                await asyncio.get_running_loop().sock_connect(sock, (host, port))
            await greet_server(connection, self._token, address)
        except BaseException:
            sock.close()
            raise
        return connection


@cache
def reply_decoder(reply_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(reply_type | Failure)


class Leader:
    """Finds the coordinator that leads. Every request to it is safe to repeat."""

    def __init__(self, client: Client, store: str) -> None:
        self._client = client
        self._store = store
        self._addresses = parse_store(store)

    async def call(
        self, request: Message, reply_type: type[R], patience: float = 0, silence_seconds: float = CONTROL_SECONDS
    ) -> R:
        """Try every coordinator once, and go on trying for `patience` seconds."""
        deadline = time.monotonic() + patience
        while True:
            troubles = []
            for address in list(self._addresses):
                try:
                    reply = await self._client.call(address, request, reply_type, silence_seconds=silence_seconds)
                except UnavailableError as error:
                    troubles.append(str(error))
                else:
                    self._addresses.sort(key=address.__ne__)
                    return reply
            if time.monotonic() >= deadline:
                raise UnavailableError(f"The store at {self._store} is unavailable: {'; '.join(troubles)}.")
            await asyncio.sleep(RETRY_SECONDS)
