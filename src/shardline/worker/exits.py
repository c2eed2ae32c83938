"""Tells a program that is crashing from one that is ending, so that `close` knows whether to wait for its last save."""

import math
import sys
import threading

_FIRST_SEEN = "_shardline_first_seen"
"""Set on the exception itself. Holding on to the exception would keep its frames alive, and all of their tensors."""


def exception_on_its_way() -> BaseException | None:
    """Return the exception being handled or, under `atexit`, the one that has ended the main thread."""
    return sys.exception() or (None if threading.main_thread().is_alive() else _uncaught())


def note_exceptions_in_progress(now: float) -> None:
    """A save is beginning. If that is in an `except` or a `finally`, note that the exception came first."""
    error, seen = sys.exception() or _uncaught(), set()
    while error is not None and id(error) not in seen:
        seen.add(id(error))
        vars(error).setdefault(_FIRST_SEEN, now)
        error = error.__context__


def is_crash(error: BaseException | None, last_save_began: float) -> bool:
    """Any exception is a crash, except `sys.exit(0)` and one after which the program began a save."""
    if error is None or (isinstance(error, SystemExit) and error.code in (None, 0)):
        return False
    return bool(vars(error).get(_FIRST_SEEN, math.inf) > last_save_began)


def _uncaught() -> BaseException | None:
    return getattr(sys, "last_value", None)
