"""Finds an object's plain values for a rank that has saved none in its present role.

Each rank saves its own copy of those. A rank's role is the set of arrays that it has, such as a stage's layers.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import cache
from itertools import combinations
from typing import Any

import numpy as np

from shardline.format.values import pack_value
from shardline.state.names import Listing, beginnings
from shardline.state.tree import RankEntry, Tree

Role = frozenset[str]


class ValuesOfRanks:
    def __init__(
        self,
        listing: Listing,
        entries: Sequence[RankEntry],
        trees: Mapping[str, Tree],
        held_names: Iterable[str],
        objects: Mapping[str, object],
        layer_types: tuple[type, ...],
        own: RankEntry | None,
    ) -> None:
        """`own` is what the rank of this number saved, if the world size is the same."""
        new_names = listing.new_names
        arrays = {each.name for each in listing.under("") if each.is_array}
        in_parts = {
            part: frozenset(arrays.intersection(map(new_names.get, tree.leaves()))) for part, tree in trees.items()
        }
        joined = cache(Role().union)
        roles = [joined(*map(in_parts.__getitem__, entry.trees)) for entry in entries]
        held = frozenset(arrays.intersection(held_names))
        own_role = joined(*map(in_parts.__getitem__, own.trees)) if own else None
        if own_role and _only_reads_besides(held, own_role, objects, layer_types):
            held &= own_role
        self._akin = _akin(held, set(roles))
        self.is_shared = sum(map(self._akin.__contains__, roles)) > len(self._akin)
        """Whether several ranks had one of those roles, so that a value on which they agree is not just one rank's."""
        self.has_own_role = own_role in self._akin and all(_are_alike(*pair) for pair in combinations(self._akin, 2))
        """Whether the rank only has more or less than it saved, and nothing of another stage."""
        self._values: dict[int, Any] = {}
        self._saved = defaultdict[str, dict[Role, set[int]]](dict)
        """For each name, the keys in `_values` of what the ranks of each role saved."""
        numbers, rows = dict[bytes, int](), defaultdict[tuple[str, Role], set[bytes]](set)
        columns = {part: np.array(list(tree.own.values())) for part, tree in trees.items() if tree.own}
        for entry, role in zip(entries, roles, strict=True):
            keys = [numbers.setdefault(pack_value(each), len(numbers)) for each in entry.values]
            self._values.update(zip(keys, entry.values, strict=True))
            row = np.array(keys, np.int32)[np.frombuffer(entry.positions, "<i4")]
            for part in filter(columns.__contains__, entry.trees):
                rows[part, role].add(row[columns[part]].tobytes())
        for (part, role), versions in rows.items():
            table = np.frombuffer(b"".join(versions), np.int32).reshape(len(versions), -1)
            for name, column, varies in zip(trees[part].own, table.T, (table != table[0]).any(0), strict=True):
                if name in new_names:
                    self._saved[new_names[name]].setdefault(role, set()).update(
                        column[: None if varies else 1].tolist()
                    )

    def versions(self, name: str, of_any_role: bool) -> list[Any]:
        """Return the different values that the ranks saved whose arrays this one has now."""
        saved = self._saved.get(name, {})
        akin = [keys for role, keys in saved.items() if role in self._akin and not of_any_role]
        return [self._values[key] for key in sorted(set[int]().union(*akin or saved.values()))]


def _are_alike(left: Role, right: Role) -> bool:
    """One rank of a stage may save something besides."""
    return left <= right or right <= left


def _only_reads_besides(held: Role, saved: Role, objects: Mapping[str, object], layer_types: tuple[type, ...]) -> bool:
    """Whether the rank has no new layer.

    A layer is beside the rank's others, in place of one, in an object like theirs, or in one of `layer_types`.
    """
    kinds = (*layer_types, *{type(objects[each]) for name in saved for each in beginnings(name) if each in objects})
    layers = {name for name, each in objects.items() if isinstance(each, kinds)}
    entries = {name.partition(".")[0] for name in saved}
    if held.isdisjoint(saved) or any(
        each in entries or each in layers for name in held - saved for each in beginnings(name)
    ):
        return False
    return all(any(each in objects for each in beginnings(name)) for name in saved - held)  # a new optimizer is empty


def _akin(held: Role, roles: set[Role]) -> set[Role]:
    wider = {held, *filter(held.issubset, roles)}
    alike = {role for role in roles if role in wider or any(map(role.issubset, wider))}
    rest = held.difference(*alike, held.intersection(*roles))
    return alike | {role for role in roles if not rest.isdisjoint(role)}
