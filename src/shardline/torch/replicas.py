"""Declares the parameters that DistributedDataParallel keeps equal, and their moments, as replicas.

A rank then stages only its part of each, which is right only if the other ranks stage theirs. But they may have left
the model out of their states. So a rank first *offers* these entries in the process group's key-value store, and stages
them whole until all ranks of the group have made the same offer. An offer lasts: a rank that later leaves such an entry
out still stages its part, as a *stand-in*, which the plan uses only if another rank declares that entry.
See journal/declaring-ddp-s-replicas.md.
"""

import contextlib
import hashlib
import threading
import time
from collections import defaultdict
from collections.abc import Container, Iterator, Mapping
from dataclasses import replace
from typing import Any, NamedTuple
from weakref import WeakSet, finalize

import torch
import torch.distributed as dist
from torch.optim import Optimizer

from shardline import DeviceArray, InvalidInputError, Typed
from shardline.adapter import SMALL_COPY_BYTES, Box, FlatState, LocatedState, shards_in
from shardline.torch.ddp import count_wrappers, parameters_kept_equal
from shardline.torch.insides import store_of
from shardline.torch.overlap import optimizers_within
from shardline.torch.tensors import PLAIN_TYPES, Sharder, data_of, identity_of
from shardline.torch.tree import TreeToSave

PREPARE_SECONDS = 1.0
"""How long `prepare` waits for the other ranks' offers. To give up costs only the memory for whole copies."""
_COUNTING_SECONDS = 60.0
"""How long after a call the offers are still counted, so that the next call knows."""

Optimizers = list[tuple[str, Optimizer]]
"""Each with the name of the object that is it, or has it."""


class _Replica(NamedTuple):
    group: dist.ProcessGroup
    wrapper: int
    """Its number, which tells two models apart if ranks give them one name."""
    tensor: torch.Tensor
    """The module's or the optimizer's own, which outlives an entry of a `state_dict()`."""
    origin: object
    """Finds it again. A reference would keep its memory, and even a weak one makes `swap_tensors` fail."""
    optimizer: str | None = None
    """For a moment, the name of the object that has it."""


class _Entry(NamedTuple):
    name: str
    dtype: str
    shape: tuple[int, ...]
    wrapper: int
    replica: int
    replicas: int

    @classmethod
    def of(cls, box: Box, held: _Replica) -> "_Entry":
        return cls(box.name, box.dtype, box.shape, held.wrapper, held.group.rank(), held.group.size())


class _Offers:
    """Counts the offers in the store. A thread does that, since a save must wait for no other process."""

    def __init__(self, group: dist.ProcessGroup | None, launch: str) -> None:
        self._group, self._launch, self._sent = group, launch, set[str]()
        self._counting, self._stop, self._until = threading.Thread(), threading.Event(), 0.0
        self.accepted = set[_Entry]()
        self.open: dict[str, list[_Entry]] = {}
        """By their keys in the store, the offers that some ranks have yet to make."""

    def make(self, group: dist.ProcessGroup, entries: list[_Entry]) -> None:
        terms = dist.get_process_group_ranks(group), sorted(each[:4] for each in entries)
        self.open[f"shardline/{self._launch}/replicas/{hashlib.sha256(repr(terms).encode()).hexdigest()}"] = entries

    def count(self) -> None:
        self._until = time.monotonic() + _COUNTING_SECONDS
        if self.open and not self._counting.is_alive():
            self._counting = threading.Thread(target=self._count, name="shardline-offers", daemon=True)
            with contextlib.suppress(RuntimeError):  # The system gives no thread.
                self._counting.start()

    def wait(self, seconds: float) -> None:
        with contextlib.suppress(RuntimeError):  # It has never started, or is this thread.
            self._counting.join(seconds)

    def close(self) -> None:
        """Python aborts if it ends while a thread is in torch."""
        self._stop.set()
        self.wait(0.1)

    def _count(self) -> None:
        pause = 0.002
        with contextlib.suppress(RuntimeError, ValueError):  # The store has gone, so whole copies are staged.
            while group := self._group or dist.group.WORLD:
                for key, entries in self.open.copy().items():
                    is_new = key not in self._sent
                    self._sent.add(key)  # To count twice would speak for another rank.
                    if store_of(group).add(key, int(is_new)) == entries[0].replicas:
                        self.accepted.update(entries)
                        del self.open[key]
                if not self.open or time.monotonic() > self._until or self._stop.wait(pause := min(1.5 * pause, 1)):
                    return


class DdpReplicas:
    """One Checkpointer's. `launch` is a name that its ranks share with no others."""

    def __init__(self, group: dist.ProcessGroup | None, launch: str, may_differ: Container[str]) -> None:
        self._group, self._may_differ, self._offers = group, may_differ, _Offers(group, launch)
        self._waits = False
        finalize(self, self._offers.close)
        self._offered, self._offered_by_last_call = set[_Entry](), 0
        self._entries: dict[str, tuple[_Entry, object]] = {}
        """The entry that each name is offered for, with its origin. It stays while that tensor lives."""
        self._optimizers: WeakSet[Optimizer] = WeakSet()
        self._last: tuple[object, list[Box]] = None, []

    def declare(self, tree: TreeToSave, state: LocatedState) -> None:
        """Change the boxes of a state that is about to be saved or prepared, and add any stand-ins."""
        if not (count_wrappers() or self._entries):
            return
        if self._waits or self._last[0] != self._evidence(tree, state):
            found = self._find(tree.ordinary, optimizers := _optimizers_in(tree.objects))
            self._optimizers.update(each for _, each in optimizers)
            self._offer(found, state.sources.boxes)
            self._offers.wait(PREPARE_SECONDS * self._waits)
            is_new, self._offered_by_last_call = len(self._offered) > self._offered_by_last_call, len(self._offered)
            state.may_shrink = is_new and bool(self._offers.open)
            self._last = self._evidence(tree, state), self._declared(state.sources.boxes, found, self._offers.accepted)
        self._offers.count()
        state.sources.boxes = self._last[1].copy()
        if not self._entries.keys() <= tree.ordinary.keys():
            self._stand_in(tree, state)

    @contextlib.contextmanager
    def waiting(self) -> Iterator[None]:
        """Within this, `declare` gives the other ranks a moment to make the open offers."""
        try:
            self._waits = True
            yield
        finally:
            self._waits = False

    def offer_fresh(self, tree: TreeToSave, state: LocatedState) -> LocatedState:
        """Return the state as if its offers were accepted. That gives the size for an arena, and must not be saved."""
        self._offer(found := self._find(tree.ordinary, []), state.sources.boxes)
        state.sources.boxes = self._declared(state.sources.boxes, found, self._offered)
        return state

    def offer_restored(self, flat: Mapping[str, Any], objects: Mapping[str, Any]) -> Mapping[str, Any]:
        """The same for the Shards that a restore has filled."""
        optimizers = _optimizers_in(objects)
        self._optimizers.update(each for _, each in optimizers)
        known = {}
        for each in self._known(optimizers):
            with contextlib.suppress(InvalidInputError):  # Its memory has been freed.
                known[_memory_of(data_of("", each.tensor))] = each
        found = {
            name: replica
            for name, entry in (flat.items() if known else ())
            if isinstance(entry, list) and len(shards := shards_in(entry) or []) == 1 and name not in self._may_differ
            if (replica := known.get(_memory_of(shards[0].data)))
        }
        self._offer(found, FlatState({name: flat[name] for name in found}).boxes)
        return {**flat} | {
            name: [replace(each, replica=held.group.rank(), replicas=held.group.size()) for each in flat[name]]
            for name, held in found.items()
        }

    def _evidence(self, tree: TreeToSave, state: LocatedState) -> object:
        pointers = [tensor.data_ptr() for name in self._entries if (tensor := tree.ordinary.get(name)) is not None]
        return state.sources.boxes, pointers, count_wrappers(), len(self._offers.accepted)

    def _known(self, optimizers: Optimizers) -> list[_Replica]:
        """Return the parameters, and their moments in these optimizers."""
        parameters = {
            id(each): _Replica(group, number, each, id(each))
            for each, group, number in parameters_kept_equal(self._group)
        }
        moments = [
            _Replica(*parameters[id(parameter)][:2], moment, (id(parameter), id(optimizer), key), name)
            for name, optimizer in (optimizers if parameters else ())
            for parameter, entry in getattr(optimizer, "state", {}).items()
            if id(parameter) in parameters and isinstance(entry, dict)
            for key, moment in entry.items()
        ]
        return [each for each in (*parameters.values(), *moments) if _is_worth_it(each.tensor)]

    def _find(self, tensors: Mapping[str, torch.Tensor], optimizers: Optimizers) -> dict[str, _Replica]:
        known = {_place_of(each.tensor): each for each in self._known(optimizers)}
        return {
            name: replica
            for name, tensor in (tensors.items() if known else ())
            if _is_worth_it(tensor) and (replica := known.get(_place_of(tensor))) and name not in self._may_differ
        }

    def _offer(self, found: dict[str, _Replica], boxes: list[Box]) -> None:
        """The parameters are offered apart from the moments, of which each rank may have others."""
        offers: defaultdict[tuple[dist.ProcessGroup, str | None], list[_Entry]] = defaultdict(list)
        alive = self._alive()
        for box in boxes:
            if (replica := found.get(box.name)) and _is_whole(box) and not self._entry_for(box, replica):
                _, origin = self._entries.get(box.name, (None, None))
                if origin != replica.origin and origin in alive:
                    continue  # A stand-in could not know which of two tensors the others mean.
                self._entries[box.name] = (entry := _Entry.of(box, replica)), replica.origin
                if entry not in self._offered:
                    self._offered.add(entry)
                    offers[replica.group, replica.optimizer].append(entry)
        for (group, _), entries in offers.items():
            self._offers.make(group, entries)
        self._offers.count()

    def _alive(self) -> dict[object, torch.Tensor]:
        return {each.origin: each.tensor for each in self._known([("", each) for each in self._optimizers])}

    def _entry_for(self, box: Box, replica: _Replica) -> _Entry | None:
        """Return the entry that was offered for this very tensor. It may have a new wrapper by now."""
        entry, origin = self._entries.get(box.name, (None, None))
        is_same = (
            entry and origin == replica.origin and entry == _Entry.of(box, replica)._replace(wrapper=entry.wrapper)
        )
        return entry if is_same and _is_whole(box) else None

    def _declared(self, boxes: list[Box], found: dict[str, _Replica], accepted: Container[_Entry]) -> list[Box]:
        entries = (self._entry_for(box, found[box.name]) if box.name in found else None for box in boxes)
        return [
            box._replace(replica=entry.replica, replicas=entry.replicas) if entry and entry in accepted else box
            for box, entry in zip(boxes, entries, strict=True)
        ]

    def _stand_in(self, tree: TreeToSave, state: LocatedState) -> None:
        taken = {box.name for box in (*state.sources.boxes, *state.scalars.boxes)} | state.keys() | tree.tensors.keys()
        known = self._alive()
        for name, ((*_, replica, replicas), origin) in self._entries.items():
            if name not in taken and origin in known:
                with contextlib.suppress(InvalidInputError):  # Its memory has been freed.
                    flat = FlatState({name: Sharder().shards(name, known[origin])})
                    boxes = [box._replace(replica=replica, replicas=replicas, stands_in=True) for box in flat.boxes]
                    state.sources.add(boxes, flat.arrays)
                    state.may_change |= {name}  # The program does not know that it must leave this alone.


def _is_whole(box: Box) -> bool:
    return box.replicas == 1 and box.shape == box.global_shape


def _is_worth_it(tensor: Any) -> bool:
    """The leader plans smaller copies in bundles, which is cheaper for it."""
    return type(tensor) in PLAIN_TYPES and tensor.layout == torch.strided and tensor.nbytes >= SMALL_COPY_BYTES


def _place_of(tensor: torch.Tensor) -> object:
    return identity_of(tensor), tensor.shape, tensor.stride(), tensor.dtype


def _memory_of(data: Any) -> object:
    if isinstance(data, Typed):
        return data.array.ctypes.data, data.array.shape, data.array.strides, data.dtype
    return (data.identity(), data.shape, data.dtype) if isinstance(data, DeviceArray) else None


def _optimizers_in(objects: Mapping[str, Any]) -> Optimizers:
    """A ZeroRedundancyOptimizer has another share on each rank, so it is left out."""
    found: Optimizers = []
    for name, owner in objects.items():
        optimizers = [each for each in (owner, *optimizers_within(owner)) if isinstance(each, Optimizer)]
        if all(type(each).__name__ != "ZeroRedundancyOptimizer" for each in optimizers):
            found += [(name, each) for each in optimizers]
    return found
