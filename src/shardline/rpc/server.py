"""Serves requests, one at a time on each connection."""

import asyncio
import contextlib
import logging
import resource
import socket
import time
from collections import OrderedDict
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from typing import Any, NoReturn

import msgspec

from shardline.errors import AuthenticationError, ShardlineError, UnavailableError
from shardline.limits import JOB_REQUEST_BYTES_MAX, MESSAGE_BYTES_MAX, QUEUED_SECONDS, RETRY_SECONDS, TRANSFER_SECONDS
from shardline.protocol.messages import Failure, Identity, Message, Queued, as_shardline_error
from shardline.rpc.auth.handshake import greet_client
from shardline.rpc.auth.names import ServerKey
from shardline.rpc.auth.permission import require_permission
from shardline.rpc.auth.tls import tls_from_environment
from shardline.rpc.auth.tokens import is_guest_token
from shardline.rpc.config import Tokens, family_of, parse_address
from shardline.rpc.connection import Connection, limit_retransmission_pauses
from shardline.rpc.crowds import Line
from shardline.rpc.transport import TRANSPORT
from shardline.runtime.tasks import TaskScope, cancel_all, until_readable

log = logging.getLogger(__name__)

Handler = Callable[[Any, Connection], Awaitable[Message | None]]
"""Returns the reply, or None if it has sent one itself, with a payload."""

IDLE_SECONDS = 120.0
NEEDS_OPERATOR = "This takes the operator's token, and SHARDLINE_TOKEN holds a job's."
_CONNECTION_ERRORS = ConnectionError, TimeoutError
_ACCEPTS_PER_TURN = 64
_GUEST_BYTES_MAX = 4096
_STRANGER_SECONDS = TRANSFER_SECONDS
_UNAUTHENTICATED_MAX = 16384
"""Above the 12,500 honest hosts that may connect at once."""
_SPARE_DESCRIPTORS = 1024
"""Clients leave so many for files and for our own calls, or three eighths of the limit if that is less."""
_UNUSED_SECONDS = 0.1
"""A connection that was used so recently probably has its next request on the way."""

_unauthenticated: OrderedDict[asyncio.Task[Any] | None, asyncio.Timeout] = OrderedDict()
"""The connections that are not authenticated yet. All listeners count together, as they share the descriptors."""
_accepted: set[socket.socket] = set()
_idle: dict[Connection, float] = {}
"""The jobs' connections that wait for a request, and since when. The oldest comes first."""


def listen(address: str) -> socket.socket:
    host, port = parse_address(address)
    try:
        return socket.create_server((host, port), family=family_of(host), backlog=4096)
    except OSError as error:
        raise UnavailableError(f"Cannot listen on {address}: {error.strerror}.") from error


async def accept_forever(
    listener: socket.socket, serve_one: Callable[[socket.socket], Awaitable[None]], lasting: TaskScope | None = None
) -> NoReturn:
    """Until `serve_one` calls `admit`, its client has a short timeout, and a flood of newer clients evicts it.

    The connections end with this call, unless they are given a `lasting` scope.
    """
    unauthenticated_max = min(_UNAUTHENTICATED_MAX, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2)

    async def serve_and_close(sock: socket.socket) -> None:
        if len(_unauthenticated) >= unauthenticated_max:
            _evict_a_stranger()
        with sock, contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_STRANGER_SECONDS) as _unauthenticated[asyncio.current_task()]:
                try:
                    await serve_one(sock)
                finally:
                    _unauthenticated.pop(asyncio.current_task(), None)

    async def accept_one() -> None:
        sock = await _accept(listener)
        if _has_given_up(sock):
            sock.close()
            return
        try:
            await _make_room()
            _accepted.add(sock)
            connections.spawn(serve_and_close(sock)).add_done_callback(partial(_forget, sock))
        except BaseException:
            _accepted.discard(sock)
            sock.close()
            raise

    listener.setblocking(False)
    connections, accepted = lasting or TaskScope(), 0
    try:
        while True:
            try:
                await accept_one()
            except (OSError, MemoryError) as error:  # a lack of descriptors or of memory passes
                with contextlib.suppress(MemoryError):
                    log.warning("Cannot accept a connection: %s", str(error) or "there is no memory")
                await asyncio.sleep(RETRY_SECONDS)
            else:
                if (accepted := accepted + 1) % _ACCEPTS_PER_TURN == 0:
                    await asyncio.sleep(0)  # a flood of new clients must not starve the work already under way
    finally:
        if not lasting:
            await connections.close()


async def _accept(listener: socket.socket) -> socket.socket:
    """asyncio's `sock_accept` logs an error if it is cancelled just as a client connects."""
    while True:
        with contextlib.suppress(BlockingIOError):
            sock, _ = listener.accept()
            sock.setblocking(False)
            return sock
        await until_readable(listener.fileno())


def _has_given_up(sock: socket.socket) -> bool:
    """A client that has waited too long connects anew. Greeting its old connections would keep the queue long."""
    try:
        return not sock.recv(1, socket.MSG_PEEK)
    except OSError as error:
        return isinstance(error, ConnectionError)


def _forget(sock: socket.socket, _: object) -> None:
    _accepted.discard(sock)


def _evict_a_stranger() -> None:
    if not (oldest := _unauthenticated.popitem(last=False)[1]).expired():
        oldest.reschedule(0)


async def _make_room() -> None:
    """Wait until one more client would leave the descriptors that its requests need. A client reconnects by itself."""
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    most = max(limit * 5 // 8, limit - _SPARE_DESCRIPTORS)
    while len(_accepted) >= most:
        unused = (each for each, since in _idle.items() if time.monotonic() - since > _UNUSED_SECONDS)
        if len(_unauthenticated) > most // 2:
            _evict_a_stranger()
        elif connection := next((each for each in unused if not each.is_stale()), None):
            connection.cut()
        await asyncio.sleep(0.001)


def admit() -> None:
    """The client that this task serves has shown who it is, and may stay."""
    if (deadline := _unauthenticated.pop(asyncio.current_task(), None)) and not deadline.expired():
        deadline.reschedule(None)


async def serve(
    listener: socket.socket,
    token: Tokens,
    requests: Any,
    handle: Handler,
    for_jobs: Any = (),
    *,
    role: str = "",
    name: str = "",
    key: ServerKey | None = None,
) -> NoReturn:
    """`requests` is the union of the messages that `handle` takes. The job token allows only those in `for_jobs`."""
    decoder, tls, identity = msgspec.msgpack.Decoder(requests), tls_from_environment(), Identity(role, name)
    line = Line()

    async def attend(connection: Connection) -> None:
        job_bytes_max = _GUEST_BYTES_MAX if is_guest_token(connection.token) else JOB_REQUEST_BYTES_MAX
        most_bytes = MESSAGE_BYTES_MAX if connection.is_operator else job_bytes_max
        while True:
            connection.silence_seconds = IDLE_SECONDS
            if not (connection.is_operator or transport):  # without its connection, a leader would take a node for down
                _idle[connection] = time.monotonic()
            try:
                request = await connection.receive(decoder, most_bytes)
            finally:
                _idle.pop(connection, None)
            if connection.unread:
                raise ConnectionError("a client has sent a payload that was not asked for")
            connection.silence_seconds = TRANSFER_SECONDS
            try:
                if not connection.is_operator and not isinstance(request, for_jobs):
                    raise AuthenticationError(NEEDS_OPERATOR)
                require_permission(connection.scope, request)
                reply = await handle(request, connection)
            except Exception as error:
                if isinstance(error, _CONNECTION_ERRORS) and not isinstance(error, ShardlineError):
                    raise
                reply = Failure.of(as_shardline_error(error, "server"))
            if reply is not None:
                await connection.send(reply)
            del request, reply  # Every collection of garbage would walk those of all idle connections.

    async def serve_one(sock: socket.socket) -> None:
        with contextlib.suppress(OSError), contextlib.closing(Connection(sock, TRANSFER_SECONDS)) as connection:
            limit_retransmission_pauses(sock)
            await greet_client(connection, token, tls, identity, key, line)
            admit()
            await attend(connection)

    if transport := TRANSPORT.get():
        await transport.accept(listener, token, identity, attend)
    await accept_forever(listener, serve_one)


@contextlib.asynccontextmanager
async def sending_keepalives(
    connection: Connection, seconds: float = QUEUED_SECONDS, is_stuck: Callable[[], bool] = bool
) -> AsyncIterator[None]:
    """Send `Queued` as a keepalive, so that the client does not time out while its request waits and is not stuck."""

    async def send_keepalives() -> None:
        await asyncio.sleep(seconds / 8)
        while True:
            if not is_stuck():
                await connection.send(Queued())
            await asyncio.sleep(seconds)

    telling = asyncio.create_task(send_keepalives())
    try:
        yield
    finally:
        await cancel_all([telling])
