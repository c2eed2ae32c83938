"""Loads an object's state, and takes back what torch's `Optimizer.load_state_dict` alone has done to it.

Torch casts every entry to its parameter's dtype, which rounds float32 master weights. But an optimizer may also rely on
that cast, or convert its entries by itself, and what its own code has made of one must stand.
"""

import contextlib
from collections import deque
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import torch

from shardline.adapter import items_of
from shardline.torch.optimizers import is_numbered, numbers_of, parameters_of
from shardline.torch.tensors import PLAIN_TYPES, bytes_of, parts_of

Path = tuple[Any, ...]
"""A parameter's position, and then the keys that lead to something in its state."""
_SEQUENCES = list, tuple, deque


def load_state_dict_uncast(stateful: Any, state: Any, former_dtype: Callable[[torch.Tensor], object]) -> None:
    """If the restore has cast a parameter from a `former_dtype`, the entries that had that dtype stay cast."""
    if isinstance(stateful, torch.optim.Optimizer) and is_numbered(state):
        _load_optimizer(stateful, state, former_dtype)
        return
    is_module = isinstance(stateful, torch.nn.Module) and not isinstance(stateful, torch.jit.ScriptModule)
    hook = partial(_expect_own_keys, state)
    with stateful.register_load_state_dict_post_hook(hook) if is_module else contextlib.nullcontext():
        stateful.load_state_dict(state)


def _expect_own_keys(state: Any, module: torch.nn.Module, keys: Any) -> None:
    """A layer of bitsandbytes has entries that its own load does not know. That is no error if it has their values."""
    own = module.state_dict() if keys.unexpected_keys else {}
    for key in list(keys.unexpected_keys):
        has, wanted = own.get(key), state.get(key)
        if type(has) is torch.Tensor and type(wanted) is torch.Tensor and torch.equal(has.cpu(), wanted.cpu()):
            keys.unexpected_keys.remove(key)


def _load_optimizer(optimizer: torch.optim.Optimizer, state: Any, former_dtype: Callable[[Any], object]) -> None:
    saved = given = _entries_in(state)

    def note_given(_: object, converted: Any) -> None:
        """It runs after the optimizer's own code, and so sees what torch is about to cast."""
        nonlocal given
        given = _entries_in(converted)

    has_hooks = "_optimizer_load_state_dict_pre_hooks" in vars(optimizer)  # Some wrappers never initialise their base.
    with optimizer.register_load_state_dict_pre_hook(note_given) if has_hooks else contextlib.nullcontext():
        optimizer.load_state_dict(state)
    parameters = {at: each for at, each in enumerate(parameters_of(optimizer)) if each in optimizer.state}
    loaded = {path: item for at, each in parameters.items() for path, item in _walk((at,), optimizer.state[each])}

    def is_only_cast(path: Path) -> bool:
        if not all(isinstance(each.get(path), torch.Tensor) for each in (saved, given, loaded)):
            return False
        was, now, parameter = given[path], loaded[path], parameters[path[0]]
        is_cast = saved[path].dtype == was.dtype != now.dtype == parameter.dtype
        return is_cast and was.dtype != former_dtype(parameter) and _is_cast_of(was, now)

    cast = list(filter(is_only_cast, loaded))
    # An optimizer that saves its entries in another dtype than it works with would now save just what it was given.
    again = _entries_in(optimizer.state_dict()) if cast else {}
    altered = {path for path in cast if not _is_same(saved[path], again.get(path))}
    # By chance the cast may leave an entry exact, as it does zeros. But one that the optimizer saves in the same dtype,
    # and that is not exact, shows that it works in that dtype too.
    in_use = {saved[path].dtype for path in altered if getattr(again.get(path), "dtype", None) == saved[path].dtype}
    uncast = {
        path: given[path].to(loaded[path].device) for path in cast if path in altered or saved[path].dtype in in_use
    }
    for at, each in parameters.items():
        optimizer.state[each] = _mended((at,), optimizer.state[each], given, uncast)


def _entries_in(state: Any) -> dict[Path, Any]:
    numbers = numbers_of(state) if is_numbered(state) else []
    return {path: item for at, number in enumerate(numbers) for path, item in _walk((at,), state["state"].get(number))}


def _walk(path: Path, value: Any) -> Iterator[tuple[Path, Any]]:
    yield path, value
    for key, item in items_of(value) if isinstance(value, dict) or type(value) in _SEQUENCES else ():
        yield from _walk((*path, key), item)


def _mended(path: Path, loaded: Any, given: dict[Path, Any], uncast: dict[Path, torch.Tensor]) -> Any:
    """Torch also rebuilds each iterable from a generator. A deque so loses its bound, and a string gets the repr."""
    was: Any = given.get(path)
    if isinstance(loaded, dict):
        for key, item in list(loaded.items()):
            loaded[key] = _mended((*path, key), item, given, uncast)
    elif (kind := type(loaded)) in _SEQUENCES and isinstance(was, kind):
        items = (_mended((*path, at), item, given, uncast) for at, item in enumerate(loaded))
        return deque(items, loaded.maxlen or was.maxlen) if kind is deque else kind(items)
    elif isinstance(was, str) and isinstance(loaded, str) and loaded.startswith("<generator "):
        return was
    return uncast.get(path, loaded)


def _is_same(saved: torch.Tensor, again: Any) -> bool:
    return isinstance(again, torch.Tensor) and again.dtype == saved.dtype and _is_cast_of(saved, again)


def _is_cast_of(source: torch.Tensor, result: torch.Tensor) -> bool:
    """Of tensors whose bytes cannot be read, this takes it for granted."""
    source, result = parts_of(source)[-1], parts_of(result)[-1]
    if not all(type(each) in PLAIN_TYPES and each.layout == torch.strided for each in (source, result)):
        return True
    return result.is_meta or torch.equal(bytes_of(source.to(result.device, result.dtype)), bytes_of(result))
