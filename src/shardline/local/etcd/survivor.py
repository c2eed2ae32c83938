"""How an empty member catches up when etcd has no leader to do that: it copies the files of the one member that runs.

rules.py says when it may. The survivor's gate answers, and only to the operator's token.
"""

import shutil
from base64 import b64decode
from pathlib import Path
from typing import Any

from shardline.catalog.gateway import Gateway, encode
from shardline.errors import UnavailableError
from shardline.local.etcd.wal import reassign
from shardline.runtime.files import sync_directory

METHOD = "shardline/files"

GREETING = "/gate"
"""The gate answers this probe itself, with the challenge. An etcd with no quorum since its start answers none."""

_PATTERNS = "snap/*.snap", "snap/*.snap.db", "snap/db", "wal/*.wal"
_PIECE_BYTES = 1 << 20


def answer(data_dir: Path, request: dict[str, Any]) -> Any:
    """Return a piece of the file that is named, or else each file's size and time of last change."""
    folder = data_dir / "member"
    files = {str(path.relative_to(folder)): path for pattern in _PATTERNS for path in folder.glob(pattern)}
    if not request:
        return {name: [path.stat().st_size, path.stat().st_mtime_ns] for name, path in files.items()}
    with files[request["name"]].open("rb") as file:
        file.seek(request["offset"])
        return encode(file.read(_PIECE_BYTES).rstrip(b"\0"))  # most of a log file is only room for later entries


def copy_survivor(gateway: Gateway, draft: Path, member_id: int) -> None:
    """Fill `draft` durably with the survivor's files as they were at one moment, and make them those of `member_id`."""
    shutil.rmtree(draft, ignore_errors=True)
    gateway.get(GREETING)
    files = gateway.call(METHOD, {})
    for name, (size, _) in files.items():
        (draft / name).parent.mkdir(parents=True, exist_ok=True)
        with (draft / name).open("wb") as file:
            file.truncate(size)
            for offset in range(0, size, _PIECE_BYTES):
                file.seek(offset)
                file.write(b64decode(gateway.call(METHOD, {"name": name, "offset": offset})))
    if gateway.call(METHOD, {}) != files:  # an etcd with no leader soon stops writing
        raise UnavailableError("The files changed while they were copied.")
    reassign(draft / "wal", member_id)
    for path in (*draft.rglob("*"), draft):
        sync_directory(path)  # it serves for a file too
