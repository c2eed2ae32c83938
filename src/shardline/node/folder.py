"""Puts files in a node's folder so that they survive a power cut. Every method blocks."""

import contextlib
import errno
import os
from collections.abc import Collection, Iterator
from pathlib import Path

from shardline.errors import DiskError, ShardlineError
from shardline.node.filesystem import FileSystem, skipping_damage
from shardline.node.identity import IdentityFile
from shardline.runtime import clock


class NodeFolder:
    def __init__(self, root: Path, files: FileSystem, identity: IdentityFile) -> None:
        self.root, self.files, self.identity = root, files, identity
        self._lock = clock.lock()
        self._unsynced: set[Path] = set()
        """The folders whose own names may not be durable."""
        self._owed: frozenset[Path] = frozenset()
        """The folders that have not been synced since the node started, because the disk has refused."""
        self._was_parent_read_only = False
        """That is for good if the node's folder is a mount point. Otherwise its name must be synced once it can be."""
        self._make_folders(root)

    def sync_at_start(self, folders: Collection[Path]) -> set[Path]:
        """Sync what a killed node may have renamed but not synced. Return the folders for which that fails."""
        self._owed = frozenset([*folders, self.root])
        self.sync_owed()
        failed = set(self._owed)
        self._unsynced.update(folder for folder in folders if folder.parent in failed)
        try:
            self.files.sync_folder(self.root.parent)
        except OSError as error:
            self._was_parent_read_only = error.errno == errno.EROFS
            # Without permission, somebody else has made the node's folder.
            if not isinstance(error, PermissionError) and not self._was_parent_read_only:
                self._unsynced.add(self.root)
        return failed

    def sync_owed(self) -> None:
        for folder in sorted(self._owed, reverse=True):
            with skipping_damage():
                if self.files.is_folder(folder):
                    self.files.sync_folder(folder)
                self._owed -= {folder}

    def is_in_doubt(self, path: Path) -> bool:
        """Whether a power cut may yet take this name, if the node found it at its start. This does not block."""
        return not self._owed.isdisjoint(path.parents)

    def write(self, path: Path, data: bytes) -> None:
        incoming = self.new_incoming_path()
        try:
            self.files.write(incoming, memoryview(data), sync=True)
            self.install(incoming, path, data)
        except OSError:
            self.files.remove_file(incoming)
            raise

    def install(self, incoming: Path, path: Path, data: bytes) -> None:
        """`incoming` holds `data`, and has been synced."""
        self.rename(incoming, path)
        # A sync also succeeds on a folder that somebody has removed or replaced meanwhile. Without this check, the
        # node would acknowledge a record copy that its disk has never held.
        if self.files.read(path) != data:
            raise OSError(errno.EIO, os.strerror(errno.EIO))

    def new_incoming_path(self) -> Path:
        with self._lock:  # whoever finds a folder there must be able to count on it
            self._make_folders(self.root)
            self.identity.renew()  # somebody may have emptied the folder
            self._make_folders(self.root / "incoming")
        return self.root / "incoming" / clock.new_name(8)

    def rename(self, incoming: Path, path: Path) -> None:
        with self._lock:
            self._make_folders(path.parent)
        self.files.rename(incoming, path)
        if self._was_parent_read_only:
            try:
                self.files.sync_folder(self.root.parent)
            except OSError as error:
                if error.errno != errno.EROFS:  # between two changes that succeed, that is another file system's error
                    raise
        self.files.sync_folder(path.parent)
        self._was_parent_read_only = False

    def remove(self, path: Path) -> None:
        if self.files.exists(path):
            self.files.remove_file(path)
        if self.files.is_folder(path.parent):
            self.files.sync_folder(path.parent)

    def _make_folders(self, folder: Path) -> None:
        """If a new folder's parent cannot be synced, the folder still exists. The next call then syncs it."""
        if folder in self._unsynced or not self.files.is_folder(folder):
            self._make_folders(folder.parent)
            self.files.make_folder(folder)
            self._unsynced.add(folder)
            self.files.sync_folder(folder.parent)
            self._unsynced.remove(folder)


@contextlib.contextmanager
def disk_errors() -> Iterator[None]:
    try:
        yield
    except ShardlineError:  # a refusal may be an `OSError` too, and is no fault of the disk
        raise
    except OSError as error:
        raise DiskError(f"A node cannot write to its disk: {error.strerror}") from error
