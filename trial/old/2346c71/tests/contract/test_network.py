"""`Client` and `serve`, over TCP and over the simulator's network."""

import asyncio
import contextlib
import ctypes
import socket
import struct
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import Any

import pytest
from simulation.loop import Loop, Process
from simulation.network import Listener, Network

from shardline.errors import AuthenticationError, NotFoundError, UnavailableError
from shardline.limits import JOB_REQUEST_BYTES_MAX
from shardline.protocol.messages import Done, Message
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.client import Client
from shardline.rpc.connection import Connection
from shardline.rpc.server import listen, sending_keepalives, serve
from shardline.runtime.tasks import cancel_all

TOKEN = "token"


class Echo(Message):
    size: int
    padding: bytes = b""


class Fail(Message):
    pass


class Hold(Message):
    """Answered after that time."""

    seconds: float
    reassures: bool = False


@dataclass
class Server:
    listener: Any
    address: str
    connections: list[Connection] = field(default_factory=list)
    """The one that each request came on."""
    is_holding: asyncio.Event = field(default_factory=asyncio.Event)

    def __post_init__(self) -> None:
        self._task = asyncio.create_task(serve(self.listener, TOKEN, Echo | Fail | Hold, self._handle, Echo))

    async def stop(self) -> None:
        await cancel_all([self._task])
        if not isinstance(self.listener, Listener):
            self.listener.close()

    async def _handle(self, request: Message, connection: Connection) -> Message | None:
        self.connections.append(connection)
        if isinstance(request, Echo):
            await connection.fetch_payload(data := memoryview(bytearray(request.size)))
            await connection.send(Done(), data[:1], data[1:])
            return None
        if isinstance(request, Hold):
            self.is_holding.set()
            async with sending_keepalives(connection, 0.05) if request.reassures else contextlib.nullcontext():
                await asyncio.sleep(request.seconds)
            return Done()
        raise NotFoundError("There is no such thing.")


Script = Callable[[Server, Client], Awaitable[None]]


def on_both(script: Script) -> Callable[[str], None]:
    async def run(listener: Any) -> None:
        server = Server(listener, "{}:{}".format(*listener.getsockname()))
        with contextlib.closing(Client(TOKEN)) as client:
            try:
                await script(server, client)
            finally:
                await server.stop()

    async def run_in_a_process(loop: Loop) -> None:
        Network(loop).plug_in(process := Process(loop, "machine"))
        await process.spawn(run(Listener("machine:7000")))

    @pytest.mark.parametrize("network", ["real", "fake"])
    def test(network: str) -> None:
        if network == "real":
            asyncio.run(run(listen("127.0.0.1:0")))
        else:
            (loop := Loop(0)).run(run_in_a_process(loop))

    return test


async def echo(server: Server, client: Client, data: bytes, padding: int = 0) -> bytes:
    request, into = Echo(len(data), bytes(padding)), memoryview(bytearray(len(data)))
    await client.call(server.address, request, Done, payload=memoryview(data), into=into, silence_seconds=30)
    return bytes(into)


@on_both
async def test_payloads_arrive_whole_and_one_connection_serves_call_after_call(server: Server, client: Client) -> None:
    for data in (b"", b"x", bytes(range(256)) * 10_000):
        assert await echo(server, client, data) == data
    assert len(set(server.connections)) == 1


@on_both
async def test_calls_at_the_same_time_do_not_mix(server: Server, client: Client) -> None:
    sent = [bytes([number]) * 100_000 for number in range(8)]
    assert await asyncio.gather(*(echo(server, client, data) for data in sent)) == sent


@on_both
async def test_an_error_comes_back_as_it_was_raised_and_spares_the_connection(server: Server, client: Client) -> None:
    with pytest.raises(NotFoundError, match="no such thing"):
        await client.call(server.address, Fail(), Done, silence_seconds=30)
    await echo(server, client, b"x")
    assert len(set(server.connections)) == 1


@on_both
async def test_a_token_allows_only_what_it_should(server: Server, client: Client) -> None:
    with pytest.raises(AuthenticationError, match="another token"):
        await echo(server, Client("wrong"), b"x")
    assert not server.connections
    with contextlib.closing(Client(job_token(TOKEN))) as job:
        assert await echo(server, job, b"x") == b"x"
        with pytest.raises(AuthenticationError, match="operator's token"):
            await job.call(server.address, Hold(0), Done, silence_seconds=30)
        with pytest.raises(UnavailableError):
            await echo(server, job, b"x", padding=JOB_REQUEST_BYTES_MAX)
    assert await echo(server, client, b"x", padding=JOB_REQUEST_BYTES_MAX) == b"x"


@on_both
async def test_a_message_that_the_server_does_not_know_ends_the_connection(server: Server, client: Client) -> None:
    with pytest.raises(UnavailableError, match=r"closed|reset"):
        await client.call(server.address, Done(), Done, silence_seconds=30)


@on_both
async def test_a_payload_that_is_too_short_is_an_outage_and_not_an_answer(server: Server, client: Client) -> None:
    with pytest.raises(UnavailableError, match="1 bytes where 2 are due"):
        await client.call(server.address, Echo(1), Done, payload=memoryview(b"x"), into=memoryview(bytearray(2)))


@on_both
async def test_it_is_silence_that_times_a_call_out_and_not_its_length(server: Server, client: Client) -> None:
    await client.call(server.address, Hold(3, reassures=True), Done, silence_seconds=2)
    with pytest.raises(UnavailableError, match=r"no answer for 0\.2 s"):
        await client.call(server.address, Hold(60), Done, silence_seconds=0.2)


@on_both
async def test_a_server_can_see_that_its_client_has_gone(server: Server, client: Client) -> None:
    call = asyncio.create_task(client.call(server.address, Hold(60), Done, silence_seconds=30))
    await server.is_holding.wait()
    assert not server.connections[0].is_stale() and not server.connections[0].has_hung_up()
    await cancel_all([call])
    async with asyncio.timeout(30):
        while not (server.connections[0].is_stale() and server.connections[0].has_hung_up()):
            await asyncio.sleep(0.01)


@on_both
async def test_a_server_that_stops_fails_its_calls_and_refuses_new_ones(server: Server, client: Client) -> None:
    call = asyncio.create_task(client.call(server.address, Hold(60), Done, silence_seconds=30))
    await server.is_holding.wait()
    await server.stop()
    for each in (call, echo(server, client, b"x")):
        with pytest.raises(UnavailableError) as raised:
            await each
        assert isinstance(raised.value.__cause__, ConnectionError)  # and not a timeout


def test_a_call_ends_soon_after_its_server_has_forgotten_the_connection() -> None:
    """As after a power cut. The server's reset is dropped by a filter, so only a keepalive can draw another."""
    attach_filter, detach_filter = 26, 27
    drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))  # in BPF: return 0

    async def run() -> None:
        server = Server(listener := listen("127.0.0.1:0"), "{}:{}".format(*listener.getsockname()))
        with contextlib.closing(Client(TOKEN)) as client:
            await echo(server, client, b"x")
            ours, theirs = client._idle[server.address][0][0]._stream.socket, server.connections[0]._stream.socket
            call = asyncio.create_task(client.call(server.address, Hold(60), Done, silence_seconds=30))
            await server.is_holding.wait()
            await asyncio.sleep(0.5)  # the request has been acknowledged, so TCP has nothing to send again
            ours.setsockopt(socket.SOL_SOCKET, attach_filter, struct.pack("HP", 1, ctypes.addressof(drop_all)))
            theirs.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            await server.stop()
            await asyncio.sleep(0.1)
            assert not call.done()
            ours.setsockopt(socket.SOL_SOCKET, detach_filter, 0)
            with pytest.raises(UnavailableError, match="reset"):
                await call

    asyncio.run(run())
