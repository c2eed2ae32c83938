"""Compares packed plain values by what they hold."""

import hashlib
from typing import Any

import msgspec

from shardline.format.values import check_time, from_tree, tree_in

_AS_THEY_ARE = {int, str, bytes, type(None)}


def digest_of_packed(data: bytes) -> bytes:
    """Equal values may be packed differently, as two dicts of another order are, or 1 and 1.0. They get one digest."""
    return hashlib.sha256(msgspec.msgpack.encode(_canonical(tree_in(data)))).digest()


def _canonical(tree: Any) -> Any:
    check_time.get()()
    match tree:
        case bool() | int() | float():
            return int(tree) if abs(tree) < 2**63 and tree == int(tree) else tree
        case ["list" | "tuple" | "registered", *_]:
            return _each_of(tree)
        case ["deque", _, *items]:
            return ["deque", *_each_of(items)]
        case ["dict" | "Counter", *pairs] | ["defaultdict", _, *pairs]:
            return ["dict", *sorted(map(_each_of, pairs), key=lambda pair: repr(pair[0]))]
        case ["OrderedDict", _, *pairs]:
            return ["OrderedDict", *map(_each_of, pairs)]
        case ["set" | "frozenset", *items]:
            return ["set", *sorted(_each_of(items), key=repr)]
        case ["bytearray", data]:
            return data
        case ["scalar", *_] if (scalar := from_tree(tree)).dtype.kind in "biuf" and scalar.itemsize <= 8:
            return _canonical(scalar.item())
    return tree


def _each_of(items: list[Any]) -> list[Any]:
    return items if _AS_THEY_ARE.issuperset(map(type, items)) else list(map(_canonical, items))
