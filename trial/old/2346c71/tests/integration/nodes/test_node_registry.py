"""What the leader knows of the fragments on real nodes."""

import asyncio
import contextlib
import shutil
from collections import Counter
from collections.abc import AsyncIterator
from itertools import combinations, product
from pathlib import Path

from harness import PATIENCE
from hypothesis import given
from hypothesis import strategies as st

from shardline.coordinator.nodes.fragment_map import FragmentMap
from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.nodes.registry import NodeRegistry
from shardline.format.records import SaveId
from shardline.format.segments import Segment, spans_of
from shardline.node.server import Node
from shardline.protocol.coordinator_api import NodeRow, NodeSet
from shardline.protocol.listing import pack_holding
from shardline.rpc.client import Client
from shardline.rpc.server import listen
from shardline.runtime.tasks import TaskScope
from shardline.storage.writer import SegmentWriter, coding_buffers

SAVE = SaveId("run", 1)


@contextlib.asynccontextmanager
async def uploaded_to_two_nodes(folder: Path) -> AsyncIterator[tuple[NodeRegistry, Segment]]:
    background, client = TaskScope(), Client("token")
    registry = NodeRegistry(client, background)
    registry.set_open_saves(SAVE.run, [SAVE.serial])
    try:
        for name in "ab":
            listener = listen("127.0.0.1:0")
            address = f"127.0.0.1:{listener.getsockname()[1]}"
            background.spawn(Node(name, folder / name, "token").run(listener, address, "shardline://127.0.0.1:1"))
            registry.add(name, address)
        nodes = NodeSet({node.address: NodeRow(node.address) for node in registry.nodes.values()}, 2)
        written = await SegmentWriter(client, coding_buffers(), SAVE, lambda: nodes).write(spans_of(bytes(999)), 0)
        await poll_all(registry)
        yield registry, written.segment
    finally:
        await background.close()
        client.close()


async def poll_all(registry: NodeRegistry) -> None:
    async with asyncio.timeout(PATIENCE):
        for node in registry.nodes.values():
            await registry.poll(node)


def test_a_save_is_listed_from_its_confirmation_on_and_not_while_it_grows(tmp_path: Path) -> None:
    async def main() -> None:
        async with uploaded_to_two_nodes(tmp_path) as (registry, segment):
            assert all(SAVE in node.holdings for node in registry.nodes.values())  # a drain must wait for it
            assert not (await registry.placements(SAVE, [segment]))[0].holders
            assert await registry.confirm(SAVE, [segment])
            registry.set_open_saves(SAVE.run, [SAVE.serial])
            await poll_all(registry)
            assert len((await registry.placements(SAVE, [segment]))[0].holders) == 2

    asyncio.run(main())


def test_what_a_node_has_lost_is_neither_confirmed_nor_located(tmp_path: Path) -> None:
    async def main() -> None:
        async with uploaded_to_two_nodes(tmp_path) as (registry, segment):
            assert await registry.confirm(SAVE, [segment])
            assert len((await registry.placements(SAVE, [segment]))[0].holders) == 2
            shutil.rmtree(tmp_path / "a/saves/run/1")
            assert not await registry.confirm(SAVE, [segment])
            assert len((await registry.placements(SAVE, [segment]))[0].holders) == 1

    asyncio.run(main())


SEGMENTS = [Segment(each, 1, k, 2) for each, k in [((1 << 63) - 1, 1), (7, 2), (0, 8), (1 << 40, 1)]]
DOMAINS = "abcdef"
fragments = st.dictionaries(
    st.tuples(st.sampled_from([*(each.id for each in SEGMENTS), 8]), st.sampled_from([0, 1, 2, 9])), st.booleans()
)


def tolerated_by_trying(held: list[tuple[int, str]], k: int) -> int:
    """`held` has pairs of fragment index and domain."""

    def surplus(lost: tuple[str, ...]) -> int:
        return len({index for index, domain in held if domain not in lost}) - k

    survives = [all(surplus(lost) >= 0 for lost in combinations(DOMAINS, count)) for count in (1, 2)]
    return min(surplus(()), 0) + sum(survives)


def most_in_place(held: list[tuple[int, NodeState]], limit: int) -> int:
    choices = [{None, *(node for index, node in held if index == each)} for each in {index for index, _ in held}]
    node_stats = (Counter(node.domain for node in set(choice) if node) for choice in product(*choices))
    return max(tally.total() for tally in node_stats if max(tally.values(), default=0) <= limit)


@given(st.lists(st.tuples(st.booleans(), fragments, st.sampled_from(DOMAINS)), max_size=6))
def test_a_fragment_map_agrees_with_plain_lists(listings: list[tuple[bool, dict[tuple[int, int], bool], str]]) -> None:
    nodes = [NodeState(str(number), str(number), up, domain=at) for number, (up, _, at) in enumerate(listings)]
    plain = []
    for node, (_, held, _) in zip(nodes, listings, strict=True):
        if held:
            node.holdings[SAVE] = pack_holding((*key, is_intact) for key, is_intact in held.items())
        plain += [(id_, not node.up, not is_intact, index, node.address) for (id_, index), is_intact in held.items()]

    fragment_map = FragmentMap.take(nodes, SAVE, SEGMENTS)
    ranked = [sorted(row[1:] for row in plain if row[0] == segment.id) for segment in SEGMENTS]
    intact = fragment_map.intact()
    assert fragment_map.copies() == [[row[2:] for row in rows] for rows in ranked]
    slow = {node.address for node in nodes[::2]}
    slow_last = (sorted(rows, key=lambda row: (*row[:2], row[3] in slow)) for rows in ranked)
    assert fragment_map.copies(slow=nodes[::2]) == [[row[2:] for row in rows] for rows in slow_last]
    for segment, rows, chosen, tolerated in zip(SEGMENTS, ranked, intact, fragment_map.tolerances(), strict=True):
        holders, limit = [row[2:] for row in rows if not row[1]], fragment_map.limits[segment.width]
        by_domain = [(index, nodes[int(address)].domain) for index, address in holders]
        by_node = [(index, nodes[int(address)]) for index, address in holders]
        assert chosen.items() <= set(holders)
        assert len(chosen) == len(set(chosen.values())) == most_in_place(by_node, limit)
        assert max(Counter(nodes[int(each)].domain for each in chosen.values()).values(), default=0) <= limit
        assert tolerated == tolerated_by_trying(by_domain, segment.k)
    assert fragment_map.readable() == [{row[2] for row in rows if not row[1]} for rows in ranked]
    assert fragment_map.damaged() == [dict(sorted(row[2:] for row in rows if row[1])) for rows in ranked]
    assert fragment_map.has_damage().tolist() == [any(row[1] for row in rows) for rows in ranked]
    assert fragment_map.lacking().tolist() == [
        each.width - len(held) for each, held in zip(SEGMENTS, intact, strict=True)
    ]
    writable = nodes[::2]
    for segment, rows, chosen, short in zip(SEGMENTS, ranked, intact, fragment_map.unplaceable(writable), strict=True):
        holders = [row[2:] for row in rows if not row[1]]
        if len(dict(holders)) < len(holders):  # a second copy of a fragment fills no place
            holders = list(chosen.items())
        with_room = Counter(each.domain for each in {*writable, *(nodes[int(address)] for _, address in holders)})
        assert short == max(
            segment.width - sum(min(n, fragment_map.limits[segment.width]) for n in with_room.values()), 0
        )
    assert fragment_map.tolerance() == min(fragment_map.tolerances())
    assert fragment_map.among(nodes[1:]).copies() == FragmentMap.take(nodes[1:], SAVE, SEGMENTS).copies()
