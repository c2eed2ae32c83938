"""Gives the old bytes back to the tensors that an object has let go of while it loaded its state.

A restore fills an object's tensors in place, for the reason in copies.py. But a fresh object may only refer to a tensor
that is not its own, such as a constant from which its hidden state starts, and then take the loaded one in its place.
`torch.load` would have left that constant alone. Only the object's state after loading tells the two kinds apart.
"""

import weakref
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch

from shardline import Keyed, PerRank, Shard
from shardline.adapter import SCALAR_TYPES, items_of
from shardline.torch.modules import state_of
from shardline.torch.tensors import PLAIN_TYPES, parts_of


@dataclass
class _Original:
    array: Any
    on_host: Any
    version: int = 0

    def put_back(self) -> None:
        if isinstance(self.array, np.ndarray):
            self.array[...] = self.on_host
        else:
            with torch.inference_mode(self.array.is_inference()):
                self.array.data.copy_(self.on_host)


class Originals:
    def __init__(self) -> None:
        self._kept: list[tuple[Any, dict[str, _Original]]] = []
        """Each object, with its tensors by their places in its state."""

    def keep(self, stateful: Any, state: Any, may_be_uneven: bool) -> None:
        """Call this before anything is filled. The bulk, which is in modules and optimizers, needs no copy.

        A `state_dict` that `may_be_uneven` can be a collective that gives tensors to only some ranks, so all ask again.
        """
        bulk = _memories(list(_bulk_of(stateful)))
        kept = {
            place: _Original(each, each.copy() if isinstance(each, np.ndarray) else each.detach().to("cpu", copy=True))
            for place, each in _arrays_in(state)
            if id(_memory_of(each)) not in bulk and _can_be_filled(each)
        }
        if kept or may_be_uneven:
            self._kept.append((stateful, kept))

    def before_loading(self, stateful: Any) -> None:
        for original in (each for owner, kept in self._kept if owner is stateful for each in kept.values()):
            original.version = _version_of(original.array)

    def put_back_replaced(self, other_states: Iterable[Any]) -> None:
        """Spare what the loading code has written itself, and what any entry of the state still has."""
        if not self._kept:
            return
        in_use, successors = _memories(list(other_states)), []
        for stateful, _ in self._kept:
            successors.append({place: weakref.ref(_memory_of(each)) for place, each in _arrays_in(state_of(stateful))})
        # What has gone with the `state_dict()` was only a copy, and so has replaced nothing.
        lasting = [
            {place: memory for place, ref in each.items() if (memory := ref()) is not None} for each in successors
        ]
        in_use |= {id(memory): memory for each in lasting for memory in each.values()}
        for (_, kept), now in zip(self._kept, lasting, strict=True):
            for original in (kept[place] for place in kept if place in now):
                if id(_memory_of(original.array)) not in in_use and _version_of(original.array) == original.version:
                    original.put_back()
        self._kept.clear()

    def put_back_all(self) -> None:
        """For a restore that raises. The next one would take its bytes for the old ones."""
        while self._kept:
            for original in self._kept.pop()[1].values():
                original.put_back()


def _bulk_of(stateful: Any) -> Iterator[Any]:
    """The tensors of the modules and optimizers that an object wraps, and a module's own parameters."""
    if isinstance(stateful, torch.nn.Module):
        yield from stateful.parameters()
        return
    for value in (stateful, *getattr(stateful, "__dict__", {}).values()):
        for each in value if isinstance(value, list | tuple) else [value]:
            if isinstance(each, torch.nn.Module):
                yield from (*each.parameters(), *each.buffers())
            elif isinstance(each, torch.optim.Optimizer):
                yield vars(each).get("state")


def _arrays_in(value: Any, place: str = "") -> Iterator[tuple[str, Any]]:
    if isinstance(value, torch.Tensor):
        if type(local := parts_of(value)[-1]) in PLAIN_TYPES and local.layout == torch.strided:
            yield place, local
    elif isinstance(value, np.ndarray):
        yield place, value
    elif isinstance(value, PerRank | Keyed | Shard):
        yield from _arrays_in(value.data if isinstance(value, Shard) else value.value, place)
    elif isinstance(value, Mapping | list | tuple | deque):
        for key, item in items_of(value):
            if type(item) not in SCALAR_TYPES:
                yield from _arrays_in(item, f"{place}.{key}")


def _memory_of(array: Any) -> Any:
    """Return an object that all views of the array share, and that lives as long as any of them."""
    if isinstance(array, torch.Tensor):
        return array.untyped_storage()
    return array.base if isinstance(array.base, np.ndarray) else array


def _memories(value: Any) -> dict[int, Any]:
    return {id(memory): memory for memory in (_memory_of(each) for _, each in _arrays_in(value))}


def _can_be_filled(array: Any) -> bool:
    if isinstance(array, np.ndarray):
        return bool(array.flags.writeable)
    return not (array.is_meta or array.is_nested or 0 in array.stride()) and array.untyped_storage().nbytes() > 0


def _version_of(array: Any) -> int:
    return array._version if isinstance(array, torch.Tensor) and not array.is_inference() else 0
