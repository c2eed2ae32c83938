"""Segments, and the Reed-Solomon fragments that they are stored as.

Every block of a segment is cut into k cells, and gets m cells of parity. Fragment i is a file with one
record for each block:

    cell i | checksum of the whole block (8 bytes) | checksum of this record so far (8 bytes)

So any k fragments give the block and the checksum made where it was staged, and a node can check its
own fragment. Checksums are CRC-64, seeded with the segment's random id and the position.
"""

import ctypes
import struct
from collections.abc import Mapping, Sequence
from ctypes import c_int64, c_void_p
from functools import cache
from typing import Annotated, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from shardline.limits import BLOCK_BYTES, SEGMENT_BYTES
from shardline.native.library import Memory, isal, kernels, pointer_to
from shardline.plan.boxes import Ints, Mask

_TRAILER_BYTES = 16
K_MAX, M_MAX = 8, 2


class Segment(msgspec.Struct, frozen=True, array_like=True, gc=False):
    id: Annotated[int, msgspec.Meta(ge=0, le=(1 << 63) - 1)]
    """Random, and new for every upload."""
    size: Annotated[int, msgspec.Meta(ge=1, le=SEGMENT_BYTES)]
    k: Annotated[int, msgspec.Meta(ge=1, le=K_MAX)]
    m: Annotated[int, msgspec.Meta(ge=1, le=M_MAX)]

    @property
    def width(self) -> int:
        return self.k + self.m

    @property
    def blocks(self) -> range:
        return range(-(-self.size // BLOCK_BYTES))

    @property
    def fragment_size(self) -> int:
        return self.record_offset(len(self.blocks))

    def record_offset(self, block: int) -> int:
        whole, rest = divmod(min(block * BLOCK_BYTES, self.size), BLOCK_BYTES)
        return whole * self._record_size(BLOCK_BYTES) + (self._record_size(rest) if rest else 0)

    def records_size(self, blocks: range) -> int:
        return self.record_offset(blocks.stop) - self.record_offset(blocks.start)

    def plain_size(self, blocks: range) -> int:
        return min(blocks.stop * BLOCK_BYTES, self.size) - blocks.start * BLOCK_BYTES

    def _record_size(self, block_size: int) -> int:
        return -(-block_size // self.k) + _TRAILER_BYTES


FRAGMENT_BYTES_MAX = Segment(0, SEGMENT_BYTES, 1, 1).fragment_size


class Decoded(NamedTuple):
    checksums: NDArray[np.uint64]
    intact: Mask


def encode(segment: Segment, spans: Ints, fragments: Sequence[memoryview]) -> None:
    """Fill the fragments from `spans`, rows of (pointer, size) that together hold the segment's bytes."""
    _require(int(spans[:, 1].sum()) == segment.size and len(fragments) == segment.width)
    _require(all(len(fragment) == segment.fragment_size for fragment in fragments))
    tables = _tables(segment.k, tuple(range(segment.k)), tuple(range(segment.k, segment.width)))
    consumed = np.array(spans, np.int64, order="C")
    kernels.encode_segment(_header(segment), segment.m, tables, _at(consumed), _pointers(fragments))


def spans_of(memory: Memory) -> Ints:
    return np.array([[pointer_to(memory), len(memory)]], np.int64)


def check(segment: Segment, index: int, blocks: range, records: Memory) -> Mask:
    """Say which of these records of fragment `index` are intact."""
    _require(len(records) == segment.records_size(blocks) and blocks.stop <= len(segment.blocks))
    intact = np.empty(len(blocks), np.bool_)
    kernels.check_records(_header(segment), index, *_span(blocks), c_void_p(pointer_to(records)), _at(intact))
    return intact


def decode(segment: Segment, blocks: range, records: Mapping[int, memoryview], out: memoryview) -> Decoded:
    """Write the blocks to `out`, given their records in any k fragments, by index."""
    indexes = tuple(sorted(records))
    _require(len(indexes) == segment.k and indexes[0] >= 0 and indexes[-1] < segment.width)
    _require(all(len(each) == segment.records_size(blocks) for each in records.values()))
    _require(len(out) >= segment.plain_size(blocks) and blocks.stop <= len(segment.blocks))
    decoded = Decoded(np.empty(len(blocks), np.uint64), np.empty(len(blocks), np.bool_))
    kernels.decode_blocks(
        _header(segment),
        (c_int64 * segment.k)(*indexes),
        _tables(segment.k, indexes, tuple(index for index in range(segment.k) if index not in records)),
        _pointers([records[index] for index in indexes]),
        *_span(blocks),
        c_void_p(pointer_to(out)),
        *map(_at, decoded),
    )
    return decoded


def salvage(segment: Segment, blocks: range, records: Mapping[int, memoryview], out: memoryview) -> Decoded:
    """Like `decode`, but given more fragments, and using for each block those in which it is intact."""
    intact = {index: check(segment, index, blocks, records[index]) for index in sorted(records)}
    decoded = Decoded(np.zeros(len(blocks), np.uint64), np.zeros(len(blocks), np.bool_))
    for position, block in enumerate(blocks):
        usable = [index for index in intact if intact[index][position]][: segment.k]
        if len(usable) == segment.k:
            start, stop = (segment.records_size(range(blocks.start, end)) for end in (block, block + 1))
            chosen = {index: records[index][start:stop] for index in usable}
            one = decode(segment, range(block, block + 1), chosen, out[position * BLOCK_BYTES :])
            decoded.checksums[position], decoded.intact[position] = one.checksums[0], one.intact[0]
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


def _span(blocks: range) -> tuple[c_int64, c_int64]:
    return c_int64(blocks.start), c_int64(len(blocks))


def _at(array: NDArray[np.generic]) -> c_void_p:
    return c_void_p(array.ctypes.data)


def _pointers(buffers: Sequence[memoryview]) -> ctypes.Array[c_void_p]:
    return (c_void_p * len(buffers))(*map(pointer_to, buffers))
