"""Tables and layouts as bytes."""

import math
import zlib
from collections.abc import Iterable, Iterator
from dataclasses import fields
from itertools import accumulate
from typing import Annotated, TypeVar

import msgspec
import numpy as np

from shardline.format.parsing import inflate, parse, require
from shardline.limits import DIMENSIONS_MAX, MIB, SMALL_COPY_BYTES, WORLD_SIZE_MAX
from shardline.plan.boxes import Table, Tensor, product
from shardline.plan.bundles import Bundle, BundledLayout, Contents
from shardline.plan.layout import Holdings, Layout, sizes_of
from shardline.plan.series import Series, take_series

T = TypeVar("T", bound=Table)

TABLE_BYTES_MAX = 256 * MIB
"""The limit on an unpacked table. It allows a host three million boxes."""
_BOX_BYTES_MAX, _LAYOUT_BYTES_MAX = 1 << 41, 1 << 56
"""Small enough that cutting boxes up and laying them end to end cannot overflow."""
_TENSORS_MAX = 1 << 21
_Tensors = Annotated[list[Tensor], msgspec.Meta(max_length=_TENSORS_MAX)]
_Rank = Annotated[int, msgspec.Meta(ge=0, lt=WORLD_SIZE_MAX)]
_Number = Annotated[int, msgspec.Meta(ge=0, lt=1 << 31)]
_Ranks = Annotated[list[_Rank], msgspec.Meta(min_length=1)]


class _Packed(msgspec.Struct, array_like=True):
    rows: Annotated[int, msgspec.Meta(ge=0)]
    widths: list[Annotated[int, msgspec.Meta(ge=0, le=DIMENSIONS_MAX)]]
    """For each column; 0 if it is one-dimensional."""
    deltas: bytes


class _PackedLayout(msgspec.Struct, array_like=True):
    tensors: msgspec.Raw
    table: bytes
    bundles: Annotated[list[tuple[_Ranks, bytes]], msgspec.Meta(max_length=_TENSORS_MAX)] = []
    series: Annotated[list[tuple[_Number, _Rank, _Number, bytes]], msgspec.Meta(max_length=_TENSORS_MAX)] = []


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
    sums, firsts = deltas.cumsum(axis=1), zip(accumulate(lines, initial=0), packed.widths, strict=False)
    return kind(*(sums[first : first + width].T.copy() if width else sums[first] for first, width in firsts))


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
    rest, taken = take_series(layout)
    series = [(*each[:-1], pack_layout(each.layout)) for each in taken]
    return zlib.compress(msgspec.msgpack.encode((rest.tensors, pack_table(rest.boxes), bundles, series)), 1)


def unpack_layout(data: bytes) -> Layout:
    return _checked(*unpack_with_tensors(Holdings, data))


def unpack_host_layouts(hosts: Iterable[bytes]) -> Iterator[BundledLayout]:
    """Decode only once what the hosts have in common. A plain layout passes for that of a host with no bundles."""
    known, known_series = dict[bytes, Contents](), dict[bytes, tuple[Layout, int, int]]()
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
        boxes, series, size = _checked(tensors, unpack_table(Holdings, packed.table)).boxes, list[Series](), 0
        for position, rank, replica, alike in packed.series:
            if alike not in known_series:
                room -= len(plain := inflate(alike, max(room, 0)))
                known_series[alike] = _unpack_series(plain, room)
                room -= sum(column.nbytes for column in known_series[alike][0].boxes.columns())
            layout, replicas, own_size = known_series[alike]
            size += own_size
            is_in_place = (series[-1].position if series else 0) <= position <= len(boxes)
            require(is_in_place and replica < replicas and size <= _LAYOUT_BYTES_MAX, "a series does not fit its host")
            series.append(Series(position, rank, replica, layout))
        yield BundledLayout(tensors, boxes, bundles, series)


def _unpack_series(data: bytes, room: int) -> tuple[Layout, int, int]:
    """Also return the fewest replicas that any of its boxes has, and the size of them all."""
    tensors, table = parse(_TENSORS_AND_TABLE, data)
    boxes = (layout := _checked(tensors, unpack_table(Holdings, table, room))).boxes
    require(0 < len(tensors) <= len(boxes) and not (boxes.rank | boxes.replica).any(), "a series is not well formed")
    return layout, int(boxes.replicas.min()), int(sizes_of(boxes).sum())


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
