"""What the leader concludes from the evidence on a node, and what the hosts, the readers and repair are told."""

from typing import Any
from unittest import mock

import msgspec
import pytest

from shardline.coordinator.nodes.health import Evidence, NodeState, conclude_health
from shardline.coordinator.nodes.registry import NodeRegistry
from shardline.coordinator.nodes.suspects import Suspicion
from shardline.protocol.coordinator_api import NodeSet, Use
from shardline.protocol.node_api import DiskFault, DiskFaultKind

BLAMED = {"blame": "Node n was outrun.", "saves_to_sit_out": 4}
QUIET = {"has_missed_polls": True, "most_keep_answering": True}
LATE = {"answers_late": True, "most_answer_promptly": True}


def disk(kind: DiskFaultKind) -> dict[str, Any]:
    return {"disk_fault": DiskFault(kind, f"is {kind}")}


@pytest.mark.parametrize(
    ("evidence", "row", "sentence"),
    [
        ({}, "HEALTHY YES YES YES", ""),
        (BLAMED, "SUSPECT LAST LAST LAST", "Node n was outrun. The next 4 saves go around it where they can."),
        (BLAMED | {"saves_to_sit_out": 0}, "HEALTHY YES YES YES", ""),
        (QUIET, "SUSPECT LAST LAST LAST", "n has missed 3 of the leader's polls."),
        ({"has_missed_polls": True}, "HEALTHY YES YES YES", ""),
        (disk("slow"), "SLOW_DISK LAST_RESORT LAST LAST", "The disk of n is slow."),
        (disk("full"), "READ_ONLY LAST_RESORT NO YES", "The disk of n is full."),
        (disk("failing"), "READ_ONLY LAST_RESORT NO YES", "The disk of n is failing."),
        (LATE, "LATE NO LAST LAST", "n keeps taking over 1 s to answer the leader."),
        ({"answers_late": True}, "HEALTHY YES YES YES", ""),
        (disk("hung"), "HUNG NO NO YES", "The disk of n is hung."),
        (disk("unreadable"), "DOWN NO NO NO", "The disk of n is unreadable."),
        ({"why_down": "no answer"}, "DOWN NO NO NO", "n is down: no answer."),
        (disk("full") | BLAMED, "READ_ONLY LAST_RESORT NO LAST", "The disk of n is full."),
        (disk("full") | LATE, "LATE NO NO LAST", "n keeps taking over 1 s to answer the leader."),
    ],
)
def test_the_evidence_decides_a_state_and_the_strictest_use(evidence: dict[str, Any], row: str, sentence: str) -> None:
    health = conclude_health(Evidence("n", **evidence))
    assert [each.name for each in (health.state, health.saves, health.repair, health.reads)] == row.split()
    assert health.sentence == sentence


def registry_of(names: str) -> NodeRegistry:
    registry = NodeRegistry(mock.Mock(), mock.Mock())
    registry.nodes.update({name: NodeState(name, name, up=True, poll_seconds=1000) for name in names})
    return registry


def test_hosts_readers_and_repair_all_hear_of_a_node_that_was_blamed() -> None:
    registry = registry_of("abcde")
    registry.suspects._suspicions["a"] = Suspicion("Node a was outrun.", None, 4, 4)
    registry.nodes["b"].disk_fault, registry.nodes["c"].up = DiskFault("hung", "is hung"), False
    nodes = msgspec.msgpack.decode(msgspec.msgpack.encode(registry.node_set(5)), type=NodeSet)
    uses = {node: row.use for node, row in nodes.rows.items()}
    assert uses == {"a@a": Use.LAST, "b@b": Use.NO, "d@d": Use.YES, "e@e": Use.YES}
    assert nodes.is_sick("b@b") and list(nodes.domains_by_node()) == ["a@a", "d@d", "e@e"]
    assert registry.read_last() == {registry.nodes["a"]} and registry.repair_avoids() == {"a", "b"}


@pytest.mark.parametrize(("late", "offered"), [("a", "bcde"), ("ab", "cde"), ("abc", "abcde")])
def test_no_node_is_to_blame_where_most_answer_late(late: str, offered: str) -> None:
    registry = registry_of("abcde")
    for name in late:
        registry.nodes[name].answer_seconds.extend([1.5, 0.1, 1.5])
    assert list(registry.node_set(5).domains_by_node()) == [f"{name}@{name}" for name in offered]
