"""Keeps a process from exiting before its host's work is safe, since a scheduler then kills the host's agent.

A *tie* is a socket whose other end the agent has. The process writes to it as it exits, and the agent hangs up once
nothing would be lost. Until then it writes a byte now and then while a commit is under way. Under torchrun the ties are
the launcher's, so workers may die at once, and a restart of them waits for nothing. See
journal/outliving-the-notice.md.
"""

import atexit
import contextlib
import os
import selectors
import signal
import socket
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from typing import NoReturn

from shardline.limits import NOTICE_SECONDS

WARNING = (
    "shardline: This host's newest snapshot is not committed, and is lost if its agent ends with the job. To wait "
    "for all of `save_deadline` even while the store is out, start the job with `shardline run`.\n"
)
_VARIABLE = "SHARDLINE_LAUNCHER"
_OF_A_WORKER = "TORCHELASTIC_RUN_ID"

_own: list[socket.socket] = []
os.register_at_fork(after_in_child=_own.clear)


def plug_into_torchrun() -> Callable[[object], NoReturn]:
    """Torch calls this entry point in each process that imports its launcher, and offers no other that it always calls.

    It expects a backend for the rendezvous in return.
    """
    is_torchrun = {"torchrun", "torch.distributed.run"} & set(map(os.path.basename, sys.orig_argv[1:]))
    if is_torchrun and _OF_A_WORKER not in os.environ:
        with contextlib.suppress(OSError):  # The workers then wait themselves.
            listener = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
            listener.bind("\0" + (name := f"shardline-launcher-{os.urandom(8).hex()}"))
            listener.listen(4096)
            os.environ[_VARIABLE] = name
            os.register_at_fork(after_in_child=listener.close)
            atexit.register(_await_agents, _accept_all(listener))
    return _refuse_rendezvous


def to_launcher() -> socket.socket | None:
    """Return the agent's end of a new tie, if this worker's launcher waits for those."""
    if _OF_A_WORKER in os.environ and (name := os.environ.get(_VARIABLE)):
        with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as tie:
            tie.setblocking(False)
            tie.connect("\0" + name)
            return tie.dup() if _is_of_our_user(tie) else None
    return None


def to_this_process() -> socket.socket:
    """Return the agent's end of a new tie."""
    with contextlib.suppress(IndexError):
        for _ in range(len(_own)):  # Ranks may be threads, so each takes a tie out before it looks at it.
            if _has_hung_up(tie := _own.pop(0)):
                tie.close()
            else:
                _own.append(tie)
    ours, theirs = socket.socketpair()
    ours.setblocking(False)
    _own.append(ours)
    return theirs


def await_own_agents() -> None:
    _await_agents(_own)


def _await_agents(ties: Iterable[socket.socket]) -> None:
    if not (waiting := [each for each in ties if not _has_hung_up(each)]):
        return
    # A scheduler may repeat its signal, and the handler would raise. Ctrl-C still ends the wait.
    handlers = signal.signal(signal.SIGTERM, signal.SIG_IGN), signal.signal(signal.SIGINT, signal.SIG_DFL)
    with selectors.PollSelector() as selector:
        for tie in waiting:
            selector.register(tie, selectors.EVENT_READ, tie)
            with contextlib.suppress(OSError):
                tie.send(b".", socket.MSG_NOSIGNAL)
        deadline = time.monotonic() + NOTICE_SECONDS
        while selector.get_map() and (left := deadline - time.monotonic()) > 0:
            for key, _ in selector.select(left):
                if _has_hung_up(key.data):
                    selector.unregister(key.data)
                else:
                    deadline = time.monotonic() + NOTICE_SECONDS
        if selector.get_map():
            sys.stderr.write(WARNING)
    for number, handler in zip((signal.SIGTERM, signal.SIGINT), handlers, strict=True):
        signal.signal(number, handler or signal.SIG_DFL)


def _accept_all(listener: socket.socket) -> Iterator[socket.socket]:
    with contextlib.suppress(OSError):
        while True:
            if _is_of_our_user(tie := listener.accept()[0]):
                tie.setblocking(False)
                yield tie


def _is_of_our_user(tie: socket.socket) -> bool:
    return memoryview(tie.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)).cast("I")[1] == os.geteuid()


def _has_hung_up(tie: socket.socket) -> bool:
    try:
        return not tie.recv(1)
    except OSError as error:
        return not isinstance(error, BlockingIOError)


def _refuse_rendezvous(_: object) -> NoReturn:
    raise ValueError("Shardline is no backend for a rendezvous. Use c10d.")
