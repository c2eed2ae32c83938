"""The planner and the formats against plain NumPy, with no sockets or disks."""

import ctypes
import math
import time
import tracemalloc
from collections.abc import Sequence
from itertools import accumulate
from random import Random
from typing import Any
from unittest import mock

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from layouts import Case, cases, tiling

from shardline import Shard
from shardline.agent.save.host_layout import HostLayout
from shardline.agent.save.sealed import InMemory
from shardline.agent.save.upload import _unpack_bits
from shardline.coordinator.launch.planner import make_plan
from shardline.format.lookup import Lookup
from shardline.format.manifest import Index, build_index
from shardline.format.strips import Cutter
from shardline.format.tables import dump_columns, pack_table
from shardline.limits import MIB, SECTION_BYTES
from shardline.plan.boxes import Boxes, padded
from shardline.plan.layout import THIN_SLICES, Layout, combine, owned_parts, sizes_of
from shardline.plan.restore import overlaps, owners
from shardline.plan.restore.fetches import by_section, plan_fetches
from shardline.plan.restore.overlaps import Overlaps
from shardline.plan.restore.owners import no_partitions, share_out
from shardline.plan.save import plan_save, segment_starts
from shardline.plan.tiling import find_flaw
from shardline.protocol.agent_api import BlocksReady, Placed, PlanId, RestorePlan
from shardline.rpc.host_channel import SharedMemory
from shardline.worker.copy_thread import CopyThread
from shardline.worker.restore.blocks import RestoreTarget
from shardline.worker.save.staging import Stager
from shardline.worker.state import Box, layout_of

COPY_THREAD = CopyThread()


def save_in_memory(states: Sequence[Any]) -> tuple[Index, dict[int, bytes]]:
    """Two ranks to a host. Return the index, and the segments by number."""
    copies = [Stager(rank, len(states), COPY_THREAD).plan(state, step=1) for rank, state in enumerate(states)]
    hosts = [list(range(len(states)))[first : first + 2] for first in range(0, len(states), 2)]
    packings = [HostLayout(ranks, [copies[rank].layout for rank in ranks]) for ranks in hosts]
    plan = make_plan(b"", {packing.digest: packing.layout for packing in packings})
    segments, reports = {}, []
    for ranks, packing, share in zip(hosts, packings, plan.assignments.values(), strict=True):
        arenas = [copies[rank].arena for rank in ranks]
        found = packing.samples([copies[rank].make(time.monotonic() + 600) or b"" for rank in ranks])
        uploads, hashes = (_unpack_bits(each, len(packing)) for each in (share.uploads, share.hashes))
        for rows in packing.batches(hashes):
            packing.add_fingerprints(found, arenas, rows)
        reports.append(packing.report(found))
        part, starts = InMemory(arenas, packing.places(uploads), []), segment_starts(share.size)
        for number, spans in enumerate((part.spans(start, starts.step) for start in starts), share.first_segment):
            segments[number] = b"".join(ctypes.string_at(pointer, size) for pointer, size in spans.tolist())
    assert plan.copy_check.compare(*zip(*reports, strict=True), {}.get) == []
    return plan.page_index, segments


def look_up(index: Index, readers: Sequence[Layout]) -> tuple[Lookup, Overlaps, list[int]]:
    lookup = Lookup(index.root, readers)
    pages = index.root.pages_of_keys(lookup.keys({number: index.pages[number] for number in lookup.tensor_pages()}))
    found = lookup.overlaps([index.pages[number] for number in pages])
    assert not lookup.errors
    return lookup, found, pages


def restore_in_memory(index: Index, segments: dict[int, bytes], states: Sequence[Any], from_peers: bool = False) -> int:
    """All readers are on one host. Return the number of rounds."""
    fillings = [RestoreTarget(state, rank, len(states), 1) for rank, state in enumerate(states)]
    lookup, found, _ = look_up(index, [filling.layout for filling in fillings])
    window = SharedMemory.create("test", SECTION_BYTES)
    partitions = share_out([owners.HostDemand(found.demands)] * 4) if from_peers else no_partitions()
    rounds = list(found.rounds(plan_fetches(found.demands, partitions, Random(0)), lambda _: from_peers))
    for number, (fetches, pieces) in enumerate(rounds):
        for filling, own in zip(fillings, lookup.by_reader(pieces), strict=True):
            filling.begin(RestorePlan(own.counts.shape[1], dump_columns(own), PlanId(0, number)), window)
        for fetch, strips, ranges, _ in fetches:
            parts = [
                (start, memoryview(segments[start // SECTION_BYTES])[start % SECTION_BYTES :][: stop - start])
                for runs in by_section(fetch.runs)
                for start, stop in runs
            ]
            if strips is None:
                data = b"".join(part for _, part in parts)
                window.view[: len(data)] = data
            else:
                Cutter(fetch.runs, strips).cut(parts, window.view)
            offsets = accumulate((stop - start for start, stop in ranges), initial=0)
            fill = BlocksReady([Placed(*addresses, offset) for addresses, offset in zip(ranges, offsets, strict=False)])
            fill.plan = PlanId(0, number)
            for filling in fillings:
                filling.copy(fill)
    for filling in fillings:
        filling.finish()
    return len(rounds)


@settings(max_examples=400)
@given(cases(), st.sampled_from([1, 5, overlaps.PIECES_AT_ONCE]), st.booleans(), st.sampled_from([1, THIN_SLICES]))
def test_any_layout_restores_any_other(case: Case, pieces_at_once: int, from_peers: bool, thin_slices: int) -> None:
    with mock.patch("shardline.plan.layout.THIN_SLICES", thin_slices):
        index, segments = save_in_memory(case.writers)
    assert sum(map(len, segments.values())) == sum(whole.nbytes for whole in case.tensors.values())
    with mock.patch.object(overlaps, "PIECES_AT_ONCE", pieces_at_once):
        restore_in_memory(index, segments, case.readers, from_peers)
    case.assert_readers_are_filled()


def test_a_value_and_an_array_are_filled_over_several_rounds(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(overlaps, "PIECES_AT_ONCE", 1)
    array = np.arange(MIB, dtype=np.int64)
    state: dict[str, Any] = {"array": np.zeros_like(array), "value": b""}
    assert restore_in_memory(*save_in_memory([{"array": array, "value": array.tobytes()}]), [state]) >= 4
    assert np.array_equal(state["array"], array)
    assert state["value"] == array.tobytes()


@settings(max_examples=1500)
@given(st.lists(st.integers(1, 6), min_size=1, max_size=5), st.integers(0, 1 << 32), st.integers(0, 3))
def test_the_tiling_check_agrees_with_counting_every_item(shape: list[int], seed: int, changes: int) -> None:
    rng = np.random.default_rng(seed)
    regions = tiling(rng, tuple(slice(0, size) for size in shape), 4)
    lo = padded([[side.start for side in region] for region in regions], len(shape), 0)
    hi = padded([[side.stop for side in region] for region in regions], len(shape), 0)
    for _ in range(changes):  # moving a box keeps the total volume
        row, axis = rng.integers(len(lo)), rng.integers(len(shape))
        size = hi[row, axis] - lo[row, axis]
        lo[row, axis] = rng.integers(0, shape[axis] - size + 1)
        hi[row, axis] = lo[row, axis] + (size if rng.random() < 0.7 else rng.integers(0, size + 1))
    boxes = Boxes(np.zeros(len(lo), np.int64), lo, hi)
    boxes = boxes[boxes.volumes() > 0]
    counts = np.zeros(shape, int)
    for start, stop in zip(boxes.lo, boxes.hi, strict=True):
        counts[tuple(map(slice, start, stop))] += 1

    flaw = find_flaw(boxes, np.array([shape]))

    wrong = np.argwhere(counts != 1)
    assert (flaw and flaw.position) == (tuple(wrong[0]) if len(wrong) else None)


def rows_of(rank: int, ranks: int, rows: int, tensors: int) -> Layout:
    start, stop = rows * rank // ranks, rows * (rank + 1) // ranks
    boxes = [Box(f"t{n}", "float32", (rows, 64), (start, 0), (stop - start, 64), 4) for n in range(tensors)]
    return layout_of(boxes, rank)[0]


def test_a_host_reads_no_more_pages_when_the_job_grows() -> None:
    def pages_read(writers: int) -> tuple[int, int]:
        plan = plan_save([rows_of(rank, writers, 12 * writers, 100) for rank in range(writers)])
        index = build_index(plan.tensors, plan.chunks)
        readers = [rows_of(rank, writers * 3 // 2, 12 * writers, 100) for rank in range(40, 48)]
        return len(look_up(index, readers)[2]), len(index.pages)

    (few, _), (many, pages) = pages_read(128), pages_read(1024)
    assert many <= few + 1 < pages / 8


def test_the_chunks_that_a_restore_keeps_take_under_half_the_memory_of_the_plan() -> None:
    plan = plan_save([rows_of(rank, 512, 12 * 512, 100) for rank in range(512)])
    _, found, _ = look_up(build_index(plan.tensors, plan.chunks), [rows_of(0, 1, 12 * 512, 100)])
    assert sum(each.nbytes for each in found._chunks.columns()) < sum(each.nbytes for each in plan.chunks.columns()) / 2


@pytest.mark.parametrize("columns", [[0, 1, 2, 3], [0, 0, 2, 40], [63, 5, 6, 9]])
@pytest.mark.parametrize("pieces_at_once", [3, overlaps.PIECES_AT_ONCE])
def test_strips_of_many_hosts_rows_come_end_to_end_and_fill_each_worker_s_columns(
    monkeypatch: pytest.MonkeyPatch, columns: list[int], pieces_at_once: int
) -> None:
    """Partitions begin and end in the middle of chunks and of rows, and reach from one host's section into the next."""
    monkeypatch.setattr(overlaps, "PIECES_AT_ONCE", pieces_at_once)
    monkeypatch.setattr(owners, "WIDE_PARTITION_BYTES_MIN", 0)
    whole = np.arange(11 * 300 * 67 * 3).reshape(-1, 67, 3)
    writers = [{"w": Shard(whole[row : row + 300], whole.shape, (row, 0, 0))} for row in range(0, len(whole), 300)]
    shards = [Shard(np.zeros_like(whole[:, :1]), whole.shape, (0, column, 0)) for column in columns]
    with mock.patch.object(Cutter, "cut", autospec=True, side_effect=Cutter.cut) as cut:
        restore_in_memory(*save_in_memory(writers), [{"w": shard} for shard in shards], from_peers=True)
    assert cut.called
    assert np.array_equal(np.hstack([shard.data for shard in shards]), whole[:, columns])


def test_a_host_plans_its_workers_neighbouring_columns_as_one() -> None:
    plan = plan_save([rows_of(rank, 64, 768, 10) for rank in range(64)])
    readers = [layout_of([Box("t0", "float32", (768, 64), (0, n), (768, 1), 4)], n)[0] for n in range(8)]
    lookup, found, _ = look_up(build_index(plan.tensors, plan.chunks), readers)
    (only,) = found.rounds(plan_fetches(found.demands, no_partitions(), Random(0)), lambda _: False)
    assert [len(only.pieces), *map(len, lookup.by_reader(only.pieces))] == [64] * 9


def test_planning_columns_from_rows_takes_no_more_memory_for_more_pieces() -> None:
    writers, tensors = 512, 100
    plan = plan_save([rows_of(rank, writers, 12 * writers, tensors) for rank in range(writers)])
    index = build_index(plan.tensors, plan.chunks)

    def peak_bytes(workers: int) -> int:
        rows = 12 * writers
        readers = [
            layout_of([Box(f"t{n}", "float32", (rows, 64), (0, rank), (rows, 1), 4) for n in range(tensors)], rank)[0]
            for rank in range(workers)
        ]
        tracemalloc.start()
        try:
            lookup, found, _ = look_up(index, readers)
            rounds = found.rounds(plan_fetches(found.demands, no_partitions(), Random(0)), lambda _: False)
            pieces = (own for each in rounds for own in lookup.by_reader(each.pieces))
            assert sum(map(len, pieces)) >= workers * writers * tensors
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    assert peak_bytes(32) < 1.5 * peak_bytes(4)  # 1.6 million pieces, and an eighth of that


@pytest.mark.parametrize("shape", [(4096, 4096), (3, 1 << 23), (1 << 24,), (7, 5, 3, 1 << 18)])
def test_large_replicated_shards_are_shared_evenly(shape: tuple[int, ...]) -> None:
    holders = [layout_of([Box("w", "float32", shape, (0,) * len(shape), shape, 4, r, 64)], r)[0] for r in range(64)]
    sizes = sizes_of(owned_parts(combine(holders)))
    assert sizes.sum() == 4 * math.prod(shape)
    assert sizes.max() <= 1.15 * sizes.mean()


def test_small_replicated_shards_are_spread_whole() -> None:
    def holder(replica: int) -> Layout:
        boxes = [Box(f"layer.{n}.norm", "uint8", (MIB,), (0,), (MIB,), 1, replica, 8) for n in range(800)]
        return layout_of(boxes, replica)[0]

    sizes = sizes_of(owned_parts(combine([holder(replica) for replica in range(8)]))).reshape(8, -1)
    assert set(sizes.ravel()) == {0, MIB}
    assert sizes.sum(axis=1).max() <= 1.3 * 100 * MIB


def test_undeclared_copies_are_uploaded_once_and_by_all_holders() -> None:
    boxes = [Box(f"w{n}", "uint8", (MIB,), (0,), (MIB,), 1) for n in range(64)]
    plan = plan_save([layout_of(boxes, rank)[0] for rank in range(8)])
    assert [share.size for share in plan.assignments] == [8 * MIB] * 8


def test_hosts_that_want_the_same_replicas_send_the_same_part_of_their_demands() -> None:
    def holder(rank: int, ranks: int) -> Layout:
        boxes = [Box(f"t{n}.w", "int16", (1531, 7001), (0, 0), (1531, 7001), 2, rank, ranks) for n in range(99)]
        return combine([layout_of(boxes, rank)[0], rows_of(rank, ranks, 3_000_000, 100)])

    plan = plan_save(holder(rank, 96) for rank in range(96))
    with mock.patch.object(overlaps, "PIECES_AT_ONCE", 500):
        first, second = (look_up(build_index(plan.tensors, plan.chunks), [holder(n, 7)])[1].parts for n in (0, 5))
    assert [pack_table(ours) == pack_table(theirs) for ours, theirs in zip(first, second, strict=True)] == [False, True]
