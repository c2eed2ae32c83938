"""Saved values in a form that fits a line of a table or of JSON. No type needs to be registered for that."""

import math
import reprlib
from collections.abc import Sequence
from typing import Any, cast

import numpy as np

from shardline.format.values import from_tree, tree_in
from shardline.plan.boxes import PER_RANK, Tensor
from shardline.worker.restore.fitting import numpy_dtype

Brief = bool | int | float | str | None
"""A value itself if JSON can hold it and it is short, and otherwise a line that describes it."""

_CHARACTERS_MAX = 100
_repr = reprlib.Repr()
_repr.maxstring = _repr.maxother = _CHARACTERS_MAX


def brief_of(tensor: Tensor, chunks: Sequence[bytes]) -> Brief:
    """For a plain value, or an array of one item."""
    if tensor.is_array:
        dtype = numpy_dtype(tensor.dtype)
        return f"0x{chunks[0].hex()}" if isinstance(dtype, str) else brief(np.frombuffer(chunks[0], dtype)[0])
    return brief_of_trees([tree_in(each) for each in chunks], tensor.dtype == PER_RANK)


def brief_of_trees(trees: Sequence[Any], is_list: bool) -> Brief:
    try:
        values = [from_tree(_unregistered(each)) for each in trees[: _repr.maxlist + 1]]
    except TypeError:  # a key of a registered type may have been encoded as a list
        return brief(list(trees) if is_list else trees[0])
    return brief(values if is_list else values[0])


def brief(value: Any) -> Brief:
    if isinstance(value, np.floating) and value.itemsize < 8:
        value = float(str(value))  # without the digits that its type does not have
    elif isinstance(value, np.generic):
        value = value.item()
    is_number = (type(value) is int and value.bit_length() < 64) or (type(value) is float and math.isfinite(value))
    if value is None or is_number or type(value) is bool:
        return cast(Brief, value)
    if type(value) is str and value.isprintable():
        text = value
    else:
        text = hex(value) if type(value) is int else " ".join(_repr.repr(value).split())
    return text if len(text) <= _CHARACTERS_MAX else text[: _CHARACTERS_MAX - 3] + "..."


def _unregistered(tree: Any) -> Any:
    """A value of a registered type becomes the pair of that type's name and what it was encoded as."""
    if not isinstance(tree, list):
        return tree
    items = list(map(_unregistered, tree))
    return ["tuple", *items[1:]] if len(items) == 3 and items[0] == "registered" else items
