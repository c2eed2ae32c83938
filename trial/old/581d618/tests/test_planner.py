"""The planner and the formats against plain NumPy, with no sockets or disks."""

import ctypes
import math
import time
from collections.abc import Sequence
from typing import Any

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from layouts import Case, cases, tiling

from shardline import ShardlineError
from shardline.agent.packing import Packing
from shardline.format.lookup import Lookup
from shardline.format.manifest import Index, build_index
from shardline.format.tables import pack_table, unpack_layout
from shardline.limits import MIB, SEGMENT_BYTES
from shardline.plan.boxes import Boxes, padded
from shardline.plan.layout import Layout, combine, owned_parts, sizes_of
from shardline.plan.restore import Pieces, cover
from shardline.plan.save import compare_copies, plan_save
from shardline.plan.tiling import find_flaw
from shardline.wire.agent_api import Fill, Plan
from shardline.wire.local import SharedMemory
from shardline.worker.filling import Filling
from shardline.worker.staging import Stager
from shardline.worker.state import Box, layout_of


def save_in_memory(states: Sequence[Any]) -> tuple[Index, dict[int, bytes]]:
    """Two ranks to a host. Return the index, and the segments by number."""
    staged = [Stager(rank, len(states)).stage(state, time.monotonic() + 600) for rank, state in enumerate(states)]
    copies = [each for each in staged if each]
    hosts = [list(range(len(states)))[first : first + 2] for first in range(0, len(states), 2)]
    packings = [Packing(ranks, [copies[rank].layout for rank in ranks]) for ranks in hosts]
    plan = plan_save([unpack_layout(packing.layout) for packing in packings])
    segments, samples = {}, b""
    for ranks, packing, share in zip(hosts, packings, plan.shares, strict=True):
        arenas = [copies[rank].arena for rank in ranks]
        samples += packing.samples([copies[rank].samples for rank in ranks])
        for number, spans in enumerate(packing.segments(arenas, share.uploads), share.first_segment):
            segments[number] = b"".join(ctypes.string_at(pointer, size) for pointer, size in spans.tolist())
    assert compare_copies(plan.tensors, plan.twins, np.frombuffer(samples, np.uint64)) == []
    return build_index(plan.tensors, plan.chunks), segments


def look_up(index: Index, readers: Sequence[Layout]) -> tuple[list[Pieces], list[int]]:
    lookup = Lookup(index.root, readers)
    pages = lookup.chunk_pages({number: index.pages[number] for number in lookup.tensor_pages()})
    found = lookup.pieces([index.pages[number] for number in pages])
    assert not any(isinstance(each, ShardlineError) for each in found), found
    return [each for each in found if isinstance(each, Pieces)], pages


@settings(max_examples=400)
@given(cases())
def test_any_layout_restores_any_other(case: Case) -> None:
    index, segments = save_in_memory(case.writers)
    assert sum(map(len, segments.values())) == sum(whole.nbytes for whole in case.tensors.values())

    fillings = [Filling(state, rank, len(case.readers), 1) for rank, state in enumerate(case.readers)]
    plans, _ = look_up(index, [unpack_layout(filling.layout) for filling in fillings])
    window = SharedMemory.create("test", SEGMENT_BYTES)
    for filling, pieces in zip(fillings, plans, strict=True):
        filling.begin(Plan(pack_table(pieces)), window)
        extents = cover(pieces.address, pieces.ends())
        for start, stop in zip(extents.start.tolist(), extents.stop.tolist(), strict=True):
            number, offset = divmod(start, SEGMENT_BYTES)
            data = segments[number][offset : offset + stop - start]
            window.view[: len(data)] = data
            filling.copy(Fill(start, stop, 0))
    case.assert_readers_are_filled()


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
        return len(look_up(index, readers)[1]), len(index.pages)

    (few, _), (many, pages) = pages_read(128), pages_read(1024)
    assert many <= few + 1 < pages / 8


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
    assert [share.size for share in plan.shares] == [8 * MIB] * 8
