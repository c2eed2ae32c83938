"""Has a worker's agents hear of SIGTERM in time, since a scheduler kills them once the job has exited.

A program with no handler stops at the signal, as it would have. Ours, in native/notice.c, sends `Dying` to each agent
that may not outlive the job, and dies of the signal once they have hung up. See journal/outliving-the-notice.md.

Before a handler of the program's or of a library's, ours sends `Noticed` and calls that one at once. Python knows of
neither, so `signal.getsignal` gives what it would have. A new handler replaces ours until `renew_handler` is called.

Where ranks overwrite staged snapshots, the handler first sends `Paused`, to any kind of agent, and returns if the job
needs this rank for one more snapshot. See journal/a-whole-snapshot-at-notice.md.
"""

import atexit
import ctypes
import signal
import socket
from functools import cache

import msgspec

from shardline.limits import NOTICE_SECONDS
from shardline.native.library import kernels
from shardline.protocol.agent_api import Dying, Noticed, Paused, Tie
from shardline.runtime import ties

_native = ctypes.PyDLL(kernels._name)
"""Its calls keep the GIL, so Python cannot install a handler between their look at the old one and their change."""


def add_writers(change: int) -> None:
    """Count a Checkpointer that writes as it opens, and take it off as it closes."""
    _set_terms()
    _native.add_writers(change)


def count_notices() -> int:
    """How often SIGTERM has come to a handler of the program's while some writer was open."""
    return int(_native.count_notices())


def set_told(sock: socket.socket, is_told: bool) -> None:
    """Say whether the agent at the other end hears of a SIGTERM that the program handles."""
    _native.set_told_of_notice(sock.fileno(), is_told)


def set_awaited(sock: socket.socket, is_awaited: bool) -> None:
    """Say whether SIGTERM waits for the agent at the other end. It must not once the socket is closed."""
    _native.set_awaited_on_notice(sock.fileno(), is_awaited)


def set_pausing(sock: socket.socket, is_pausing: bool) -> None:
    """Say whether SIGTERM first asks the agent at the other end. It asks only the last of which that was said."""
    _native.set_pausing_on_notice(sock.fileno(), is_pausing)


@atexit.register
def _await_agents() -> None:
    """If the program handles SIGTERM, any exit may be its answer to the scheduler's notice."""
    if count_notices() or callable(signal.getsignal(signal.SIGTERM)):
        ties.await_own_agents()


@atexit.register
def die_if_noticed() -> None:
    """A program that has gone on after SIGTERM may crash or end. It must still wait, and die of the signal."""
    _native.die_if_noticed()


def renew_handler() -> None:
    """The program may install a handler at any time, or put back what Python knows of, which is the default."""
    _native.renew_notice_handler()


@cache
def _set_terms() -> None:
    for number, packet in enumerate(map(msgspec.msgpack.encode, (Dying(), Paused(), Noticed(), Tie()))):
        _native.set_notice_packet(number, packet, len(packet))
    _native.set_notice_terms(ties.WARNING.encode(), int(NOTICE_SECONDS * 1000))
