"""Declares the parameters that DistributedDataParallel keeps equal, and their moments, as replicas in snapshots.

A rank then stages only its part of each, which is enough only if the other ranks stage theirs. But they may leave the
model out of their states. So a rank first *offers* these entries in the process group's key-value store, and stages
them whole until all ranks of the group have had them in a snapshot. A save always stages them whole, since programs
often make one of a single rank's model, and no rank can know that without waiting.
See journal/declaring-ddp-s-replicas.md.
"""

import contextlib
import hashlib
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Container, Iterator, Mapping
from typing import Any, NamedTuple
from weakref import finalize

import torch
import torch.distributed as dist
from torch.optim import Optimizer

from shardline.adapter import SMALL_COPY_BYTES, Box, LocatedState
from shardline.torch.ddp import count_wrappers, parameters_kept_equal
from shardline.torch.insides import store_of
from shardline.torch.overlap import optimizers_within
from shardline.torch.tensors import PLAIN_TYPES, identity_of
from shardline.torch.tree import TreeToSave

_COUNTING_SECONDS = 60.0
"""How long after a call the offers are still counted, so that the next call knows."""


class _Owner(NamedTuple):
    group: dist.ProcessGroup
    optimizer: str | None = None
    """For a moment, the name of the object that has it."""


class _Offers:
    """Counts the offers in the store. A thread does that, since a snapshot must wait for no other process."""

    def __init__(self, group: dist.ProcessGroup | None, launch: str) -> None:
        self._group, self._launch, self._sent = group, launch, set[str]()
        self._counting, self._stop, self._until = threading.Thread(), threading.Event(), 0.0
        self.made, self.accepted = set[Box](), set[Box]()
        self.open: dict[str, list[Box]] = {}
        """By their keys in the store, the offers that some ranks have yet to make."""

    def make(self, group: dist.ProcessGroup, boxes: list[Box]) -> None:
        terms = self._launch, dist.get_process_group_ranks(group), sorted(box[:3] for box in boxes)
        self.made.update(boxes)
        self.open[f"shardline/replicas/{hashlib.sha256(repr(terms).encode()).hexdigest()}"] = boxes

    def count(self) -> None:
        self._until = time.monotonic() + _COUNTING_SECONDS
        if self.open and not self._counting.is_alive():
            self._counting = threading.Thread(target=self._count, name="shardline-offers", daemon=True)
            with contextlib.suppress(RuntimeError):  # The system gives no thread.
                self._counting.start()

    def close(self) -> None:
        """Python aborts if it ends while a thread is in torch."""
        self._stop.set()
        with contextlib.suppress(RuntimeError):  # It has never started, or is this thread.
            self._counting.join(0.1)

    def _count(self) -> None:
        pause = 0.002
        with contextlib.suppress(RuntimeError, ValueError):  # The store has gone, so whole copies are staged.
            while group := self._group or dist.group.WORLD:
                for key, boxes in self.open.copy().items():
                    store, (box, *_) = store_of(group), boxes
                    is_new = key not in self._sent and store.add(f"{key}/{box.replica}", 1) == 1
                    self._sent.add(key)
                    if store.add(key, int(is_new)) == box.replicas:
                        self.accepted.update(boxes)
                        del self.open[key]
                if not self.open or time.monotonic() > self._until or self._stop.wait(pause := min(1.5 * pause, 1)):
                    return


class DdpReplicas:
    """One Checkpointer's. `launch` is a name that its ranks share with no others."""

    def __init__(self, group: dist.ProcessGroup | None, launch: str, may_differ: Container[str]) -> None:
        self._group, self._may_differ, self._offers = group, may_differ, _Offers(group, launch)
        finalize(self, self._offers.close)
        self._names: list[str] = []
        self._last: tuple[object, list[Box]] = None, []

    def declare(self, tree: TreeToSave, may_trust: Callable[[], bool], state: LocatedState) -> None:
        """Change the boxes of a state that is about to be a snapshot."""
        if not (count_wrappers() and may_trust()):
            return
        if self._last[0] != self._evidence(tree, state):
            owners, boxes = self._find(tree), state.sources.boxes
            self._names, declared = list(owners), [_declared(box, owners.get(box.name)) for box in boxes]
            offers: defaultdict[_Owner, list[Box]] = defaultdict(list)  # Each rank may have other moments.
            for box, other in zip(boxes, declared, strict=True):
                if other is not box and other not in self._offers.made:
                    offers[owners[box.name]].append(other)
            for owner, offered in offers.items():
                self._offers.make(owner.group, offered)
            state.may_shrink, evidence = bool(offers), self._evidence(tree, state)
            pairs = zip(boxes, declared, strict=True)
            self._last = evidence, [other if other in self._offers.accepted else box for box, other in pairs]
        self._offers.count()
        state.sources.boxes = self._last[1].copy()

    def _evidence(self, tree: TreeToSave, state: LocatedState) -> object:
        pointers = [tensor.data_ptr() for name in self._names if (tensor := tree.ordinary.get(name)) is not None]
        return state.sources.boxes, pointers, count_wrappers(), len(self._offers.accepted)

    def _find(self, tree: TreeToSave) -> dict[str, _Owner]:
        owned = [(each, _Owner(group)) for each, group in parameters_kept_equal(self._group)]
        groups = {id(each): owner.group for each, owner in owned}
        owned += [
            (moment, _Owner(groups[id(parameter)], name))
            for name, optimizer in _optimizers_in(tree.objects)
            for parameter, entry in getattr(optimizer, "state", {}).items()
            if id(parameter) in groups and isinstance(entry, dict)
            for moment in entry.values()
        ]
        known = {identity_of(tensor): owner for tensor, owner in owned if _is_worth_it(tensor)}
        return {
            name: owner
            for name, tensor in (tree.ordinary.items() if known else ())
            if _is_worth_it(tensor) and (owner := known.get(identity_of(tensor))) and name not in self._may_differ
        }


def _declared(box: Box, owner: _Owner | None) -> Box:
    is_whole = box.replicas == 1 and box.shape == box.global_shape
    return box._replace(replica=owner.group.rank(), replicas=owner.group.size()) if owner and is_whole else box


def _is_worth_it(tensor: Any) -> bool:
    """The leader plans smaller copies in bundles, which is cheaper for it."""
    return type(tensor) in PLAIN_TYPES and tensor.layout == torch.strided and tensor.nbytes >= SMALL_COPY_BYTES


def _optimizers_in(objects: Mapping[str, Any]) -> Iterator[tuple[str, Optimizer]]:
    """A ZeroRedundancyOptimizer has another share on each rank, so it is left out."""
    for name, owner in objects.items():
        optimizers = [each for each in (owner, *optimizers_within(owner)) if isinstance(each, Optimizer)]
        if all(type(each).__name__ != "ZeroRedundancyOptimizer" for each in optimizers):
            yield from ((name, each) for each in optimizers)
