"""Makes changes to folders survive a power cut."""

import os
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
