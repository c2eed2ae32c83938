"""Gives an object the plain values of its own role on another layout, and refuses to choose among several."""

import logging
from collections.abc import Container, Iterable, Mapping
from functools import cached_property
from typing import Any, NamedTuple

from torch.nn import Module
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from shardline import InvalidInputError
from shardline.adapter import Template, Tree, ValuesOfRanks, beginnings, digest_of_packed, pack_value
from shardline.torch.comparing import to_compare

log = logging.getLogger("shardline")


class Reader(NamedTuple):
    """What a restore needs to know of its Checkpointer."""

    rank: int
    world_size: int
    may_differ: Container[str]
    is_read_only: bool

    def takes_any_copy(self, name: str) -> bool:
        return any(each in self.may_differ for each in beginnings(name))

    def refuse(self, problem: str, name: str) -> None:
        """An evaluator seldom has the job's size, and cannot save what it gets."""
        if self.is_read_only:
            log.warning("%s This rank gets one rank's value as it was saved.", problem)
            return
        raise InvalidInputError(
            f"{problem} If one rank's value will do, give the Checkpointer `may_differ=[{name!r}]`. Otherwise resume "
            "on the layout that saved it, or leave its object out of the restore. To carry such a state over to "
            "another layout, save it in `Keyed`, or in `PerRank` with a `merge`."
        )


class DifferingValues:
    def __init__(self, template: Template, reader: Reader, held_names: list[str], objects: Mapping[str, Any]) -> None:
        self._objects = objects
        self._pinned, self._saved, self._reader, self._held_names = template.pinned, template.saved, reader, held_names
        self._is_resized = reader.world_size != template.pinned.world_size
        self.undecided: dict[str, list[Any]] = {}
        """The versions of each value that has several."""

    def choose(self, name: str, owner: object) -> None:
        if self._saved.is_own or self._pinned.world_size == 1 or self._reader.takes_any_copy(name):
            return
        own, follows_layers = self._saved.own_values, isinstance(owner, Module | Optimizer | LRScheduler)
        is_loader = isinstance(owner, Iterable) and not follows_layers  # A rank's layers do not say what data it reads.
        if (is_loader and name in own) or not (ranks := self._ranks) or (ranks.has_own_role and name in own):
            return
        versions = ranks.versions(name, of_any_role=is_loader or not (follows_layers or ranks.is_shared or name in own))
        if name in own and not follows_layers:  # It could belong to the rank's number as well as to its layers.
            versions = [own[name], *versions]
        if versions:
            own[name] = versions[0]
        if versions[1:] and len({digest_of_packed(pack_value(to_compare(each))) for each in versions}) > 1:
            self.undecided[name] = versions

    def refuse(self, names: list[str]) -> None:
        if names:
            others = f" So were {len(names) - 1} more, up to {names[-1]!r}." if names[1:] else ""
            self._reader.refuse(
                f"{names[0]!r} was saved with different values by different ranks, and on this layout nothing says "
                f"which belongs to rank {self._reader.rank}.{others}",
                names[0],
            )

    @cached_property
    def _ranks(self) -> ValuesOfRanks | None:
        entries = self._pinned.entries_of_all_ranks()
        if not any(each.values for each in entries):
            return None
        packed = self._pinned.read_aside({name for each in entries for name in each.trees})
        trees = {name: Tree.unpack(data) for name, data in packed.items()}
        has_own = not self._is_resized and len(entries) == self._reader.world_size
        own = entries[self._reader.rank] if has_own else None
        return ValuesOfRanks(
            self._saved.listing, entries, trees, self._held_names, self._objects, (Module, Optimizer), own
        )
