"""Finds the bytes of a state's tensors at each save, without working out again what has not changed.

A job may save after every step. Building Shards and arrays for all its tensors each time takes milliseconds, and
their number brings on garbage collections of the whole process. So each tensor's box is kept under its name, beside
everything that the box was worked out from, and that is compared at every save. Addresses on the host are never kept.
Nor is any tensor or storage, so the trainer's memory is freed exactly when it would be without a Checkpointer.
"""

import weakref
from collections.abc import Iterator
from itertools import compress, filterfalse, repeat
from operator import attrgetter, eq, mul
from typing import Any, NamedTuple

from torch import Tensor, UntypedStorage
from torch.distributed.tensor import DTensor

from shardline.torch import tensors
from shardline.torch.tensors import PLAIN_TYPES, InStorage, Sharder
from shardline.torch.tree import Tree
from shardline.worker.sources import LocatedState, Sources
from shardline.worker.state import Box, FlatState

_PLACEMENT = attrgetter("_spec.mesh", "_spec.placements", "_spec.tensor_meta")


class _Reading:
    """What one save reads of the tensors whose local part is an ordinary tensor with a storage.

    It reads one property of all the tensors at a time, since `map` then runs no Python code for each tensor.
    """

    def __init__(self, named: dict[str, Any]) -> None:
        self.names, self.tensors = list(named), list(named.values())
        self.locals = [each._local_tensor if type(each) is DTensor else each for each in self.tensors]
        if not set(map(type, self.locals)).issubset(PLAIN_TYPES):
            self._keep_only([type(local) in PLAIN_TYPES for local in self.locals])
        if any(map(attrgetter("is_nested"), self.locals)):
            self._keep_only([not local.is_nested for local in self.locals])
        try:
            self._read_addresses()
        except RuntimeError:
            self._keep_only(list(map(_has_address, self.locals)))
            self._read_addresses()

    def _keep_only(self, wanted: list[bool]) -> None:
        self.names = list(compress(self.names, wanted))
        self.tensors = list(compress(self.tensors, wanted))
        self.locals = list(compress(self.locals, wanted))

    def _read_addresses(self) -> None:
        self.storages = list(map(Tensor.untyped_storage, self.locals))
        self.pointers = list(map(Tensor.data_ptr, self.locals))

    def signatures(self) -> Iterator[tuple[object, ...]]:
        """For each tensor, everything that its box depends on. This is lazy, so that few objects exist at a time."""
        views: Iterator[object] = repeat(None)
        if not all(map(tensors.is_on_host, self.locals)):
            views = (
                None if tensors.is_on_host(local) else (weakref.ref(storage), storage.data_ptr(), pointer)
                for local, storage, pointer in zip(self.locals, self.storages, self.pointers, strict=True)
            )
        return zip(
            self.names,
            (_PLACEMENT(each) if type(each) is DTensor else None for each in self.tensors),
            map(attrgetter("dtype"), self.locals),
            map(tuple, map(attrgetter("shape"), self.locals)),
            map(Tensor.is_conj, self.locals),
            map(Tensor.is_neg, self.locals),
            map(UntypedStorage.nbytes, self.storages),
            views,
            map(Tensor.stride, self.locals),
            strict=False,
        )


class _Kept(NamedTuple):
    """A tensor of which this rank holds exactly one box, in ordinary memory."""

    box: Box
    strides: tuple[int, ...]
    on_device: InStorage | None


class _Plan:
    """What follows from a list of signatures. It never changes, so a signal handler's save cannot see half of one."""

    def __init__(self, kept: dict[tuple[object, ...], _Kept | None]) -> None:
        self.kept = kept
        """By signature, in the state's order. None stands for a tensor that has to be worked out at every save."""
        self._has_box = [each is not None for each in kept.values()]
        self._sources = Sources()
        for box, strides, on_device in filter(None, kept.values()):
            if on_device:
                self._sources.add_on_device(box, on_device, None)
            else:
                self._sources.add_on_host(box, 1, strides, None)
        self.names = {box.name for box in self._sources.boxes}

    def fits(self, reading: _Reading) -> bool:
        return len(reading.names) == len(self.kept) and all(map(eq, reading.signatures(), self.kept))

    def sources_at(self, reading: _Reading) -> Sources:
        sources = self._sources.copy()
        # The plan has 1 in place of each address on the host, and 0 for a box on a device.
        sources.pointers = list(map(mul, sources.pointers, compress(reading.pointers, self._has_box)))
        sources.keep_alive = list(reading.storages)
        return sources


class Locator:
    """One Checkpointer's. It remembers only the tensors of the last state that it was given."""

    def __init__(self, sharder: Sharder) -> None:
        self._sharder = sharder
        self._plan = _Plan({})

    def locate(self, tree: Tree) -> LocatedState:
        plan, reading = self._plan, _Reading(tree.tensors)
        if not plan.fits(reading):
            rows = zip(reading.names, reading.tensors, reading.locals, strict=True)
            pairs = zip(reading.signatures(), rows, strict=True)
            plan = self._plan = _Plan({key: plan.kept.get(key) or self._work_out(*row) for key, row in pairs})
        sources, values, arrays = plan.sources_at(reading), dict[str, Any](), dict[str, Any]()
        for name in filterfalse(plan.names.__contains__, tree.flat):
            leaf = tree.flat[name]
            if name in tree.tensors:
                shards = self._sharder.shards(name, leaf)
                (arrays if shards else values)[name] = shards  # An empty list says that this rank holds no part.
            else:
                (arrays if name in tree.shards or name in tree.arrays else values)[name] = leaf
        if arrays:
            sources.add_arrays_of(FlatState(arrays))
        return LocatedState(values, sources)

    def _work_out(self, name: str, tensor: Tensor, local: Tensor) -> _Kept | None:
        boxes = FlatState({name: self._sharder.shards(name, tensor)}).boxes  # This refuses what cannot be saved.
        if len(boxes) != 1 or boxes[0].shape != local.shape or not (local.is_cpu or local.is_cuda):
            return None
        strides = tuple(stride * local.itemsize for stride in local.stride())
        return _Kept(boxes[0], strides, None if tensors.is_on_host(local) else InStorage(local))


def _has_address(tensor: Tensor) -> bool:
    """A sparse tensor has none."""
    try:
        tensor.untyped_storage(), tensor.data_ptr()
    except RuntimeError:
        return False
    return True
