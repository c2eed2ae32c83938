"""Checks of a member's directory, before anything relies on it or deletes it."""

import errno
import os
import socket
import subprocess
import tempfile
import time
from collections.abc import Collection, Iterator
from contextlib import ExitStack, suppress
from pathlib import Path

from shardline import linux
from shardline.errors import InvalidInputError
from shardline.local.etcd.wal import EMPTY, read_position

_CLIENT_SOCKET, _PEER_SOCKET = TRIAL_SOCKETS = "trial-client:0", "trial-peer:0"

TRIAL_OPTIONS = f"--listen-client-urls=unix://{_CLIENT_SOCKET}", f"--listen-peer-urls=unix://{_PEER_SOCKET}"
"""With these, and without the members' certificate, etcd reads its directory but can exchange no vote with anybody."""

_TRIAL_SECONDS_MAX = 60.0
_REPLAY_SECONDS = 0.5
"""etcd answers its peers while it still applies its log, and may yet fail in that."""
_POLL_SECONDS = 0.05
_ROOM_BYTES_MIN, _NEXT_LOG_BYTES = 1 << 20, 64_000_000
"""As it starts, etcd takes the room for its next log file, unless it has left one behind."""
_FILES_IN_WORKDIR = 4


def is_fault_of_the_disk(error: OSError, workdir: Path) -> bool:
    """Other errors come from how or where the member was started, and must not count as the one bad disk."""
    if isinstance(error.filename, str | Path) and Path(error.filename).is_relative_to(workdir):
        return False
    return error.errno in (errno.EROFS, errno.EIO, errno.ENOSPC, errno.EDQUOT, errno.EUCLEAN, errno.EBADMSG)


def is_full(data_dir: Path) -> bool:
    taken = sum(path.stat().st_blocks * 512 for path in data_dir.glob("member/wal/*.tmp"))
    try:
        with tempfile.TemporaryFile(dir=data_dir) as probe:
            os.posix_fallocate(probe.fileno(), 0, _ROOM_BYTES_MIN + max(_NEXT_LOG_BYTES - taken, 0))
    except OSError as error:
        return error.errno in (errno.ENOSPC, errno.EDQUOT)
    return False


def require_usable(workdir: Path) -> None:
    """Raise OSError unless etcd could make its sockets there."""
    with ExitStack() as probes:
        for _ in range(_FILES_IN_WORKDIR):
            probes.enter_context(tempfile.NamedTemporaryFile(dir=workdir))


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
    listed, errors = set[str](), list[OSError]()
    for path in files:
        try:
            for data in _pieces(path):
                listed.update(url for url in peer_urls for end in quotes if f'"{url}{end}'.encode() in data)
                if 2 * len(listed) > len(peer_urls):
                    return
        except OSError as error:  # another file may tell
            errors.append(error)
    if errors:
        raise errors[0]
    raise InvalidInputError(
        f"{data_dir} holds an etcd that is damaged, has other members than --member names, or has no TLS between "
        "them. Nothing in it was changed. Choose another --dir. If it is this member's, and the other members "
        "accept their directories, empty only this one and start the member, which then catches up. If they all "
        "refuse theirs, stop them, empty their directories, start them, and run `shardline recover`."
    )


def _pieces(path: Path) -> Iterator[bytes]:
    """They overlap by more than a URL. A file that was mapped instead would kill the process at a bad sector."""
    with path.open("rb") as file:
        tail = b""
        while piece := file.read(1 << 20):
            yield tail + piece
            tail = piece[-1024:]


def fails_to_start(trial: subprocess.Popen[bytes], workdir: Path) -> bool:
    """Whether an etcd with `TRIAL_OPTIONS` gives up by itself. Being slow or killed says nothing against its disk."""
    deadline = time.monotonic() + _TRIAL_SECONDS_MAX
    while trial.poll() is None and not _answers_peers(workdir) and time.monotonic() < deadline:
        time.sleep(_POLL_SECONDS)
    with suppress(subprocess.TimeoutExpired):
        if trial.wait(_REPLAY_SECONDS) >= 0:
            require_usable(workdir)  # or a sound log would be given up for a fault elsewhere
            return True
    return False


def _answers_peers(workdir: Path) -> bool:
    with suppress(OSError), ExitStack() as stack:
        stack.callback(os.close, found := os.open(workdir / _PEER_SOCKET, linux.O_PATH))  # its path may be too long
        sock = stack.enter_context(socket.socket(socket.AF_UNIX))
        sock.settimeout(1)
        sock.connect(f"/proc/self/fd/{found}")
        sock.sendall(b"GET /version HTTP/1.0\r\n\r\n")
        return bool(sock.recv(1))
    return False
