"""Sound things made slightly wrong. Random bytes seldom get past the first check of a parser; these get to the last."""

import math
import zlib
from dataclasses import fields, replace
from typing import Any

import msgspec
from hypothesis import strategies as st

from shardline.plan.boxes import Table

PATH_TRICKS = ["", ".", "..", "../escaped", "a/../../escaped", "/tmp/escaped", "..\\escaped", "a\0b", "a\nb", "é" * 200]
EDGES = [0, 1, 2, -1, 33, 1 << 20, 1 << 31, 1 << 32, 1 << 40, (1 << 62) - 1, 1 << 62, (1 << 63) - 1, -(1 << 63)]

integers = st.sampled_from(EDGES) | st.integers(-4, 300)
_BY_TYPE: dict[type, st.SearchStrategy[Any]] = {
    int: integers | st.just((1 << 64) - 1),
    float: st.sampled_from([math.nan, math.inf, -math.inf, 1e300, -1.0, 0.0]),
    str: st.sampled_from([*PATH_TRICKS, "x" * 100_000, "a..b:1", "\0:1", "127.0.0.1:1", "O", "array", "committed"]),
    bytes: st.binary(max_size=24),
    bool: st.booleans(),
}
_ANYTHING = st.one_of(*_BY_TYPE.values(), st.none(), st.just([]), st.just({}))


@st.composite
def _tree_like(draw: st.DrawFn, tree: Any) -> Any:
    """Change one place."""
    if isinstance(tree, list | dict) and tree and draw(st.integers(0, 9)):
        key = draw(st.sampled_from(list(tree) if isinstance(tree, dict) else range(len(tree))))
        changed = tree.copy()
        changed[key] = draw(_tree_like(tree[key]))
        return changed
    if isinstance(tree, list):
        return draw(st.sampled_from([[], tree[1:], tree * 2, tree * 40]))
    if isinstance(tree, bytes) and draw(st.integers(0, 4)):
        return draw(bytes_like(tree))
    return draw(_BY_TYPE.get(type(tree), _ANYTHING) if draw(st.integers(0, 9)) else _ANYTHING)


@st.composite
def bytes_like(draw: st.DrawFn, data: bytes) -> bytes:
    """Goes inside whatever is msgpack or zlib, at any depth."""
    if data and draw(st.integers(0, 7)):
        try:
            return zlib.compress(draw(bytes_like(zlib.decompress(data))))
        except zlib.error:
            pass
        try:
            return msgspec.msgpack.encode(draw(_tree_like(msgspec.msgpack.decode(data))))
        except (msgspec.DecodeError, ValueError):
            pass
    start = draw(st.integers(0, len(data)))
    return data[:start] + draw(st.binary(max_size=8)) + data[start + draw(st.sampled_from([0, 1, 8, len(data)])) :]


@st.composite
def table_like(draw: st.DrawFn, table: Table) -> Any:
    columns = {field.name: getattr(table, field.name).copy() for field in fields(table)}
    for column in draw(st.lists(st.sampled_from(list(columns.values())), min_size=1, max_size=3)):
        if column.size:
            column.flat[draw(st.integers(0, column.size - 1))] = draw(integers)
    return replace(table, **columns)
