"""A pool of threads that stays correct when the system refuses it another.

`ThreadPoolExecutor` queues a job before it starts a thread, and raises if that fails. The job then runs later, on
buffers that its caller has freed or lent to other work. It also waits for ever for a thread that dies as it starts.
"""

import _thread
import os
import queue
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import Any, ParamSpec, TypeVar

from shardline.errors import UnavailableError

T = TypeVar("T")
P = ParamSpec("P")

_FIRST_START_SECONDS, _START_SECONDS = 10.0, 0.1
"""How long to wait for a new thread to say that it runs. One that is later still joins the pool."""


class ThreadPool(ThreadPoolExecutor):
    """Threads start as they are needed, and last as long as the process. A job that gets no new one waits its turn.

    Nothing of the base class is used, but asyncio accepts no other as a loop's default executor.
    """

    def __init__(self, most: int) -> None:
        self._most = most
        self._reset()
        os.register_at_fork(after_in_child=self._reset)  # a child inherits none of the threads

    def submit(self, function: Callable[P, T], /, *arguments: P.args, **options: P.kwargs) -> Future[T]:
        """If this raises, the job never runs."""
        if self._unfinished >= self._running:
            self.grow()
        if not self._running:
            raise UnavailableError("This process cannot start a thread. It is at its limit of threads or of memory.")
        future = Future[T]()
        with self._lock:
            self._jobs.put((future, partial(function, *arguments, **options)))
            self._unfinished += 1
        return future

    def grow(self) -> None:
        """Start one more thread, if the system allows it."""
        if self._running < self._most:
            try:
                (starting := threading.Lock()).acquire()
                _thread.start_new_thread(self._work, (starting,))
            except (RuntimeError, MemoryError):
                return
            starting.acquire(timeout=_START_SECONDS if self._running else _FIRST_START_SECONDS)

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        """A loop calls this as it ends, but the pool outlives it."""

    def _reset(self) -> None:
        self._lock = threading.Lock()
        self._jobs: queue.SimpleQueue[tuple[Future[Any], Callable[[], Any]]] = queue.SimpleQueue()
        self._running = self._unfinished = 0

    def _work(self, starting: threading.Lock) -> None:
        with self._lock:
            self._running += 1
        try:
            starting.release()
            while True:
                self._run_next()
        finally:
            with self._lock:
                self._running -= 1

    def _run_next(self) -> None:
        future, job = self._jobs.get()
        report: Callable[[], None] | None = None
        if future.set_running_or_notify_cancel():
            try:
                report = partial(future.set_result, job())
            except BaseException as error:
                report = partial(future.set_exception, error)
        del job  # The caller may resize or unmap its buffers as soon as it hears.
        with self._lock:
            self._unfinished -= 1
        if report:
            report()
        del future, report  # They hold the error, whose traceback holds this frame. That cycle would keep the buffers.
