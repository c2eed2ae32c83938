"""A connection must not keep so much in flight that it overflows a link's short queue."""

import asyncio
import contextlib
import socket
import struct
from typing import Any

import pytest

from shardline.limits import KIB, MIB
from shardline.protocol.messages import Done
from shardline.protocol.node_api import Ping
from shardline.rpc import window
from shardline.rpc.client import Client
from shardline.rpc.connection import Connection
from shardline.rpc.server import listen, serve
from shardline.runtime.tasks import cancel_all

TOKEN = "0123456789abcdef" * 2


class LossySocket:
    """Reports a path as the kernel does, and records the limits that are put on its window."""

    def __init__(self, round_trip_seconds: float, out_of_order: int) -> None:
        self._info = struct.pack("148xI72xI", round(round_trip_seconds * 1e6), out_of_order)
        self.limits: list[int] = []

    def getsockopt(self, *_: int) -> bytes:
        return self._info

    def setsockopt(self, level: int, option: int, value: int) -> None:
        assert (level, option) == (socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP)
        self.limits.append(value)


def limits_after(monkeypatch: pytest.MonkeyPatch, sock: Any, sizes: list[int]) -> list[int]:
    """The sizes arrive one second apart."""
    monkeypatch.setattr(window, "time", type("Clock", (), {"monotonic": iter(range(100)).__next__}))
    receiving = window.ReceiveWindow(sock)
    for size in sizes:
        receiving.note(size)
    return list(sock.limits)


def test_a_link_that_loses_nothing_keeps_its_window(monkeypatch: pytest.MonkeyPatch) -> None:
    assert limits_after(monkeypatch, LossySocket(0, out_of_order=0), [MIB]) == []


def test_the_window_of_a_lossy_link_follows_its_rate(monkeypatch: pytest.MonkeyPatch) -> None:
    assert limits_after(monkeypatch, LossySocket(0, out_of_order=1), [MIB, 100 * MIB]) == [2 * 8960, MIB]


def test_a_window_that_holds_back_a_distant_sender_opens_again(monkeypatch: pytest.MonkeyPatch) -> None:
    (limit,) = limits_after(monkeypatch, LossySocket(0.1, out_of_order=1), [10 * 64 * KIB])
    assert limit >= 2 * 64 * KIB


def test_a_reply_comes_in_small_packets_and_its_receiver_watches_the_window(monkeypatch: pytest.MonkeyPatch) -> None:
    """Loopback would carry packets of 64 KiB."""
    packet_bytes, noted = list[int](), list[int]()
    monkeypatch.setattr(window.ReceiveWindow, "note", lambda _, size: noted.append(size))

    async def answer(_: Ping, connection: Connection) -> None:
        packet_bytes.append(connection._stream.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG))
        await connection.send(Done(), memoryview(bytes(MIB)))

    async def main() -> None:
        with listen("127.0.0.1:0") as listener, contextlib.closing(Client(TOKEN)) as client:
            server = asyncio.create_task(serve(listener, TOKEN, Ping, answer))
            address = f"127.0.0.1:{listener.getsockname()[1]}"
            await client.call(address, Ping(), Done, into=memoryview(bytearray(MIB)), silence_seconds=30)
            await cancel_all([server])

    asyncio.run(main())
    assert packet_bytes[0] <= 9000
    assert sum(noted) > MIB // 2


def test_the_rate_is_measured_over_two_round_trips(monkeypatch: pytest.MonkeyPatch) -> None:
    (limit,) = limits_after(monkeypatch, LossySocket(1, out_of_order=1), [1, MIB])
    assert limit >= MIB
