"""The storage nodes, and what each holds.

Where fragments are is never recorded. The nodes are asked, twice a second, so an emptied disk or a
repair needs no bookkeeping, and the answer cannot disagree with the disks for long.
"""

import asyncio
import logging
import time
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field

from shardline.errors import ShardlineError, UnavailableError
from shardline.format.records import STORE_KEY, Note, SaveId
from shardline.format.segments import Segment
from shardline.limits import TRANSFER_SECONDS
from shardline.storage.placement import distinct_holders
from shardline.wire.client import Client
from shardline.wire.coordinator_api import NodeSet, Placement
from shardline.wire.messages import Done
from shardline.wire.node_api import Inventory, KeepNotes, Survey
from shardline.wire.tasks import Background, Pulse, wait_for_event

log = logging.getLogger(__name__)

_SURVEY_SECONDS = 0.5
_STRAGGLER_SECONDS = 0.1


@dataclass
class Holding:
    """One node's fragments of one save: their indexes by segment id."""

    stamp: str
    intact: dict[int, list[int]]
    damaged: dict[int, list[int]]


@dataclass
class NodeState:
    name: str
    address: str
    up: bool = False
    last_seen: float = field(default_factory=time.monotonic)
    inventory: Inventory | None = None
    holdings: dict[SaveId, Holding] = field(default_factory=dict)
    note_versions: dict[str, int] = field(default_factory=dict)
    takes_notes: bool = True
    surveying: asyncio.Lock = field(default_factory=asyncio.Lock)
    has_news: asyncio.Event = field(default_factory=asyncio.Event)

    def holds(self, note: Note) -> bool:
        return self.note_versions.get(note.key, 0) >= note.version


class Fleet:
    def __init__(self, client: Client, background: Background) -> None:
        self.nodes: dict[str, NodeState] = {}
        self.changed = Pulse()
        self.store_id: str | None = None
        self._client = client
        self._background = background
        self._notes: dict[str, Note] = {}

    def add(self, name: str, address: str) -> None:
        if name in self.nodes:
            self.nodes[name].address = address
        else:
            self.nodes[name] = node = NodeState(name, address)
            self._background.spawn(self._keep_surveying(node))
            self._background.spawn(self._keep_informed(node))

    def up(self) -> list[NodeState]:
        return [node for _, node in sorted(self.nodes.items()) if node.up]

    def node_set(self, total: int) -> NodeSet:
        return NodeSet(tuple(node.address for node in self.up()), total)

    def publish(self, note: Note) -> None:
        self._notes[note.key] = note
        for node in self.nodes.values():
            node.has_news.set()

    async def until_witnessed(self, note: Note, count: int, seconds: float | None) -> None:
        await self.changed.until(lambda: sum(node.holds(note) for node in self.nodes.values()) >= count, seconds)

    async def until_all_hold(self, note: Note, seconds: float) -> None:
        await self.changed.until(lambda: all(node.holds(note) for node in self.up() if node.takes_notes), seconds)

    def placement(self, save: SaveId, segment: Segment) -> Placement:
        """Every copy that is worth a try: damaged ones are intact in most blocks, and nodes come back."""
        ranked = [
            (not node.up, is_damaged, index, node.address)
            for node in self.nodes.values()
            if (holding := node.holdings.get(save))
            for is_damaged, listing in enumerate((holding.intact, holding.damaged))
            for index in listing.get(segment.id, ())
        ]
        return Placement(segment, [(index, address) for _, _, index, address in sorted(ranked)])

    async def confirm(self, save: SaveId, segments: Collection[Segment]) -> bool:
        """Ask the nodes anew whether every segment would survive the loss of one of them."""
        surveys = {self._background.spawn(self.survey(node)): node for node in self.nodes.values()}
        pending = set(surveys)
        while pending:
            _, pending = await asyncio.wait(pending, timeout=_STRAGGLER_SECONDS)
            answered = [node for survey, node in surveys.items() if survey.done() and node.up]
            if tolerance(answered, save, segments) >= 1:
                return True
        return False

    async def survey(self, node: NodeState) -> None:
        async with node.surveying:
            request = Survey([holding.stamp for holding in node.holdings.values()])
            try:
                inventory = await self._client.call(node.address, request, Inventory)
                if inventory.name != node.name:
                    raise UnavailableError(f"{inventory.name} answers at its address")
                if None not in (self.store_id, inventory.store_id) and inventory.store_id != self.store_id:
                    raise UnavailableError("it belongs to another store")
            except ShardlineError as error:
                if node.up:
                    log.warning("%s is down: %s", node.name, error)
                node.up = False
            else:
                self._take_in(node, inventory)
        self.changed.fire()

    def _take_in(self, node: NodeState, inventory: Inventory) -> None:
        if not node.up:
            log.info("%s is up", node.name)
        node.up, node.last_seen, node.inventory = True, time.monotonic(), inventory
        node.holdings = {
            shelf.save: node.holdings[shelf.save]
            if shelf.intact is None
            else Holding(shelf.stamp, _by_segment(shelf.intact), _by_segment(shelf.damaged))
            for shelf in inventory.shelves
        }
        node.note_versions = dict(inventory.note_versions)
        node.has_news.set()

    async def _keep_surveying(self, node: NodeState) -> None:
        while True:
            await self.survey(node)
            await asyncio.sleep(_SURVEY_SECONDS)

    async def _keep_informed(self, node: NodeState) -> None:
        while True:
            await wait_for_event(node.has_news, None)
            node.has_news.clear()
            # The store's note goes last: holding it says that an emptied node has caught up.
            lacking = sorted((note for note in self._notes.values() if not node.holds(note)), key=_is_store_note)
            if not lacking or not node.up:
                continue
            try:
                await self._client.call(node.address, KeepNotes(lacking), Done, silence_seconds=TRANSFER_SECONDS)
            except ShardlineError as error:
                if node.takes_notes:
                    log.warning("%s did not take a note: %s", node.name, error)
                node.takes_notes = False
            else:
                node.takes_notes = True
                node.note_versions.update({note.key: note.version for note in lacking})
            self.changed.fire()


def intact_holders(nodes: Iterable[NodeState], save: SaveId, segments: Iterable[Segment]) -> dict[int, dict[int, str]]:
    """For each segment's id, node addresses by fragment index, with no node twice."""
    holders: dict[int, list[tuple[int, str]]] = {segment.id: [] for segment in segments}
    for node in nodes:
        if holding := node.holdings.get(save):
            for segment_id in holding.intact.keys() & holders.keys():
                holders[segment_id] += [(index, node.address) for index in holding.intact[segment_id]]
    return {segment_id: distinct_holders(pairs) for segment_id, pairs in holders.items()}


def tolerance(nodes: Iterable[NodeState], save: SaveId, segments: Collection[Segment]) -> int:
    """How many more of `nodes` these segments can lose. Negative if too many are lost already."""
    holders = intact_holders(nodes, save, segments)
    return min(len(holders[segment.id]) - segment.k for segment in segments)


def _by_segment(fragments: Iterable[tuple[int, int]]) -> dict[int, list[int]]:
    indexes: dict[int, list[int]] = {}
    for segment_id, index in fragments:
        indexes.setdefault(segment_id, []).append(index)
    return indexes


def _is_store_note(note: Note) -> bool:
    return note.key == STORE_KEY
