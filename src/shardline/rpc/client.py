"""Calls to servers, over pooled connections."""

import asyncio
import contextlib
import logging
import socket
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from functools import cache
from typing import Any, TypeVar

import msgspec

from shardline.errors import (
    AuthenticationError,
    CatalogLostError,
    InvalidInputError,
    ShardlineError,
    StandbyError,
    UnavailableError,
    VersionError,
)
from shardline.format.segments import Scattered
from shardline.limits import CONTROL_SECONDS, HEARTBEAT_VALID_SECONDS_MAX, RELAY_SECONDS_MAX, RETRY_SECONDS
from shardline.native.library import OnArrival
from shardline.protocol import (
    archive_api,
    combiner_api,
    coordinator_api,
    copy_api,
    door_api,
    election_api,
    group_api,
    node_api,
    operator_api,
    peer_api,
    query_api,
    restore_api,
    summaries,
)
from shardline.protocol.election_api import Heard, Heartbeat, Relay, Relayed, ThisStore, WhichStore
from shardline.protocol.messages import Continue, Failure, Message, Payload, Proceed, Queued, Received
from shardline.protocol.scope import Scope
from shardline.rpc.auth.handshake import greet_server
from shardline.rpc.auth.run_tokens import scope_of
from shardline.rpc.auth.tls import tls_from_environment
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.config import family_of, parse_address, parse_store, split_named
from shardline.rpc.connection import Connection, limit_tcp_pauses
from shardline.rpc.server import IDLE_SECONDS
from shardline.rpc.transport import TRANSPORT
from shardline.rpc.window import PACKET_BYTES_MAX
from shardline.runtime import clock
from shardline.runtime.tasks import run_all

R = TypeVar("R", bound=Message)

log = logging.getLogger(__name__)

_IDLE_CONNECTIONS_MAX = 16
_NOTHING = memoryview(b"")
_HOP_SECONDS = 0.5
"""Extra time for a relayed call, so that the standby can report a silent leader before the client times out."""
_COMPARE_SECONDS = 0.5
"""How long a client waits for the other coordinators to say which store they serve, once one has."""
_ROLES = {
    coordinator_api.__name__: "coordinator",
    group_api.__name__: "coordinator",
    summaries.__name__: "coordinator",
    combiner_api.__name__: "agent",
    restore_api.__name__: "coordinator",
    query_api.__name__: "coordinator",
    election_api.__name__: "coordinator",
    operator_api.__name__: "coordinator",
    archive_api.__name__: "coordinator",
    copy_api.__name__: "coordinator",
    door_api.__name__: "door",
    node_api.__name__: "node",
    peer_api.__name__: "agent",
}
"""Who serves a request, by the module that defines it."""


class Client:
    def __init__(self, token: str) -> None:
        self._token = token
        self._tls = tls_from_environment()
        self._idle: dict[str, list[tuple[Connection, float, str]]] = {}
        """By address, each idle connection, since when it is idle, and the role that its server has proved."""

    async def call(
        self,
        address: str,
        request: Message,
        reply_type: type[R],
        *,
        payload: memoryview | list[memoryview] = _NOTHING,
        next_payload: Callable[[], Awaitable[memoryview]] | None = None,
        into: memoryview | Scattered | None = None,
        on_arrival: OnArrival | None = None,
        silence_seconds: float = CONTROL_SECONDS,
        on_heard: Callable[[Message], None] = lambda _: None,
        on_connection: Callable[[Connection | None], None] = lambda _: None,
    ) -> R:
        """Raise the server's error, or `UnavailableError`. The address of a node or an agent should be `named`.

        `payload` is sent when the server asks for it. If the server then expects more, `next_payload` gives the next
        part, or an empty one to end the stream. The reply's payload must fill `into` exactly. `on_connection` is given
        the call's connection, and None once the call has let go of it.
        """
        role = _ROLES.get(type(request).__module__, "")
        async with self._connection(address, silence_seconds, role, on_connection) as connection:
            await connection.send(request)
            while True:
                reply: R | Failure | Queued | Proceed | Received = await connection.receive(_reply_decoder(reply_type))
                on_heard(reply)
                if isinstance(reply, Proceed):
                    await connection.send(Payload(), *(payload if isinstance(payload, list) else [payload]))
                elif isinstance(reply, Received):
                    payload = await next_payload() if next_payload else _NOTHING
                    await connection.send(Continue(has_more=len(payload) > 0))
                elif not isinstance(reply, Queued):
                    break
            if into is not None and not isinstance(reply, Failure):
                await connection.receive_payload(into, on_arrival)
        if isinstance(reply, Failure):
            raise reply.error()
        return reply

    @contextlib.asynccontextmanager
    async def _connection(
        self, address: str, silence_seconds: float, role: str, on_connection: Callable[[Connection | None], None]
    ) -> AsyncIterator[Connection]:
        try:
            connection = self._reuse(address, role) or await self._connect(address, silence_seconds, role)
            connection.silence_seconds = silence_seconds
            try:
                connection.set_keepalive(True)
                on_connection(connection)
                yield connection
                connection.set_keepalive(False)
            except BaseException:
                connection.close()
                raise
            finally:
                on_connection(None)
        except ShardlineError:  # some of ours are OSErrors too
            raise
        except OSError as error:
            self.hang_up(address)  # after a reboot or a cut, each idle connection would fail one more call
            raise UnavailableError(
                f"{split_named(address)[1]}: {error.strerror or str(error) or 'no answer'}"
            ) from error
        idle = self._idle.setdefault(address, [])
        if connection.unread or connection.is_worn_out() or len(idle) >= _IDLE_CONNECTIONS_MAX:
            connection.close()
        else:
            idle.append((connection, clock.now(), role))

    @property
    def scope(self) -> Scope | None:
        return scope_of(self._token)

    def use_token(self, token: str) -> None:
        if token != self._token:
            self._token = token
            self.close()

    def as_job(self) -> "Client":
        """Return a client for calling agents.

        They hold only the job token, and their addresses come from untrusted jobs.
        """
        return Client(job_token(self._token))

    def close(self) -> None:
        for address in list(self._idle):
            self.hang_up(address)

    def hang_up(self, address: str) -> None:
        for connection, *_ in self._idle.pop(address, ()):
            connection.close()

    def close_unused(self, seconds: float = IDLE_SECONDS / 2) -> None:
        """A restore leaves a connection to each of hundreds of peers, and a repair to each node."""
        for address, idle in list(self._idle.items()):
            while idle and clock.now() - idle[0][1] > seconds:
                idle.pop(0)[0].close()
            if not idle:
                del self._idle[address]

    def _reuse(self, address: str, role: str) -> Connection | None:
        """A job may give a coordinator's address as its agent's, and what answers there has then proved nothing."""
        idle = self._idle.get(address)
        while idle:
            connection, since, proved = idle.pop()
            if proved == role and clock.now() - since < IDLE_SECONDS / 2 and not connection.is_stale():
                return connection
            connection.close()
        return None

    async def _connect(self, address: str, silence_seconds: float, role: str) -> Connection:
        if transport := TRANSPORT.get():
            return await transport.connect(address, self._token, silence_seconds, role)
        host, port = parse_address(split_named(address)[1])
        sock = socket.socket(family_of(host))
        with contextlib.ExitStack() as on_failure:
            on_failure.enter_context(sock).setblocking(False)
            limit_tcp_pauses(sock)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, PACKET_BYTES_MAX)  # the server keeps to it too
            async with asyncio.timeout(silence_seconds):
                await asyncio.get_running_loop().sock_connect(sock, (host, port))
            connection = on_failure.enter_context(contextlib.closing(Connection(sock, silence_seconds)))
            await greet_server(connection, self._token, self._tls, address, role)
            on_failure.pop_all()
        return connection


@cache
def _reply_decoder(reply_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(reply_type | Failure | Queued | Proceed | Received)


class LeaderClient:
    """Finds the coordinator that leads, or else a standby that relays to it. Every request is safe to repeat."""

    def __init__(self, client: Client, store: str, patience: float = 0, silence_seconds: float = CONTROL_SECONDS):
        """A call tries every coordinator once, and goes on trying for `patience` seconds."""
        self.client = client
        self._store = store
        self._addresses = parse_store(store)
        self.patience = patience
        self._silence_seconds = silence_seconds
        self._guard = _OneStore(client, store, silence_seconds)
        self._host_id = clock.new_id()
        self._relay = ""
        """The standby to try first, from the time that it was needed until the leader answers directly again."""
        self._answering: set[str] = set()
        """Those that have answered the last heartbeat. After a failure they come first, however many are silent."""
        self._standing_by: set[str] = set()
        """Those that answered the last heartbeat, and did not serve."""
        self._open_calls: dict[asyncio.Timeout, None] = {}

    async def call(self, request: Message, reply_type: type[R], held_seconds: float = 0) -> R:
        """`held_seconds` is how long the request asks the leader to hold its answer back.

        A call begins anew when a standby takes over, since it may be waiting for a leader that will never answer.
        """
        deadline = clock.now() + self.patience
        while True:
            until_takeover = asyncio.timeout(None)
            try:
                async with until_takeover:
                    self._open_calls[until_takeover] = None
                    return await self._call_in_turn(request, reply_type, held_seconds, deadline)
            except TimeoutError:
                if not until_takeover.expired():
                    raise
            finally:
                self._open_calls.pop(until_takeover, None)

    async def _call_in_turn(self, request: Message, reply_type: type[R], held_seconds: float, deadline: float) -> R:
        silence = self._silence_seconds + held_seconds
        while True:
            troubles: list[ShardlineError] = []
            began = clock.now()
            first = [(self._relay, True)] if self._relay else []
            routes = first + [(address, False) for address in self._addresses]
            for address, is_relayed in self._in_turn(routes):  # standbys that offer to relay are added at the end
                if trouble := await self._guard.check(address):
                    troubles.append(trouble)
                    continue
                try:
                    send = self._call_through if is_relayed else self.client.call
                    if isinstance(request, operator_api.Change):
                        ticket = await send(
                            address, operator_api.GetTicket(), operator_api.Ticket, silence_seconds=silence
                        )
                        request = msgspec.structs.replace(request, ticket=ticket, wait_seconds=silence)
                    reply = await send(address, request, reply_type, silence_seconds=silence)
                except (UnavailableError, CatalogLostError) as error:
                    self._guard.doubt(address)
                    troubles.append(error)
                    if isinstance(error, StandbyError) and (address, True) not in routes:
                        routes.append((address, True))
                else:
                    if (address, is_relayed) not in first:
                        self._prefer(address, is_relayed)
                    return reply
            self._raise_lasting(troubles)
            if clock.now() >= deadline:
                said = "; ".join(dict.fromkeys(str(trouble).rstrip(".") for trouble in troubles))
                raise UnavailableError(f"The store at {self._store} is unavailable: {said}.")
            if clock.now() - began >= silence:  # a leader that is always this slow would otherwise never be heard
                left_for_each = (deadline - clock.now()) / len(self._addresses)
                silence = max(self._silence_seconds + held_seconds, min(2 * silence, left_for_each))
            await asyncio.sleep(RETRY_SECONDS)

    async def send_heartbeats(self, pause_seconds: Callable[[], float], count_hosts: Callable[[], int]) -> None:
        """Let each coordinator count this host, so that a leader can step down for a standby that more hosts reach.

        A standby holds each heartbeat until the next is due, so this host hears at once when it takes over.
        """

        async def keep_beating(address: str) -> None:
            while True:
                pause = pause_seconds()
                valid, hosts, heard = min(3 * pause, HEARTBEAT_VALID_SECONDS_MAX), count_hosts(), None
                held = min(pause, valid) if address in self._standing_by else 0
                with contextlib.suppress(ShardlineError):
                    beat = Heartbeat(self._host_id, valid, hosts, held)
                    if hosts:
                        heard = await self.client.call(address, beat, Heard, silence_seconds=CONTROL_SECONDS + held)
                (self._answering.add if heard else self._answering.discard)(address)
                if hosts:
                    self._hear(address, heard)
                if not heard or heard.serves:
                    await asyncio.sleep(pause)

        if len(self._addresses) > 1:
            await run_all(map(keep_beating, list(self._addresses)), at_once=len(self._addresses))

    async def require_token(self) -> None:
        """Raise unless `client` can call the launch's other hosts. Here it always can."""

    def doubt(self) -> None:
        """Another host says that the leader may have changed. Here the next call finds that out by itself."""

    def hang_up(self) -> None:
        for address in self._addresses:
            self.client.hang_up(address)

    def _hear(self, address: str, heard: Heard | None) -> None:
        has_taken_over = heard and heard.serves and address in self._standing_by
        (self._standing_by.add if heard and not heard.serves else self._standing_by.discard)(address)
        if has_taken_over or (heard and heard.is_leader and self._relay):
            self._prefer(address, is_relayed=False)
        if has_taken_over:
            calls, self._open_calls = self._open_calls, {}
            for call in calls:
                call.reschedule(asyncio.get_running_loop().time())

    async def _call_through(self, standby: str, request: Message, reply_type: type[R], *, silence_seconds: float) -> R:
        relay = Relay(msgspec.msgpack.encode(request), min(silence_seconds, RELAY_SECONDS_MAX))
        relayed = await self.client.call(standby, relay, Relayed, silence_seconds=silence_seconds + _HOP_SECONDS)
        return msgspec.msgpack.decode(relayed.reply, type=reply_type)

    def _in_turn(self, routes: list[tuple[str, bool]]) -> Iterator[tuple[str, bool]]:
        tried = {routes[0]}
        yield routes[0]
        while untried := [each for each in routes if each not in tried]:
            tried.add(route := min(untried, key=lambda each: each[0] not in self._answering))
            yield route

    def _prefer(self, address: str, is_relayed: bool) -> None:
        if is_relayed and not self._relay:
            log.info("The leader does not answer here, so the standby at %s relays to it", address)
        self._relay = address if is_relayed else ""
        self._addresses.sort(key=address.__ne__)

    def _raise_lasting(self, troubles: list[ShardlineError]) -> None:
        """Raise an error that no retry can cure.

        Ignore one coordinator's refusal of our token or release if another accepts.
        """
        lasting = [trouble for trouble in troubles if not isinstance(trouble, UnavailableError)]
        if lost := [trouble for trouble in lasting if isinstance(trouble, CatalogLostError)]:
            raise lost[0]
        if lasting and (len(lasting) == len(troubles) or not self._guard.has_had_an_answer):
            raise lasting[0]


class _OneStore:
    """Keeps a client to one store. If its list named another store's coordinator, that would answer "no checkpoint"."""

    def __init__(self, client: Client, store: str, silence_seconds: float) -> None:
        self.has_had_an_answer = False
        self._client = client
        self._store = store
        self._addresses = parse_store(store)
        self._silence_seconds = silence_seconds
        self._store_id = self._source = self._trusted = ""

    async def check(self, address: str) -> ShardlineError | None:
        """Return why to pass this coordinator over. Raise if the list names two stores, and neither is in use yet."""
        if len(self._addresses) == 1 or address == self._trusted:
            return None
        store_id = await self._ask(address, self._silence_seconds)
        if not isinstance(store_id, str):
            return store_id
        if not self._store_id:
            await self._require_agreement(address, store_id)
        # If the coordinator that named the store now names another, the store has been made anew in its place.
        if self._store_id not in ("", store_id) and address != self._source:
            return UnavailableError(f"{address} serves another store than {self._source}")
        self._store_id, self._source, self._trusted = store_id, address, address
        return None

    def doubt(self, address: str) -> None:
        if address == self._trusted:
            self._trusted = ""

    async def _require_agreement(self, address: str, store_id: str) -> None:
        others = [each for each in self._addresses if each != address]
        answers = await asyncio.gather(*(self._ask(each, _COMPARE_SECONDS) for each in others))
        for other, answer in zip(others, answers, strict=True):
            if isinstance(answer, str) and answer != store_id:
                raise InvalidInputError(
                    f"{self._store} names two stores: {address} serves one, and {other} another. Take one of them out."
                )

    async def _ask(self, address: str, silence_seconds: float) -> str | ShardlineError | None:
        try:
            reply = await self._client.call(address, WhichStore(), ThisStore, silence_seconds=silence_seconds)
        except (UnavailableError, AuthenticationError, VersionError) as error:
            return error
        self.has_had_an_answer = True
        return reply.store_id
