"""Checks that a node's folder is its own.

A node deletes files in its folder, so it must never take over somebody else's. It marks the folder with an identity
file, and checks that file whenever it starts, writes or deletes.
"""

import contextlib
import logging
import re
from collections.abc import Callable
from pathlib import Path

import msgspec

from shardline.errors import InvalidInputError
from shardline.format.checksums import with_crc, without_crc
from shardline.node.filesystem import FileSystem
from shardline.runtime import clock

log = logging.getLogger(__name__)

IDENTITY_FILE = "shardline-disk"
BOOKMARK_FILE = "shardline-scrub"
TEMPORARY_NAME = re.compile("[0-9a-f]{16}")
"""How a node names what it puts in incoming/ and trash/. It deletes nothing else there."""

_PARTIAL_FILE = IDENTITY_FILE + ".new"
_HARMLESS = {IDENTITY_FILE, BOOKMARK_FILE, _PARTIAL_FILE, "lost+found"}
_FOLDERS = {"notes", "saves", "incoming", "trash"}


class Identity(msgspec.Struct, frozen=True):
    disk_id: str
    store_id: str | None = None
    """None until the disk has stored its first record copy."""


class IdentityFile:
    def __init__(self, root: Path, files: FileSystem, has_valid_data: Callable[[], bool]) -> None:
        """Raise unless the folder is unused or a node's. The caller has changed nothing in it yet."""
        self._root = root
        self._files = files
        self._has_valid_data = has_valid_data
        self._lock = clock.lock()
        found = self._read()
        if found is None and (stray := self._find_stray_entry()) and not has_valid_data():
            raise InvalidInputError(
                f"{root} is not a storage node's folder: it holds {stray!r}, and no identity, record copy or fragment "
                "that is valid. Nothing in it was changed. Give --dir an empty folder, or one that a node has used."
            )
        self._disk_id = found.disk_id if found else clock.new_name(8)

    def check(self) -> Identity | None:
        """Return what the file says, if it is there. Raise if the folder has been swapped under the running node."""
        found = self._read()
        if found:
            is_ours = found.disk_id == self._disk_id
        else:  # while somebody is emptying the folder, any part of what the node wrote may be left
            is_ours = set(self._files.entries(self._root)) <= _HARMLESS | _FOLDERS or self._has_valid_data()
        if not is_ours:
            raise InvalidInputError(
                f"{self._root} is no longer the folder that this node started on. Check what is mounted there, "
                "and start the node again."
            )
        return found

    def renew(self, store_id: str | None) -> None:
        """Write the file if it is missing or rotten, or does not name the store yet."""
        with self._lock:
            found = self.check()
            if found and (found.store_id or not store_id):
                return
            data = with_crc(msgspec.msgpack.encode(Identity(self._disk_id, store_id)))
            # A node on a full or read-only disk must still serve what it has. Its next write tries again.
            with contextlib.suppress(OSError):
                self._files.write(self._root / _PARTIAL_FILE, memoryview(data), sync=True)
                self._files.rename(self._root / _PARTIAL_FILE, self._root / IDENTITY_FILE)
                self._files.sync_folder(self._root)
                log.info("%s is disk %s of store %s", self._root, self._disk_id, store_id or "(none yet)")

    def _read(self) -> Identity | None:
        with contextlib.suppress(OSError, msgspec.DecodeError):
            return msgspec.msgpack.decode(
                without_crc(self._files.read(self._root / IDENTITY_FILE)) or b"", type=Identity
            )
        return None

    def _find_stray_entry(self) -> str | None:
        """Name something that a node with no data would not have left.

        Such a node leaves only temporary files and folders.
        """
        names = sorted(set(self._files.entries(self._root)) - _HARMLESS)
        for name in names:
            if name not in _FOLDERS or not self._files.is_folder(self._root / name):
                return name
        for folder in (each for name in names for each in self._files.folders_under(self._root / name)):
            for path in (folder / name for name in self._files.entries(folder)):
                inner = path.relative_to(self._root)
                if inner.parts[0] in ("incoming", "trash"):
                    if not TEMPORARY_NAME.fullmatch(inner.parts[1]):
                        return str(inner)
                elif not self._files.is_folder(path):
                    return str(inner)
        return None
