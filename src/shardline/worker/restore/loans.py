"""Copies restored blocks straight from an arena of the worker's own host.

A live job may overwrite the arena at any moment. So each block is first copied aside, and only that copy is checked and
used. The arena is read and not mapped, which costs no address space, and cannot kill the trainer with SIGBUS.
"""

import numpy as np

from shardline.format.segments import header_of
from shardline.limits import BLOCK_BYTES
from shardline.native.copy import Copies
from shardline.plan.restore.pieces import PieceFinder
from shardline.protocol.agent_api import Loan
from shardline.rpc.host_channel import SharedMemory


def copy_lent(loan: Loan, arena: SharedMemory, copies: Copies, finder: PieceFinder) -> bool:
    """Return whether all blocks that these copies read from were intact. No byte of any other is copied."""
    numbers, places = np.array(loan.blocks, np.int64), np.array(loan.places, np.int64)
    if not loan.segment.has(loan.blocks) or places[:, 1].sum() != loan.segment.plain_size(loan.blocks):
        return False
    starts, positions = numbers * BLOCK_BYTES, np.arange(len(numbers)) * BLOCK_BYTES
    addresses, sizes = loan.address + starts, np.minimum(loan.segment.size - starts, BLOCK_BYTES)
    first, stop = finder.within_each(addresses, addresses + sizes)
    blocks = np.array([numbers, addresses, sizes, positions, np.frombuffer(loan.checksums, np.int64), first, stop]).T
    return copies.run_from_file(header_of(loan.segment), blocks[first < stop], arena.fd, places)
