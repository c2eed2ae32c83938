"""When a partner uses the memory of a dropped mirror again."""

import asyncio
from typing import Any
from unittest import mock

import numpy as np
import pytest

from shardline.agent.save.mirror import Mirrors
from shardline.format.records import Attempt
from shardline.limits import ARENAS
from shardline.native.library import crc64
from shardline.protocol.agent_api import Staged
from shardline.protocol.coordinator_api import LaunchId, SnapshotStatus
from shardline.protocol.peer_api import BeginMirror, PutMirror
from shardline.rpc.host_channel import Arena
from shardline.worker.copy_thread import CopyThread
from shardline.worker.staging import Stager

LAUNCH, SIZE = LaunchId("run", "only"), 4096


async def begin(mirrors: Mirrors, step: int) -> Arena:
    attempt = Attempt(step, 0, is_snapshot=True)
    layout = Stager(0, 1, CopyThread()).plan({"w": np.zeros(SIZE, np.uint8)}, step).layout
    staged = Staged(attempt, layout, b"", 0, False, ())
    assert not await mirrors.begin(BeginMirror(LAUNCH, SnapshotStatus(attempt, step), {0: staged}))
    return mirrors.parts[-1].arenas[0]


async def drop_while_a_piece_lands(mirrors: Mirrors) -> tuple[asyncio.Task[bool], asyncio.Future[None]]:
    """Return the call that receives the piece, and the future that it waits for."""
    part, landed = mirrors.parts[-1], asyncio.get_running_loop().create_future()
    connection: Any = mock.Mock(fetch_payload=lambda _: landed, send=mock.AsyncMock())
    request = PutMirror(LAUNCH, part.attempt, 0, 0, crc64(memoryview(bytearray(SIZE))))
    receiving = asyncio.create_task(mirrors.put(request, connection))
    await asyncio.sleep(0)
    mirrors.drop(part)
    return receiving, landed


def test_a_retry_gets_the_arenas_of_an_incomplete_mirror() -> None:
    async def main() -> None:
        first = await begin(mirrors := Mirrors(), 1)
        mirrors.drop(mirrors.parts[0])
        assert await begin(mirrors, 2) is first

    asyncio.run(main())


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_arenas_are_used_again_only_once_the_last_piece_has_landed(is_cut_off: bool) -> None:
    async def main() -> None:
        first = await begin(mirrors := Mirrors(), 1)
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
        mirrors, late = Mirrors(), []
        for step in range(ARENAS + 2):
            capacity = (await begin(mirrors, step)).capacity
            late.append(await drop_while_a_piece_lands(mirrors))
        for receiving, landed in late:
            landed.set_result(None)
            assert not await receiving
        assert mirrors.size == ARENAS * capacity

    asyncio.run(main())
