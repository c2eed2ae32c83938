"""Makes changes to folders survive a power cut, and keeps other users out of them."""

import contextlib
import os
import stat
from pathlib import Path


def make_durable_directory(path: Path) -> None:
    if not path.parent.exists():
        make_durable_directory(path.parent)
    path.mkdir(exist_ok=True)
    sync_directory(path.parent)


def sync_directory(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def close_to_others(path: Path) -> None:
    """Whoever can read a file or a folder can also lock it. systemd makes a server's folder readable for all.

    A folder that is meant to be shared, as /tmp is, stays as it is. So does what we cannot change, such as a volume
    that belongs to root, or a disk that is read-only.
    """
    with contextlib.suppress(OSError):
        if (mode := stat.S_IMODE(path.stat().st_mode)) & 0o077 and not mode & stat.S_ISVTX:
            path.chmod(mode & ~0o077)
