"""Builds a pytree's leaves from a checkpoint. JAX arrays cannot be filled in place, so they go through host memory."""

import copy
import math
from collections.abc import Mapping
from dataclasses import replace
from functools import partial
from typing import Any, Unpack

import jax
import numpy as np
from numpy.typing import NDArray

from shardline import InvalidInputError, Keyed, PerRank, Pinned, RestoreOptions, Shard
from shardline.adapter import Contents, pointer_to
from shardline.jax.arrays import (
    Box,
    assemble,
    is_array,
    local_boxes,
    local_data,
    sharding_of,
    stored_type,
    unreduced_axes,
)
from shardline.jax.tree import Grown

_ALIGNMENT = 64


def read_leaves(pinned: Pinned, grown: Grown, **options: Unpack[RestoreOptions]) -> list[Any]:
    """Return the restored leaves in the order of `grown.leaves`, and change none of those."""
    if not options.get("cast"):
        grown.require_same_generators()
    like, has_tree = grown.leaves, grown.saved.is_exact
    contents, state = pinned.contents(**options), dict[str, Any]()
    for name, leaf in like.items():
        if type(leaf) in (list, tuple):  # Only one of Keyed values is a leaf.
            state[name] = list(map(copy.copy, leaf)) if has_tree else _as_in_format_2(name, leaf, contents)
        else:
            state[name] = _room_for(name, leaf, contents.get(name))
    missing = set(pinned.fill(state, **options).missing)
    # Each entry is dropped once its array is on the devices, to free the host's memory.
    may_round = options.get("cast", False)
    return [
        leaf if name in missing else _leaf_from(name, leaf, state.pop(name), may_round, grown.was_strong(name))
        for name, leaf in like.items()
    ]


def _as_in_format_2(name: str, leaf: list[Keyed], contents: Contents) -> list[Keyed]:
    """Its first writers stored each item as `<name>.<position>.<key>`. Only the list that they saved is read so."""
    numbered = [replace(each, key=f"{position}.{each.key}") for position, each in enumerate(leaf)]
    saved = {each.removeprefix(f"{name}.") for each in contents.names_under(f"{name}.")}
    has_their_positions = {key.partition(".")[0] for key in saved} == set(map(str, range(len(leaf))))
    return (
        numbered if has_their_positions and all(each.key in saved for each in numbered) else list(map(copy.copy, leaf))
    )


def _room_for(name: str, leaf: Any, saved: Any) -> Any:
    """A counter such as `TrainState.step` is a Python int at first, and an array after the first jitted step.

    So a scalar is read in the form in which it was saved, and `_leaf_from` gives it the form that it has in `like`.
    """
    if not is_array(leaf):
        if _is_number(leaf) and saved and saved.is_array and saved.shape == ():
            return np.zeros((), saved.dtype)
        if isinstance(leaf, PerRank):
            return replace(leaf, value=None)  # Its array would be filled in place.
        return copy.deepcopy(leaf) if isinstance(leaf, Shard | Mapping) else copy.copy(leaf)
    shape, dtype = stored_type(leaf)
    if jax.dtypes.canonicalize_dtype(dtype) != dtype:
        raise InvalidInputError(f"{name!r} is {dtype}, which JAX would cut to 32 bits. Set `jax_enable_x64`.")
    if shape == () and saved and not saved.is_array:
        return None
    boxes = local_boxes(sharding_of(name, leaf), shape)
    if saved and unreduced_axes(leaf.sharding) and saved.shape[1:] == shape[1:] and saved.shape != shape:
        all_terms = {Box((0, *box.offset[1:]), (saved.shape[0], *box.shape[1:])) for box in boxes}
        return [Shard(np.zeros(box.shape, dtype), saved.shape, box.offset) for box in sorted(all_terms)]
    if saved and saved.shape != shape and isinstance(leaf, jax.Array):  # `resize` leaves the rest as it is in `like`.
        data = local_data(leaf)
        return [Shard(np.array(data[at.device]).reshape(box.shape), shape, box.offset) for box, at in boxes.items()]
    return [Shard(_aligned_zeros(box.shape, dtype), shape, box.offset) for box in boxes]


def _aligned_zeros(shape: tuple[int, ...], dtype: np.dtype[Any]) -> NDArray[Any]:
    """JAX takes such memory as it is for an array on the host, and would copy any other."""
    memory = np.zeros(math.prod(shape) * dtype.itemsize + _ALIGNMENT, np.uint8)
    return np.ndarray(shape, dtype, memory, -pointer_to(memory.data) % _ALIGNMENT)


def _leaf_from(name: str, leaf: Any, restored: Any, may_round: bool, was_strong: bool) -> Any:
    if type(leaf) in (list, tuple):
        return type(leaf)(replace(old, value=new.value) for old, new in zip(leaf, restored, strict=True))
    if not is_array(leaf):
        if _is_number(leaf) and isinstance(restored, np.ndarray):
            return restored[()] if isinstance(leaf, np.generic) else restored.item()
        return restored
    if _is_number(restored) and jax.numpy.result_type(restored, leaf.dtype) == leaf.dtype:
        restored = _as_shards(restored, leaf.dtype, may_round) or restored
    if not (isinstance(restored, list) and all(isinstance(each, Shard) for each in restored)):
        raise InvalidInputError(f"{name!r} was saved as {restored!r}, and cannot be restored as {leaf.dtype}.")
    parts = {Box(shard.offset, shard.data.shape): shard.data for shard in restored}
    shape, _ = stored_type(leaf)
    is_dealt = any(tuple(shard.global_shape) != shape for shard in restored)
    part_at = partial(_dealt, parts, shape[0]) if is_dealt else parts.__getitem__
    return assemble(leaf, sharding_of(name, leaf), part_at, was_strong)


def _dealt(parts: Mapping[Box, Any], count: int, box: Box) -> Any:
    """Deal the saved terms of an unreduced array out to another number of devices, so that their sum stays."""
    terms = next(data for each, data in parts.items() if each.offset[1:] == box.offset[1:])
    return terms[box.offset[0] :: count].sum(0, terms.dtype, keepdims=True)


def _as_shards(number: Any, dtype: Any, may_round: bool) -> list[Shard]:
    """Return none if the dtype cannot hold the number. A Python float has no dtype of its own, so it may be rounded."""
    with np.errstate(all="ignore"):
        try:
            array = np.array(number, dtype)
        except OverflowError:
            return []
    was, now = number.item() if isinstance(number, np.generic) else number, array.item()
    may_round = isinstance(was, float | complex) and (may_round or not isinstance(number, np.generic))
    is_kept = now == was or (was != was and now != now) or (may_round and np.isfinite(now))
    return [Shard(array, (), ())] if is_kept else []


def _is_number(value: object) -> bool:
    return isinstance(value, int | float | complex | np.number | np.bool_)
