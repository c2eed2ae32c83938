"""Tables and layouts as bytes."""

import zlib
from typing import TypeVar

import msgspec
import numpy as np

from shardline.plan.boxes import Table, Tensor
from shardline.plan.layout import Holdings, Layout

T = TypeVar("T", bound=Table)


class _Packed(msgspec.Struct, array_like=True):
    rows: int
    widths: list[int]
    """For each column; 0 if it is one-dimensional."""
    deltas: bytes


def pack_table(table: Table) -> bytes:
    columns = table.columns()
    # Neighbouring boxes are alike, so the differences between rows compress to almost nothing.
    deltas = np.diff(np.vstack([column.T for column in columns]), prepend=0)
    widths = [column.shape[1] if column.ndim == 2 else 0 for column in columns]
    return msgspec.msgpack.encode(_Packed(len(table), widths, zlib.compress(deltas.astype("<i8").tobytes(), 1)))


def unpack_table(kind: type[T], data: bytes) -> T:
    packed = msgspec.msgpack.decode(data, type=_Packed)
    lines = [max(width, 1) for width in packed.widths]
    deltas = np.frombuffer(zlib.decompress(packed.deltas), "<i8").reshape(sum(lines), packed.rows)
    columns = np.split(np.cumsum(deltas, axis=1), np.cumsum(lines)[:-1])
    return kind(*(part.T.copy() if width else part[0] for part, width in zip(columns, packed.widths, strict=True)))


def pack_layout(layout: Layout) -> bytes:
    return msgspec.msgpack.encode((layout.tensors, pack_table(layout.boxes)))


def unpack_layout(data: bytes) -> Layout:
    tensors, boxes = msgspec.msgpack.decode(data, type=tuple[list[Tensor], bytes])
    return Layout(tensors, unpack_table(Holdings, boxes))
