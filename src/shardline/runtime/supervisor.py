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
        return set(map(int, os.pread(self._fd, os.fstat(self._fd).st_size, 0).split()))


def enrol(agent: int) -> None:
    name, _, path = os.environ.get(_VARIABLE, "").rpartition(" ")
    with contextlib.suppress(OSError):  # There is no supervisor, or it is on another host.
        if os.readlink(path) == f"/memfd:{name} (deleted)":
            with open(path, "ab") as roll:
                roll.write(b"%d\n" % agent)


def _name_process(pid: int) -> str:
    """A launcher may pass its environment on to other hosts, where the number means another process."""
    return f"{socket.gethostname()}:{pid}"


def is_supervised() -> bool:
    return os.environ.get(_VARIABLE, "").rpartition(" ")[0] == _name_process(os.getppid())
