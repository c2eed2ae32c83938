"""The catalog's records, as the leader sees them, and their witnesses on the nodes.

Every change goes to the catalog first and to the nodes second, and only then is it shown. A node that
holds a newer note than the catalog therefore proves that the catalog was lost or rolled back.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from statistics import multimode
from typing import TypeVar

import msgspec

from shardline import runtime
from shardline.catalog import ABSENT
from shardline.coordinator import rules
from shardline.coordinator.election import Mandate
from shardline.coordinator.fleet import Fleet
from shardline.coordinator.node_state import NodeState
from shardline.coordinator.witnesses import (
    domains_to_record,
    is_commit_witnessed,
    is_witnessed_as_far_as_possible,
    meets_every_witness,
)
from shardline.errors import UnavailableError, VersionError
from shardline.format import FORMAT_VERSION
from shardline.format.records import RUN_KEY_PREFIX, STORE_KEY, Note, Run, Store
from shardline.format.seals import seal, unseal
from shardline.limits import CONTROL_SECONDS
from shardline.wire.tasks import in_thread

T = TypeVar("T")

log = logging.getLogger(__name__)

_PREFIX = "records/"
_TERM_SHIFT = 32
"""A version is the leader's term above a count, so that no two leaders can issue the same one."""
_LAST_WITNESS_SECONDS = 0.5


def copy_of(record: T) -> T:
    return msgspec.msgpack.decode(msgspec.msgpack.encode(record), type=type(record))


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
        return meets_every_witness(self.store, heard)

    async def begin_term(self) -> None:
        self._term = max((note.version >> _TERM_SHIFT for note in self._notes.values()), default=0) + 1
        self._fleet.store_id = self._fleet.store_id or runtime.new_name(8)
        for note in self._notes.values():
            self._fleet.publish(note)
        # The last leader may have died between a commit and its witnesses.
        for note in list(self._notes.values()):
            await self._until(is_witnessed_as_far_as_possible, note, None)
        await self.enrol(node for node in self._fleet.nodes.values() if node.up)

    def has_outdated_domains(self) -> bool:
        return self._domains_to_record(self.store) != self.store.domains

    async def enrol(self, nodes: Iterable[NodeState]) -> None:
        def add(store: Store) -> None:
            store.nodes |= {node.name: node.address for node in nodes if node.name not in store.drained}
            store.domains = self._domains_to_record(store)

        await self.update_store(add, even_if_unchanged=True)

    async def update_store(self, change: Callable[[Store], None], even_if_unchanged: bool = False) -> None:
        async with self._locks[STORE_KEY]:
            change(store := copy_of(self.store))
            if store != self.store or even_if_unchanged:
                await self._record(self._next_note(STORE_KEY, msgspec.msgpack.encode(store)), is_commit=False)

    async def update(self, name: str, change: Callable[[Run], T]) -> T:
        """Apply one of the `rules` to a run, durably."""
        key = RUN_KEY_PREFIX + name
        async with self._locks[key]:
            before = self.run(name)
            run = copy_of(before)
            result = change(run)
            if run != before:
                note = self._next_note(key, msgspec.msgpack.encode(run), run)
                await self._record(
                    note, is_commit=(run.checkpoints, run.kept_steps) != (before.checkpoints, before.kept_steps)
                )
            return result

    async def recover(self, notes: Collection[Note], heard: Collection[NodeState], force: bool) -> list[str]:
        """Put the nodes' notes in the catalog where they are newer, and return the runs that this changed."""
        store_id = self._fleet.store_id or next(iter(multimode(note.store_id for note in notes)), None)
        ours = [note for note in (*notes, *self._notes.values()) if note.store_id == store_id]
        newest = {note.key: note for note in sorted(ours, key=lambda note: note.version)}
        store = msgspec.msgpack.decode(newest[STORE_KEY].body, type=Store) if STORE_KEY in newest else None
        if not (store and meets_every_witness(store, heard)) and not force:
            silent = ", ".join(sorted(store.nodes.keys() - {node.name for node in heard})) if store else "most nodes"
            raise UnavailableError(
                f"no word from {silent}, so the last commits may be unknown. Start them, or give them up with --force"
            )
        newer = [note for note in newest.values() if note != self._notes.get(note.key)]
        for note in newer:
            await self._write(note)
            self._show(note)
        if force:
            drained = self.store.drained
            self.store = Store({node.name: node.address for node in heard if node.name not in drained}, [], drained)
            await self.begin_term()
        return sorted(note.key.removeprefix(RUN_KEY_PREFIX) for note in newer if note.key != STORE_KEY)

    def _next_note(self, key: str, body: bytes, run: Run | None = None) -> Note:
        assert self._fleet.store_id
        version = max(self._notes[key].version + 1 if key in self._notes else 0, self._term << _TERM_SHIFT)
        if run is None:
            return Note(self._fleet.store_id, key, version, body)
        live, committed = rules.live_serials(run), tuple(rules.readable(run))
        return Note(self._fleet.store_id, key, version, body, run.next_serial, live, committed)

    async def _record(self, note: Note, is_commit: bool) -> None:
        try:
            await self._write_and_witness(note, is_commit)
        except Exception:
            # The catalog may have a change that this leader has not shown. Going on, it could abort a committed save.
            self._mandate.end()
            raise

    async def _write_and_witness(self, note: Note, is_commit: bool) -> None:
        await self._write(note)
        self._fleet.publish(note)
        # A commit waits for its witnesses however long that takes. Restores must work with fewer nodes.
        if is_commit:
            await self._until(is_commit_witnessed, note, None)
            await self._fleet.until_all_hold(note, _LAST_WITNESS_SECONDS)
        else:
            await self._until(is_witnessed_as_far_as_possible, note, CONTROL_SECONDS)
        self._show(note)

    async def _until(
        self, is_witnessed: Callable[[Note, Store, Collection[NodeState]], bool], note: Note, seconds: float | None
    ) -> None:
        await self._fleet.changed.until(lambda: is_witnessed(note, self.store, self._fleet.nodes.values()), seconds)

    def _domains_to_record(self, store: Store) -> dict[str, str]:
        return domains_to_record(store, self._notes.values(), self._fleet.nodes.values())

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
            for name in self.store.drained:
                self._fleet.dismiss(name)
            for node in self._fleet.nodes.values():
                node.is_draining = node.name in self.store.draining
                if not node.inventory:
                    node.domain = self.store.domain_of(node.name)
        else:
            run = msgspec.msgpack.decode(note.body, type=Run)
            self.runs[run.name] = run
            self._fleet.set_open_saves(run.name, rules.open_serials(run))
