"""Works out from the disks which changes a majority has stored, and checks the rules for terms and voters.

It uses none of the leader's own rules (coordinator/voters/), and takes its numbers from docs/limits.md.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Collection
from functools import lru_cache

import msgspec

from shardline.format.checksums import without_crc
from shardline.format.records import STORE_KEY
from shardline.format.store import RecordCopy, Stamp, Store, Term
from shardline.node.identity import TERM_FILE
from shardline.node.records import Promise
from shardline.protocol.election_api import Relay
from shardline.protocol.messages import Done, Failure, Message
from shardline.protocol.node_api import OriginReply, PutRecordCopies, RecordList
from shardline.protocol.operator_api import Recover, Recovered
from simulation.cluster import ROOT, Cluster
from simulation.disk import File, Folder


@lru_cache(1 << 10)
def note_in(value: bytes) -> RecordCopy:
    return msgspec.msgpack.decode(without_crc(value) or b"", type=RecordCopy)


def durable_note(disk: Folder, key: str) -> File | None:
    return disk.durable_file(f"{ROOT}/notes/{key}")


def _keeps_a_store_note(disk: Folder) -> bool:
    """Whether it has one with and without a power cut. The two differ if a write has failed after its rename."""
    notes = disk.durable_folder(f"{ROOT}/notes")
    files = (notes.entries.get(STORE_KEY), notes.synced.get(STORE_KEY)) if notes else (None,)
    return all(isinstance(file, File) and file.is_synced for file in files)


def is_majority(voters: Collection[str], names: Collection[str]) -> bool:
    return 2 * len(set(voters).intersection(names)) > len(voters)


def meets_every_majority_twice(voters: Collection[str], names: Collection[str]) -> bool:
    others = len(set(voters).difference(names))
    return not others or 2 * (others + 1) <= len(voters)


class Majorities:
    def __init__(self, cluster: Cluster, on_stored: Callable[[RecordCopy], None]) -> None:
        self.catalog: dict[str, RecordCopy] = {}
        self.stored: dict[str, RecordCopy] = {}
        """By key, the newest copy that the catalog has, and the newest that a majority has stored."""
        self.has_been_forced = False
        self._cluster, self._on_stored = cluster, on_stored
        self._pending: list[tuple[RecordCopy, list[RecordCopy]]] = []
        """Each copy that no majority has yet, with the inherited ones that are stored if it is."""
        self._lists: defaultdict[Term, list[tuple[RecordCopy, list[str]]]] = defaultdict(list)
        """The store's records in each term, with their voters."""
        self._sent_at: dict[Stamp, float] = {}
        self.written_at: dict[RecordCopy, float] = {}
        self._held: defaultdict[tuple[str, Term], dict[str, int]] = defaultdict(dict)
        """For each key and term, the highest version that each node has ever had. A leader may rightly count that."""
        self._takers: defaultdict[Term, dict[str, bool]] = defaultdict(dict)
        """The nodes that have taken each term, and whether they had a vote then."""
        self._promises: dict[str, tuple[Folder, Promise]] = {}
        self._before_rot: dict[File, bytes] = {}
        """A node that runs on keeps the term that it had synced."""
        self._roll_calls: dict[str, float] = {}
        self._is_force_asked_for = False

    def needs_force(self, is_catalog_lost: bool) -> bool:
        """Whether so many voters have lost their records that the store cannot go on, even if all nodes answer."""
        is_unconfirmed = is_catalog_lost or self._is_the_last_term_forgotten() or self._is_a_run_s_change_forgotten()
        suffice = meets_every_majority_twice if is_unconfirmed else is_majority
        for note in (each[STORE_KEY] for each in (self.catalog, self.stored) if STORE_KEY in each):
            able = [name for name in self._cluster.nodes if self._has_vote(name, note.store_id)]
            # The leader may not have heard from those that had the last change before they lost their records.
            lists = [_store_in(note).voters, *(voters for _, voters in self._lists[note.term][-2:])]
            if not all(suffice(voters, able) for voters in lists):
                return True
        return False

    def note_loss(self, node: str) -> None:
        """Call this before a node loses files."""
        self._look_at(node)
        self._promises.pop(node, None)
        if (file := self._cluster.drives[node].root.durable_file(f"{ROOT}/{TERM_FILE}")) and not file.is_rotten:
            self._before_rot[file] = file.data

    def note_message(self, sender: str, message: Message) -> None:
        match message:
            case Done() | Failure() | RecordList() if sender in self._cluster.nodes:
                self._look_at(sender, has_listed=isinstance(message, RecordList))
            case PutRecordCopies(record_copies=[*_, last]) if last.key == STORE_KEY:
                self._sent_at.setdefault(last.stamp, self._cluster.loop.now)
            case OriginReply():
                self._roll_calls[sender] = self._cluster.loop.now
            case Recover(force=True, is_dry_run=False):
                self._is_force_asked_for = True
            case Relay(request) if b"Recover" in request[:20]:
                self.note_message(sender, msgspec.msgpack.decode(request, type=Recover))

    def note_write(self, note: RecordCopy, is_recovered: bool) -> None:
        """Call this for each write to the catalog. A recovered note is one that the catalog has had before."""
        before, self.catalog[note.key] = self.catalog.get(note.key), note
        if is_recovered:
            return
        inherited = []
        if note.key == STORE_KEY:
            if before and before.term == note.term:
                self._check_change(before, note)
            else:
                self._check_new_term(note)
                inherited = [each for each in self.catalog.values() if each is not note]
            self._lists[note.term].append((note, _store_in(note).voters))
        self.written_at[note] = self._cluster.loop.now
        self._pending.append((note, inherited))

    def check_answer(self, what: str, asked_at: float) -> None:
        """Call this when a leader has answered from its records."""
        heard = [name for name, at in self._roll_calls.items() if at >= asked_at]
        if not any(
            is_majority(each, heard) for term in self._terms_since(asked_at) for each in self._voters(term, asked_at)
        ):
            self._violate("unconfirmed answer", f"{what} was answered after a word from only {heard}")

    def check_recovery(self, reply: Recovered, asked_at: float) -> None:
        """Call this with the answer to a plain `recover`."""
        fenced = ((term, self._held[STORE_KEY, term]) for term in self._terms_since(asked_at))
        lists = ((voters, names) for term, names in fenced for voters in self._voters(term, asked_at))
        if reply.is_done and not any(meets_every_majority_twice(*each) for each in lists):
            self._violate("weak recovery", "one old disk would give an earlier leader a majority again")

    def _has_vote(self, node: str, store_id: str) -> bool:
        """Whether its disk has the store's record and a term, and has damaged no record."""
        disk = self._cluster.drives[node].root
        store, term = durable_note(disk, STORE_KEY), disk.durable_file(f"{ROOT}/{TERM_FILE}")
        files = filter(None, [store, term, *(durable_note(disk, key) for key in self.stored)])
        is_whole = store and term and not any(file.is_rotten for file in files)
        return bool(is_whole) and note_in(store.data).store_id == store_id

    def _is_the_last_term_forgotten(self) -> bool:
        """Whether no voter can confirm the last leader that served. A clone's catalog would look the same."""
        served = max((each.term.number for each in self.catalog.values() if each.is_term_known), default=0)
        if not (served and (note := self.catalog.get(STORE_KEY))):
            return False
        return not any(each.term.number >= served for each in self._copies_on_voters(note, STORE_KEY))

    def _is_a_run_s_change_forgotten(self) -> bool:
        """Whether a whole majority has lost one that it had stored. Disks from a backup would look the same."""
        store, kept = self.catalog.get(STORE_KEY), self.stored.keys() & self.catalog.keys() - {STORE_KEY}
        changes = (self.stored[key] for key in kept if self.stored[key].version <= self.catalog[key].version)
        return store is not None and any(
            all(each.version < change.version for each in self._copies_on_voters(store, change.key))
            for change in changes
        )

    def _copies_on_voters(self, store: RecordCopy, key: str) -> list[RecordCopy]:
        voters = self._cluster.nodes.keys() & _store_in(store).voters
        able = (name for name in voters if self._has_vote(name, store.store_id))
        files = (durable_note(self._cluster.drives[name].root, key) for name in able)
        return [note_in(file.data) for file in files if file]

    def _yet_to_store(self, note: RecordCopy) -> list[list[str]]:
        """Of the lists before and after its term's last change of the store, those whose majority lacks this copy."""
        return [voters for _, voters in self._lists[note.term][-2:] if not is_majority(voters, self._holders(note))]

    def _terms_since(self, moment: float) -> list[Term]:
        """Those that may have had a leader at some time since."""
        began = [(self.written_at[lists[0][0]], term) for term, lists in self._lists.items() if lists]
        return [term for at, term in began if at < moment][-1:] + [term for at, term in began if at >= moment]

    def _voters(self, term: Term, since: float) -> list[list[str]]:
        """The lists in force since then. One stays so until the leader has sent the next to some node."""
        lists = [(self._sent_at.get(note.stamp, math.inf), voters) for note, voters in self._lists[term]]
        return [each for at, each in lists if at <= since][-1:] + [each for at, each in lists if at > since]

    def _look_at(self, node: str, has_listed: bool = False) -> None:
        disk = self._cluster.drives[node].root
        file = disk.durable_file(f"{ROOT}/{TERM_FILE}") if has_listed else None
        if file and (data := self._before_rot.get(file) if file.is_rotten else file.data):
            self._note_promise(node, disk, msgspec.msgpack.decode(without_crc(data) or b"", type=Promise))
            if file.is_rotten:  # after a restart it has forgotten that promise, and has no vote
                del self._promises[node]
        for key in dict.fromkeys([STORE_KEY, *(note.key for note, _ in self._pending)]):
            if (file := durable_note(disk, key)) and not file.is_rotten:
                held = self._held[key, (note := note_in(file.data)).term]
                held[node] = max(held.get(node, 0), note.version)
        for note, inherited in [each for each in self._pending if self._is_stored(each[0])]:
            for each in (*inherited, note):
                self._pending = [
                    old for old in self._pending if old[0].key != each.key or old[0].version > each.version
                ]
                self.stored[each.key] = each
                self._on_stored(each)

    def _holders(self, note: RecordCopy) -> list[str]:
        held = self._held[note.key, note.term].items()
        return [name for name, version in held if version >= note.version and name in self._held[STORE_KEY, note.term]]

    def _is_stored(self, note: RecordCopy) -> bool:
        holders = self._holders(note)
        return any(is_majority(voters, holders) for voters in self._voters(note.term, self.written_at[note]))

    def _note_promise(self, node: str, disk: Folder, promise: Promise) -> None:
        (last_disk, last), self._promises[node] = self._promises.get(node, (disk, promise)), (disk, promise)
        is_earlier = promise.term != last.term and promise.term.number <= last.term.number
        if is_earlier and last_disk is disk and last.store_id == promise.store_id:
            self._violate("broken promise", f"{node} has taken {promise.term} after {last.term}")
        takers = self._takers[promise.term]
        takers[node] = takers.get(node, False) or _keeps_a_store_note(disk)

    def _check_new_term(self, note: RecordCopy) -> None:
        store, takers = _store_in(note), self._takers[note.term]
        is_forced = bool(store.former_ids) and all(each.store_id != note.store_id for each in self.written_at)
        self.has_been_forced |= is_forced
        if is_forced and not self._is_force_asked_for:
            self._violate("unsafe voters", "the store has a new identity, and nobody has used --force")
        may_be_empty = is_forced or (len(self.catalog) == 1 and set(store.voters) <= takers.keys())
        if not is_majority(store.voters, [name for name, has_vote in takers.items() if has_vote or may_be_empty]):
            self._violate("deaf leader", f"{note.term} begins, and of {store.voters} only {takers} have taken it")
        if is_forced:
            return
        known = [voters for lists in self._lists.values() for _, voters in lists]
        if len(self.stored) > 1 and store.voters not in known:
            self._violate("unsafe voters", f"a term begins with the new list {store.voters}, and the old identity")
        for key, stored in self.stored.items():
            if key != STORE_KEY and (key not in self.catalog or self.catalog[key].version < stored.version):
                self._violate("lost change", f"{note.term} begins without version {stored.version:x} of {key}")

    def _check_change(self, before: RecordCopy, note: RecordCopy) -> None:
        old, new = _store_in(before), _store_in(note)
        if len(changed := set(old.voters) ^ set(new.voters)) > 1:
            self._violate("unsafe voters", f"{old.voters} become {new.voters} in one step")
        if changed and (lists := self._yet_to_store(before)):
            self._violate("unsafe voters", f"the list changes again, and no majority of {lists} has the last change")
        for name in changed:
            neighbours = {each for each in new.nodes if each != name and new.domain_of(each) == new.domain_of(name)}
            if name in old.voters and not (neighbours or name in (*old.draining, *new.draining)):
                self._violate("unsafe voters", f"the domain of {name} loses its seat, and nobody drains it")
            if name in new.voters and (seated := neighbours.intersection(new.voters).difference(new.draining)):
                self._violate("unsafe voters", f"{name} gets a seat beside {sorted(seated)}")

    def _violate(self, name: str, detail: str) -> None:
        self._cluster.violate("safety", name, detail)


def _store_in(note: RecordCopy) -> Store:
    return msgspec.msgpack.decode(note.body, type=Store)
