"""Plain values as bytes. They come back with the same types, and reading them runs no code."""

import struct
from typing import Any

import msgspec
import numpy as np
from numpy.lib.format import descr_to_dtype, dtype_to_descr

_LENGTH = struct.Struct("<Q")
_COLLECTIONS = {kind.__name__: kind for kind in (list, tuple, set, frozenset)}


def pack_value(value: object) -> bytes:
    """Raise TypeError for what is not plain.

    The result is padded to one of a few sizes, so that a counter gaining a digit does not change the layout.
    """
    body = msgspec.msgpack.encode(_to_tree(value))
    size = _LENGTH.size + len(body)
    unit = max(256, 1 << size.bit_length() >> 4)
    return _LENGTH.pack(len(body)) + body + bytes(-size % unit)


def unpack_value(data: bytes) -> Any:
    (length,) = _LENGTH.unpack_from(data)
    return _from_tree(msgspec.msgpack.decode(data[_LENGTH.size : _LENGTH.size + length]))


def _to_tree(value: object) -> object:
    """Scalars stand for themselves. Anything else becomes a list that starts with its kind."""
    match value:
        case np.ndarray() | np.generic() if not value.dtype.hasobject:
            kind = "array" if isinstance(value, np.ndarray) else "scalar"
            is_extension = value.dtype.isbuiltin == 2  # such as bfloat16, which goes by name
            dtype = value.dtype.name if is_extension else dtype_to_descr(value.dtype)
            return [kind, _to_tree(dtype), value.shape, value.tobytes()]
        case None | bool():
            return value
        case int():
            return int(value) if value.bit_length() < 64 else ["int", hex(value)]
        case float() | str() | bytes() if type(value) in (float, str, bytes):
            return value
        case complex():
            return ["complex", value.real, value.imag]
        case bytearray():
            return ["bytearray", bytes(value)]
        case dict():
            return ["dict", *([_to_tree(key), _to_tree(item)] for key, item in value.items())]
        case list() | tuple() | set() | frozenset():
            kind = next(name for name, base in _COLLECTIONS.items() if isinstance(value, base))
            items = [_to_tree(item) for item in value]
            # Equal sets must give equal bytes on all ranks.
            return [kind, *(sorted(items, key=repr) if isinstance(value, set | frozenset) else items)]
    raise TypeError(f"{type(value).__qualname__} is not a plain value")


def _from_tree(tree: Any) -> Any:
    match tree:
        case ["array" | "scalar" as kind, description, shape, data]:
            array = np.ndarray(shape, descr_to_dtype(_from_tree(description)), bytearray(data))
            return array if kind == "array" else array[()]
        case ["int", digits]:
            return int(digits, 16)
        case ["complex", real, imaginary]:
            return complex(real, imaginary)
        case ["bytearray", data]:
            return bytearray(data)
        case ["dict", *pairs]:
            return {_from_tree(key): _from_tree(item) for key, item in pairs}
        case [kind, *items]:
            return _COLLECTIONS[kind](map(_from_tree, items))
    return tree
