"""The catalog's records, as the leader sees them, and their witnesses on the nodes.

Every change goes to the catalog first and to the nodes second, and only then is it shown. A node that
holds a newer note than the catalog therefore proves that the catalog was lost or rolled back.
"""

import asyncio
import logging
import secrets
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import TypeVar

import msgspec

from shardline.catalog import ABSENT
from shardline.coordinator import rules
from shardline.coordinator.election import Mandate
from shardline.coordinator.fleet import Fleet, NodeState
from shardline.errors import VersionError
from shardline.format import FORMAT_VERSION
from shardline.format.records import RUN_KEY_PREFIX, STORE_KEY, Note, Run, Store
from shardline.format.seals import seal, unseal
from shardline.limits import CONTROL_SECONDS
from shardline.wire.tasks import in_thread

T = TypeVar("T")

log = logging.getLogger(__name__)

WITNESSES_MIN = 2
_PREFIX = "records/"
_TERM_SHIFT = 32
"""A version is the leader's term above a count, so that no two leaders can issue the same one."""
_LAST_WITNESS_SECONDS = 0.5


class Ledger:
    def __init__(self, mandate: Mandate, fleet: Fleet) -> None:
        self.store = Store()
        self.runs: dict[str, Run] = {}
        self._mandate = mandate
        self._fleet = fleet
        self._notes: dict[str, Note] = {}
        self._revisions: dict[str, int] = {}
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._term = 0

    @property
    def is_blank(self) -> bool:
        return STORE_KEY not in self._notes

    def run(self, name: str) -> Run:
        return self.runs.get(name) or Run(name)

    async def load(self) -> None:
        for key, entry in (await in_thread(self._mandate.catalog.scan, _PREFIX)).items():
            self._revisions[key.removeprefix(_PREFIX)] = entry.revision
            if body := unseal(entry.value):  # a rotten record is a lost one, which the nodes will show
                self._show(msgspec.msgpack.decode(body, type=Note))

    def is_behind(self, node: NodeState) -> bool:
        known = self._notes
        return any(key not in known or known[key].version < version for key, version in node.note_versions.items())

    def has_heard_enough(self, nodes_expected: int) -> bool:
        """Whether the nodes that have answered must include a witness of every acknowledged commit."""
        heard = [node for node in self._fleet.nodes.values() if node.inventory]
        if self.is_blank:
            return len(heard) >= nodes_expected
        members = self.store.nodes.keys()
        vouched = {node.name for node in heard if STORE_KEY in node.note_versions}
        return len(members - vouched) < WITNESSES_MIN or members <= {node.name for node in heard}

    async def begin_term(self) -> None:
        self._term = max((note.version >> _TERM_SHIFT for note in self._notes.values()), default=0) + 1
        self._fleet.store_id = self._fleet.store_id or secrets.token_hex(8)
        for note in self._notes.values():
            self._fleet.publish(note)
        await self.enrol(node for node in self._fleet.nodes.values() if node.up)

    async def enrol(self, nodes: Iterable[NodeState]) -> None:
        async with self._locks[STORE_KEY]:
            store = Store(self.store.nodes | {node.name: node.address for node in nodes})
            note = self._next_note(STORE_KEY, msgspec.msgpack.encode(store))
            await self._record(note, is_commit=False)

    async def update(self, name: str, change: Callable[[Run], T]) -> T:
        """Apply one of the `rules` to a run, durably."""
        key = RUN_KEY_PREFIX + name
        async with self._locks[key]:
            before = self.run(name)
            run = msgspec.msgpack.decode(msgspec.msgpack.encode(before), type=Run)
            result = change(run)
            if run != before:
                note = self._next_note(key, msgspec.msgpack.encode(run), run.next_serial, rules.live_serials(run))
                await self._record(note, is_commit=run.checkpoints != before.checkpoints)
            return result

    async def adopt(self, notes: Iterable[Note]) -> None:
        """Put the nodes' notes in the catalog where they are newer. The store's own goes last."""
        for note in sorted(notes, key=lambda note: (note.key == STORE_KEY, -note.version)):
            if note.key not in self._notes or self._notes[note.key].version < note.version:
                await self._write(note)
                self._show(note)

    def _next_note(self, key: str, body: bytes, next_serial: int = 0, live: tuple[int, ...] = ()) -> Note:
        assert self._fleet.store_id
        version = max(self._notes[key].version + 1 if key in self._notes else 0, self._term << _TERM_SHIFT)
        return Note(self._fleet.store_id, key, version, body, next_serial, live)

    async def _record(self, note: Note, is_commit: bool) -> None:
        await self._write(note)
        self._fleet.publish(note)
        # A commit waits for its witnesses however long that takes. Restores must work with fewer nodes.
        witnesses = WITNESSES_MIN if is_commit else min(WITNESSES_MIN, len(self._fleet.up()))
        await self._fleet.until_witnessed(note, witnesses, None if is_commit else CONTROL_SECONDS)
        if is_commit:
            await self._fleet.until_all_hold(note, _LAST_WITNESS_SECONDS)
        self._show(note)

    async def _write(self, note: Note) -> None:
        old_revision, value = self._revisions.get(note.key, ABSENT), seal(msgspec.msgpack.encode(note))
        self._revisions[note.key] = await self._mandate.write(_PREFIX + note.key, old_revision, value)
        self._notes[note.key] = note

    def _show(self, note: Note) -> None:
        if note.format != FORMAT_VERSION:
            raise VersionError(f"The catalog has format {note.format}, and this release reads {FORMAT_VERSION}.")
        self._notes[note.key] = note
        if note.key == STORE_KEY:
            self.store = msgspec.msgpack.decode(note.body, type=Store)
            self._fleet.store_id = note.store_id
            for name, address in self.store.nodes.items():
                if name not in self._fleet.nodes:
                    self._fleet.add(name, address)
        else:
            run = msgspec.msgpack.decode(note.body, type=Run)
            self.runs[run.name] = run
