"""Records that arrive where their blocks belong, and what a reader does when that is not enough."""

import asyncio
import random
from types import SimpleNamespace

import pytest
from simulation.network import fill

from shardline.errors import NotFoundError
from shardline.format.in_place import InPlace
from shardline.format.records import SaveId
from shardline.format.segments import Segment, checksum_blocks, encode, spans_of
from shardline.limits import BLOCK_BYTES
from shardline.protocol.messages import Done
from shardline.protocol.node_api import GetRecords, Inspected
from shardline.protocol.restore_api import Placement
from shardline.tiers.nodes import reader


def coded(size, k):
    segment, data = Segment(5, size, k, 2, seal=7), random.Random(size).randbytes(size)
    fragments = [memoryview(bytearray(segment.fragment_size)) for _ in range(segment.width)]
    encode(segment, spans_of(data), fragments)
    return segment, data, fragments


def records_of(segment, fragment, blocks):
    return b"".join(fragment[start : start + size] for start, size in segment.record_ranges(blocks))


@pytest.mark.parametrize("k", range(1, 9))
@pytest.mark.parametrize("tail", [1, 9, 1000, BLOCK_BYTES - 1, BLOCK_BYTES])
def test_any_blocks_of_any_stripe_land_whole_and_touch_nothing_else(k, tail):
    (segment, data, fragments), blocks = coded(3 * BLOCK_BYTES + tail, k), [0, 2, 3]
    out, sent = bytearray(b"x" * 4 * BLOCK_BYTES), [records_of(segment, each, blocks) for each in fragments[:k]]
    in_place = InPlace(segment, blocks, memoryview(out))
    for index in range(k):
        fill(in_place.room_for(index), sent[index])
    assert out == (data[:BLOCK_BYTES] + data[2 * BLOCK_BYTES :]).ljust(len(out), b"x")
    assert in_place.checksums().tolist() == checksum_blocks(7, 0, spans_of(data))[blocks].tolist()
    in_place.copy_out(rooms := {index: memoryview(bytearray(len(sent[0]))) for index in range(k)})
    assert list(rooms.values()) == sent
    out[-2 * BLOCK_BYTES + tail - 1] ^= 1
    assert in_place.checksums() is None


@pytest.mark.parametrize("trouble", ["none", "gone", "damaged", "late", "late beside damage"])
def test_a_read_decodes_only_in_trouble_and_no_late_node_writes_over_the_result(trouble, monkeypatch):
    segment, data, fragments = coded(3 * BLOCK_BYTES, 4)
    fragments[2][7] ^= "damage" in trouble
    asked, decodings, decode = [], [], reader.decode

    async def call(node, request, *_, into=None, **__):
        if not isinstance(request, GetRecords):
            return Inspected(False)
        asked.append(index := int(node))
        if index == 1 and trouble == "gone":
            raise NotFoundError("gone")
        if index == 1 and "late" in trouble and asked.count(1) == 1:
            try:
                await asyncio.Event().wait()
            finally:  # A pump's last turn goes on after its call is cancelled.
                fill(into, bytes(len(fragments[1])))
        fill(into, fragments[index])
        return Done()

    monkeypatch.setattr(reader, "decode", lambda *arguments: decodings.append(1) or decode(*arguments))
    monkeypatch.setattr(reader, "_STRAGGLER_SECONDS_MIN", 0.01)
    monkeypatch.setattr(reader, "_LOOK_SECONDS", 0.01)
    placement, out = Placement(segment, [(index, str(index)) for index in range(6)]), bytearray(len(data))
    reading = reader.SegmentReader(SimpleNamespace(call=call)).read
    checksums = asyncio.run(reading(SaveId("run", 1), placement, segment.blocks, memoryview(out)))
    assert out == data and checksums.tolist() == checksum_blocks(7, 0, spans_of(data)).tolist()
    assert bool(decodings) == (trouble != "none")
