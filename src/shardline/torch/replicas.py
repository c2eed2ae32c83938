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
from collections.abc import Container, Mapping
from dataclasses import replace
from typing import Any, NamedTuple
from weakref import WeakSet

import torch
import torch.distributed as dist
from torch.optim import Optimizer

from shardline import InvalidInputError
from shardline.adapter import SMALL_COPY_BYTES, Box, FlatState, LocatedState, shards_in
from shardline.torch.ddp import count_wrappers, parameters_kept_equal
from shardline.torch.insides import store_of
from shardline.torch.overlap import optimizers_within
from shardline.torch.tensors import PLAIN_TYPES, Sharder, identity_of
from shardline.torch.tree import TreeToSave

PATIENCE_SECONDS = 1.0
"""How long a rank waits for the others when it makes an offer. To give up costs only the memory for whole copies."""
_LOOK_SECONDS = 0.002

Optimizers = list[tuple[str, Optimizer]]
"""Each with the name of the object that is it, or has it."""


class _Replica(NamedTuple):
    group: dist.ProcessGroup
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
    replica: int
    replicas: int

    @classmethod
    def of(cls, box: Box, group: dist.ProcessGroup) -> "_Entry":
        return cls(box.name, box.dtype, box.shape, group.rank(), group.size())


class _Offers:
    """Counts the offers in the store. A thread does that, since the store's process may be paused."""

    def __init__(self, group: dist.ProcessGroup | None, launch: str) -> None:
        self._group, self._launch, self._sent = group, launch, set[str]()
        self._asking = threading.Thread()
        self.accepted = set[_Entry]()
        self.open: dict[str, list[_Entry]] = {}
        """By their keys in the store, the offers that some ranks have yet to make."""

    def make(self, group: dist.ProcessGroup, entries: list[_Entry]) -> None:
        terms = dist.get_process_group_ranks(group), sorted(each[:3] for each in entries)
        self.open[f"shardline/{self._launch}/replicas/{hashlib.sha256(repr(terms).encode()).hexdigest()}"] = entries

    def ask(self, seconds: float) -> None:
        """Wait up to this long for all open offers to be accepted."""
        if self.open and not self._asking.is_alive():
            self._asking = threading.Thread(target=self._count, args=(time.monotonic() + seconds,), daemon=True)
            with contextlib.suppress(RuntimeError):  # The system gives no thread.
                self._asking.start()
                self._asking.join(seconds)

    def _count(self, deadline: float) -> None:
        with contextlib.suppress(RuntimeError, ValueError):  # The store has gone, so whole copies are staged.
            while group := self._group or dist.group.WORLD:
                for key, entries in self.open.copy().items():
                    is_new = key not in self._sent
                    self._sent.add(key)  # To count twice would speak for another rank.
                    if store_of(group).add(key, int(is_new)) == entries[0].replicas:
                        self.accepted.update(entries)
                        del self.open[key]
                if not self.open or time.monotonic() > deadline:
                    return
                time.sleep(_LOOK_SECONDS)


class DdpReplicas:
    """One Checkpointer's. `launch` is a name that its ranks share with no others."""

    def __init__(self, group: dist.ProcessGroup | None, launch: str, may_differ: Container[str], stall_limit: float):
        self._group, self._may_differ, self._offers = group, may_differ, _Offers(group, launch)
        self._patience = min(PATIENCE_SECONDS, stall_limit / 4)
        self._offered = set[_Entry]()
        self._entries: dict[str, tuple[_Entry, object]] = {}
        """The last offered entry of each name, with its origin."""
        self._optimizers: WeakSet[Optimizer] = WeakSet()
        self._last: tuple[object, list[Box]] = None, []

    def declare(self, tree: TreeToSave, state: LocatedState) -> None:
        """Change the boxes of a state that is about to be saved or prepared, and add any stand-ins."""
        if not (count_wrappers() or self._entries):
            return
        if self._last[0] != self._evidence(tree, state):
            found = self._find(tree.ordinary, optimizers := _optimizers_in(tree.objects))
            self._optimizers.update(each for _, each in optimizers)
            self._offer(found, state.sources.boxes)
            self._last = self._evidence(tree, state), _declared(state.sources.boxes, found, self._offers.accepted)
        self._offers.ask(0)
        state.sources.boxes = self._last[1].copy()
        if not self._entries.keys() <= tree.ordinary.keys():
            self._stand_in(tree, state)

    def expected(self, tree: TreeToSave, state: LocatedState) -> LocatedState:
        """Declare the replicas with no offer. That gives the size for an arena, and must never be saved."""
        state.sources.boxes = _declared(
            state.sources.boxes, self._find(tree.ordinary, _optimizers_in(tree.objects)), None
        )
        return state

    def expected_after_restore(
        self, flat: Mapping[str, Any], tensors: Mapping[str, torch.Tensor], objects: Mapping[str, Any]
    ) -> Mapping[str, Any]:
        """The same for the Shards that a restore has filled. It may have made the moments, so those go by name."""
        known = self._known(_optimizers_in(objects))
        groups = {name: each.group for name, each in self._find(tensors, []).items()}
        for prefix, group in {f"{each.optimizer}.": each.group for each in known if each.optimizer}.items():
            groups |= {name: group for name in flat if name.startswith(prefix) and name not in groups}
        return {**flat} | {
            name: [replace(each, replica=group.rank(), replicas=group.size()) for each in shards]
            for name, group in groups.items()
            if (shards := shards_in(flat.get(name)))
        }

    def _evidence(self, tree: TreeToSave, state: LocatedState) -> object:
        pointers = [tensor.data_ptr() for name in self._entries if (tensor := tree.ordinary.get(name)) is not None]
        return state.sources.boxes, pointers, count_wrappers(), len(self._offers.accepted)

    def _known(self, optimizers: Optimizers) -> list[_Replica]:
        """Return the parameters, and their moments in these optimizers."""
        parameters = {id(each): _Replica(group, each, id(each)) for each, group in parameters_kept_equal(self._group)}
        moments = [
            _Replica(parameters[id(parameter)].group, moment, (id(parameter), id(optimizer), key), name)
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
        for box in boxes:
            if (replica := found.get(box.name)) and _is_whole(box):
                self._entries[box.name] = (entry := _Entry.of(box, replica.group)), replica.origin
                if entry not in self._offered:
                    self._offered.add(entry)
                    offers[replica.group, replica.optimizer].append(entry)
        is_hopeful = bool(offers) and not self._offers.open  # To wait has not been in vain so far.
        for (group, _), entries in offers.items():
            self._offers.make(group, entries)
        self._offers.ask(self._patience * is_hopeful)

    def _stand_in(self, tree: TreeToSave, state: LocatedState) -> None:
        taken = {box.name for box in (*state.sources.boxes, *state.scalars.boxes)} | state.keys() | tree.tensors.keys()
        known = {each.origin: each.tensor for each in self._known([("", each) for each in self._optimizers])}
        for name, ((*_, replica, replicas), origin) in self._entries.items():
            if name not in taken and origin in known:
                with contextlib.suppress(InvalidInputError):  # Its memory has been freed.
                    flat = FlatState({name: Sharder().shards(name, known[origin])})
                    boxes = [box._replace(replica=replica, replicas=replicas, stands_in=True) for box in flat.boxes]
                    state.sources.add(boxes, flat.arrays)
                    state.may_change |= {name}  # The program does not know that it must leave this alone.


def _declared(boxes: list[Box], found: dict[str, _Replica], accepted: set[_Entry] | None) -> list[Box]:
    def declared(box: Box) -> Box:
        if (replica := found.get(box.name)) and _is_whole(box):
            entry = _Entry.of(box, replica.group)
            if accepted is None or entry in accepted:
                return box._replace(replica=entry.replica, replicas=entry.replicas)
        return box

    return list(map(declared, boxes))


def _is_whole(box: Box) -> bool:
    return box.replicas == 1 and box.shape == box.global_shape


def _is_worth_it(tensor: Any) -> bool:
    """The leader plans smaller copies in bundles, which is cheaper for it."""
    return type(tensor) in PLAIN_TYPES and tensor.layout == torch.strided and tensor.nbytes >= SMALL_COPY_BYTES


def _place_of(tensor: torch.Tensor) -> object:
    return identity_of(tensor), tensor.shape, tensor.stride(), tensor.dtype


def _optimizers_in(objects: Mapping[str, Any]) -> Optimizers:
    """A ZeroRedundancyOptimizer has another share on each rank, so it is left out."""
    found: Optimizers = []
    for name, owner in objects.items():
        optimizers = [each for each in (owner, *optimizers_within(owner)) if isinstance(each, Optimizer)]
        if all(type(each).__name__ != "ZeroRedundancyOptimizer" for each in optimizers):
            found += [(name, each) for each in optimizers]
    return found
