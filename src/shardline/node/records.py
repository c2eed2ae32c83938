"""A node's copies of the records, and the term that it has taken. journal/voters.md has the protocol.

shardline-term                 the newest term that the node has taken; it refuses every other leader
notes/<key>                    the newest copy of each record
aside/<stamp>-<key>            copies that the catalog does not know; their checkpoints are never deleted
"""

import contextlib
import logging
import mmap
from collections.abc import Collection
from pathlib import Path

import msgspec

from shardline.errors import RefusedError
from shardline.format import migration
from shardline.format.checksums import without_crc
from shardline.format.records import RUN_KEY_PREFIX, STORE_KEY, SaveId
from shardline.format.store import RecordCopy, Stamp, Store, Term
from shardline.native.direct_io import round_up
from shardline.node.filesystem import FileSystem, read_checked, skipping_damage
from shardline.node.folder import NodeFolder, disk_errors
from shardline.node.identity import TERM_FILE
from shardline.node.reserve import Reserve
from shardline.protocol.node_api import Lead, Origin, RecordList, SetAside
from shardline.runtime import clock

log = logging.getLogger(__name__)


class Promise(msgspec.Struct, frozen=True):
    term: Term
    store_id: str | None
    """None until the first record arrives. A leader that never gets so far leaves the disk free for another."""


class RecordFolder:
    """Methods may be called from any thread. Only the checks of files and those that write can block."""

    def __init__(self, folder: NodeFolder, is_synced: bool) -> None:
        self.lock = clock.lock()
        """While it is held, the term and the copies stay as they are, unless their files are lost."""
        self._folder, self._files = folder, folder.files
        self._notes, self._aside, self._term_file = (folder.root / name for name in ("notes", "aside", TERM_FILE))
        self._reserve = Reserve(folder)
        self._life = clock.new_id()
        self._is_synced = is_synced
        self._has_gone_back = False
        self._notes_seen_at: int | None = self._notes_changed_at()
        """As the node has last left the folder, or None while it stores a copy there."""
        found = read_copies(self._files, self._notes)
        self.copies = {key: each for key, each in found.items() if each}
        self._spoilt = sorted(found.keys() - self.copies.keys())
        self._set_aside: dict[str, SetAside] = {}
        with skipping_damage():
            for name in self._files.entries(self._aside):
                if record_copy := read_checked(self._files, self._aside / name, RecordCopy):
                    self._note_set_aside(name, record_copy)
        promise = read_checked(self._files, self._term_file, Promise)
        self._has_term_file = self._files.exists(self._term_file)
        self._note_promise(promise or self._implied_promise())
        needs_none = not self._has_term_file and all(map(migration.is_from_before_voters, self.copies.values()))
        if self._spoilt or not (promise or needs_none):
            self.copies.pop(STORE_KEY, None)

    @property
    def reserved_bytes(self) -> int:
        return self._reserve.size

    def origin(self) -> Origin:
        life, promise, store_copy = self._life, self._promise, self.copies.get(STORE_KEY)
        if store_copy is None or store_copy.store_id != promise.store_id:
            written_in = max((each.term for each in list(self.copies.values())), default=None)
            return Origin(promise.store_id, promise.term, life=life, written_in=written_in)
        return Origin(promise.store_id, promise.term, store_copy.term, store_copy.catalog, life, store_copy.term)

    def listing(self) -> RecordList:
        return RecordList(self.origin(), {key: each.stamp for key, each in self.copies.copy().items()})

    def of_run(self, run: str) -> RecordCopy | None:
        return self.copies.get(RUN_KEY_PREFIX + run)

    def store(self) -> Store | None:
        return migration.store_in(store_copy) if (store_copy := self.copies.get(STORE_KEY)) else None

    def all_set_aside(self) -> list[SetAside]:
        return list(self._set_aside.values())

    def spares(self, save: SaveId) -> bool:
        return any(each.run == save.run and save.serial in each.serials for each in self.all_set_aside())

    def check_files(self) -> None:
        """Begin a new life if a file has gone. The node then has no vote until a leader has caught it up."""
        self._folder.identity.check()
        self._follow_files_back()
        held, had_term_file, aside = self.copies.copy(), self._has_term_file, list(self._set_aside)
        names = set(self._files.entries(self._notes))
        gone = [key for key in held if key not in names and key in self.copies]
        has_lost_term = had_term_file and not self._files.exists(self._term_file)
        if gone or has_lost_term:
            self._life = clock.new_id()
            self._has_gone_back = True
            self._has_term_file &= not has_lost_term
            for key in (STORE_KEY, *gone):
                self.copies.pop(key, None)
            self._life = clock.new_id()  # a listing that was made meanwhile is void too
        for name in aside:
            if not self._files.exists(self._aside / name):  # an operator has let its checkpoints go
                self._set_aside.pop(name, None)

    def has_gone_back(self, run: str) -> bool:
        """Check whether files have been lost or put back, and no leader has sent a record since. Hold the `lock`."""
        self._follow_files_back(RUN_KEY_PREFIX + run)
        self.check_files()
        return self._has_gone_back

    def take_term(self, lead: Lead, former_ids: Collection[str]) -> RecordList:
        with self.lock, disk_errors():
            self.check_files()
            self._require_life(lead)
            term, store_id = self._promise.term, self._promise.store_id
            if store_id in former_ids:  # no leader from before that forced recovery can act here again
                store_id = lead.store_id
            elif store_id not in (None, lead.store_id):
                raise RefusedError("The node belongs to another store.")
            elif lead.term != term and lead.term.number <= term.number:
                raise RefusedError(f"The node has taken term {term.number} from another leader.")
            # With a new term file beside it, the store's record would pass for proof that nothing is missing.
            for key in () if STORE_KEY in self.copies else (STORE_KEY, *self._spoilt):
                self._folder.remove(self._notes / key)
            self._spoilt = []
            for folder in () if self._is_synced else filter(self._files.is_folder, (self._notes, self._folder.root)):
                self._files.sync_folder(folder)
            self._is_synced = True
            self._keep_promise(Promise(lead.term, store_id))
            return self.listing()

    def keep(self, lead: Lead, record_copy: RecordCopy) -> None:
        """Store the copy durably, unless a later one is here. One that has been set aside does not count as later."""
        with self.lock, disk_errors():
            self._require(lead)
            self._keep_promise(Promise(lead.term, lead.store_id))
            held = self.copies.get(key := record_copy.key)
            if held and held.version >= record_copy.version and not self._must_yield(held, lead):
                record_copy = held  # the request is late or repeated, and the file may have gone since
            else:
                self._follow_files_back(key)
                self._require_life(lead)
            self._notes_seen_at = None
            try:
                self._reserve.write(self._notes / key, record_copy)
            finally:
                self._notes_seen_at = self._notes_changed_at()
            if key == STORE_KEY:  # it says that the node has all other records
                self.check_files()
            self._require_life(lead)
            self.copies[key] = record_copy
            self._has_gone_back = False

    def set_aside(self, lead: Lead, key: str, stamp: Stamp, is_replaced: bool) -> None:
        """A copy that `is_replaced` stays in notes/ until then, or the node would vote without that record."""
        with self.lock, disk_errors():
            self._require(lead)
            if (held := self.copies.get(key)) and held.stamp == stamp:
                self._reserve.write(self._aside / _aside_name(held), held)
                self._note_set_aside(_aside_name(held), held)
                if not is_replaced:
                    del self.copies[key]
                    self._folder.remove(self._notes / key)

    def require_term(self, term: Term) -> None:
        if term != self._promise.term:
            raise RefusedError("The node acts only for the leader whose term it has taken last.")

    def files(self) -> list[Path]:
        return [self._term_file, *(self._notes / key for key in list(self.copies))]

    def mend(self, path: Path) -> None:
        """Write one of the `files` anew if it has rotted. At its next start, the node would lose its vote for that."""
        if (value := self._value_at(path)) is None:
            return
        with contextlib.suppress(OSError, msgspec.DecodeError):
            size = self._files.size(path) + 1
            (data,) = self._files.read_ranges(path, [(0, size)], memoryview(mmap.mmap(-1, round_up(size))))
            if msgspec.msgpack.decode(without_crc(bytes(data)) or b"", type=type(value)) == value:
                return
        with self.lock, disk_errors():
            self.check_files()
            if self._value_at(path) is value:
                log.warning("%s is damaged, and is written again", path)
                self._reserve.write(path, value)

    def refill_reserve(self) -> None:
        with self.lock:
            self._reserve.refill(max((len(each.body) for each in list(self.copies.values())), default=0))

    def _follow_files_back(self, needed: str = "") -> None:
        """If somebody has put older copies in the folder, begin a new life with those, as a restart would.

        The folder's time does not show a file that is overwritten in place, so the one that is `needed` is read.
        """
        held, changed_at = self.copies.copy(), self._notes_changed_at()
        stored = read_checked(self._files, self._notes / needed, RecordCopy) if needed in held else None
        if self._notes_seen_at in (None, changed_at) and not (stored and stored.version < held[needed].version):
            return
        found = {key: each for key, each in read_copies(self._files, self._notes).items() if each and key in held}
        if older := {key: each for key, each in found.items() if each.version < held[key].version}:
            self._life = clock.new_id()
            self._has_gone_back = True
            self.copies.update(older)
            self._life = clock.new_id()  # a listing that was made meanwhile is void too
        self._notes_seen_at = changed_at

    def _notes_changed_at(self) -> int:
        with contextlib.suppress(OSError):
            return self._files.changed_at(self._notes)
        return 0

    def _value_at(self, path: Path) -> Promise | RecordCopy | None:
        if STORE_KEY not in self.copies:  # the damage has cost the vote already, and must do so after a restart too
            return None
        return self._promise if path == self._term_file and self._has_term_file else self.copies.get(path.name)

    def _must_yield(self, held: RecordCopy, lead: Lead) -> bool:
        return held.term != lead.term if held.key == STORE_KEY else _aside_name(held) in self._set_aside

    def _require(self, lead: Lead) -> None:
        self._require_life(lead)
        self.require_term(lead.term)

    def _require_life(self, lead: Lead) -> None:
        if lead.life != self._life:
            raise RefusedError("The node has restarted or lost files since the leader last looked at it.")

    def _implied_promise(self) -> Promise:
        newest = max(self.copies.values(), key=lambda each: each.version, default=None)
        return Promise(newest.term, newest.store_id) if newest else Promise(Term(), self._folder.identity.store_id)

    def _keep_promise(self, promise: Promise) -> None:
        if promise != self._promise or not self._has_term_file:
            self._reserve.write(self._term_file, promise)
            self._has_term_file = True
            self._note_promise(promise)
            self._folder.identity.renew()

    def _note_promise(self, promise: Promise) -> None:
        self._promise, self._folder.identity.store_id = promise, promise.store_id

    def _note_set_aside(self, name: str, record_copy: RecordCopy) -> None:
        self._set_aside[name] = SetAside(name, record_copy.run, record_copy.committed_serials)


def read_copies(files: FileSystem, notes: Path) -> dict[str, RecordCopy | None]:
    """Return the copies by key, with None for each that is damaged."""
    keys = (name for name in files.entries(notes) if name == STORE_KEY or name.startswith(RUN_KEY_PREFIX))
    found = {key: read_checked(files, notes / key, RecordCopy) for key in keys if key not in migration.OBSOLETE_KEYS}
    return {key: each if each and each.key == key else None for key, each in found.items()}


def _aside_name(record_copy: RecordCopy) -> str:
    return f"{record_copy.version:x}-{record_copy.term_id:x}-{record_copy.key}"
