"""Room that is set aside for records. Restores and `rm` must store them, whoever has filled the disk."""

import contextlib
import errno
from pathlib import Path

from shardline.limits import KIB, MIB
from shardline.node.folder import NodeFolder
from shardline.node.identity import RESERVE_FILE

_BYTES_MIN = 1 * MIB
_STEP_BYTES = 32 * KIB
"""A file may need blocks for its folder too. More is not freed at once, since whoever filled the disk may take it."""


class Reserve:
    """A file that shrinks when a record finds no room. Every method blocks. Call one at a time."""

    def __init__(self, folder: NodeFolder) -> None:
        self.size = 0
        self._folder, self._files, self._path = folder, folder.files, folder.root / RESERVE_FILE

    def write(self, path: Path, data: bytes) -> None:
        while True:
            try:
                return self._folder.write(path, data)
            except OSError as error:
                if error.errno not in (errno.ENOSPC, errno.EDQUOT) or not self.size:
                    raise
            self._resize(max(self.size - len(data) - _STEP_BYTES, 0))

    def refill(self, record_bytes_max: int) -> None:
        """It leaves as much free as it takes, since a catalog on the same disk may just have freed that for itself."""
        with contextlib.suppress(OSError):
            self.size = self._files.size(self._path) if self._files.exists(self._path) else 0
            wanted = _BYTES_MIN + 2 * (record_bytes_max - record_bytes_max % _STEP_BYTES)
            if self.size < wanted and self._files.usage(self._folder.root).free >= 2 * (wanted - self.size):
                self._resize(wanted)

    def _resize(self, size: int) -> None:
        self._files.allocate(self._path, size)
        self.size = size
