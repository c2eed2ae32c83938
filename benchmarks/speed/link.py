"""What one link costs its two ends: a handshake, a small call, and a byte of a large payload.

    python -m benchmarks.speed.link [--no-tls] [--hosts 4096] [--gib 8]

The hosts all connect at once, as they do to a new leader, and then call twice more. The server has a process of its
own. Prints a line of JSON for each, with the CPU of both ends.
"""

import asyncio
import json
import multiprocessing
import resource
import socket
import time
from collections.abc import Awaitable
from functools import partial

import numpy as np
import psutil
import typer

from benchmarks.support.tls import encrypting
from shardline.protocol.messages import Done, Message
from shardline.protocol.node_api import Ping
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.client import Client
from shardline.rpc.config import address_of
from shardline.rpc.connection import Connection
from shardline.rpc.server import listen, serve
from shardline.runtime.tasks import run_all

TOKEN, PIECE_BYTES, PIECES = "token", 32 << 20, 24


class Piece(Message):
    number: int


def run_server(listener: socket.socket) -> None:
    async def answer(request: Ping | Piece, connection: Connection) -> None:
        await connection.send(Done(), *([pieces[request.number % PIECES].data] if isinstance(request, Piece) else []))

    pieces = np.ones((PIECES, PIECE_BYTES), np.uint8)
    asyncio.run(serve(listener, TOKEN, Ping | Piece, answer, Ping | Piece, role="node"))


async def measure(address: str, server: psutil.Process, hosts: int, gib: float, streams: int) -> None:
    async def report(name: str, count: float, job: Awaitable[object]) -> None:
        def clocks() -> np.ndarray:
            return np.array([time.monotonic(), time.process_time(), time.clock_gettime(~server.pid << 3 | 2)])

        before, memory = clocks(), server.memory_info().rss
        await job
        costs = dict(
            zip(("ms", "client_ms", "server_ms"), np.round(1000 * (clocks() - before) / count, 3), strict=True)
        )
        print(json.dumps({"each": name, **costs, "server_kB": (server.memory_info().rss - memory) // count // 1000}))

    def pings() -> Awaitable[object]:
        return asyncio.gather(*(client.call(address, Ping(), Done, silence_seconds=60) for client in clients))

    def fetches(count: int) -> Awaitable[object]:
        call = partial(clients[0].call, address, silence_seconds=60)  # The first calls wait for the server's start.
        calls = (call(Piece(n), Done, into=pieces[n % PIECES].data) for n in range(count))
        return run_all(calls, streams)

    clients, pieces = [Client(job_token(TOKEN)) for _ in range(hosts)], np.ones((PIECES, PIECE_BYTES), np.uint8)
    await fetches(streams)
    await report("handshake and call", hosts, pings())
    await pings()
    await report("call", hosts, pings())
    count = int(gib * (1 << 30)) // PIECE_BYTES + 1
    await report("GB", count * PIECE_BYTES / 1e9, fetches(count))
    for client in clients:
        client.close()


def main(hosts: int = 4096, gib: float = 8, streams: int = 8, tls: bool = True) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with encrypting(tls), listen("127.0.0.1:0") as listener:
        (server := multiprocessing.get_context("spawn").Process(target=run_server, args=[listener])).start()
        try:
            asyncio.run(measure(address_of(listener), psutil.Process(server.pid), hosts, gib, streams))
        finally:
            server.kill()


if __name__ == "__main__":
    typer.run(main)
