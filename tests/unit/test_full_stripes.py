"""A save on nodes that are all well has every fragment, whatever one of them did before."""

import asyncio
from collections import Counter
from collections.abc import Callable
from types import SimpleNamespace
from typing import cast
from unittest.mock import AsyncMock

import pytest
from simulation.loop import Loop

from shardline.format.records import SaveId
from shardline.format.segments import spans_of
from shardline.protocol.coordinator_api import NodeRow, NodeSet, Use
from shardline.protocol.messages import Done
from shardline.protocol.node_api import PutFragment
from shardline.rpc.client import Client
from shardline.runtime import clock
from shardline.tiers.nodes.writer import SegmentWriter, coding_buffers

SEGMENTS, ZEROS = 8, bytes(1000)


@pytest.fixture(autouse=True)
def code_nothing(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("shardline.tiers.sections.in_thread", AsyncMock())


def save(count: int, use: Use, seconds_at: Callable[[float], float] = lambda _: 0.5) -> tuple[Counter[str], float]:
    """Return each node's fragments, and the save's seconds. The other arguments describe node 0."""
    stored, seconds = Counter[str](), list[float]()

    async def main() -> None:
        async def call(node: str, request: PutFragment, *_: object, **__: object) -> Done:
            await asyncio.sleep(seconds_at(clock.now() - began) if node == "0" else 0.5)
            stored[node] += 1
            return Done()

        rows = {str(each): NodeRow(str(each), use=Use.YES if each else use) for each in range(count)}
        nodes, began = NodeSet(rows, min(count, 10)), clock.now()
        client = cast(Client, SimpleNamespace(call=call))
        writer = SegmentWriter(client, coding_buffers(), SaveId("run", 1), lambda: nodes)
        await writer.write_all([spans_of(ZEROS)] * SEGMENTS, 0, at_once=1)
        seconds.append(clock.now() - began)

    Loop(0).run(main())
    return stored, seconds[0]


@pytest.mark.parametrize("count", range(3, 13))
def test_a_suspect_is_left_out_only_if_every_fragment_still_has_a_domain(count: int) -> None:
    stored, _ = save(count, Use.LAST)
    assert stored.total() == SEGMENTS * min(count, 10)
    assert stored["0"] == (SEGMENTS if count <= 10 else 0)


def test_a_node_that_fell_behind_for_a_moment_gets_its_fragments_at_the_end() -> None:
    stored, _ = save(10, Use.YES, lambda now: 3 if now < 1 else 0.5)
    assert set(stored.values()) == {SEGMENTS} and len(stored) == 10


@pytest.mark.parametrize("use", [Use.YES, Use.LAST])
def test_a_node_that_stays_slow_costs_the_save_only_two_short_waits(use: Use) -> None:
    stored, seconds = save(10, use, lambda _: 60)
    assert not stored["0"] and seconds < SEGMENTS * 0.5 + 2 * 2
