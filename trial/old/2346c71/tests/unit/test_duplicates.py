"""What a second copy of a fragment is worth."""

from shardline.coordinator.nodes.fragment_map import FragmentMap
from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.upkeep.repair_plan import Health, assess, list_jobs
from shardline.format.records import SaveId
from shardline.format.segments import Segment
from shardline.protocol.listing import pack_holding

SAVE, SEGMENT = SaveId("run", 1), Segment(1, 1, 2, 1)


def nodes_with(indexes: list[int], domains: str) -> list[NodeState]:
    nodes = [NodeState(name, name, up=True, domain=domain) for name, domain in zip("abcd", domains, strict=True)]
    for node, index in zip(nodes, indexes, strict=True):
        node.holdings[SAVE] = pack_holding([(SEGMENT.id, index, True)])
    return nodes


def test_a_second_copy_on_a_full_disk_is_no_place_for_another_fragment() -> None:
    nodes = nodes_with([0, 1, 2, 0], "wxyz")
    nodes[1].is_draining = True
    fragment_map, no_room = FragmentMap.take(nodes, SAVE, [SEGMENT]), set("abcd")
    assert list_jobs(SAVE, nodes, nodes, fragment_map, no_room=no_room) == []
    assert assess(nodes, fragment_map, no_room) == Health(tolerates=1, lacking=1, homeless=1)
