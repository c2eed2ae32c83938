"""Reads the tables of paths in the steps of earlier releases, which left no pointers."""

import os
from typing import Any

from lightning.fabric.utilities.cloud_io import get_filesystem

from shardline.lightning.files import exists, real_path, time_of_checkpoint
from shardline.lightning.paths import LATEST, Paths

_MARK = ".newest"
"""Ends the name of an empty file, which says that the file beside it is newer than such a table's step for its path."""


def add_mark(path: str) -> None:
    get_filesystem(path).touch(path + _MARK)


def remove_mark(path: str) -> None:
    if exists(path + _MARK):
        get_filesystem(path).rm(path + _MARK)


def mentions(rest: dict[str, Any], path: str) -> bool:
    """Such a table also lists the paths that have files of their own."""
    return path in map(real_path, rest.get("step_of_path", {}))


def older_paths(rest: dict[str, Any]) -> Paths:
    """Of several spellings of a path, the highest step counts. A link or a marked file takes the place of a step."""
    pairs = sorted((step, path) for path, step in rest.get("step_of_path", {}).items() if step is not None)
    steps = {real_path(path): step for step, path in pairs if not os.path.islink(path)}
    steps.pop(real_path(LATEST), None)
    times = {path: time for path in steps if (time := time_of_checkpoint(path)) is not None}
    for path in [each for each in times if exists(each + _MARK)]:
        del steps[path], times[path]
    return Paths(steps, outdated=times, last_save=max(steps.values(), default=0))
