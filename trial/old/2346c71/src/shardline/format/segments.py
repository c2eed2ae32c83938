"""Segments, and the Reed-Solomon fragments that they are stored as.

Every block of a segment is cut into k cells, and gets m cells of parity. Fragment i is a file with one
record for each block:

    cell i | checksum of the whole block (8 bytes) | checksum of this record so far (8 bytes)

So any k fragments give the block and the checksum made where it was staged, and a node can check its
own fragment. Checksums are CRC-64, seeded with the segment's random id and the position.

A segment can be 2 GiB, so it is coded, sent and read in sections of 32 MiB. These leave no mark in the file.
"""

import ctypes
import math
import operator
import struct
from collections.abc import Iterator, Mapping, Sequence
from ctypes import c_int64, c_void_p
from functools import cache
from itertools import combinations, pairwise
from typing import Annotated, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from shardline.limits import BLOCK_BYTES, SECTION_BLOCKS, SECTION_BYTES, SEGMENT_SECTIONS_MAX
from shardline.native.copy import Copies
from shardline.native.library import Memory, isal, kernels, pointer_to
from shardline.plan.boxes import Ints, Mask, expand, starts_of

_TRAILER_BYTES = 16
K_MAX, M_MAX = 8, 2

Blocks = Sequence[int]
"""Numbers of blocks in a segment, rising and all in one section. Their bytes or records lie end to end in a buffer."""


class Segment(msgspec.Struct, frozen=True, array_like=True, gc=False):
    id: Annotated[int, msgspec.Meta(ge=0, le=(1 << 63) - 1)]
    """Random, and new for every upload."""
    size: Annotated[int, msgspec.Meta(ge=1, le=SEGMENT_SECTIONS_MAX * SECTION_BYTES)]
    k: Annotated[int, msgspec.Meta(ge=1, le=K_MAX)]
    m: Annotated[int, msgspec.Meta(ge=1, le=M_MAX)]

    @property
    def width(self) -> int:
        return self.k + self.m

    @property
    def blocks(self) -> range:
        return range(-(-self.size // BLOCK_BYTES))

    @property
    def sections(self) -> int:
        return -(-self.size // SECTION_BYTES)

    def section(self, number: int) -> range:
        """Its blocks."""
        return self.blocks[number * SECTION_BLOCKS : (number + 1) * SECTION_BLOCKS]

    def sealed_at(self, sections: int) -> "Segment":
        """The same segment, ending after that many sections. No record of those sections changes."""
        return msgspec.structs.replace(self, size=min(self.size, sections * SECTION_BYTES))

    @property
    def fragment_size(self) -> int:
        return self.record_offset(len(self.blocks))

    def record_offset(self, block: int) -> int:
        whole, rest = divmod(min(block * BLOCK_BYTES, self.size), BLOCK_BYTES)
        return whole * self._record_size(BLOCK_BYTES) + (self._record_size(rest) if rest else 0)

    def records_size(self, blocks: Blocks) -> int:
        last = self.record_offset(blocks[-1] + 1) - self.record_offset(blocks[-1])
        return (len(blocks) - 1) * self._record_size(BLOCK_BYTES) + last

    def record_ranges(self, blocks: Blocks) -> list[tuple[int, int]]:
        """Where their records are in a fragment, as pairs of offset and size."""
        stride, end = self._record_size(BLOCK_BYTES), self.fragment_size
        return [(run.start * stride, min(len(run) * stride, end - run.start * stride)) for run, _ in runs_of(blocks)]

    def plain_size(self, blocks: Blocks) -> int:
        return (len(blocks) - 1) * BLOCK_BYTES + min(BLOCK_BYTES, self.size - blocks[-1] * BLOCK_BYTES)

    def has(self, blocks: Blocks) -> bool:
        is_rising = all(map(operator.lt, blocks, blocks[1:]))
        return bool(blocks) and is_rising and blocks[0] >= 0 and blocks[-1] in self.section(blocks[0] // SECTION_BLOCKS)

    def _record_size(self, block_size: int) -> int:
        return -(-block_size // self.k) + _TRAILER_BYTES


RECORDS_BYTES_MAX = Segment(0, SECTION_BYTES, 1, 1).fragment_size
"""The most that a fragment holds of one section."""


class Decoded(NamedTuple):
    checksums: NDArray[np.uint64]
    intact: Mask


def encode(segment: Segment, spans: Ints, records: Sequence[memoryview], section: int = 0) -> None:
    """Fill in each fragment's records of one section. `spans` are rows of (pointer, size) that hold its bytes."""
    blocks = segment.section(section)
    _require(int(spans[:, 1].sum()) == segment.plain_size(blocks) and len(records) == segment.width)
    _require(all(len(each) == segment.records_size(blocks) for each in records))
    tables = _tables(segment.k, tuple(range(segment.k)), tuple(range(segment.k, segment.width)))
    consumed, bounds = np.array(spans, np.int64, order="C"), (c_int64(blocks.start), c_int64(blocks.stop))
    kernels.encode_blocks(_header(segment), segment.m, *bounds, tables, _at(consumed), _pointers(records))


def recode(
    segment: Segment,
    index: int,
    section: int,
    plain: memoryview,
    checksums: NDArray[np.uint64],
    records: Sequence[memoryview],
) -> bool:
    """Code a section again, and say whether fragment `index` gives the blocks that have the writer's `checksums`.

    `encode` makes valid checksums for whatever is in memory, so its work is decoded again, over `plain`.
    """
    encode(segment, spans_of(plain), records, section)
    sources = range(segment.k) if index < segment.k else (*range(1, segment.k), index)
    decoded = decode(segment, segment.section(section), {each: records[each] for each in sources}, plain)
    is_the_writers = np.array_equal(checksums_in(segment, records[index]), checksums)
    return is_the_writers and bool(decoded.intact.all())


def checksums_in(segment: Segment, records: memoryview) -> NDArray[np.uint64]:
    """Return the blocks' checksums, which every fragment carries. `records` are one fragment's, of one section."""
    stride = segment.record_offset(1)
    ends = np.minimum(np.arange(stride, len(records) + stride, stride), len(records))
    return np.frombuffer(np.asarray(records)[ends[:, None] - _TRAILER_BYTES + np.arange(8)], np.uint64)


def gather(segment: Segment, spans: Ints, blocks: Blocks, out: memoryview) -> None:
    """Copy these blocks out of spans that hold the whole segment."""
    _require(int(spans[:, 1].sum()) == segment.size and segment.has(blocks) and len(out) == segment.plain_size(blocks))
    starts = starts_of(spans[:, 1])
    lo, hi, place = np.array([(run.start, run.stop, before) for run, before in runs_of(blocks)]).T * BLOCK_BYTES
    first = np.searchsorted(starts, lo, "right") - 1
    run, span = expand(first, np.searchsorted(starts, hi) - first)
    start, stop = np.maximum(lo[run], starts[span]), np.minimum(hi[run], starts[span] + spans[span, 1])
    sources, targets = spans[span, 0] + start - starts[span], pointer_to(out) + place[run] + start - lo[run]
    Copies(np.column_stack([sources, targets, stop - start])).run(math.inf)


def runs_of(blocks: Blocks) -> Iterator[tuple[range, int]]:
    """Yield each run of adjacent blocks, and how many blocks come before it."""
    if blocks[-1] - blocks[0] == len(blocks) - 1:
        yield range(blocks[0], blocks[-1] + 1), 0
        return
    firsts = [position for position, block in enumerate(blocks) if not position or blocks[position - 1] != block - 1]
    for first, stop in pairwise([*firsts, len(blocks)]):
        yield range(blocks[first], blocks[stop - 1] + 1), first


def spans_of(memory: Memory) -> Ints:
    return np.array([[pointer_to(memory), len(memory)]], np.int64)


def slice_spans(spans: Ints, start: int, size: int) -> Ints:
    """The spans that hold `size` bytes from `start` on, or as many as there are."""
    starts = starts_of(spans[:, 1])
    lo, hi = np.maximum(starts, start), np.minimum(starts + spans[:, 1], start + size)
    sliced: Ints = np.column_stack([spans[:, 0] + lo - starts, hi - lo])[lo < hi]
    return sliced


def check(segment: Segment, index: int, blocks: Blocks, records: Memory) -> Mask:
    """Say which of these records of fragment `index` are intact."""
    _require(len(records) == segment.records_size(blocks) and segment.has(blocks))
    intact = np.empty(len(blocks), np.bool_)
    kernels.check_records(_header(segment), index, *_numbers(blocks), c_void_p(pointer_to(records)), _at(intact))
    return intact


def decode(segment: Segment, blocks: Blocks, records: Mapping[int, memoryview], out: memoryview) -> Decoded:
    """Write the blocks to `out`, given their records in any k fragments, by index."""
    indexes = tuple(sorted(records))
    _require(len(indexes) == segment.k and indexes[0] >= 0 and indexes[-1] < segment.width)
    _require(all(len(each) == segment.records_size(blocks) for each in records.values()))
    _require(len(out) >= segment.plain_size(blocks) and segment.has(blocks))
    decoded = Decoded(np.empty(len(blocks), np.uint64), np.empty(len(blocks), np.bool_))
    kernels.decode_blocks(
        _header(segment),
        (c_int64 * segment.k)(*indexes),
        _tables(segment.k, indexes, tuple(index for index in range(segment.k) if index not in records)),
        _pointers([records[index] for index in indexes]),
        *_numbers(blocks),
        c_void_p(pointer_to(out)),
        *map(_at, decoded),
    )
    return decoded


def are_intact(segment: Segment, blocks: Blocks, data: memoryview, checksums: bytes) -> bool:
    """Check blocks that another host has decoded, against the checksums that came with their records."""
    _require(len(data) == segment.plain_size(blocks) and segment.has(blocks))
    if len(checksums) != 8 * len(blocks):
        return False
    return bool(kernels.blocks_are_intact(_header(segment), *_numbers(blocks), c_void_p(pointer_to(data)), checksums))


def salvage(segment: Segment, blocks: Blocks, records: Mapping[int, memoryview], out: memoryview) -> Decoded:
    """Like `decode`, but given more fragments, and using for each block any k that give it intact.

    A record that was spoilt as it was coded passes its own check, so the first k that pass need not do.
    """
    intact = {index: check(segment, index, blocks, records[index]) for index in sorted(records)}
    decoded = Decoded(np.zeros(len(blocks), np.uint64), np.zeros(len(blocks), np.bool_))
    for position, block in enumerate(blocks):
        start, size = position * segment.record_offset(1), segment.records_size([block])
        for usable in combinations([index for index in intact if intact[index][position]], segment.k):
            chosen = {index: records[index][start : start + size] for index in usable}
            one = decode(segment, [block], chosen, out[position * BLOCK_BYTES :])
            decoded.checksums[position], decoded.intact[position] = one.checksums[0], one.intact[0]
            if one.intact[0]:
                break
    return decoded


@cache
def _tables(k: int, sources: tuple[int, ...], targets: tuple[int, ...]) -> bytes:
    """ISA-L's tables for computing the cells `targets` from the k cells `sources`."""
    library = isal()
    generator = np.empty((k + M_MAX, k), np.uint8)
    library.gf_gen_cauchy1_matrix(_at(generator), k + M_MAX, k)
    known, inverse = generator[list(sources)], np.empty((k, k), np.uint8)
    library.gf_invert_matrix(_at(known), _at(inverse), k)
    # Parity is only ever computed from the data cells, and data cells from anything.
    rows = np.vstack([inverse, generator[k:]])[list(targets)]
    tables = np.empty(32 * rows.size, np.uint8)
    library.ec_init_tables(k, len(targets), _at(rows), _at(tables))
    return tables.tobytes()


def _require(sizes_fit: bool) -> None:
    if not sizes_fit:  # not an assert: C would write out of bounds
        raise ValueError("The buffers do not fit the segment.")


def _header(segment: Segment) -> bytes:
    isal()
    return struct.pack("Qqq", segment.id, segment.size, segment.k)


def _numbers(blocks: Blocks) -> tuple[bytes, c_int64]:
    return struct.pack(f"{len(blocks)}q", *blocks), c_int64(len(blocks))


def _at(array: NDArray[np.generic]) -> c_void_p:
    return c_void_p(array.ctypes.data)


def _pointers(buffers: Sequence[memoryview]) -> ctypes.Array[c_void_p]:
    return (c_void_p * len(buffers))(*map(pointer_to, buffers))
