"""Cuts what a host wants into fetches, each of which is one request. It works on runs, and never lists their blocks."""

import math
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, count, groupby
from random import Random
from typing import NamedTuple

import numpy as np

from shardline.limits import BLOCK_BYTES, EXTENT_BYTES, SECTION_BYTES
from shardline.plan.batches import batched_by_size
from shardline.plan.boxes import Ints
from shardline.plan.restore.owners import (
    DUE_MAX,
    SMALL_EXTENT_BYTES,
    STRIPS_FRACTION_MAX,
    DemandedRuns,
    Floats,
    Partitions,
    Runs,
    first_rows,
    united,
)

BlockRun = tuple[int, int]
"""The addresses from the first to before the second. They are whole blocks."""

NO_PARTITION = -1
FEW_READERS = 3
"""Up to this many hosts may each read the same blocks from a warm cache. If there are more, they ask the owner."""
_FETCHES_MIN, _FETCHES_MIN_IN_A_CROWD = 100, 32
"""Large extents save requests. But a restore that is a few of them would be all start-up and tail."""
_CROWD_RANKS = 256
"""From this many ranks on, hosts outnumber nodes, so the nodes' work for each request limits the restore."""
_WIDE_BYTES_MAX = 2 * SMALL_EXTENT_BYTES
"""Whole blocks of several sections come in one fetch up to this size."""
_STRIPS_BYTES = EXTENT_BYTES * 3 // 4
"""What a fetch's strips are meant to come to. It is an estimate, and a fetch that does not fit is split later."""


class Fetch(NamedTuple):
    """Runs that a host fetches in one go. They lie in one section, unless their partition has many readers."""

    runs: tuple[BlockRun, ...]
    partition: int
    """The first row of its partition, or `NO_PARTITION`."""
    is_sparse: bool = False
    """Whether the assignment of owners assumed that this host would take strips of these runs."""

    @property
    def is_wide(self) -> bool:
        return self.runs[0][0] // SECTION_BYTES != (self.runs[-1][1] - 1) // SECTION_BYTES


class Seat(NamedTuple):
    """A host's place among those that share a restore."""

    host: int = 0
    hosts: int = 1

    def turns_at(self, owners: Ints) -> Floats:
        """When this host asks each owner, as a fraction of a lap. No other host has the same turn at the same owner.

        Neighbours often want the same blocks, so a stride near the golden section puts their turns far apart.
        """
        stride = next(each for each in count(round(0.618 * self.hosts)) if math.gcd(each, self.hosts) == 1)
        return (owners - self.host) * stride % self.hosts / self.hosts


_ALONE = Seat()


class _Wanted(NamedTuple):
    start: int
    stop: int
    density: float


def plan_fetches(
    demands: DemandedRuns, partitions: Partitions, rng: Random, world_size: int = 1, seat: Seat = _ALONE
) -> list[Fetch]:
    """Return the fetches in the order in which to make them.

    All hosts take each owner's partitions in the order in which they are due, so an owner caches only a few at a time.
    They go round the owners in laps, each beginning with itself, so that an owner has one reader at a time.
    """
    most, total = EXTENT_BYTES, (demands.stop - demands.start).sum()
    fewest = _FETCHES_MIN_IN_A_CROWD if world_size >= _CROWD_RANKS else _FETCHES_MIN
    while most * fewest > total and most > SMALL_EXTENT_BYTES:
        most //= 2
    readers, due_from, due_until = (
        partitions.readers.tolist(),
        partitions.due_from.tolist(),
        partitions.due_until.tolist(),
    )
    turns = seat.turns_at(partitions.owner).tolist()
    timed: list[tuple[float, Fetch]] = []
    for partition, rows in _demands_by_partition(demands, partitions):
        if partition == NO_PARTITION:
            parts = [part for section in by_section(_runs_of(rows)) for part in _by_size(section, most)]
            timed += [(rng.random() * DUE_MAX, Fetch(part, partition)) for part in parts]
            continue
        fetches = _cut_partition(partition, rows, may_be_wide=readers[partition] > FEW_READERS)
        step = (due_until[partition] - due_from[partition]) / len(fetches)
        timed += [(due_from[partition] + (n + turns[partition]) * step, fetch) for n, fetch in enumerate(fetches)]
    return [fetch for _, fetch in sorted(timed, key=lambda pair: pair[0])]


def size_of(runs: Iterable[BlockRun]) -> int:
    return sum(stop - start for start, stop in runs)


def by_section(runs: Iterable[BlockRun]) -> Iterator[tuple[BlockRun, ...]]:
    parts = (
        (max(start, section), min(stop, section + SECTION_BYTES))
        for start, stop in runs
        for section in range(start - start % SECTION_BYTES, stop, SECTION_BYTES)
    )
    return (tuple(group) for _, group in groupby(parts, lambda run: run[0] // SECTION_BYTES))


def sections_of(runs: Iterable[BlockRun]) -> list[tuple[int, int]]:
    """The sections that the runs touch, as few ranges of their numbers."""
    return _joined(sorted((start // SECTION_BYTES, -(-stop // SECTION_BYTES)) for start, stop in runs))


class RunSet:
    """The addresses of some runs, which may overlap and come in any order."""

    def __init__(self, runs: Iterable[BlockRun]) -> None:
        self.runs = _joined(sorted(runs))
        """Disjoint, and in order."""

    def covers(self, runs: Iterable[BlockRun]) -> bool:
        rows = ((bisect_right(self.runs, start, key=lambda run: run[0]) - 1, stop) for start, stop in runs)
        return all(row >= 0 and stop <= self.runs[row][1] for row, stop in rows)


def _joined(runs: Iterable[tuple[int, int]]) -> list[tuple[int, int]]:
    joined: list[tuple[int, int]] = []
    for start, stop in runs:
        if joined and start <= joined[-1][1]:
            joined[-1] = joined[-1][0], max(stop, joined[-1][1])
        else:
            joined.append((start, stop))
    return joined


def _runs_of(rows: Iterable[_Wanted]) -> list[BlockRun]:
    return _joined((row.start, row.stop) for row in rows)


def _cut_partition(partition: int, rows: list[_Wanted], may_be_wide: bool) -> list[Fetch]:
    """A small partition is sent all in strips or all in blocks. In a large one, each run goes the way that suits it."""

    def wanted_of(rows: list[_Wanted]) -> int:
        return int(sum((row.stop - row.start) * row.density for row in rows))

    if (size := size_of(_runs_of(rows))) <= EXTENT_BYTES:
        sparse, dense = (rows, []) if wanted_of(rows) <= STRIPS_FRACTION_MAX * size else ([], rows)
    else:
        sparse = [row for row in rows if row.density <= STRIPS_FRACTION_MAX]
        dense = [row for row in rows if row.density > STRIPS_FRACTION_MAX]
    runs, parts = _runs_of(sparse), 1 + wanted_of(sparse) // _STRIPS_BYTES
    most = -(-size_of(runs) // (parts * BLOCK_BYTES)) * BLOCK_BYTES
    fetches = [
        Fetch(part, partition, is_sparse=True) for part in (_by_size(runs, most) if may_be_wide else by_section(runs))
    ]
    together = batched_by_size(by_section(_runs_of(dense)), size_of, min(_WIDE_BYTES_MAX, EXTENT_BYTES) * may_be_wide)
    return sorted(fetches + [Fetch(tuple(_joined(chain(*each))), partition) for each in together])


def _by_size(runs: Sequence[BlockRun], most: int) -> Iterator[tuple[BlockRun, ...]]:
    part, room = list[BlockRun](), most
    for start, stop in runs:
        while stop - start >= room:
            yield (*part, (start, start + room))
            part, room, start = [], most, start + room
        if start < stop:
            part.append((start, stop))
            room -= stop - start
    if part:
        yield tuple(part)


def _demands_by_partition(demands: DemandedRuns, partitions: Partitions) -> Iterator[tuple[int, list[_Wanted]]]:
    """Yield each partition's first row, and what is wanted of it."""
    edges = united(demands.start, demands.stop, partitions.start, partitions.stop)
    is_wanted = (demand := _rows_with(demands, edges[:-1])) >= 0
    start, stop, demand = edges[:-1][is_wanted], edges[1:][is_wanted], demand[is_wanted]
    partition = np.append(first_rows(partitions), NO_PARTITION)[_rows_with(partitions, start)]
    order = np.argsort(partition, kind="stable")
    columns = (each[order].tolist() for each in (partition, start, stop, demands.density()[demand]))
    for first_row, group in groupby(zip(*columns, strict=True), lambda row: row[0]):
        yield first_row, [_Wanted(*row[1:]) for row in group]


def _rows_with(runs: Runs, addresses: Ints) -> Ints:
    """For each address, the row of the run that it is in, or -1."""
    row = np.searchsorted(runs.start, addresses, "right") - 1
    return np.where(addresses < np.append(runs.stop, 0)[row], row, -1)
