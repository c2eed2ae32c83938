"""The agent's buffers follow the memory that its workers leave."""

import asyncio
import contextlib
import math
from unittest import mock

import pytest

from shardline.agent.save import memory as agents_memory
from shardline.agent.save.allowances import Allowances
from shardline.errors import StagingError
from shardline.limits import MIB
from shardline.objects import spares
from shardline.objects.interface import PIECE_BYTES_MAX
from shardline.protocol.coordinator_api import LaunchMember
from shardline.runtime import buffers, memory
from shardline.worker.copy_thread import CopyThread
from shardline.worker.save import arenas


def test_what_dead_workers_and_a_dip_have_freed_is_not_spare(monkeypatch: pytest.MonkeyPatch) -> None:
    host = {"free": 500, "private": 30, "mirrors": 0}
    monkeypatch.setattr(agents_memory, "available_bytes", lambda: host["free"])
    monkeypatch.setattr(agents_memory, "private_bytes", lambda: host["private"])
    monkeypatch.setattr(agents_memory.freeing, "pending_bytes", int)
    headroom = agents_memory.Headroom(lambda: host["mirrors"])
    assert headroom.left() == math.inf
    headroom.measure(1, dips=100)
    host["free"] = 9000
    headroom.measure(1, dips=100)  # The worker has died just after its call.
    assert headroom.left() == 400
    host |= {"private": 80, "mirrors": 200}
    assert headroom.left() == 150
    headroom.measure(1, dips=100)  # It lives after all, and has shrunk.
    assert headroom.left() > 8000


def test_pieces_that_a_cancelled_upload_still_sends_count_against_the_next(monkeypatch: pytest.MonkeyPatch) -> None:
    async def leave(_: memoryview) -> None:
        pass

    async def run() -> None:
        pool, is_over = spares.Spares(), False
        sent.append(await pool.filled(PIECE_BYTES_MAX, leave, lambda: is_over))
        sent.append(await pool.filled(PIECE_BYTES_MAX, leave, lambda: is_over))
        third = asyncio.create_task(pool.filled(PIECE_BYTES_MAX, leave, lambda: is_over))
        assert len(await pool.filled(1000, leave, lambda: is_over)) == 1000
        assert not (await asyncio.wait([third], timeout=0.05))[0]
        sent.pop()[:4] = b"sent"
        assert (await third)[:4] == b"sent"
        is_over = True  # Now only a stuck connection has them.
        assert (await pool.filled(PIECE_BYTES_MAX, leave, bool))[:4] != b"sent"

    sent: list[memoryview] = []
    monkeypatch.setattr(spares, "spare_bytes", lambda: (5 - len(sent)) * PIECE_BYTES_MAX)
    asyncio.run(run())


@pytest.mark.parametrize(("spare", "count"), [(0, 1), (84, 2), (1000, 8)])
def test_a_pool_beside_workers_is_as_wide_as_fits(spare: int, count: int, monkeypatch: pytest.MonkeyPatch) -> None:
    async def run() -> None:
        pool = buffers.Buffers(8, MIB, is_beside_workers=True)
        async with contextlib.AsyncExitStack() as stack:
            for _ in range(count):
                assert not pool.are_all_lent
                await stack.enter_async_context(pool.borrow())
            assert pool.are_all_lent

    monkeypatch.setattr(memory, "available_bytes", lambda: 1 << 40)
    monkeypatch.setattr(memory, "_left_by_workers", [lambda: spare * MIB])
    asyncio.run(run())


def joined(free: list[int]) -> tuple[Allowances, LaunchMember, mock.Mock]:
    """A launch of one rank. The room finds `free[0]` for it, and a large disk."""
    room = mock.Mock(buffer_bytes=56 * MIB, memory_for=lambda *_: free[0], budget_left=lambda: math.inf)
    room.configure_mock(make=mock.AsyncMock(return_value=""), bytes_taken=int)
    room.disk.configure_mock(nameless_file=mock.AsyncMock(return_value=(None, 1 << 40)), **{"wear.is_spent": False})
    allowances, member = Allowances(room, int, lambda: None), LaunchMember(1, 0, 1, False, epoch=1)
    allowances.add(member, channel := mock.Mock())
    allowances.note_joined(member)
    return allowances, member, channel


def test_a_first_arena_leaves_the_buffers_room_if_memory_has_gone_since_the_join(monkeypatch) -> None:
    async def join() -> None:
        files.allowance = joined([1 << 40])[2].send.call_args.args[0]

    files = arenas.ArenaFiles()
    asyncio.run(join())
    monkeypatch.setattr(arenas, "available_bytes", lambda: (256 + 100) * MIB)
    with pytest.raises(StagingError, match="needs 256 MiB"):
        arenas.ArenaSlot(0, CopyThread(), files).prepare(256 * MIB, None)


def test_a_host_whose_first_arenas_did_not_fit_stays_on_the_disk() -> None:
    async def run() -> None:
        allowances, member, _ = joined(free := [200 * MIB])
        allowances.note_taken(member, 256 * MIB)
        while not allowances.is_settled({0: 256 * MIB}, is_snapshot=True):
            await asyncio.sleep(0)
        free[0] = 500 * MIB  # Another agent under the same limit has let go of its arenas too, and sees as much.
        await allowances.grant(member, 256 * MIB)
        assert not allowances.footing.is_in_memory

    asyncio.run(run())


@pytest.mark.parametrize("sizes", [(101, 100), (100, 101), (102, 100, 101)])
def test_snapshots_of_unequal_size_that_wait_together_all_get_their_room(sizes: tuple[int, ...]) -> None:
    async def run() -> None:
        allowances, waiting = joined([250 * MIB])[0], list(sizes)
        for _ in range(100):  # Each pass of the agent tries all that are not packed yet.
            waiting = [each for each in waiting if not allowances.is_settled({0: each * MIB}, is_snapshot=True)]
            await asyncio.sleep(0)
        assert not waiting

    asyncio.run(run())
