"""Which host reads each block from storage, when several want it.

A block that one host wants is that host's own affair. The others are dealt out in lots, and each lot has
one home, which reads it once and serves the rest. Any host can be a home, so the load is even however
uneven the demand is.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from shardline.limits import BLOCK_BYTES, EXTENT_BYTES
from shardline.plan.boxes import Ints, Table, expand, product, run_starts, starts_of
from shardline.plan.restore import Pieces

NO_LOT = -1
STRIPS_FRACTION_MAX = 1 / 3
"""A host that wants more than this of some blocks is sent them whole."""

_LOTS_PER_HOST = (2, 16)
"""More lots even the load out, above all when a home is lost, but each is a request from all of its readers."""
_REREAD_FRACTION = 0.02
"""Neighbours often share just the block at their border. Up to this much of a restore, they both read it."""


@dataclass(frozen=True)
class Runs(Table):
    """Disjoint runs of whole blocks, in order of address."""

    start: Ints
    stop: Ints


@dataclass(frozen=True)
class Wants(Runs):
    size: Ints
    """The bytes that are really wanted of the run: few, if the host wants only strips."""


@dataclass(frozen=True)
class Lots(Runs):
    home: Ints
    readers: Ints


@dataclass(frozen=True)
class Trips(Table):
    """What a host fetches, in order. No trip crosses a lot's edge or a multiple of `EXTENT_BYTES`."""

    start: Ints
    stop: Ints
    lot: Ints


def no_lots() -> Lots:
    return Lots(*np.zeros((4, 0), np.int64))


def wants_of(pieces: Pieces) -> Wants:
    """The pieces must be in order of address."""
    starts = pieces.address // BLOCK_BYTES * BLOCK_BYTES
    stops = np.maximum.accumulate(-(-pieces.ends() // BLOCK_BYTES) * BLOCK_BYTES)
    after_gap = np.ones(len(starts), np.bool_)
    after_gap[1:] = starts[1:] > stops[:-1]
    sizes = np.bincount(np.cumsum(after_gap) - 1, product(pieces.counts) * pieces.itemsize).astype(np.int64)
    return Wants(starts[after_gap], stops[np.roll(after_gap, -1)], sizes)


def share_out(hosts: Sequence[Wants]) -> tuple[Lots, list[Ints]]:
    """Return the lots, and for each host the rows of those that it reads from."""
    shared, load = _shared_stretches(Wants.concatenate(hosts))
    if not len(shared):
        return no_lots(), [np.zeros(0, np.int64)] * len(hosts)
    lots, load = _cut_into_lots(shared, load, len(hosts))
    rows = [np.unique(_overlaps(wants, lots)) for wants in hosts]
    readers = np.bincount(np.concatenate(rows), minlength=len(lots))
    return Lots(lots.start, lots.stop, _deal(load, lots.stop - lots.start, len(hosts)), readers), rows


def share_by_hash(hosts: Sequence[Wants]) -> tuple[Lots, list[Ints]]:
    """The alternative, for comparison: every MiB has a home by its address alone, whoever wants it."""
    wants, size = Wants.concatenate(hosts), 1 << 20
    row, cell = expand(wants.start // size, -(-wants.stop // size) - wants.start // size)
    cells, position = np.unique(cell, return_inverse=True)
    stop = np.zeros(len(cells), np.int64)  # a real one would find the end of a segment in the manifest
    np.maximum.at(stop, position, np.minimum(wants.stop[row], (cell + 1) * size))
    home = (cells * 0.6180339887498949 % 1 * len(hosts)).astype(np.int64)
    lots = Lots(cells * size, stop, home, np.full(len(cells), len(hosts)))
    return lots, [np.unique(_overlaps(each, lots)) for each in hosts]


def plan_trips(wants: Wants, lots: Lots, rng: np.random.Generator) -> Trips:
    _, cells = expand(wants.start // EXTENT_BYTES, -(-wants.stop // EXTENT_BYTES) - wants.start // EXTENT_BYTES)
    edges = np.unique(np.concatenate([wants.start, wants.stop, lots.start, lots.stop, cells * EXTENT_BYTES]))
    run = _containing(wants, edges[:-1])
    start, stop, run = edges[:-1][run >= 0], edges[1:][run >= 0], run[run >= 0]
    lot = _containing(lots, start)
    # One request covers all that is wanted of a lot's extent, gaps and all.
    source = np.where(lot == NO_LOT, ~np.cumsum(run_starts(run, lot)), lot)
    is_first = run_starts(source, start // EXTENT_BYTES)
    trips = Trips(start[is_first], stop[np.roll(is_first, -1)], lot[is_first])
    # All hosts go through all lots side by side, in random order within a round. So no home is
    # everybody's first, and each extent is asked for by all at about the same time, and can be dropped.
    sources = np.cumsum(run_starts(source[is_first])) - 1
    counts = np.bincount(sources)
    progress = (np.arange(len(trips)) - starts_of(counts)[sources] + rng.random(len(trips))) / counts[sources]
    return trips[np.argsort(progress)]


def _shared_stretches(wants: Wants) -> tuple[Runs, Ints]:
    """Return the stretches worth sharing, and the bytes that serving each of them moves."""
    edges, position = np.unique(np.concatenate([wants.start, wants.stop]), return_inverse=True)
    density = wants.size / (wants.stop - wants.start)
    density[density > STRIPS_FRACTION_MAX] = 1
    readers, demand = (
        np.cumsum(np.bincount(position, np.concatenate([each, -each])))[:-1] for each in (np.ones(len(wants)), density)
    )
    stretches, lengths = Runs(edges[:-1], edges[1:]), np.diff(edges)
    is_shared = readers > 1
    island = np.cumsum(run_starts(is_shared.astype(np.int64))) - 1
    rereads = np.bincount(island, np.maximum(readers - 1, 0) * lengths)
    cheapest = np.argsort(rereads, kind="stable")
    affordable = cheapest[np.cumsum(rereads[cheapest]) <= _REREAD_FRACTION * lengths[readers > 0].sum()]
    is_shared &= ~np.isin(island, affordable)
    return stretches[is_shared], ((1 + demand) * lengths).astype(np.int64)[is_shared]


def _cut_into_lots(shared: Runs, load: Ints, hosts: int) -> tuple[Runs, Ints]:
    """Cut so that no lot is large in bytes or in load. Positions count along the stretches laid end to end."""
    position, loads = (np.concatenate([[0], np.cumsum(each)]) for each in (shared.stop - shared.start, load))
    count = hosts * int(np.clip(position[-1] // (hosts * EXTENT_BYTES), *_LOTS_PER_HOST))
    weight = position / position[-1] + loads / loads[-1]
    cuts = np.round(np.interp(np.linspace(0, 2, count + 1), weight, position) / BLOCK_BYTES) * BLOCK_BYTES
    gaps = position[1:-1][shared.start[1:] != shared.stop[:-1]]
    cuts = np.unique(np.concatenate([cuts.astype(np.int64), gaps]))
    stretch = np.searchsorted(position, cuts[:-1], "right") - 1
    start = shared.start[stretch] + cuts[:-1] - position[stretch]
    return Runs(start, start + np.diff(cuts)), np.diff(np.interp(cuts, position, loads)).astype(np.int64)


def _deal(load: Ints, size: Ints, hosts: int) -> Ints:
    """Give each lot, largest first, to the host where it adds least to the imbalance of load and of memory."""
    costs = np.column_stack([load / load.sum(), size / size.sum()])
    totals, homes = np.zeros((hosts, 2)), np.empty(len(costs), np.int64)
    for lot in np.argsort(-costs.sum(axis=1), kind="stable"):
        homes[lot] = home = np.argmin(totals @ costs[lot])
        totals[home] += costs[lot]
    return homes


def _overlaps(runs: Runs, others: Runs) -> Ints:
    first = np.searchsorted(others.stop, runs.start, "right")
    return expand(first, np.searchsorted(others.start, runs.stop) - first)[1]


def _containing(runs: Runs, addresses: Ints) -> Ints:
    """The row of the run that each address is in, or -1."""
    row = np.searchsorted(runs.start, addresses, "right") - 1
    return np.where(addresses < np.append(runs.stop, 0)[row], row, -1)
