"""When the leader's poll gets no answer, the node's heartbeats tell a few lost packets from a node that is gone."""

import asyncio
from typing import Any

import pytest

from shardline.limits import CONTROL_SECONDS, NODE_POLL_SECONDS
from shardline.node.server import Node
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.scenario import play

NOTICE_SECONDS = NODE_POLL_SECONDS + CONTROL_SECONDS + 0.1


def is_marked_down(cluster: Cluster) -> bool:
    return any("node0 is down" in text for _, _, text in cluster.trace)


@pytest.mark.parametrize(("lost_polls", "is_down"), [(1, False), (2, True)])
def test_a_node_that_sends_heartbeats_may_miss_one_poll(
    monkeypatch: pytest.MonkeyPatch, lost_polls: int, is_down: bool
) -> None:
    answer, losses = Node._poll, list[int]()

    async def answer_unless_lost(node: Node, poll: Any) -> Any:
        if node._name == "node0" and losses:
            losses.pop()
            await asyncio.sleep(10)
        return await answer(node, poll)

    async def script(cluster: Cluster, _: History) -> None:
        await asyncio.sleep(5)
        losses.extend(range(lost_polls))
        await asyncio.sleep(NOTICE_SECONDS + CONTROL_SECONDS)
        assert not losses
        assert is_marked_down(cluster) == is_down

    monkeypatch.setattr(Node, "_poll", answer_unless_lost)
    play(script, Shape(domains=6))


@pytest.mark.parametrize("tenths", range(5))
@pytest.mark.parametrize("fault", ["power", "to the node", "from the node"])
def test_a_node_that_is_dead_or_cut_off_one_way_is_down_after_one_poll(fault: str, tenths: int) -> None:
    async def script(cluster: Cluster, _: History) -> None:
        await asyncio.sleep(5 + tenths / 10)
        leader, machine = {cluster.leader()}, cluster.nodes["node0"]
        if fault == "power":
            cluster.power_off(machine)
        else:
            cluster.network.cuts.append((leader, {machine}) if fault == "to the node" else ({machine}, leader))
        await asyncio.sleep(NOTICE_SECONDS)
        assert is_marked_down(cluster)

    play(script, Shape(domains=6), seed=tenths)
