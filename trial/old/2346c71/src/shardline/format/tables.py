"""Tables and layouts as bytes."""

import math
import zlib
from collections.abc import Iterable, Iterator
from dataclasses import fields
from typing import Annotated, TypeVar

import msgspec
import numpy as np

from shardline.format.parsing import inflate, parse, require
from shardline.limits import DIMENSIONS_MAX, MIB, SMALL_COPY_BYTES, WORLD_SIZE_MAX
from shardline.plan.boxes import Table, Tensor, product
from shardline.plan.bundles import Bundle, BundledLayout, Contents
from shardline.plan.layout import Holdings, Layout

T = TypeVar("T", bound=Table)

TABLE_BYTES_MAX = 256 * MIB
"""The limit on an unpacked table. It allows a host three million boxes."""
_BOX_BYTES_MAX, _LAYOUT_BYTES_MAX = 1 << 41, 1 << 56
"""Small enough that cutting boxes up and laying them end to end cannot overflow."""
_TENSORS_MAX = 1 << 21
_Tensors = Annotated[list[Tensor], msgspec.Meta(max_length=_TENSORS_MAX)]
_Ranks = Annotated[list[Annotated[int, msgspec.Meta(ge=0, lt=WORLD_SIZE_MAX)]], msgspec.Meta(min_length=1)]


class _Packed(msgspec.Struct, array_like=True):
    rows: Annotated[int, msgspec.Meta(ge=0)]
    widths: list[Annotated[int, msgspec.Meta(ge=0, le=DIMENSIONS_MAX)]]
    """For each column; 0 if it is one-dimensional."""
    deltas: bytes


class _PackedLayout(msgspec.Struct, array_like=True):
    tensors: msgspec.Raw
    table: bytes
    bundles: Annotated[list[tuple[_Ranks, bytes]], msgspec.Meta(max_length=_TENSORS_MAX)] = []


_PACKED = msgspec.msgpack.Decoder(_Packed)
_TENSORS_AND_TABLE = msgspec.msgpack.Decoder(tuple[_Tensors, bytes])
_PACKED_LAYOUT = msgspec.msgpack.Decoder(_PackedLayout)
_TENSORS = msgspec.msgpack.Decoder(_Tensors)
_CONTENTS = msgspec.msgpack.Decoder(Contents)


def pack_table(table: Table) -> bytes:
    columns = table.columns()
    # Neighbouring boxes are alike, so the differences between rows compress to almost nothing.
    deltas = np.diff(np.vstack([column.T for column in columns]), prepend=0)
    widths = [column.shape[1] if column.ndim == 2 else 0 for column in columns]
    return msgspec.msgpack.encode(_Packed(len(table), widths, zlib.compress(deltas.astype("<i8").tobytes(), 1)))


def unpack_table(kind: type[T], data: bytes, most_bytes: int = TABLE_BYTES_MAX) -> T:
    """The columns are sure to have the right shapes, but may hold any numbers."""
    packed = parse(_PACKED, data)
    dimensions = max([1, *packed.widths])
    require(packed.widths == [dimensions * (each.name in kind.BY_AXIS) for each in fields(kind)], "wrong columns")
    lines = [max(width, 1) for width in packed.widths]
    size = 8 * sum(lines) * packed.rows
    require(size <= most_bytes, f"a table of {packed.rows} rows is too large")
    require(len(plain := inflate(packed.deltas, size)) == size, "a table is cut short")
    deltas = np.frombuffer(plain, "<i8").reshape(sum(lines), packed.rows)
    columns = np.split(np.cumsum(deltas, axis=1), np.cumsum(lines)[:-1])
    return kind(*(part.T.copy() if width else part[0] for part, width in zip(columns, packed.widths, strict=True)))


def dump_columns(table: Table) -> list[tuple[int, bytes]]:
    """For another process on the same host: each column's item size, and its items. Nothing may be negative."""
    return [(column.itemsize, column.tobytes()) for column in table.narrowed().columns()]


def load_columns(kind: type[T], columns: list[tuple[int, bytes]], dimensions: int) -> T:
    shapes = ((-1, dimensions) if each.name in kind.BY_AXIS else (-1,) for each in fields(kind))
    arrays = (np.frombuffer(data, f"i{itemsize}") for itemsize, data in columns)
    return kind(*(array.reshape(shape) for array, shape in zip(arrays, shapes, strict=True))).as_int64()


def pack_with_tensors(tensors: list[Tensor], table: Table) -> bytes:
    return zlib.compress(msgspec.msgpack.encode((tensors, pack_table(table))), 1)


def unpack_with_tensors(kind: type[T], data: bytes) -> tuple[list[Tensor], T]:
    tensors, table = parse(_TENSORS_AND_TABLE, inflate(data, TABLE_BYTES_MAX))
    return tensors, unpack_table(kind, table)


def pack_layout(layout: Layout) -> bytes:
    return pack_with_tensors(layout.tensors, layout.boxes)


def pack_host_layout(layout: BundledLayout) -> bytes:
    bundles = [(ranks, zlib.compress(msgspec.msgpack.encode(contents), 1)) for ranks, contents in layout.bundles]
    return zlib.compress(msgspec.msgpack.encode((layout.tensors, pack_table(layout.boxes), bundles)), 1)


def unpack_layout(data: bytes) -> Layout:
    return _checked(*unpack_with_tensors(Holdings, data))


def unpack_host_layouts(hosts: Iterable[bytes]) -> Iterator[BundledLayout]:
    """Decode only once what the hosts have in common. A plain layout passes for that of a host with no bundles."""
    known: dict[bytes, Contents] = {}
    last_names, tensors = b"", list[Tensor]()
    for data in hosts:
        packed, room, rows = parse(_PACKED_LAYOUT, inflate(data, TABLE_BYTES_MAX)), TABLE_BYTES_MAX, 0
        if (names := bytes(packed.tensors)) != last_names:
            last_names, tensors = names, parse(_TENSORS, names)
        for _, contents in packed.bundles:
            if contents not in known:
                room -= len(plain := inflate(contents, room))
                known[contents] = _unpack_contents(plain)
            rows += len(known[contents].tensors)
            require(rows <= _TENSORS_MAX, "a host's bundles are too large")
        bundles = [Bundle(ranks, known[contents]) for ranks, contents in packed.bundles]
        yield BundledLayout(tensors, _checked(tensors, unpack_table(Holdings, packed.table)).boxes, bundles)


def _unpack_contents(data: bytes) -> Contents:
    contents = parse(_CONTENTS, data)
    require(len(contents.tensors) == len(contents.itemsizes), "a bundle lacks item sizes")
    for tensor, itemsize in zip(contents.tensors, contents.itemsizes, strict=True):
        items = math.prod(tensor.shape)
        require(0 < items <= _BOX_BYTES_MAX and 0 <= items * itemsize < SMALL_COPY_BYTES, "a bundled box is not small")
    return contents


def _checked(tensors: list[Tensor], boxes: Holdings) -> Layout:
    """Whether boxes fit their tensors is left to the planner, which can check all hosts' at once."""
    if len(boxes):
        lowest = min(column.min() for column in boxes.columns())
        require(lowest >= 0 and boxes.tensor.max() < len(tensors), "a box has a number out of range")
        require(boxes.rank.max() < WORLD_SIZE_MAX and boxes.replicas.max() < 1 << 31, "a box has too many holders")
        extents = boxes.hi - boxes.lo
        require(extents.min() > 0 and (boxes.replica < boxes.replicas).all(), "a box is empty, or is no replica")
        with np.errstate(over="ignore"):
            sizes = product(extents.astype(np.float64)) * np.maximum(boxes.itemsize, 1)
        require(sizes.max() <= _BOX_BYTES_MAX and sizes.sum() <= _LAYOUT_BYTES_MAX, "a box is larger than 2 TiB")
    return Layout(tensors, boxes)
