"""Finds the buffers that DistributedDataParallel overwrites with its first rank's before each forward pass.

Their copies differ after a pass, as batch-norm statistics do, but only the first rank's copy is ever used again. So
that copy is saved, where copies that differ would otherwise fail the save. If DDP runs in several groups, their first
ranks must still agree, so each of those saves a digest beside the buffer.
"""

import gc
import hashlib
from collections.abc import Container, Iterable, Iterator, Mapping
from typing import Any
from weakref import WeakSet

import numpy as np
import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

from shardline import Shard
from shardline.adapter import outline_key
from shardline.torch.tensors import Sharder, identity_of

_DIGEST = f"{outline_key([])}-digest-in-its-DDP-group"
"""No restore misses an entry with the key of an outline."""

_wrappers: WeakSet[DistributedDataParallel] = WeakSet()
"""All DDP wrappers in the process, since neither `model.module` nor a `state_dict()` leads back to its wrapper."""


class BroadcastBuffers:
    """Finds the names of those buffers in a state. A name may stand for another tensor at each save."""

    def __init__(self) -> None:
        self._names = frozenset[str]()

    def names_in(self, tensors: Mapping[str, torch.Tensor], objects: Iterable[Any]) -> frozenset[str]:
        _note_wrappers(objects)  # A deep copy of a wrapper has not been noted yet.
        buffers = set().union(*map(_broadcast_by, _wrappers))
        self._names = frozenset(name for name in (tensors if buffers else ()) if identity_of(tensors[name]) in buffers)
        return self._names

    def digests(
        self,
        tensors: Mapping[str, torch.Tensor],
        group: dist.ProcessGroup | None,
        may_differ: Container[str],
        objects: Iterable[Any],
    ) -> dict[str, Any]:
        """Call this after `names_in`. Return an entry for each buffer that this rank sends to only part of `group`."""
        if not (wrappers := [each for each in _wrappers if self._names and _leads_part_of(group, each)]):
            return {}
        buffers = set().union(*map(_broadcast_by, wrappers))
        for each in objects:  # A wrapper over all ranks that is in the state counts more than an older one.
            if issubclass(type(each), DistributedDataParallel) and each.process_group is (group or dist.group.WORLD):
                buffers -= _broadcast_by(each)
        return {
            _name_of_digest(name, shard): _digest_of(shard.data)
            for name in sorted(self._names)
            if name not in may_differ and identity_of(tensors[name]) in buffers
            for shard in Sharder().views(name, tensors[name])
            if _is_dense(shard.data)
        }


def count_wrappers() -> int:
    return len(_wrappers)


def parameters_kept_equal(group: dist.ProcessGroup | None) -> Iterator[tuple[torch.Tensor, dist.ProcessGroup]]:
    """Yield each parameter that a wrapper keeps equal on several ranks of `group`, with the wrapper's own group."""
    ranks = dist.distributed_c10d._world.pg_group_ranks  # It lacks the groups that have been destroyed.
    members = ranks.get(group or dist.group.WORLD, {}).keys()  # type: ignore[arg-type]
    for wrapper in list(_wrappers):
        own = getattr(wrapper, "process_group", None)  # A wrapper whose constructor raised may lack attributes.
        if own in ranks and own.size() > 1 and ranks[own].keys() <= members and hasattr(wrapper, "reducer"):
            ignored = wrapper.parameters_to_ignore
            yield from ((each, own) for name, each in wrapper.module.named_parameters() if name not in ignored)


def _leads_part_of(group: dist.ProcessGroup | None, wrapper: DistributedDataParallel) -> bool:
    own = getattr(wrapper, "process_group", None)
    if own is None or own is (group := group or dist.group.WORLD) or own.rank() != 0:
        return False
    ranks = dist.distributed_c10d._world.pg_group_ranks  # It lacks the groups that have been destroyed.
    return own in ranks and group in ranks and not ranks[group].keys() <= ranks[own].keys()


def _name_of_digest(name: str, shard: Shard) -> str:
    """Groups may hold different parts of a buffer. A digest must not pass for extra state, which could be a pickle."""
    part = "" if shard.data.shape == shard.global_shape else f"-{[*shard.data.shape]}-at-{[*shard.offset]}"
    return f"{name.replace('_extra_state', 'extra state')}.{_DIGEST}{part}"


def _is_dense(tensor: torch.Tensor) -> bool:
    """The save refuses any other."""
    return tensor.layout == torch.strided and not (tensor.is_meta or tensor.is_quantized)


def _digest_of(tensor: torch.Tensor) -> Any:
    """It is an array, since plain values that differ only cause a warning."""
    items = torch.empty(tensor.shape, dtype=tensor.dtype, device="cpu").copy_(tensor.detach())
    return np.array(list(hashlib.sha256(items.view(-1).view(torch.uint8).numpy().data).digest()), np.uint8)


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
