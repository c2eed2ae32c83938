"""Bounds the memory that a pickle may ask for, by its size.

A pickle can name one large object many times, or describe a huge tensor whose stride is 0. That costs nothing until a
constructor copies it, walks through it or prints it. So each call is charged first, for all that it could walk through.
"""

import contextlib
import dataclasses
import io
import math
import pickle
import sys
from argparse import Namespace
from collections import OrderedDict, deque
from collections.abc import Iterable, Iterator
from contextvars import ContextVar
from itertools import chain
from pathlib import PurePath
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch

FREE_BYTES, BYTES_PER_BYTE = 256 << 20, 256
"""What any pickle may ask for, and how much more for each byte that it has. One byte can make an empty set of 216."""
OBJECT_BYTES, _SLOT_BYTES = 128, 8

_left: ContextVar[list[int]] = ContextVar("allowance")


class OverdrawnError(pickle.UnpicklingError):
    """The pickle may be sound."""


@contextlib.contextmanager
def allowance(size: int) -> Iterator[None]:
    """For a pickle of this size. Those within it share its allowance, since it could name one of them many times."""
    token = _left.set(_left.get([FREE_BYTES + BYTES_PER_BYTE * size]))
    try:
        yield
    finally:
        _left.reset(token)


def charge(size: int) -> None:
    (left := _left.get())[0] -= max(size, 0)
    if left[0] < 0:
        raise OverdrawnError("it asks for far more memory than its size accounts for")


def charge_for_walking(value: object) -> None:
    """A constructor may make a list of a string's characters, or an object for each item of an array."""
    _charge_for_all(value, is_copy=False)


def charge_for_copying(value: object) -> None:
    """For saving it as a plain value, which has the bytes of an object once for each place that holds it."""
    _charge_for_all(value, is_copy=True)


def _charge_for_all(value: object, is_copy: bool) -> None:
    path, left = {0: iter([value])}, _left.get()
    while path:
        for each in path[next(reversed(path))]:
            left[0] -= _SLOT_BYTES
            if type(each) in (bool, float, type(None)):
                continue
            charge(_size_of(each, is_copy))
            if id(each) in path and is_copy:
                raise pickle.UnpicklingError("it holds itself")
            if id(each) not in path and (items := _items_of(each)) is not None:
                path[id(each)] = _holding(each, items)
                break
        else:
            path.popitem()
    charge(0)


def _holding(owner: object, items: Iterable[object]) -> Iterator[object]:
    """The generator keeps the owner alive, so that no other object gets its `id`."""
    yield from items


def _size_of(value: Any, is_copy: bool) -> int:
    if isinstance(value, int):
        return value.bit_length() // 8
    if isinstance(value, PurePath | io.BytesIO):
        value = str(value) if isinstance(value, PurePath) else value.getvalue()
    if isinstance(value, str | bytes | bytearray):
        return len(value) * (1 if is_copy else _SLOT_BYTES)
    if isinstance(value, torch.Tensor | np.ndarray):
        count = math.prod(value.shape)
        walked = 0 if is_copy else max((count, *value.shape[:1])) * OBJECT_BYTES
        return OBJECT_BYTES + count * value.itemsize + walked
    if isinstance(value, torch.UntypedStorage | torch.TypedStorage):
        return bytes_in(value) * OBJECT_BYTES
    if isinstance(value, np.dtype | np.generic):
        return OBJECT_BYTES + value.itemsize
    return min(sys.getsizeof(value), OBJECT_BYTES)


def bytes_in(storage: Any) -> int:
    return int(getattr(storage, "_untyped_storage", storage).nbytes())


def _items_of(value: Any) -> Iterable[object] | None:
    """What a copy or a `repr` of the value would go through."""
    if isinstance(value, list | tuple | set | frozenset | deque):
        return value
    if isinstance(value, dict):
        return chain(dict.keys(value), dict.values(value), [vars(value)] if isinstance(value, OrderedDict) else [])
    if isinstance(value, np.ndarray):
        return [value.dtype, value.tolist()] if value.dtype.hasobject else [value.dtype]
    if isinstance(value, np.dtype):
        return [value.subdtype, *(value.fields or {}).items()]
    if isinstance(value, Namespace | SimpleNamespace) or dataclasses.is_dataclass(type(value)):
        return chain(attributes := getattr(value, "__dict__", {}), attributes.values())
    return None
