"""When a partner uses the memory of a dropped mirror again."""

import asyncio
from typing import Any
from unittest import mock

import pytest

from shardline.agent.save.mirror import Mirrors
from shardline.agent.save.room import Folders, Room
from shardline.agent.save.warm_cache import WarmCache
from shardline.format.records import Attempt
from shardline.format.segments import checksum_blocks, spans_of
from shardline.limits import ARENAS
from shardline.protocol.coordinator_api import HostSave, LaunchId, SnapshotStatus
from shardline.protocol.peer_api import BeginMirror, PutMirror, Seal
from shardline.rpc.host_channel import Arena

LAUNCH, SIZE = LaunchId("run", "only"), 4096


def new_mirrors() -> Mirrors:
    return Mirrors(Room(Folders(), WarmCache()))


def mirror_of(step: int, size: int = SIZE) -> BeginMirror:
    summary = HostSave(attempt := Attempt(step, 0, is_snapshot=True), [0], 0, 0, [()], b"digest")
    return BeginMirror(LAUNCH, SnapshotStatus(attempt, step), Seal(step, size, b"plan", b"", (b"", {}), summary))


async def begin(mirrors: Mirrors, step: int) -> Arena:
    assert not await mirrors.begin(mirror_of(step))
    return mirrors.parts[-1].arenas[0]


async def drop_while_a_piece_lands(mirrors: Mirrors) -> tuple[asyncio.Task[bool], asyncio.Future[None]]:
    """Return the call that receives the piece, and the future that it waits for."""
    part, landed = mirrors.parts[-1], asyncio.get_running_loop().create_future()
    connection: Any = mock.Mock(fetch_payload=lambda *_: landed, send=mock.AsyncMock())
    request = PutMirror(LAUNCH, seal := part.attempt.step, 0, checksum_blocks(seal, 0, spans_of(bytes(SIZE))).tobytes())
    receiving = asyncio.create_task(mirrors.put(request, connection))
    await asyncio.sleep(0)
    mirrors.drop(part)
    return receiving, landed


def test_a_retry_gets_the_arenas_of_an_incomplete_mirror() -> None:
    async def main() -> None:
        first = await begin(mirrors := new_mirrors(), 1)
        mirrors.drop(mirrors.parts[0])
        assert await begin(mirrors, 2) is first

    asyncio.run(main())


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_arenas_are_used_again_only_once_the_last_piece_has_landed(is_cut_off: bool) -> None:
    async def main() -> None:
        first = await begin(mirrors := new_mirrors(), 1)
        receiving, landed = await drop_while_a_piece_lands(mirrors)
        assert await begin(mirrors, 2) is not first
        if is_cut_off:
            landed.set_exception(ConnectionError())
        else:
            landed.set_result(None)
        await asyncio.gather(receiving, return_exceptions=True)
        assert await begin(mirrors, 3) is first

    asyncio.run(main())


def test_arenas_that_come_free_late_do_not_pile_up() -> None:
    async def main() -> None:
        mirrors, late = new_mirrors(), []
        for step in range(ARENAS + 2):
            capacity = (await begin(mirrors, step)).capacity
            late.append(await drop_while_a_piece_lands(mirrors))
        for receiving, landed in late:
            landed.set_result(None)
            assert not await receiving
        assert mirrors.size == ARENAS * capacity

    asyncio.run(main())
