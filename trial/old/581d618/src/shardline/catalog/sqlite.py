"""The embedded catalog: one SQLite file beside a lone coordinator."""

import os
import sqlite3
import threading
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path

from shardline.catalog.interface import ABSENT, Entry
from shardline.errors import UnavailableError

LOCK_WAIT_SECONDS = 3.0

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
        with self._access():
            _make_durable_directory(path.parent)
            self._db = sqlite3.connect(path, LOCK_WAIT_SECONDS, isolation_level=None, check_same_thread=False)
            self._db.executescript(SCHEMA)
            sync_directory(path.parent)

    def get(self, key: str) -> Entry | None:
        with self._access():
            return self._get(key)

    def scan(self, prefix: str) -> dict[str, Entry]:
        first = prefix.encode()
        with self._access():
            rows = self._db.execute(
                "SELECT key, value, revision FROM entries WHERE key >= ? AND key < ? ORDER BY key",
                (first, first + b"\xff"),  # a byte that UTF-8 never uses
            )
            return {key.decode(): Entry(value, revision) for key, value, revision in rows}

    def transact(self, expect: Mapping[str, int], write: Mapping[str, bytes | None]) -> int | None:
        with self._access(), self._db:  # commits on leaving, or rolls back
            self._db.execute("BEGIN IMMEDIATE")
            if any(self._revision_of(key) != revision for key, revision in expect.items()):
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
                raise UnavailableError(f"The catalog {self._path} failed: {error}") from error

    def _get(self, key: str) -> Entry | None:
        rows = self._db.execute("SELECT value, revision FROM entries WHERE key = ?", (key.encode(),))
        row = rows.fetchone()
        return Entry(*row) if row else None

    def _revision_of(self, key: str) -> int:
        entry = self._get(key)
        return entry.revision if entry else ABSENT

    def _write(self, key: str, value: bytes | None, revision: int) -> int:
        """Return the number of rows changed."""
        if value is None:
            return self._db.execute("DELETE FROM entries WHERE key = ?", (key.encode(),)).rowcount
        return self._db.execute("REPLACE INTO entries VALUES (?, ?, ?)", (key.encode(), value, revision)).rowcount


def _make_durable_directory(path: Path) -> None:
    if not path.parent.exists():
        _make_durable_directory(path.parent)
    path.mkdir(exist_ok=True)
    sync_directory(path.parent)


def sync_directory(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
