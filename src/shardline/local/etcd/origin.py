"""Whether a member's directory is intact: the very one on which etcd caught up, and not a copy that was put back.

No tool can give a copy the change time (ctime) of its original, so this finds whatever was restored file by file. It
cannot find a snapshot of the whole disk, and so rules.py relies on it only where the alternative is to stay down.
"""

import os
from contextlib import suppress
from pathlib import Path

from shardline.errors import InvalidInputError
from shardline.runtime.files import sync_directory

_ANCHOR, _MARK = "member/shardline-anchor", "member/shardline-intact"
"""The mark holds the anchor's inode number and change time."""


def require_ours(data_dir: Path) -> None:
    """A member that rejoins deletes these two folders, so a mistyped --dir must not lead to somebody else's."""
    for path in (*data_dir.glob("member/*"), *data_dir.glob("learner/*")):
        if not path.name.startswith(("snap", "wal", "member", "shardline-")):
            raise InvalidInputError(f"{data_dir} is not an etcd member's, since it has {path}. Choose another --dir.")


def mark_intact(data_dir: Path) -> None:
    """Call this only when the directory has all that its member ever acknowledged."""
    anchor = data_dir / _ANCHOR
    anchor.parent.mkdir(mode=0o700, exist_ok=True)
    _write(anchor, "")
    _write(data_dir / _MARK, _fingerprint(anchor))
    sync_directory(anchor.parent)


def unmark(data_dir: Path) -> None:
    with suppress(FileNotFoundError):
        (data_dir / _MARK).unlink()
        sync_directory((data_dir / _MARK).parent)


def unmark_if_copied(data_dir: Path) -> None:
    """Call this at each start, before anybody reads the mark or writes to the log."""
    with suppress(OSError, ValueError):
        # rsync would leave the anchor alone. But it sets the log's time of last write back, which etcd never does.
        log = max(data_dir.glob("member/wal/*.wal")).stat()
        if (data_dir / _MARK).read_text() == _fingerprint(data_dir / _ANCHOR) and log.st_mtime_ns == log.st_ctime_ns:
            return
    unmark(data_dir)


def is_intact(data_dir: Path) -> bool:
    return (data_dir / _MARK).exists()


def _fingerprint(path: Path) -> str:
    status = path.stat()
    return f"{status.st_ino} {status.st_ctime_ns}"


def _write(path: Path, text: str) -> None:
    with path.open("w") as file:
        file.write(text)
        file.flush()
        os.fsync(file.fileno())
