"""Tells a store's folder that was taken away from one that is not mounted. Both are simply absent, or empty."""

import os
import re
from itertools import takewhile
from pathlib import Path

import msgspec

from shardline import linux


class StorePlace(msgspec.Struct, frozen=True):
    path: str
    above: tuple[tuple[int, int], ...]
    """The device and the inode of each folder above the store, from its parent up to the root of the store's mount."""

    @classmethod
    def of(cls, path: str) -> "StorePlace":
        mount = _mount_of(Path(path))
        return cls(path, tuple(map(_identity, takewhile(lambda each: _mount_of(each) == mount, Path(path).parents))))

    def is_deserted(self) -> bool:
        """Whether the store is gone from a folder that is still there. A lost mount would take that folder too."""
        try:
            if (store := Path(self.path)).exists() and any(store.iterdir()):
                return False
            folders = zip(store.parents, self.above, strict=False)
            return next((_identity(folder) == known for folder, known in folders if folder.exists()), False)
        except OSError:
            return False


def _identity(folder: Path) -> tuple[int, int]:
    found = folder.stat()
    return found.st_dev, found.st_ino


def _mount_of(folder: Path) -> list[str]:
    """The device would not do, since a bind mount shares it with its mount point."""
    fd = os.open(folder, linux.O_PATH)
    try:
        return re.findall(r"mnt_id:\s*(\d+)", Path(f"/proc/self/fdinfo/{fd}").read_text())
    finally:
        os.close(fd)
