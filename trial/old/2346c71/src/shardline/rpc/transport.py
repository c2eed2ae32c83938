"""Lets the simulator (tests/simulation) carry the connections of `Client` and `serve` in place of TCP."""

import socket
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from typing import NoReturn, Protocol

from shardline.protocol.messages import Identity
from shardline.rpc.connection import Connection


class Transport(Protocol):
    """Both calls include the handshake. tests/contract checks that a transport behaves as TCP does."""

    async def connect(self, address: str, token: str, silence_seconds: float, role: str) -> Connection: ...

    async def accept(
        self, listener: socket.socket, token: str, identity: Identity, attend: Callable[[Connection], Awaitable[None]]
    ) -> NoReturn:
        """Run `attend` for each client that knows the token, and close the connection when it raises an OSError."""


TRANSPORT: ContextVar[Transport | None] = ContextVar("transport", default=None)
"""None stands for TCP."""
