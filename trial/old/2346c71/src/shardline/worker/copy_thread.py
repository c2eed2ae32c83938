"""A thread for work that a signal handler or Ctrl-C must not cut short. Python runs handlers in the main thread.

A handler can still interrupt the caller as it hands work over or waits for it, so each of those is a single call into
C. `Event` and `ThreadPoolExecutor` would not do, since an interrupt inside them can leave their lock held.

A handler may call the Checkpointer between any two instructions of another call. Three rules make that safe:

1. What changes the protocol's state or an arena runs through `CopyThread.call`, where no handler can land.
2. The main thread keeps only caches that are replaced and never changed, and a call reads each of them once.
3. No other thread waits long for anything that the main thread may hold. So they use `Latch`, and log through logs.py.
"""

import contextlib
import queue
import threading
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


class Latch:
    """An event that stays set. Each waiter has a lock of its own, so one that is interrupted holds up nobody."""

    def __init__(self) -> None:
        self.is_set = False
        self._waiters: list[threading.Lock] = []

    def set(self) -> None:
        self.is_set = True
        for waiter in self._waiters.copy():
            with contextlib.suppress(RuntimeError):  # it was set before
                waiter.release()

    def wait(self, timeout: float | None = None) -> bool:
        (waiter := threading.Lock()).acquire()
        self._waiters.append(waiter)
        try:
            if not self.is_set:
                waiter.acquire(timeout=-1 if timeout is None else min(max(timeout, 0), threading.TIMEOUT_MAX))
        finally:
            self._waiters.remove(waiter)
        return self.is_set


class CopyThread:
    """Jobs run in order. They must not raise, and must be safe to run twice."""

    def __init__(self, name: str = "shardline-copy") -> None:
        self._jobs: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self._is_closed = False
        threading.Thread(target=self._work, name=name, daemon=True).start()

    def run(self, job: Callable[[], None]) -> None:
        self._jobs.put(job)
        if self._is_closed:  # a signal handler has closed the thread, which may never get to the job
            job()

    def call(self, job: Callable[[], T]) -> T:
        """Run the job once, where no signal handler can land in it, and return or raise as it does."""
        if threading.current_thread() is not threading.main_thread():
            return job()
        runner, finished, results, errors = threading.Lock(), Latch(), list[T](), list[BaseException]()

        def run() -> None:
            if runner.acquire(blocking=False):
                try:
                    results.append(job())
                except BaseException as error:
                    errors.append(error)
                finished.set()

        self._jobs.put(run)
        if self._is_closed:
            run()
        finished.wait()
        if errors:
            raise errors.pop()
        return results[0]

    def finish(self) -> None:
        """Wait for the jobs so far."""
        finished = Latch()
        self._jobs.put(finished.set)
        if not self._is_closed:
            finished.wait()

    def close(self) -> None:
        self._is_closed = True
        self._jobs.put(None)

    def _work(self) -> None:
        while job := self._jobs.get():
            job()
            del job  # it holds the caller's arrays
