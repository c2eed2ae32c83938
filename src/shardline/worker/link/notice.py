"""Keeps a worker's process alive after SIGTERM, since a scheduler kills the host's agent once the job has exited.

The program stops at the signal, as it would have. The handler, in native/notice.c, sends `Dying` to each agent that may
not outlive the job, and dies of the signal once they have hung up. Python does not know of it, so `signal.getsignal`
still gives the default, and a handler that the program installs replaces it. See journal/outliving-the-notice.md.

Where ranks overwrite staged snapshots, the handler first sends `Paused`, to any kind of agent, and returns if the job
needs this rank for one more snapshot. See journal/a-whole-snapshot-at-notice.md.
"""

import atexit
import ctypes
import socket
from functools import cache

import msgspec

from shardline.limits import NOTICE_SECONDS
from shardline.native.library import kernels
from shardline.protocol.agent_api import Dying, Paused
from shardline.runtime.ties import WARNING

_native = ctypes.PyDLL(kernels._name)
"""Its calls keep the GIL, so Python cannot install a handler between their look at the old one and their change."""


def set_awaited(sock: socket.socket, is_awaited: bool) -> None:
    """Say whether SIGTERM waits for the agent at the other end. It must not once the socket is closed."""
    _set_terms()
    _native.set_awaited_on_notice(sock.fileno(), is_awaited)


def set_pausing(sock: socket.socket, is_pausing: bool) -> None:
    """Say whether SIGTERM first asks the agent at the other end. It asks only the last of which that was said."""
    _set_terms()
    _native.set_pausing_on_notice(sock.fileno(), is_pausing)


@atexit.register
def die_if_noticed() -> None:
    """A program that has gone on after SIGTERM may crash or end. It must still wait, and die of the signal."""
    _native.die_if_noticed()


def renew_handler() -> None:
    """A program that has had a handler for a while puts back what Python knows of, which is the default."""
    _native.renew_notice_handler()


@cache
def _set_terms() -> None:
    dying, paused = map(msgspec.msgpack.encode, (Dying(), Paused()))
    _native.set_notice_terms(dying, len(dying), paused, len(paused), WARNING.encode(), int(NOTICE_SECONDS * 1000))
