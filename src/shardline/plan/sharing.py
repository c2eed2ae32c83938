"""Which host reads each block from storage, when several want it.

A block that one host wants is that host's own affair. The others are dealt out in lots, and each lot has
one home, which reads it once and serves the rest. Any host can be a home, so the load is even however
uneven the demand is.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import groupby, pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardline.limits import BLOCK_BYTES, EXTENT_BLOCKS, MIB, SECTION_BLOCKS, SECTION_BYTES
from shardline.plan.boxes import Ints, Table, expand, product, run_starts, starts_of
from shardline.plan.restore import Pieces

Floats = NDArray[np.float64]

NO_LOT = -1
STRIPS_FRACTION_MAX = 1 / 3
"""A host that wants more than this of some blocks is sent them whole."""

_ADDRESS_MAX = 1 << 50
_SMALL_EXTENT_BYTES = 4 * MIB
_CELL_BYTES = 1 * MIB
"""The grain at which a host tells how much it wants. It is about that of the smallest lots."""
_DENSITY_STEPS = (STRIPS_FRACTION_MAX / 4, STRIPS_FRACTION_MAX)
_TRIPS_MIN = 100
"""Large extents save requests. But a restore that is a few of them would be all start-up and tail."""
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

    def density(self) -> Floats:
        return self.size / (self.stop - self.start)

    def are_sound(self) -> bool:
        edges = np.column_stack([self.start, self.stop]).ravel()
        is_in_range = all(((column >= 0) & (column <= _ADDRESS_MAX)).all() for column in self.columns())
        is_rising = (self.start < self.stop).all() and (np.diff(edges) >= 0).all()
        return bool(is_in_range and is_rising and not (edges % BLOCK_BYTES).any())


@dataclass(frozen=True)
class Lots(Runs):
    """A lot is one or more consecutive rows."""

    number: Ints
    home: Ints
    readers: Ints


class Trip(NamedTuple):
    """An extent that a host fetches. Blocks are numbered within their section."""

    section: int
    wanted: Ints
    lot: int
    """The row of its lot, or `NO_LOT`."""
    extent: Ints
    """What the lot's home reads along with the wanted blocks."""


def no_lots() -> Lots:
    return Lots(*np.zeros((5, 0), np.int64))


def demand_of(pieces: Pieces) -> Wants:
    """In full detail: a run ends wherever the blocks of a piece do. No piece may be empty."""
    start, stop = pieces.address // BLOCK_BYTES * BLOCK_BYTES, -(-pieces.ends() // BLOCK_BYTES) * BLOCK_BYTES
    return _add_up(Wants(start, stop, product(pieces.counts) * pieces.itemsize))


def wants_of(demands: Sequence[Wants]) -> Wants:
    """Sum demands up in few runs. Where much is wanted stays apart from where little is, or a hot spot would hide."""
    demand = _add_up(Wants.concatenate(demands))
    cells = _join(demand, demand.start // _CELL_BYTES)
    return _join(cells, np.searchsorted(_DENSITY_STEPS, cells.density()))


def share_out(hosts: Sequence[Wants]) -> tuple[Lots, list[Ints]]:
    """Return the lots, and for each host the rows of those that it reads from."""
    shared, load = _shared_stretches(Wants.concatenate(hosts))
    if not len(shared):
        return no_lots(), [np.zeros(0, np.int64)] * len(hosts)
    cuts = _even_cuts(shared, load, len(hosts))
    runs, number, read_by_host, size, load = _weigh_lots(shared, cuts, hosts)
    # A lot that is part hot and part cold may be sent whole, and then costs up to three times what was foreseen.
    if (is_heavy := (load > load.sum() / len(hosts)) & (size > BLOCK_BYTES)).any():
        middles = (starts_of(size) + size // (2 * BLOCK_BYTES) * BLOCK_BYTES)[is_heavy]
        runs, number, read_by_host, size, load = _weigh_lots(shared, np.union1d(cuts, middles), hosts)
    home, readers = _deal(load, size, len(hosts)), np.bincount(np.concatenate(read_by_host), minlength=len(size))
    rows = np.bincount(number)
    first_row = starts_of(rows)
    rows_by_host = [expand(first_row[lots], rows[lots])[1] for lots in read_by_host]
    return Lots(runs.start, runs.stop, number, home[number], readers[number]), rows_by_host


def plan_trips(wants: Wants, lots: Lots, rng: np.random.Generator) -> list[Trip]:
    """Every host cuts a lot into the same extents, since it has all of the lot's rows."""
    (_, wanted), (row, in_lots) = _blocks_of(wants), _blocks_of(lots)
    is_wanted = np.isin(in_lots, wanted, assume_unique=True)
    alone = wanted[~np.isin(wanted, in_lots, assume_unique=True)]
    most = EXTENT_BLOCKS
    while most * _TRIPS_MIN > len(wanted) and most * BLOCK_BYTES > _SMALL_EXTENT_BYTES:
        most //= 2
    trips = [(rng.random(), _trip(alone[part], NO_LOT, alone[part])) for part in _extents(alone, 0 * alone, most)]
    # All hosts go through all lots side by side, in random order within a round. So no home is
    # everybody's first, and each extent is asked for by all at about the same time, and can be dropped.
    lot = lots.number[row]
    for _, group in groupby(_extents(in_lots, lot, EXTENT_BLOCKS), lambda part: lot[part.start]):
        parts = list(group)
        for position, part in enumerate(parts):
            if len(blocks := in_lots[part][is_wanted[part]]):
                trips.append(((position + rng.random()) / len(parts), _trip(blocks, row[part.start], in_lots[part])))
    return [trip for _, trip in sorted(trips, key=lambda pair: pair[0])]


def _blocks_of(runs: Runs) -> tuple[Ints, Ints]:
    return expand(runs.start // BLOCK_BYTES, (runs.stop - runs.start) // BLOCK_BYTES)


def _extents(blocks: Ints, lot: Ints, most: int) -> Iterator[slice]:
    firsts = np.flatnonzero(run_starts(lot, blocks // SECTION_BLOCKS)).tolist()
    for first, stop in pairwise([*firsts, len(blocks)]):
        yield from (slice(start, min(start + most, stop)) for start in range(first, stop, most))


def _trip(wanted: Ints, lot: int, extent: Ints) -> Trip:
    return Trip(int(wanted[0]) // SECTION_BLOCKS, wanted % SECTION_BLOCKS, int(lot), extent % SECTION_BLOCKS)


def _overlay(runs: Runs, amounts: Floats) -> tuple[Runs, Floats, Floats]:
    """Cut at the edges of all runs. Return the stretches, how many runs cover each, and the sum of their amounts."""
    edges, position = np.unique(np.concatenate([runs.start, runs.stop]), return_inverse=True)
    covers, sums = (
        np.cumsum(np.bincount(position, np.concatenate([each, -each])), dtype=np.float64)[:-1]
        for each in (np.ones(len(runs)), amounts)
    )
    return Runs(edges[:-1], edges[1:]), covers, sums


def _add_up(overlapping: Wants) -> Wants:
    runs, covers, density = _overlay(overlapping, overlapping.density())
    size = np.round(np.maximum(density, 0) * (runs.stop - runs.start)).astype(np.int64)
    return Wants(runs.start, runs.stop, size)[covers > 0]


def _join(wants: Wants, kind: Ints) -> Wants:
    """Make one run of neighbours that touch and are of a kind."""
    is_first = run_starts(kind)
    is_first[1:] |= wants.start[1:] > wants.stop[:-1]
    size = np.add.reduceat(wants.size, np.flatnonzero(is_first))
    return Wants(wants.start[is_first], wants.stop[np.roll(is_first, -1)], size)


def _fraction_sent(density: Floats) -> Floats:
    return np.where(density > STRIPS_FRACTION_MAX, 1, density)


def _shared_stretches(wants: Wants) -> tuple[Runs, Ints]:
    """Return the stretches worth sharing, and about how many bytes serving each of them moves."""
    stretches, readers, demand = _overlay(wants, _fraction_sent(wants.density()))
    lengths = stretches.stop - stretches.start
    is_shared = readers > 1
    island = np.cumsum(run_starts(is_shared.astype(np.int64))) - 1
    rereads = np.bincount(island, np.maximum(readers - 1, 0) * lengths)
    cheapest = np.argsort(rereads, kind="stable")
    affordable = cheapest[np.cumsum(rereads[cheapest]) <= _REREAD_FRACTION * lengths[readers > 0].sum()]
    is_shared &= ~np.isin(island, affordable)
    return stretches[is_shared], ((1 + demand) * lengths).astype(np.int64)[is_shared]


def _even_cuts(shared: Runs, load: Ints, hosts: int) -> Ints:
    """Where to cut so that no lot is large in bytes or in load. Positions count along the stretches laid end to end."""
    position, loads = (np.concatenate([[0], np.cumsum(each)]) for each in (shared.stop - shared.start, load))
    count = hosts * int(np.clip(position[-1] // (hosts * _SMALL_EXTENT_BYTES), *_LOTS_PER_HOST))
    weight = position / position[-1] + loads / loads[-1]
    cuts: Floats = np.interp(np.linspace(0, 2, count + 1), weight, position)
    return np.round(cuts / BLOCK_BYTES).astype(np.int64) * BLOCK_BYTES


def _cut_into_lots(shared: Runs, cuts: Ints) -> tuple[Runs, Ints]:
    position = np.concatenate([[0], np.cumsum(shared.stop - shared.start)])
    gaps = position[1:-1][shared.start[1:] != shared.stop[:-1]]
    edges = np.unique(np.concatenate([cuts, gaps]))
    stretch = np.searchsorted(position, edges[:-1], "right") - 1
    start = shared.start[stretch] + edges[:-1] - position[stretch]
    # Runs stay in one lot across a gap if they can go in one request.
    number = np.cumsum(run_starts(np.searchsorted(cuts, edges[:-1], "right"), start // SECTION_BYTES)) - 1
    return Runs(start, start + np.diff(edges)), number


def _weigh_lots(shared: Runs, cuts: Ints, hosts: Sequence[Wants]) -> tuple[Runs, Ints, Sequence[Ints], Ints, Ints]:
    """Return the rows and their lots' numbers, the lots that each host reads from, and each lot's size and load."""
    runs, number = _cut_into_lots(shared, cuts)
    read_by_host, sent_by_host = zip(*(_sent_of_lots(wants, runs, number) for wants in hosts), strict=True)
    size = np.bincount(number, runs.stop - runs.start).astype(np.int64)
    sent = np.bincount(np.concatenate(read_by_host), np.concatenate(sent_by_host), len(size)).astype(np.int64)
    return runs, number, read_by_host, size, size + sent


def _deal(load: Ints, size: Ints, hosts: int) -> Ints:
    """Give each lot, largest first, to the host where it adds least to the imbalance of load and of memory."""
    costs = np.column_stack([load / load.sum(), size / size.sum()])
    totals, homes = np.zeros((hosts, 2)), np.empty(len(costs), np.int64)
    for lot in np.argsort(-costs.sum(axis=1), kind="stable"):
        homes[lot] = home = np.argmin(totals @ costs[lot])
        totals[home] += costs[lot]
    return homes


def _sent_of_lots(wants: Wants, runs: Runs, number: Ints) -> tuple[Ints, Floats]:
    """The lots that a host reads from, and the bytes that it is sent of each: all of a lot in strips, or none."""
    first = np.searchsorted(runs.stop, wants.start, "right")
    want, row = expand(first, np.searchsorted(runs.start, wants.stop) - first)
    lengths = np.minimum(wants.stop[want], runs.stop[row]) - np.maximum(wants.start[want], runs.start[row])
    firsts = np.flatnonzero(run_starts(number[row]))
    touched, wanted = np.add.reduceat(lengths, firsts), np.add.reduceat(lengths * wants.density()[want], firsts)
    return number[row[firsts]], touched * _fraction_sent(wanted / touched)
