"""A part that goes to the disk before it has a seal gives what its workers have staged, or an error."""

import asyncio
import contextlib
import math
import os
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from shardline.agent.save.disk import Disk
from shardline.agent.save.folder import HostFolder
from shardline.agent.save.moving import Mover
from shardline.agent.save.sealed import CopyLostError
from shardline.agent.save.state import HostSaveState, Staging, StateOnHost
from shardline.limits import BLOCK_BYTES
from shardline.protocol.agent_api import Staged
from shardline.rpc.host_channel import Arena, SharedMemory
from shardline.worker.copy_thread import CopyThread
from shardline.worker.save.staging import Stager

SIZE = 3 * BLOCK_BYTES + 5


@pytest.fixture
def part(tmp_path: Path) -> Iterator[HostSaveState]:
    """Rank 0 has its arena in memory, and rank 1 on the disk."""
    part = HostSaveState(attempt := Mock(is_snapshot=True, step=1))
    with contextlib.ExitStack() as stack:
        for rank in 0, 1:
            stack.callback((thread := CopyThread()).close)
            stack.callback((stager := Stager(rank, 2, thread)).release)
            if rank:
                stager.offer_file(0, SharedMemory(os.open(tmp_path / "arena", os.O_RDWR | os.O_CREAT)))
            copy = stager.plan({f"w{rank}": np.random.default_rng(rank).integers(0, 255, SIZE, np.uint8)}, 1)
            assert copy.make(math.inf) is not None
            staged = Staged(attempt, copy.layout, b"", 0, False, (), digest=copy.arena.digest)
            staged.generation = copy.arena.generation
            part.add(rank, Staging(None, staged, Arena.of(copy.arena)))
        part.pack(None)
        part.move(StateOnHost.PACKED)
        yield part


def spill(part: HostSaveState, path: Path) -> None:
    asyncio.run(Mover(Disk(None, False), {}, Mock(), Mock(), Mock(), Mock()).spill(part, HostFolder(path / "spill")))


def test_each_read_of_the_spill_is_checked(part: HostSaveState, tmp_path: Path) -> None:
    def read(*places: tuple[int, int, int]) -> bytes:
        assert part.spilled_arenas and part.layout
        content = part.spilled_arenas.select(np.array(places), part.layout.arena_sizes)
        return bytes(asyncio.run(content.read_bytes(0, sum(size for _, _, size in places))))

    first, second = (bytes(each.view[:SIZE]) for each in part.arenas)
    spill(part, tmp_path)
    assert not part.arenas
    assert read((1, 7, SIZE - 7), (0, BLOCK_BYTES - 1, 2)) == second[7:] + first[BLOCK_BYTES - 1 :][:2]
    with next(tmp_path.glob("spill/*/bytes")).open("r+b") as file:
        os.pwrite(file.fileno(), bytes([first[BLOCK_BYTES] ^ 1]), BLOCK_BYTES)
    for places in (0, 0, SIZE), (0, BLOCK_BYTES, 1):
        with pytest.raises(CopyLostError, match="damaged"):
            read(places)
    assert read((0, 0, BLOCK_BYTES), (1, 0, SIZE)) == first[:BLOCK_BYTES] + second


def test_the_spill_does_not_vouch_for_rot_in_an_arena_on_the_disk(part: HostSaveState, tmp_path: Path) -> None:
    part.arenas[1].view[5000] ^= 1
    with pytest.raises(CopyLostError, match="damaged"):
        spill(part, tmp_path)
    assert not part.spilled_arenas
