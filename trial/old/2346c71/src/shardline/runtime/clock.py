"""The clock, the random numbers and the blocking waits of the servers.

Coordinators, nodes and agents take these from here and never from `time`, `secrets` or `random`, so that the simulator
(tests/simulation) can run them on virtual time and replay a failure from its seed. Secrets, such as tokens and the
nonces of a handshake, do not come from here.
"""

import contextlib
import threading
import time
from contextlib import AbstractContextManager
from contextvars import ContextVar
from random import Random, SystemRandom


class Runtime:
    """The real machine. The simulator gives each of its processes a subclass."""

    random: Random = SystemRandom()

    def now(self) -> float:
        return time.monotonic()

    def calendar_time(self) -> float:
        return time.time()

    def sleep(self, seconds: float, unless: threading.Event | None) -> None:
        (unless or threading.Event()).wait(seconds)

    def lock(self) -> AbstractContextManager[object]:
        return threading.Lock()


CURRENT = ContextVar("runtime", default=Runtime())  # noqa: B039 (it has no state)


def now() -> float:
    """Seconds on this machine's monotonic clock. They mean nothing on another machine."""
    return CURRENT.get().now()


def calendar_time() -> float:
    """Seconds since 1970, for people to read. No promise may rest on them."""
    return CURRENT.get().calendar_time()


def sleep(seconds: float, unless: threading.Event | None = None) -> None:
    """Block this thread, which must not be the event loop's. Setting `unless` may end the sleep early."""
    CURRENT.get().sleep(seconds, unless)


def lock() -> AbstractContextManager[object]:
    """A lock that a thread may hold while it waits for a disk or for the catalog."""
    return CURRENT.get().lock()


def random() -> Random:
    return CURRENT.get().random


def new_id() -> int:
    """A random number that fits a signed 64-bit integer."""
    return random().getrandbits(63)


def new_name(size: int) -> str:
    """`size` random bytes, in hexadecimal."""
    return random().randbytes(size).hex()


_last_offset = 0.0


def monotonic_offset() -> float:
    """How far this process's monotonic clock is ahead of its machine's. A time namespace can shift it."""
    global _last_offset
    with contextlib.suppress(OSError, ValueError), open("/proc/self/timens_offsets") as file:
        _, seconds, nanoseconds = file.readline().split()
        _last_offset = int(seconds) + int(nanoseconds) / 1e9
    return _last_offset
