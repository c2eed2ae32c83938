"""Copies restored blocks straight from a file that the agent lends: an arena of this host, or a segment in a folder.

A live job may overwrite an arena at any moment. So each block is first read aside, and only that copy is checked and
used. The file is read and not mapped, which costs no address space, and cannot kill the trainer with SIGBUS.
"""

import contextlib
import mmap
from collections import deque
from collections.abc import Iterable
from functools import partial
from itertools import takewhile

import numpy as np

from shardline import linux
from shardline.format.segments import header_of
from shardline.limits import BLOCK_BYTES, EXTENT_BLOCKS
from shardline.native import direct_io
from shardline.native.copy import Copies
from shardline.native.library import pointer_to
from shardline.native.pages import HUGE_PAGE_BYTES
from shardline.plan.boxes import Ints
from shardline.plan.restore.pieces import PieceFinder
from shardline.protocol.agent_api import Loan
from shardline.rpc.host_channel import SharedMemory
from shardline.worker.restore.lanes import LANES, Lane, run_in_lanes

_BLOCKS_MIN, _BLOCKS_MAX = 8, 64
"""Of one job. Fewer are not worth waking a thread for, and more would make a larger read than a disk gains by."""
_BUFFER_BYTES = _BLOCKS_MAX * (BLOCK_BYTES + 3 * direct_io.PAGE_BYTES)

Lent = tuple[Loan, SharedMemory]


class Borrower:
    """One restore's use of loans. After one that it could not use, it declines all, since that one may have hung."""

    def __init__(self) -> None:
        self._buffers: dict[int, memoryview] = {}
        self._has_declined = False
        self._copied_early = deque[Loan]()

    def copy(
        self, loan: Loan, file: SharedMemory, copies: Copies, finder: PieceFinder, later: Iterable[Lent] = ()
    ) -> bool:
        """Return whether all blocks that these copies read from were intact. No byte of any other is copied.

        A worker's part of one loan is too small to keep a disk busy. So it also copies those that it will be given
        next, until it has an extent's blocks.
        """
        if self._copied_early and self._copied_early.popleft() is loan:
            return True
        if self._has_declined or not _is_sound(loan):
            return False
        taken = [(loan, file, _blocks_of(loan, finder))]
        count = len(taken[0][2])
        for other, its_file in takewhile(lambda each: _is_sound(each[0]), later):
            if count >= EXTENT_BLOCKS:
                break
            taken.append((other, its_file, blocks := _blocks_of(other, finder)))
            count += len(blocks)
        step = min(max(-(-count // LANES), _BLOCKS_MIN), _BLOCKS_MAX)
        jobs = [
            partial(_from_arena if each.places else self._from_segment, each, its_file, copies, blocks[at : at + step])
            for each, its_file, blocks in taken
            for at in range(0, len(blocks), step)
        ]
        self._has_declined = not run_in_lanes(
            jobs, min(filter(None, (each[0].seconds for each in taken)), default=None)
        )
        self._copied_early = deque(() if self._has_declined else (each[0] for each in taken[1:]))
        return not self._has_declined

    def _from_segment(self, loan: Loan, file: SharedMemory, copies: Copies, blocks: Ints, lane: Lane) -> bool:
        segment, ranges = loan.segment, loan.segment.record_ranges(blocks[:, 0].tolist())
        try:
            if lane.number not in self._buffers:
                self._buffers[lane.number] = _huge_buffer()
            parts = direct_io.read_ranges_of(file.fd, ranges, self._buffers[lane.number], direct_io.PAGE_BYTES)
        except OSError:  # The agent meets the same, and knows what to say.
            return False
        if [len(part) for part in parts] != [size for _, size in ranges]:
            return False
        stride = segment.record_offset(1)
        blocks[:, 3] = np.concatenate([pointer_to(part) + np.arange(0, len(part), stride) for part in parts])
        with lane.writing():
            return copies.run_from_records(header_of(segment), blocks)


def _is_sound(loan: Loan) -> bool:
    if not loan.segment.has(loan.blocks):
        return False
    return not loan.places or sum(size for _, size in loan.places) == loan.segment.plain_size(loan.blocks)


def _blocks_of(loan: Loan, finder: PieceFinder) -> Ints:
    """Those that this worker wants. native/loans.c has the columns."""
    numbers = np.array(loan.blocks, np.int64)
    starts, positions = numbers * BLOCK_BYTES, np.arange(len(numbers)) * BLOCK_BYTES
    addresses, sizes = loan.address + starts, np.minimum(loan.segment.size - starts, BLOCK_BYTES)
    first, stop = finder.within_each(addresses, addresses + sizes)
    checksums = np.frombuffer(loan.checksums, np.int64) if loan.places else 0 * numbers
    blocks: Ints = np.array([numbers, addresses, sizes, positions, checksums, first, stop]).T[first < stop]
    return blocks


def _from_arena(loan: Loan, arena: SharedMemory, copies: Copies, blocks: Ints, lane: Lane) -> bool:
    with lane.writing():
        return copies.run_from_file(header_of(loan.segment), blocks, arena.fd, np.array(loan.places, np.int64))


def _huge_buffer() -> memoryview:
    """Each small page would take a place of its own in the disk's queue."""
    memory = mmap.mmap(-1, _BUFFER_BYTES + 2 * HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):
        memory.madvise(linux.MADV_HUGEPAGE)
    return (whole := memoryview(memory))[-pointer_to(whole) % HUGE_PAGE_BYTES :]
