"""Payloads over real sockets: what arrives, what is refused, and when buffers and threads are let go."""

import asyncio
import contextlib
import random
import socket
import threading
from itertools import pairwise

import msgspec
import pytest

from shardline.format.segments import ArrivingBlocks, Segment, checksum_blocks, spans_of
from shardline.limits import BULK_BYTES
from shardline.protocol.messages import Done
from shardline.rpc import pump
from shardline.rpc.auth.tags import Tagger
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


async def carry(parts, into, on_arrival=None):
    async def receive():
        await far.receive(DECODER)
        await far.receive_payload(into, on_arrival)

    with connected() as (near, far):
        await asyncio.gather(near.send(Done(), *parts), receive())
        await near.send(Done())
        assert await far.receive(DECODER) == Done()


@pytest.mark.parametrize("size", [1, SLICE, BULK_BYTES - 1, BULK_BYTES, LARGE])
@pytest.mark.parametrize("cuts", [0, 5, 5000])
def test_a_payload_in_any_parts_arrives_and_has_its_checksums_taken(size, cuts):
    draw, segment = random.Random(size), Segment(0, size, 1, 0, seal=7)
    data, into = memoryview(draw.randbytes(size)), memoryview(bytearray(size))
    arriving = ArrivingBlocks(segment, segment.blocks, into)
    edges = sorted([0, size, *(draw.randint(0, size) for _ in range(cuts))])
    asyncio.run(carry([data[start:stop] for start, stop in pairwise(edges)], into, arriving.advance))
    assert bytes(into) == bytes(data)
    into[:] = bytes(size)  # So the checksums can only be those that were taken on the way.
    assert arriving.checksums() == checksum_blocks(7, 0, spans_of(data)).tobytes()


@pytest.mark.parametrize("place", [0, SLICE, LARGE - 1, LARGE])
def test_a_bit_that_is_changed_in_any_slice_or_in_the_tag_is_noticed(place):
    async def main():
        with connected() as (near, far):
            (wire := bytearray(LARGE) + Tagger(bytes(32)).tag(bytes(LARGE)))[place] ^= 1
            writing, far.unread = asyncio.create_task(near.write(memoryview(wire))), LARGE
            with pytest.raises(ConnectionError, match="damaged or forged"):
                await far.receive_payload(memoryview(bytearray(LARGE)))
            await writing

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
