"""Plans restores of about 5 TB from 2,048 writers, and checks them against a plain search of the stored chunks."""

from collections import Counter
from collections.abc import Iterator
from functools import partial
from itertools import islice
from typing import NamedTuple

import msgspec
import numpy as np
import pytest
from true_size import RANKS_PER_HOST, Llama, Saved, Split, columns, fsdp, fsdp_tp, hsdp, ranks_of, tp_pp_zero

from shardline.agent.restore import peer_server
from shardline.coordinator.launch.owners import answer
from shardline.format.lookup import Lookup
from shardline.format.strips import unpack_strips
from shardline.format.tables import pack_table, unpack_table
from shardline.limits import BLOCK_BYTES, EXTENT_BYTES, JOB_REQUEST_BYTES_MAX, MIB, SECTION_BYTES
from shardline.plan.boxes import Ints
from shardline.plan.layout import Layout
from shardline.plan.restore.overlaps import Overlaps, PlannedFetch, Round
from shardline.plan.restore.owners import ADDRESS_MAX, Candidates, DemandedRuns, Partitions, Runs
from shardline.plan.restore.pieces import Pieces
from shardline.protocol import coordinator_api as api
from shardline.protocol.peer_api import GetBlocks

Item = tuple[int, int, int]
"""A box's row in its layout, and a position in that box."""


class Case(NamedTuple):
    model: Llama
    written: Split
    wanted: Split
    readers: int
    planned_hosts: int | None = None
    """Looking columns up takes seconds for each host. So only this many do, and the others repeat their demands."""


CASES = {
    "363b-pipeline-to-fsdp-tp": Case(Llama(120, 15360, 53760, 1280), tp_pp_zero(8), fsdp_tp, 3072),
    "405b-pipeline-to-fsdp-tp": Case(Llama(112, 16384, 53248, 1024), tp_pp_zero(16), fsdp_tp, 3072),
    "405b-pipeline-to-hsdp": Case(Llama(100, 16384, 53248, 1024), tp_pp_zero(4), hsdp, 1536),
    "fsdp-to-columns": Case(Llama(114, 16384, 49152, 1024), fsdp, columns, 1536, 1),
    "fsdp-tp-to-columns": Case(Llama(28, 32768, 106496, 2048), fsdp_tp, columns, 3072, 1),
}


def assert_are_stored(saved: Saved, runs: Runs) -> None:
    sizes = np.array([share.size for share in saved.plan.assignments])
    ends = np.cumsum(-(-sizes // SECTION_BYTES)) * SECTION_BYTES
    hole_starts = ends - -sizes % SECTION_BYTES // BLOCK_BYTES * BLOCK_BYTES
    hole_starts, hole_stops = np.append(hole_starts[hole_starts < ends], ends[-1]), ends[hole_starts < ends]
    assert (runs.stop <= hole_starts[np.searchsorted(hole_stops, runs.start, "right")]).all()


def search(saved: Saved, layout: Layout) -> dict[Item, int]:
    """Choose items at random and at the corners of boxes, and find the address of each."""
    rng, boxes, chunks, found = np.random.default_rng(0), layout.boxes, saved.plan.chunks, {}
    for box in rng.choice(len(boxes), 32).tolist():
        own = chunks[chunks.tensor == saved.plan.tensors.index(layout.tensors[boxes.tensor[box]])]
        for item in (boxes.lo[box], boxes.hi[box] - 1, rng.integers(boxes.lo[box], boxes.hi[box])):
            (chunk,) = np.flatnonzero(((own.lo <= item) & (item < own.hi)).all(axis=1))
            position = np.ravel_multi_index(tuple(item - own.lo[chunk]), tuple(own.hi[chunk] - own.lo[chunk]))
            row, column = (item - boxes.lo[box]).tolist()
            found[box, row, column] = int(own.address[chunk] + position * own.itemsize[chunk])
    return found


def bytes_sent(planned: PlannedFetch) -> Iterator[Ints]:
    """Yield the address in the save of the first byte of each item of a reply of strips, in order."""
    assert planned.strips is not None
    for run, address, _, counts, strides in zip(*(each.tolist() for each in planned.strips.columns()), strict=True):
        items = np.add.outer(np.arange(counts[0]) * strides[0], np.arange(counts[1]) * strides[1]).ravel() + address
        yield items[(planned.fetch.runs[run][0] <= items) & (items < planned.fetch.runs[run][1])]


def address_in_save(planned: PlannedFetch, place: int) -> int:
    """The address of the item at that place in a reply of strips."""
    assert planned.strips is not None
    for itemsize, items in zip(planned.strips.itemsize.tolist(), bytes_sent(planned), strict=True):
        if place < itemsize * len(items):
            return int(items[place // itemsize])
        place -= itemsize * len(items)
    raise AssertionError("the reply is too short")


def deliveries(each: Round, pieces: Pieces, items: list[Item]) -> Iterator[tuple[Item, int]]:
    """Yield each of the items that the round fills, with the address that its bytes come from."""
    pieces = pieces[np.isin(pieces.box, [box for box, *_ in items])]
    for item in items:
        inside = np.array(item[1:]) - pieces.offset
        for row in np.flatnonzero((pieces.box == item[0]) & ((inside >= 0) & (inside < pieces.counts)).all(axis=1)):
            address = int(pieces.address[row] + inside[row] @ pieces.strides[row])
            for planned in each.fetches:
                place = 0
                for start, stop in planned.ranges:
                    if start <= address < stop:
                        yield (
                            item,
                            address if address < ADDRESS_MAX else address_in_save(planned, place + address - start),
                        )
                    place += stop - start


def check_host(
    saved: Saved, found: tuple[Lookup, Overlaps], demand: api.Demand, owners: api.Owners, reader: int, layout: Layout
) -> None:
    (lookup, overlaps), expected, delivered = found, search(saved, layout), Counter[tuple[Item, int]]()
    fetcher, fetches = saved.fetches(demand, overlaps, owners)
    for each in overlaps.rounds(fetches, fetcher.is_from_peer):
        delivered.update(deliveries(each, next(islice(lookup.by_reader(each.pieces), reader, None)), list(expected)))
        assert max(planned.size for planned in each.fetches) <= EXTENT_BYTES
        for planned in each.fetches[::16]:
            request = fetcher._request_for(planned.fetch)
            if planned.strips is not None:
                request.strips = pack_table(planned.strips)
                unpack_strips(request.strips, len(request.wanted))
            encoded = msgspec.msgpack.encode(request)
            assert len(encoded) <= MIB
            peer_server._check(msgspec.msgpack.decode(encoded, type=GetBlocks))
    assert delivered == Counter(expected.items())


@pytest.mark.parametrize("name", CASES)
def test_every_item_comes_once_from_blocks_that_exist_and_every_message_fits(name: str) -> None:
    model, written, wanted, readers, planned_hosts = CASES[name]
    saved, hosts = Saved(model, written, 2048), readers // RANKS_PER_HOST
    size = sum(share.size for share in saved.plan.assignments)
    assert 4.5e12 < size < 5.2e12

    def layouts_of(host: int) -> list[Layout]:
        return [model.layout(wanted(model, rank, readers)) for rank in ranks_of(host)]

    checked = {host: saved.look_up(layouts_of(host)) for host in ([0] if planned_hosts else [0, 77, hosts - 20])}
    runs = []
    for host in range(planned_hosts or hosts):
        demanded = (checked.get(host) or saved.look_up(layouts_of(host)))[1].demands
        assert_are_stored(saved, demanded)
        assert len(demanded) <= 1 << 18  # the leader holds those of all hosts
        runs.append(pack_table(demanded))
    restore = api.RestoreId(api.LaunchId("run", "launch"), 0, readers)
    demands = [api.Demand(restore, [], host, f"host-{host}:1", runs[host % len(runs)], 0) for host in range(hosts)]
    assert max(len(msgspec.msgpack.encode(demand)) for demand in demands) <= JOB_REQUEST_BYTES_MAX

    answers, read = answer(demands), 0
    for host, demand in enumerate(demands):
        assert len(msgspec.msgpack.encode(answers[host])) <= 2 * MIB
        partitions, demanded = (
            unpack_table(Partitions, answers[host].partitions),
            unpack_table(DemandedRuns, runs[host % len(runs)]),
        )
        assert_are_stored(saved, partitions)
        read += bytes_read_by(demand.address, answers[host], partitions, demanded)
    assert read <= 1.03 * size

    for host, found in checked.items():
        reader = (host + 3) % RANKS_PER_HOST
        check_host(saved, found, demands[host], answers[host], reader, layouts_of(host)[reader])


def bytes_read_by(address: str, owners: api.Owners, partitions: Partitions, demanded: Runs) -> int:
    """A host reads from storage the partitions that it owns, and what it wants outside of all partitions."""
    lengths = partitions.stop - partitions.start
    is_own = np.array(owners.addresses)[unpack_table(Candidates, owners.candidates).hosts[:, 0]] == address
    edges, before = np.column_stack([partitions.start, partitions.stop]), np.cumsum(lengths)
    shared_before = partial(np.interp, xp=edges.ravel(), fp=np.column_stack([before - lengths, before]).ravel())
    alone = demanded.stop - demanded.start - (shared_before(demanded.stop) - shared_before(demanded.start))
    return int(lengths[is_own].sum() + alone.sum())
