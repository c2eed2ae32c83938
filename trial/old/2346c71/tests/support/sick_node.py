"""Runs a node whose disk has the ailment that a file names, for as long as the file names it.

python sick_node.py FILE node --dir DIR ...
"""

import errno
import os
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from shardline.cli import main
from shardline.node import server
from shardline.node.filesystem import FileSystem

CHANGES = {"write", "sync_folder", "make_folder", "rename", "remove_file", "remove_tree"}
LISTINGS = {"usage", "exists", "is_folder", "entries", "size", "changed_at", "read"}
HANGS = {
    "hung writes": CHANGES,
    "hung fsync": {"fsync"},
    "hung reads": {"read_ranges"},
    "hung altogether": CHANGES | LISTINGS | {"read_ranges"},
}
ERRORS = {
    "read-only": (CHANGES - {"remove_tree"}, errno.EROFS),
    "full": ({"write", "make_folder"}, errno.ENOSPC),
    "failing fsync": ({"fsync"}, errno.EIO),
    "failing altogether": (CHANGES - {"remove_tree"} | LISTINGS | {"read_ranges"}, errno.EIO),
}
SLOW_SECONDS = 8
"""For each file that is written or read, one at a time. That is never long enough to count as a hang."""

switch, spindle = Path(sys.argv.pop(1)), threading.Lock()


def ail(owner: object, name: str) -> None:
    original: Callable[..., Any] = getattr(owner, name)

    def ailing(*arguments: Any, **options: Any) -> Any:
        while name in HANGS.get(ailment := switch.read_text(), ()):
            time.sleep(0.2)
        if ailment in ERRORS and name in ERRORS[ailment][0]:
            raise OSError(ERRORS[ailment][1], os.strerror(ERRORS[ailment][1]))
        if ailment == "slow" and name in ("write", "read_ranges"):
            with spindle:
                time.sleep(SLOW_SECONDS * (switch.read_text() == "slow"))
        return original(*arguments, **options)

    setattr(owner, name, ailing)


for method in CHANGES | LISTINGS | {"read_ranges"}:
    ail(FileSystem, method)
ail(os, "fsync")
server._PUTS_AT_ONCE = server._GETS_AT_ONCE = 2  # a small job then takes all buffers, as a large one does at once
main()
