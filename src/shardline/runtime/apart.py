"""Runs a long computation in a process of its own.

On a thread, its Python code would make the event loop wait for the GIL after every system call, and its memory would
stay with the server. Only this program's own objects are pickled, between the server and its child.
"""

import ctypes
import gc
import os
import pickle
import signal
import subprocess
import sys
from collections.abc import Callable
from typing import TypeVar

from shardline.errors import ShardlineError, UnavailableError

T = TypeVar("T")

_CHILD = f"import pickle, sys; sys.path[:] = pickle.load(sys.stdin.buffer); from {__name__} import serve; serve()"
_SET_PARENT_DEATH_SIGNAL = 1
_TRIM_THRESHOLD, _MAPPINGS_MAX = -1, -4


def call_apart(function: Callable[..., T], *arguments: object) -> T:
    """Block until a new process has called the function. Return or raise as that has."""
    with subprocess.Popen([sys.executable, "-P", "-c", _CHILD], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
        assert child.stdin and child.stdout
        try:
            with child.stdin:
                pickle.dump(sys.path, child.stdin)
                pickle.dump((function, arguments), child.stdin, pickle.HIGHEST_PROTOCOL)
            result: T | ShardlineError = pickle.load(child.stdout)
        except (BrokenPipeError, EOFError, pickle.UnpicklingError):
            raise UnavailableError(
                f"The process in which the leader plans has ended with status {child.wait()}. Its machine may be short "
                "of memory. See the leader's log."
            ) from None
    if isinstance(result, ShardlineError):
        raise result
    return result


def serve() -> None:
    libc = ctypes.CDLL(None)
    libc.prctl(_SET_PARENT_DEATH_SIGNAL, signal.SIGKILL)
    # Each large array would otherwise get fresh pages from the kernel, and give them back.
    libc.mallopt(_MAPPINGS_MAX, 0)
    libc.mallopt(_TRIM_THRESHOLD, -1)
    gc.disable()
    function, arguments = pickle.load(sys.stdin.buffer)
    try:
        result = function(*arguments)
    except ShardlineError as error:
        result = error
    pickle.dump(result, sys.stdout.buffer, pickle.HIGHEST_PROTOCOL)
    sys.stdout.flush()
    os._exit(0)  # freeing millions of objects would take a second
