"""States in which every word says which save it is of and where it belongs, without any checksum of the store's."""

import random
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardline import Shard

_TENSORS = 3
_COLUMNS = 1021
_SCRAMBLE = 0x9E3779B97F4A7C15  # odd, so that it can be undone
_UNSCRAMBLE = pow(_SCRAMBLE, -1, 1 << 64)


class Part(NamedTuple):
    shard: Shard
    places: NDArray[np.uint64]


class State:
    """One rank's share of a layout drawn from `seed`: rows, columns or a grid of each tensor, with replicas."""

    def __init__(self, seed: int, rows: int, rank: int, world_size: int) -> None:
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

    def write(self, stamp: int) -> None:
        self.tree["stamp"] = stamp
        for shard, places in self._parts:
            shard.data[...] = (places | np.uint64(stamp << 32)) * np.uint64(_SCRAMBLE)

    def erase(self) -> None:
        self.tree["stamp"] = -1
        for part in self._parts:
            part.shard.data[...] = 0

    def stamps(self) -> list[int]:
        """The least and greatest stamps among the words, with -1 for a word that is out of place."""
        found = {self.tree["stamp"]}
        for shard, places in self._parts:
            words = shard.data * np.uint64(_UNSCRAMBLE)
            stamps = np.where(words & np.uint64(0xFFFFFFFF) == places, (words >> np.uint64(32)).astype(np.int64), -1)
            found |= {int(stamps.min()), int(stamps.max())}
        return sorted(found)


def _divisor(draw: random.Random, number: int) -> int:
    return draw.choice([each for each in range(1, number + 1) if number % each == 0])


def _cut(draw: random.Random, length: int, parts: int) -> list[range]:
    edges = [0, *sorted(draw.sample(range(1, length), parts - 1)), length]
    return [range(edges[part], edges[part + 1]) for part in range(parts)]
