"""How an agent and `shardline run` know of each other. That adopts the orphans of its command, as agents are.

An agent that an earlier program has started is no such orphan, so its workers enter it in the supervisor's *roll*.
"""

import contextlib
import os
import signal
import socket

from shardline import linux

_VARIABLE = "SHARDLINE_SUPERVISOR"
"""The supervisor's name, and the path of its roll."""
END_IS_NEAR = signal.SIGURG
"""Tells an agent that its job has had SIGTERM. One that is still starting ignores it."""


class Roll:
    """A file with no name, so that nothing is left of it however the supervisor ends."""

    def __init__(self) -> None:
        self._fd = linux.memfd_create(name := _name_process(os.getpid()))
        self.variables = {_VARIABLE: f"{name} /proc/{os.getpid()}/fd/{self._fd}"}

    def agents(self) -> set[int]:
        """In another PID namespace, a number means another process."""
        names = (each.partition("@") for each in os.pread(self._fd, os.fstat(self._fd).st_size, 0).decode().split())
        return {int(pid) for pid, _, namespace in names if namespace == _pid_namespace()}


def name_for_the_roll() -> str:
    return f"{os.getpid()}@{_pid_namespace()}"


def enrol(agent: str) -> None:
    name, _, path = os.environ.get(_VARIABLE, "").rpartition(" ")
    with contextlib.suppress(OSError):  # There is no supervisor, or it is on another host.
        if os.readlink(path) == f"/memfd:{name} (deleted)":
            with open(path, "a") as roll:
                roll.write(f"{agent}\n")


def _pid_namespace() -> str:
    with contextlib.suppress(OSError):
        return os.readlink("/proc/self/ns/pid")
    return "unknown"


def _name_process(pid: int) -> str:
    """A launcher may pass its environment on to other hosts, where the number means another process."""
    return f"{socket.gethostname()}:{pid}"


def is_supervised() -> bool:
    return os.environ.get(_VARIABLE, "").rpartition(" ")[0] == _name_process(os.getppid())
