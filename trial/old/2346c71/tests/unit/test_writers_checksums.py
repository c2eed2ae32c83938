"""The writer's checksums outlive every later coding of its bytes."""

import asyncio
from types import SimpleNamespace
from typing import Any, cast
from unittest import mock

import numpy as np
import pytest
from simulation.loop import Loop

from shardline.errors import DataLossError, UnavailableError
from shardline.format import segments
from shardline.format.records import SaveId
from shardline.format.segments import Segment, checksums_in, decode, encode, salvage, spans_of
from shardline.limits import BLOCK_BYTES
from shardline.node import rebuild
from shardline.node.disk import PartialFragment
from shardline.protocol.coordinator_api import NodeRow, NodeSet, Placement
from shardline.protocol.messages import Done
from shardline.protocol.node_api import Fragment, PutFragment
from shardline.rpc.client import Client
from shardline.runtime import clock
from shardline.storage.writer import SegmentWriter, coding_buffers

SAVE, SEGMENT = SaveId("run", 1), Segment(7, 2 * BLOCK_BYTES + 77, 4, 2)
DATA = np.random.default_rng(0).bytes(SEGMENT.size)


def coded(data: bytes | bytearray) -> list[memoryview]:
    fragments = [memoryview(bytearray(SEGMENT.fragment_size)) for _ in range(SEGMENT.width)]
    encode(SEGMENT, spans_of(data), fragments)
    return fragments


@pytest.mark.parametrize("index", range(SEGMENT.width))
@pytest.mark.parametrize("flip", ["never", "before the coding", "in the coding"])
def test_a_rebuild_writes_the_writer_s_fragment_or_nothing(
    monkeypatch: pytest.MonkeyPatch, index: int, flip: str
) -> None:
    fragments, written = coded(DATA), list[bytes]()

    async def read(_: object, __: object, ___: object, out: memoryview) -> object:
        out[:] = DATA
        out[100] ^= flip == "before the coding"
        return checksums_in(SEGMENT, fragments[0])

    def encode_badly(segment: Segment, spans: Any, records: list[memoryview], section: int) -> None:
        encode(segment, spans, records, section)
        records[index][100] ^= flip == "in the coding"

    async def write(_: str, __: object, partial: PartialFragment, records: memoryview) -> None:
        written.append(bytes(records))

    async def main() -> None:
        rebuilder = rebuild.Rebuilder(mock.Mock(), mock.Mock(), mock.Mock(call=write))
        rebuilder._reader = mock.Mock(read=read)
        try:
            await rebuilder.rebuild(PartialFragment(Fragment(SAVE, SEGMENT, index)), Placement(SEGMENT, []))
        except DataLossError:
            assert flip != "never"

    monkeypatch.setattr(segments, "encode", encode_badly)
    Loop(0).run(main())
    assert written == ([bytes(fragments[index])] if flip == "never" else [])


@pytest.mark.parametrize("index", range(SEGMENT.k))
def test_a_read_goes_around_a_fragment_that_was_coded_from_other_bytes(index: int) -> None:
    other, records = bytearray(DATA), dict(enumerate(coded(DATA)))
    other[index * BLOCK_BYTES // SEGMENT.k] ^= 1
    records[index], out = coded(other)[index], memoryview(bytearray(SEGMENT.size))
    first = {each: records[each] for each in range(SEGMENT.k)}
    assert decode(SEGMENT, SEGMENT.blocks, first, out).intact.tolist() == [False, True, True]
    assert salvage(SEGMENT, SEGMENT.blocks, first | {5: records[5]}, out).intact.all()
    assert out == DATA


def test_a_top_up_sends_nothing_that_has_changed_since_the_other_fragments_were_made() -> None:
    data, sent = bytearray(DATA), list[bytes]()

    async def main() -> None:
        async def call(node: str, request: PutFragment, *_: object, payload: memoryview, **__: object) -> Done:
            if node == "0" and clock.now() < back_at:
                raise UnavailableError("the connection was closed") from ConnectionResetError()
            sent.append(checksums_in(request.fragment.segment, payload).tobytes())
            await asyncio.sleep(6)
            data[0] = DATA[0] ^ 1
            return Done()

        back_at, nodes = clock.now() + 1, NodeSet({node: NodeRow(node) for node in "012345"}, 6)
        writer = SegmentWriter(cast(Client, SimpleNamespace(call=call)), coding_buffers(), SAVE, lambda: nodes)
        await writer.write_all([spans_of(data)], 0, at_once=1)

    Loop(0).run(main())
    assert len(set(sent)) == 1
