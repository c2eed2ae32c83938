"""The embedded catalog: one SQLite file beside a lone coordinator."""

import os
import shutil
import sqlite3
import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TypeVar

from shardline.catalog.interface import ABSENT, Entry, SoundnessCheck
from shardline.errors import UnavailableError
from shardline.limits import KIB, MIB
from shardline.runtime.files import make_durable_directory, sync_directory

T = TypeVar("T")

LOCK_WAIT_SECONDS = 3.0
_RESERVE_BYTES, _RELEASE_BYTES = 4 * MIB, 256 * KIB
_NO_ROOM = sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_SHMSIZE
_IF_DAMAGED = ". Move it and its -wal and -shm files away, start the coordinator again, and run `shardline recover`."

SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS entries (key BLOB PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS clock (revision INTEGER NOT NULL);
INSERT INTO clock SELECT 1 WHERE NOT EXISTS (SELECT * FROM clock);
COMMIT;
"""


class SqliteCatalog:
    """A `Catalog` in the file `path`, which is created if need be. Revisions count as etcd's do."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._lock = threading.Lock()
        self._reserve = _Reserve(path.with_name(f"{path.name}-reserve"))
        with self._access():
            make_durable_directory(path.parent)
            self._db = sqlite3.connect(path, LOCK_WAIT_SECONDS, isolation_level=None, check_same_thread=False)
            self._with_room(lambda: self._db.executescript(SCHEMA))
            self._mend_index()
            sync_directory(path.parent)

    def get(self, key: str) -> Entry | None:
        with self._access():
            return self._get(key)

    def scan(self, prefix: str, is_sound: SoundnessCheck | None = None) -> dict[str, Entry]:
        first = prefix.encode()
        with self._access():
            rows = self._db.execute(
                "SELECT key, value, revision FROM entries WHERE key >= ? AND key < ? ORDER BY key",
                (first, first + b"\xff"),  # a byte that UTF-8 never uses
            )
            return {key.decode(errors="replace"): Entry(value, revision) for key, value, revision in rows}

    def transact(self, expect: Mapping[str, int | Entry], write: Mapping[str, bytes | None]) -> int | None:
        with self._access():
            return self._with_room(lambda: self._transact(expect, write))

    def _mend_index(self) -> None:
        """SQLite has no checksums. With a damaged index it misses keys or finds wrong ones, and reports no error."""

        def check() -> str:
            return str(self._db.execute("PRAGMA integrity_check(1)").fetchone()[0])

        if check() != "ok":
            self._with_room(lambda: self._db.execute("REINDEX"))
            if (damage := check()) != "ok":
                raise UnavailableError(f"The catalog {self._path} is damaged: {damage}{_IF_DAMAGED}")

    def _with_room(self, change: Callable[[], T]) -> T:
        """Restores and `rm` need writes, so a full disk must not stop those. A write that found no room did nothing."""
        has_failed = False
        while True:
            try:
                result = change()
            except sqlite3.OperationalError as error:
                if error.sqlite_errorcode not in _NO_ROOM:
                    raise
                self._db.rollback()
                if has_failed and not self._reserve.release_some():
                    raise
                has_failed = True
                with suppress(sqlite3.OperationalError):  # the log then starts again from the front of its file
                    self._db.execute("PRAGMA wal_checkpoint(RESTART)").fetchall()
            else:
                self._reserve.refill()
                return result

    def _transact(self, expect: Mapping[str, int | Entry], write: Mapping[str, bytes | None]) -> int | None:
        with self._db:  # commits on leaving, or rolls back
            self._db.execute("BEGIN IMMEDIATE")
            if not all(self._is_as(key, expected) for key, expected in expect.items()):
                return None
            current: int = self._db.execute("SELECT revision FROM clock").fetchone()[0]
            changes = sum(self._write(key, value, current + 1) for key, value in write.items())
            if not changes:
                return current
            self._db.execute("UPDATE clock SET revision = revision + 1")
            return current + 1

    def close(self) -> None:
        with self._access():
            self._db.close()

    @contextmanager
    def _access(self) -> Iterator[None]:
        with self._lock:
            try:
                yield
            except (sqlite3.Error, OSError) as error:
                is_damaged = getattr(error, "sqlite_errorcode", 0) in (sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_CORRUPT)
                raise UnavailableError(f"The catalog {self._path} failed: {error}{_IF_DAMAGED * is_damaged}") from error

    def _get(self, key: str) -> Entry | None:
        rows = self._db.execute("SELECT value, revision FROM entries WHERE key = ?", (key.encode(),))
        row = rows.fetchone()
        return Entry(*row) if row else None

    def _is_as(self, key: str, expected: int | Entry) -> bool:
        entry = self._get(key)
        return expected in ((entry, entry.revision) if entry else (ABSENT,))

    def _write(self, key: str, value: bytes | None, revision: int) -> int:
        """Return the number of rows changed."""
        if value is None:
            return self._db.execute("DELETE FROM entries WHERE key = ?", (key.encode(),)).rowcount
        return self._db.execute("REPLACE INTO entries VALUES (?, ?, ?)", (key.encode(), value, revision)).rowcount


class _Reserve:
    """A file that keeps room for the catalog. It shrinks in steps, since whoever fills the disk takes what is freed."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._is_whole = False

    def refill(self) -> None:
        with suppress(OSError):
            if not self._is_whole and shutil.disk_usage(self._path.parent).free > 2 * _RESERVE_BYTES:
                with self._path.open("ab") as file:
                    os.posix_fallocate(file.fileno(), 0, _RESERVE_BYTES)
                self._is_whole = True

    def release_some(self) -> bool:
        self._is_whole = False
        with suppress(OSError):
            if size := self._path.stat().st_size:
                os.truncate(self._path, max(size - _RELEASE_BYTES, 0))
                return True
        return False
