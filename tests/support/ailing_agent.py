"""Runs `shardline agent`, but ill: from the moment a peer first asks it for blocks.

python ailing_agent.py AILMENT agent --store S --host H
"""

import asyncio
import ctypes
import os
import signal
import sys
from functools import partial
from typing import Any

from shardline.agent.restore.peer_server import PeerServer
from shardline.cli import main
from shardline.protocol.messages import Queued
from shardline.protocol.peer_api import GetBlocks, Served
from shardline.rpc.connection import Connection
from shardline.rpc.pump import Outflow
from shardline.tiers.nodes.reader import SegmentReader

ailment = sys.argv.pop(1)
serve = PeerServer.serve


class Tampering:
    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    async def send(self, message: Any, *parts: memoryview) -> None:
        payload = memoryview(bytearray().join(parts))
        if payload and isinstance(message, Served):
            payload[len(payload) // 2] ^= 1
        await self._connection.send(message, payload)


async def trickle(connection: Connection, pump: Outflow) -> None:
    """It seals the payload as usual, and then sends the records itself."""
    stream = connection._stream
    stream.send(b"".join(pump._payload.owner), has_more=True)
    data, stream._link.filled = ctypes.string_at(stream._link.buffers[2], stream._link.filled), 0
    for start in range(0, len(data), 1024):
        await asyncio.get_running_loop().sock_sendall(stream.socket, data[start : start + 1024])
        await asyncio.sleep(0.1)


async def never_answer(*_: object, **__: object) -> None:
    await asyncio.Event().wait()


async def serve_badly(peer_server: PeerServer, request: GetBlocks, connection: Any) -> None:
    print("asked for", "strips" if request.strips else "blocks", flush=True)
    if ailment in ("dead", "frozen"):
        os.kill(os.getpid(), signal.SIGKILL if ailment == "dead" else signal.SIGSTOP)
    while ailment == "forever loading":
        await connection.send(Queued())
        await asyncio.sleep(0.2)
    if ailment == "crawling":
        connection._pump_out = partial(trickle, connection)
    if ailment == "corrupting":
        connection = Tampering(connection)
    await serve(peer_server, request, connection)


setattr(PeerServer, "serve", serve_badly)  # noqa: B010
if ailment == "cut off from storage":
    setattr(SegmentReader, "read", never_answer)  # noqa: B010
main()
