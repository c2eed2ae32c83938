"""States in which every word says which save it is of and where it belongs, without any checksum of the store's."""

import random
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardline import Keyed, Shard

_TENSORS = 3
_COLUMNS = 1021
_FLAT_COLUMNS = 61
_KEYS = 4
_PADDING = 0xABCD
_SCRAMBLE = 0x9E3779B97F4A7C15  # odd, so that it can be undone
_UNSCRAMBLE = pow(_SCRAMBLE, -1, 1 << 64)


class Part(NamedTuple):
    shard: Shard
    places: NDArray[np.uint64]


class State:
    """One rank's share of a layout drawn from `seed`: rows, columns or a grid of each tensor, with replicas.

    It also has many tiny entries that every rank holds, some `Keyed` values, and a flat range of one more tensor.
    """

    def __init__(self, seed: int, rows: int, rank: int, world_size: int, may_be_changed: bool = False) -> None:
        """With `may_be_changed`, the state may differ from the saved ones. A restore then needs `self.options`."""
        draw = random.Random(seed)
        self._parts: list[Part] = []
        for tensor in range(_TENSORS):
            down = _divisor(draw, world_size)
            across = _divisor(draw, world_size // down)
            replica, box = divmod(rank, down * across)
            ys, xs = _cut(draw, rows, down)[box // across], _cut(draw, _COLUMNS, across)[box % across]
            places = (np.add.outer((np.array(ys) + tensor * rows) * _COLUMNS, np.array(xs)) + 1).astype(np.uint64)
            data = np.zeros(places.shape, np.uint64, order="F" if draw.random() < 0.3 else "C")
            shard = Shard(data, (rows, _COLUMNS), (ys.start, xs.start), replica, world_size // (down * across))
            self._parts.append(Part(shard, places))
        self.tree: dict[str, Any] = {f"tensor{n}": part.shard for n, part in enumerate(self._parts)} | {"stamp": -1}

        count = 4 + rows // 4
        places = np.arange(3 * count, dtype=np.uint64).reshape(count, 3) + np.uint64(_TENSORS * rows * _COLUMNS + 1)
        self._parts.append(Part(Shard(tiny := np.zeros_like(places), tiny.shape, (0, 0)), places))
        self.tree["tiny"] = {f"array{n}": row for n, row in enumerate(tiny)}
        self.tree["values"] = {f"value{n}": (-1, n) for n in range(count // 4)}
        # With more ranks than keys, some keys have two copies, which differ in size.
        self.tree["keyed"] = [Keyed(key) for key in range(_KEYS) if key % world_size == rank % _KEYS]
        self._filler = "x" * rank
        self._flat = _FlatRange(draw, rows, rank, world_size, may_be_changed and draw.random() < 0.4)
        self.tree[self._flat.name], self.options = self._flat.shards, self._flat.options
        self.erase()

    def write(self, stamp: int) -> None:
        self._write_values(stamp)
        self._flat.write(stamp)
        for shard, places in self._parts:
            shard.data[...] = (places | np.uint64(stamp << 32)) * np.uint64(_SCRAMBLE)

    def erase(self) -> None:
        self._write_values(-1)
        self._flat.data[...] = _PADDING
        for part in self._parts:
            part.shard.data[...] = 0

    def _write_values(self, stamp: int) -> None:
        self.tree["stamp"] = stamp
        self.tree["values"].update({name: (stamp, n) for n, name in enumerate(self.tree["values"])})
        for each in self.tree["keyed"]:
            each.value = stamp, each.key, self._filler

    def stamps(self) -> list[int]:
        """The least and greatest stamps among the words, with -1 for a word that is out of place."""
        found = {self.tree["stamp"], *self._flat.stamps()}
        values = [*enumerate(self.tree["values"].values()), *((each.key, each.value) for each in self.tree["keyed"])]
        found |= {value[0] if value[1] == place else -1 for place, value in values}
        for shard, places in self._parts:
            words = shard.data * np.uint64(_UNSCRAMBLE)
            stamps = np.where(words & np.uint64(0xFFFFFFFF) == places, (words >> np.uint64(32)).astype(np.int64), -1)
            found |= {int(stamps.min()), int(stamps.max())}
        return sorted(found)


class _FlatRange:
    """Its words have 32 bits, so that a restore can cast them. One that is out of place gives a stamp of no save."""

    def __init__(self, draw: random.Random, rows: int, rank: int, world_size: int, is_changed: bool) -> None:
        casts, renames, resizes = (is_changed and draw.random() < 0.6 for _ in range(3))
        self.name = "renamed" if renames else "flat"
        self.options: dict[str, Any] = {"cast": True} if casts else {}
        self.options |= {"rename": {"flat": self.name}} if renames else {}
        self.options |= {"resize": [self.name]} if resizes else {}
        shape = rows + resizes * draw.randint(-2, 2), _FLAT_COLUMNS + resizes * draw.randint(-9, 9)
        items = _cut(draw, shape[0] * shape[1], world_size)[rank]
        ys, xs = np.divmod(np.array(items), shape[1])
        self._is_saved = (ys < rows) & (xs < _FLAT_COLUMNS)
        self._noise = (ys * _FLAT_COLUMNS + xs + 1) * (_SCRAMBLE >> 32) % (1 << 32)
        self.data = np.zeros(len(items), np.int64 if casts else np.uint32)
        self.shards = Shard.flat(self.data, shape, items.start)

    def write(self, stamp: int) -> None:
        self.data[...] = self._noise ^ stamp

    def stamps(self) -> set[int]:
        stamps = (self.data ^ self._noise)[self._is_saved]
        found = {int(stamps.min()), int(stamps.max())} if len(stamps) else set()
        return found if (self.data[~self._is_saved] == _PADDING).all() else {-1}


def _divisor(draw: random.Random, number: int) -> int:
    return draw.choice([each for each in range(1, number + 1) if number % each == 0])


def _cut(draw: random.Random, length: int, parts: int) -> list[range]:
    edges = [0, *sorted(draw.sample(range(1, length), parts - 1)), length]
    return [range(edges[part], edges[part + 1]) for part in range(parts)]
