"""A worker copies blocks straight from an arena or a segment, and no byte of one that is not as it was sealed."""

import os
import random
import threading
from itertools import pairwise

import numpy as np
import pytest

from shardline.format.segments import Segment, checksum_blocks, encode, spans_of
from shardline.limits import BLOCK_BYTES
from shardline.native import direct_io
from shardline.native.copy import Copies
from shardline.native.pages import HUGE_PAGE_BYTES
from shardline.plan.restore.pieces import PieceFinder, Pieces
from shardline.protocol.agent_api import Loan
from shardline.rpc.host_channel import Arena, SharedMemory
from shardline.worker.restore import loans
from shardline.worker.restore.loans import Borrower

SEGMENT, ADDRESS = Segment(1, 5 * BLOCK_BYTES + 7, 1, 0, seal=7, address=BLOCK_BYTES), 1 << 30


def lent(blocks, draw):
    """Return the segment's bytes, none of which is 0, and a loan whose places lie in the arena from last to first."""
    data = draw.randbytes(SEGMENT.size).replace(b"\0", b"\1")
    wanted = b"".join(data[block * BLOCK_BYTES :][:BLOCK_BYTES] for block in blocks)
    arena, places = Arena.create("test", size := len(wanted)), []
    for start, stop in pairwise(sorted({0, size, *(draw.randrange(size) for _ in range(draw.randrange(6)))})):
        arena.view[size - stop : size - start] = wanted[start:stop]
        places.append((size - stop, stop - start))
    checksums = checksum_blocks(SEGMENT.seal, SEGMENT.address, spans_of(data))[list(blocks)].tobytes()
    return np.frombuffer(data, np.uint8), Loan(SEGMENT, ADDRESS, tuple(blocks), places, checksums), arena


def borrow(loan, arena, start=0, stop=SEGMENT.size):
    out, *target = target_for(start, stop)
    return Borrower().copy(loan, arena.for_reading(), *target), out


def target_for(start=0, stop=SEGMENT.size):
    out, one = np.zeros(SEGMENT.size, np.uint8), np.ones((1, 1), np.int64)
    pieces = Pieces(0 * one[0], 0 * one, (stop - start) * one, (ADDRESS + start) * one[0], one, one[0])
    copies = Copies(np.array([[ADDRESS + start, out.ctypes.data + start, stop - start]]))
    return out, copies, PieceFinder(pieces)


@pytest.mark.parametrize("seed", range(20))
def test_a_worker_gets_just_its_bytes_of_the_lent_blocks(seed):
    draw = random.Random(seed)
    data, loan, arena = lent(sorted(draw.sample(SEGMENT.blocks, draw.randint(1, 6))), draw)
    (start, stop), at = sorted(draw.sample(range(SEGMENT.size + 1), 2)), np.arange(SEGMENT.size)
    is_intact, out = borrow(loan, arena, start, stop)
    assert is_intact
    assert np.array_equal(out, data * ((start <= at) & (at < stop) & np.isin(at // BLOCK_BYTES, loan.blocks)))


@pytest.mark.parametrize("harm", ["overwritten", "cut short"])
@pytest.mark.parametrize("seed", range(5))
def test_a_harmed_arena_is_declined_and_leaves_no_wrong_byte(harm, seed):
    data, loan, arena = lent(SEGMENT.blocks, draw := random.Random(seed))
    if harm == "overwritten":
        arena.view[draw.randrange(SEGMENT.size)] ^= 0xFF
    else:
        os.ftruncate(arena.fd, draw.randrange(SEGMENT.size))
    is_intact, out = borrow(loan, arena)
    assert not is_intact and ((out == data) | (out == 0)).all()


def test_a_lent_arena_cannot_be_written():
    with pytest.raises(PermissionError):
        Arena.create("test", 2 * HUGE_PAGE_BYTES).for_reading().mapped()


def test_taking_huge_pages_changes_no_byte_in_any_mapping():
    first = Arena.create("test", size := 3 * HUGE_PAGE_BYTES + 5)
    second, due = Arena.of(first), bytearray(size)
    for place in 0, HUGE_PAGE_BYTES + 1, size - 1:
        second.view[place] = due[place] = 9
    first.allocate(0, size)
    first.view[2 * HUGE_PAGE_BYTES] = due[2 * HUGE_PAGE_BYTES] = 8
    assert bytes(first.view) == bytes(second.view) == due
    assert first.pointer % HUGE_PAGE_BYTES == second.pointer % HUGE_PAGE_BYTES == 0


def lent_from_a_folder(folder, blocks, draw, seconds=60):
    data, records = draw.randbytes(SEGMENT.size).replace(b"\0", b"\1"), bytearray(SEGMENT.fragment_size)
    encode(SEGMENT, spans_of(data), [memoryview(records)])
    (folder / "segment").write_bytes(records)
    file = SharedMemory(direct_io.open_for_reading(folder / "segment"))
    return np.frombuffer(data, np.uint8), Loan(SEGMENT, ADDRESS, tuple(blocks), seconds=seconds), file


@pytest.mark.parametrize("seed", range(10))
def test_a_worker_gets_just_its_bytes_of_a_lent_segment(seed, tmp_path, monkeypatch):
    monkeypatch.setattr(loans, "_BLOCKS_MIN", 1 + seed % 3)
    draw = random.Random(seed)
    data, loan, file = lent_from_a_folder(tmp_path, sorted(draw.sample(SEGMENT.blocks, draw.randint(1, 6))), draw)
    (start, stop), at = sorted(draw.sample(range(SEGMENT.size + 1), 2)), np.arange(SEGMENT.size)
    is_intact, out = borrow(loan, file, start, stop)
    assert is_intact
    assert np.array_equal(out, data * ((start <= at) & (at < stop) & np.isin(at // BLOCK_BYTES, loan.blocks)))


@pytest.mark.parametrize("harm", ["a byte", "a checksum", "swapped", "cut short"])
def test_a_harmed_segment_is_declined_and_leaves_no_wrong_byte(harm, tmp_path):
    data, loan, file = lent_from_a_folder(tmp_path, SEGMENT.blocks, random.Random(0))
    records, stride = bytearray((tmp_path / "segment").read_bytes()), SEGMENT.record_offset(1)
    if harm == "swapped":
        records[: 2 * stride] = records[stride : 2 * stride] + records[:stride]
    elif harm == "cut short":
        del records[-20:]
    else:
        records[stride + (7 if harm == "a byte" else BLOCK_BYTES)] ^= 1
    (tmp_path / "segment").write_bytes(records)
    is_intact, out = borrow(loan, file)
    assert not is_intact and ((out == data) | (out == 0)).all()


@pytest.mark.parametrize("is_harmed", [False, True])
def test_waiting_loans_are_copied_with_the_first_and_none_counts_unless_it_was_intact(is_harmed, tmp_path):
    data, first, file = lent_from_a_folder(tmp_path, [0, 1], random.Random(0))
    waiting = [(first, file), lent([2, 3], random.Random(0))[1:], (Loan(SEGMENT, ADDRESS, (4, 5)), file)]
    waiting[1][1].view[0] ^= is_harmed
    borrower, (out, *target) = Borrower(), target_for()
    results = [borrower.copy(*waiting[0], *target, later=waiting[1:])]
    assert ((out == data) | (is_harmed & (out == 0))).all()
    results += [borrower.copy(*each, *target) for each in waiting[1:]]
    assert results == [not is_harmed] * 3


def test_a_read_that_hangs_is_declined_and_writes_nothing_when_it_ends(tmp_path, monkeypatch):
    def hang(*arguments):
        may_end.wait(60)
        return read(*arguments)

    def note_end(*arguments):
        try:
            return from_segment(*arguments)
        finally:
            has_ended.set()

    may_end, has_ended, read = threading.Event(), threading.Event(), direct_io.read_ranges_of
    from_segment = Borrower._from_segment
    monkeypatch.setattr(direct_io, "read_ranges_of", hang)
    monkeypatch.setattr(Borrower, "_from_segment", note_end)
    is_intact, out = borrow(*lent_from_a_folder(tmp_path, SEGMENT.blocks, random.Random(0), seconds=0.5)[1:])
    may_end.set()
    assert has_ended.wait(60) and not is_intact and not out.any()
