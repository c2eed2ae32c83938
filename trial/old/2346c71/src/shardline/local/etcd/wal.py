"""How far a stopped etcd member's Raft log goes, read from its write-ahead log.

The log is a series of frames: 8 bytes of length, a protobuf record, and padding to a multiple of 8.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO, NamedTuple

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
            for kind, numbers in _records(file):
                if kind == ENTRY_RECORD:  # it replaces every entry from its index on
                    position = Position(term=numbers.get(2, 0), entry=numbers.get(3, 0))
                elif kind == SNAPSHOT_RECORD:  # one from the leader can be ahead of all entries
                    position = max(position, Position(term=numbers.get(2, 0), entry=numbers.get(1, 0)))
    return position


def _records(file: BinaryIO) -> Iterator[tuple[int, dict[int, int]]]:
    """Yield each record's type and the numbers in its payload, up to the end or a torn write."""
    while 0 < (size := int.from_bytes(file.read(8)[:7], "little")) <= RECORD_BYTES_MAX:
        try:
            header, payload = _parse(file.read(size))
            if header[1] in (ENTRY_RECORD, SNAPSHOT_RECORD):
                yield header[1], _parse(payload)[0]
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


def _varint(data: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while data[offset] & 0x80:
        value |= (data[offset] & 0x7F) << shift
        offset, shift = offset + 1, shift + 7
    return value | data[offset] << shift, offset + 1
