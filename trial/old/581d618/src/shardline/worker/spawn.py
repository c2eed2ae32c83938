"""Connects to the host's agent, and starts one if there is none."""

import errno
import os
import socket
import subprocess
import sys
import tempfile
from pathlib import Path
from urllib.parse import quote

from shardline.wire.local import LISTENER_VARIABLE, agent_address, unix_socket


def connect_to_agent(store: str, host: str, token: str) -> socket.socket:
    """Never waits for the agent: what is sent queues in the socket until it is up."""
    address = agent_address(store, host, token)
    with unix_socket() as listener:
        try:
            listener.bind(address)
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
        else:  # of all the workers that try at once, one gets here
            listener.listen(4096)
            _start_agent(listener, store, host, token)
    sock = unix_socket()
    try:
        sock.setblocking(False)
        sock.connect(address)
    except OSError:
        sock.close()
        raise
    return sock


def agent_log(host: str) -> Path:
    folder = os.environ.get("SHARDLINE_LOG_DIR") or Path(tempfile.gettempdir(), f"shardline-{os.geteuid()}")
    return Path(folder, f"agent-{quote(host, safe='')[:200]}.log")


def _start_agent(listener: socket.socket, store: str, host: str, token: str) -> None:
    command = [sys.executable, "-m", "shardline", "agent", "--store", store, "--host", host]
    environment = os.environ | {LISTENER_VARIABLE: str(listener.fileno()), "SHARDLINE_TOKEN": token}
    if search_path := os.environ.get("PYTHONPATH"):
        environment["PYTHONPATH"] = os.pathsep.join(map(os.path.abspath, search_path.split(os.pathsep)))
    with open(_open_log(agent_log(host)), "wb") as log:
        # The shell exits at once, so the agent is nobody's child and outlives whatever ends the job.
        subprocess.run(
            ["/bin/sh", "-c", '"$@" &', "sh", *command],
            env=environment,
            cwd="/",
            pass_fds=[listener.fileno()],
            start_new_session=True,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )


def _open_log(path: Path) -> int:
    try:
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        if path.parent.lstat().st_uid == os.geteuid():
            return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_NOFOLLOW, 0o600)
    except OSError:
        pass
    return os.open(os.devnull, os.O_WRONLY)  # better an agent with no log than no agent
