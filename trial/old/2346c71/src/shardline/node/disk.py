"""A node's files. Every method blocks, and may be called from any thread.

shardline-disk                 which disk this is, and of which store
notes/<key>                    the newest copy of each catalog record
saves/<run>/<serial>/<file>    fragments; a name says all that is needed to check one
shardline-scrub                the last fragment that the scrub has checked
incoming/, trash/              files not yet durable, and saves on their way out
"""

import contextlib
import errno
import logging
import mmap
import os
import re
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec

from shardline.errors import (
    AuthenticationError,
    BadInodeError,
    DataLossError,
    DiskError,
    InvalidInputError,
    NotFoundError,
    RefusedError,
    ShardlineError,
    UnavailableError,
)
from shardline.format.checksums import with_crc, without_crc
from shardline.format.records import RUN_KEY_PREFIX, STORE_KEY, RecordCopy, SaveId, Store, Term
from shardline.format.segments import RECORDS_BYTES_MAX, Blocks, Segment, check
from shardline.limits import RESERVED_BYTES, SECTION_BLOCKS
from shardline.node.direct_io import round_up
from shardline.node.filesystem import SHORTAGES, FileSystem, NewFile, Usage, skipping_damage
from shardline.node.identity import BOOKMARK_FILE, TEMPORARY_NAME, IdentityFile
from shardline.node.index import PAGE_SAVES, SaveIndex, newest_first, saves_of
from shardline.protocol.listing import pack_holding
from shardline.protocol.node_api import Cursor, DropDuplicates, DropOrphans, Fragment, Origin, Page
from shardline.runtime import clock

log = logging.getLogger(__name__)

_FILE_NAME = re.compile(r"([0-7][0-9a-f]{15})-(\d+)-([1-8])\+([12])\.(\d)")
_PROBE_BYTES = 4096
_SAVES_SYNCED_AT_START = 32
_RUNS_PER_SWEEP = 4
"""A node deletes dead saves when the record arrives. Sweeps visit a few runs each, to catch the little that is left."""


@dataclass(eq=False)
class PartialFragment:
    """A fragment that is being written. It lies in incoming/ until it is synced, so nobody can find a torn one."""

    fragment: Fragment
    is_from_job: bool = False
    sections: int = 0
    file: NewFile | None = None
    is_abandoned: bool = False
    """The next sweep deletes an abandoned file, so that the task which gives it up never waits for a hung disk."""

    @property
    def size(self) -> int:
        return self.fragment.segment.record_offset(self.sections * SECTION_BLOCKS)

    @property
    def next_blocks(self) -> range:
        return self.fragment.segment.section(self.sections)


class Disk:
    def __init__(self, root: Path, files: FileSystem | None = None, page_saves: int = PAGE_SAVES) -> None:
        self._root = root
        self._files = files or FileSystem()
        self._unsynced_folders: set[Path] = set()
        self._make_folders(root)
        try:
            self._files.claim(root)
        except BlockingIOError:
            raise InvalidInputError(f"Another node is using {root}.") from None
        self._identity = IdentityFile(root, self._files, self._has_valid_data)
        self._files.make_private(root)  # only now is it known not to be somebody else's
        with skipping_damage():
            for name in filter(TEMPORARY_NAME.fullmatch, self._files.entries(root / "incoming")):
                with contextlib.suppress(OSError):
                    self._files.remove_file(root / "incoming" / name)
        self._has_unsynced_copies = False
        """Whether a power cut could take the record copies that it started with. The node is then no witness."""
        self._was_parent_read_only = False
        """That is for good if the node's folder is a mount point. Otherwise its name must be synced once it can be."""
        unsynced_saves = self._sync_last_written()
        self.record_copies = {record_copy.key: record_copy for record_copy in self._read_record_copies()}
        self._record_copies_lock = clock.lock()
        self._folders_lock = clock.lock()
        self._damaged: set[Fragment] = set()
        for save in unsynced_saves:  # a power cut may yet take their names, so no commit may come to count on them
            if not self._is_committed(save):
                with skipping_damage():
                    self._damaged.update(self.fragments(save))
        self._unsynced: set[Fragment] = set()
        self._partials: dict[PartialFragment, Path] = {}
        self._unissued: dict[SaveId, int] = {}
        """The size of each save's folder that no record had issued when it was last listed."""
        self._index = SaveIndex(root / "saves", self._files, self._list, page_saves)
        self._to_sweep: list[str] = []
        self._refused_bytes = 0
        """The size of the last fragment for which there was no room."""
        self._check_identity()
        self._identity.renew(self.store_id)

    @property
    def store_id(self) -> str | None:
        return next((record_copy.store_id for record_copy in list(self.record_copies.values())), self._marked_store_id)

    def origin(self) -> Origin:
        """This reads nothing from the disk, and does not block."""
        record_copies = list(self.record_copies.values())
        terms, commit_terms = (
            {record_copy.term for record_copy in record_copies},
            {record_copy.commit_term for record_copy in record_copies},
        )
        catalog = next((record_copy.catalog for record_copy in record_copies if record_copy.catalog), ())
        return Origin(self.store_id, tuple(sorted(terms)), tuple(sorted(commit_terms)), catalog)

    def usage(self) -> Usage:
        try:
            return self._files.usage(self._root)
        except FileNotFoundError:  # removed under us; the next write makes it again
            return self._files.usage(self._root.parent)

    def count_damaged(self) -> int:
        return len(self._damaged)

    def unissued_bytes(self) -> int:
        """The space in the folders of saves that no record here has issued. Nothing ever deletes those."""
        for save in [each for each in list(self._unissued) if self._is_issued(each) or not self._index.has(each)]:
            self._unissued.pop(save, None)
        return sum(list(self._unissued.values()))

    def record_versions(self) -> dict[str, int]:
        """Forget any record copy whose file has gone, so that the leader sends it again."""
        self._check_identity()
        record_copies = {} if self._has_unsynced_copies else dict(self.record_copies)
        for key in record_copies.keys() - set(self._files.entries(self._root / "notes")):
            del record_copies[key]
            self.record_copies.pop(key, None)
        return {key: record_copy.version for key, record_copy in record_copies.items()}

    def is_live(self, save: SaveId) -> bool:
        record_copy = self.record_copies.get(RUN_KEY_PREFIX + save.run)
        return record_copy is None or not record_copy.declares_dead(save.serial)

    def append(self, partial: PartialFragment, records: memoryview) -> None:
        """Check and write the fragment's next section. After the last one, the fragment is durable."""
        fragment, segment = partial.fragment, partial.fragment.segment
        self._require_wanted(fragment, partial.is_from_job)
        if not check(segment, fragment.index, partial.next_blocks, records).all():
            raise DataLossError("A fragment was damaged on its way to the node.")
        with _disk_errors():
            self._require_room(segment.fragment_size - partial.size)
            if partial.file is None:
                self._partials[partial] = self._new_incoming_path()
                partial.file = self._files.create(self._partials[partial])
            partial.file.append(records)
        partial.sections += 1
        if not partial.next_blocks:
            self.finish(partial)

    def finish(self, partial: PartialFragment) -> None:
        """Make what has been appended durable, as the fragment of a segment that ends there."""
        assert partial.file is not None
        fragment = msgspec.structs.replace(
            partial.fragment, segment=partial.fragment.segment.sealed_at(partial.sections)
        )
        with _disk_errors():
            partial.file.sync()
            partial.file.close()
            self._require_wanted(fragment, partial.is_from_job)  # a stream can outlast its save's commit
            self._unsynced.add(fragment)
            try:
                self._rename_durably(self._partials[partial], self._path(fragment))
                self._damaged.discard(fragment)
            except OSError:
                self._damaged.add(fragment)  # in case the file is there: it may not be after a power cut
                self.require_sound_path(fragment)
                raise
            finally:
                self._unsynced.discard(fragment)
                self._index.mark_changed(fragment.save)
        del self._partials[partial]

    def require_sound_path(self, fragment: Fragment) -> None:
        """Nothing can replace a bad inode, or be put behind one, until `fsck` has run."""
        with _disk_errors():
            size = self._size_of(str(self._path(fragment)))
        if size == -1:  # with no cause, the disk does not count as failing
            raise BadInodeError(f"A node cannot replace {self._path(fragment)}. Check its file system.") from None

    def probe(self) -> None:
        """Raise `DiskError` unless a small file can be made durable, and the last refused fragment would now fit."""
        path = self._root / "incoming" / clock.new_name(8)
        with _disk_errors():
            self._require_room(self._refused_bytes)
            self._refused_bytes = 0
            try:
                self._write_durably(path, memoryview(bytes(_PROBE_BYTES)))
            finally:
                self._files.remove_file(path)

    def read_records(self, fragment: Fragment, blocks: Blocks, buffer: memoryview) -> list[memoryview]:
        try:
            parts = self._files.read_ranges(self._path(fragment), fragment.segment.record_ranges(blocks), buffer)
        except FileNotFoundError:
            raise NotFoundError("A node does not have the fragment") from None
        except OSError as error:
            if error.errno in SHORTAGES:
                raise UnavailableError(f"A node cannot read its fragment just now: {error.strerror}") from error
            self._mark_damaged(fragment)
            raise DiskError(f"A node cannot read its fragment: {error.strerror}") from error
        if sum(map(len, parts)) < fragment.segment.records_size(blocks):
            self._mark_damaged(fragment)
            raise DataLossError("A node's fragment is cut short")
        return parts

    def inspect(self, fragment: Fragment, section: int, buffer: memoryview) -> bool:
        """Say whether a section is intact on the disk itself, and list the fragment as damaged if it is not.

        Raise `UnavailableError` if the node lacks the means to find out.
        """
        blocks = fragment.segment.section(section)
        try:
            (records,) = self.read_records(fragment, blocks, buffer)
        except ShardlineError as error:
            if isinstance(error.__cause__, OSError) and error.__cause__.errno in SHORTAGES:
                raise
            return False
        if not (is_intact := bool(check(fragment.segment, fragment.index, blocks, records).all())):
            self._mark_damaged(fragment)
        return is_intact

    def lacks(self, fragment: Fragment) -> bool:
        """Whether there is no file to read. One behind a bad inode is as good as gone."""
        return self._size_of(str(self._path(fragment))) in (None, -1)

    def saves(self) -> list[SaveId]:
        root, saves = self._root / "saves", list[SaveId]()
        for run in self._files.entries(root):
            with skipping_damage():
                saves += saves_of(self._files, root, run)
        return saves

    def fragments(self, save: SaveId) -> list[Fragment]:
        found = []
        for name in self._files.entries(self._folder(save)):
            if match := _FILE_NAME.fullmatch(name):
                size, k, m, index = map(int, match.groups()[1:])
                found.append(Fragment(save, Segment(int(match[1], 16), size, k, m), index))
        return found

    def read_bookmark(self) -> Fragment | None:
        with contextlib.suppress(OSError, msgspec.DecodeError):
            return msgspec.msgpack.decode(
                without_crc(self._files.read(self._root / BOOKMARK_FILE)) or b"", type=Fragment
            )
        return None

    def write_bookmark(self, fragment: Fragment | None) -> None:
        with _disk_errors():
            self._write_durably(self._root / BOOKMARK_FILE, memoryview(with_crc(msgspec.msgpack.encode(fragment))))

    def page(self, cursor: Cursor | None, uploading: Collection[SaveId] = (), wanted: Collection[SaveId] = ()) -> Page:
        """List what is really on the disk, which need not be what was put there."""
        return self._index.page(cursor, uploading, wanted)

    def keep(self, record_copy: RecordCopy, batch: Collection[RecordCopy] = (), run_keys: Collection[str] = ()) -> None:
        """Store a record copy, and delete the saves that it declares dead.

        If the write fails, the disk may be full. So delete what any record in `batch` declares dead, and try again.
        """
        with self._record_copies_lock, _disk_errors():
            if self.store_id not in (None, record_copy.store_id):
                raise InvalidInputError("This node belongs to another store.")
            required = run_keys if record_copy.key == STORE_KEY else ()
            self._require_caught_up(required)
            if self._has_unsynced_copies:
                for folder in filter(self._files.is_folder, (self._root / "notes", self._root)):
                    self._files.sync_folder(folder)
                self._has_unsynced_copies = False
            if not self._is_news(record_copy):
                # The leader counts our reply as a copy on the disk, which may have been emptied since it was written.
                record_copy = self.record_copies.get(record_copy.key, record_copy)
                if self._read_record_copy(record_copy.key) == record_copy:
                    return
            path, data = (
                self._root / "notes" / record_copy.key,
                memoryview(with_crc(msgspec.msgpack.encode(record_copy))),
            )
            try:
                self._write_durably(path, data)
            except OSError:
                for each in filter(self._is_news, (record_copy, *batch)):
                    self._discard_dead(each)
                self.empty_trash()
                self._write_durably(path, data)
            self._require_caught_up(required)  # the disk may have been emptied during the write
            self.record_copies[record_copy.key] = record_copy
            self._identity.renew(record_copy.store_id)
            self._discard_dead(record_copy)

    def drop_record_copies(self, terms: Collection[Term]) -> None:
        with self._record_copies_lock, _disk_errors():
            self._check_identity()
            if any(record_copy.commit_term in terms for record_copy in list(self.record_copies.values())):
                return  # a commit has arrived since the leader asked
            # The store's record goes first: without it, the node does not claim to have caught up.
            for key in (
                STORE_KEY,
                *(key for key, record_copy in list(self.record_copies.items()) if record_copy.term in terms),
            ):
                self._files.remove_file(self._root / "notes" / key)
                self._files.sync_folder(self._root / "notes")
                self.record_copies.pop(key, None)

    def drop_orphans(self, request: DropOrphans) -> None:
        ids = set(request.segment_ids)
        self._drop(request.save, [each for each in self.fragments(request.save) if each.segment.id in ids], request)

    def drop_duplicates(self, request: DropDuplicates) -> None:
        """Once this node has stored the record of a drain, it deletes nothing more in favour of the draining node."""
        with self._record_copies_lock:
            if request.relies_on:
                record_copy = self.record_copies.get(STORE_KEY)
                store = msgspec.msgpack.decode(record_copy.body, type=Store) if record_copy else None
                if store is None or {*store.draining, *store.drained}.intersection(request.relies_on):
                    raise RefusedError("A node keeps its copy of a fragment, since another holder may be leaving.")
            self._drop(request.fragment.save, [request.fragment], request)

    def sweep(self) -> None:
        """Delete abandoned partial fragments, and any fragment that arrived after its save was declared dead."""
        for partial in [partial for partial in list(self._partials) if partial.is_abandoned]:
            with contextlib.suppress(OSError):
                if partial.file:
                    partial.file.close()
                self._files.remove_file(self._partials[partial])
                del self._partials[partial]
        with self._record_copies_lock:
            self._check_identity()
            keys = self._to_sweep or list(self.record_copies)
            self._to_sweep = keys[_RUNS_PER_SWEEP:]
            for record_copy in filter(None, map(self.record_copies.get, keys[:_RUNS_PER_SWEEP])):
                self._discard_dead(record_copy)
        self.empty_trash()

    def discard_all(self) -> list[SaveId]:
        """Delete the saves that this store has issued, and return the others. No drain has moved those."""
        self._check_identity()
        saves = self.saves()
        unissued = [save for save in saves if not self._is_issued(save)]
        for save in filter(self._is_issued, saves):
            self._files.remove_tree(self._folder(save))
        return unissued

    def empty_trash(self) -> None:
        for name in filter(TEMPORARY_NAME.fullmatch, self._files.entries(self._root / "trash")):
            self._files.remove_tree(self._root / "trash" / name)

    def _require_caught_up(self, run_keys: Collection[str]) -> None:
        """An emptied disk must not hold the store's record alone, or a leader would let it vouch for an old catalog."""
        if run_keys and not set(run_keys) <= set(names := self._files.entries(self._root / "notes")):
            self.record_copies.pop(STORE_KEY, None)
            if STORE_KEY in names:
                self._files.remove_file(self._root / "notes" / STORE_KEY)
                self._files.sync_folder(self._root / "notes")
            raise RefusedError("The node has lost record copies, and must catch up first.")

    def _is_news(self, record_copy: RecordCopy) -> bool:
        is_newer = (
            record_copy.key not in self.record_copies
            or self.record_copies[record_copy.key].version < record_copy.version
        )
        return is_newer and self.store_id in (None, record_copy.store_id)

    def _check_identity(self) -> None:
        found = self._identity.check()
        self._marked_store_id = found.store_id if found else None

    def _has_valid_data(self) -> bool:
        """Whether a record or a fragment proves that a node has used the folder. Older disks have no identity file."""
        if any(self._read_record_copy(name) for name in self._files.entries(self._root / "notes")):
            return True
        buffer = memoryview(mmap.mmap(-1, round_up(RECORDS_BYTES_MAX)))
        for fragment in (each for save in self.saves() for each in self.fragments(save)):
            segment = fragment.segment
            with contextlib.suppress(OSError, ValueError):
                is_possible = fragment.index < segment.width and segment.size > 0
                if is_possible and self._files.size(self._path(fragment)) == segment.fragment_size:
                    blocks = segment.section(0)
                    (records,) = self._files.read_ranges(self._path(fragment), segment.record_ranges(blocks), buffer)
                    if check(segment, fragment.index, blocks, records).any():
                        return True
        return False

    def _require_wanted(self, fragment: Fragment, is_from_job: bool) -> None:
        """Even a segment's own writer may never replace a fragment, whether or not this node has heard of a commit."""
        if is_from_job and (self._is_committed(fragment.save) or self._files.exists(self._path(fragment))):
            raise AuthenticationError("A job cannot replace a fragment, or add one to a committed save.")
        if not self.is_live(fragment.save):
            raise NotFoundError("The save has been aborted or retired.")

    def _require_room(self, size: int) -> None:
        if self.usage().free < size + RESERVED_BYTES:
            self._refused_bytes = size
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def _sync_last_written(self) -> list[SaveId]:
        """Sync what a killed node may have renamed but not synced, since that is about to be listed as held.

        A disk that refuses must still serve what it has. Return the saves that are then in doubt.
        """
        saves = self._saves_last_written()
        runs = [self._root / "saves" / run for run in self._files.entries(self._root / "saves")]
        tops = [self._root / name for name in ("saves", "notes", "incoming", "trash")]
        folders, failed = (*map(self._folder, saves), *runs, *tops), set[Path]()
        for folder in (*folders, self._root):
            failed.add(folder)
            with skipping_damage():
                if self._files.is_folder(folder):
                    self._files.sync_folder(folder)
                failed.remove(folder)
        self._unsynced_folders.update(folder for folder in folders if folder.parent in failed)
        self._has_unsynced_copies = not failed.isdisjoint([self._root, self._root / "notes"])
        try:
            self._files.sync_folder(self._root.parent)
        except OSError as error:
            self._was_parent_read_only = error.errno == errno.EROFS
            # Without permission, somebody else has made the node's folder.
            if not isinstance(error, PermissionError) and not self._was_parent_read_only:
                self._unsynced_folders.add(self._root)
        return [save for save in saves if failed.intersection([self._folder(save), *self._folder(save).parents])]

    def _saves_last_written(self) -> list[SaveId]:
        """Each rename is synced at once, so only these can have a name that a killed node has left unsynced.

        A job writes to its run's newest save. Repair writes to any, so those that have changed last are taken too.
        """
        saves, times = self.saves(), dict[SaveId, int]()
        for save in saves:
            with skipping_damage():
                times[save] = self._files.changed_at(self._folder(save))
        newest = newest_first(saves)[: len({save.run for save in saves})]
        return list(dict.fromkeys(newest + sorted(times, key=times.__getitem__)[-_SAVES_SYNCED_AT_START:]))

    def _list(self, save: SaveId) -> bytes:
        folder, found = str(self._folder(save)), []  # making a `Path` for each file takes longer than the `stat`
        for fragment in self.fragments(save):
            size = None if fragment in self._unsynced else self._size_of(f"{folder}/{_name_of(fragment)}")
            if size is not None:
                is_whole = size == fragment.segment.fragment_size
                found.append((fragment.segment.id, fragment.index, is_whole and fragment not in self._damaged))
        if not self._is_issued(save):
            with contextlib.suppress(OSError):  # this is only for `status`, and must not fail the listing
                names = self._files.entries(Path(folder))
                self._unissued[save] = sum(self._files.size(f"{folder}/{name}") for name in names)
        return pack_holding(found)

    def _size_of(self, path: str) -> int | None:
        """None if somebody has deleted the file, and -1 if its inode is damaged."""
        try:
            return self._files.size(path)
        except FileNotFoundError:
            return None
        except OSError as error:
            if error.errno in SHORTAGES:
                raise
            return -1

    def _is_committed(self, save: SaveId) -> bool:
        record_copy = self.record_copies.get(RUN_KEY_PREFIX + save.run)
        return record_copy is not None and save.serial in record_copy.committed_serials

    def _is_issued(self, save: SaveId) -> bool:
        record_copy = self.record_copies.get(RUN_KEY_PREFIX + save.run)
        return record_copy is not None and save.serial < record_copy.next_serial

    def _drop(self, save: SaveId, fragments: list[Fragment], request: DropOrphans | DropDuplicates) -> None:
        self._check_identity()
        record_copy = self.record_copies.get(RUN_KEY_PREFIX + save.run)
        is_same = record_copy is not None and (record_copy.version, record_copy.term_id) == (
            request.record_version,
            request.term_id,
        )
        if not (record_copy and is_same and save.serial in record_copy.committed_serials):
            raise RefusedError("A node deletes nothing on the word of a record that it does not hold.")
        with _disk_errors():
            for fragment in fragments:
                self._files.remove_file(self._path(fragment))
                self._damaged.discard(fragment)
                self._index.mark_changed(save)

    def _discard_dead(self, record_copy: RecordCopy) -> None:
        run = record_copy.key.removeprefix(RUN_KEY_PREFIX)
        serials = []
        with skipping_damage():
            serials = self._files.entries(self._root / "saves" / run)
        for serial in serials:
            if serial.isdecimal() and record_copy.declares_dead(int(serial)):
                save = SaveId(run, int(serial))
                try:
                    self._files.make_folder(self._root / "trash")
                    self._files.rename(self._folder(save), self._root / "trash" / clock.new_name(8))
                except OSError:  # even a rename can need space
                    self._files.remove_tree(self._folder(save))
                self._index.mark_changed(save)
                self._damaged -= {fragment for fragment in set(self._damaged) if fragment.save == save}

    def _mark_damaged(self, fragment: Fragment) -> None:
        if fragment not in self._damaged:
            log.warning("%s is damaged", self._path(fragment))
            self._damaged.add(fragment)
            self._index.mark_changed(fragment.save)

    def _read_record_copies(self) -> list[RecordCopy]:
        found = [self._read_record_copy(name) for name in self._files.entries(self._root / "notes")]
        record_copies = [record_copy for record_copy in found if record_copy]
        # If a copy is unreadable, omit the store's record. The node then counts as empty until a leader updates it.
        return (
            record_copies
            if len(record_copies) == len(found)
            else [record_copy for record_copy in record_copies if record_copy.key.startswith(RUN_KEY_PREFIX)]
        )

    def _read_record_copy(self, name: str) -> RecordCopy | None:
        with contextlib.suppress(OSError, msgspec.DecodeError):
            return msgspec.msgpack.decode(
                without_crc(self._files.read(self._root / "notes" / name)) or b"", type=RecordCopy
            )
        return None

    def _write_durably(self, path: Path, data: memoryview) -> None:
        incoming = self._new_incoming_path()
        try:
            self._files.write(incoming, data, sync=True)
            self._rename_durably(incoming, path)
            # A sync also succeeds on a folder that somebody has removed or replaced meanwhile. Without this check, the
            # node would acknowledge a record copy that its disk has never held.
            if self._files.read(path) != data:
                raise OSError(errno.EIO, os.strerror(errno.EIO))
        except OSError:
            self._files.remove_file(incoming)
            raise

    def _new_incoming_path(self) -> Path:
        with self._folders_lock:  # whoever finds a folder there must be able to count on it
            self._make_folders(self._root)
            self._identity.renew(self.store_id)  # somebody may have emptied the folder
            self._make_folders(self._root / "incoming")
        return self._root / "incoming" / clock.new_name(8)

    def _rename_durably(self, incoming: Path, path: Path) -> None:
        with self._folders_lock:
            self._make_folders(path.parent)
        self._files.rename(incoming, path)
        if self._was_parent_read_only:
            try:
                self._files.sync_folder(self._root.parent)
            except OSError as error:
                if error.errno != errno.EROFS:  # between two changes that succeed, that is another file system's error
                    raise
        self._files.sync_folder(path.parent)
        self._was_parent_read_only = False

    def _make_folders(self, folder: Path) -> None:
        """If a new folder's parent cannot be synced, the folder still exists.

        Remember it, so that the next call syncs it.
        """
        if folder in self._unsynced_folders or not self._files.is_folder(folder):
            self._make_folders(folder.parent)
            self._files.make_folder(folder)
            self._unsynced_folders.add(folder)
            self._files.sync_folder(folder.parent)
            self._unsynced_folders.remove(folder)

    def _folder(self, save: SaveId) -> Path:
        return self._root / f"saves/{save.run}/{save.serial}"

    def _path(self, fragment: Fragment) -> Path:
        return self._folder(fragment.save) / _name_of(fragment)


def _name_of(fragment: Fragment) -> str:
    segment = fragment.segment
    return f"{segment.id:016x}-{segment.size}-{segment.k}+{segment.m}.{fragment.index}"


@contextlib.contextmanager
def _disk_errors() -> Iterator[None]:
    try:
        yield
    except ShardlineError:  # a refusal may be an `OSError` too, and is no fault of the disk
        raise
    except OSError as error:
        raise DiskError(f"A node cannot write to its disk: {error.strerror}") from error
