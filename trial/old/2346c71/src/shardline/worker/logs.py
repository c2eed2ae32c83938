"""The worker's log, which never holds up a thread that a signal handler may be waiting for.

A handler that has interrupted the program in `logging` keeps that module's lock until it returns. If the thread that
hears outcomes waited for the lock, the handler's `commit` would never hear its own.
"""

import functools
import logging
import os
import sys
import threading
from typing import Any

from shardline.worker.copy_thread import CopyThread, Latch

_WAIT_SECONDS = 1.0
"""Other threads wait this long for their line, so that it usually precedes the outcome that it speaks of."""
_BACKLOG_MAX = 4096


class _Writer:
    def __init__(self) -> None:
        self._thread = CopyThread("shardline-log")
        self._backlog: list[Latch] = []
        self._late: Latch | None = None

    def write(self, line: functools.partial[None]) -> None:
        def run() -> None:
            try:
                line()
            except Exception:  # a filter of the program's has raised, and this thread must go on
                sys.excepthook(*sys.exc_info())
            self._backlog.remove(written)
            written.set()

        if len(self._backlog) < _BACKLOG_MAX:
            self._backlog.append(written := Latch())
            self._thread.run(run)
            if (self._late is None or self._late.is_set) and not written.wait(_WAIT_SECONDS):
                self._late = written


_writer = functools.cache(_Writer)
os.register_at_fork(after_in_child=_writer.cache_clear)


class _Log(logging.LoggerAdapter[logging.Logger]):
    def log(self, level: int, msg: object, *args: object, **kwargs: Any) -> None:
        if kwargs.get("exc_info") is True:
            kwargs["exc_info"] = sys.exception()
        line = functools.partial(self.logger.log, level, msg, *args, **kwargs)
        try:
            writer = None if threading.current_thread() is threading.main_thread() else _writer()
        except RuntimeError:  # the process can start no thread
            writer = None
        writer.write(line) if writer else line()


log = _Log(logging.getLogger("shardline"))
