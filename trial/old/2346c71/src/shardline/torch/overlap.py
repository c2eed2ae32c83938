"""Keeps an overlapped save from committing values of the next step.

The local copy runs beside the next forward and backward pass. Parameters and optimizer state should stay as they are
until the optimizer steps, so they are left for that copy and watched. Other tensors are cloned before `save` returns.
"""

import math
import random
from collections import Counter
from collections.abc import Callable, Iterable
from functools import cache, cached_property, update_wrapper
from itertools import chain, compress, filterfalse
from operator import call, ne
from types import MethodType
from typing import Any, NamedTuple
from weakref import WeakValueDictionary, ref

import numpy as np
import torch
from torch.optim.optimizer import register_optimizer_step_pre_hook

from shardline import Checkpointer, InvalidInputError
from shardline.adapter import MIB, Box, ClonesAndSamples, LocatedState, Sources, refuse_half_filled
from shardline.torch.devices import on_side_stream
from shardline.torch.locator import TreeToSave
from shardline.torch.optimizers import parameters_of
from shardline.torch.searching import find_all, is_owner
from shardline.torch.tensors import OnDevice, parts_of, version_of

UNKNOWN_BYTES_MAX = 16 * MIB
"""How much is cloned of Shards, and of tensors that no known module or optimizer has, smallest first. The rest are
watched. Some trainers hold all their weights that way, and cloning those would need the model's memory twice."""
_SAMPLED_ON_DEVICES = 16
"""Sampling a tensor on a device costs a kernel, so each save chooses only this many."""
_OWNERS = torch.nn.Module, torch.optim.Optimizer

_chooser = random.Random()
"""The program's own generator must give the same numbers whether or not it saves."""
_watches: WeakValueDictionary[int, "_Watch"] = WeakValueDictionary()
"""Those whose copy has not ended, by `id`."""


class _Verdict(NamedTuple):
    """Which entries of a state to clone. It holds no tensor, and is used again while its evidence is the same."""

    evidence: tuple[object, ...]
    """It has the `id`s of objects, which can pass to new ones. At worst a tensor is then watched and not cloned."""
    to_clone: set[str]
    owners: list[tuple[str, int]]
    """Each name whose tensor or Shard shares the storage of a parameter or of optimizer state, and its position."""
    unknown: set[str]
    """The tensors that nobody owns, and that are too large to clone."""


class OverlapGuard:
    """One Checkpointer's. It remembers its last verdict, and the modules and optimizers that it had to search for."""

    def __init__(self, checkpointer: Checkpointer) -> None:
        self._checkpointer = ref(checkpointer)
        self._found: list[ref[Any]] = []
        self._verdict: _Verdict | None = None
        self._searched_for: set[str] = set()
        self._clones_and_samples: ClonesAndSamples | None = None

    def guard(self, tree: TreeToSave, state: LocatedState) -> None:
        """Put clones in place of what the next forward pass may change, and have the copy check all the rest."""
        sources = state.sources
        refuse_half_filled(sources)  # The save's own check will see only the clones.
        verdict, stepped = self._judge(tree, sources)
        if verdict.unknown and verdict.unknown != self._searched_for:
            # A `state_dict()` does not say whose tensors it has, and an object may keep its model anywhere.
            self._found = [ref(each) for each in _find_modules_and_optimizers() if any(_tensors_of([each]))]
            verdict, stepped = self._judge(tree, sources)
            self._searched_for = verdict.unknown
        to_clone = verdict.to_clone
        if (taken := self._clones_and_samples) is None or not taken.fits(sources, to_clone):
            self._clones_and_samples = taken = ClonesAndSamples(sources, to_clone)
        taken.clone(sources)
        watched_on_devices = []
        for position, array in sources.on_devices.items():
            if isinstance(array, OnDevice) and sources.boxes[position].name in to_clone:
                sources.on_devices[position] = array.clone()
            elif isinstance(array, OnDevice):
                watched_on_devices.append(position)
        state.require_unchanged = _Watch(
            tree, verdict, stepped, sources, taken, watched_on_devices, self._checkpointer
        ).require_unchanged

    def end_watches(self) -> None:
        """Call this while nothing is being copied. The error of a save that raised may still hold its watch."""
        for reference in _watches.valuerefs():
            if (watch := reference()) and watch._checkpointer is self._checkpointer:
                watch._writes.close()

    def _judge(self, tree: TreeToSave, sources: Sources) -> tuple[_Verdict, list[Any]]:
        """Also return the parameters and optimizer state, to which the verdict's positions refer."""
        stepped, buffers = _tensors_of(self._owners_for(tree))
        shard_storages = (storage for _, storage in tree.shard_storages)
        ids = [list(map(id, each)) for each in (tree.columns.storages, shard_storages, stepped, buffers)]
        arrays = {name for name, leaf in tree.flat.items() if isinstance(leaf, np.ndarray)}
        evidence = ids, tree.columns.names, arrays, set(tree.shards), sources.boxes, UNKNOWN_BYTES_MAX
        if (verdict := self._verdict) is None or verdict.evidence != evidence:
            to_clone, owners, unowned = _classify(tree, stepped, buffers)
            small = _smallest(unowned.union(tree.shards), sources.boxes, UNKNOWN_BYTES_MAX)
            # An array has no version, so it is always cloned.
            verdict = self._verdict = _Verdict(evidence, to_clone | arrays | small, owners, unowned - small)
        return verdict, stepped

    def _owners_for(self, tree: TreeToSave) -> Iterable[Any]:
        """Return the modules and optimizers that are in the state or were found, and those within the former."""
        owners = {id(each): each for each in tree.objects.values() if isinstance(each, _OWNERS)}
        for each in (pending := list(owners.values())):  # `modules()` would build a name for each.
            # An optimizer that only steps others, as torchtitan's does, has none of the state itself.
            children = vars(each)["_modules"].values() if "_modules" in vars(each) else _optimizers_within(each)
            for child in children:
                if child is not None and id(child) not in owners:
                    pending.append(owners.setdefault(id(child), child))
        return (owners | {id(each): each for each in map(call, self._found) if each is not None}).values()


def _optimizers_within(owner: object) -> list[Any]:
    attributes = chain.from_iterable(each if isinstance(each, list) else [each] for each in vars(owner).values())
    return [each for each in attributes if isinstance(each, torch.optim.Optimizer)]


def _classify(
    tree: TreeToSave, stepped: list[Any], buffers: list[Any]
) -> tuple[set[str], list[tuple[str, int]], set[str]]:
    """Return the tensors to clone, the position in `stepped` of each detached one's owner, and those with no owner."""
    stepped_storages, buffer_storages = _positions_by_storage(stepped), _positions_by_storage(buffers)
    stepped_ids, buffer_ids = set(map(id, stepped)), set(map(id, buffers))
    columns, to_clone, unowned = tree.columns, set[str](), set[str]()
    owners = [(name, stepped_storages[each]) for name, each in tree.shard_storages if each in stepped_storages]
    for name, tensor, storage in zip(columns.names, columns.tensors, columns.storages, strict=True):
        may_change = id(tensor) in buffer_ids or "_extra_state" in name
        if (id(tensor) in stepped_ids and not may_change) or isinstance(tensor, torch.nn.Parameter):
            continue
        if may_change or storage in buffer_storages:
            to_clone.add(name)
        elif storage in stepped_storages:
            owners.append((name, stepped_storages[storage]))
        elif tensor.is_inference():  # It has no version.
            to_clone.add(name)
        else:
            unowned.add(name)
    return to_clone, owners, unowned


def _smallest(names: set[str], boxes: list[Box], room: int) -> set[str]:
    """Return as many of the names as fit in so many bytes, smallest first."""
    sizes, smallest = Counter[str](), set[str]()
    for box in boxes:
        if box.name in names:
            sizes[box.name] += math.prod(box.shape) * box.itemsize
    for name in sorted(sorted(names), key=sizes.__getitem__):
        if (room := room - sizes[name]) >= 0:
            smallest.add(name)
    return smallest


class _Watch:
    """Notices changes in several ways, since each misses some.

    A tensor's version counts most writes. It misses fused optimizers and foreach ones on DTensors, so optimizers'
    steps are noted too. Both miss a write through `.data` or NumPy, and one that is still under way, so a few items
    of each tensor on the host are compared as well. So are those of a few tensors on devices, since the replay of a
    CUDA graph runs no hook and raises no version. Where the kernel can tell, any write on the host is noticed.

    It keeps plain lists, and no object for each tensor, which the garbage collector would have to count.
    """

    def __init__(
        self,
        tree: TreeToSave,
        verdict: _Verdict,
        stepped: list[Any],
        sources: Sources,
        clones_and_samples: ClonesAndSamples,
        on_devices: list[int],
        checkpointer: ref[Checkpointer],
    ) -> None:
        self._checkpointer, self._shard_storages = checkpointer, tree.shard_storages
        self._sources, self._clones_and_samples = sources, clones_and_samples
        self._pointers = np.array(sources.pointers, np.int64)
        self._sample = clones_and_samples.sample(self._pointers)
        self._writes = clones_and_samples.watch(self._pointers)
        chosen = _chooser.sample(on_devices, min(len(on_devices), _SAMPLED_ON_DEVICES))
        self._device_samples = {position: self._on_device(position).sample() for position in chosen}
        self._columns, self._cloned = tree.columns, verdict.to_clone
        self._owned = [name for name, _ in verdict.owners]
        self._owners = [stepped[position] for _, position in verdict.owners]
        # An owner counts its versions apart from its `.data`.
        self._owners_locals = [parts_of(owner)[-1] for owner in self._owners]
        self._owners_versions = list(map(version_of, self._owners, self._owners_locals))
        self._stepped: set[torch.UntypedStorage] = set()
        _hook_all_optimizers()
        _hook_all_storages()
        _watches[id(self)] = self

    def note_step(self, optimizer: torch.optim.Optimizer) -> None:
        self._stepped.update(_positions_by_storage(parameters_of(optimizer) + _tensors_of([optimizer])[0]))

    def wait_if_reading(self, storage: torch.UntypedStorage) -> None:
        if storage in self._read_by_address and (checkpointer := self._checkpointer()):
            checkpointer.wait_staged()

    @cached_property
    def _read_by_address(self) -> set[torch.UntypedStorage]:
        on_devices = {self._sources.boxes[position].name for position in self._sources.on_devices}
        pairs = chain(zip(self._columns.names, self._columns.storages, strict=True), self._shard_storages)
        return {storage for name, storage in pairs if name not in self._cloned and name not in on_devices}

    def require_unchanged(self) -> None:
        try:
            name = self._first_changed()
        finally:
            _watches.pop(id(self), None)
            self._writes.close()
        if name is not None:
            raise InvalidInputError(
                f"{name!r} was changed while an overlapped save was copying it. Call `wait_before_step(optimizer)` "
                "once for each optimizer, and `wait_staged()` before anything else changes it, such as the replay of "
                "a CUDA graph"
            )

    def _first_changed(self) -> str | None:
        columns, owners_versions = self._columns, map(version_of, self._owners, self._owners_locals)
        changed = chain(
            # This comes before the samples, since another size shows that the memory was freed and must not be read.
            compress(columns.names, map(ne, map(torch.UntypedStorage.nbytes, columns.storages), columns.sizes)),
            compress(columns.names, map(self._stepped.__contains__, columns.storages if self._stepped else [])),
            compress(columns.names, map(ne, map(version_of, columns.tensors, columns.locals), columns.versions)),
            compress(self._owned, map(ne, owners_versions, self._owners_versions)),
        )
        if (name := next(filterfalse(self._cloned.__contains__, changed), None)) is not None:
            return name
        if (position := self._clones_and_samples.first_changed(self._pointers, self._sample)) is not None:
            return self._sources.boxes[position].name
        if (position := self._writes.first_changed()) is not None:
            return self._sources.boxes[position].name
        for position, sample in self._device_samples.items():
            array = self._on_device(position)
            with on_side_stream(array.device):
                if not torch.equal(array.sample(), sample):
                    return self._sources.boxes[position].name
        return None

    def _on_device(self, position: int) -> OnDevice:
        array = self._sources.on_devices[position]
        assert isinstance(array, OnDevice)
        return array


@cache
def _hook_all_optimizers() -> None:
    """Have every optimizer in the process tell the watches when it begins a step."""

    @torch._disable_dynamo
    def note_step(optimizer: torch.optim.Optimizer, *_: object) -> None:
        for reference in _watches.valuerefs():
            if watch := reference():
                watch.note_step(optimizer)

    @torch._disable_dynamo
    def add_as_last_hook(optimizer: Any, *_: object) -> None:
        # Torch runs global hooks first, and the optimizer's own may yet wait for the copy, as `wait_before_step` does.
        if _watches:
            optimizer._optimizer_step_pre_hooks[__name__] = note_step
            optimizer._optimizer_step_pre_hooks.move_to_end(__name__)

    register_optimizer_step_pre_hook(add_as_last_hook)


class _Waiting:
    """A method that waits first. It equals the one that it wraps, since subclasses look methods up in tables."""

    def __init__(self, kind: type, name: str, wait: Callable[[Any], None]) -> None:
        update_wrapper(self, method := getattr(kind, name))
        self._place, self._method, self._wait = (kind, name), method, wait

    def __call__(self, owner: Any, *args: Any, **kwargs: Any) -> Any:
        self._wait(owner)
        return self._method(owner, *args, **kwargs)

    def __get__(self, owner: object, kind: object = None) -> Any:
        return self if owner is None else MethodType(self, owner)

    def __eq__(self, other: object) -> bool:
        return other is self or other is self._method

    def __hash__(self) -> int:
        return hash(self._method)

    def __reduce__(self) -> tuple[Any, ...]:
        return getattr, self._place


@cache
def _hook_all_storages() -> None:
    """Have the methods that free a storage's memory wait for any copy that is reading it, which would crash.

    Holding a storage does not hold its memory, and torch has no hook for this, so the methods are wrapped.
    """

    def wait_for(storage: torch.UntypedStorage) -> None:
        for reference in _watches.valuerefs():
            if watch := reference():
                watch.wait_if_reading(storage)

    def wait_for_storage_of(tensor: torch.Tensor) -> None:
        if not _watches or torch._is_functional_tensor(tensor):  # Once asked for its storage, that cannot grow.
            return
        for storage in _positions_by_storage([tensor]):
            wait_for(storage)

    for name in ("resize_", "_share_fd_cpu_", "_share_filename_cpu_"):
        setattr(torch.UntypedStorage, name, _Waiting(torch.UntypedStorage, name, wait_for))
    for name in ("resize_", "resize_as_"):
        setattr(torch.Tensor, name, _Waiting(torch.Tensor, name, torch._disable_dynamo(wait_for_storage_of)))


def _find_modules_and_optimizers() -> list[Any]:
    return find_all(is_owner)


def _tensors_of(owners: Iterable[Any]) -> tuple[list[Any], list[Any]]:
    """Return the parameters and optimizer state, and the buffers. Both lists may hold other things too."""
    stepped: list[Any] = []
    buffers: list[Any] = []
    for owner in owners:  # One that was found may be half built, or in use on another thread.
        attributes = vars(owner)
        stepped += attributes.get("_parameters", {}).values()
        buffers += attributes.get("_buffers", {}).values()
        if "param_groups" in attributes and isinstance(owner, torch.optim.Optimizer):
            for group in attributes["param_groups"]:
                stepped += group["params"]
            for entries in list(attributes.get("state", {}).values()):
                stepped += entries.values() if isinstance(entries, dict) else [entries]
    return stepped, buffers


def _positions_by_storage(values: list[Any]) -> dict[torch.UntypedStorage, int]:
    """Torch has one object for each storage, which a tensor shares with its views and what was detached from it."""
    found = {}
    for position, each in enumerate(values):
        if isinstance(each, torch.Tensor):
            try:
                found[parts_of(each)[-1].untyped_storage()] = position
            except (RuntimeError, ValueError):  # A sparse tensor has no storage, and nor has a lazy module's parameter.
                continue
    return found
