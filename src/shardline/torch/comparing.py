"""Leaves out of a plain value what may differ between ranks that hold the same state."""

import contextlib
import io
import pickle
from collections import deque
from typing import Any

from shardline.adapter import pack_value
from shardline.torch.dcp.allowance import allowance, charge_for_copying
from shardline.torch.dcp.unpickling import StateUnpickler
from shardline.torch.extra_state import PICKLE_STARTS
from shardline.torch.values import NO_KEY, TAG, map_items, to_plain

_PICKLE_BYTES_MAX = 1 << 16
"""The safe unpickler is slow, and a save waits for it."""
_AS_THEY_ARE = {int, float, str, set, frozenset}


class _OnTheHost(StateUnpickler):
    device = "cpu"


def to_compare(plain: Any, key: Any = None) -> Any:
    """Drop a tensor's device and strides, the form of a pickle, and the seed that torchdata draws for its workers."""
    if key is NO_KEY or type(plain) in _AS_THEY_ARE:
        return plain
    match key, plain:
        case _, tuple((str(tag), str("tensor"), *_)) if tag == TAG:
            return plain[:5]
        case _, bytes() if plain[:2] in PICKLE_STARTS and plain[-1:] == pickle.STOP and len(plain) <= _PICKLE_BYTES_MAX:
            # It may be no pickle after all, or hold more than plain values.
            with contextlib.suppress(Exception), allowance(len(plain)):
                charge_for_copying(loaded := _OnTheHost(io.BytesIO(plain)).load())
                pack_value(held := to_compare(to_plain("", loaded)))
                return TAG, "pickle", held
        case str("_main_snapshot"), dict():
            plain = {**plain, "_base_seed": None}
        case _, list() | tuple() | deque() if _AS_THEY_ARE.issuperset(map(type, plain)):
            return plain
    return map_items(plain, lambda key, item: to_compare(item, key))
