"""Room that is set aside for records. Restores and `rm` must store them, whoever has filled the disk."""

import contextlib
import errno
from collections.abc import Iterator
from pathlib import Path

import msgspec

from shardline.format.checksums import with_crc
from shardline.limits import KIB, MIB
from shardline.native.direct_io import round_up
from shardline.node.folder import NodeFolder
from shardline.node.identity import RESERVE_FILE

_BYTES_MIN = 1 * MIB
_STEP_BYTES = 32 * KIB
"""A file may need blocks for its folder too. More is not freed at once, since whoever filled the disk may take it."""
_BIN_32 = b"\xc6"
"""The form of bytes in MessagePack whose header has one size for every length."""


class Reserve:
    """A file that shrinks when a record finds no room. Every method blocks. Call one at a time.

    Whoever has filled the disk takes every block that is freed. So on a full disk, a file that is replaced is kept as
    a spare, and the next record of about its size is written over it.
    """

    def __init__(self, folder: NodeFolder) -> None:
        self.size = 0
        self._folder, self._files, self._path = folder, folder.files, folder.root / RESERVE_FILE
        self._spares: dict[int, Path] = {}
        """By `_size_class`."""

    def write(self, path: Path, value: msgspec.Struct) -> None:
        if not self._spares:
            with self._unless_full():
                return self._folder.write(path, with_crc(msgspec.msgpack.encode(value)))
        data = _padded(value)
        while True:
            with self._unless_full():
                return self._write_over_spare(path, data)
            self._resize(max(self.size - len(data) - _STEP_BYTES, 0))

    def refill(self, record_bytes_max: int) -> None:
        """It leaves as much free as it takes, since a catalog on the same disk may just have freed that for itself."""
        with contextlib.suppress(OSError):
            self.size = self._size_of(self._path)
            wanted = _BYTES_MIN + 2 * (record_bytes_max - record_bytes_max % _STEP_BYTES)
            if self.size < wanted and self._files.usage(self._folder.root).free >= 2 * (wanted - self.size):
                self._resize(wanted)
            while self._spares and self.size >= wanted:
                self._files.remove_file(self._spares.popitem()[1])

    def _write_over_spare(self, path: Path, data: bytes) -> None:
        replaced = self._folder.new_incoming_path()
        spare = self._spares.setdefault(_size_class(len(data)), self._folder.new_incoming_path())
        if self._size_of(spare) > len(data):
            self._files.allocate(spare, len(data))
        self._files.overwrite(spare, data)
        with contextlib.suppress(OSError):  # a new record replaces no file
            self._files.link(path, replaced)
        try:
            self._folder.install(spare, path, data)
        except OSError:
            self._files.remove_file(replaced)  # it may still be the record, if only after a power cut
            raise
        del self._spares[_size_class(len(data))]
        if self._spares.setdefault(_size_class(self._size_of(replaced) or len(data)), replaced) != replaced:
            self._files.remove_file(replaced)

    def _size_of(self, path: Path) -> int:
        return self._files.size(path) if self._files.exists(path) else 0

    @contextlib.contextmanager
    def _unless_full(self) -> Iterator[None]:
        """Pass over a lack of room, as long as the reserve has some to give."""
        try:
            yield
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT) or not self.size:
                raise

    def _resize(self, size: int) -> None:
        self._files.allocate(self._path, size)
        self.size = size


def _size_class(size: int) -> int:
    """Sizes in one class differ by less than a factor of two."""
    return (round_up(size) - 1).bit_length()


def _padded(value: msgspec.Struct) -> bytes:
    """Fill whole blocks with a field that readers pass over."""

    def encode(padding: int) -> bytes:
        field = msgspec.Raw(_BIN_32 + padding.to_bytes(4) + bytes(padding))
        return with_crc(msgspec.msgpack.encode(msgspec.structs.asdict(value) | {"padding": field}))

    size = len(encode(0))
    return encode(round_up(size) - size)
