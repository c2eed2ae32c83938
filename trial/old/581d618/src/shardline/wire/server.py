"""Serves requests, one at a time on each connection."""

import asyncio
import logging
import socket
from collections.abc import Awaitable, Callable
from typing import Any, NoReturn

import msgspec

from shardline.errors import ShardlineError, UnavailableError
from shardline.limits import RETRY_SECONDS, TRANSFER_SECONDS
from shardline.wire.config import parse_address
from shardline.wire.connection import Connection
from shardline.wire.handshake import greet_client
from shardline.wire.messages import Failure, Message
from shardline.wire.tasks import Background

log = logging.getLogger(__name__)

Handler = Callable[[Any, Connection], Awaitable[Message | None]]
"""Returns the reply, or None if it has sent one itself, with a payload."""

IDLE_SECONDS = 120.0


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
    connections = Background()
    try:
        while True:
            try:
                sock, _ = await asyncio.get_running_loop().sock_accept(listener)
            except OSError as error:  # most likely out of descriptors, which passes
                log.warning("Cannot accept a connection: %s", error)
                await asyncio.sleep(RETRY_SECONDS)
            else:
                connections.spawn(serve_and_close(sock))
    finally:
        await connections.close()


async def serve(listener: socket.socket, token: str, requests: Any, handle: Handler) -> NoReturn:
    """`requests` is the union of the messages that `handle` takes."""
    decoder = msgspec.msgpack.Decoder(requests)

    async def serve_one(sock: socket.socket) -> None:
        try:
            connection = Connection(sock, TRANSFER_SECONDS)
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
        except OSError as error:
            log.debug("A connection ended: %s", error)

    await accept_forever(listener, serve_one)
