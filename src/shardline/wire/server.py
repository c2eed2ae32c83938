"""Serves requests, one at a time on each connection."""

import asyncio
import contextlib
import logging
import socket
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any, NoReturn

import msgspec

from shardline.errors import ShardlineError, UnavailableError
from shardline.limits import QUEUED_SECONDS, RETRY_SECONDS, TRANSFER_SECONDS
from shardline.wire.config import parse_address
from shardline.wire.connection import Connection
from shardline.wire.handshake import greet_client
from shardline.wire.messages import Failure, Message, Queued
from shardline.wire.tasks import Background, cancel_all

log = logging.getLogger(__name__)

Handler = Callable[[Any, Connection], Awaitable[Message | None]]
"""Returns the reply, or None if it has sent one itself, with a payload."""

IDLE_SECONDS = 120.0
_ACCEPTS_PER_TURN = 64


def listen(address: str) -> socket.socket:
    host, port = parse_address(address)
    try:
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        return socket.create_server((host, port), family=family, backlog=4096)
    except OSError as error:
        raise UnavailableError(f"Cannot listen on {address}: {error.strerror}.") from error


async def accept_forever(listener: socket.socket, serve_one: Callable[[socket.socket], Awaitable[None]]) -> NoReturn:
    async def serve_and_close(sock: socket.socket) -> None:
        with sock:
            await serve_one(sock)

    listener.setblocking(False)
    connections, accepted = Background(), 0
    try:
        while True:
            try:
                sock, _ = await asyncio.get_running_loop().sock_accept(listener)
            except OSError as error:  # most likely out of descriptors, which passes
                log.warning("Cannot accept a connection: %s", error)
                await asyncio.sleep(RETRY_SECONDS)
            else:
                connections.spawn(serve_and_close(sock))
                if (accepted := accepted + 1) % _ACCEPTS_PER_TURN == 0:
                    await asyncio.sleep(0)  # a flood of new clients must not starve the work already under way
    finally:
        await connections.close()


async def serve(listener: socket.socket, token: str, requests: Any, handle: Handler) -> NoReturn:
    """`requests` is the union of the messages that `handle` takes."""
    decoder = msgspec.msgpack.Decoder(requests)

    async def serve_one(sock: socket.socket) -> None:
        with contextlib.suppress(OSError), contextlib.closing(Connection(sock, TRANSFER_SECONDS)) as connection:
            await greet_client(connection, token)
            while True:
                connection.silence_seconds = IDLE_SECONDS
                request = await connection.receive(decoder)
                connection.silence_seconds = TRANSFER_SECONDS
                try:
                    reply = await handle(request, connection)
                except ShardlineError as error:
                    reply = Failure.of(error)
                if reply is not None:
                    await connection.discard_payload()
                    await connection.send(reply)

    await accept_forever(listener, serve_one)


@contextlib.asynccontextmanager
async def reassuring(connection: Connection, seconds: float = QUEUED_SECONDS) -> AsyncIterator[None]:
    """Tell the client now and then that its request is not forgotten."""

    async def keep_telling() -> None:
        await asyncio.sleep(seconds / 8)
        while True:
            await connection.send(Queued())
            await asyncio.sleep(seconds)

    telling = asyncio.create_task(keep_telling())
    try:
        yield
    finally:
        await cancel_all([telling])
