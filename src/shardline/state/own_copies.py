"""What all ranks have saved of the plain values, of which each stores its own copy. All names are the saved ones."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence, Set
from functools import cached_property
from typing import Any

import numpy as np

from shardline.format.values import pack_value
from shardline.state.tree import RankEntry, Tree

Parts = frozenset[str]
"""Names of the parts of ranks' trees."""


class OwnCopies:
    def __init__(self, trees: Mapping[str, Tree], read_entries: Callable[[], Sequence[RankEntry]]) -> None:
        """The entries grow with the number of ranks, so they are read only if the trees do not tell enough."""
        self.trees, self._read_entries = trees, read_entries
        self._parts = defaultdict[str, list[str]](list)
        """Those that have each value."""
        for part, tree in trees.items():
            for name in tree.own:
                self._parts[name].append(part)
        self._values: dict[bytes, tuple[int, Any]] = {}
        """Each different value with its number, by its bytes."""
        self._versions: dict[frozenset[Parts], dict[str, list[Any]]] = {}

    def versions(self, name: str, beside: Iterable[str] = ()) -> list[Any]:
        """Return the values with different bytes of the ranks that also saved all in `beside`, in order of rank."""
        if name not in self._parts:
            return []
        needs = frozenset(Parts(self._parts.get(each, ())) for each in beside)
        if needs not in self._versions:
            self._versions[needs] = self._versions_of_ranks_with(needs)
        return self._versions[needs].get(name, [])

    def copies(self, name: str) -> list[Any]:
        """Return the value of each rank that saved it, in order of rank."""
        numbers = {part: self.trees[part].own[name] for part in self._parts.get(name, ())}
        found = ((entry, numbers[part]) for entry in self._entries for part in entry.trees if part in numbers)
        return [entry.values[np.frombuffer(entry.positions, "<i4")[number]] for entry, number in found]

    def shares_of(self, names: Set[str]) -> set[frozenset[str]]:
        """Return each choice of these leaves that some rank saved."""
        in_parts = {part: names & set(tree.leaves()) for part, tree in self.trees.items()}
        kinds = {Parts(part for part in entry.trees if in_parts[part]) for entry in self._entries}
        return {frozenset[str]().union(*map(in_parts.__getitem__, parts)) for parts in kinds}

    def _versions_of_ranks_with(self, needs: frozenset[Parts]) -> dict[str, list[Any]]:
        columns = {part: np.array(list(tree.own.values())) for part, tree in self.trees.items() if tree.own}
        rows = defaultdict[str, dict[bytes, None]](dict)
        for entry, numbers in zip(self._entries, self._numbers, strict=True):
            if not any(parts.isdisjoint(entry.trees) for parts in needs):
                row = np.array(numbers, np.int32)[np.frombuffer(entry.positions, "<i4")]
                for part in filter(columns.__contains__, entry.trees):
                    rows[part][row[columns[part]].tobytes()] = None
        found, values = defaultdict[str, dict[int, None]](dict), dict(self._values.values())
        for part, different in rows.items():
            table = np.frombuffer(b"".join(different), np.int32).reshape(len(different), -1)
            for name, column, varies in zip(self.trees[part].own, table.T, (table != table[0]).any(0), strict=True):
                found[name].update(dict.fromkeys(column[: None if varies else 1].tolist()))
        return {name: [values[number] for number in numbers] for name, numbers in found.items()}

    @cached_property
    def _entries(self) -> Sequence[RankEntry]:
        return self._read_entries()

    @cached_property
    def _numbers(self) -> list[list[int]]:
        """Those of each entry's values."""
        known, rows = self._values, (entry.values for entry in self._entries)
        return [[known.setdefault(pack_value(each), (len(known), each))[0] for each in row] for row in rows]
