"""Nodes that look well to the leader, but are slow or out of reach for the hosts."""

from pathlib import Path
from unittest import mock

import numpy as np
from commands import shardline, shardline_json
from harness import Cluster
from proxy import PUT, before_nodes, holding

from shardline.admin.report.stragglers import find_stragglers
from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.nodes.suspects import Suspects
from shardline.coordinator.status.traces import TraceBuilder
from shardline.format.timeline import STATS, HostTrace, NodeLane, Span, Timeline

NAMES = [f"node-{number:02}" for number in range(16)]


def save_with(*odd: NodeLane) -> Timeline:
    lanes = {name: NodeLane(name, requests=500, mean_seconds=1) for name in NAMES} | {each.name: each for each in odd}
    return Timeline("save", 1, 10, 0, [], list(lanes.values()))


def outrun(name: str) -> NodeLane:
    return NodeLane(name, requests=100, mean_seconds=2, outrun=80)


def registry() -> dict[str, NodeState]:
    return {name: NodeState(name, name, True, node_report=mock.Mock(process_id=1)) for name in NAMES}


def test_the_node_that_was_given_up_is_named_before_the_one_that_took_over_its_work() -> None:
    timeline = save_with(outrun("node-05"), NodeLane("node-06", requests=900, mean_seconds=4))
    assert find_stragglers(timeline)[0].name == "node-05"


def test_a_node_that_is_cut_off_from_a_few_hosts_is_named() -> None:
    trace_builder = TraceBuilder("save", 1, 64, 0)
    for host in range(64):
        node_stats = np.array([(0, 9, 1 << 25, 8, 8, 0, 0)] * len(NAMES), STATS)
        if host < 4:
            node_stats[5] = 0, 2, 0, 2, 4, 0, 2
        spans = [Span("uploading", 0, 9)]
        trace_builder.add(HostTrace(str(host), [host], 9, spans, True, 1, "\n".join(NAMES), node_stats.tobytes()), 9)
    (straggler,) = find_stragglers(trace_builder.timeline({name: name for name in NAMES}))
    assert straggler.name == "node-05" and "nothing from 4 of the 64 hosts" in straggler.sentence


def test_a_suspect_is_tried_again_ever_more_rarely_and_cleared_by_one_good_save() -> None:
    suspects, tried_in = Suspects(registry()), []
    for number in range(40):
        if "node-05" in suspects.avoided():
            suspects.learn(save_with(NodeLane("node-05")), number)
        else:
            tried_in.append(number)
            suspects.learn(save_with(outrun("node-05")) if number < 20 else save_with(), number)
    assert tried_in == [0, 5, 14, *range(31, 40)] and not suspects.all()


def test_a_restart_clears_a_suspect_and_an_outage_that_the_leader_saw_makes_none() -> None:
    suspects = Suspects(nodes := registry())
    nodes["node-01"].troubled_at = 101
    suspects.learn(save_with(outrun("node-01"), outrun("node-02")), began=100)
    assert suspects.avoided().keys() == {"node-02"}
    nodes["node-02"].node_report = mock.Mock(process_id=2)
    assert not suspects.all()


def test_hosts_cannot_talk_the_leader_out_of_more_than_an_eighth_of_the_store() -> None:
    suspects = Suspects(registry())
    for first in range(0, 12, 4):
        suspects.learn(save_with(*map(outrun, NAMES[first : first + 4]), *map(NodeLane, NAMES[:first])), 0)
        assert len(suspects.avoided()) == 2


def test_the_next_save_goes_around_a_node_that_only_the_leader_reaches_and_all_name_it(tmp_path: Path) -> None:
    with Cluster(tmp_path, nodes=11) as cluster:
        nodes = before_nodes(cluster)
        with cluster.launch("run", 6, hosts=6) as job, holding(nodes[2:3], PUT):
            job.commit(1)
            job.commit(2)
        assert "Node node-2" in shardline(cluster, "status")
        assert [each.code for each in cluster.status().warnings] == ["slow_node"]
        for step in "12":
            report = shardline_json(cluster, "report", "run", "--step", step, "--out", str(tmp_path / "page.html"))
            assert report["stragglers"][0]["name"] == "node-2"
        assert next(each for each in report["timeline"]["nodes"] if each["name"] == "node-2")["requests"] == 0
