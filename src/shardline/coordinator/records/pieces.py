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
from shardline.format.records import STORE_KEY
from shardline.format.store import RecordCopy, Stamp
from shardline.limits import KIB, MIB
from shardline.runtime.tasks import in_thread

RECORDS_PREFIX, PIECES_PREFIX = "records/", "pieces/"
_RECEIPTS_PREFIX = "receipts/"
RECORD_BYTES_MAX = 16 * MIB
"""Every node gets a whole copy of each version of a record, so a record must still have a bound."""

_WRITE_BYTES, _WRITE_BYTES_MIN = 256 * KIB, KIB
"""A larger record is cut up. That is far below etcd's limit, since etcd keeps its last 5,000 writes in memory."""
_PUTS_MAX, _DELETIONS_MAX = 32, 90
"""etcd takes 128 operations in a transaction."""
_LISTED_BYTES = 18
"""What a piece takes in the head."""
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
        """Of the records and their receipts, and of the pieces that are damaged."""
        self._receipts: dict[str, bytes] = {}
        self._pieces: defaultdict[str, set[str]] = defaultdict(set)
        """By record, the names of the sound pieces that the catalog has, needed or not."""

    async def load(self) -> list[RecordCopy]:
        """A damaged record counts as lost, and the nodes' copies reveal that."""
        records = await in_thread(self._leadership.catalog.scan, RECORDS_PREFIX, _is_sound_record)
        receipts = await in_thread(self._leadership.catalog.scan, _RECEIPTS_PREFIX, _is_sound_receipt)
        self._revisions = {name: entry.revision for name, entry in (records | receipts).items()}
        self._receipts = {name: entry.value for name, entry in receipts.items()}
        pieces = {}
        for name, entry in (await in_thread(self._leadership.catalog.scan, PIECES_PREFIX, _is_sound_piece)).items():
            if _is_sound_piece(name, entry.value):
                pieces[name] = entry.value
                self._pieces[_key_of(name)].add(name)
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
                # A piece has about a sixteenth of a write, and the head that lists them all must fit in one too.
                self._write_bytes, self.bytes_max = less, min(self.bytes_max, less // _LISTED_BYTES * (less // 16))

    async def write_receipt(self, record_copy: RecordCopy) -> None:
        """Say that the voters have held this version. Otherwise only the record's next version would show that."""
        name, value = _RECEIPTS_PREFIX + record_copy.key, _receipt(record_copy.stamp)
        self._revisions[name] = await self._leadership.write(name, self._revisions.get(name, ABSENT), value)
        self._receipts[name] = value

    def has_receipt(self, record_copy: RecordCopy) -> bool:
        return self._receipts.get(_RECEIPTS_PREFIX + record_copy.key) == _receipt(record_copy.stamp)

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


def _is_sound_record(name: str, value: bytes) -> bool:
    body = without_crc(value)
    return name == RECORDS_PREFIX + msgspec.msgpack.decode(body, type=_Head).key if body else False


def _is_sound_receipt(_: str, value: bytes) -> bool:
    return bool(without_crc(value))


def _is_sound_piece(name: str, value: bytes) -> bool:
    return name == _name(_key_of(name), _digest(value))


def _key_of(piece_name: str) -> str:
    return piece_name.removeprefix(PIECES_PREFIX).rpartition("/")[0]


def _receipt(stamp: Stamp) -> bytes:
    return with_crc(msgspec.msgpack.encode(stamp))


def _digest(piece: bytes) -> bytes:
    return blake2b(piece, digest_size=16).digest()


def _name(key: str, digest: bytes) -> str:
    return f"{PIECES_PREFIX}{key}/{digest.hex()}"
