"""One rank's part in a restore with `broadcast`.

Every collective follows a vote that all ranks have passed, with nothing between the two that could fail on one alone.
"""

import math
from collections.abc import Mapping
from typing import Any

import numpy as np
import torch
import torch.distributed as dist

from shardline import InvalidInputError, Pinned, RestoreOptions, RestoreReport, Shard, Typed
from shardline.adapter import Contents, FlatState, Tensor
from shardline.torch.broadcast.boxes import Wanted, part_of, wanted_in
from shardline.torch.broadcast.census import Census, digest
from shardline.torch.broadcast.ring import Courier, Ring
from shardline.torch.broadcast.shares import Shares
from shardline.torch.broadcast.votes import Votes
from shardline.torch.group import fastest_device


class Broadcast:
    def __init__(self, group: dist.ProcessGroup, votes: Votes, host: str) -> None:
        self._group, self.votes, self._host = group, votes, host
        self._device = torch.device(fastest_device(group))
        self._census = Census(group, self._device)

    def read(
        self,
        pinned: Pinned,
        state: dict[str, Any],
        contents: Contents,
        of_values: Mapping[str, Any],
        options: RestoreOptions,
    ) -> RestoreReport:
        """Do what `Pinned.fill_from_any_copy` does."""
        flat = FlatState(state)
        wanted, saved = wanted_in(flat, contents), [each for each in pinned.listed if each.is_array]
        hosts = self._meet(pinned, len(saved))
        rings = self._find_rings(self._wanted_twice(wanted, contents, saved), hosts)
        courier = Courier(self._group, self._device, rings)
        own = state | (shares := self._own_shares(flat, rings))
        with pinned.filling(flat.arrays):
            # It returns only once the step is certain. Until then all ranks may fall back, and meet again.
            report = pinned.fill_from_any_copy(own, of_values, **options)
            self.votes.agree()
            courier.run()
            self.votes.agree()  # One rank's error looks like damage to the others.
            courier.check()
            self.votes.agree()
        state.update((name, value) for name, value in own.items() if name not in shares)
        return report

    def _meet(self, pinned: Pinned, tensors: int) -> list[int]:
        """Wait until all ranks are about to read this step, and return a number for each one's host."""
        while True:
            self.votes.agree()
            hosts, rounds, numbers, serials, counts = self._census.gathered(
                digest(self._host), pinned.pin.round, pinned.number, pinned.serial, tensors
            )
            if pinned.pin.round < rounds.max():
                pinned.settle()  # A later rank has heard that the snapshot is lost. This raises, to fall back too.
            elif pinned.pin.round > rounds.min():
                continue
            # Within one restore, some may read a snapshot and others its commit, which has another serial.
            if np.ptp(rounds) or np.ptp(counts) or (np.ptp(numbers) and np.ptp(serials)):
                raise InvalidInputError("The ranks are in different restores. All must call `restore` equally often.")
            return list(hosts)

    def _wanted_twice(self, wanted: list[Wanted], contents: Contents, saved: list[Tensor]) -> list[Wanted]:
        """Leave out the tensors of which all ranks together want no more than there is, as those of FSDP and ZeRO."""
        saved = sorted(saved, key=lambda each: each.name)
        rows = {each.name: row for row, each in enumerate(saved)}
        rows_of = [list({rows[contents.saved_name(box.name)] for box in each.boxes}) for each in wanted]
        items = np.zeros(len(saved), np.int64)
        for each, its_rows in zip(wanted, rows_of, strict=True):
            items[its_rows] += math.prod(each.array.shape)
        is_replicated = self._census.summed(items) > [math.prod(each.shape) for each in saved]
        return [each for each, its_rows in zip(wanted, rows_of, strict=True) if is_replicated[its_rows].any()]

    def _find_rings(self, wanted: list[Wanted], hosts: list[int]) -> list[Ring]:
        by_key, rings = {digest(each.content): each for each in wanted}, []
        for ranks, keys in self._census.holders(sorted(by_key)).items():
            if len(ranks) > 1:
                # In order of name, as they are stored. The ranks of one host then fetch parts of the same tensors.
                own = sorted(map(by_key.__getitem__, keys), key=lambda each: each.content)
                boxes = [(each.array.shape, each.array.itemsize) for each in own]
                rings.append(Ring(ranks, own, Shares(boxes, [hosts[rank] for rank in ranks])))
        return rings

    def _own_shares(self, flat: FlatState, rings: list[Ring]) -> dict[str, list[Shard]]:
        """Return what this rank reads of each name that has a box in a ring."""
        in_rings = {number for ring in rings for each in ring.wanted for number in each.numbers}
        shares: dict[str, list[Shard]] = {flat.boxes[number].name: [] for number in in_rings}
        for number, (box, array) in enumerate(zip(flat.boxes, flat.arrays, strict=True)):
            if number not in in_rings and box.name in shares:
                data = Typed(array, box.dtype) if isinstance(array, np.ndarray) else array
                shares[box.name].append(Shard(data, box.global_shape, box.offset))
            elif number in in_rings and box.shape:  # An empty box still has its dtype and shape checked.
                shares[box.name].append(part_of(box, array, nothing := (0,) * len(box.shape), nothing))
        for ring in rings:
            stretch = ring.shares.stretches[ring.ranks.index(self._group.rank())]
            for number, start, stop, _ in ring.shares.items_in(stretch):
                for name, shard in ring.wanted[number].shards(start, stop):
                    shares[name].append(shard)
        return shares
