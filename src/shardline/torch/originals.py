"""Keeps a restore from writing to a tensor that an object only refers to, such as a constant from which it starts.

Loading code that was written for DCP counts on its own tensors being filled. Code that was written for `torch.load`
may put the loaded tensor in their place, and the old one is then somebody else's. Only the load shows which it is. So
the restore reads into a copy. It fills the original when loading code first uses that, or has ended, unless the object
has replaced it by then.
"""

import zlib
from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, nullcontext
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.distributed.tensor import DTensor
from torch.overrides import TorchFunctionMode

from shardline import Keyed, PerRank, Shard
from shardline.torch.attributes import Path, follow, leaves_of
from shardline.torch.copies import Copies
from shardline.torch.protocols import says_where_it_lies
from shardline.torch.searching import find_all
from shardline.torch.tensors import PLAIN_TYPES, bytes_of, data_of, parts_of, storage_id
from shardline.torch.values import map_items

_NEED_NO_BYTES = frozenset(
    ("__get__", "__set__", "__len__", "size", "dim", "numel", "stride", "is_floating_point", "is_contiguous")
)
_NEED_THE_FIRST_S_BYTES = "to", "type_as", "view_as", "reshape_as", "expand_as"


class Entry(NamedTuple):
    value: Any
    owner: Any
    """The object whose own code loads it, or None."""


class _Places(NamedTuple):
    """Where an object keeps one tensor or array."""

    owner: Any
    paths: list[Path]
    known: set[int | None]
    """All the memory that the object had before the restore."""

    def has_new(self) -> bool:
        now = (_memory_of(follow(self.owner, path)) for path in self.paths)
        return any(each is not None and each not in self.known for each in now)


class _Unfilled(NamedTuple):
    original: Any
    copy: Any
    places: _Places
    checksum: int | None
    """An array's, since nothing else shows that loading code has written to it."""

    def settle(self) -> None:
        if self.places.has_new():
            return
        if self.checksum is None:
            self.original.copy_(self.copy)
        elif self.checksum == _checksum(self.original):
            self.original[...] = self.copy


class Originals(TorchFunctionMode):
    def __init__(self, exempt: Callable[[Any], Any]) -> None:
        """`exempt` is told each copy, which need not be copied again."""
        self._places, self._copies, self._exempt = dict[int, _Places](), Copies(), exempt
        self._unfilled: dict[int | None, dict[int, _Unfilled]] = {}
        """By their memory and their `id`."""
        self.arrays: list[Any] = []
        """No save may take these while the restore lasts."""

    def survey(self, entries: list[Entry]) -> None:
        """Take all leaves that the state is so far known to have."""
        self._places |= _find_places(entries)

    def set_aside(self, name: str, value: Any, owner_of: Callable[[str], str]) -> Any:
        """Return what to fill in place of a tensor, an array, or a plain value that has some."""
        if not (places := self._places.get(id(value))):
            has_any = self._places and any(id(each) in self._places for each in _leaves_in(value))
            return map_items(value, lambda _, item: self.set_aside(name, item, owner_of)) if has_any else value
        copy = self._exempt(self._copies.of(name, value, owner_of(name)))
        if isinstance(value, np.ndarray):
            unfilled = _Unfilled(value, copy, places, _checksum(value))
            self.arrays.append(value)
        else:
            unfilled = _Unfilled(bytes_of(parts_of(value)[-1].data), bytes_of(parts_of(copy)[-1]), places, None)
            self.arrays.append(data_of(name, parts_of(value)[-1]))
        self._unfilled.setdefault(_memory_of(value), {})[id(value)] = unfilled
        return copy

    @contextmanager
    def loading(self, owner: object) -> Iterator[None]:
        """Put this around each `load_state_dict`, since one object may use another's tensors."""
        with self if self._unfilled else nullcontext():
            yield
        for memory, views in list(self._unfilled.items()):
            for key in [key for key, each in views.items() if each.places.owner is owner]:
                views.pop(key).settle()
            if not views:
                del self._unfilled[memory]

    def release(self) -> None:
        self._copies.release()
        self._unfilled.clear()
        self.arrays.clear()

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        for each in _leaves_in((_used(getattr(func, "__name__", ""), args), kwargs)):
            for unfilled in self._unfilled.pop(_memory_of(each), {}).values():
                unfilled.settle()
        return func(*args, **kwargs or {})


def _used(function: str, arguments: Any) -> Any:
    """Leave out those of which the function takes only a shape, a dtype or a device."""
    if function in _NEED_NO_BYTES:
        return ()
    if function in _NEED_THE_FIRST_S_BYTES:
        return arguments[:1]
    return arguments[1:] if function.endswith("_like") or function.startswith("new_") else arguments


def _find_places(entries: list[Entry]) -> dict[int, _Places]:
    """By the `id` of each that can wait. Those that share memory wait together or not at all."""
    owners: dict[int, dict[object, _Places]] = {}
    by_memory = defaultdict[int | None, list[tuple[int, _Places | None]]](list)
    for value, owner in entries:
        leaves = list(_leaves_in(value))
        for each in (each for each in leaves if _memory_of(each) is not None):
            places = None
            if owner is not None and _can_wait(each):
                kept = owners[id(owner)] = owners[id(owner)] if id(owner) in owners else _places_in(owner)
                # A Shard asks to be filled, and a wrapper that the object keeps would lose its tensor.
                if not any(isinstance(wrapper, Shard) or id(wrapper) in kept for wrapper in leaves):
                    places = kept.get(_start_of(each))
            by_memory[_memory_of(each)].append((id(each), places))
    waiting = {memory for memory, rows in by_memory.items() if all(places for _, places in rows)}
    # A weight or a moment is no constant, and an object that only holds it may count on its being filled.
    waiting -= memory_saved_by(torch.nn.Module, torch.optim.Optimizer) if waiting else set()
    return {key: places for memory in waiting for key, places in by_memory[memory] if places}


def _places_in(owner: object) -> dict[object, _Places]:
    found, known = dict[object, _Places](), set[int | None]()
    for path, each in leaves_of(owner):
        known.add(_memory_of(each))
        found.setdefault(_start_of(each) if _is_dense(each) else id(each), _Places(owner, [], known)).paths.append(path)
    return found


def memory_saved_by(*kinds: type) -> set[int | None]:
    """Return the `storage_id` of all that the process's modules or optimizers have in their states."""
    tensors: list[Any] = []
    for each in find_all(*kinds):
        own = vars(each)
        if isinstance(each, torch.optim.Optimizer):
            tensors.append(own.get("state"))
        if isinstance(buffers := own.get("_buffers"), dict):
            saved = buffers.keys() - own.get("_non_persistent_buffers_set", ())
            tensors += own.get("_parameters"), list(map(buffers.get, saved))
    return set(map(_memory_of, _leaves_in(tensors)))


def _leaves_in(value: Any) -> Iterator[Any]:
    """Yield the tensors and arrays, and the wrappers around them."""
    pending, seen = [value], set[int]()
    for each in pending:
        if isinstance(each, torch.Tensor | np.ndarray):
            yield each
        elif isinstance(each, PerRank | Keyed | Shard):
            pending.append(each.data if isinstance(each, Shard) else each.value)
            yield each
        elif isinstance(each, dict | list | tuple | deque) and id(each) not in seen:
            seen.add(id(each))
            pending += each.values() if isinstance(each, Mapping) else each


def _is_dense(value: Any) -> bool:
    if not isinstance(value, torch.Tensor):
        return type(value) is np.ndarray and not value.dtype.hasobject
    local = value._local_tensor if type(value) is DTensor else value
    if type(local) not in PLAIN_TYPES or local.layout != torch.strided or says_where_it_lies(value):
        return False
    return not (local.is_meta or local.is_quantized or local.is_nested or local.is_conj() or local.is_neg())


def _can_wait(value: Any) -> bool:
    """NumPy or another process could use some memory unseen. An expanded tensor is never filled at all."""
    if not _is_dense(value):
        return False
    if isinstance(value, np.ndarray):
        return value.flags.writeable and 0 not in value.strides and isinstance(_base(value), np.ndarray | torch.Tensor)
    storage = (local := parts_of(value)[-1]).untyped_storage()
    is_usual = not (value.requires_grad or local.is_inference() or 0 in local.stride())
    return is_usual and storage.resizable() and storage.nbytes() > 0


def _base(array: Any) -> Any:
    while isinstance(array, np.ndarray) and array.base is not None:
        array = array.base
    return array


def _memory_of(value: Any) -> int | None:
    if not isinstance(value, torch.Tensor | np.ndarray):
        return None
    return storage_id(base) if isinstance(base := _base(value), torch.Tensor) else id(base)


def _start_of(value: Any) -> tuple[int | None, int]:
    return _memory_of(value), value.ctypes.data if isinstance(value, np.ndarray) else parts_of(value)[-1].data_ptr()


def _checksum(array: Any) -> int:
    return zlib.crc32(array.ravel("K").view(np.uint8))
