"""What the leader knows of the fragments on real nodes."""

import asyncio
import contextlib
import shutil
from collections.abc import AsyncIterator
from pathlib import Path

from harness import PATIENCE

from shardline.coordinator.fleet import Fleet
from shardline.format.records import SaveId
from shardline.format.segments import Segment, spans_of
from shardline.node.server import Node
from shardline.storage.writer import SegmentWriter, coding_buffers
from shardline.wire.client import Client
from shardline.wire.coordinator_api import NodeSet
from shardline.wire.server import listen
from shardline.wire.tasks import Background

SAVE = SaveId("run", 1)


@contextlib.asynccontextmanager
async def uploaded_to_two_nodes(folder: Path) -> AsyncIterator[tuple[Fleet, Segment]]:
    background, client = Background(), Client("token")
    fleet = Fleet(client, background)
    fleet.set_open_saves(SAVE.run, [SAVE.serial])
    try:
        for name in "ab":
            listener = listen("127.0.0.1:0")
            address = f"127.0.0.1:{listener.getsockname()[1]}"
            background.spawn(Node(name, folder / name, "token").run(listener, address, "shardline://127.0.0.1:1"))
            fleet.add(name, address)
        nodes = NodeSet(tuple(node.address for node in fleet.nodes.values()), 2)
        written = await SegmentWriter(client, coding_buffers(), SAVE, lambda: nodes).write(spans_of(bytes(999)), 0)
        await survey_all(fleet)
        yield fleet, written.segment
    finally:
        await background.close()
        client.close()


async def survey_all(fleet: Fleet) -> None:
    async with asyncio.timeout(PATIENCE):
        for node in fleet.nodes.values():
            await fleet.survey(node)


def test_a_save_is_listed_from_its_confirmation_on_and_not_while_it_grows(tmp_path: Path) -> None:
    async def main() -> None:
        async with uploaded_to_two_nodes(tmp_path) as (fleet, segment):
            assert all(SAVE in node.holdings for node in fleet.nodes.values())  # a drain must wait for it
            assert not fleet.placement(SAVE, segment).holders
            assert await fleet.confirm(SAVE, [segment])
            fleet.set_open_saves(SAVE.run, [SAVE.serial])
            await survey_all(fleet)
            assert len(fleet.placement(SAVE, segment).holders) == 2

    asyncio.run(main())


def test_a_confirmation_does_not_count_what_an_earlier_one_saw(tmp_path: Path) -> None:
    async def main() -> None:
        async with uploaded_to_two_nodes(tmp_path) as (fleet, segment):
            assert await fleet.confirm(SAVE, [segment])
            shutil.rmtree(tmp_path / "a/saves/run/1")
            assert not await fleet.confirm(SAVE, [segment])

    asyncio.run(main())
