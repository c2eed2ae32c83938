"""The key by which a user's workers and agents know each other on one host. It lies in /dev/shm.

Epilogs and logind empty that between jobs, and a new key would lock every job out of the agents that outlive them. So
a process that finds no key first has those put theirs back. The key itself never crosses a socket.
"""

import contextlib
import os
import secrets
import socket
import stat
import tempfile
import time
from pathlib import Path

from shardline.limits import CONTROL_SECONDS, RETRY_SECONDS
from shardline.runtime.threads import start_daemon

_KEYS = Path("/dev/shm")
_KEY_BYTES = 32


def key_path() -> Path:
    return _KEYS / f"shardline-key-{os.geteuid()}"


def users_key() -> bytes:
    if not os.path.lexists(path := key_path()):
        _ask_keepers()
        _offer(secrets.token_bytes(_KEY_BYTES))
    with open(os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK), "rb") as file:
        status, key = os.fstat(file.fileno()), file.read(_KEY_BYTES)
    if status.st_uid != os.geteuid() or stat.S_IMODE(status.st_mode) & 0o077 or len(key or b"") != _KEY_BYTES:
        raise PermissionError(0, "it is not a key that only this user can open")
    return key


def keep_key(key: bytes) -> None:
    """From now on, put the key back whenever somebody calls, and then hang up."""
    listener = socket.socket(socket.AF_UNIX)
    listener.bind(f"\0{_keepers()}{secrets.token_hex(8)}")
    listener.listen(socket.SOMAXCONN)

    def serve() -> None:
        while True:
            try:
                with listener.accept()[0]:
                    _offer(key)
            except OSError:
                time.sleep(RETRY_SECONDS)

    start_daemon(serve, "shardline-key")


def _keepers() -> str:
    return f"shardline-keeper-{os.geteuid()}-"


def _ask_keepers() -> None:
    deadline, words = time.monotonic() + CONTROL_SECONDS, []
    with contextlib.suppress(OSError):
        words = Path("/proc/net/unix").read_text(errors="replace").split()
    for name in sorted({each[1:] for each in words if each.startswith(f"@{_keepers()}")}):
        with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as sock:
            sock.settimeout(max(deadline - time.monotonic(), 0))
            sock.connect(f"\0{name}")
            sock.recv(1)


def _offer(key: bytes) -> None:
    """The first key stays."""
    with tempfile.NamedTemporaryFile(dir=_KEYS, buffering=0) as new, contextlib.suppress(FileExistsError):
        new.write(key)
        os.link(new.name, key_path())
