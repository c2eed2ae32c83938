"""Tensors in columns. The leader plans a million names, and an object for each would cost it seconds."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from itertools import chain, count, starmap
from operator import attrgetter
from typing import Any

import numpy as np

from shardline.plan.boxes import Ints, Mask, Tensor, distinct, padded

Kind = tuple[str, tuple[int, ...]]
"""A dtype and a shape."""


@dataclass(frozen=True, eq=False)
class Tensors(Sequence[Tensor]):
    names: list[str]
    kinds: list[Kind]
    kind: Ints
    """For each name, its position in `kinds`."""

    @classmethod
    def of(cls, tensors: Sequence[Tensor]) -> "Tensors":
        if isinstance(tensors, Tensors):
            return tensors
        return cls(list(map(attrgetter("name"), tensors)), *distinct(map(attrgetter("dtype", "shape"), tensors)))

    def __len__(self) -> int:
        return len(self.names)

    def __getitem__(self, number: Any) -> Any:
        if isinstance(number, slice):
            return Tensors(self.names[number], self.kinds, self.kind[number])
        return Tensor(self.names[number], *self.kinds[self.kind[number]])

    def __iter__(self) -> Iterator[Tensor]:
        dtypes, shapes = zip(*map(self.kinds.__getitem__, self.kind.tolist()), strict=True) if self.names else ((), ())
        return map(Tensor, self.names, dtypes, shapes)

    def take(self, numbers: Ints) -> "Tensors":
        """The result has only the kinds that it uses."""
        is_used = np.bincount(kind := self.kind[numbers]) > 0
        kinds = [self.kinds[each] for each in np.flatnonzero(is_used).tolist()]
        return Tensors(list(map(self.names.__getitem__, numbers.tolist())), kinds, (np.cumsum(is_used) - 1)[kind])

    def marks(self, test: Callable[[Tensor], bool]) -> Mask:
        """The test may not look at the name."""
        passes: Mask = np.array([test(Tensor("", *each)) for each in self.kinds], np.bool_)[self.kind]
        return passes

    def shapes(self, dimensions: int) -> Ints:
        return padded([shape for _, shape in self.kinds], dimensions, 1).take(self.kind, axis=0)


class Numbering:
    """Gives equal tensors one number. Those that share a name and disagree stay apart."""

    def __init__(self) -> None:
        self.characters = 0
        """Of all different names and dtypes."""
        self._names: list[str] = []
        self._kind = np.zeros(0, np.int64)
        self._kinds: dict[Kind, int] = {}
        self._firsts: defaultdict[str | tuple[str, int], int] = defaultdict(count().__next__)
        """By name, and for a later tensor of that name also by its kind."""

    def __len__(self) -> int:
        return len(self._names)

    @property
    def tensors(self) -> Tensors:
        return Tensors(self._names, list(self._kinds), self._kind)

    def add(self, lists: Sequence[Tensors]) -> Ints:
        """Return the numbers of them all in turn."""
        names = list(chain.from_iterable(each.names for each in lists))
        kind = np.concatenate([np.fromiter(starmap(self._kind_of, each.kinds), np.int64)[each.kind] for each in lists])
        numbers = self._numbers_of(names, names, kind)
        if len(odd := np.flatnonzero(self._kind[numbers] != kind)):
            names = [names[each] for each in odd.tolist()]
            numbers[odd] = self._numbers_of(list(zip(names, kind[odd].tolist(), strict=True)), names, kind[odd])
        return numbers

    def _kind_of(self, dtype: str, shape: tuple[int, ...]) -> int:
        if (dtype, shape) not in self._kinds:
            self.characters += len(dtype) + 8 * len(shape)
        return self._kinds.setdefault((dtype, shape), len(self._kinds))

    def _numbers_of(self, keys: Sequence[str | tuple[str, int]], names: list[str], kind: Ints) -> Ints:
        numbers = np.fromiter(map(self._firsts.__getitem__, keys), np.int64, len(keys))
        is_new = numbers > np.maximum.accumulate(np.append(len(self) - 1, numbers))[:-1]
        new = names if is_new.all() else list(map(names.__getitem__, np.flatnonzero(is_new).tolist()))
        self.characters += sum(map(len, new))
        self._names += new
        self._kind = np.append(self._kind, kind[is_new])
        return numbers
