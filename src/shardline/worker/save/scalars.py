"""Saves numbers, strings and tuples of them in bulk.

A trainer may give each parameter its own copy of the optimizer's options. That makes ten thousand plain values, which
are only a dozen different objects. Taken one by one like other values, they would block each save for 0.2 s.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import chain, compress, repeat
from operator import is_, not_
from typing import Any, NamedTuple

import numpy as np

from shardline.format.values import pack_value
from shardline.plan.boxes import EMPTY_LIST, VALUE, Ints, starts_of
from shardline.state.names import same_name_error
from shardline.state.recording import Recorder
from shardline.state.tree import TREES, RankEntry
from shardline.worker.state import AnyCopy, Box, FlatState, PerRank, State, TupleItems, notes_on

SCALAR_TYPES = frozenset((bool, int, float, str, type(None)))
_NO_BOXES: list[object] = []
"""Stands for every empty list."""
_MANY_KEYS = 64
"""The names of a dict with fewer keys are as quick to build as to look up."""


class _Split(NamedTuple):
    """The full names of a branch's scalars and of its other entries, after what those were worked out from."""

    keys: list[str]
    is_scalar: list[bool]
    scalars: list[str]
    others: list[str]


class _Boxes(NamedTuple):
    """The boxes of a state's scalars, after what they were worked out from."""

    names: list[list[str]]
    sizes: list[int]
    """Negative for an empty list."""
    boxes: list[Box]
    name_set: set[str]


class PackedScalars(NamedTuple):
    boxes: list[Box]
    pointers: Ints
    memory: object
    names: list[list[str]]
    values: list[Any]
    """Each different object once."""
    positions: Ints
    """Of each name's value in `values`."""


class Scalars:
    """The scalars of one save. It reuses the names and boxes of the last save's where those still fit.

    A mere pass over ten thousand names takes half a millisecond, so kept lists are shared and never copied or changed.
    """

    def __init__(self, last: "Scalars | None" = None) -> None:
        self._names: list[list[str]] = []
        """A list for each branch."""
        self._values: list[Any] = []
        self._splits: dict[str, _Split] = {}
        """Those of large dicts, by prefix."""
        self._last_splits: dict[str, _Split] = last._splits if last else {}
        self._boxes: _Boxes = last._boxes if last else _Boxes([], [], [], set())

    def take_from(self, prefix: str, branch: Any) -> dict[str, Any]:
        """Take the scalars of a mapping or a sequence, and return its other entries under their full names."""
        is_mapping = type(branch) is dict or isinstance(branch, Mapping)
        # Keys of other types can be equal and still give different names, as 1 and True do.
        if is_mapping and len(branch) >= _MANY_KEYS and set(map(type, branch)) == {str}:
            return self._take_from_large(prefix, list(branch), list(branch.values()))
        names, others = [], {}
        for key, value in branch.items() if is_mapping else enumerate(branch):
            name = f"{prefix}{key}"
            if _is_scalar(value):
                names.append(name)
                self._values.append(value)
            elif name in others:
                raise same_name_error(name)
            else:
                others[name] = value
        if names:
            self._names.append(names)
        return others

    def take_empty_lists(self, entries: dict[str, Any]) -> dict[str, Any]:
        """Return the other entries. A rank may have one for each of the thousands of experts that it does not hold."""
        if names := [name for name, value in entries.items() if type(value) is list and not value]:
            self._names.append(names)
            self._values += repeat(_NO_BOXES, len(names))
            return {name: value for name, value in entries.items() if type(value) is not list or value}
        return entries

    def _take_from_large(self, prefix: str, keys: list[str], values: list[Any]) -> dict[str, Any]:
        types = list(map(type, values))
        within_tuples = chain.from_iterable(compress(values, map(is_, types, repeat(tuple))))
        if SCALAR_TYPES.issuperset(map(type, within_tuples)):  # This is usual, and takes no loop in Python.
            is_scalar = list(map((SCALAR_TYPES | {tuple}).__contains__, types))
        else:
            is_scalar = list(map(_is_scalar, values))
        split = self._last_splits.get(prefix)
        if split is None or (split.keys, split.is_scalar) != (keys, is_scalar):
            names = [prefix + key for key in keys]
            split = _Split(keys, is_scalar, [*compress(names, is_scalar)], [*compress(names, map(not_, is_scalar))])
        self._splits[prefix] = split
        self._names.append(split.scalars)
        self._values += compress(values, is_scalar)
        return dict(zip(split.others, compress(values, map(not_, is_scalar)), strict=True))

    def pack(self, pack_plain: Callable[[str, object], bytes], other_names: Iterable[str]) -> PackedScalars:
        """Pack each different object once. Equal values cannot share their bytes, since 1 == 1.0 and 0.0 == -0.0."""
        ids = np.fromiter(map(id, self._values), np.int64, len(self._values))
        _, firsts, numbers = np.unique(ids, return_index=True, return_inverse=True)
        values = [self._values[position] for position in firsts.tolist()]
        try:
            packed = list(map(pack_value, values))
        except ValueError:  # A string has a lone surrogate. Pack them again to raise the error that has its name.
            for name, value in zip(chain.from_iterable(self._names), self._values, strict=True):
                pack_plain(name, value)
            raise
        memory, lengths = np.frombuffer(b"".join(packed), np.uint8), np.array(list(map(len, packed)), np.int64)
        signed = np.where([value is _NO_BOXES for value in values], -lengths, lengths)
        kept, sizes = self._boxes, signed[numbers].tolist()
        if (kept.names, kept.sizes) != (self._names, sizes):
            names = list(chain.from_iterable(self._names))
            if len(name_set := set(names)) < len(names):
                raise same_name_error(Counter(names).most_common(1)[0][0])
            pairs = zip(names, sizes, strict=True)
            boxes = [Box(name, VALUE if size > 0 else EMPTY_LIST, (), (), (), abs(size)) for name, size in pairs]
            kept = self._boxes = _Boxes(self._names, sizes, boxes, name_set)
        if clashes := kept.name_set.intersection(other_names):
            raise same_name_error(min(clashes))
        return PackedScalars(
            kept.boxes, memory.ctypes.data + starts_of(lengths)[numbers], memory, kept.names, values, numbers
        )


def _is_scalar(value: Any) -> bool:
    return type(value) in SCALAR_TYPES or (type(value) is tuple and SCALAR_TYPES.issuperset(map(type, value)))


class FlatToSave(FlatState):
    """A state's leaves, of which `scalars` takes its own. A restore cannot use this, since it fills no dict."""

    def __init__(self, state: State, scalars: Scalars, recorder: Recorder, last_boxes: list[Box]) -> None:
        self._scalars, self._recorder = scalars, recorder
        super().__init__(state, last_boxes)
        # The names of a flat state say all about it, and an adapter may have added a tree of its own.
        if (len(recorder) > 1 or self.keyed) and TREES not in state:
            trees = recorder.entries(lambda: notes_on(recorder.items()), (self.boxes, self.keyed))
            super()._descend("", tree_entries(trees))
        recorder.release()

    def _descend(self, prefix: str, parent: Any) -> None:
        self._recorder.add(prefix, tuple(parent) if isinstance(parent, TupleItems) else parent)
        super()._descend("", self._scalars.take_empty_lists(self._scalars.take_from(prefix, parent)))


def tree_entries(
    trees: Mapping[str, bytes], values: Sequence[Any] = (), positions: bytes = b"", boxes: bytes | None = None
) -> dict[str, Any]:
    """Return what a rank saves for the parts of its tree. The other arguments are those of `RankEntry`."""
    own = PerRank(RankEntry(tuple(trees), values, positions, boxes).to_save())
    return {name: AnyCopy(data) for name, data in trees.items()} | {TREES: own}
