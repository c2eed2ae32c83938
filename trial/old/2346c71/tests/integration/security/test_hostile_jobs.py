"""A holder of the job token tries to choose the bytes that another job restores."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest

from shardline.agent.restore.peer_server import PeerServer
from shardline.errors import ShardlineError, UnavailableError
from shardline.format.records import SaveId
from shardline.format.segments import Segment, encode, spans_of
from shardline.limits import BLOCK_BYTES, SECTION_BYTES
from shardline.protocol.agent_api import AgentTraffic
from shardline.protocol.coordinator_api import Locate, Placement, Placements
from shardline.protocol.messages import Done, Message
from shardline.protocol.node_api import GetRecords
from shardline.protocol.peer_api import GetBlocks, IsWarm, Partition, Segments, Warm
from shardline.rpc.auth.names import AgentKey
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.client import Client
from shardline.rpc.config import named
from shardline.rpc.connection import Connection
from shardline.rpc.server import Handler, listen, serve
from shardline.runtime.tasks import TaskScope
from shardline.storage.reader import SegmentReader

SAVE, TOKEN = SaveId("victim", 1), job_token("the operator's")
SEGMENT = Segment(7, 2 * SECTION_BYTES, 1, 1)
REAL = Placement(SEGMENT, [(0, "node@real:1")])
RUNS = ((SECTION_BYTES, SECTION_BYTES + BLOCK_BYTES),)


@pytest.mark.parametrize(
    "forged",
    [
        Segments([Placement(SEGMENT, [(0, "forger:1")])], [0]),
        Segments([Placement(SEGMENT, REAL.holders, "forger:1")], [0]),
        Segments([REAL], [1]),
    ],
    ids=["holders", "warm address", "first section"],
)
def test_an_owner_caches_nothing_from_a_place_that_a_peer_names(forged: Segments) -> None:
    asked: list[object] = []

    async def read(_: SaveId, placement: Placement, blocks: tuple[int, ...], out: memoryview) -> Any:
        asked.append((placement.holders, blocks))
        return np.zeros(1, np.uint64)

    async def call_peer(address: str, *_: object, **__: object) -> None:
        asked.append((address, ()))
        raise UnavailableError("gone")

    async def call_leader(request: Message, _: object) -> Placements:
        assert request == Locate(SAVE, [(1, 2)])
        return Placements([REAL], [0])

    async def nothing(*_: object) -> None:
        pass

    async def main() -> None:
        fake: Any = SimpleNamespace(client=SimpleNamespace(call=call_peer), call=call_leader, read=read, send=nothing)
        cold: Any = SimpleNamespace(read=nothing)
        server = PeerServer("host:1", fake, fake, cold, AgentTraffic())
        await server.serve(GetBlocks(SAVE, forged, Partition(RUNS, 100), RUNS, 0), fake)
        request = GetBlocks(SAVE, Segments([REAL], [0]), Partition(RUNS, 100), RUNS, 1)
        await server.read(request, None, memoryview(bytearray(BLOCK_BYTES)))

    asyncio.run(main())
    assert asked == [(REAL.holders, (SECTION_BYTES // BLOCK_BYTES,))]


@contextlib.asynccontextmanager
async def serving(requests: Any, handle: Handler, **identity: Any) -> AsyncIterator[str]:
    with listen("127.0.0.1:0") as listener:
        (background := TaskScope()).spawn(serve(listener, TOKEN, requests, handle, requests, **identity))
        try:
            yield f"127.0.0.1:{listener.getsockname()[1]}"
        finally:
            await background.close()


@pytest.mark.parametrize("claim", ["no role", "its name", "another key", "an overheard proof"])
def test_a_job_cannot_pass_for_an_agent_that_has_exited(claim: str) -> None:
    real = AgentKey()
    identity: dict[str, Any] = {} if claim == "no role" else {"role": "agent", "name": real.name}
    if claim == "another key":
        identity["key"] = AgentKey()
    if claim == "an overheard proof":
        identity["key"] = SimpleNamespace(prove=lambda _: real.prove(b"an earlier handshake"))

    async def say_yes(*_: object) -> Warm:
        return Warm(True)

    async def ask(**identity: Any) -> Warm:
        async with serving(IsWarm, say_yes, **identity) as address:
            with contextlib.closing(Client(TOKEN)) as client:
                return await client.call(named(real.name, address), IsWarm(SAVE), Warm)

    assert asyncio.run(ask(role="agent", name=real.name, key=real)).is_warm
    with pytest.raises(UnavailableError, match="lacks that agent's key"):
        asyncio.run(ask(**identity))


def test_a_job_on_a_dead_nodes_port_cannot_choose_what_is_read() -> None:
    segment, forged = Segment(7, BLOCK_BYTES, 1, 1), bytearray(b"\x42" * BLOCK_BYTES)
    records = [memoryview(bytearray(segment.fragment_size)) for _ in range(segment.width)]
    encode(segment, spans_of(forged), records)

    async def forge(request: GetRecords, connection: Connection) -> None:
        ranges, fragment = segment.record_ranges(request.blocks), records[request.fragment.index]
        await connection.send(Done(), *(fragment[start : start + size] for start, size in ranges))

    async def main() -> bytearray:
        async with serving(GetRecords, forge, role="node", name="node-0") as address:
            placement, out = Placement(segment, [(0, named("node-0", address))]), bytearray(BLOCK_BYTES)
            with contextlib.closing(Client(TOKEN)) as client, contextlib.suppress(ShardlineError):
                await SegmentReader(client).read(SAVE, placement, (0,), memoryview(out))
        return out

    assert asyncio.run(main()) != forged
