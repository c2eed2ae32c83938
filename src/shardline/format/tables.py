"""Tables and layouts as bytes."""

import math
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import fields
from functools import partial
from itertools import accumulate
from operator import itemgetter
from typing import Annotated, TypeVar

import msgspec
import numpy as np

from shardline.format.parsing import inflate, parse, require
from shardline.limits import DIMENSIONS_MAX, MIB, SMALL_COPY_BYTES, WORLD_SIZE_MAX
from shardline.plan.batches import batched_by_size
from shardline.plan.boxes import Table, Tensor, distinct, product
from shardline.plan.bundles import Bundle, BundledLayout, Contents
from shardline.plan.layout import Holdings, Layout, sizes_of
from shardline.plan.series import Series, take_series
from shardline.plan.tensors import Tensors

T = TypeVar("T", bound=Table)
Compress = Callable[[bytes | memoryview], bytes]

TABLE_BYTES_MAX = 256 * MIB
"""The limit on an unpacked table. It allows a host three million boxes."""
_BOX_BYTES_MAX, _LAYOUT_BYTES_MAX = 1 << 41, 1 << 56
"""Small enough that cutting boxes up and laying them end to end cannot overflow."""
_TENSORS_MAX = 1 << 21
_CHECKED_BYTES = MIB
_Tensors = Annotated[list[Tensor], msgspec.Meta(max_length=_TENSORS_MAX)]
_Rank = Annotated[int, msgspec.Meta(ge=0, lt=WORLD_SIZE_MAX)]
_Number = Annotated[int, msgspec.Meta(ge=0, lt=1 << 31)]
_Ranks = Annotated[list[_Rank], msgspec.Meta(min_length=1)]


class _Packed(msgspec.Struct, array_like=True):
    rows: Annotated[int, msgspec.Meta(ge=0)]
    widths: list[Annotated[int, msgspec.Meta(ge=0, le=DIMENSIONS_MAX)]]
    """For each column; 0 if it is one-dimensional."""
    deltas: bytes


class _Columns(msgspec.Struct, array_like=True):
    """See `Tensors`. The kinds have no names, and `kind` is an array of int32."""

    names: Annotated[list[str], msgspec.Meta(max_length=_TENSORS_MAX)]
    kinds: _Tensors
    kind: bytes


class _PackedLayout(msgspec.Struct, array_like=True):
    """Only its fields are compressed, so that the leader need not inflate those that it knows."""

    tensors: bytes
    table: bytes
    bundles: Annotated[list[tuple[_Ranks, bytes]], msgspec.Meta(max_length=_TENSORS_MAX)] = []
    series: Annotated[list[tuple[_Number, _Rank, _Number, _Number]], msgspec.Meta(max_length=_TENSORS_MAX)] = []
    """The last number of each is a position in `series_layouts`."""
    series_layouts: list[tuple[bytes, bytes]] = []


_PACKED = msgspec.msgpack.Decoder(_Packed)
_TENSORS_AND_TABLE = msgspec.msgpack.Decoder(tuple[_Tensors, bytes])
_PACKED_LAYOUT = msgspec.msgpack.Decoder(_PackedLayout)
_COLUMNS = msgspec.msgpack.Decoder(_Columns)
_CONTENTS = msgspec.msgpack.Decoder(Contents)


_compress = partial(zlib.compress, level=1)
_squeeze = partial(zlib.compress, level=6)
"""For a host's layout, which is packed once, and of which the leader gets thousands."""


def pack_table(table: Table, compress: Compress = _compress) -> bytes:
    columns = table.columns()
    lines = [line for column in columns for line in (column.T if column.ndim == 2 else [column])]
    # Neighbouring boxes are alike, so the differences between rows compress to almost nothing.
    values = np.concatenate(lines, dtype="<i8")
    deltas, rows = np.empty_like(values), len(table)
    np.subtract(values[1:], values[:-1], out=deltas[1:])
    deltas[:: rows or 1] = values[:: rows or 1]
    widths = [column.shape[1] if column.ndim == 2 else 0 for column in columns]
    return msgspec.msgpack.encode(_Packed(rows, widths, compress(deltas.data)))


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


def pack_with_tensors(tensors: Iterable[Tensor], table: Table, compress: Compress = _compress) -> bytes:
    return compress(msgspec.msgpack.encode((list(tensors), pack_table(table, compress))))


def unpack_with_tensors(kind: type[T], data: bytes) -> tuple[list[Tensor], T]:
    tensors, table = parse(_TENSORS_AND_TABLE, inflate(data, TABLE_BYTES_MAX))
    return tensors, unpack_table(kind, table)


def tensors_in(data: bytes) -> list[Tensor]:
    """Like `unpack_with_tensors`, without the table."""
    return parse(_TENSORS_AND_TABLE, inflate(data, TABLE_BYTES_MAX))[0]


def pack_layout(layout: Layout) -> bytes:
    return pack_with_tensors(layout.tensors, layout.boxes)


def pack_host_layout(host: Layout) -> bytes:
    bundles = host.bundles if isinstance(host, BundledLayout) else ()
    packed = [(ranks, _compress(msgspec.msgpack.encode(contents))) for ranks, contents in bundles]
    rest, taken = take_series(host)
    layouts, numbers = distinct(_in_columns(each.layout) for each in taken)
    series = [(*each[:-1], number) for each, number in zip(taken, numbers.tolist(), strict=True)]
    return msgspec.msgpack.encode((*_in_columns(rest), packed, series, layouts))


def _in_columns(layout: Layout) -> tuple[bytes, bytes]:
    tensors = Tensors.of(layout.tensors)
    kinds = [Tensor("", *each) for each in tensors.kinds]
    columns = _Columns(tensors.names, kinds, tensors.kind.astype("<i4").tobytes())
    return _squeeze(msgspec.msgpack.encode(columns)), pack_table(layout.boxes, _squeeze)


def unpack_layout(data: bytes) -> Layout:
    _check([layout := Layout(*unpack_with_tensors(Holdings, data))])
    return layout


def unpack_host_layouts(hosts: Iterable[bytes]) -> Iterator[BundledLayout]:
    """Decode only once what the hosts have in common. Small hosts are checked together, which takes fewer calls."""
    for batch in batched_by_size(_unchecked(hosts), itemgetter(1), _CHECKED_BYTES):
        _check(layouts := [layout for layout, _ in batch])
        yield from layouts


def _unchecked(hosts: Iterable[bytes]) -> Iterator[tuple[BundledLayout, int]]:
    """Each comes with the bytes that it has unpacked to."""
    known, known_series = dict[bytes, Contents](), dict[tuple[bytes, bytes], tuple[Layout, int, int]]()
    last_names, tensors = None, Tensors.of([])
    for data in hosts:
        packed, room, rows = parse(_PACKED_LAYOUT, data), TABLE_BYTES_MAX, 0
        if packed.tensors != last_names:
            room -= len(plain := inflate(packed.tensors, room))
            last_names, tensors = packed.tensors, _unpack_tensors(plain)
        for _, contents in packed.bundles:
            if contents not in known:
                room -= len(plain := inflate(contents, room))
                known[contents] = _unpack_contents(plain)
            rows += len(known[contents].tensors)
            require(rows <= _TENSORS_MAX, "a host's bundles are too large")
        bundles = [Bundle(ranks, known[contents]) for ranks, contents in packed.bundles]
        boxes, series, size, last = unpack_table(Holdings, packed.table), list[Series](), 0, 0
        length = len(boxes)
        for position, rank, replica, number in packed.series:
            require(number < len(packed.series_layouts), "a series has no layout")
            if (found := known_series.get(alike := packed.series_layouts[number])) is None:
                names, table = alike
                room -= len(plain := inflate(names, max(room, 0)))
                known_series[alike] = found = _unpack_series(plain, table, room)
                room -= _size_of(found[0].boxes)
            layout, replicas, own_size = found
            size += own_size
            is_in_place = last <= (last := position) <= length
            require(is_in_place and replica < replicas and size <= _LAYOUT_BYTES_MAX, "a series does not fit its host")
            series.append(Series(position, rank, replica, layout))
        yield BundledLayout(tensors, boxes, bundles, series), len(data) + _size_of(boxes) + TABLE_BYTES_MAX - room


def _size_of(table: Table) -> int:
    return sum(column.nbytes for column in table.columns())


def _unpack_tensors(data: bytes) -> Tensors:
    columns = parse(_COLUMNS, data)
    require(len(columns.kind) == 4 * len(columns.names), "a tensor lacks its kind")
    kind = np.frombuffer(columns.kind, "<u4").astype(np.int64)
    require(not columns.names or kind.max() < len(columns.kinds), "a tensor has a kind out of range")
    return Tensors(columns.names, [(each.dtype, each.shape) for each in columns.kinds], kind)


def _unpack_series(names: bytes, table: bytes, room: int) -> tuple[Layout, int, int]:
    """Also return the fewest replicas that any of its boxes has, and the size of them all."""
    _check([layout := Layout(_unpack_tensors(names), boxes := unpack_table(Holdings, table, room))])
    is_plain = not (boxes.rank | boxes.replica).any()
    require(0 < len(layout.tensors) <= len(boxes) and is_plain, "a series is not well formed")
    return layout, int(boxes.replicas.min()), int(sizes_of(boxes).sum())


def _unpack_contents(data: bytes) -> Contents:
    contents = parse(_CONTENTS, data)
    require(len(contents.tensors) == len(contents.itemsizes), "a bundle lacks item sizes")
    for tensor, itemsize in zip(contents.tensors, contents.itemsizes, strict=True):
        items = math.prod(tensor.shape)
        require(0 < items <= _BOX_BYTES_MAX and 0 <= items * itemsize < SMALL_COPY_BYTES, "a bundled box is not small")
    return contents


def _check(layouts: Sequence[Layout]) -> None:
    """Whether boxes fit their tensors is left to the planner, which can check all hosts' at once."""
    boxes = Holdings.concatenate([each.boxes for each in layouts]) if layouts[1:] else layouts[0].boxes
    if len(boxes):
        lowest = min(column.min() for column in boxes.columns())
        tensors = np.repeat([len(each.tensors) for each in layouts], [len(each.boxes) for each in layouts])
        require(lowest >= 0 and (boxes.tensor < tensors).all(), "a box has a number out of range")
        require(boxes.rank.max() < WORLD_SIZE_MAX and boxes.replicas.max() < 1 << 31, "a box has too many holders")
        extents = boxes.hi - boxes.lo
        require(extents.min() > 0 and (boxes.replica < boxes.replicas).all(), "a box is empty, or is no replica")
        with np.errstate(over="ignore"):
            sizes = product(extents.astype(np.float64)) * np.maximum(boxes.itemsize, 1)
        require(sizes.max() <= _BOX_BYTES_MAX and sizes.sum() <= _LAYOUT_BYTES_MAX, "a box is larger than 2 TiB")
