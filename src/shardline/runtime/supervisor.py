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
"""Tells an agent that some supervisor has had SIGTERM. One that is still starting ignores it."""
_NOTICED = "noticed"
"""A supervisor enters this in its own roll first, since the agent may serve other jobs too."""


class Roll:
    """A file with no name, so that nothing is left of it however the supervisor ends."""

    def __init__(self) -> None:
        self._fd = linux.memfd_create(name := _name_process(os.getpid()))
        self.variables = {_VARIABLE: f"{name} /proc/{os.getpid()}/fd/{self._fd}"}

    def note_notice(self) -> None:
        _enter(self.variables[_VARIABLE], _NOTICED)

    def agents(self) -> set[int]:
        """In another PID namespace, a number means another process."""
        names = (each.partition("@") for each in os.pread(self._fd, os.fstat(self._fd).st_size, 0).decode().split())
        return {int(pid) for pid, _, namespace in names if namespace == _pid_namespace()}


def name_for_the_roll() -> str:
    return f"{os.getpid()}@{_pid_namespace()}"


def of_this_process() -> str:
    return os.environ.get(_VARIABLE, "")


def enrol(agent: str) -> None:
    _enter(of_this_process(), agent)


def has_had_notice(supervisor: str) -> bool:
    with contextlib.suppress(OSError), open(_roll_of(supervisor)) as roll:
        return _NOTICED in roll.read().split()
    return False


def _enter(supervisor: str, word: str) -> None:
    with contextlib.suppress(OSError), open(_roll_of(supervisor), "a") as roll:
        roll.write(f"{word}\n")


def _roll_of(supervisor: str) -> str:
    """Raise an OSError if there is no supervisor, or it is on another host."""
    name, _, path = supervisor.rpartition(" ")
    if os.readlink(path) != f"/memfd:{name} (deleted)":
        raise FileNotFoundError(path)
    return path


def _pid_namespace() -> str:
    with contextlib.suppress(OSError):
        return os.readlink("/proc/self/ns/pid")
    return "unknown"


def _name_process(pid: int) -> str:
    """A launcher may pass its environment on to other hosts, where the number means another process."""
    return f"{socket.gethostname()}:{pid}"


def is_supervised() -> bool:
    return of_this_process().rpartition(" ")[0] == _name_process(os.getppid())
