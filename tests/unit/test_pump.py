"""Payloads over real sockets: what arrives, what is refused, and when buffers and threads are let go."""

import asyncio
import contextlib
import ctypes
import random
import socket
import threading
from itertools import pairwise

import msgspec
import pytest

from shardline.format.segments import ArrivingBlocks, Scattered, Segment, checksum_blocks, spans_of
from shardline.limits import BULK_BYTES
from shardline.protocol.messages import Done, Failure
from shardline.rpc import pump
from shardline.rpc.auth.tls import Tls
from shardline.rpc.connection import Connection
from shardline.runtime import tasks
from shardline.runtime.threads import ThreadPool

PATIENCE, SLICE, LARGE = 120, 1 << 18, (1 << 22) + 1
DECODER = msgspec.msgpack.Decoder(Done)


@contextlib.contextmanager
def connected():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        contextlib.closing(Connection(socket.create_connection(listener.getsockname()), PATIENCE)) as near,
        contextlib.closing(Connection(listener.accept()[0], PATIENCE)) as far,
    ):
        yield near, far


async def secure(near, far, is_clear=False):
    async def greet(end, is_server):
        await end.start_tls(Tls(None, False).context(is_server), is_server)
        await end.write(b"")
        end.has_clear_payloads = is_clear

    await asyncio.gather(greet(near, False), greet(far, True))


async def carry(parts, into, on_arrival=None, is_clear=False):
    async def receive():
        await far.receive(DECODER)
        await far.receive_payload(into, on_arrival)

    with connected() as (near, far):
        await secure(near, far, is_clear)
        await asyncio.gather(near.send(Done(), *parts), receive())
        await near.send(Done())
        assert await far.receive(DECODER) == Done()


@pytest.mark.parametrize("size", [1, SLICE, BULK_BYTES - 1, BULK_BYTES, LARGE])
@pytest.mark.parametrize("cuts", [0, 5, 5000])
@pytest.mark.parametrize("is_clear", [False, True])
def test_a_payload_in_any_parts_arrives_and_has_its_checksums_taken(size, cuts, is_clear):
    draw, segment = random.Random(size), Segment(0, size, 1, 0, seal=7)
    data, into = memoryview(draw.randbytes(size)), memoryview(bytearray(size))
    arriving = ArrivingBlocks(segment, segment.blocks, into)
    edges = sorted([0, size, *(draw.randint(0, size) for _ in range(cuts))])
    asyncio.run(carry([data[start:stop] for start, stop in pairwise(edges)], into, arriving.advance, is_clear))
    assert bytes(into) == bytes(data)
    into[:] = bytes(size)  # So the checksums can only be those that were taken on the way.
    assert arriving.checksums() == checksum_blocks(7, 0, spans_of(data)).tobytes()


@pytest.mark.parametrize("place", [5, SLICE, LARGE, -1])
def test_a_bit_that_is_changed_in_any_slice_is_noticed(place):
    async def main():
        with connected() as (near, far):
            await secure(near, far)
            near._stream.send(bytes(LARGE), has_more=True)
            link, far.unread = near._stream._link, LARGE
            (ctypes.c_uint8 * link.filled).from_address(link.buffers[2])[place] ^= 1
            writing = asyncio.create_task(near.write(b""))
            with pytest.raises(ConnectionError, match=r"TLS: .*decrypt"):
                await far.receive_payload(memoryview(bytearray(LARGE)))
            await tasks.cancel_all([writing])

    asyncio.run(main())


@pytest.mark.parametrize("is_clear", [False, True])
@pytest.mark.parametrize("cuts", [5, 5000])
def test_a_payload_arrives_in_any_parts(cuts, is_clear):
    draw = random.Random(cuts)
    data, edges = draw.randbytes(LARGE), sorted([0, 3, 3, LARGE, *(draw.randint(0, LARGE) for _ in range(cuts))])
    parts = [bytearray(stop - start) for start, stop in pairwise(edges)]
    asyncio.run(carry([memoryview(data)], Scattered.of(*parts), is_clear=is_clear))
    assert b"".join(parts) == data


def test_a_long_message_that_has_arrived_is_read_in_a_few_turns(monkeypatch):
    """A part of it may end a few bytes into a record."""
    turns, turn = [], pump.Inflow.turn
    monkeypatch.setattr(pump.Inflow, "turn", lambda self, patient: turns.append(self) or turn(self, patient))

    async def main():
        with connected() as (near, far):
            await secure(near, far)
            message = Failure("", "x" * 200_000)
            receiving = far.receive(msgspec.msgpack.Decoder(Failure))
            assert (await asyncio.gather(near.send(message), receiving))[1] == message

    asyncio.run(main())
    assert len(turns) < 50


def test_a_record_that_crawls_is_no_silence():
    async def main():
        with connected() as (near, far):
            await secure(near, far)
            near._stream.send(bytes(100), has_more=True)
            record = ctypes.string_at(near._stream._link.buffers[2], near._stream._link.filled)
            far.silence_seconds, before, reading = 0.2, far.bytes_moved(), asyncio.create_task(far.read(100))
            for byte in record[:40]:
                near._stream.socket.send(bytes([byte]))
                await asyncio.sleep(0.01)
            assert far.bytes_moved() > before
            near._stream.socket.send(record[40:])
            assert await reading == bytes(100)

    asyncio.run(main())


def test_a_large_payload_that_crawls_is_no_silence():
    """A pump waits for a whole slice, but the event loop must wake for any byte."""

    async def main():
        with connected() as (near, far):
            await secure(near, far, is_clear=True)
            far.silence_seconds, far.unread, before = 20, LARGE, far.bytes_moved()
            receiving = asyncio.create_task(far.receive_payload(into := memoryview(bytearray(LARGE))))
            for count in range(1, 4):
                near._stream.socket.send(b"\1")
                async with asyncio.timeout(10):
                    while far.bytes_moved() < before + count:
                        await asyncio.sleep(0.01)
            await asyncio.get_running_loop().sock_sendall(near._stream.socket, b"\1" * (LARGE - 3))
            await receiving
            assert bytes(into) == b"\1" * LARGE
            assert far._stream.socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT) == 1

    asyncio.run(main())


def test_a_message_whose_sending_is_cancelled_still_arrives_whole():
    """A keepalive may be cancelled while the socket is full."""

    async def main():
        with connected() as (near, far):
            await secure(near, far)
            count, message = 0, Failure("", "x" * 100_000)
            while not near._stream.has_unsent:
                sending, count = asyncio.create_task(near.send(message)), count + 1
                await asyncio.sleep(0)
            await tasks.cancel_all([sending])
            sending = asyncio.create_task(near.send(Done()))
            assert [await far.receive(msgspec.msgpack.Decoder(Failure)) for _ in range(count)] == [message] * count
            assert await far.receive(DECODER) == Done()

    asyncio.run(main())


@pytest.mark.parametrize("kind", [pump.Inflow, pump.Outflow])
def test_a_cancelled_transfer_ends_only_once_its_thread_has_let_go_of_the_buffer(kind, monkeypatch):
    has_begun, may_go_on, events, turn = threading.Event(), threading.Event(), [], kind.turn

    def halting_turn(self, patient):
        has_begun.set()
        may_go_on.wait(PATIENCE)
        try:
            turn(self, patient)
        finally:
            events.append("turn")

    async def main():
        with connected() as (near, _):
            buffer, near.unread = memoryview(bytearray(LARGE)), LARGE
            task = asyncio.create_task(
                near.receive_payload(buffer) if kind is pump.Inflow else near.send(Done(), buffer)
            )
            task.add_done_callback(lambda _: events.append("end"))
            await asyncio.to_thread(has_begun.wait, PATIENCE)
            for _ in range(20):
                task.cancel()
                await asyncio.sleep(0)
            may_go_on.set()
            await asyncio.wait([task])
            assert task.cancelled() and events == ["turn", "end"]

    monkeypatch.setattr(kind, "turn", halting_turn)
    asyncio.run(main())


def test_stalled_transfers_leave_the_only_thread_to_one_that_moves(monkeypatch):
    async def main():
        with contextlib.ExitStack() as stack:
            stalled = []
            for _ in range(5):
                (end := stack.enter_context(connected())[0]).unread = LARGE
                stalled.append(asyncio.create_task(end.receive_payload(memoryview(bytearray(LARGE)))))
            await carry([memoryview(b"x" * LARGE)], memoryview(into := bytearray(LARGE)))
            assert into == b"x" * LARGE and not any(task.done() for task in stalled)
            await tasks.cancel_all(stalled)

    monkeypatch.setattr(tasks, "_threads", ThreadPool(1))
    asyncio.run(main())
