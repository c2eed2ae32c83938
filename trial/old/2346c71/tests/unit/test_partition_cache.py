"""What an owner serves from the partitions that it has cached."""

import asyncio
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest

from shardline.agent.restore.peer_server import PeerServer
from shardline.format.records import SaveId
from shardline.format.segments import Segment
from shardline.limits import BLOCK_BYTES
from shardline.protocol.agent_api import AgentTraffic
from shardline.protocol.coordinator_api import Placement
from shardline.protocol.peer_api import GetBlocks, Partition, Segments

RUNS = ((0, BLOCK_BYTES),)


@pytest.mark.parametrize("is_still_loading", [False, True])
def test_a_new_store_s_save_is_not_served_from_the_partition_of_an_earlier_store(is_still_loading: bool) -> None:
    """A store that is made anew has the same runs, serials and addresses. Only the segments' random ids differ."""
    loaded = []

    async def read(_: SaveId, placement: Placement, __: object, out: memoryview) -> Any:
        loaded.append(placement.segment.id)
        await asyncio.sleep(0.01)
        out[:] = bytes([placement.segment.id]) * len(out)
        return np.zeros(1, np.uint64)

    async def nothing(*_: object) -> None:
        pass

    async def main() -> list[int]:
        fake: Any = SimpleNamespace(client=None, read=read)
        cold: Any = SimpleNamespace(read=nothing)
        server = PeerServer("host:1", fake, fake, cold, AgentTraffic())

        async def byte_of(segment_id: int) -> int:
            segments = Segments([Placement(Segment(segment_id, BLOCK_BYTES, 1, 1), [])], [0])
            request = GetBlocks(SaveId("run", 1), segments, Partition(RUNS, readers=9), RUNS, 1)
            await server.read(request, None, out := memoryview(bytearray(BLOCK_BYTES)))
            return out[0]

        if is_still_loading:
            return [*await asyncio.gather(byte_of(111), byte_of(222)), await byte_of(222)]
        return [await byte_of(111), await byte_of(222), await byte_of(222)]

    assert asyncio.run(main()) == [111, 222, 222]
    assert loaded == [111, 222]
