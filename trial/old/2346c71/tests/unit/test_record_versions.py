"""A node's reports list only the record copies that have changed, and the leader adds them up."""

import random
from unittest import mock

from shardline.coordinator.nodes.health import NodeState
from shardline.format.records import STORE_KEY
from shardline.node.server import Node
from shardline.protocol.node_api import PollNode

KEYS = STORE_KEY, "run.a", "run.b", "run.c"


def start_node(on_disk: dict[str, int]) -> Node:
    with mock.patch("shardline.node.server.Disk") as disk:
        disk.return_value.record_versions = on_disk.copy
        return Node("node", mock.Mock(), "token")


def test_after_each_report_the_leader_has_what_is_on_the_disk() -> None:
    """Copies come, go and go back, also just after they were acknowledged. Reports get lost, and the node restarts."""
    draw, on_disk, short = random.Random(0), dict[str, int](), 0
    node, leaders = start_node(on_disk), [NodeState("node", ""), NodeState("node", "")]
    for _ in range(3000):
        key, state = draw.choice(KEYS), leaders[draw.random() < 0.1]
        match draw.choices(["put", "lose", "go back", "restart", "lose a report", "poll"], [9, 3, 3, 0.2, 2, 20])[0]:
            case "put":
                on_disk[key] = state.record_versions[key] = draw.randint(1, 3)
                state.acknowledged_keys.add(key)
            case "lose":
                on_disk.pop(key, None)
            case "go back":
                on_disk[key] = 1
            case "restart":
                node = start_node(on_disk)
            case "lose a report":
                node._node_report(PollNode(versions_mark=state.versions_mark))
            case "poll":
                before, state.keys_maybe_ahead, state.keys_maybe_lacking = dict(state.record_versions), set(), set()
                state.take_versions(report := node._node_report(PollNode(versions_mark=state.versions_mark)))
                assert state.record_versions == on_disk
                changed = {each for each in KEYS if before.get(each) != on_disk.get(each)}
                assert changed <= state.keys_maybe_ahead & state.keys_maybe_lacking
                short += report.lists_changes
    assert short > 500
