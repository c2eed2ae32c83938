"""Plain values as bytes. They come back with the same types, and reading them runs no code that they name."""

import struct
from argparse import Namespace
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable
from contextvars import ContextVar
from dataclasses import dataclass
from enum import Enum
from typing import Any, NamedTuple, TypeVar

import msgspec
import numpy as np
from numpy.lib.format import descr_to_dtype, dtype_to_descr

from shardline.errors import InvalidInputError
from shardline.format.parsing import require

T = TypeVar("T")

_LENGTH = struct.Struct("<Q")
_DECODE = msgspec.msgpack.decode
_COLLECTIONS = {kind.__name__: kind for kind in (list, tuple, set, frozenset)}
_FACTORIES: dict[str | None, Any] = {None: None} | {
    kind.__name__: kind for kind in (bool, int, float, str, list, tuple, set, dict, Counter, OrderedDict, deque)
}
"""What a defaultdict may call. A name that is read from a checkpoint is only ever looked up here."""


check_time: ContextVar[Callable[[], None]] = ContextVar("check_time", default=lambda: None)
"""It is called for each item of a value, and may raise. So a save can keep to its `stall_limit` within a long list."""


class TooLargeError(ValueError):
    def __init__(self) -> None:
        super().__init__("each string, bytes or array in a plain value must have less than 4 GiB")


class _Registered(NamedTuple):
    cls: type
    name: str
    encode: Callable[[Any], Any]
    decode: Callable[[Any], Any]


@dataclass
class Unreadable:
    """Stands for a value of a type that this process has not registered. It is packed as that value was."""

    tree: Any


_BY_CLASS: dict[type, _Registered] = {}
_BY_NAME: dict[str, _Registered] = {}
"""A name that is read from a checkpoint is only ever looked up here, and never imported."""


def register_type(cls: type[T], name: str, encode: Callable[[T], Any], decode: Callable[[Any], T]) -> None:
    """Let instances of exactly this class be plain values, or parts of them. Every process that saves or restores one
    must call this first.

        register_type(Moments, "my.Moments", tuple, Moments._make)  # a namedtuple
        register_type(Mode, "my.Mode", lambda mode: mode.name, lambda name: Mode[name])  # an enum

    `encode` returns a plain value, and `decode` makes an instance from that. Checkpoints store `name`, so keep it when
    the class moves. A class that is registered under several names is read under each, and saved under the last.
    """
    if not (isinstance(cls, type) and isinstance(name, str) and callable(encode) and callable(decode)):
        raise InvalidInputError("`register_type` takes a class, a name, and the functions that encode and decode it.")
    # A notebook's cell or a reloaded module defines a class again, so compare the classes by their names.
    if name in _BY_NAME and repr(other := _BY_NAME[name].cls) != repr(cls):
        raise InvalidInputError(f"The name {name!r} is already registered for {other!r}. Give {cls!r} another.")
    _BY_CLASS[cls] = _BY_NAME[name] = _Registered(cls, name, encode, decode)


def registered_enums() -> list[type]:
    return [cls for cls in _BY_CLASS if issubclass(cls, Enum)]


register_type(Namespace, "argparse.Namespace", vars, lambda attributes: Namespace(**attributes))


def pack_value(value: object) -> bytes:
    """Raise TypeError for what is not plain, and `TooLargeError`.

    The result is padded to one of a few sizes, so that a counter gaining a digit does not change the layout.
    """
    tree = _to_tree(value)
    try:
        body = msgspec.msgpack.encode(tree)
    except msgspec.EncodeError as error:  # Its lengths have 32 bits.
        raise TooLargeError from error
    size = _LENGTH.size + len(body)
    unit = max(256, 1 << size.bit_length() >> 4)
    return _LENGTH.pack(len(body)) + body + bytes(-size % unit)


def frozen(value: object) -> Unreadable:
    """Return what is packed as this value is now. Only the memory of an `Unreadable` in it is read later."""
    return Unreadable(_to_tree(value))


def unpack_value(
    data: bytes | memoryview, build: Callable[[Any], Any] | None = None, decode: Callable[..., Any] = _DECODE
) -> Any:
    try:
        return (build or from_tree)(tree_in(data, decode))
    except Exception as error:  # NumPy has many ways to dislike a dtype
        raise InvalidInputError(f"A saved value cannot be read: {error}") from error


def tree_in(data: bytes | memoryview, decode: Callable[..., Any] = _DECODE) -> Any:
    """Return a packed value in the form that `_to_tree` gave it."""
    (length,) = _LENGTH.unpack_from(data)
    return decode(data[_LENGTH.size : _LENGTH.size + length])


def _to_tree(value: Any) -> object:
    """Scalars stand for themselves. Anything else becomes a list that starts with its kind.

    Types must match exactly, or a subclass such as a namedtuple or an IntEnum would come back as its base.
    """
    check_time.get()()
    kind = type(value)
    if value is None or kind in (bool, float, str, bytes):
        return value
    if kind is int:
        return value if value.bit_length() < 64 else ["int", hex(value)]
    if kind in (list, tuple):
        return [kind.__name__, *map(_to_tree, value)]
    if kind in (set, frozenset):  # Equal sets must give equal bytes on all ranks.
        return [kind.__name__, *sorted(map(_to_tree, value), key=repr)]
    if kind in (dict, Counter):
        return [kind.__name__, *_pairs_of(value)]
    if kind is OrderedDict:  # A module's `state_dict()` has its versions in an attribute.
        return ["OrderedDict", _to_tree(vars(value)), *_pairs_of(value)]
    if kind is defaultdict:
        for name, factory in _FACTORIES.items():
            if value.default_factory is factory:
                return ["defaultdict", name, *_pairs_of(value)]
        raise TypeError(f"a defaultdict of {value.default_factory!r} is not a plain value")
    if kind is deque:
        return ["deque", value.maxlen, *map(_to_tree, value)]
    if kind is complex:
        return ["complex", value.real, value.imag]
    if kind is bytearray:
        return ["bytearray", bytes(value)]
    is_numpy = kind is np.ndarray or (isinstance(value, np.generic) and kind is value.dtype.type)
    if is_numpy and not value.dtype.hasobject:
        dtype = _describe(value.dtype)
        if value.dtype.names and _dtype_of(dtype) != value.dtype:
            raise TypeError(f"the dtype {value.dtype} cannot be described")
        data = value.tobytes()[: value.nbytes]  # An empty string has no bytes, but `tobytes` gives it one character.
        return ["array" if kind is np.ndarray else "scalar", _to_tree(dtype), value.shape, data]
    if registered := _BY_CLASS.get(kind):
        return ["registered", registered.name, _to_tree(registered.encode(value))]
    if kind is Unreadable:
        return value.tree
    raise TypeError(f"{kind.__qualname__} is not a plain value")


def _has_extension(dtype: np.dtype[Any]) -> bool:
    """Whether it is a type such as bfloat16, or has a field of one. NumPy describes those as raw bytes."""
    return dtype.base.isbuiltin == 2 or any(_has_extension(dtype.base[name]) for name in dtype.base.names or ())


def _describe(dtype: np.dtype[Any]) -> Any:
    if dtype.subdtype:
        return _describe(dtype.base), dtype.shape
    if not _has_extension(dtype):
        return dtype_to_descr(dtype)
    if not dtype.fields:
        return dtype.name
    fields = [(name, _describe(dtype[name]), dtype.fields[name][1]) for name in dtype.names or ()]
    return {"fields": fields, "itemsize": dtype.itemsize}


def _dtype_of(description: Any) -> np.dtype[Any]:
    match description:
        case {"fields": fields, "itemsize": itemsize}:
            names, formats, offsets = zip(*fields, strict=True)
            formats = tuple(map(_dtype_of, formats))
            return np.dtype({"names": names, "formats": formats, "offsets": offsets, "itemsize": itemsize})
        case tuple((base, shape)):
            return np.dtype((_dtype_of(base), shape))
        case str() if description[:1].isalpha():  # NumPy's own begin with the order of their bytes.
            import ml_dtypes  # noqa: F401 (It teaches NumPy bfloat16 and float8, but takes most of a second to load.)
    dtype: np.dtype[Any] = descr_to_dtype(description)
    return dtype


def _pairs_of(mapping: dict[Any, Any]) -> list[object]:
    return [[_to_tree(key), _to_tree(item)] for key, item in mapping.items()]


def _dict_of(pairs: list[Any]) -> dict[Any, Any]:
    return {from_tree(key): from_tree(item) for key, item in pairs}


def from_tree(tree: Any) -> Any:
    if type(tree) is str:  # the trees of a large state have millions
        return tree
    match tree:
        case ["array" | "scalar" as kind, description, shape, bytes(data)]:
            dtype = _dtype_of(from_tree(description))
            require(not dtype.hasobject, "an array of objects")  # NumPy would take the bytes for pointers
            require(min(shape, default=0) >= 0, "a negative length")
            array = np.ndarray(shape, dtype, bytearray(data))
            require(array.nbytes == len(data), "an array does not fill its bytes")
            return array if kind == "array" else array[()]
        case ["int", digits]:
            return int(digits, 16)
        case ["complex", real, imaginary]:
            return complex(real, imaginary)
        case ["bytearray", bytes(data)]:
            return bytearray(data)
        case ["dict", *pairs]:
            return _dict_of(pairs)
        case ["Counter", *pairs]:
            return Counter(_dict_of(pairs))
        case ["OrderedDict", attributes, *pairs]:
            vars(ordered := OrderedDict(_dict_of(pairs))).update(from_tree(attributes))
            return ordered
        case ["defaultdict", factory, *pairs]:
            return defaultdict(_FACTORIES[factory], _dict_of(pairs))
        case ["deque", limit, *items]:
            return deque(map(from_tree, items), limit)
        case ["registered", str(name), encoded]:
            if name not in _BY_NAME:
                remedy = "Import `shardline.torch`" if name.startswith("torch.") else "Call `shardline.register_type`"
                raise ValueError(f"its type {name!r} is not registered in this process. {remedy} first.")
            return _BY_NAME[name].decode(from_tree(encoded))
        case [kind, *items]:
            return _COLLECTIONS[kind](map(from_tree, items))
    return tree
