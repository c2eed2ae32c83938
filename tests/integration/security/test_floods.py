"""Nobody takes all of a server's time, memory, buffers or descriptors with a few bytes."""

import asyncio
import contextlib
import os
import resource
import socket
from pathlib import Path

import pytest
from harness import PATIENCE, Cluster
from intruder import authenticated, call

from integration.security.test_tls import folders as folders
from integration.security.test_tls import our_context
from shardline.limits import MIB
from shardline.node import admission
from shardline.protocol.messages import Done, Message
from shardline.protocol.node_api import Ping
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.client import Client
from shardline.rpc.config import address_of
from shardline.rpc.connection import Connection
from shardline.rpc.crowds import in_a_crowd
from shardline.rpc.metrics import Metric, serve_metrics
from shardline.rpc.server import serve
from shardline.runtime.buffers import Buffers
from shardline.runtime.tasks import TaskScope


class Bare(Message):
    padding: bytes


def test_a_burst_of_requests_for_metrics_shares_renderings_and_a_later_one_is_fresh() -> None:
    renderings: list[None] = []

    def describe() -> list[Metric]:
        renderings.append(None)
        return [Metric("renderings", "So far.", len(renderings))]

    async def scrape(port: int, clients: int) -> list[bytes]:
        streams = [await asyncio.open_connection("127.0.0.1", port) for _ in range(clients)]
        for _, writer in streams:
            writer.write(b"GET /metrics HTTP/1.0\r\n\r\n")
        pages = [await reader.read() for reader, _ in streams]
        for _, writer in streams:
            writer.close()
        return pages

    async def run() -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            (background := TaskScope()).spawn(serve_metrics(listener, describe))
            await scrape(port := listener.getsockname()[1], 1)  # the first has the library to import
            assert all(b"200 OK" in page for page in await scrape(port, 100))
            assert (count := len(renderings)) < 10
            assert f"shardline_renderings {count + 1}.0".encode() in (await scrape(port, 1))[0]
            await background.close()

    asyncio.run(run())


def test_a_client_need_not_queue_behind_a_crowd_that_can_wait() -> None:
    served: list[int] = []

    async def answer(request: Bare, _: Connection) -> Done:
        served.append(len(request.padding))
        return Done()

    async def ping(address: str, world_size: int) -> None:
        with contextlib.closing(Client("t" * 64)) as client, in_a_crowd(world_size):
            await client.call(address, Bare(bytes(world_size == 1)), Done, silence_seconds=PATIENCE)

    async def run() -> None:
        with socket.create_server(("127.0.0.1", 0), backlog=256) as listener:
            (background := TaskScope()).spawn(serve(listener, "t" * 64, Bare, answer))
            await asyncio.gather(*(ping(address_of(listener), size) for size in [4096] * 120 + [1]))
            await background.close()

    asyncio.run(run())
    assert len(served) == 121 and served.index(1) < 30


def test_a_client_hello_that_claims_more_than_its_record_ends_the_connection(folders: dict[str, str]) -> None:
    async def run() -> None:
        with (
            socket.create_server(("127.0.0.1", 0)) as listener,
            socket.create_connection(listener.getsockname()) as theirs,
            contextlib.closing(Connection(listener.accept()[0], 2)) as ours,
        ):
            theirs.sendall(b"\x16\3\1\0\5" + b"\1\2\1\0" + b"\3")
            with pytest.raises(ConnectionResetError, match="ClientHello"):
                await ours.start_tls(our_context(folders["server"]), is_server=True)

    asyncio.run(run())


@pytest.mark.parametrize("buffers", [1, 2])
def test_a_transfer_that_crawls_loses_its_buffer_only_if_there_is_no_other(
    buffers: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(admission, "_CRAWL_SECONDS", 0.2, raising=False)

    async def run() -> None:
        control = admission.AdmissionControl(Buffers(buffers, MIB))

        async def take(connection: Connection) -> None:
            with contextlib.suppress(ConnectionError):
                async with control.enter(connection) as (buffer, _):
                    connection.unread = len(buffer)
                    await connection.receive_payload(buffer)

        with (
            socket.create_server(("127.0.0.1", 0)) as listener,
            socket.create_connection(listener.getsockname()) as theirs,
            contextlib.closing(Connection(listener.accept()[0], PATIENCE)) as ours,
        ):
            taking = asyncio.create_task(take(ours))
            for _ in range(200):
                with contextlib.suppress(OSError):
                    theirs.send(b"x")
                await asyncio.wait([taking], timeout=0.01)
            was_cut = taking.done()
            theirs.close()
            await taking
            assert was_cut == (buffers == 1)

    asyncio.run(run())


def test_idle_clients_leave_a_node_descriptors_for_its_files(tmp_path: Path) -> None:
    with Cluster(tmp_path, nodes=2) as cluster, contextlib.ExitStack() as stack:
        node, token = cluster.local.process("node-0"), job_token(cluster.token)
        resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (64, 64))
        for _ in range(100):
            stack.enter_context(authenticated(node.port, token))
            assert len(os.listdir(f"/proc/{node.pid}/fd")) <= 60
        call(node.port, token, Ping(), Done)
