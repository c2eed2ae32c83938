"""Finds the buffers that DistributedDataParallel overwrites with its first rank's before each forward pass.

Their copies differ after a pass, as batch-norm statistics do, but only the first rank's copy is ever used again. So
that copy is saved, where copies that differ would otherwise fail the save.
"""

import gc
from collections.abc import Iterable, Mapping
from typing import Any
from weakref import WeakSet

import torch
from torch.nn.parallel import DistributedDataParallel

from shardline.torch.tensors import identity_of

_wrappers: WeakSet[DistributedDataParallel] = WeakSet()
"""All DDP wrappers in the process, since neither `model.module` nor a `state_dict()` leads back to its wrapper."""


class BroadcastBuffers:
    """Finds the names of those buffers in a state, and caches them until its names or the wrappers change."""

    def __init__(self) -> None:
        self._last: tuple[object, frozenset[str]] = None, frozenset()

    def names_in(self, tensors: Mapping[str, torch.Tensor], objects: Iterable[Any]) -> frozenset[str]:
        _note_wrappers(objects)  # A deep copy of a wrapper has not been noted yet.
        if not _wrappers:
            return frozenset()
        last_seen, names = self._last
        if (seen := (list(tensors), set(map(id, _wrappers)))) != last_seen:
            buffers = set().union(*map(_broadcast_by, _wrappers))
            names = frozenset(name for name in tensors if buffers and identity_of(tensors[name]) in buffers)
            self._last = seen, names
        return names


def _broadcast_by(wrapper: DistributedDataParallel) -> set[object]:
    if not getattr(wrapper, "broadcast_buffers", False):  # A wrapper whose constructor raised lacks the attribute.
        return set()
    ignored, module = wrapper.parameters_to_ignore, wrapper.module
    buffers = {identity_of(buffer) for name, buffer in module.named_buffers() if name not in ignored}
    return buffers - set(map(identity_of, module.parameters()))  # A buffer may be a parameter's `.data`.


def _note_wrappers(objects: Iterable[Any]) -> None:
    _wrappers.update(each for each in objects if issubclass(type(each), DistributedDataParallel))


def _with_subclasses(kind: Any) -> list[type]:
    return [kind, *(each for subclass in kind.__subclasses__() for each in _with_subclasses(subclass))]


# Find the existing wrappers on import, so that no save has to search the process. The hook finds later ones, since a
# new wrapper registers its module as a child.
_note_wrappers(gc.get_referrers(*_with_subclasses(DistributedDataParallel)))
torch.nn.modules.module.register_module_module_registration_hook(lambda parent, *_: _note_wrappers([parent]))
