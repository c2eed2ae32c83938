"""When an agent frees memory, and how it counts what is left."""

import asyncio
import contextlib
import gc
import os
import queue
import threading
from collections.abc import Callable, Iterator
from unittest import mock

import numpy as np
import pytest

from shardline.agent.context import AgentContext, HostContext
from shardline.agent.conversation import Conversation
from shardline.agent.save import freeing, memory
from shardline.agent.save.saves import HostSaves
from shardline.agent.save.state import Staging, StateOnHost
from shardline.format.records import Attempt
from shardline.limits import MIB
from shardline.plan.footing import Footing
from shardline.protocol.agent_api import Staged
from shardline.protocol.coordinator_api import LaunchId, LaunchMember
from shardline.rpc.host_channel import Arena, SharedMemory
from shardline.worker.copy_thread import CopyThread
from shardline.worker.save.staging import Stager
from unit.test_mirror_arenas import mirror_of, new_mirrors

LAUNCH, PATIENCE = LaunchId("run", "only"), 60


def staged_of(step: int, size: int = 4096) -> tuple[Staged, Arena]:
    copy = Stager(0, 1, CopyThread()).plan({"w": np.zeros(size, np.uint8)}, step)
    samples, attempt = copy.make(float("inf")), Attempt(step, 0, is_snapshot=True)
    assert samples is not None
    return Staged(
        attempt, copy.layout, samples, 0, False, (), sequence=step, generation=copy.arena.generation
    ), copy.arena


def is_open(inode: tuple[int, int]) -> bool:
    for name in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            if "shardline" in os.readlink(path := f"/proc/self/fd/{name}") and os.stat(path).st_ino == inode[1]:
                return True
    return False


@pytest.fixture
def free_next(monkeypatch: pytest.MonkeyPatch) -> Iterator[Callable[[], bool]]:
    """The test plays the thread that frees arenas, and no collection of garbage helps it."""
    monkeypatch.setattr(freeing, "_thread", threading.current_thread())
    monkeypatch.setattr(freeing, "_dropped", queue.SimpleQueue())
    monkeypatch.setattr(freeing, "_sizes", {})
    gc.disable()
    yield lambda: freeing._try_to_free(freeing._dropped.get_nowait())
    gc.enable()


def test_the_loop_does_not_free_a_dead_worker_s_arena(free_next: Callable[[], bool]) -> None:
    """The conversation, the parts and the warm cache all hold this one object."""
    (staged, arena), anything = staged_of(1), mock.Mock(stage=lambda *_: None, clock_offset=0)
    anything.room.folders.memory = None
    received = SharedMemory(os.dup(arena.fd))
    conversation = Conversation(anything, anything, anything, anything)
    conversation.hear(staged, received)
    del arena, conversation
    assert is_open(received.inode)
    assert free_next() and not is_open(received.inode) and not freeing.pending_bytes()


def test_a_mirror_that_lacks_room_waits_for_the_arenas_that_it_replaces(free_next: Callable[[], bool]) -> None:
    async def main() -> None:
        await (mirrors := new_mirrors()).begin(mirror_of(1))
        inode, larger, connection = mirrors.parts[0].arenas[0].inode, mirror_of(2, MIB), mock.AsyncMock()
        mirrors.drop(mirrors.parts[0])
        with mock.patch.object(memory, "available_bytes", lambda: 0 if is_open(inode) else 1 << 40):
            waiting = asyncio.create_task(mirrors.make_room(larger, connection))
            await asyncio.sleep(0.05)
            assert not waiting.done() and free_next()
            await waiting
            await mirrors.begin(larger)

    asyncio.run(main())


def test_a_slice_that_outlives_its_arena_stays_valid_and_frees_nothing(free_next: Callable[[], bool]) -> None:
    arena = freeing.AgentArena.create("test", 4096)
    inode, piece = arena.inode, arena.view[:8]
    del arena
    assert not freeing._try_to_free(parcel := freeing._dropped.get_nowait()) and bytes(piece) == bytes(8)
    del piece
    assert is_open(inode) and freeing._try_to_free(parcel) and not is_open(inode)


def saves_of_rank_0() -> HostSaves:
    context = AgentContext.of_servers("shardline://127.0.0.1:1", HostContext("job-token", "", is_warm=False))
    return HostSaves(LAUNCH, context, lambda: [LaunchMember(1, 0, 2, False, epoch=1, mirror=True)], lambda _: None)


def test_the_mirrors_of_a_launch_go_when_it_ends() -> None:
    async def main() -> None:
        saves = saves_of_rank_0()
        for step in (1, 2):
            await saves.mirrors.begin(mirror_of(step))
        inodes = [part.arenas[0].inode for part in saves.mirrors.parts]
        saves.mirrors.drop(saves.mirrors.parts[0])
        await saves.close()
        assert not any(map(is_open, inodes))

    asyncio.run(main())


async def footing_after_a_snapshot(saves: HostSaves, taken: float) -> tuple[int, int]:
    (staged, arena), (member,) = staged_of(9, MIB), saves._members()
    saves.allowances.add(member, mock.Mock())
    saves.allowances.note_taken(member, int(taken * MIB))
    saves.stage(0, Staging(None, staged, arena))
    while saves.own[staged.attempt].state is StateOnHost.STAGING:
        await saves.pack(False)
        await asyncio.sleep(0)
    assert saves.own[staged.attempt].failure is None
    return saves.footing.arenas, saves.footing.mirrors


@pytest.mark.parametrize(
    ("taken", "free", "budget", "footing"),
    [(3, 3.5, 99, (3, 3)), (3, 2.5, 99, (2, 2)), (1, 3.5, 99, (2, 2)), (1, 0.2, 99, (1, 0)), (1, 99, 3.9, (2, 0))],
)
def test_an_agent_counts_the_arenas_that_its_workers_have(taken, free, budget, footing) -> None:
    async def main() -> None:
        room = (saves := saves_of_rank_0())._context.room
        room.budget, room.taken_by_launches = budget * MIB, lambda: saves.allowances.taken
        with mock.patch.object(memory, "available_bytes", lambda: memory.RESERVE_BYTES + free * MIB):
            assert await footing_after_a_snapshot(saves, taken) == footing

    asyncio.run(main())


def test_a_disk_that_was_short_of_room_is_used_once_it_has_some() -> None:
    async def main() -> None:
        room = (saves := saves_of_rank_0())._context.room
        room.budget, room.taken_by_launches = 1.2 * MIB, lambda: saves.allowances.taken
        room.disk.nameless_file = mock.AsyncMock(return_value=(None, MIB))
        assert await footing_after_a_snapshot(saves, 1) == (1, 0)
        for free, has_disk in (MIB, False), (5 * MIB, True), (MIB, True):  # Its own parts take room too.
            room.disk.nameless_file.return_value = None, free
            assert saves.allowances.is_settled({}, is_snapshot=True)
            await asyncio.sleep(0)
            assert saves.footing == Footing(1, 0, has_disk)

    asyncio.run(main())


def test_the_agent_s_own_buffers_do_not_lower_the_footing() -> None:
    async def main() -> None:
        saves = saves_of_rank_0()
        assert await footing_after_a_snapshot(saves, 6) == (3, 3)
        buffers = np.ones(64 * MIB, np.uint8)
        with mock.patch.object(memory, "available_bytes", return_value=90 * MIB - buffers.nbytes):
            saves.allowances.review()
            await saves.allowances.grant(saves._members()[0], MIB)
        assert saves.footing == Footing(3, 3)

    asyncio.run(main())


def test_the_footing_falls_for_good_when_the_trainer_grows_into_the_slack() -> None:
    async def main() -> None:
        saves = saves_of_rank_0()
        assert await footing_after_a_snapshot(saves, 6) == (3, 3)
        for free, footing in (-0.1, Footing(3, 3)), (-49, Footing(1, 0)), (99, Footing(1, 0)):
            with mock.patch.object(memory, "available_bytes", return_value=memory.RESERVE_BYTES + free * MIB):
                saves.allowances.review()
                await saves.allowances.grant(saves._members()[0], MIB)
            assert saves.footing == footing

    asyncio.run(main())
