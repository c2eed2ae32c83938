"""How far a stopped etcd member's Raft log goes, read from its write-ahead log, and whose log that is.

The log is a series of frames: 8 bytes of length, a protobuf record, and padding to a multiple of 8.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO, NamedTuple

from shardline.native.library import crc32c

OWNER_RECORD = 1
ENTRY_RECORD = 2
SNAPSHOT_RECORD = 5
RECORD_BYTES_MAX = 64 << 20


class Position(NamedTuple):
    """The last entry of a log. Raft calls the greater of two positions the more up to date."""

    term: int
    entry: int


EMPTY = Position(0, 0)


def read_position(data_dir: Path) -> Position:
    position = EMPTY
    # The newest file may have been started a moment ago, and hold no entry yet.
    for path in sorted(data_dir.glob("member/wal/*.wal"))[-2:]:
        with path.open("rb") as file:
            for kind, numbers, _ in _records(file):
                if kind == ENTRY_RECORD:  # it replaces every entry from its index on
                    position = Position(term=numbers.get(2, 0), entry=numbers.get(3, 0))
                elif kind == SNAPSHOT_RECORD:  # one from the leader can be ahead of all entries
                    position = max(position, Position(term=numbers.get(2, 0), entry=numbers.get(1, 0)))
    return position


def reassign(folder: Path, member_id: int) -> None:
    """Make a copy of another member's log that of `member_id`. Each record's checksum covers all payloads up to it."""
    checksum = 0
    for path in sorted(folder.glob("*.wal")):
        with path.open("rb") as file:
            records = list(_records(file))
        with path.open("wb") as file:
            for kind, numbers, payload in records:
                data = _numbers(member_id, numbers[2]) if kind == OWNER_RECORD else payload
                checksum = crc32c(data, checksum)
                record = _numbers(kind, checksum) + bytes([3 << 3 | 2]) + _as_varint(len(data)) + data
                padding = -len(record) % 8
                file.write(len(record).to_bytes(7, "little") + bytes([padding and 0x80 | padding]))
                file.write(record + bytes(padding))


def _records(file: BinaryIO) -> Iterator[tuple[int, dict[int, int], bytes]]:
    """Yield each record's type, the numbers in its payload, and that payload, up to the end or a torn write."""
    while 0 < (size := int.from_bytes(file.read(8)[:7], "little")) <= RECORD_BYTES_MAX:
        try:
            header, payload = _parse(file.read(size))
            yield header[1], _parse(payload)[0], payload
        except LookupError:
            return
        file.read(-size % 8)


def _parse(message: bytes) -> tuple[dict[int, int], bytes]:
    """Return a protobuf message's numbers by field, and its one string of bytes."""
    numbers, data, offset = {}, b"", 0
    while offset < len(message):
        tag, offset = _varint(message, offset)
        value, offset = _varint(message, offset)
        if tag & 7 == 0:
            numbers[tag >> 3] = value
        else:
            data, offset = message[offset : offset + value], offset + value
    return numbers, data


def _numbers(*values: int) -> bytes:
    """Return a protobuf message whose first fields have these values."""
    return b"".join(bytes([field << 3]) + _as_varint(value) for field, value in enumerate(values, 1))


def _as_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([0x80 | value & 0x7F]) + _as_varint(value >> 7)


def _varint(data: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while data[offset] & 0x80:
        value |= (data[offset] & 0x7F) << shift
        offset, shift = offset + 1, shift + 7
    return value | data[offset] << shift, offset + 1
