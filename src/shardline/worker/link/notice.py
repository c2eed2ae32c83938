"""Keeps a worker's process alive after SIGTERM, since a scheduler kills the host's agent once the job has exited.

The program stops at the signal, as it would have. The handler, in native/notice.c, sends `Dying` to each agent that may
not outlive the job, and dies of the signal once they have hung up. Python does not know of it, so `signal.getsignal`
still gives the default, and a handler that the program installs replaces it. See journal/outliving-the-notice.md.
"""

import ctypes
import socket
from functools import cache

import msgspec

from shardline.limits import NOTICE_SECONDS
from shardline.native.library import kernels
from shardline.protocol.agent_api import Dying
from shardline.runtime.ties import WARNING

_native = ctypes.PyDLL(kernels._name)
"""Its calls keep the GIL, so Python cannot install a handler between their look at the old one and their change."""


def set_awaited(sock: socket.socket, is_awaited: bool) -> None:
    """Say whether SIGTERM waits for the agent at the other end. It must not once the socket is closed."""
    _set_terms()
    _native.set_awaited_on_notice(sock.fileno(), is_awaited)


def renew_handler() -> None:
    """A program that has had a handler for a while puts back what Python knows of, which is the default."""
    _native.renew_notice_handler()


@cache
def _set_terms() -> None:
    packet = msgspec.msgpack.encode(Dying())
    _native.set_notice_terms(packet, len(packet), WARNING.encode(), int(NOTICE_SECONDS * 1000))
