"""A server goes on accepting connections after a shortage, and in a flood."""

import asyncio
import select
import socket
import struct
import subprocess
import sys
from collections.abc import Coroutine
from typing import Any
from unittest import mock

import pytest

from shardline.rpc import server
from shardline.rpc.connection import Connection
from shardline.runtime.tasks import first_of


def test_a_server_outlasts_a_moment_without_memory() -> None:
    def have_no_memory(work: Coroutine[Any, Any, None]) -> None:
        work.close()
        raise MemoryError

    async def connect_once() -> None:
        with server.listen("127.0.0.1:0") as listener, mock.patch(f"{server.__name__}.TaskScope") as scope:
            scope.return_value = mock.AsyncMock(spawn=have_no_memory)
            _, writer = await asyncio.open_connection(*listener.getsockname())
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(server.accept_forever(listener, mock.AsyncMock()), 2)
            writer.close()

    with mock.patch.object(server, "_accepted", set()):
        asyncio.run(connect_once())


def test_a_client_that_has_given_up_in_the_queue_is_not_served() -> None:
    async def first_served(listener: socket.socket) -> object:
        async def note(sock: socket.socket) -> None:
            served.put_nowait(sock.getpeername())

        served = asyncio.Queue[object]()
        return await first_of(served.get(), server.accept_forever(listener, note))

    with server.listen("127.0.0.1:0") as listener:
        with socket.create_connection(listener.getsockname()) as impatient:
            impatient.setsockopt(
                socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 60)
            )  # Closing awaits its ACK.
        with socket.create_connection(listener.getsockname()) as patient:
            assert asyncio.run(first_served(listener)) == patient.getsockname()


def test_a_connection_does_not_go_on_after_bytes_that_it_had_no_memory_to_keep() -> None:
    connection: Connection

    class FullOnce(bytearray):
        def __iadd__(self, _: Any) -> Any:  # type: ignore[misc]
            connection._ahead = bytearray()
            asyncio.get_running_loop().call_soon(theirs.sendall, b"next")
            raise MemoryError

    async def read() -> None:
        nonlocal connection
        connection = Connection(listener.accept()[0], 30)
        connection._ahead = FullOnce()
        theirs.sendall(b"lost")
        try:
            with pytest.raises(ConnectionError):
                await connection.read(4)
        finally:
            connection.close()

    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()) as theirs:
        asyncio.run(read())


SERVER_WHOSE_LOOP_HAS_NO_MEMORY = """
import asyncio, selectors
from shardline.daemon.serving import run_server

def fail_once(*_):
    selectors.DefaultSelector.select = select
    raise MemoryError

async def main():
    selectors.DefaultSelector.select = fail_once
    await asyncio.sleep(0.01)

select = selectors.DefaultSelector.select
run_server(main, None, list)
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A failed allocation within asyncio ends the process.")
def test_a_server_outlasts_a_moment_in_which_asyncio_itself_has_no_memory() -> None:
    ended = subprocess.run([sys.executable, "-c", SERVER_WHOSE_LOOP_HAS_NO_MEMORY], capture_output=True, check=False)
    if ended.returncode and b"MemoryError" not in ended.stderr:
        pytest.fail(ended.stderr.decode())
    assert ended.returncode == 0


def test_a_server_that_stops_just_as_a_client_connects_logs_no_error(caplog):
    async def stop_at_a_connection():
        with server.listen("127.0.0.1:0") as listener:
            accepting = asyncio.create_task(server.accept_forever(listener, mock.AsyncMock()))
            await asyncio.sleep(0)
            with socket.create_connection(listener.getsockname()):
                (waiting := select.poll()).register(listener, select.POLLIN)
                waiting.poll()
                await asyncio.sleep(0)  # The loop sees the connection, and runs this task before it accepts that.
                accepting.cancel()
                await asyncio.wait([accepting])

    asyncio.run(stop_at_a_connection())
    assert "InvalidStateError" not in caplog.text
