"""The leader remembers each checkpoint's margin only for as long as it is true."""

import asyncio
import math
from unittest import mock

from shardline.coordinator.nodes.fragment_map import FragmentMap
from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.nodes.registry import NodeRegistry
from shardline.coordinator.upkeep.tolerance import Tolerances
from shardline.format.records import SaveId
from shardline.format.segments import Segment
from shardline.protocol.listing import pack_holding

SAVE, SEGMENT = SaveId("main", 1), Segment(7, 100, 3, 2)


def test_a_node_that_is_down_only_while_a_margin_is_counted_does_not_lower_it_for_good() -> None:
    async def main() -> None:
        registry = NodeRegistry(mock.Mock(), mock.Mock())
        for index, name in enumerate("abcde"):
            registry.nodes[name] = NodeState(name, name, up=True)
            registry.set_holding(registry.nodes[name], SAVE, pack_holding([(SEGMENT.id, index, True)]))
        states = iter([False, True])

        async def read_manifest(save: SaveId) -> FragmentMap:
            registry.nodes["a"].up = next(states)
            return FragmentMap.take(registry.nodes.values(), save, [SEGMENT])

        tolerances = Tolerances(mock.Mock(), registry, mock.Mock(fragment_map=read_manifest))
        assert await tolerances._count_all([SAVE], math.inf) == {SAVE: 1}
        registry.nodes["a"].up = True
        assert await tolerances._count_all([SAVE], math.inf) == {SAVE: 2}

    asyncio.run(main())
