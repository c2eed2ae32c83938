"""What lies at a path: one of Lightning's own checkpoints, or a pointer, which is a small file that names a step.

Lightning looks at the files to find "last" and "hpc", and to choose a name that is free.
"""

import json
import os
import warnings
from pathlib import Path
from typing import NamedTuple

from lightning.fabric.strategies.fsdp import _is_sharded_checkpoint
from lightning.fabric.utilities.cloud_io import get_filesystem

_HEADING = b"Shardline has this checkpoint. Give its path as `ckpt_path` to a Trainer with one of its strategies.\n"


class Pointer(NamedTuple):
    run: str
    step: int
    path: str
    """Where it was written. A copy keeps that, and so goes on naming the same step."""


def own_path(path: object) -> str:
    """One spelling for each path. A save or a removal concerns a link itself, and not what it leads to."""
    folder, name = os.path.split(os.path.normpath(os.path.expanduser(str(path))))
    return str(path) if "://" in str(path) else os.path.join(os.path.realpath(folder), name)


def real_path(path: object) -> str:
    return str(path) if "://" in str(path) else os.path.realpath(own_path(path))


def exists(path: str) -> bool:
    return bool(get_filesystem(path).exists(path))


def pointer_at(path: str) -> Pointer | None:
    if not (files := get_filesystem(path)).isfile(path):
        return None
    with files.open(path, "rb") as file:
        return Pointer(**json.load(file)) if file.read(len(_HEADING)) == _HEADING else None


def time_of_checkpoint(path: str) -> float | None:
    """Return when Lightning's own checkpoint at the path was modified, or None if there is none."""
    files = get_filesystem(path)
    is_checkpoint = _is_sharded_checkpoint(Path(path)) or (files.isfile(path) and not pointer_at(path))
    return files.modified(path).timestamp() if is_checkpoint else None


def write_pointer(pointer: Pointer) -> None:
    """Replace what is at the path. The run's table knows the path too, so a job needs no folder that it may write."""
    files, (folder, name) = get_filesystem(path := pointer.path), os.path.split(path)
    try:
        files.makedirs(folder, exist_ok=True)
        files.pipe_file(new := f"{folder}/.{name}.new", _HEADING + json.dumps(pointer._asdict()).encode() + b"\n")
        if _is_sharded_checkpoint(Path(path)):
            files.rm(path, recursive=True)
        (files.mv if "://" in path else os.replace)(new, path)
    except OSError as error:
        warnings.warn(
            f"No file can be written in {folder} ({error.strerror}). The store has the checkpoint, but Lightning will "
            'not find it as "last", and may save another under its name.',
            stacklevel=1,
        )
