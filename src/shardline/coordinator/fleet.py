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
_HESITANT_SECONDS = 3 * _SURVEY_SECONDS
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
    why_down: str = ""
    is_draining: bool = False
    last_seen: float = field(default_factory=time.monotonic)
    inventory: Inventory | None = None
    holdings: dict[SaveId, Holding] = field(default_factory=dict)
    note_versions: dict[str, int] = field(default_factory=dict)
    takes_notes: bool = True
    surveying: asyncio.Lock = field(default_factory=asyncio.Lock)
    has_news: asyncio.Event = field(default_factory=asyncio.Event)
    tasks: list[asyncio.Task[None]] = field(default_factory=list)

    @property
    def is_hesitant(self) -> bool:
        """Not down yet, but not worth waiting for either."""
        return time.monotonic() - self.last_seen > _HESITANT_SECONDS

    def holds(self, note: Note) -> bool:
        return self.note_versions.get(note.key, 0) >= note.version


class Fleet:
    def __init__(self, client: Client, background: Background) -> None:
        self.nodes: dict[str, NodeState] = {}
        self.changed = Pulse()
        self.store_id: str | None = None
        self._client = client
        self._background = background
        self.notes: dict[str, Note] = {}
        self._dismissed: set[str] = set()
        self._is_uploading: dict[SaveId, bool] = {}
        """For each open save, until it comes to be confirmed."""

    def add(self, name: str, address: str) -> None:
        if name in self.nodes:
            self.nodes[name].address = address
        elif name not in self._dismissed:
            self.nodes[name] = node = NodeState(name, address)
            node.tasks = [self._background.spawn(job(node)) for job in (self._keep_surveying, self._keep_informed)]

    def dismiss(self, name: str) -> None:
        self._dismissed.add(name)
        for task in self.nodes.pop(name).tasks if name in self.nodes else ():
            task.cancel()

    def set_open_saves(self, run: str, serials: Iterable[int]) -> None:
        others = {save: each for save, each in self._is_uploading.items() if save.run != run}
        saves = (SaveId(run, serial) for serial in serials)
        self._is_uploading = others | {save: self._is_uploading.get(save, True) for save in saves}

    def up(self) -> list[NodeState]:
        return [node for _, node in sorted(self.nodes.items()) if node.up]

    def staying(self) -> list[NodeState]:
        return [node for node in self.up() if not node.is_draining]

    def node_set(self, total: int) -> NodeSet:
        return NodeSet(tuple(node.address for node in self.staying()), total)

    def publish(self, note: Note) -> None:
        self.notes[note.key] = note
        for node in self.nodes.values():
            node.has_news.set()

    async def until_witnessed(self, note: Note, count: int, seconds: float | None) -> None:
        await self.changed.until(lambda: sum(node.holds(note) for node in self.nodes.values()) >= count, seconds)

    async def until_all_hold(self, note: Note, seconds: float) -> None:
        def is_nobody_worth_waiting_for() -> bool:
            return all(node.holds(note) or node.is_hesitant or not node.takes_notes for node in self.up())

        await self.changed.until(is_nobody_worth_waiting_for, seconds)

    def placement(self, save: SaveId, segment: Segment, keeper: str = "") -> Placement:
        """Every copy that is worth a try: damaged ones are intact in most blocks, and nodes come back."""
        ranked = [
            (not node.up, is_damaged, index, node.address)
            for node in self.nodes.values()
            if (holding := node.holdings.get(save))
            for is_damaged, listing in enumerate((holding.intact, holding.damaged))
            for index in listing.get(segment.id, ())
        ]
        holders = [(index, address) for _, _, index, address in sorted(ranked)]
        return Placement(segment, holders, keeper, is_complete=all(node.up for node in self.nodes.values()))

    async def refresh(self) -> None:
        """Ask the nodes now, without waiting long for any."""
        idle = [node for node in self.nodes.values() if not node.surveying.locked()]
        if surveys := [self._background.spawn(self.survey(node)) for node in idle]:
            await asyncio.wait(surveys, timeout=_SURVEY_SECONDS)

    async def confirm(self, save: SaveId, segments: Collection[Segment]) -> bool:
        """Ask the nodes anew whether every segment would survive the loss of one of them."""
        self._is_uploading[save] = False
        surveys = {self._background.spawn(self.survey(node)): node for node in self.nodes.values()}
        pending = set(surveys)
        while pending:
            _, pending = await asyncio.wait(pending, timeout=_STRAGGLER_SECONDS)
            answered = [node for job, node in surveys.items() if job.done() and node.up and node.name in self.nodes]
            if tolerance(answered, save, segments) >= 1:
                return True
        return False

    async def survey(self, node: NodeState) -> None:
        async with node.surveying:
            uploading = [save for save, is_uploading in self._is_uploading.items() if is_uploading]
            request = Survey([holding.stamp for holding in node.holdings.values()], uploading)
            try:
                inventory = await self._client.call(node.address, request, Inventory)
                if inventory.name != node.name:
                    raise UnavailableError(f"{inventory.name} answers at its address")
                if None not in (self.store_id, inventory.store_id) and inventory.store_id != self.store_id:
                    raise UnavailableError("it belongs to another store")
            except ShardlineError as error:
                if node.up or node.why_down != str(error):
                    log.warning("%s is down: %s", node.name, error)
                node.up, node.why_down = False, str(error)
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
            lacking = sorted((note for note in self.notes.values() if not node.holds(note)), key=_is_store_note)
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
