"""In a restore it is the server that sends, so its pauses decide how soon bytes flow again on a healed link."""

import asyncio
import socket

import pytest

from shardline.protocol.messages import Done
from shardline.protocol.node_api import Ping
from shardline.rpc import connection, server
from shardline.rpc.client import Client
from shardline.runtime.tasks import first_of

TOKEN = "a token for this test"


def longest_pause_ms(sock):
    return sock.getsockopt(socket.IPPROTO_TCP, connection._TCP_RTO_MAX_MS)


def test_a_server_bounds_the_pause_between_its_retransmissions(monkeypatch):
    async def handle(*_):
        pauses.extend(map(longest_pause_ms, server._accepted))
        return Done()

    async def call_once():
        client = Client(TOKEN)
        call = client.call(f"127.0.0.1:{listener.getsockname()[1]}", Ping(), Done, silence_seconds=60)
        await first_of(call, server.serve(listener, TOKEN, Ping, handle, role="node"))
        client.close()

    pauses = []
    monkeypatch.setattr(server, "_accepted", set())
    with server.listen("127.0.0.1:0") as listener:
        try:
            longest_pause_ms(listener)
        except OSError:
            pytest.skip("Linux has this option from 6.15 on.")
        asyncio.run(call_once())
    assert pauses == [connection._RETRANSMIT_MS_MAX]
