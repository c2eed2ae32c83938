"""All that a host's boxes have in common with the stored chunks, in bounded memory.

When rows become columns, a host has a piece of every chunk, and may have millions. So only the chunks are kept, and
their pieces are worked out in rounds, for some fetches at a time.

A fetch brings either whole blocks or strips. Strips arrive end to end, so they get addresses of their own, beyond those
of any save. To the workers each strip is then a small chunk like any other.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import chain, pairwise
from typing import NamedTuple

import numpy as np

from shardline.limits import BLOCK_BYTES, EXTENT_BYTES, SECTION_BYTES
from shardline.plan.batches import batched_by_size
from shardline.plan.boxes import Ints, Mask, c_strides, expand, product, run_starts, starts_of
from shardline.plan.index import Listings
from shardline.plan.restore.fetches import Fetch, by_section, size_of
from shardline.plan.restore.owners import ADDRESS_MAX, STRIPS_FRACTION_MAX, DemandedRuns, Runs, demand_of, demands_of
from shardline.plan.restore.pieces import Pieces, WantedBoxes
from shardline.plan.restore.strips import Strips

PIECES_AT_ONCE = 1 << 16
"""About 25 MiB while they are worked on. An ordinary restore has a fifth as many in all."""
COMMON_PARTS_MAX, UNDIVIDED_RUNS_MAX = 4, 64
_BYTES_PER_STRIP = 32
"""The estimated size of one strip's description in a request."""


class PlannedFetch(NamedTuple):
    """A fetch, and the form in which its bytes come."""

    fetch: Fetch
    strips: Strips | None
    ranges: Sequence[tuple[int, int]]
    """The addresses of those bytes, which lie end to end, as the round's pieces know them."""
    size: int


class Round(NamedTuple):
    fetches: list[PlannedFetch]
    pieces: Pieces
    """In order of address."""


@dataclass(frozen=True)
class _Reached(Listings):
    pieces: Ints


class Overlaps:
    def __init__(
        self, wanted: WantedBoxes, weights: Ints, listings: Iterable[Listings], replicas: Ints | None = None
    ) -> None:
        """`listings` are one table or more, and include every bucket that the boxes touch.

        `weights` say how many pieces each piece of a box counts for in a round, and `replicas` how many it declares.
        """
        self._wanted = wanted
        filled, reached, full_sections = np.zeros(len(wanted.boxes), np.int64), [], []
        # The first kind is that of the boxes which declare no replicas.
        kinds = np.unique(np.append(1, filled + 1 if replicas is None else replicas), return_inverse=True)[1][1:]
        kinds = np.minimum(kinds, COMMON_PARTS_MAX)
        by_kind: list[list[DemandedRuns]] = [[] for _ in range(kinds.max(initial=0) + 1)]
        for part in (part for table in listings for part in wanted.select(table, PIECES_AT_ONCE)):
            pieces, row = wanted.find_pieces(part)
            np.add.at(filled, pieces.box, product(pieces.counts))
            counts = np.bincount(row, weights[pieces.box], len(part)).astype(np.int64) * (part.itemsize > 0)
            for kind, demands in enumerate(by_kind):
                demands.append(demand_of(pieces[(pieces.itemsize > 0) & (kinds[pieces.box] == kind)]))
            full_sections.append(_full_sections(part))
            reached.append(_Reached(**vars(part), pieces=counts)[counts > 0].narrowed())
        self.unfilled_boxes = np.flatnonzero(filled != wanted.boxes.volumes())
        self.demands = demands_of(list(chain(*by_kind)), full := np.concatenate(full_sections))
        self.parts = [self.demands]
        """The same for the leader. Those after the first are for declared replicas, so other hosts have them too."""
        is_dense = self.demands.size.sum() > STRIPS_FRACTION_MAX * (self.demands.stop - self.demands.start).sum()
        if len(by_kind) > 1 and len(self.demands) > UNDIVIDED_RUNS_MAX and is_dense:
            own, *common = (demands_of(each, full) for each in by_kind)
            self.parts = [own, *map(_rounded, common)]
        chunks = _Reached.concatenate(reached)
        reached.clear()
        self._chunks = chunks[np.argsort(chunks.address)]
        self._addresses = self._chunks.address.astype(np.int64)
        self._pieces_before = np.concatenate([[0], np.cumsum(self._chunks.pieces, dtype=np.int64)])

    def rounds(self, fetches: Sequence[Fetch], is_from_peer: Callable[[Fetch], bool]) -> Iterator[Round]:
        """Group the fetches, in their order, so that each group has few pieces. Only a peer can send strips."""
        fetches = _narrowed(fetches, self._count_pieces(fetches) > PIECES_AT_ONCE)
        counted = zip(fetches, self._count_pieces(fetches).tolist(), strict=True)
        for batch in batched_by_size(counted, lambda pair: pair[1], PIECES_AT_ONCE):
            some = [fetch for fetch, _ in batch]
            first, stop = self._rows_of(_runs_of(some)[0])
            rows = np.sort(expand(first, stop - first)[1])
            *columns, _ = self._chunks[rows[run_starts(rows)]].as_int64().columns()
            yield _lay_out(some, self._wanted.find_pieces(Listings(*columns))[0].sorted(), is_from_peer)

    def _count_pieces(self, fetches: Sequence[Fetch]) -> Ints:
        runs, fetch = _runs_of(fetches)
        first, stop = self._rows_of(runs)
        return np.bincount(fetch, self._pieces_before[stop] - self._pieces_before[first], len(fetches)).astype(np.int64)

    def _rows_of(self, runs: Runs) -> tuple[Ints, Ints]:
        """For each run, a range of chunks. It begins with the last that starts no later than the run does."""
        address = self._addresses
        last = np.maximum(np.searchsorted(address, runs.start, "right") - 1, 0)
        return np.searchsorted(address, address[last]), np.searchsorted(address, runs.stop)  # one may be listed twice


def _rounded(demands: DemandedRuns) -> DemandedRuns:
    """Round the sizes by up to 5%. Their last digits depend on what else the host has looked up."""
    density = np.exp2(np.round(np.log2(np.maximum(demands.density(), 1e-9)) * 8) / 8)
    return replace(demands, size=(density * (demands.stop - demands.start)).astype(np.int64))


def _full_sections(chunks: Listings) -> Ints:
    """The numbers of the sections in whose last block one of the chunks has a byte."""
    chunks = chunks[chunks.itemsize > 0]
    first = chunks.address // SECTION_BYTES
    stop = (chunks.address + product(chunks.hi - chunks.lo) * chunks.itemsize + BLOCK_BYTES - 1) // SECTION_BYTES
    return expand(first, stop - first)[1]


def _lay_out(block_fetches: list[Fetch], pieces: Pieces, is_from_peer: Callable[[Fetch], bool]) -> Round:
    """Choose between blocks and strips for each fetch. From here on a strip is one piece's bytes within one run."""
    runs, fetch_of_run = _runs_of(block_fetches)
    first = np.searchsorted(np.maximum.accumulate(pieces.ends()), runs.start, "right")
    run, row = expand(first, np.maximum(np.searchsorted(pieces.address, runs.stop) - first, 0))
    found, fetch = pieces[row], fetch_of_run[run]
    run_in_fetch = run - np.searchsorted(fetch_of_run, fetch_of_run)[run]
    strips = Strips(run_in_fetch, found.address, found.itemsize, found.counts, found.strides)
    before, until = strips.bytes_before(runs.start[run]), strips.bytes_before(runs.stop[run])

    # Strips cost more work for each byte, and carry only the owner's checksum, so use them only if they save many
    # bytes. Owners were assigned by an estimate. A fetch that it took as sparse gets twice the limit, since sending
    # whole blocks would triple the load on its owner.
    fraction = STRIPS_FRACTION_MAX * np.array([1 + each.is_sparse for each in block_fetches])
    whole = np.bincount(fetch_of_run, runs.stop - runs.start)
    size, count = (
        np.bincount(fetch, until - before, len(block_fetches)),
        np.bincount(fetch, minlength=len(block_fetches)),
    )
    is_cut = (size <= np.minimum(whole * fraction, EXTENT_BYTES)) & (count * _BYTES_PER_STRIP <= whole / 4)
    is_cut &= np.array([is_from_peer(each) for each in block_fetches]) & (size > 0)
    if (is_too_large := ~is_cut & (whole > EXTENT_BYTES) & np.array([each.is_wide for each in block_fetches])).any():
        return _lay_out(_narrowed(block_fetches, is_too_large), pieces, is_from_peer)

    is_in_blocks = np.zeros(len(pieces), np.bool_)
    is_in_blocks[row[~is_cut[fetch]]] = True
    if not (is_sent := is_cut[fetch] & (until > before)).all():
        found, strips = found[is_sent], strips[is_sent]
        fetch, before, until = fetch[is_sent], before[is_sent], until[is_sent]
    address = ADDRESS_MAX + starts_of(strips.sizes())
    packed = replace(found, address=address, strides=c_strides(found.counts, found.itemsize))
    start, stop = address + before, address + until
    is_first = run_starts(fetch)
    is_first[1:] |= start[1:] > stop[:-1]
    ranges = list(zip(start[is_first].tolist(), stop[np.roll(is_first, -1)].tolist(), strict=True))

    rows, ranges_rows = (_slices_by(each, len(block_fetches)) for each in (fetch, fetch[is_first]))
    fetches = [
        PlannedFetch(each, strips[rows[n]], ranges[ranges_rows[n]], int(size[n]))
        if is_cut[n]
        else PlannedFetch(each, None, each.runs, size_of(each.runs))
        for n, each in enumerate(block_fetches)
    ]
    return Round(fetches, Pieces.concatenate([pieces[is_in_blocks], packed]))


def _narrowed(fetches: Sequence[Fetch], chosen: Mask) -> list[Fetch]:
    """Replace each chosen fetch by one for each of its sections."""
    return [
        fetch._replace(runs=runs)
        for fetch, is_chosen in zip(fetches, chosen.tolist(), strict=True)
        for runs in (by_section(fetch.runs) if is_chosen else [fetch.runs])
    ]


def _runs_of(fetches: Sequence[Fetch]) -> tuple[Runs, Ints]:
    """The fetches' runs in the fetches' order, and the number of each one's fetch."""
    rows = np.array([(*run, number) for number, fetch in enumerate(fetches) for run in fetch.runs], np.int64)
    start, stop, fetch = rows.reshape(-1, 3).T
    return Runs(start, stop), fetch


def _slices_by(sorted_numbers: Ints, count: int) -> list[slice]:
    return [slice(*pair) for pair in pairwise(np.searchsorted(sorted_numbers, np.arange(count + 1)).tolist())]
