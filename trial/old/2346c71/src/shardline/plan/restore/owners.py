"""Which host reads each block from storage, when several want it.

A block that only one host wants is read by that host. The other blocks are grouped into partitions. Each partition has
an owner (`owner`), which reads it once and serves the other hosts. Any host can be an owner, so the load is even
however uneven the demand is. A host that wants only strips of a partition asks for them all at once. Partitions are
therefore large, so that the number of requests follows the number of partitions and not that of the checkpoint's
sections.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from shardline.limits import BLOCK_BYTES, EXTENT_BYTES, MIB, SECTION_BYTES
from shardline.plan.batches import batched_by_size
from shardline.plan.boxes import Ints, Mask, Table, expand, product, run_starts, starts_of
from shardline.plan.restore.pieces import Pieces

Floats = NDArray[np.float64]

STRIPS_FRACTION_MAX = 1 / 3
"""A host that wants more than this of some blocks is sent them whole."""
ADDRESS_MAX = 1 << 50
SMALL_EXTENT_BYTES = 4 * MIB
PARTITION_BYTES = 1280 * MIB
"""The largest mean size of a partition. An owner caches a few, and 5 TB in strips is 3,840 requests from each host."""
PARTITION_BYTES_MAX = 2 * PARTITION_BYTES + 2 * BLOCK_BYTES
"""Partitions are cut by size and by load together, so one that few hosts want is up to twice the mean."""
WIDE_PARTITION_BYTES_MIN = SECTION_BYTES
"""Partitions that are smaller than this on average do not reach across a gap into the next section."""
DUE_MAX = 1 << 20
"""When a partition is due is counted from 0, the start of the restore, to this."""

_CELL_BYTES = 1 * MIB
"""The grain at which a host reports its demand. It is about the size of the smallest partitions."""
_DENSITY_STEPS = (STRIPS_FRACTION_MAX / 4, STRIPS_FRACTION_MAX)
_PARTITIONS_PER_HOST = (2, 16)
"""More partitions even the load out, above all when an owner is lost, but each is a request from all of its readers."""
_PARTITIONS_WORTHWHILE = 4096
"""The most partitions in one restore, unless they would then be too large, or too few for the hosts."""
_REPLY_BYTES_MIN = 1 * MIB
"""Below about this, a request costs more than its bytes do."""
_RUNS_AT_ONCE = 1 << 20
_SPARSE_RUNS_MAX = 4096
_GAPS_FRACTION = 1 / 16
_OPEN_GAPS_MAX = 1 << 16
"""Beyond this many, gaps between sparse runs are bridged at any cost, since the leader holds all hosts' runs."""
_REREAD_FRACTION = 0.02
"""Neighbours often share just the block at their border. Both read it, up to this fraction of a restore."""
_ISLANDS_MAX = 1 << 14
"""An island is a run of shared blocks. Each is a row of `Partitions`, and a host may be told nearly all the rows."""


@dataclass(frozen=True)
class Runs(Table):
    """Disjoint runs of whole blocks, in order of address."""

    start: Ints
    stop: Ints


@dataclass(frozen=True)
class DemandedRuns(Runs):
    size: Ints
    """The bytes that are really wanted of the run: few, if the host wants only strips."""

    def density(self) -> Floats:
        return self.size / (self.stop - self.start)

    def are_sound(self) -> bool:
        edges = np.column_stack([self.start, self.stop]).ravel()
        is_in_range = all(((column >= 0) & (column <= ADDRESS_MAX)).all() for column in self.columns())
        is_rising = (self.start < self.stop).all() and (np.diff(edges) >= 0).all()
        return bool(is_in_range and is_rising and not (edges % BLOCK_BYTES).any())


@dataclass(frozen=True)
class Partitions(Runs):
    """A partition is one or more consecutive rows, which agree in all but their runs."""

    number: Ints
    owner: Ints
    readers: Ints
    due_from: Ints
    due_until: Ints
    """The part of the restore in which readers should ask for it. One owner's partitions follow each other."""


@dataclass(frozen=True)
class Candidates(Table):
    BY_AXIS = ("hosts",)

    hosts: Ints
    """For each row of some partitions, its owner and then its fallbacks."""


def no_partitions() -> Partitions:
    return Partitions(*np.zeros((7, 0), np.int64))


def demand_of(pieces: Pieces) -> DemandedRuns:
    """Return the exact demand, in which a run ends wherever the blocks of a piece do. No piece may be empty."""
    start, stop = pieces.address // BLOCK_BYTES * BLOCK_BYTES, -(-pieces.ends() // BLOCK_BYTES) * BLOCK_BYTES
    return _add_up([DemandedRuns(start, stop, product(pieces.counts) * pieces.itemsize)])


def demands_of(demands: Sequence[DemandedRuns], full_sections: Ints) -> DemandedRuns:
    """Add the demands up into few runs. Dense and sparse runs are not merged, since that would hide a hot spot.

    `full_sections` are the numbers of those sections that are known to have all of their blocks.
    """
    demand = _close_gaps(_add_up(demands), full_sections)
    cells = _join(demand, demand.start // _CELL_BYTES)
    return _join(cells, np.searchsorted(_DENSITY_STEPS, cells.density()))


def share_out(hosts: Sequence[DemandedRuns]) -> tuple[Partitions, list[Ints]]:
    """Return the partitions, and for each host the rows of those that it reads from."""
    shared, load = _shared_stretches(hosts)
    if not len(shared):
        return no_partitions(), [np.zeros(0, np.int64)] * len(hosts)
    cuts = _even_cuts(shared, load, len(hosts))
    runs, number, read_by_host, size, load = _weigh_partitions(shared, cuts, hosts)
    # A partition that is part hot and part cold may be sent whole, and then costs up to three times what was foreseen.
    if (is_heavy := (load > load.sum() / len(hosts)) & (size > BLOCK_BYTES)).any():
        middles = (starts_of(size) + size // (2 * BLOCK_BYTES) * BLOCK_BYTES)[is_heavy]
        runs, number, read_by_host, size, load = _weigh_partitions(shared, np.union1d(cuts, middles), hosts)
    owner, readers = _assign(load, size, len(hosts)), np.bincount(np.concatenate(read_by_host), minlength=len(size))
    rows = np.bincount(number)
    first_row = starts_of(rows)
    rows_by_host = [expand(first_row[partitions], rows[partitions])[1] for partitions in read_by_host]
    columns = (column[number] for column in (owner, readers, *_schedule(owner, size)))
    return Partitions(runs.start, runs.stop, number, *columns), rows_by_host


def _overlay(tables: Sequence[DemandedRuns], amount: Callable[[Floats], Floats]) -> tuple[Runs, Floats, Floats]:
    """Cut at the edges of all runs. Return the stretches, how many runs cover each, and the sum of their amounts.

    `amount` is given the runs' densities. The tables are taken a few at a time, since they can have millions of runs.
    """
    batches = list(batched_by_size(tables, len, _RUNS_AT_ONCE))
    edges = np.zeros(0, np.int64)
    for batch in batches:
        edges = np.sort(np.concatenate([edges, *(side for each in batch for side in (each.start, each.stop))]))
        edges = edges[run_starts(edges)]
    covers, sums = np.zeros((2, len(edges)))
    for demands in map(DemandedRuns.concatenate, batches):
        amounts = amount(demands.density())
        for sign, position in ((1, np.searchsorted(edges, demands.start)), (-1, np.searchsorted(edges, demands.stop))):
            covers += sign * np.bincount(position, minlength=len(edges))
            sums += sign * np.bincount(position, amounts, len(edges))
    return Runs(edges[:-1], edges[1:]), np.cumsum(covers)[:-1], np.cumsum(sums)[:-1]


def _add_up(overlapping: Sequence[DemandedRuns]) -> DemandedRuns:
    runs, covers, density = _overlay(overlapping, lambda density: density)
    size = np.round(np.maximum(density, 0) * (runs.stop - runs.start)).astype(np.int64)
    return DemandedRuns(runs.start, runs.stop, size)[covers > 0]


def _close_gaps(demands: DemandedRuns, full_sections: Ints) -> DemandedRuns:
    """Bridge small gaps between sparse runs. Reading columns of long rows would otherwise make a run of every chunk."""
    gaps, is_sparse = demands.start[1:] - demands.stop[:-1], demands.density() <= STRIPS_FRACTION_MAX
    rows = np.flatnonzero((gaps > 0) & (gaps <= SECTION_BYTES) & is_sparse[1:] & is_sparse[:-1])
    between = Runs(demands.stop[rows], demands.start[rows + 1])
    rows = rows[_are_surely_stored(between) | np.isin(between.start // SECTION_BYTES, full_sections)]
    rows = rows[np.argsort(gaps[rows], kind="stable")]
    small, budget = (
        gaps[rows][gaps[rows] <= _CELL_BYTES],
        _GAPS_FRACTION * (demands.stop - demands.start)[is_sparse].sum(),
    )
    cheap = np.count_nonzero(np.cumsum(small) <= budget) if len(small) > _SPARSE_RUNS_MAX else 0
    closed = rows[: max(cheap, len(rows) - _OPEN_GAPS_MAX)]
    stop = demands.stop.copy()
    stop[closed] += gaps[closed]
    return DemandedRuns(demands.start, stop, demands.size)


def _are_surely_stored(gaps: Runs) -> Mask:
    """Whether a gap has blocks, given that there is one at its `stop`.

    Each host's share of a save begins a section. So a section may end in addresses at which nothing was stored.
    """
    return np.equal(gaps.start // SECTION_BYTES, gaps.stop // SECTION_BYTES)


def _join(demands: DemandedRuns, kind: Ints) -> DemandedRuns:
    """Make one run of neighbours that touch and are of a kind."""
    is_first = run_starts(kind)
    is_first[1:] |= demands.start[1:] > demands.stop[:-1]
    size = np.add.reduceat(demands.size, np.flatnonzero(is_first))
    return DemandedRuns(demands.start[is_first], demands.stop[np.roll(is_first, -1)], size)


def _fraction_sent(density: Floats) -> Floats:
    return np.where(density > STRIPS_FRACTION_MAX, 1, density)


def _shared_stretches(hosts: Sequence[DemandedRuns]) -> tuple[Runs, Ints]:
    """Return the stretches worth sharing, and about how many bytes serving each of them moves."""
    stretches, readers, demand = _overlay(hosts, _fraction_sent)
    lengths = stretches.stop - stretches.start
    is_shared = readers > 1
    island = np.cumsum(run_starts(is_shared.astype(np.int64))) - 1
    rereads = np.bincount(island, np.maximum(readers - 1, 0) * lengths)
    cheapest = np.argsort(rereads, kind="stable")
    affordable = cheapest[np.cumsum(rereads[cheapest]) <= _REREAD_FRACTION * lengths[readers > 0].sum()]
    is_shared &= ~np.isin(island, affordable)
    is_shared = _join_islands(is_shared, lengths, (readers > 0) | _are_surely_stored(stretches))
    return stretches[is_shared], ((1 + demand) * lengths).astype(np.int64)[is_shared]


def _join_islands(is_shared: Mask, lengths: Ints, is_stored: Mask) -> Mask:
    """Share the shortest gaps between islands too, until few islands are left.

    When every host wants a thin slice of every chunk, the borders between the slices are millions of islands. Leaving
    them to each of their readers would multiply the reads from storage. This way the gaps merely pass through an owner.
    """
    firsts = np.flatnonzero(run_starts(is_shared.astype(np.int64)))
    if (excess := np.count_nonzero(is_shared[firsts]) - _ISLANDS_MAX) <= 0:
        return is_shared
    is_taken = is_shared[firsts]
    gaps = 1 + np.flatnonzero((~is_taken & np.logical_and.reduceat(is_stored, firsts))[1:-1])
    is_taken[gaps[np.argsort(np.add.reduceat(lengths, firsts)[gaps], kind="stable")[:excess]]] = True
    return np.repeat(is_taken, np.diff(firsts, append=len(is_shared)))


def _even_cuts(shared: Runs, load: Ints, hosts: int) -> Ints:
    """Return cuts that keep each partition small in bytes and in load, as offsets in the stretches laid end to end."""
    position, loads = (np.concatenate([[0], np.cumsum(each)]) for each in (shared.stop - shared.start, load))
    size, sent_to_each = int(position[-1]), int(loads[-1] - position[-1]) // hosts
    worthwhile = min(size // SMALL_EXTENT_BYTES, sent_to_each // _REPLY_BYTES_MIN, _PARTITIONS_WORTHWHILE) // hosts
    count = hosts * max(int(np.clip(worthwhile, *_PARTITIONS_PER_HOST)), -(-size // (hosts * PARTITION_BYTES)))
    weight = position / position[-1] + loads / loads[-1]
    cuts: Floats = np.interp(np.linspace(0, 2, count + 1), weight, position)
    return np.round(cuts / BLOCK_BYTES).astype(np.int64) * BLOCK_BYTES


def _cut_into_partitions(shared: Runs, cuts: Ints) -> tuple[Runs, Ints]:
    position = np.concatenate([[0], np.cumsum(shared.stop - shared.start)])
    gaps = position[1:-1][shared.start[1:] != shared.stop[:-1]]
    edges = np.unique(np.concatenate([cuts, gaps]))
    stretch = np.searchsorted(position, edges[:-1], "right") - 1
    start = shared.start[stretch] + edges[:-1] - position[stretch]
    # Small partitions are also cut at the end of each section. That adds few requests, and helps to even the load.
    are_small = position[-1] < (len(cuts) - 1) * WIDE_PARTITION_BYTES_MIN
    number = np.cumsum(run_starts(np.searchsorted(cuts, edges[:-1], "right"), start // SECTION_BYTES * are_small)) - 1
    return Runs(start, start + np.diff(edges)), number


def _weigh_partitions(
    shared: Runs, cuts: Ints, hosts: Sequence[DemandedRuns]
) -> tuple[Runs, Ints, Sequence[Ints], Ints, Ints]:
    """Return the runs, each run's partition, each host's partitions to read, and each partition's size and load."""
    runs, number = _cut_into_partitions(shared, cuts)
    read_by_host, sent_by_host = zip(*(_sent_of_partitions(demands, runs, number) for demands in hosts), strict=True)
    size = np.bincount(number, runs.stop - runs.start).astype(np.int64)
    sent = np.bincount(np.concatenate(read_by_host), np.concatenate(sent_by_host), len(size)).astype(np.int64)
    return runs, number, read_by_host, size, size + sent


def _assign(load: Ints, size: Ints, hosts: int) -> Ints:
    """Give each partition, largest first, to the host where it adds least to the imbalance of load and of memory."""
    costs = np.column_stack([load / load.sum(), size / size.sum()])
    totals, owners = np.zeros((hosts, 2)), np.empty(len(costs), np.int64)
    for partition in np.argsort(-costs.sum(axis=1), kind="stable"):
        owners[partition] = owner = np.argmin(totals @ costs[partition])
        totals[owner] += costs[partition]
    return owners


def _schedule(owner: Ints, size: Ints) -> tuple[Ints, Ints]:
    """Spread each owner's partitions over the restore, one after the other and by their sizes."""
    order, share = np.argsort(owner, kind="stable"), np.bincount(owner, size).astype(np.int64)
    before = np.empty_like(size)
    before[order] = starts_of(size[order]) - starts_of(share)[owner[order]]
    due_from, due_until = (np.round(each / share[owner] * DUE_MAX).astype(np.int64) for each in (before, before + size))
    return due_from, due_until


def _sent_of_partitions(demands: DemandedRuns, runs: Runs, number: Ints) -> tuple[Ints, Floats]:
    """The partitions that a host reads from, and how many bytes of each `plan_fetches` will ask for."""
    first = np.searchsorted(runs.stop, demands.start, "right")
    demand, row = expand(first, np.searchsorted(runs.start, demands.stop) - first)
    lengths = np.minimum(demands.stop[demand], runs.stop[row]) - np.maximum(demands.start[demand], runs.start[row])
    firsts = np.flatnonzero(run_starts(number[row]))
    density = demands.density()[demand]
    touched, wanted, sent = (np.add.reduceat(lengths * each, firsts) for each in (1, density, _fraction_sent(density)))
    return number[row[firsts]], np.where(touched > EXTENT_BYTES, sent, touched * _fraction_sent(wanted / touched))
