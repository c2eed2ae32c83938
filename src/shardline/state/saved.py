"""What a checkpoint's trees say about each name, for one restore."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from functools import cached_property
from itertools import accumulate, chain
from typing import Any

from shardline.state.names import Listing, beginnings, is_outline, prefixes_above
from shardline.state.tree import PLACED, Branch, Note, Tree


class Saved:
    """Has the tree that this rank saved, or else those of all ranks. All names are the new ones, after any `rename`."""

    def __init__(
        self,
        listing: Listing,
        trees: list[Tree],
        own_values: Mapping[str, Any],
        is_own: bool,
        own_boxes: bytes | None = None,
    ) -> None:
        new_names = listing.new_names if listing.may_be_renamed else {}
        self.listing, self.is_own, self.own_boxes = listing, is_own, own_boxes
        listed = new_names if listing.may_be_renamed else listing
        self.own_values = {new_names.get(name, name): value for name, value in own_values.items() if name in listed}
        self.is_exact = any(tree.is_exact for tree in trees)
        self.notes: dict[str, Note] = {}
        self.same: dict[str, str] = {}
        self._trees_with = defaultdict[str, list[Tree]](list)
        """By the prefix of a branch."""
        self._forms: dict[str, list[Branch]] = {}
        for tree in (renamed := list(_renamed(trees, new_names))):
            self.same |= tree.same
            for prefix in tree.branches:
                self._trees_with[prefix].append(tree)
        for tree in reversed(renamed):
            self.notes |= tree.notes
        leaves = {new_names.get(name, name) for name in _leaves_in(trees)} if new_names or is_own else None
        self.leaves = _LeavesOfAll(self._trees_with) if leaves is None else leaves
        self.own_leaves = leaves if is_own and leaves else set()
        # What is one object on one rank need not be on another.
        self.same = {
            name: first for name, first in self.same.items() if len(self.branches(prefixes_above(name)[0])) < 2
        }
        moved = (new for old, new in new_names.items() if old != new and new in self.leaves)
        self._known = (
            self._trees_with.keys() | {prefix for name in moved for prefix in prefixes_above(name)} if is_own else set()
        )
        """The prefixes that a rank's own tree has."""

    def branches(self, prefix: str) -> list[Branch]:
        """The forms in which ranks saved this branch. With none, only the names tell what it had."""
        if prefix in self._trees_with and prefix not in self._forms:
            self._forms[prefix] = [tree.branches[prefix] for tree in self._trees_with[prefix]]
        return self._forms.get(prefix, [])

    def has_leaf(self, name: str) -> bool:
        return name in self.listing and (not self.branches(f"{name}.") or name in self.leaves)

    def is_of_other_ranks(self, name: str) -> bool:
        """Whether this rank's own tree shows that it saved nothing under the name."""
        if not self.is_own or f"{name}." in self._known or not self.leaves.isdisjoint(beginnings(name)):
            return False
        return "" in self._known

    def names_that_may_be_own(self, prefix: str) -> Iterable[str]:
        """Return in order those under the prefix, less some for which `is_entry_of_others` holds."""
        if not (self.is_own and "" in self._known) or not self.leaves.isdisjoint(beginnings(prefix[:-1])):
            return self.listing.each_name_under(prefix)
        own, listing = self._leaves_in_order, self.listing
        own = own[bisect_left(own, prefix) : bisect_left(own, f"{prefix}\U0010ffff")]
        return sorted(
            {*filter(listing.__contains__, own), *(name for x in own for name in listing.each_name_under(f"{x}."))}
        )

    @cached_property
    def _leaves_in_order(self) -> list[str]:
        return sorted(self.own_leaves)

    def is_entry_of_others(self, entry: str, walked: Container[str]) -> bool:
        """Whether this rank's own tree shows that it did not save this entry, whatever it had in that place.

        A leaf is stored under its own name, or else in parts below it. `walked` has the prefixes of the
        state's branches. One that stands where this rank saved a leaf is filled from the entries of others.
        """
        leaf = next(filter(self.leaves.__contains__, beginnings(entry)), None)
        if leaf and (f"{leaf}." in walked or self.notes.get(leaf, ())[:1] == (PLACED,)):
            return False
        return self.is_own and "" in self._known and (leaf is None or (leaf != entry and leaf in self.listing))

    def narrow(self, name: str, forms: list[Branch]) -> None:
        """Forget the other forms that ranks gave this branch."""
        self._forms[f"{name}."] = forms
        self.leaves.discard(name)

    def assume_dict(self, prefix: str, held: Mapping[Any, Any]) -> None:
        """Give a form to a branch that has none, for a caller who knows that it is a dict whose new keys are words."""
        if self.branches(prefix):
            return
        known = {f"{key}": key for key in held}
        paths = (name.removeprefix(prefix) for name in self.listing.names_under(prefix))
        texts = (next((each for each in beginnings(path) if each in known), path.partition(".")[0]) for path in paths)
        keys = dict.fromkeys(known.get(text, text) for text in texts if not is_outline(text))
        traceless = [key for key, item in held.items() if isinstance(item, Mapping) and not item and key not in keys]
        self._forms[prefix] = [Branch({}, (*keys, *traceless))]


class _LeavesOfAll:
    """The leaves of all ranks' trees are too many to list, so this looks only at the branches above a name."""

    def __init__(self, trees_with: Mapping[str, list[Tree]]) -> None:
        self._trees_with = trees_with
        self._found: dict[str, set[str]] = {}
        self._discarded: set[str] = set()

    def __contains__(self, name: str) -> bool:
        prefixes = accumulate((f"{each}." for each in name.split(".")[:-1]), initial="")
        above = reversed([prefix for prefix in prefixes if prefix in self._trees_with])
        return name not in self._discarded and any(name in self._of_branch(prefix) for prefix in above)

    def isdisjoint(self, names: Iterable[str]) -> bool:
        return not any(map(self.__contains__, names))

    def discard(self, name: str) -> None:
        self._discarded.add(name)

    def _of_branch(self, prefix: str) -> set[str]:
        if prefix not in self._found:
            self._found[prefix] = {
                name
                for tree in self._trees_with[prefix]
                for key in tree.branches[prefix].keys
                if (below := f"{(name := f'{prefix}{key}')}.") not in tree.branches
                and not (
                    "" in tree.branches and any("" not in part.branches for part in self._trees_with.get(below, ()))
                )
            }
        return self._found[prefix]


def _leaves_in(trees: list[Tree]) -> Iterable[str]:
    """To the root's part, a branch that has a part of its own looks like a leaf."""
    in_parts = {prefix[:-1] for tree in trees if "" not in tree.branches for prefix in tree.branches}
    return chain.from_iterable(
        set(each.leaves()) - in_parts if "" in each.branches else each.leaves() for each in trees
    )


def _renamed(trees: list[Tree], new_names: Mapping[str, str]) -> Iterator[Tree]:
    """A branch keeps its form if all its leaves have moved together, and no other leaf has moved into it."""
    if not (moved := {old: new for old, new in new_names.items() if old != new}):
        yield from trees
        return
    targets: dict[str, set[str | None]] = {}
    for old, new in new_names.items():
        for prefix in () if is_outline(old) else prefixes_above(old):
            rest = old.removeprefix(prefix)
            targets.setdefault(prefix, set()).add(new.removesuffix(rest) if f".{new}".endswith(f".{rest}") else None)
    entered = {prefix for new in moved.values() for prefix in prefixes_above(f"{new}.")}

    def new_prefix(prefix: str) -> str | None:
        """A branch with no leaves goes where its parent goes."""
        above = next(each for each in prefixes_above(prefix) if each in targets)
        target = next(iter(targets[above])) if len(targets[above]) == 1 else None
        if target is None and above == prefix:
            return None
        new = prefix if target is None else target + prefix.removeprefix(above)
        return None if new == prefix and prefix in entered else new

    def new_name(name: str) -> str | None:
        if name in new_names:
            return new_names[name]
        old = prefixes_above(name)[0]
        return None if (prefix := new_prefix(old)) is None else prefix + name.removeprefix(old)

    def rekeyed(table: Mapping[str, Any], change: Callable[[str], str | None]) -> dict[str, Any]:
        return {key: row for old, row in table.items() if (key := change(old)) is not None}

    for tree in trees:
        yield Tree(rekeyed(tree.branches, new_prefix), rekeyed(tree.notes, new_name), rekeyed(tree.same, new_name))
