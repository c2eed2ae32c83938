"""The leader goes through large checkpoints one at a time, and the store does not hold still meanwhile."""

import asyncio
from collections.abc import Callable
from unittest import mock

from shardline.coordinator.nodes.fragment_map import FragmentMap
from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.nodes.registry import NodeRegistry
from shardline.coordinator.upkeep.drain import Drainer
from shardline.coordinator.upkeep.repair import Repair
from shardline.coordinator.upkeep.repair_plan import Health
from shardline.format.records import SaveId, Store
from shardline.format.segments import Segment
from shardline.protocol.listing import pack_holding

SEGMENT = Segment(7, 1, 2, 1)


class Shelves:
    """Stands in for the manifest store. Nodes a, b and c hold all of each checkpoint."""

    def __init__(self, count: int, meanwhile: Callable[[], None]) -> None:
        self.registry = NodeRegistry(mock.Mock(), mock.Mock())
        self.registry.nodes = {name: NodeState(name, name, up=True) for name in "abc"}
        self.saves: list[SaveId] = []
        self._meanwhile = meanwhile
        for _ in range(count):
            self.commit()

    def commit(self) -> None:
        self.saves.append(save := SaveId("run", len(self.saves) + 1))
        for index, name in enumerate("abc"):
            self.registry.set_holding(self.registry.nodes[name], save, pack_holding([(SEGMENT.id, index, True)]))

    def checkpoints(self) -> list[tuple[SaveId, None]]:
        return [(save, None) for save in self.saves]

    async def fragment_map(self, save: SaveId) -> FragmentMap:
        self._meanwhile()
        return FragmentMap.take(self.registry.nodes.values(), save, [SEGMENT])


def test_a_node_that_returns_while_repair_looks_at_another_checkpoint_is_counted() -> None:
    shelves = Shelves(2, meanwhile=lambda: setattr(shelves.registry.nodes["c"], "up", True))
    shelves.registry.nodes["c"].up = False
    repair = Repair(mock.Mock(), mock.Mock(), shelves.registry, mock.Mock(wraps=shelves))
    for _ in range(4):
        asyncio.run(repair._find_jobs())
    assert repair.health == dict.fromkeys(shelves.saves, Health(tolerates=1, lacking=0, homeless=0))


def draining(shelves: Shelves) -> tuple[Drainer, Store]:
    shelves.registry.nodes["old"] = NodeState("old", "old", up=True, is_draining=True)
    store = Store({name: name for name in shelves.registry.nodes}, draining=["old"])
    records = mock.Mock(store=store, runs={}, update_store=mock.AsyncMock(side_effect=lambda change: change(store)))
    return Drainer(records, shelves.registry, mock.Mock(wraps=shelves)), store


def test_a_drain_ends_though_saves_commit_faster_than_all_checkpoints_can_be_checked() -> None:
    def commit_now_and_then() -> None:
        checks.append(None)
        if len(checks) % 5 == 0:
            shelves.commit()

    checks: list[None] = []
    shelves = Shelves(10, commit_now_and_then)
    drain, store = draining(shelves)
    asyncio.run(drain.release())
    assert not store.drained  # the newest have not been checked
    for _ in range(3):
        asyncio.run(drain.release())
    assert store.drained == ["old"]


def test_a_drain_waits_if_a_checkpoint_that_it_has_checked_loses_a_fragment() -> None:
    def lose_a_fragment_of_the_first() -> None:
        checks.append(None)
        if len(checks) == 2:
            shelves.registry.set_holding(shelves.registry.nodes["a"], shelves.saves[0], None)

    checks: list[None] = []
    shelves = Shelves(2, lose_a_fragment_of_the_first)
    drain, store = draining(shelves)
    for _ in range(3):
        asyncio.run(drain.release())
    assert not store.drained
