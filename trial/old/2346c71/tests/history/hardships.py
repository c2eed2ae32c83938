"""Faults that leave a process running, but make its system calls fail, hang or end early."""

import contextlib
import fcntl
import os
import resource
import signal
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from history.roles import send

INTERRUPTION = signal.SIGWINCH
"""Workers have a handler for it, and any other process ignores it."""
_LEASES_MAX = 500


@contextlib.contextmanager
def limited(pids: Iterable[int], limit: int) -> Iterator[None]:
    """The processes keep what they have of a resource, and get no more. With no address space, no thread starts."""
    before = {}
    for pid in pids:
        with contextlib.suppress(ProcessLookupError, FileNotFoundError):
            before[pid] = resource.prlimit(pid, limit)
            resource.prlimit(pid, limit, (_in_use(pid, limit), before[pid][1]))
    try:
        yield
    finally:
        for pid, limits in before.items():
            with contextlib.suppress(ProcessLookupError):
                resource.prlimit(pid, limit, limits)


def _in_use(pid: int, limit: int) -> int:
    """A limit of no descriptors at all would also fail every `poll`, which no real shortage does."""
    if limit == resource.RLIMIT_NOFILE:
        return len(os.listdir(f"/proc/{pid}/fd"))
    return int(Path(f"/proc/{pid}/statm").read_text().split()[0]) * resource.getpagesize()


def hang(find: Callable[[], Iterable[Path]], seconds: float) -> None:
    """Whoever opens one of these files meanwhile waits in the kernel. A file that is open already is spared."""
    end, leased = time.monotonic() + seconds, set[Path]()
    with contextlib.ExitStack() as leases:
        while time.monotonic() < end:
            for path in sorted(set(find()) - leased)[: _LEASES_MAX - len(leased)]:
                with contextlib.suppress(FileNotFoundError, BlockingIOError), contextlib.ExitStack() as attempt:
                    attempt.callback(os.close, descriptor := os.open(path, os.O_RDONLY | os.O_NONBLOCK))
                    fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGURG)  # the default, SIGIO, would end us
                    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
                    leases.push(attempt.pop_all())
                    leased.add(path)
            time.sleep(0.05)


def interrupt(find: Callable[[], list[int]], seconds: float) -> None:
    """A handler runs in the middle of whatever these workers are calling, about a hundred times a second."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        pids = find()
        for _ in range(20):
            send(pids, INTERRUPTION)
            time.sleep(0.01)
