"""Checks of a member's directory, before anything relies on it or deletes it."""

import errno
import mmap
import os
import socket
import subprocess
import tempfile
import time
from collections.abc import Collection
from contextlib import ExitStack, suppress
from pathlib import Path

from shardline.errors import InvalidInputError
from shardline.local.etcd.wal import EMPTY, read_position

_CLIENT_SOCKET, _PEER_SOCKET = TRIAL_SOCKETS = "trial-client:0", "trial-peer:0"

TRIAL_OPTIONS = f"--listen-client-urls=unix://{_CLIENT_SOCKET}", f"--listen-peer-urls=unix://{_PEER_SOCKET}"
"""With these, and without the members' certificate, etcd reads its directory but can exchange no vote with anybody."""

_TRIAL_SECONDS_MAX = 60.0
_REPLAY_SECONDS = 0.5
"""etcd answers its peers while it still applies its log, and may yet fail in that."""
_POLL_SECONDS = 0.05
_ROOM_BYTES_MIN = 1 << 20


def is_fault_of_the_disk(error: OSError) -> bool:
    """Other errors come from how the member was started, and must not count as the one bad disk."""
    return error.errno in (errno.EROFS, errno.EIO, errno.ENOSPC, errno.EDQUOT, errno.EUCLEAN, errno.EBADMSG)


def is_full(data_dir: Path) -> bool:
    try:
        with tempfile.TemporaryFile(dir=data_dir) as probe:
            os.posix_fallocate(probe.fileno(), 0, _ROOM_BYTES_MIN)
    except OSError as error:
        return error.errno in (errno.ENOSPC, errno.EDQUOT)
    return False


def require_ours(data_dir: Path, peer_urls: Collection[str]) -> None:
    """A member that rejoins deletes these two folders, so a mistyped --dir must not lead to somebody else's."""
    for path in (*data_dir.glob("member/*"), *data_dir.glob("learner/*")):
        if not path.name.startswith(("snap", "wal", "member", "shardline-")):
            raise InvalidInputError(f"{data_dir} is not an etcd member's, since it has {path}. Choose another --dir.")
    if read_position(data_dir) == EMPTY:
        return
    # Every etcd has the same files. But they list its members, or all but one that was rejoining.
    files = [*data_dir.glob("member/snap/*.snap"), *data_dir.glob("member/wal/*.wal"), *data_dir.glob("member/snap/db")]
    quotes = '"', '\\"'  # a .snap file has them as JSON within JSON, and may be the only one that has them
    listed = [url for url in peer_urls if any(_contains(path, f'"{url}{end}') for path in files for end in quotes)]
    if 2 * len(listed) <= len(peer_urls):
        raise InvalidInputError(
            f"{data_dir} holds an etcd that is damaged, has other members than --member names, or has no TLS between "
            "them. Nothing in it was changed. Choose another --dir. If it is this member's, and the other members "
            "accept their directories, empty only this one and start the member, which then catches up. If they all "
            "refuse theirs, stop them, empty their directories, start them, and run `shardline recover`."
        )


def _contains(path: Path, text: str) -> bool:
    if not path.stat().st_size:
        return False
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data:
        return data.find(text.encode()) >= 0


def fails_to_start(trial: subprocess.Popen[bytes], workdir: Path) -> bool:
    """Whether an etcd with `TRIAL_OPTIONS` gives up by itself. Being slow or killed says nothing against its disk."""
    deadline = time.monotonic() + _TRIAL_SECONDS_MAX
    while trial.poll() is None and not _answers_peers(workdir) and time.monotonic() < deadline:
        time.sleep(_POLL_SECONDS)
    with suppress(subprocess.TimeoutExpired):
        return trial.wait(_REPLAY_SECONDS) >= 0
    return False


def _answers_peers(workdir: Path) -> bool:
    with suppress(OSError), ExitStack() as stack:
        stack.callback(os.close, found := os.open(workdir / _PEER_SOCKET, os.O_PATH))  # its path may be too long
        sock = stack.enter_context(socket.socket(socket.AF_UNIX))
        sock.settimeout(1)
        sock.connect(f"/proc/self/fd/{found}")
        sock.sendall(b"GET /version HTTP/1.0\r\n\r\n")
        return bool(sock.recv(1))
    return False
