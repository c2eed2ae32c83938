"""The catalog's records, as the leader sees them, and their witnesses on the nodes.

Every change goes to the catalog first and to the nodes second, and only then is it shown. A node that
holds a newer note than the catalog therefore proves that the catalog was lost or rolled back.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import TypeVar

import msgspec

from shardline import runtime
from shardline.catalog import ABSENT
from shardline.coordinator import lineage, recovery, rules
from shardline.coordinator.election import Mandate
from shardline.coordinator.fleet import Fleet
from shardline.coordinator.node_state import NodeState
from shardline.coordinator.witnesses import (
    domains_to_record,
    is_commit_witnessed,
    is_witnessed_as_far_as_possible,
    meets_every_witness,
)
from shardline.errors import RefusedError, UnavailableError, VersionError
from shardline.format import FORMAT_VERSION, READABLE_FORMATS
from shardline.format.records import RUN_KEY_PREFIX, STORE_KEY, TERM_SHIFT, Note, Run, Store, Term
from shardline.format.seals import seal, unseal
from shardline.limits import CONTROL_SECONDS
from shardline.wire.tasks import in_thread

T = TypeVar("T")

log = logging.getLogger(__name__)

RECORDS_PREFIX = "records/"
_LAST_WITNESS_SECONDS = 0.5
_FIRST_COMMIT_SECONDS = 10.0


def copy_of(record: T) -> T:
    return msgspec.msgpack.decode(msgspec.msgpack.encode(record), type=type(record))


def _as_node(holder: recovery.Holder) -> NodeState:
    return NodeState(
        holder.name, holder.address, note_versions={key: note.version for key, note in holder.notes.items()}
    )


class Ledger:
    def __init__(self, mandate: Mandate, fleet: Fleet) -> None:
        self.store = Store()
        self.runs: dict[str, Run] = {}
        self._mandate = mandate
        self._fleet = fleet
        self._notes: dict[str, Note] = {}
        self._revisions: dict[str, int] = {}
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._admission = fleet.admission
        self._term = Term(0, 0)
        self._may_commit = False

    @property
    def is_blank(self) -> bool:
        return STORE_KEY not in self._notes

    def run(self, name: str) -> Run:
        return self.runs.get(name) or Run(name)

    async def load(self) -> None:
        for key, entry in (await in_thread(self._mandate.catalog.scan, RECORDS_PREFIX)).items():
            self._revisions[key.removeprefix(RECORDS_PREFIX)] = entry.revision
            if body := unseal(entry.value):  # a rotten record is a lost one, which the nodes will show
                self._show(msgspec.msgpack.decode(body, type=Note))

    def is_behind(self, node: NodeState) -> bool:
        known = self._notes
        if node.inventory and self._admission.unknown_terms(node.inventory.origin):
            return True
        return any(key not in known or known[key].version < version for key, version in node.note_versions.items())

    def is_foreign(self) -> bool:
        """Whether the catalog is a copy's: it says that most nodes know of a term, and none of these does.

        Sending them its notes would delete whatever the copy has retired, and forget what they have committed since.
        """
        last_known = max((note.term.number for note in self._notes.values() if note.is_term_known), default=0)
        heard = [node for node in self._fleet.nodes.values() if node.inventory and node.name in self.store.nodes]
        terms = [node.note_versions[STORE_KEY] >> TERM_SHIFT for node in heard if STORE_KEY in node.note_versions]
        is_unknown = lineage.is_majority(len(terms), len(self.store.nodes)) and max(terms) < last_known
        return is_unknown and meets_every_witness(self.store, heard)

    def has_heard_enough(self, nodes_expected: int) -> bool:
        """Whether the nodes that have answered must include a witness of every acknowledged commit."""
        heard = [node for node in self._fleet.nodes.values() if node.inventory]
        if self.is_blank:
            return len(heard) >= nodes_expected
        return meets_every_witness(self.store, heard)

    def would_hear_enough(self, names: Collection[str], nodes_expected: int) -> bool:
        """The same for a leader that reaches just these nodes. One that we have not heard is taken to have notes."""
        if self.is_blank:
            return len(names) >= nodes_expected
        known = {name: node for name, node in self._fleet.nodes.copy().items() if node.inventory}
        heard = [known.get(name) or NodeState(name, "", note_versions={STORE_KEY: 0}) for name in names]
        return meets_every_witness(self.store, heard)

    async def begin_term(self) -> None:
        number = max((note.term.number for note in self._notes.values()), default=0) + 1
        self._term = Term(number, runtime.new_id() | 1)
        self._admission.lineage = lineage.extend(self._admission.lineage, self._term)
        self._admission.store_id = self._admission.store_id or runtime.new_name(8)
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
                is_commit = (run.checkpoints, run.kept_steps) != (before.checkpoints, before.kept_steps)
                if is_commit:
                    await self._require_term_known()
                await self._record(self._next_note(key, msgspec.msgpack.encode(run), run, is_commit), is_commit)
            return result

    def plan_recovery(self, holders: Sequence[recovery.Holder], force: bool) -> recovery.Plan:
        plan = recovery.plan(self._notes, holders, self.is_foreign(), force)
        heard = list(map(_as_node, plan.believed))
        if not (plan.store and meets_every_witness(plan.store, heard)) and not force:
            names = sorted(plan.store.nodes.keys() - {node.name for node in heard}) if plan.store else ["most nodes"]
            raise UnavailableError(
                f"no word from {', '.join(names)}, so the last commits may be unknown. "
                "Start them, or give them up with --force"
            )
        return plan

    async def recover(self, plan: recovery.Plan, force: bool) -> None:
        for node in plan.left_out:
            if node.name in self._fleet.nodes and self._fleet.nodes[node.name].address == node.address:
                self._fleet.dismiss(node.name)  # or the new term would send it notes
        for note in plan.changes:
            await self._write(note)
            self._show(note)
        if force:
            drained = self.store.drained
            nodes = {node.name: node.address for node in plan.believed if node.name not in drained}
            self.store = Store(nodes, [], drained)
            await self.begin_term()

    def _unaware_of_term(self) -> list[str]:
        aware = {node.name for node in self._fleet.nodes.values() if node.knows(self._term)}
        return sorted(self.store.nodes.keys() - aware)

    async def _require_term_known(self) -> None:
        """Before a term's first commit, wait until no majority of the nodes could take it for a copy's (lineage.py)."""

        def may_commit() -> bool:
            return self._may_commit or not lineage.is_majority(len(self._unaware_of_term()), len(self.store.nodes))

        if not await self._fleet.changed.until(may_commit, _FIRST_COMMIT_SECONDS):
            raise RefusedError(
                "A new leader changes no checkpoint until half of the storage nodes have a note of it, and these "
                f"have none: {', '.join(self._unaware_of_term())}. Start them, or mend their disks."
            )
        self._may_commit = True

    def _next_note(self, key: str, body: bytes, run: Run | None = None, is_commit: bool = False) -> Note:
        assert self._admission.store_id
        old = self._notes.get(key)
        version = max(old.version + 1 if old else 0, self._term.number << TERM_SHIFT)
        note = Note(self._admission.store_id, key, version, body, term_id=self._term.id)
        if run is None:
            return msgspec.structs.replace(note, lineage=self._admission.lineage)
        members = len(self.store.nodes)
        return msgspec.structs.replace(
            note,
            next_serial=run.next_serial,
            live_serials=rules.live_serials(run),
            committed_serials=tuple(rules.readable(run)),
            commit_term=self._term if is_commit else (old or note).commit_term,
            is_term_known=lineage.is_majority(members - len(self._unaware_of_term()), members),
        )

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
        self._revisions[note.key] = await self._mandate.write(RECORDS_PREFIX + note.key, old_revision, value)
        self._notes[note.key] = note

    def _show(self, note: Note) -> None:
        if note.format not in READABLE_FORMATS:
            raise VersionError(f"The catalog has format {note.format}, and this release reads up to {FORMAT_VERSION}.")
        self._notes[note.key] = note
        if note.key == STORE_KEY:
            self.store = msgspec.msgpack.decode(note.body, type=Store)
            self._admission.store_id, self._admission.lineage = note.store_id, note.lineage
            self._admission.members = self.store.nodes.keys()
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
