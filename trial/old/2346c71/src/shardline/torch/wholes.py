"""Restores what DCP saves as one value, and the Checkpointer would have saved as tensors.

That is a NumPy array, a list of such arrays, and any dict under a planner that does not flatten.
"""

from typing import Any

import numpy as np
import torch

from shardline import InvalidInputError, Keyed, PerRank, Shard
from shardline.adapter import Contents, Filled
from shardline.torch.outlines import PLAIN_MAPPINGS
from shardline.torch.tensors import PLAIN_TYPES
from shardline.torch.values import from_plain


def may_be_whole(value: Any) -> bool:
    if type(value) is list:
        return _holds_arrays(value) and _is_plain(value)
    return type(value) is np.ndarray or (type(value) in PLAIN_MAPPINGS and _is_plain(value))


def settle_whole(name: str, old: Any, saved: Any, filled: Filled, options: Contents, is_object_s: bool) -> Any:
    """Return what belongs where `old` is. Only an object, which loads what it is given, gets an array that is unfit."""
    if type(saved) is not type(old):
        kinds = type(saved).__name__, type(old).__name__
        raise InvalidInputError(f"{name!r} was saved as a plain {kinds[0]}, and cannot be restored as a {kinds[1]}.")
    if type(old) is np.ndarray and (old.shape, old.dtype) != (saved.shape, saved.dtype):
        try:
            saved = options.fitted(name, saved, old)
        except InvalidInputError:
            if not is_object_s:
                raise
    return _put(old, from_plain(name, saved, old, filled), filled)


def _put(old: Any, new: Any, filled: Filled) -> Any:
    if type(old) is not type(new):
        return new
    if type(old) is np.ndarray:
        if not ((old.shape, old.dtype) == (new.shape, new.dtype) and old.flags.writeable and filled.claim(old)):
            return new
        old[...] = new
    elif type(old) is list:
        old[:] = [_put_item(old[at], item, filled) if at < len(old) else item for at, item in enumerate(new)]
    else:
        items = {key: _put_item(old.get(key), item, filled) for key, item in new.items()}
        old.clear()
        old.update(items)
    return old


def _put_item(old: Any, new: Any, filled: Filled) -> Any:
    """Inner lists and dicts are made anew, since a fresh state may share one that the saved state did not."""
    return _put(old, new, filled) if type(old) is np.ndarray else new


def _holds_arrays(value: Any) -> bool:
    return any(map(_holds_arrays, value)) if type(value) is list else isinstance(value, np.ndarray)


def _is_plain(value: Any) -> bool:
    if type(value) in (list, tuple, *PLAIN_MAPPINGS):
        return all(map(_is_plain, value.values() if isinstance(value, dict) else value))
    if isinstance(value, torch.Tensor):
        return type(value) in PLAIN_TYPES
    return not (isinstance(value, Shard | PerRank | Keyed) or hasattr(value, "load_state_dict"))
