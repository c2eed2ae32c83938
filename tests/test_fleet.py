"""What the leader knows of the fragments on real nodes."""

import asyncio
import contextlib
import shutil
from collections.abc import AsyncIterator
from pathlib import Path

from harness import PATIENCE
from hypothesis import given
from hypothesis import strategies as st

from shardline.coordinator.census import Census
from shardline.coordinator.fleet import Fleet
from shardline.coordinator.node_state import NodeState
from shardline.format.records import SaveId
from shardline.format.segments import Segment, spans_of
from shardline.node.server import Node
from shardline.storage.holding import Holding, pack_holding
from shardline.storage.placement import distinct_holders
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
            assert not (await fleet.placements(SAVE, [segment]))[0].holders
            assert await fleet.confirm(SAVE, [segment])
            fleet.set_open_saves(SAVE.run, [SAVE.serial])
            await survey_all(fleet)
            assert len((await fleet.placements(SAVE, [segment]))[0].holders) == 2

    asyncio.run(main())


def test_what_a_node_has_lost_is_neither_confirmed_nor_located(tmp_path: Path) -> None:
    async def main() -> None:
        async with uploaded_to_two_nodes(tmp_path) as (fleet, segment):
            assert await fleet.confirm(SAVE, [segment])
            assert len((await fleet.placements(SAVE, [segment]))[0].holders) == 2
            shutil.rmtree(tmp_path / "a/saves/run/1")
            assert not await fleet.confirm(SAVE, [segment])
            assert len((await fleet.placements(SAVE, [segment]))[0].holders) == 1

    asyncio.run(main())


SEGMENTS = [Segment(each, 1, k, 2) for each, k in [((1 << 63) - 1, 1), (7, 2), (0, 8), (1 << 40, 1)]]
fragments = st.dictionaries(
    st.tuples(st.sampled_from([*(each.id for each in SEGMENTS), 8]), st.sampled_from([0, 1, 2, 9])), st.booleans()
)


@given(st.lists(st.tuples(st.booleans(), fragments), max_size=6))
def test_a_census_agrees_with_plain_lists(listings: list[tuple[bool, dict[tuple[int, int], bool]]]) -> None:
    nodes = [NodeState(str(number), str(number), up) for number, (up, _) in enumerate(listings)]
    plain = []
    for node, (_, held) in zip(nodes, listings, strict=True):
        if held:
            node.holdings[SAVE] = Holding("", pack_holding((*key, is_intact) for key, is_intact in held.items()))
        plain += [(id_, not node.up, not is_intact, index, node.address) for (id_, index), is_intact in held.items()]

    census = Census.take(nodes, SAVE, SEGMENTS)
    ranked = [sorted(row[1:] for row in plain if row[0] == segment.id) for segment in SEGMENTS]
    intact = [distinct_holders(sorted(row[2:] for row in rows if not row[1])) for rows in ranked]
    assert census.copies() == [[row[2:] for row in rows] for rows in ranked]
    assert census.intact() == intact
    assert census.damaged() == [dict(sorted(row[2:] for row in rows if row[1])) for rows in ranked]
    assert census.has_damage().tolist() == [any(row[1] for row in rows) for rows in ranked]
    assert census.lacking().tolist() == [each.width - len(held) for each, held in zip(SEGMENTS, intact, strict=True)]
    assert census.tolerance() == min(len(held) - each.k for each, held in zip(SEGMENTS, intact, strict=True))
    assert census.among(nodes[1:]).copies() == Census.take(nodes[1:], SAVE, SEGMENTS).copies()
