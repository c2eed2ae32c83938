"""Gives an object the plain values of its own role on another layout, and refuses to choose among several."""

import logging
from collections.abc import Container, Iterable, Mapping
from functools import cached_property
from typing import Any, NamedTuple

from torch import Tensor
from torch.nn import Module
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from shardline import InvalidInputError
from shardline.adapter import Template, Tree, ValuesOfRanks, beginnings, digest_of_packed, pack_value
from shardline.torch.by_name import name_groups, optimizer_of_group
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
    def __init__(
        self,
        template: Template,
        reader: Reader,
        held_names: list[str],
        objects: Mapping[str, Any],
        tensors: Mapping[str, Tensor],
    ) -> None:
        self._objects, self._tensors = objects, tensors
        self._pinned, self._saved, self._reader, self._held_names = template.pinned, template.saved, reader, held_names
        self._is_resized = reader.world_size != template.pinned.world_size
        self.undecided: dict[str, list[Any]] = {}
        """The versions of each value that has several."""
        self.is_unmoved: dict[str, bool] = {}
        """By a scheduler's name, whether it keeps this rank's values though the rank reads what only others saved."""

    def choose(self, name: str, owner: object) -> None:
        if self._saved.is_own or self._pinned.world_size == 1 or self._reader.takes_any_copy(name):
            return
        own, follows_layers = self._saved.own_values, isinstance(owner, Module | Optimizer | LRScheduler)
        is_loader = isinstance(owner, Iterable) and not follows_layers  # A rank's layers do not say what data it reads.
        if (is_loader and name in own) or not (ranks := self._ranks):
            return
        if isinstance(owner, LRScheduler) and name in own:
            scheduler = next(filter(self._objects.__contains__, beginnings(name)))
            if scheduler not in self.is_unmoved:
                self.is_unmoved[scheduler] = self._drives_what_it_did(scheduler, owner)
            if self.is_unmoved[scheduler]:
                return
        if ranks.has_own_role and name in own:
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

    def _drives_what_it_did(self, name: str, scheduler: LRScheduler) -> bool:
        """Whether its optimizer has only parameters that had this rank's schedule. Other modules then do not matter.

        Master copies have no names, so they never pass for parameters that the rank saved.
        """
        own, optimizer, prefix = self._saved.own_values, vars(scheduler).get("optimizer"), f"{name}."
        if not (self._own_entry and isinstance(optimizer, Optimizer)):
            return False
        listing = self._saved.listing
        leaves = {
            part: {listing.new_names[each] for each in tree.leaves() if each in listing.new_names}
            for part, tree in self._trees.items()
        }
        forms = {frozenset(each for each in names if each.startswith(prefix)) for names in leaves.values()}
        if len(forms - {frozenset()}) != 1:  # It would get only the entries that all ranks had.
            return False
        groups = name_groups([each["params"] for each in optimizer.param_groups], self._tensors, self._objects)
        driven = {each for group in groups for names in group.names for each in names}
        saved, rates = set[str]().union(*map(leaves.__getitem__, self._own_entry.trees)), own.get(f"{prefix}_last_lr")
        if not (driven and driven <= saved and isinstance(rates, list) and len(rates) == len(groups)):
            return False
        if keys := {each.split(".")[-2] for each in saved if optimizer_of_group(each)}:
            return keys.issuperset(each.key for each in groups)  # A key has the hash of its group's names.
        # The rank saved no optimizer, so any rank that saved one of the parameters may have trained it.
        parts = {part for part, names in leaves.items() if not driven.isdisjoint(names)}
        savers = [each for each in self._entries if not parts.isdisjoint(each.trees)]
        ranks = ValuesOfRanks(listing, savers, self._trees, (), {}, (), None)
        return not any(ranks.versions(each, of_any_role=True)[1:] for each in saved if each.startswith(prefix))

    @cached_property
    def _entries(self) -> list[Any]:
        return self._pinned.entries_of_all_ranks()

    @cached_property
    def _own_entry(self) -> Any:
        has_own = not self._is_resized and len(self._entries) == self._reader.world_size
        return self._entries[self._reader.rank] if has_own else None

    @cached_property
    def _trees(self) -> dict[str, Tree]:
        packed = self._pinned.read_aside({name for each in self._entries for name in each.trees})
        return {name: Tree.unpack(data) for name, data in packed.items()}

    @cached_property
    def _ranks(self) -> ValuesOfRanks | None:
        if not any(each.values for each in self._entries):
            return None
        listing, layer_types = self._saved.listing, (Module, Optimizer)
        return ValuesOfRanks(
            listing, self._entries, self._trees, self._held_names, self._objects, layer_types, self._own_entry
        )
