"""Keeps the records in the catalog, and a run's large record in pieces, since etcd limits the size of a write.

A piece is named by its hash. The record's own key then has a head, which lists the pieces. The head is written last, or
in the same transaction, so that write is still the commit point. The same transaction deletes the pieces that are no
longer needed. No piece is deleted in any other way, so a request that arrives late cannot take one that is in use.

The cuts depend on the bytes around them and not on their place. So a change writes only the few pieces that it touches.
"""

from collections import defaultdict
from collections.abc import Callable
from hashlib import blake2b
from itertools import pairwise

import msgspec
import numpy as np

from shardline.catalog import ABSENT, TooLargeError
from shardline.coordinator.election.leadership import Leadership
from shardline.format import RECORD_FORMAT
from shardline.format.checksums import with_crc, without_crc
from shardline.format.records import STORE_KEY, RecordCopy
from shardline.limits import KIB, MIB
from shardline.runtime.tasks import in_thread

RECORDS_PREFIX, PIECES_PREFIX = "records/", "pieces/"
RECORD_BYTES_MAX = 16 * MIB
"""Every node gets a whole copy of each version of a record, so a record must still have a bound."""

_WRITE_BYTES, _WRITE_BYTES_MIN = 256 * KIB, KIB
"""A larger record is cut up. That is far below etcd's limit, since etcd keeps its last 5,000 writes in memory."""
_PUTS_MAX, _DELETIONS_MAX = 32, 90
"""etcd takes 128 operations in a transaction."""
_MIXER = np.uint64(0x9E3779B97F4A7C15)


class _Head(msgspec.Struct):
    """It has what a `RecordCopy` must have, so that an earlier version gets as far as refusing its format."""

    store_id: str
    key: str
    version: int
    body: bytes
    format: int = RECORD_FORMAT
    pieces: tuple[bytes, ...] = ()


def cut(value: bytes, most: int) -> list[bytes]:
    """Return pieces of up to `most` bytes, and about a quarter of that on average."""
    windows = np.ndarray((max(len(value) - 7, 0),), "<u8", value, strides=(1,))
    marks = np.flatnonzero(windows * _MIXER < np.uint64((5 << 64) // most))
    cuts = [0]
    for mark in (*marks.tolist(), len(value)):
        cuts += range(cuts[-1] + most, mark, most)
        if mark - cuts[-1] >= most // 16 or mark == len(value):
            cuts.append(mark)
    return [value[start:end] for start, end in pairwise(cuts)]


def join(value: bytes, read: Callable[[str], bytes | None]) -> bytes:
    """Return a record's value as it would be in one piece. If a piece is missing, it fails its checksum."""
    head = msgspec.msgpack.decode(body, type=_Head) if (body := without_crc(value)) else None
    if head is None or not head.pieces:
        return value
    return b"".join(read(_name(head.key, digest)) or b"" for digest in head.pieces)


class StoredRecords:
    """Write one version of a record at a time."""

    def __init__(self, leadership: Leadership) -> None:
        self.bytes_max: int | None = None
        """The bound on a run's record. It is None for a catalog that takes writes of any size."""
        self._leadership = leadership
        self._write_bytes = _WRITE_BYTES
        self._revisions: dict[str, int] = {}
        """Of the records, and of the pieces that are damaged."""
        self._pieces: defaultdict[str, set[str]] = defaultdict(set)
        """By record, the names of the sound pieces that the catalog has, needed or not."""

    async def load(self) -> list[RecordCopy]:
        """A damaged record counts as lost, and the nodes' copies reveal that."""
        records = await in_thread(self._leadership.catalog.scan, RECORDS_PREFIX)
        self._revisions = {name: entry.revision for name, entry in records.items()}
        pieces = {}
        for name, entry in (await in_thread(self._leadership.catalog.scan, PIECES_PREFIX)).items():
            key = name.removeprefix(PIECES_PREFIX).rpartition("/")[0]
            if name == _name(key, _digest(entry.value)):
                pieces[name] = entry.value
                self._pieces[key].add(name)
            else:
                self._revisions[name] = entry.revision
        found: dict[str, RecordCopy] = {}
        for name, entry in records.items():
            if body := without_crc(join(entry.value, pieces.get)):
                record_copy = msgspec.msgpack.decode(body, type=RecordCopy)
                # No checksum covers the name. A record under a damaged one is never written again, and so grows stale.
                if name == RECORDS_PREFIX + record_copy.key or record_copy.key not in found:
                    found[record_copy.key] = record_copy
        return list(found.values())

    async def write(self, record_copy: RecordCopy) -> None:
        """After `TooLargeError` the record is as it was."""
        value = with_crc(msgspec.msgpack.encode(record_copy))
        if self.bytes_max is None or record_copy.key == STORE_KEY:
            return await self._write_head(record_copy.key, value, {})
        if len(value) > self.bytes_max:
            raise TooLargeError(f"it has {len(value):,} bytes, and may have {self.bytes_max:,}")
        while True:
            write_bytes = self._write_bytes
            try:
                return await self._write_within(record_copy, value, write_bytes)
            except TooLargeError:  # this etcd has a lower limit than the default
                if (less := min(write_bytes, len(value)) // 2) < _WRITE_BYTES_MIN:
                    raise
                self._write_bytes = less

    async def write_both(self, record_copy: RecordCopy, other: RecordCopy) -> None:
        """Write two records that have no pieces in one transaction."""
        name, other_name = RECORDS_PREFIX + record_copy.key, RECORDS_PREFIX + other.key
        value, other_value = (with_crc(msgspec.msgpack.encode(each)) for each in (record_copy, other))
        revision = await self._leadership.write(
            name, self._revisions.get(name, ABSENT), value, {other_name: other_value}
        )
        self._revisions[name] = self._revisions[other_name] = revision

    async def _write_within(self, record_copy: RecordCopy, value: bytes, write_bytes: int) -> None:
        key = record_copy.key
        if len(value) <= write_bytes:
            return await self._write_head(key, value, {})
        listed = await in_thread(lambda: [(_digest(piece), piece) for piece in cut(value, write_bytes // 4)])
        pieces = {_name(key, digest): piece for digest, piece in listed}
        new = [name for name in pieces if name not in self._pieces[key]]
        while len(new) > _PUTS_MAX or sum(len(pieces[name]) for name in new) > write_bytes:
            name = new.pop()
            await self._leadership.write(name, self._revisions.get(name, ABSENT), pieces[name])
            self._note_piece(key, name)
        head = _Head(record_copy.store_id, key, record_copy.version, b"", pieces=tuple(each for each, _ in listed))
        return await self._write_head(key, with_crc(msgspec.msgpack.encode(head)), pieces)

    async def _write_head(self, key: str, value: bytes, pieces: dict[str, bytes]) -> None:
        stored, name = self._pieces[key], RECORDS_PREFIX + key
        new = {each: piece for each, piece in pieces.items() if each not in stored}
        spent = sorted(stored - pieces.keys())[:_DELETIONS_MAX]
        revision = self._revisions.get(name, ABSENT)
        self._revisions[name] = await self._leadership.write(name, revision, value, new | dict.fromkeys(spent))
        stored.difference_update(spent)
        for each in new:
            self._note_piece(key, each)

    def _note_piece(self, key: str, name: str) -> None:
        self._pieces[key].add(name)
        self._revisions.pop(name, None)


def _digest(piece: bytes) -> bytes:
    return blake2b(piece, digest_size=16).digest()


def _name(key: str, digest: bytes) -> str:
    return f"{PIECES_PREFIX}{key}/{digest.hex()}"
