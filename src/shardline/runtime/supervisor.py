"""How an agent knows that `shardline run` will wait for it. That adopts the orphans of its command, as agents are."""

import os
import signal
import socket

SUPERVISOR_VARIABLE = "SHARDLINE_SUPERVISOR"
END_IS_NEAR = signal.SIGURG
"""Tells an agent that its job has had SIGTERM. One that is still starting ignores it."""


def name_process(pid: int) -> str:
    """A launcher may pass its environment on to other hosts, where the number means another process."""
    return f"{socket.gethostname()}:{pid}"


def is_supervised() -> bool:
    return os.environ.get(SUPERVISOR_VARIABLE) == name_process(os.getppid())
