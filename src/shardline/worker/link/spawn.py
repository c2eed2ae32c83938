"""Connects to the host's agent, and starts one if there is none."""

import contextlib
import errno
import fcntl
import os
import select
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from urllib.parse import quote

from shardline.errors import InvalidInputError
from shardline.limits import RETRY_SECONDS
from shardline.rpc import host_proof
from shardline.rpc.auth.tls import tls_environment
from shardline.rpc.host_address import describe_nearest_service, service_address
from shardline.rpc.host_channel import LISTENER_VARIABLE, agent_address, unix_socket
from shardline.rpc.host_token import absolute_paths, token_variable
from shardline.worker.logs import log

# With this, workers never start an agent that would die with their job. It is off because a host without the service
# could then not save. Turn it on wherever the agent is a service. Its gain was not measured. See
# journal/service-agent.md.
REQUIRE_SERVICE_VARIABLE = "SHARDLINE_REQUIRE_SERVICE"
_YES, _NO = ("1", "true", "yes", "on"), ("", "0", "false", "no", "off")
_SERVICE_SECONDS = 30.0
"""How long a worker that requires the service agent waits for it to restart."""
_STARTS_MAX = 3
_NO_LOG = "The agent has no log. Set SHARDLINE_LOG_DIR to a folder that it can write."
_OWN_AGENT = (
    "So this worker starts an agent of its own. A scheduler kills that one with the job, and the save that it is "
    f"uploading then fails. Set {REQUIRE_SERVICE_VARIABLE}=1 to forbid this."
)

_sockets: set[socket.socket] = set()
_no_fork = threading.RLock()
"""A fork waits for this. Nothing may be logged under it, since a fork takes the locks of `logging` too."""


class AgentFinder:
    """Makes one worker's connections to its agent, and knows why they fail."""

    def __init__(self, store: str, host: str, token: str) -> None:
        self.trouble = ""
        """Why this worker has no agent, if that is known."""
        self.is_hopeless = False
        """Whether the trouble has lasted so long that calls should fail at once. An agent's greeting resets it."""
        self._agent = store, host, token
        self._host = host
        self._requires_service = _requires_service()
        self._had_service = self._is_greeted = False
        self._failures, self._lost_at = 0, time.monotonic()

    @contextlib.contextmanager
    def connect(self) -> Iterator[socket.socket]:
        """Never waits for the agent: what is sent queues in the socket until it is up."""
        address = (service_address if self._requires_service else agent_address)(*self._agent)
        if not self._requires_service:
            self._start_if_absent(address)
        with _private_socket() as sock:
            sock.setblocking(False)
            host_proof.connect(sock, address)
            yield sock

    def exchange_proofs(self, sock: socket.socket, is_closed: Callable[[], bool]) -> None:
        """Call this before sending anything. Only an agent in another PID namespace is waited for."""
        token = self._agent[2]
        if not host_proof.could_read_our_token(sock):
            (readable := select.poll()).register(sock, select.POLLIN)
            while not readable.poll(RETRY_SECONDS * 1000):
                if is_closed():
                    raise ConnectionAbortedError("the worker has closed")
            host_proof.check_agent(sock, token)
        host_proof.prove_to_agent(sock, token)

    def greeted(self, is_service: bool) -> None:
        self._is_greeted, self._had_service = True, is_service
        self.trouble, self.is_hopeless, self._failures = "", False, 0

    def lost(self, error: Exception) -> None:
        """A connection has ended with this error, or could not be made."""
        if self._is_greeted:
            self._is_greeted, self._lost_at = False, time.monotonic()
            return
        was_known = bool(self.trouble)
        if self._requires_service:
            self.trouble = self._why_no_service()
            self.is_hopeless = time.monotonic() - self._lost_at > _SERVICE_SECONDS
        elif not isinstance(error, ConnectionRefusedError | BlockingIOError):  # as while another worker starts one
            self._failures += 1
            if self._failures >= _STARTS_MAX:
                cause = _last_words(self._host) if isinstance(error, ConnectionError) else f"{error}."
                self.trouble, self.is_hopeless = f"The agent of host {self._host!r} fails as it starts. {cause}", True
        if self.trouble and not was_known:
            log.warning("%s", self.trouble)

    def where_to_look(self) -> str:
        if self._had_service or self._requires_service:
            return "See the log of the host's service agent."
        return f"See {path}." if (path := agent_log(self._host)) else _NO_LOG

    def _start_if_absent(self, address: str) -> None:
        with _private_socket() as listener:
            try:
                listener.bind(address)
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
                return
            listener.listen(4096)  # only the one worker whose `bind` succeeded gets here
            if not self._failures:
                gone = "The host's service agent has gone, and takes over again when it is back."
                if why := gone if self._had_service else describe_nearest_service(*self._agent):
                    log.warning("%s %s", why, _OWN_AGENT)
            _start_agent(listener, *self._agent)

    def _why_no_service(self) -> str:
        advice = "Start `shardline agent --stay` with this worker's user, network namespace, store and token."
        return (
            f"{REQUIRE_SERVICE_VARIABLE} is set, and no service agent answers for host {self._host!r}. "
            f"{describe_nearest_service(*self._agent) or advice}"
        )


def agent_log(host: str) -> Path | None:
    """Return None if there is nowhere to log, as in a container whose file systems are all read-only."""
    try:
        folder = os.environ.get("SHARDLINE_LOG_DIR") or Path(tempfile.gettempdir(), f"shardline-{os.geteuid()}")
    except FileNotFoundError:
        return None
    return Path(folder, f"agent-{quote(host, safe='')[:200]}.log")


@contextlib.contextmanager
def _private_socket() -> Iterator[socket.socket]:
    """A socket that no forked child keeps, such as a data loader's.

    With the connection, the agent would not see the trainer die. With the listener, no dead agent could be replaced.
    """
    with _no_fork:
        _sockets.add(sock := unix_socket())
    try:
        yield sock
    finally:
        with _no_fork:
            _sockets.discard(sock)
            sock.close()


def _let_go_in_child() -> None:
    while _sockets:
        _sockets.pop().close()
    _no_fork.release()


os.register_at_fork(before=_no_fork.acquire, after_in_parent=_no_fork.release, after_in_child=_let_go_in_child)


def _requires_service() -> bool:
    value = os.environ.get(REQUIRE_SERVICE_VARIABLE, "")
    if value.lower() not in _YES + _NO:
        raise InvalidInputError(f"{REQUIRE_SERVICE_VARIABLE} must be 1 or 0, and is {value!r}.")
    return value.lower() in _YES


def _last_words(host: str) -> str:
    if path := agent_log(host):
        with contextlib.suppress(OSError), open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as file:
            file.seek(max(file.seek(0, os.SEEK_END) - 2048, 0))
            lines = [line.strip("│╭╮╰╯─ ") for line in file.read().decode(errors="replace").splitlines()]
            return f"{path} ends with: {' '.join([line for line in lines if line][-2:])}"
    return _NO_LOG


def _start_agent(listener: socket.socket, store: str, host: str, token: str) -> None:
    command = [sys.executable, "-m", "shardline", "agent", "--store", store, "--host", host]
    environment = os.environ | tls_environment() | absolute_paths() | {token_variable(store): token}
    if search_path := os.environ.get("PYTHONPATH"):
        environment["PYTHONPATH"] = os.pathsep.join(map(os.path.abspath, search_path.split(os.pathsep)))
    with (
        open(_open_log(agent_log(host)), "wb") as output,
        _no_fork,  # a child would keep `run`'s pipe open
        # In a program that has closed its standard input or output, the listener may have one of their numbers.
        socket.socket(fileno=fcntl.fcntl(listener, fcntl.F_DUPFD_CLOEXEC, 3)) as passed,
    ):
        # The shell exits at once, so the agent is nobody's child and outlives whatever ends the job.
        subprocess.run(
            ["/bin/sh", "-c", '"$@" &', "sh", *command],
            env=environment | {LISTENER_VARIABLE: str(passed.fileno())},
            cwd="/",
            pass_fds=[passed.fileno()],
            start_new_session=True,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
        )


def _open_log(path: Path | None) -> int:
    if path:
        with contextlib.suppress(OSError):
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            if path.parent.lstat().st_uid == os.geteuid():
                return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_NOFOLLOW, 0o600)
    return os.open(os.devnull, os.O_WRONLY)  # better an agent with no log than no agent
