"""Finds out which ranks want the same boxes. A plain tensor does not say so, and a DTensor only within its mesh."""

from collections import defaultdict
from collections.abc import Sequence
from hashlib import blake2b

import numpy as np
import torch
import torch.distributed as dist
from numpy.typing import NDArray

Ints = NDArray[np.int64]


def digest(value: object) -> int:
    """Equal on all ranks, and small enough for a tensor."""
    return int.from_bytes(blake2b(ascii(value).encode(), digest_size=8).digest()) >> 1


class Census:
    """Every method is a collective."""

    def __init__(self, group: dist.ProcessGroup, device: torch.device) -> None:
        self._group, self._device = group, device

    def summed(self, numbers: Ints) -> Ints:
        tensor = torch.tensor(numbers, device=self._device)
        if numbers.size:
            dist.all_reduce(tensor, group=self._group)
        return tensor.cpu().numpy()

    def gathered(self, *numbers: int) -> Ints:
        """Return a row for each number, with every rank's."""
        rows = np.zeros((len(numbers), self._group.size()), np.int64)
        rows[:, self._group.rank()] = numbers
        return self.summed(rows)

    def holders(self, keys: Sequence[int]) -> dict[tuple[int, ...], list[int]]:
        """Group this rank's keys, which are in order, by the ranks that have them.

        Of the ranks with equal keys only the first sends them, so more replicas cost next to nothing more.
        """
        digests, counts = self.gathered(digest(list(keys)), len(keys))
        _, firsts, kinds = np.unique(digests, return_index=True, return_inverse=True)
        kind_of_key = np.repeat(np.arange(len(firsts)), counts[firsts])
        everybody_s = np.zeros(len(kind_of_key), np.int64)
        if (rank := self._group.rank()) in firsts:
            everybody_s[kind_of_key == kinds[rank]] = keys
        everybody_s = self.summed(everybody_s)
        found = np.flatnonzero(np.isin(everybody_s, keys))
        found = found[np.argsort(everybody_s[found], kind="stable")]
        by_kinds = defaultdict(list)
        runs = np.split(kind_of_key[found], np.searchsorted(everybody_s[found], keys))[1:]
        for key, its_kinds in zip(keys, runs, strict=True):
            by_kinds[tuple(its_kinds.tolist())].append(key)
        return {tuple(np.flatnonzero(np.isin(kinds, each)).tolist()): own for each, own in by_kinds.items()}
