"""Which partitions of a snapshot are served by a host that has them in its memory already, and not by their owner.

When rows become columns, all readers together want each byte about once. The holder can send them that as quickly as it
could send the blocks to an owner.
"""

from collections import Counter
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from shardline.plan.boxes import starts_of
from shardline.plan.restore.fetches import FEW_READERS
from shardline.plan.restore.owners import DemandedRuns, Partitions, schedule


def thinly_read(partitions: Partitions, demands: DemandedRuns) -> dict[int, int]:
    """The numbers of those partitions, each with the address of its middle. Other hosts are taken to want as much."""
    if not len(demands):
        return {}
    edges = np.column_stack([demands.start, demands.stop]).ravel()
    before = np.column_stack([starts_of(demands.size), np.cumsum(demands.size)]).ravel()
    wanted = np.interp(partitions.stop, edges, before) - np.interp(partitions.start, edges, before)
    numbers, first, which = np.unique(partitions.number, return_index=True, return_inverse=True)
    lengths, readers = partitions.stop - partitions.start, partitions.readers[first]
    size, sent = np.bincount(which, lengths).astype(np.int64), np.bincount(which, wanted) * readers
    is_thin = (readers > FEW_READERS) & (sent > 0) & (sent <= FEW_READERS * size)
    middle, places = (starts_of(size) + size // 2)[is_thin], starts_of(lengths)
    row = np.searchsorted(places, middle, "right") - 1
    return dict(zip(numbers[is_thin].tolist(), (partitions.start[row] + middle - places[row]).tolist(), strict=True))


def balanced(holders: dict[int, list[str]], partitions: Partitions) -> dict[int, list[str]]:
    """Put a partition's second holder first where that evens the load, as for the partner of a lost host."""
    sizes = np.bincount(partitions.number, partitions.stop - partitions.start).astype(np.int64).tolist()
    chosen, load = dict(holders), Counter[str]()
    for number, hosts in holders.items():
        load[hosts[0]] += sizes[number]
    has_moved = True
    while has_moved:  # Each move lowers the sum of the loads' squares.
        has_moved = False
        for number, hosts in chosen.items():
            if load[hosts[-1]] + sizes[number] < load[hosts[0]]:
                load[hosts[0]] -= sizes[number]
                load[hosts[-1]] += sizes[number]
                chosen[number], has_moved = hosts[::-1], True
    return chosen


def handed_to(holders: dict[int, list[str]], partitions: Partitions, addresses: Sequence[str]) -> Partitions:
    """Make each partition's first holder its owner, and spread each holder's partitions over the restore."""
    seats = {address: seat for seat, address in enumerate(addresses)}
    rows = np.isin(partitions.number, list(holders), kind="table")
    numbers, which = np.unique(partitions.number[rows], return_inverse=True)
    holder = np.array([seats.setdefault(holders[number][0], len(seats)) for number in numbers.tolist()], np.int64)
    size = np.bincount(which, (partitions.stop - partitions.start)[rows]).astype(np.int64)
    owner, due_from, due_until = partitions.owner.copy(), partitions.due_from.copy(), partitions.due_until.copy()
    owner[rows], due_from[rows], due_until[rows] = (column[which] for column in (holder, *schedule(holder, size)))
    return replace(partitions, owner=owner, due_from=due_from, due_until=due_until)
