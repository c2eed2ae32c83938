"""What the planner adds to the blocks that hosts want, to keep its tables small."""

import numpy as np

from shardline.limits import BLOCK_BYTES, SECTION_BLOCKS
from shardline.plan.boxes import Boxes, Ints
from shardline.plan.index import Bucketing, Listings, key_of
from shardline.plan.restore.overlaps import Overlaps
from shardline.plan.restore.owners import DemandedRuns, Runs, share_out
from shardline.plan.restore.pieces import WantedBoxes


def blocks_of(runs: Runs) -> set[int]:
    return {
        block
        for start, stop in zip(runs.start.tolist(), runs.stop.tolist(), strict=True)
        for block in range(start // BLOCK_BYTES, stop // BLOCK_BYTES)
    }


def wanting(first_blocks: Ints, blocks: int) -> DemandedRuns:
    start = first_blocks * BLOCK_BYTES
    return DemandedRuns(start, start + blocks * BLOCK_BYTES, np.full(len(start), blocks * BLOCK_BYTES))


def test_a_column_asks_for_no_block_between_one_host_s_share_and_the_next() -> None:
    """Each row is a chunk of two blocks. The first host's share is one block short of a section."""
    rows = np.arange(5000)
    first = 2 * rows
    sizes = np.where(rows == SECTION_BLOCKS // 2 - 1, 1, 2)
    zeros, one = np.zeros_like(rows), np.ones(1, np.int64)
    lo, hi = np.column_stack([rows, zeros]), np.column_stack([rows + 1, sizes * BLOCK_BYTES])
    chunks = Listings(zeros, lo, hi, zeros + 1, first * BLOCK_BYTES, key_of(zeros, zeros + 1, zeros))
    column = Boxes(0 * one, np.array([[0, 0]]), np.array([[len(rows), 1]]))
    wanted = WantedBoxes(column, Bucketing(axis=0 * one, width=len(rows) * one, buckets=one))

    asked = blocks_of(Overlaps(wanted, one, [chunks]).demands)

    assert asked > set(first.tolist())
    assert SECTION_BLOCKS - 1 not in asked


def test_many_shared_borders_make_few_rows_are_read_once_and_span_no_hole() -> None:
    """Two hosts share one block in four. Nothing is stored in the last block of a section."""
    first = np.arange(0, 200_000, 4)
    partitions, _ = share_out([wanting(first, 2), wanting(first + 1, 2)])
    shared = blocks_of(partitions)
    assert len(partitions) < 20_000
    assert shared >= set((first[first > 16_000] + 1).tolist())
    assert not any(block % SECTION_BLOCKS == SECTION_BLOCKS - 1 for block in shared)
